//! Estimates the offset of a peer's clock from timestamps exchanged as in NTP.

use std::collections::VecDeque;

use lectern_trace::{Micros, SECOND};
use serde::{Deserialize, Serialize};

const SAMPLE_LIFETIME: Micros = SECOND;
/// The drift of two clocks 100 ppm apart over [`SAMPLE_LIFETIME`].
const DRIFT_ERROR: Micros = 100;

/// The hub's clock relative to the local one.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct HubClock {
    /// The hub's clock minus the local clock.
    pub offset: Micros,
    /// The bound of the error of `offset`, however asymmetric the path is.
    pub error_bound: Micros,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Timestamps {
    send_time: Micros,
    error_bound: Micros,
    /// The arrival time minus the send time of the last timestamps received, each on its own clock.
    last_transit: Option<Micros>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct ClockSample {
    time: Micros,
    pub clock: HubClock,
    pub round_trip: Micros,
}

#[derive(Default)]
pub(super) struct ClockEstimator {
    /// Applied to the times that the peer sees, so that a repeater presents the hub's clock.
    pub reference: HubClock,
    /// The arrival time and the transit of the last timestamps received.
    last_arrival: Option<(Micros, Micros)>,
    /// Recent samples in ascending order of both time and round trip.
    samples: VecDeque<ClockSample>,
}

impl ClockEstimator {
    pub fn build_timestamps(&self, now: Micros) -> Timestamps {
        let recent_arrival = self
            .last_arrival
            .filter(|(time, _)| now - time < SAMPLE_LIFETIME / 10);
        Timestamps {
            send_time: now + self.reference.offset,
            error_bound: self.reference.error_bound,
            last_transit: recent_arrival.map(|(_, transit)| transit),
        }
    }

    pub fn handle_timestamps(&mut self, time: Micros, timestamps: Timestamps) {
        let inbound = time + self.reference.offset - timestamps.send_time;
        self.last_arrival = Some((time, inbound));
        if let Some(outbound) = timestamps
            .last_transit
            .filter(|outbound| outbound + inbound >= 0)
        {
            let round_trip = outbound + inbound;
            self.samples.retain(|sample| {
                sample.round_trip < round_trip && time - sample.time < SAMPLE_LIFETIME
            });
            self.samples.push_back(ClockSample {
                time,
                clock: HubClock {
                    offset: (outbound - inbound) / 2,
                    error_bound: timestamps.error_bound + round_trip / 2 + DRIFT_ERROR,
                },
                round_trip,
            });
        }
    }

    /// Returns the recent sample with the shortest round trip.
    pub fn get_best_sample(&self) -> Option<ClockSample> {
        self.samples.front().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offset_of_a_drifting_peer_stays_within_the_error_bound() {
        let get_offset = |time: Micros| 3600 * SECOND + time / 10_000;
        let (mut local, mut peer) = (ClockEstimator::default(), ClockEstimator::default());
        for step in 0..4000 {
            let send_time = step * 10_000;
            let reply_time = send_time + 100 + step * 37 % 3000;
            let peer_time = reply_time + get_offset(reply_time);
            peer.handle_timestamps(peer_time, local.build_timestamps(send_time));
            local.handle_timestamps(reply_time + 900, peer.build_timestamps(peer_time));
            let clock = local.get_best_sample().unwrap().clock;
            assert!((clock.offset - get_offset(reply_time)).abs() <= clock.error_bound);
            assert!(clock.error_bound < 700);
        }
    }
}
