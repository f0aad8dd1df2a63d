//! Settings and the media rates that follow from them.

use std::time::Duration;

use lectern_types::MediaRates;
use lectern_types::limits::{DEFAULT_PLAYOUT_DELAY, DEFAULT_SLOT_RATE_KBPS, SLOW_SLOT_RATE_KBPS};

/// Assumed until the measured or announced channel delay is set.
pub(crate) const DEFAULT_CHANNEL_DELAY: Duration = Duration::from_millis(270);

const FULL_AUDIO_KBPS: u32 = 64;
const FULL_VIDEO_KBPS: u32 = 1500;
const FULL_SCREEN_KBPS: u32 = 2000;
/// Capacity for audio, control and a minimum of repair, which does not shrink with the slot.
const RESERVED_KBPS: u32 = 1000;
/// The lowest slot rate of each step of a slow slot, and its audio, video and screen rates. The
/// camera keeps a rate while it is not sent, so that it can return at once.
const SLOW_SLOT_RATES_KBPS: [(u32, [u32; 3]); 5] = [
    (1000, [FULL_AUDIO_KBPS, 100, 150]),
    (600, [48, 70, 125]),
    (350, [32, 70, 80]),
    (250, [24, 70, 50]),
    (0, [24, 70, 32]),
];

/// Media settings of a station.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MediaConfig {
    /// Capacity of one slot, IP and UDP headers included.
    pub slot_rate_kbps: u32,
    /// Audio deadline, counted from capture.
    pub playout_delay: Duration,
}

impl Default for MediaConfig {
    fn default() -> Self {
        Self {
            slot_rate_kbps: DEFAULT_SLOT_RATE_KBPS,
            playout_delay: DEFAULT_PLAYOUT_DELAY,
        }
    }
}

/// Returns the encoder rates that leave room for repair in a slot of `slot_rate_kbps`.
pub fn get_media_rates(slot_rate_kbps: u32) -> MediaRates {
    let mut steps = SLOW_SLOT_RATES_KBPS.into_iter();
    if slot_rate_kbps < SLOW_SLOT_RATE_KBPS
        && let Some((_, [audio_kbps, video_kbps, screen_kbps])) =
            steps.find(|&(min_kbps, _)| slot_rate_kbps >= min_kbps)
    {
        return MediaRates {
            audio_kbps,
            video_kbps,
            screen_kbps,
        };
    }
    let rate_kbps = slot_rate_kbps.min(DEFAULT_SLOT_RATE_KBPS);
    let available_kbps = rate_kbps.saturating_sub(RESERVED_KBPS).max(rate_kbps / 4);
    let scale_rate =
        |full_kbps| full_kbps * available_kbps / (DEFAULT_SLOT_RATE_KBPS - RESERVED_KBPS);
    MediaRates {
        audio_kbps: FULL_AUDIO_KBPS,
        video_kbps: scale_rate(FULL_VIDEO_KBPS),
        screen_kbps: scale_rate(FULL_SCREEN_KBPS),
    }
}
