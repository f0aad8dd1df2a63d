//! Decides whether an external encoder's stream fits the slot.

use std::time::Duration;

use lectern_rtp::ACTIVITY_TIMEOUT;
use lectern_types::{InputFrame, LocalTime, MediaKind, MediaRates};

/// Each audio frame is sent three times, so this takes about an eighth of a slot.
const AUDIO_KBPS: u32 = 160;
/// Encoders overshoot their nominal rate, so this much more is admitted indefinitely.
const RATE_TOLERANCE: f64 = 1.25;
/// Size of the burst that is admitted above the rate.
const BURST_DURATION_S: f64 = 1.5;
/// A refused stream is admitted again at the first keyframe after this time without a violation.
const RECOVERY_TIME: Duration = Duration::from_secs(2);

pub(crate) struct Admission {
    kind: MediaKind,
    rate_kbps: u32,
    /// Level of a leaky bucket that drains at the tolerated rate.
    backlog_bytes: f64,
    last_frame_time: LocalTime,
    /// The reason for the current refusal, and the time of the newest violation.
    refusal: Option<(String, LocalTime)>,
}

impl Admission {
    pub fn new(kind: MediaKind, rates: MediaRates) -> Self {
        Self {
            kind,
            rate_kbps: [AUDIO_KBPS, rates.video_kbps, rates.screen_kbps][kind as usize],
            backlog_bytes: 0.0,
            last_frame_time: LocalTime::default(),
            refusal: None,
        }
    }

    /// Forgets the stream, because another encoder has replaced it.
    pub fn reset_stream(&mut self) {
        (self.backlog_bytes, self.refusal) = (0.0, None);
    }

    /// Accounts for a frame of the stream, and returns whether it is admitted.
    pub fn check_frame(&mut self, frame: &InputFrame) -> bool {
        let now = frame.capture_time;
        let bytes_per_second = f64::from(self.rate_kbps) * 125.0 * RATE_TOLERANCE;
        let burst_bytes = bytes_per_second * BURST_DURATION_S;
        let drained_bytes = (now - self.last_frame_time).as_secs_f64() * bytes_per_second;
        let backlog_bytes = (self.backlog_bytes - drained_bytes).max(0.0) + frame.data.len() as f64;
        (self.backlog_bytes, self.last_frame_time) = (backlog_bytes.min(burst_bytes), now);

        if backlog_bytes > burst_bytes {
            self.refuse_stream(
                now,
                format!("its bit rate exceeds {} kbit/s", self.rate_kbps),
            );
        } else if frame.reference_distance == 0 {
            self.refusal
                .take_if(|&mut (_, violation_time)| now - violation_time >= RECOVERY_TIME);
        }
        self.refusal.is_none()
    }

    /// Refuses the stream, or prolongs its refusal.
    pub fn refuse_stream(&mut self, now: LocalTime, reason: String) {
        self.refusal = Some((reason, now));
    }

    /// Returns the reason for the refusal and the settings that end it, while frames are arriving.
    pub fn describe_refusal(&self, now: LocalTime) -> Option<String> {
        let (reason, violation_time) = self.refusal.as_ref()?;
        (now - self.last_frame_time.max(*violation_time) < ACTIVITY_TIMEOUT)
            .then(|| format!("{reason}; {}", self.describe_limits()))
    }

    /// Returns encoder settings that meet the limits.
    pub fn describe_limits(&self) -> String {
        let rate = self.rate_kbps;
        match self.kind {
            MediaKind::Audio => "send Opus at 64 kbit/s \
                 (ffmpeg: -re before -i, and -c:a libopus -b:a 64k; GStreamer: opusenc bitrate=64000)"
                .into(),
            MediaKind::Video | MediaKind::Screen => format!(
                "send a keyframe every second, no B-frames and at most \
                 {rate} kbit/s (ffmpeg at 30 frames/s: -re before -i, and -g 30 -bf 0 -maxrate {rate}k \
                 -bufsize {rate}k; x264: --keyint 30; GStreamer: x264enc key-int-max=30 bframes=0 bitrate={rate})"
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Feeds 30 frames/s and returns the number of refused frames.
    fn count_refused_frames(
        admission: &mut Admission,
        indices: std::ops::Range<u32>,
        keyframe_period: u32,
        rate_kbps: usize,
    ) -> usize {
        let is_refused = |&index: &u32| {
            !admission.check_frame(&InputFrame {
                capture_time: LocalTime::from_micros(i64::from(index) * 33_333),
                rtp_timestamp: (index * 3000).wrapping_sub(90_000),
                reference_distance: (index % keyframe_period).min(1) as u16,
                data: vec![0; rate_kbps * 125 / 30].into(),
                ..InputFrame::default()
            })
        };
        indices.filter(is_refused).count()
    }

    fn create_admission() -> Admission {
        Admission::new(MediaKind::Video, lectern_proto::get_media_rates(5000))
    }

    #[test]
    fn slight_overshoot_is_admitted() {
        assert_eq!(
            count_refused_frames(&mut create_admission(), 0..9000, 60, 1800),
            0
        );
    }

    #[test]
    fn refusal_is_not_listed_after_the_encoder_stops_and_ends_only_at_a_keyframe() {
        let mut admission = create_admission();
        count_refused_frames(&mut admission, 0..300, 30, 6000);
        assert_eq!(
            admission.describe_refusal(LocalTime::from_micros(12_000_000)),
            None
        );
        assert_eq!(count_refused_frames(&mut admission, 410..450, 30, 1500), 10);
    }

    #[test]
    fn excess_rate_is_refused_until_it_falls() {
        let mut admission = create_admission();
        assert!(count_refused_frames(&mut admission, 0..300, 30, 6000) > 270);
        assert!(
            admission
                .describe_refusal(LocalTime::from_micros(10_000_000))
                .unwrap()
                .contains("-maxrate 1500k")
        );
        assert_eq!(count_refused_frames(&mut admission, 300..600, 30, 1500), 60);
    }
}
