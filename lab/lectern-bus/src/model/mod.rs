//! The channel model. It has no I/O and no clock, and one seed determines all of its draws.
//!
//! A packet passes through `Uplinks`, which decides whether the satellite repeats it, and then
//! through `Downlinks`, which decides what each station receives.

mod downlink;
mod input;
mod reception;
mod uplink;
mod weather;

use std::time::Duration;

use lectern_trace::scenario::ChannelSettings;
use lectern_trace::{BusRecord, MILLISECOND, Micros, StationIndex};
use lectern_types::Slot;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rand_xoshiro::Xoshiro256PlusPlus;

pub(crate) use downlink::Downlinks;
pub(crate) use input::{Sender, UplinkAction, UplinkEvent, UplinkInput};
pub use lectern_trace::LinkFault as Fault;
pub use reception::{Broadcast, REORDER_DELAY};
pub(crate) use uplink::Uplinks;

/// The uplinks and downlinks of all stations, joined for a driver with one clock.
pub struct Channel {
    uplinks: Uplinks,
    downlinks: Downlinks,
}

impl Channel {
    /// Creates a channel whose weather begins at `now`.
    pub fn new(settings: &ChannelSettings, seed: u64, station_count: usize, now: Micros) -> Self {
        let stations = 0..station_count as StationIndex;
        Self {
            uplinks: Uplinks::new(settings, seed, station_count, now),
            downlinks: Downlinks::new(settings, seed, stations, now),
        }
    }

    /// Accepts a packet that `station` sends at `now`.
    pub fn send_packet(&mut self, now: Micros, station: StationIndex, slot: Slot, data: Vec<u8>) {
        let action = UplinkAction::Send {
            sender: Sender::Station(station),
            slot,
            data,
        };
        self.uplinks.handle_input(UplinkInput { time: now, action });
    }

    /// Applies `fault` from `now`. The caller has polled every broadcast due before `now`.
    pub fn apply_fault(
        &mut self,
        now: Micros,
        station: StationIndex,
        fault: Fault,
        duration: Duration,
    ) {
        if let Some(input) = UplinkInput::from_fault(now, station, fault, duration) {
            self.uplinks.handle_input(input);
        }
        self.downlinks.apply_fault(now, station, fault, duration);
    }

    /// Returns a time before which [`Self::poll_broadcast`] has no result, unless more is sent.
    pub fn poll_timeout(&self) -> Option<Micros> {
        let uplink_time = self.uplinks.get_earliest_delivery_time();
        uplink_time
            .into_iter()
            .chain(self.downlinks.poll_timeout())
            .min()
    }

    /// Returns the next broadcast that is due at `now`.
    pub fn poll_broadcast(&mut self, now: Micros) -> Option<Broadcast> {
        self.poll_broadcast_ahead(now, now)
    }

    /// Returns the next broadcast that is due by `horizon`, which is at most the channel delay after
    /// `now`. No packet sent from `now` on can affect it.
    pub fn poll_broadcast_ahead(&mut self, now: Micros, horizon: Micros) -> Option<Broadcast> {
        while let Some(event) = self.uplinks.poll_event(now) {
            self.downlinks.handle_uplink_event(event);
        }
        self.downlinks.poll_broadcast(horizon)
    }

    /// Removes and returns the log records produced so far.
    pub fn drain_records(&mut self) -> impl Iterator<Item = BusRecord> {
        self.downlinks.drain_records()
    }
}

/// The independent random sequences of one seed.
#[derive(Clone, Copy)]
enum Stream {
    Satellite,
    UplinkFade,
    DownlinkFade,
    Reception,
}

fn create_rng(seed: u64, stream: Stream, station: StationIndex) -> Xoshiro256PlusPlus {
    let mut parent = ChaCha8Rng::seed_from_u64(seed);
    parent.set_stream(1 << 63 | (stream as u64) << 32 | u64::from(station));
    Xoshiro256PlusPlus::from_rng(&mut parent)
}

pub(crate) fn convert_millis(milliseconds: f64) -> Micros {
    (milliseconds * MILLISECOND as f64).round() as Micros
}

/// Rounds `duration` up to a whole number of the downlink's `burst_ms`.
fn round_up_to_burst(duration: Micros, settings: &ChannelSettings) -> Micros {
    let period = convert_millis(settings.burst_ms).max(1);
    (duration + period - 1).div_euclid(period) * period
}
