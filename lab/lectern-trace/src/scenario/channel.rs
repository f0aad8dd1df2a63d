//! The `[channel]` table.

use std::time::Duration;

use lectern_types::limits::DEFAULT_SLOT_RATE_KBPS;
use rand::Rng;
use serde::{Deserialize, Serialize};

/// A named set of weather defaults.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Profile {
    /// No loss and no fades.
    Clear,
    /// 5% random loss and no fades.
    Lossy,
    /// 1% to 5% random loss and 200 ms fades.
    #[default]
    Rain,
    /// 5% random loss and frequent fades of up to 600 ms.
    Storm,
    /// `Rain`, and storms that cause outages of up to 30 minutes.
    Monsoon,
    /// `Rain`, and power cuts.
    Grid,
}

impl std::str::FromStr for Profile {
    type Err = serde::de::value::Error;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(name))
    }
}

/// The outcome for packets of different stations that overlap in one slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Collision {
    /// All are destroyed.
    #[default]
    Destroy,
    /// A random one survives.
    Capture,
}

/// An inclusive range from which values are drawn uniformly.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "[f64; 2]", into = "[f64; 2]")]
pub struct Bounds {
    /// The smallest value.
    pub min: f64,
    /// The largest value.
    pub max: f64,
}

impl Bounds {
    /// Draws a uniform value.
    pub fn draw_value(self, rng: &mut impl Rng) -> f64 {
        rng.random_range(self.min..=self.max)
    }
}

impl From<[f64; 2]> for Bounds {
    fn from([min, max]: [f64; 2]) -> Self {
        Self { min, max }
    }
}

impl From<Bounds> for [f64; 2] {
    fn from(bounds: Bounds) -> Self {
        [bounds.min, bounds.max]
    }
}

/// The capacity, delay and weather of the channel.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChannelSettings {
    /// Capacity of each slot, including IP and UDP headers.
    pub slot_rate_kbps: u32,
    /// One-way delay.
    pub delay_ms: f64,
    /// Upper bound of the uniform extra delay, which preserves order.
    pub jitter_ms: f64,
    /// Period at which the downlink delivers the packets that are due. 0 delivers each at once.
    pub burst_ms: f64,
    /// Size of the largest IP packet that the channel carries.
    pub mtu_bytes: u16,
    /// Range from which each receiver draws its random loss rate.
    pub loss_percent: Bounds,
    /// Range from which each fade draws its length.
    pub fade_ms: Bounds,
    /// Mean gap between one receiver's fades. 0 disables them.
    pub fade_gap_s: f64,
    /// Mean gap between one sender's fades. 0 disables them.
    pub uplink_fade_gap_s: f64,
    /// Mean time between the starts of two storms with long outages. 0 disables them.
    pub monsoon_gap_s: f64,
    /// Mean time between the power cuts of a group of stations without batteries. 0 disables them.
    pub power_uptime_s: f64,
    /// Whether those storms and power cuts follow each other without their usual gaps.
    pub is_back_to_back: bool,
    /// The time at which their outages end, and after which none begins.
    pub outage_end_s: Option<f64>,
    /// Share of packets delivered twice.
    pub duplicate_percent: f64,
    /// Share of packets held 10 ms longer.
    pub reorder_percent: f64,
    /// Share of packets delivered with flipped bits or truncated.
    pub corrupt_percent: f64,
    /// The collision model.
    pub collision: Collision,
}

impl ChannelSettings {
    pub(super) fn get_outage_end(&self) -> Duration {
        self.outage_end_s
            .map_or(Duration::MAX, Duration::from_secs_f64)
    }
}

impl From<Profile> for ChannelSettings {
    fn from(profile: Profile) -> Self {
        let (loss_percent, fade_ms, fade_gap_s, uplink_fade_gap_s) = match profile {
            Profile::Clear => ([0.0, 0.0], [200.0, 200.0], 0.0, 0.0),
            Profile::Lossy => ([5.0, 5.0], [200.0, 200.0], 0.0, 0.0),
            Profile::Rain | Profile::Monsoon | Profile::Grid => {
                ([1.0, 5.0], [200.0, 200.0], 10.0, 30.0)
            }
            Profile::Storm => ([5.0, 5.0], [100.0, 600.0], 3.0, 15.0),
        };
        Self {
            slot_rate_kbps: DEFAULT_SLOT_RATE_KBPS,
            delay_ms: 270.0,
            jitter_ms: 2.0,
            burst_ms: 0.0,
            mtu_bytes: u16::MAX,
            loss_percent: loss_percent.into(),
            fade_ms: fade_ms.into(),
            fade_gap_s,
            uplink_fade_gap_s,
            monsoon_gap_s: if profile == Profile::Monsoon {
                19.0 * 3600.0
            } else {
                0.0
            },
            power_uptime_s: if profile == Profile::Grid {
                8.0 * 3600.0
            } else {
                0.0
            },
            is_back_to_back: false,
            outage_end_s: None,
            duplicate_percent: 0.0,
            reorder_percent: 0.0,
            corrupt_percent: 0.0,
            collision: Collision::Destroy,
        }
    }
}

impl Default for ChannelSettings {
    fn default() -> Self {
        Profile::default().into()
    }
}
