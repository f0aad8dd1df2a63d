//! Source validation, frame boundaries and audio timing on an input port, in simulated time.

use std::ops::Range;
use std::time::Duration;

use lectern_rtp::{CaptureClock, InputFault, SourceSelector, Timeline, read_opus_duration};
use lectern_types::{GrantId, InputFrame, LocalTime, MediaKind, Slot};
use proptest::collection::vec;
use proptest::prelude::any;
use proptest::sample::Index;
use proptest::test_runner::TestRunner;

const SPS: &[u8] = &[0x67, 66, 0xc0, 30, 0x80];
const PPS: &[u8] = &[0x68, 0xce];
/// The table of contents of one 20 ms CELT frame.
const OPUS_20_MS: u8 = 0xf8;

/// A datagram and its arrival time in milliseconds.
type Arrival = (i64, Vec<u8>);

fn to_time(time_ms: i64) -> LocalTime {
    LocalTime::from_micros(1000 * time_ms)
}

struct Encoder {
    ssrc: u32,
    payload_type: u8,
    sequence: u16,
    arrivals: Vec<Arrival>,
}

impl Encoder {
    /// The sequence numbers wrap after a few packets.
    fn new(ssrc: u32) -> Self {
        Self {
            ssrc,
            payload_type: 96,
            sequence: 65_530,
            arrivals: Vec::new(),
        }
    }

    fn send_packet(&mut self, time_ms: i64, timestamp: i64, has_marker: bool, payload: &[u8]) {
        let packet = [
            &[0x80, u8::from(has_marker) << 7 | self.payload_type][..],
            &self.sequence.to_be_bytes(),
            &(timestamp as u32).wrapping_sub(5000).to_be_bytes(),
            &self.ssrc.to_be_bytes(),
            payload,
        ];
        self.arrivals.push((time_ms, packet.concat()));
        self.sequence = self.sequence.wrapping_add(1);
    }

    /// Sends 25 frames/s. `has_marker` gets the index of a NAL unit and the index of the last one.
    fn send_frames(
        mut self,
        indices: Range<i64>,
        create_frame: impl Fn(i64) -> Vec<Vec<u8>>,
        has_marker: impl Fn(usize, usize) -> bool,
    ) -> Self {
        for index in indices {
            let nal_units = create_frame(index);
            for (unit_index, nal_unit) in nal_units.iter().enumerate() {
                let has_marker = has_marker(unit_index, nal_units.len() - 1);
                self.send_packet(40 * index, 3600 * index, has_marker, nal_unit);
            }
        }
        self
    }

    fn send_video(self, indices: Range<i64>) -> Self {
        let (first_index, tag) = (indices.start, self.ssrc as u8);
        let create_frame = |index| create_frame((index - first_index) % 25 == 0, 2, tag);
        self.send_frames(indices, create_frame, is_last)
    }

    /// Sends one 20 ms packet for each arrival time and timestamp.
    fn send_audio(mut self, timing: impl IntoIterator<Item = (i64, i64)>) -> Self {
        for (time_ms, timestamp) in timing {
            self.send_packet(time_ms, timestamp, false, &[OPUS_20_MS, self.ssrc as u8, 7]);
        }
        self
    }
}

fn is_last(index: usize, last_index: usize) -> bool {
    index == last_index
}

/// Returns the NAL units of a frame with up to three slices, each of which ends with `tag`.
fn create_frame(is_keyframe: bool, slice_count: usize, tag: u8) -> Vec<Vec<u8>> {
    let (parameter_sets, header) = match is_keyframe {
        true => (vec![SPS.to_vec(), PPS.to_vec()], 0x65),
        false => (Vec::new(), 0x41),
    };
    let slices = [0x88, 0x48, 0x68].map(|offset_code| vec![header, offset_code, tag]);
    [&parameter_sets[..], &slices[..slice_count]].concat()
}

fn join_nal_units(nal_units: Vec<Vec<u8>>) -> Vec<u8> {
    [vec![Vec::new()], nal_units]
        .concat()
        .join(&[0, 0, 0, 1][..])
}

struct Reception {
    selector: SourceSelector,
    frames: Vec<InputFrame>,
    /// The time from each frame's arrival to its release.
    delays_ms: Vec<u128>,
    last_arrival_time: LocalTime,
}

impl Reception {
    fn run(kind: MediaKind, encoders: impl IntoIterator<Item = Encoder>) -> Self {
        let mut arrivals: Vec<_> = encoders
            .into_iter()
            .flat_map(|encoder| encoder.arrivals)
            .collect();
        arrivals.sort_by_key(|(time_ms, _)| *time_ms);
        let mut reception = Self {
            selector: SourceSelector::new(kind),
            frames: Vec::new(),
            delays_ms: Vec::new(),
            last_arrival_time: to_time(arrivals.last().unwrap().0),
        };
        for (time_ms, datagram) in arrivals {
            reception.handle_timeouts(to_time(time_ms));
            reception
                .selector
                .handle_datagram(to_time(time_ms), &datagram);
            reception.poll_frames(to_time(time_ms));
        }
        reception.handle_timeouts(reception.last_arrival_time + Duration::from_secs(5));
        reception
    }

