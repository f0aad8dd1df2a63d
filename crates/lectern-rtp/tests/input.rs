//! Depacketization and H.264 analysis.

use lectern_picture::h264::{H264Analyzer, H264Error};
use lectern_rtp::{Depacketizer, Packetizer, RtpFrame};
use lectern_types::{LocalTime, MediaKind};
use proptest::collection::vec;
use proptest::prelude::*;

const SPS: &[u8] = &[0x67, 66, 0xc0, 30, 0x80];
const PPS: &[u8] = &[0x68, 0xce];
const IDR_SLICE: &[u8] = &[0x65, 0x88];
const REFERENCE_SLICE: &[u8] = &[0x41, 0x9a];
const NON_REFERENCE_SLICE: &[u8] = &[0x01, 0x9e];

fn join_nal_units(nal_units: &[&[u8]]) -> Vec<u8> {
    [&[&[][..]], nal_units].concat().join(&[0, 0, 0, 1][..])
}

/// Returns an access unit with two slices, of which only the first starts at macroblock 0.
fn create_frame(index: usize, slice_bytes: usize) -> Vec<u8> {
    let body = vec![index as u8 + 1; slice_bytes];
    join_nal_units(&[
        &[REFERENCE_SLICE, &body].concat(),
        &[&[0x41, 0x40][..], &body].concat(),
    ])
}

/// Feeds one packet per millisecond and returns all frames.
fn receive_packets<'a>(packets: impl IntoIterator<Item = &'a Vec<u8>>) -> Vec<RtpFrame> {
    let mut depacketizer = Depacketizer::new(MediaKind::Video);
    let mut frames = Vec::new();
    for (packet, index) in packets.into_iter().zip(0..) {
        let now = LocalTime::from_micros(1000 * index);
        _ = depacketizer.handle_packet(now, packet);
        frames.extend(std::iter::from_fn(|| depacketizer.poll_frame(now)));
    }
    while let Some(timeout) = depacketizer.poll_timeout() {
        frames.extend(std::iter::from_fn(|| depacketizer.poll_frame(timeout)));
    }
    frames
}

/// Returns the packets of each frame. The sequence numbers wrap.
fn packetize_frames(ssrc: u32, frames: &[Vec<u8>]) -> Vec<Vec<Vec<u8>>> {
    let mut packetizer = Packetizer::new(MediaKind::Video, ssrc, 65_530);
    frames
        .iter()
        .zip(0..)
        .map(|(frame, index)| packetizer.packetize_frame(index, frame))
        .collect()
}

fn build_packet(sequence: u8, has_marker: bool, rtp_timestamp: u8, payload: &[u8]) -> Vec<u8> {
    let marker_and_type = u8::from(has_marker) << 7 | 101;
    [
        &[
            0x80,
            marker_and_type,
            0,
            sequence,
            0,
            0,
            0,
            rtp_timestamp,
            0,
            0,
            0,
            1,
        ],
        payload,
    ]
    .concat()
}

fn get_data(frames: &[RtpFrame]) -> Vec<Vec<u8>> {
    frames.iter().map(|frame| frame.data.to_vec()).collect()
}

