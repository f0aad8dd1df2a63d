//! The choice between encoders, and the refusal of streams that cannot go on air.

use std::time::Duration;

use lectern_rtp::{InputFault, read_opus_duration};
use lectern_types::{InputFrame, MediaKind};
use proptest::collection::vec;
use proptest::prelude::any;
use proptest::sample::Index;
use proptest::test_runner::TestRunner;

use crate::support::{Encoder, Reception, create_frame, is_last};

#[test]
fn stray_packets_neither_interrupt_nor_delay_the_source() {
    // SSRC 1 is the source's own, here with sequence numbers that are far from its stream's.
    let strays = (0..100).map(|index| {
        let mut encoder = Encoder::new(index as u32 % 50 + 1);
        encoder.sequence = 20_000 + 100 * index as u16;
        encoder.send_packet(20 * index + 1, 0, true, &[0x41, 0x88, 2]);
        encoder.arrivals.push((20 * index + 2, vec![0x47; 188]));
        encoder
    });
    let reception = Reception::run(
        MediaKind::Video,
        strays.chain([Encoder::new(1).send_video(0..50)]),
    );
    assert_eq!(reception.list_tags(), [1; 50]);
    assert_eq!(reception.delays_ms[1..], [0; 49]);
    assert_eq!(reception.get_fault(), None);
}

#[test]
fn first_of_three_encoders_stays_and_the_others_are_listed() {
    let encoders = [1, 2, 3].map(|ssrc| Encoder::new(ssrc).send_video(10 * i64::from(ssrc)..100));
    let reception = Reception::run(MediaKind::Video, encoders);
    assert_eq!(reception.list_tags(), [1; 90]);
    assert_eq!(
        reception
            .selector
            .list_competing_ssrcs(reception.last_arrival_time),
        [2, 3]
    );
}

#[test]
fn competing_encoder_takes_over_at_a_keyframe_when_the_first_stops() {
    let encoders = [
        Encoder::new(1).send_video(0..50),
        Encoder::new(2).send_video(10..100),
    ];
    let reception = Reception::run(MediaKind::Video, encoders);
    assert_eq!(reception.list_tags(), [vec![1; 50], vec![2; 40]].concat());
    assert_eq!(reception.frames[50].reference_distance, 0);
}

#[test]
fn encoder_that_stopped_first_never_goes_on_air() {
    let encoders = [
        Encoder::new(1).send_video(0..50),
        Encoder::new(2).send_video(10..20),
    ];
    assert_eq!(
        Reception::run(MediaKind::Video, encoders).list_tags(),
        [1; 50]
    );
}

#[test]
fn immediate_restart_loses_no_frame_with_a_new_ssrc_or_new_sequence_numbers() {
    for (ssrc, sequence) in [(2, 65_530), (1, 30_000)] {
        let restarted = Encoder {
            sequence,
            ..Encoder::new(ssrc)
        };
        let encoders = [
            Encoder::new(1).send_video(0..10),
            restarted.send_video(10..20),
        ];
        let reception = Reception::run(MediaKind::Video, encoders);
        assert_eq!(reception.frames.len(), 20);
        assert!(reception.delays_ms.iter().all(|&delay_ms| delay_ms <= 40));
    }
}

#[test]
fn restarted_encoder_does_not_inherit_parameter_sets() {
    for ssrc in [1, 2] {
        let create = |index| vec![vec![if index == 50 { 0x65 } else { 0x41 }, 0x88, 2]];
        let restarted = Encoder {
            sequence: 100,
            ..Encoder::new(ssrc)
        };
        let mut restarted = restarted.send_frames(50..80, create, is_last);
        restarted
            .arrivals
            .iter_mut()
            .for_each(|(_, packet)| packet[4] ^= 0x40);
        let reception = Reception::run(
            MediaKind::Video,
            [Encoder::new(1).send_video(0..10), restarted],
        );
        assert_eq!(reception.list_tags(), [1; 10]);
        assert_eq!(
            reception.get_fault(),
            Some(InputFault::MissingParameterSets)
        );
    }
}

