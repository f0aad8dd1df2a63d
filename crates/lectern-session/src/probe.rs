//! Link tests by a requester that receives nothing.
//!
//! Such a station cannot tell a silent channel from a cut downlink, and in the second case its
//! probes destroy a holder's packets. Probes therefore back off, avoid slots last known as held,
//! and share one short window per period, so that 300 stations do no more damage than 20.

use std::time::Duration;

use lectern_types::{GrantId, LocalTime, Slot};
use lectern_wire::WireTime;
use rand::seq::SliceRandom;

use crate::channel::Channel;
use crate::random::Random;

/// The time between the starts of two probe windows.
const PERIOD: Duration = Duration::from_millis(900);
/// The length of a probe window.
const WINDOW: Duration = Duration::from_millis(40);
/// The number of probes in consecutive windows before the backoff begins.
const INITIAL_PROBE_COUNT: u32 = 5;
/// The backoff is the time since the first probe divided by this.
const BACKOFF_DIVISOR: u32 = 7;
const MAX_BACKOFF: Duration = Duration::from_secs(10);

/// The schedule of one series of probes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Prober {
    pub grant: GrantId,
    pub next_send_time: LocalTime,
    pub sent_count: u32,
    first_window_time: LocalTime,
}

impl Prober {
    pub fn new(now: LocalTime, channel: &Channel, random: &mut Random) -> Self {
        let mut slots = Slot::ALL;
        slots.shuffle(&mut random.fork_generator());
        slots.sort_by_key(|&slot| {
            channel
                .get_slot(slot)
                .get_live_grant(channel.last_arrival_time)
                .is_some()
        });
        let first_window_time = channel
            .clock_reference
            .map_or(now, |(arrival_time, send_time)| {
                let clock_origin = arrival_time.as_micros() - send_time.micros_since(WireTime(0));
                find_next_window(LocalTime::from_micros(clock_origin), now)
            });
        Self {
            grant: GrantId {
                slot: slots[0],
                nonce: random.draw_nonce(),
            },
            next_send_time: first_window_time + random.draw_duration(WINDOW),
            sent_count: 0,
            first_window_time,
        }
    }

    /// Schedules the probe after the one that is sent at `now`.
    pub fn schedule_next_probe(&mut self, now: LocalTime, random: &mut Random) {
        self.sent_count = self.sent_count.saturating_add(1);
        let backoff = if self.sent_count < INITIAL_PROBE_COUNT {
            WINDOW
        } else {
            ((now - self.first_window_time) / BACKOFF_DIVISOR).clamp(PERIOD + WINDOW, MAX_BACKOFF)
        };
        self.next_send_time =
            find_next_window(self.first_window_time, now + backoff) + random.draw_duration(WINDOW);
    }
}

/// Returns the first time from `earliest_time` on that is a whole number of periods from `origin`.
fn find_next_window(origin: LocalTime, earliest_time: LocalTime) -> LocalTime {
    let offset_micros =
        (origin.as_micros() - earliest_time.as_micros()).rem_euclid(PERIOD.as_micros() as i64);
    LocalTime::from_micros(earliest_time.as_micros() + offset_micros)
}
