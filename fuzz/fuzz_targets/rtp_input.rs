//! Any datagrams on an RTP input yield frames of bounded size.

#![no_main]

use std::time::Duration;

use lectern_rtp::{Depacketizer, H264Analyzer, MAX_FRAME_BYTES};
use lectern_types::{LocalTime, MediaKind};

libfuzzer_sys::fuzz_target!(|datagrams: Vec<(u8, &[u8])>| {
    for kind in [MediaKind::Audio, MediaKind::Video] {
        let mut depacketizer = Depacketizer::new(kind);
        let mut analyzer = H264Analyzer::default();
        let mut now = LocalTime::default();
        for &(interval_ms, datagram) in &datagrams {
            now += Duration::from_millis(interval_ms.into());
            let _ = depacketizer.handle_packet(now, datagram);
            while let Some(frame) = depacketizer.poll_frame(now) {
                assert!(frame.data.len() <= MAX_FRAME_BYTES);
                let _ = analyzer.analyze_frame(&frame.data);
            }
            assert!(
                depacketizer
                    .poll_timeout()
                    .is_none_or(|timeout| timeout > now)
            );
        }
    }
});