    fn handle_timeouts(&mut self, end_time: LocalTime) {
        while let Some(time) = self.selector.poll_timeout().filter(|&time| time < end_time) {
            self.poll_frames(time);
        }
    }

    fn poll_frames(&mut self, now: LocalTime) {
        while let Some(selected) = self.selector.poll_frame(now) {
            self.delays_ms
                .push((now - selected.frame.capture_time).as_millis());
            self.frames.push(selected.frame);
        }
    }

    fn get_fault(&self) -> Option<InputFault> {
        self.selector.get_fault(self.last_arrival_time)
    }

    fn list_tags(&self) -> Vec<u8> {
        self.frames
            .iter()
            .map(|frame| *frame.data.last().unwrap())
            .collect()
    }

    fn list_timestamp_steps(&self) -> Vec<u32> {
        let pairs = self.frames.windows(2);
        pairs
            .map(|pair| pair[1].rtp_timestamp.wrapping_sub(pair[0].rtp_timestamp))
            .collect()
    }

    #[track_caller]
    fn assert_frames(&self, frame_count: i64, create_frame: impl Fn(i64) -> Vec<Vec<u8>>) {
        let expected: Vec<_> = (0..frame_count)
            .map(create_frame)
            .map(join_nal_units)
            .collect();
        let actual: Vec<_> = self
            .frames
            .iter()
            .map(|frame| frame.data.to_vec())
            .collect();
        assert_eq!(actual, expected);
    }
}

#[test]
fn frames_with_a_fixed_slice_count_are_whole_and_prompt_with_any_marker_policy() {
    let policies: [fn(usize, usize) -> bool; 3] = [is_last, |_, _| true, |_, _| false];
    for has_marker in policies {
        let create = |index| create_frame(index == 0, 3, 1);
        let encoder = Encoder::new(1).send_frames(0..20, create, has_marker);
        let reception = Reception::run(MediaKind::Video, [encoder]);
        reception.assert_frames(20, create);
        assert_eq!(reception.delays_ms[2..], [0; 18]);
    }
}

#[test]
fn frames_with_a_varying_slice_count_and_a_marker_per_slice_are_whole() {
    let create = |index| create_frame(index == 0, [3, 1, 1, 1, 2][index as usize % 5], 1);
    let encoder = Encoder::new(1).send_frames(0..20, create, |_, _| true);
    Reception::run(MediaKind::Video, [encoder]).assert_frames(20, create);
}

#[test]
fn frames_are_whole_if_the_first_ones_have_a_single_slice() {
    let policies: [fn(usize, usize) -> bool; 3] = [is_last, |_, _| true, |_, _| false];
    // A large slice is no sign of an encoder that paces packet-sized slices.
    for (slice_bytes, slice_interval_ms, max_delay_ms) in [(1200, 10, 40), (5000, 2, 3)] {
        for has_marker in policies {
            let create = |index| {
                let mut nal_units = create_frame(index == 0, if index < 5 { 1 } else { 3 }, 1);
                nal_units.last_mut().unwrap().resize(slice_bytes, 1);
                nal_units
            };
            let mut encoder = Encoder::new(1).send_frames(0..10, create, has_marker);
            for (index, (time_ms, _)) in encoder.arrivals[7..].iter_mut().enumerate() {
                *time_ms += slice_interval_ms * (index as i64 % 3);
            }
            let reception = Reception::run(MediaKind::Video, [encoder]);
            reception.assert_frames(10, create);
            assert_eq!(reception.delays_ms[2..5], [max_delay_ms; 3]);
        }
    }
}

#[test]
fn markers_separate_frames_that_share_a_timestamp() {
    let create = |index| create_frame(index == 0, 2, 1);
    let mut encoder = Encoder::new(1).send_frames(0..5, create, is_last);
    encoder
        .arrivals
        .iter_mut()
        .for_each(|(_, packet)| packet[4..8].fill(0));
    Reception::run(MediaKind::Video, [encoder]).assert_frames(5, create);
}

#[test]
fn last_frame_without_its_last_slice_is_never_released() {
    let mut encoder = Encoder::new(1).send_video(0..5);
    encoder.arrivals.pop();
    assert_eq!(Reception::run(MediaKind::Screen, [encoder]).frames.len(), 4);
}

#[test]
fn header_options_rtcp_and_reserved_payloads_do_not_change_the_frames() {
    let create = |index| create_frame(index == 0, 2, 1);
    let mut encoder = Encoder::new(1);
    for index in 0..5 {
        encoder = encoder.send_frames(index..index + 1, create, is_last);
        for (payload_type, payload) in [(96, &[][..]), (96, &[30, 9]), (97, &[0x65, 0x88, 2])] {
            encoder.payload_type = payload_type;
            encoder.send_packet(40 * index, 0, false, payload);
        }
        encoder.payload_type = 96;
    }
    for (_, packet) in &mut encoder.arrivals {
        // One CSRC, a header extension of one word, and three bytes of padding.
        packet[0] |= 0x31;
        packet.splice(12..12, [0, 0, 0, 9, 0xbe, 0xde, 0, 1, 0x10, 5, 0, 0]);
        packet.extend([0, 0, 3]);
    }
    encoder
        .arrivals
        .extend((0..9).map(|index| (20 * index, vec![0x80, 201, 0, 1, 0, 0, 0, 1])));
    let reception = Reception::run(MediaKind::Video, [encoder]);
    reception.assert_frames(5, create);
    assert_eq!(reception.get_fault(), None);
}

