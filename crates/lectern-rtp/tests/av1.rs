//! The AV1 payload format, and streams that change their codec.

use lectern_picture::av1::{TEMPORAL_DELIMITER, obu_type, write_leb128};
use lectern_rtp::{AV1_PAYLOAD_TYPE, Depacketizer, Packetizer, StreamFormat, format_sdp};
use lectern_types::{LocalTime, MediaKind, Slot};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use rtp_types::{RtpPacket, RtpPacketBuilder};

fn build_temporal_unit(obus: &[(u8, &[u8])]) -> Vec<u8> {
    let mut data = TEMPORAL_DELIMITER.to_vec();
    for (obu_type, payload) in obus {
        data.push(obu_type << 3 | 2);
        write_leb128(&mut data, payload.len());
        data.extend(*payload);
    }
    data
}

fn depacketize(packets: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let mut depacketizer = Depacketizer::new(MediaKind::Screen);
    for packet in packets {
        depacketizer
            .handle_packet(LocalTime::default(), packet)
            .unwrap();
    }
    std::iter::from_fn(|| depacketizer.poll_frame(LocalTime::from_micros(1_000_000)))
        .map(|frame| frame.data.into())
        .collect()
}

#[test]
fn keyframe_has_the_aggregation_headers_of_the_specification() {
    let data = build_temporal_unit(&[
        (obu_type::SEQUENCE_HEADER, &[7, 8]),
        (obu_type::FRAME, &[0x10; 3000]),
    ]);
    let datagrams = Packetizer::new(MediaKind::Video, 1, 0).packetize_frame(0, &data);
    let packets = Vec::from_iter(datagrams.iter().map(|data| RtpPacket::parse(data).unwrap()));
    let fields = packets.iter().map(|packet| {
        (
            packet.payload_type(),
            packet.marker_bit(),
            packet.payload()[0],
        )
    });
    assert_eq!(
        Vec::from_iter(fields),
        [(97, false, 0x48), (97, false, 0xc0), (97, true, 0x80)]
    );
    // No temporal delimiter, and no size field inside an element.
    assert_eq!(
        packets[0].payload()[1..9],
        [3, 0x08, 7, 8, 0xf1, 0x0a, 0x30, 0x10]
    );
}

#[test]
fn last_element_without_a_length_field_is_read() {
    let packet = RtpPacketBuilder::<&[u8], &[u8]>::new()
        .payload_type(AV1_PAYLOAD_TYPE)
        .marker_bit(true)
        .payload(&[0x20, 2, 0x08, 7, 0x30, 1, 2, 3])
        .write_vec_unchecked();
    let expected = build_temporal_unit(&[
        (obu_type::SEQUENCE_HEADER, &[7]),
        (obu_type::FRAME, &[1, 2, 3]),
    ]);
    assert_eq!(depacketize(&[packet]), [expected]);
}

#[test]
fn sdp_prefers_the_current_codec_and_offers_av1_only_on_request() {
    let describe = |has_av1, format| {
        format_sdp(
            "127.0.0.1:5000".parse().unwrap(),
            1,
            Slot::ALL[0],
            has_av1,
            [(MediaKind::Video, format)],
        )
    };
    let sdp = describe(true, Some(StreamFormat::Av1([0, 5, 0])));
    let expected_lines = [
        "m=video 5002 RTP/AVP 97 96",
        "a=rtpmap:97 AV1/90000",
        "a=fmtp:97 profile=0;level-idx=5;tier=0",
        "a=rtpmap:96 H264/90000",
    ];
    assert!(sdp.contains(&expected_lines.join("\r\n")), "{sdp}");
    assert!(describe(true, None).contains("RTP/AVP 96 97\r\n"));
    assert!(describe(false, None).contains("RTP/AVP 96\r\n"));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn frames_of_both_codecs_are_bit_exact_and_a_loss_costs_only_its_frame(
        shapes in prop::collection::vec((any::<bool>(), prop_oneof![1..5000_usize, 1385..1405_usize]), 1..10),
        lost_index in 0..40_usize,
    ) {
        let mut packetizer = Packetizer::new(MediaKind::Screen, 1, 65_530);
        let (mut packets, mut expected) = (Vec::new(), Vec::new());
        for (index, (is_av1, length)) in (0..).zip(shapes) {
            let payload = vec![0x80 | index; length];
            let data = match is_av1 {
                true => build_temporal_unit(&[(obu_type::SEQUENCE_HEADER, &[index]), (obu_type::FRAME, &payload)]),
                false => [&[0, 0, 0, 1, 0x65], &payload[..]].concat(),
            };
            let first_index = packets.len();
            packets.extend(packetizer.packetize_frame(3000 * u32::from(index), &data));
            if !(first_index..packets.len()).contains(&lost_index) {
                expected.push(data);
            }
        }
        if lost_index < packets.len() {
            packets.remove(lost_index);
        }
        prop_assert_eq!(depacketize(&packets), expected);
    }
}
