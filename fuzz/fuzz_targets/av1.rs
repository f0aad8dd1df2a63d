//! Any bytes are parsed as AV1 without a panic, and what the depacketizer yields survives a round trip.

#![no_main]

use lectern_picture::av1::{is_keyframe, read_sequence_header};
use lectern_rtp::{AV1_PAYLOAD_TYPE, Depacketizer, Packetizer, RtpFrame};
use lectern_types::{LocalTime, MediaKind};

fn depacketize(datagrams: impl IntoIterator<Item = Vec<u8>>) -> impl Iterator<Item = RtpFrame> {
    let mut depacketizer = Depacketizer::new(MediaKind::Video);
    for datagram in datagrams {
        _ = depacketizer.handle_packet(LocalTime::default(), &datagram);
    }
    std::iter::from_fn(move || depacketizer.poll_frame(LocalTime::from_micros(1_000_000)))
}

libfuzzer_sys::fuzz_target!(|payloads: Vec<(bool, &[u8])>| {
    let datagrams = (0..u8::MAX)
        .zip(payloads)
        .map(|(sequence, (has_marker, payload))| {
            _ = (read_sequence_header(payload), is_keyframe(payload));
            let second_byte = u8::from(has_marker) << 7 | AV1_PAYLOAD_TYPE;
            [&[0x80, second_byte, 0, sequence][..], &[0; 8], payload].concat()
        });
    for frame in depacketize(datagrams) {
        let datagrams = Packetizer::new(MediaKind::Video, 0, 0).packetize_frame(0, &frame.data);
        assert_eq!(depacketize(datagrams).next().unwrap().data, frame.data);
    }
});
