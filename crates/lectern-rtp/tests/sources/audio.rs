//! The validation and the timestamps of Opus packets.

use lectern_rtp::read_opus_duration;
use lectern_types::MediaKind;

use crate::support::{Encoder, Reception};

#[test]
fn opus_framing_rules_are_checked() {
    for (packet, expected) in [
        (&[0x80][..], Some(120)),
        (&[0x1c, 1], Some(2880)),
        (&[0x79, 1, 2], Some(1920)),
        (&[0x79, 1], None),
        (&[0xfa, 1, 9, 9, 9], Some(1920)),
        (&[0xfa, 3, 9], None),
        (&[0xfb, 0x43, 1, 9, 9, 9, 0], Some(2880)),
        (&[0xfb, 0x83, 1, 0, 9, 9, 9], Some(2880)),
        (&[0xfb, 0x41, 255, 0], None),
        (&[0xfb, 0], None),
        (&[0xfb, 7], None),
        (&[0xf8; 1277], None),
        (&[], None),
    ] {
        assert_eq!(read_opus_duration(packet), expected, "{packet:x?}");
    }
}

#[test]
fn telephone_events_neither_pass_nor_delay_the_audio() {
    let mut encoder = Encoder::new(1);
    for index in 0..60 {
        encoder.payload_type = 101;
        encoder.send_packet(20 * index, 0, false, &[8, 10, 3, 192]);
        encoder.payload_type = 96;
        encoder = encoder.send_audio([(20 * index, 960 * index)]);
    }
    let mut reception = Reception::run(MediaKind::Audio, [encoder]);
    assert_eq!(reception.list_tags(), [7; 60]);
    assert_eq!(reception.delays_ms[2..], [0; 58]);
    assert!(!reception.selector.take_loss());
}

#[test]
fn dtx_pauses_and_losses_keep_their_timestamp_gaps() {
    let indices = (0..10).chain([29, 49]).chain(69..79);
    let mut encoder = Encoder::new(1).send_audio(indices.map(|index| (20 * index, 960 * index)));
    encoder.arrivals.remove(15);
    let reception = Reception::run(MediaKind::Audio, [encoder]);
    assert_eq!(
        reception.list_timestamp_steps(),
        [&[960; 9][..], &[19_200; 3], &[960, 960, 1920], &[960; 5]].concat()
    );
    let lost_counts = reception.frames.iter().map(|frame| frame.lost_frame_count);
    assert_eq!(
        Vec::from_iter(lost_counts),
        [&[0; 15][..], &[1], &[0; 5]].concat()
    );
}

#[test]
fn faulty_audio_timestamps_are_replaced_by_the_packet_durations() {
    let timings: [fn(i64) -> (i64, i64); 4] = [
        |index| (20 * index, 960 * index + index % 3),
        |index| (20 * index, 320 * index),
        |index| (20 * index, 960 * index + 24_000 * (index / 100)),
        |index| (60 * (index / 3), 2880 * (index / 3)),
    ];
    for timing in timings {
        let encoder = Encoder::new(1).send_audio((0..300).map(timing));
        let steps = Reception::run(MediaKind::Audio, [encoder]).list_timestamp_steps();
        assert!(
            steps.len() >= 200 && steps.iter().all(|&step| step == 960),
            "{steps:?}"
        );
    }
}
