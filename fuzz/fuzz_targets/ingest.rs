//! Any bytes are split as MPEG-TS and FLV, and read as ffmpeg's log, as its index and as a location.

#![no_main]

use lectern_ingest::{
    Demuxer, FlvDemuxer, IndexEntry, Location, LogParser, TransportStreamDemuxer, write_packet,
};
use lectern_types::LocalTime;

/// A program with its map on PID 1, H.264 on PID 2 and AAC on PID 3. A fuzzing build checks no CRC.
const TABLES: [&[u8]; 2] = [
    b"\x40\0\x10\0\0\xb0\x0d\0\x01\xc1\0\0\0\x01\xe0\x01",
    b"\x40\x01\x10\0\x02\xb0\x17\0\x01\xc1\0\0\xff\xff\xf0\0\x1b\xe0\x02\xf0\0\x0f\xe0\x03\xf0\0",
];

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (mut demuxer, now) = (TransportStreamDemuxer::default(), LocalTime::default());
    let mut packets = FlvDemuxer::default().push_bytes(now, bytes);
    // Short inputs reach the packet parser, because each chunk starts a packet.
    for chunk in TABLES.into_iter().chain(bytes.chunks(32)) {
        let mut packet = [&[0x47], chunk].concat();
        packet.resize(188, 0);
        packets.extend(demuxer.push_bytes(now, &packet));
    }
    packets.extend(demuxer.push_bytes(now, bytes));
    for packet in &packets {
        assert!(!write_packet(packet, 0).is_empty());
    }

    let text = String::from_utf8_lossy(bytes);
    if let Some(format) = LogParser::default().parse_line(&text) {
        assert!(format.size.get_pixel_count() <= 1920 * 1080);
    }
    assert!(IndexEntry::parse(&text).is_none_or(|entry| entry.byte_count <= 16 << 20));
    _ = Location::parse(&text);
});
