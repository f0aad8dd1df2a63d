//! Any bytes are relayed as a transport stream, and read as ffmpeg's log and as a location.

#![no_main]

use lectern_ingest::{FrameFlusher, Location, LogParser};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (mut flusher, mut output) = (FrameFlusher::default(), Default::default());
    // Short inputs reach the packet parser, because each chunk starts a packet.
    for chunk in bytes.chunks(32) {
        let mut packet = [&[0x47], chunk].concat();
        packet.resize(188, 0);
        flusher.relay_bytes(&packet, &mut output);
    }
    flusher.relay_bytes(bytes, &mut output);
    assert_eq!(output.len() % 188, 0);

    let text = String::from_utf8_lossy(bytes);
    for header in LogParser::default().parse_line(&text) {
        assert!(header.byte_count <= 16 << 20);
    }
    _ = Location::parse(&text);
});