#[test]
fn unusual_aggregates_and_fragments_are_reassembled() {
    let payloads = |_| {
        vec![
            [&[24, 0, 0, 0, 5], SPS, &[0, 2], PPS].concat(),
            vec![0x7c, 0xc5, 0x88, 1],
            vec![0x7c, 0x85, 0x48],
            vec![0x7c, 0x05],
            vec![0x7c, 0x45, 1],
        ]
    };
    let encoder = Encoder::new(1).send_frames(0..1, payloads, is_last);
    Reception::run(MediaKind::Screen, [encoder]).assert_frames(1, |_| create_frame(true, 2, 1));
}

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

/// Returns the capture time and the lag in microseconds of 10 ms frames with the given arrivals.
fn assign_capture_times(arrival_times_micros: impl Iterator<Item = i64>) -> Vec<(i64, i64)> {
    let mut clock = CaptureClock::new(MediaKind::Audio);
    let assign_time = |(arrival_micros, index): (i64, u32)| {
        let timestamp = (480 * index).wrapping_sub(1000);
        let arrival_time = LocalTime::from_micros(arrival_micros);
        let time =
            clock.assign_capture_time(timestamp, arrival_time, CaptureClock::DEFAULT_MAX_LAG);
        (time.as_micros(), arrival_micros - time.as_micros())
    };
    arrival_times_micros.zip(0..).map(assign_time).collect()
}

#[test]
fn bursts_of_a_drifting_encoder_get_evenly_spaced_capture_times() {
    for block_micros in [23_210, 23_220, 23_230] {
        // A frame leaves when the 1,024-sample block at 44.1 kHz that ends it has been decoded.
        let times = assign_capture_times(
            (1..60_000).map(|index| (10_000 * index / 23_220 + 1) * block_micros),
        );
        assert!(times.iter().all(|(_, lag)| (0..25_000).contains(lag)));
        assert!(
            times[100..]
                .windows(2)
                .all(|pair| (pair[1].0 - pair[0].0).abs_diff(10_000) <= 600)
        );
    }
}

#[test]
fn capture_times_return_to_the_arrival_times_after_a_stall() {
    for (stall_micros, recovery_index) in [(800_000, 100), (100_000, 700)] {
        let times = assign_capture_times(
            (0..800).map(|index| 10_000 * index + stall_micros * (index / 100).min(1)),
        );
        assert!(times.iter().all(|&(_, lag)| lag <= 65_000));
        assert!(times[recovery_index..].iter().all(|&(_, lag)| lag == 0));
    }
}

/// Returns the output timestamp step and the error in milliseconds of each 10 ms frame.
fn run_timeline(get_time_ms: impl Fn(i64) -> i64) -> Vec<(u32, i64)> {
    let grant = GrantId {
        slot: Slot::ALL[0],
        nonce: 1,
    };
    let (mut timeline, mut previous_timestamp) = (Timeline::new(MediaKind::Audio), 0);
    let append_frame = |index: i64| {
        let position =
            timeline.append_frame(grant, 480 * index as u32, to_time(get_time_ms(index)));
        let step = position.rtp_timestamp
            - std::mem::replace(&mut previous_timestamp, position.rtp_timestamp);
        (step, position.time.as_micros() / 1000 - get_time_ms(index))
    };
    (0..500).map(append_frame).skip(1).collect()
}

#[test]
fn timeline_inserts_a_stall_once_and_within_a_quarter_of_a_second() {
    for stall_ms in [150, 800, 3000] {
        let frames = run_timeline(|index| 10 * index + stall_ms * (index / 100).min(1));
        assert_eq!(frames.iter().filter(|(step, _)| *step != 480).count(), 1);
        assert!(frames[125..].iter().all(|(_, error_ms)| *error_ms == 0));
    }
}

#[test]
fn timeline_inserts_nothing_when_the_encoder_catches_up() {
    for backlog_interval_ms in [0, 5] {
        let frames = run_timeline(|index| match index {
            ..100 => 10 * index,
            _ => (10 * index).max(1800 + backlog_interval_ms * (index - 100)),
        });
        assert!(frames.iter().all(|(step, _)| *step == 480));
    }
}

#[test]
fn timeline_keeps_its_rate_after_a_backlog_of_seconds() {
    let frames = run_timeline(|index| {
        if (100..300).contains(&index) {
            3000
        } else {
            10 * index
        }
    });
    assert!(frames[100..].iter().all(|(step, _)| *step == 480));
}
