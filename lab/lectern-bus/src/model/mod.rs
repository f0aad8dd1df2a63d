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

use lectern_trace::scenario::{ChannelSettings, Link};
use lectern_trace::{BusRecord, ImpairmentKind, MILLISECOND, Micros, StationIndex};
use lectern_types::Slot;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rand_xoshiro::Xoshiro256PlusPlus;

pub(crate) use downlink::Downlinks;
pub(crate) use input::{Sender, UplinkAction, UplinkEvent, UplinkInput};
pub use reception::{Broadcast, REORDER_DELAY};
pub(crate) use uplink::Uplinks;

/// A scripted change to one station's link.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// Drops all traffic, and is logged as a fault.
    Cut(Link),
    /// Drops all traffic, and is logged as weather.
    Fade(Link),
    /// Overrides the random downlink loss with this percentage.
    Loss(f64),
}

impl Fault {
    /// Returns the effect on the uplink, if any.
    pub(crate) fn to_uplink_input(
        self,
        time: Micros,
        station: StationIndex,
        duration: Duration,
    ) -> Option<UplinkInput> {
        let kind = match self {
            Self::Cut(link) if link.includes_uplink() => ImpairmentKind::UplinkCut,
            Self::Fade(link) if link.includes_uplink() => ImpairmentKind::UplinkFade,
            _ => return None,
        };
        let duration = duration.as_micros() as Micros;
        Some(UplinkInput {
            time,
            action: UplinkAction::Impair {
                station,
                kind,
                duration,
            },
        })
    }
}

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
        if let Some(input) = fault.to_uplink_input(now, station, duration) {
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