fn generate_frames() -> impl Strategy<Value = Vec<Vec<u8>>> {
    vec(0..5000usize, 1..20).prop_map(|sizes| {
        sizes
            .into_iter()
            .enumerate()
            .map(|(index, size)| create_frame(index, size))
            .collect()
    })
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn reordered_and_duplicated_packets_give_the_same_frames(
        frames in generate_frames(),
        group_length in 1..8usize,
    ) {
        let packets = packetize_frames(1, &frames).concat();
        let reordered = packets.chunks(group_length).flat_map(|group| group.iter().rev());
        let received = receive_packets(reordered.flat_map(|packet| [packet, packet]));
        prop_assert_eq!(get_data(&received), frames);
        prop_assert!(received[1..].iter().all(|frame| !frame.follows_gap));
    }

    #[test]
    fn loss_drops_exactly_the_incomplete_frames_and_is_flagged(
        frames in generate_frames(),
        losses in vec(prop::bool::weighted(0.1), 200),
    ) {
        let mut losses = losses.into_iter();
        let (mut delivered, mut expected, mut has_gap) = (Vec::new(), Vec::new(), true);
        for (mut packets, frame) in packetize_frames(1, &frames).into_iter().zip(frames) {
            let packet_count = packets.len();
            packets.retain(|_| !losses.next().unwrap());
            if packets.len() == packet_count {
                expected.push((frame, has_gap));
            }
            has_gap = packets.len() < packet_count;
            delivered.extend(packets);
        }
        // Only a decoder can tell whether a stream's only frame has lost its last slice.
        let mut received = receive_packets(&delivered);
        let is_only_frame = received.len() == 1 && expected.is_empty();
        received.retain(|frame| !(is_only_frame && frame.is_end_assumed));
        let received = received.into_iter();
        let actual: Vec<_> = received.map(|frame| (frame.data.to_vec(), frame.follows_gap)).collect();
        prop_assert_eq!(actual, expected);
    }

    #[test]
    fn arbitrary_payloads_give_only_annex_b(
        fields in vec((0..20u8, any::<bool>(), 0..3u8, vec(any::<u8>(), 0..12)), 0..60),
    ) {
        let packets: Vec<_> = fields
            .iter()
            .map(|(sequence, marker, timestamp, payload)| build_packet(*sequence, *marker, *timestamp, payload))
            .collect();
        let mut analyzer = H264Analyzer::default();
        for frame in receive_packets(&packets) {
            let data = analyzer.analyze_frame(&frame.data).map_or(frame.data, |unit| unit.data);
            prop_assert!(data.starts_with(&[0, 0, 0, 1]));
        }
    }
}

#[test]
fn aggregate_without_a_marker_ends_at_the_next_timestamp() {
    let aggregate = [&[24, 0, 5], SPS, &[0, 2], PPS, &[0, 2], IDR_SLICE].concat();
    let packets = [
        build_packet(0, false, 0, &aggregate),
        build_packet(1, true, 1, REFERENCE_SLICE),
    ];
    let expected = [
        join_nal_units(&[SPS, PPS, IDR_SLICE]),
        join_nal_units(&[REFERENCE_SLICE]),
    ];
    assert_eq!(get_data(&receive_packets(&packets)), expected);
}

#[test]
fn later_keyframes_get_the_parameter_sets() {
    let mut analyzer = H264Analyzer::default();
    let keyframe = join_nal_units(&[IDR_SLICE]);
    assert_eq!(
        analyzer.analyze_frame(&keyframe),
        Err(H264Error::MissingParameterSets)
    );
    assert_eq!(
        analyzer.analyze_frame(&join_nal_units(&[SPS, PPS])),
        Err(H264Error::NoSlice)
    );
    assert_eq!(
        analyzer.analyze_frame(&keyframe[1..]).unwrap().data,
        join_nal_units(&[SPS, PPS, IDR_SLICE])
    );
}

#[test]
fn reference_distance_skips_discardable_frames_and_a_gap_ends_the_chain() {
    let mut analyzer = H264Analyzer::default();
    analyzer
        .analyze_frame(&join_nal_units(&[SPS, PPS, IDR_SLICE]))
        .unwrap();
    let actual = [
        NON_REFERENCE_SLICE,
        NON_REFERENCE_SLICE,
        REFERENCE_SLICE,
        REFERENCE_SLICE,
    ]
    .map(|slice| analyzer.analyze_frame(&join_nal_units(&[slice])).unwrap())
    .map(|unit| (unit.reference_distance, unit.is_discardable));
    assert_eq!(actual, [(1, true), (2, true), (3, false), (1, false)]);
    analyzer.handle_gap();
    assert_eq!(
        analyzer.analyze_frame(&join_nal_units(&[REFERENCE_SLICE])),
        Err(H264Error::MissingReference)
    );
}
