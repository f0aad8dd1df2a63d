//! Any datagrams on an RTP input yield only Opus packets, or H.264 frames that follow a keyframe.

#![no_main]

use std::time::Duration;

use lectern_picture::h264::renumber_keyframe;
use lectern_rtp::{CaptureClock, SourceSelector, read_opus_duration};
use lectern_types::{LocalTime, MediaKind};

libfuzzer_sys::fuzz_target!(|datagrams: Vec<(u8, &[u8])>| {
    for kind in [MediaKind::Audio, MediaKind::Video] {
        let mut selector = SourceSelector::new(kind);
        let mut clock = CaptureClock::new(kind);
        let mut now = LocalTime::default();
        for &(interval_ms, datagram) in &datagrams {
            now += Duration::from_millis(interval_ms.into());
            selector.handle_datagram(now, datagram);
            while let Some(selected) = selector.poll_frame(now) {
                let frame = selected.frame;
                assert!(!selected.is_new_source || frame.reference_distance == 0);
                assert!(kind != MediaKind::Audio || read_opus_duration(&frame.data).is_some());
                let max_lag = CaptureClock::DEFAULT_MAX_LAG;
                assert!(clock.assign_capture_time(frame.rtp_timestamp, now, max_lag) <= now);
            }
            assert!(selector.poll_timeout().is_none_or(|timeout| timeout > now));
            let _ = renumber_keyframe(datagram, 0);
        }
    }
});