#[test]
fn long_keyframe_interval_stays_refused_across_keyframes_until_the_encoder_stops() {
    let create = |index| create_frame(index % 250 == 0, 1, 1);
    let encoder = Encoder::new(1).send_frames(0..510, create, is_last);
    let reception = Reception::run(MediaKind::Video, [encoder]);
    assert_eq!(reception.frames.len(), 56);
    assert_eq!(
        reception.get_fault(),
        Some(InputFault::LongKeyframeInterval)
    );
    let later_time = reception.last_arrival_time + Duration::from_secs(2);
    assert_eq!(reception.selector.get_fault(later_time), None);
}

#[test]
fn lost_keyframes_are_reported_as_loss_and_not_as_a_long_interval() {
    let mut encoder = Encoder::new(1).send_video(0..70);
    encoder
        .arrivals
        .retain(|(time_ms, _)| ![1000, 2000].contains(time_ms));
    let mut reception = Reception::run(MediaKind::Video, [encoder]);
    assert_eq!((reception.frames.len(), reception.get_fault()), (25, None));
    assert!(reception.selector.take_loss());
}

#[test]
fn other_codecs_on_a_video_port_are_named() {
    for (payload, expected) in [
        (&[0x62, 1, 0x93, 7][..], InputFault::H265),
        (&[0x90, 0x80, 1, 7], InputFault::NotH264),
        (&[0x0c, 0x82, 0x49, 7], InputFault::NotH264),
        (&[0, 16, 0, 8, 7], InputFault::NotH264),
        (&[0, 0, 1, 0xb6], InputFault::NotH264),
    ] {
        let encoder = Encoder::new(1).send_frames(0..40, |_| vec![payload.to_vec()], is_last);
        let reception = Reception::run(MediaKind::Video, [encoder]);
        assert_eq!(
            (reception.frames.len(), reception.get_fault()),
            (0, Some(expected))
        );
    }
}

#[test]
fn rtcp_is_ignored_and_other_formats_are_named() {
    for kind in MediaKind::ALL {
        for (datagram, expected) in [
            (&[0x80, 200, 0, 6][..], None),
            (&[0x47; 188], Some(InputFault::NotRtp)),
            (&[0x80; 20], Some(InputFault::StaticPayloadType(0))),
            (
                &[0x80, 33, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0x47],
                Some(InputFault::TransportStream),
            ),
        ] {
            let mut encoder = Encoder::new(1);
            for index in 0..5 {
                let datagram = [&datagram[..3], &[index], &datagram[4..]].concat();
                encoder.arrivals.push((index.into(), datagram));
            }
            let reception = Reception::run(kind, [encoder]);
            assert_eq!(
                (reception.frames.len(), reception.get_fault()),
                (0, expected)
            );
        }
    }
}

#[test]
fn corrupted_streams_yield_only_opus_packets_or_chains_that_start_at_a_keyframe() {
    let mut runner = TestRunner::deterministic();
    let mutations = vec((any::<Index>(), any::<Index>(), any::<u8>()), 0..60);
    let result = runner.run(&mutations, |mutations| {
        for kind in [MediaKind::Audio, MediaKind::Video] {
            let mut encoder = match kind {
                MediaKind::Audio => {
                    Encoder::new(1).send_audio((0..60).map(|index| (20 * index, 960 * index)))
                }
                _ => Encoder::new(1).send_video(0..60),
            };
            for (packet_index, byte_index, value) in &mutations {
                *byte_index.get_mut(&mut packet_index.get_mut(&mut encoder.arrivals).1) = *value;
            }
            let frames = Reception::run(kind, [encoder]).frames;
            assert!(
                frames
                    .first()
                    .is_none_or(|frame| frame.reference_distance == 0)
            );
            let is_opus = |frame: &InputFrame| read_opus_duration(&frame.data).is_some();
            assert!(kind != MediaKind::Audio || frames.iter().all(is_opus));
        }
        Ok(())
    });
    result.unwrap();
}

#[test]
fn an_earlier_pause_does_not_delay_a_restarted_encoder() {
    let get_timing = |index: i64| (20 * index, 960 * index);
    let first = Encoder::new(1).send_audio((0..50).chain(100..150).map(get_timing));
    let second = Encoder::new(2).send_audio((175..275).map(get_timing));
    assert_eq!(
        Reception::run(MediaKind::Audio, [first, second])
            .frames
            .len(),
        200
    );
}
