//! Link tests by a requester that receives nothing.
//!
//! Such a station cannot tell a silent channel from a cut downlink, and in the second case its
//! probes destroy a holder's packets. Probes therefore back off, avoid slots last known as held,
//! and share one short window per period, so that 300 stations do no more damage than 20.

use std::time::Duration;

use lectern_types::{GrantId, LocalTime, Slot};
use lectern_wire::WireTime;
use rand::seq::SliceRandom;

use crate::lease::Channel;
use crate::random::Random;
use crate::timer::Timer;
use crate::timing::*;

/// The schedule of one series of probes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Prober {
    pub grant: GrantId,
    pub next_send_time: LocalTime,
    /// When the clock of the last holder heard read zero.
    clock_origin: Option<LocalTime>,
    /// Whether the next probe directly repeats the previous one. A pair overlaps no more media than one probe.
    is_copy_due: bool,
    first_window_time: LocalTime,
}

impl Prober {
    pub fn new(now: LocalTime, channel: &Channel, random: &mut Random) -> Self {
        let mut slots = Slot::ALL;
        slots.shuffle(&mut random.fork_generator());
        if let Some(cut) = channel.last_arrival_time.map(Timer::new) {
            slots.sort_by_key(|&slot| channel.get_slot(slot).get_current_grant(&cut).is_some());
        }
        slots.sort_by_key(|&slot| {
            channel
                .get_slot(slot)
                .foreign_sender
                .is_present(&Timer::new(now))
        });
        let clock_origin = channel.clock_reference.map(|(arrival_time, send_time)| {
            LocalTime::from_micros(arrival_time.as_micros() - send_time.micros_since(WireTime(0)))
        });
        // A slot that had no holder a moment ago needs no window for the first probe.
        let is_gap_new = channel.is_receiving(&Timer::new(now), COLD_CHANNEL_SILENCE);
        let is_slot_unheld = channel
            .get_slot(slots[0])
            .get_current_grant(&Timer::new(now))
            .is_none();
        let first_window_time = clock_origin
            .filter(|_| !(is_gap_new && is_slot_unheld))
            .map_or(now, |origin| {
                find_next_window(origin, ALIGNED_PROBE_INTERVAL, now)
            });
        Self {
            grant: GrantId {
                slot: slots[0],
                nonce: random.draw_nonce(),
            },
            next_send_time: first_window_time + random.draw_duration(PROBE_WINDOW),
            clock_origin,
            is_copy_due: false,
            first_window_time,
        }
    }

    /// Schedules the probe after the one that is sent at `now`.
    pub fn schedule_next_probe(&mut self, now: LocalTime, random: &mut Random) {
        self.is_copy_due = self.clock_origin.is_none() && !self.is_copy_due;
        let elapsed = now - self.first_window_time;
        self.next_send_time = match self.clock_origin {
            Some(origin) => {
                find_next_window(origin, get_aligned_interval(elapsed), now + PROBE_WINDOW)
                    + random.draw_duration(PROBE_WINDOW)
            }
            None if self.is_copy_due => now,
            None if elapsed + PROBE_WINDOW < UNALIGNED_PROBE_DURATION => {
                now + UNALIGNED_PROBE_INTERVAL - PROBE_WINDOW / 2
                    + random.draw_duration(PROBE_WINDOW)
            }
            None => {
                // The random half spreads out stations that asked at the same time.
                let backoff = limit_backoff(elapsed / 4);
                now + backoff + random.draw_duration(backoff)
            }
        };
    }

    pub fn is_echo_overdue(&self, now: &Timer) -> bool {
        !now.is_within(PROBE_ECHO_TIMEOUT, self.first_window_time)
    }
}

fn limit_backoff(backoff: Duration) -> Duration {
    backoff.clamp(MIN_PROBE_BACKOFF, MAX_PROBE_BACKOFF)
}

/// Returns the time between the aligned windows that a station uses `elapsed` after its first.
///
/// It is a power of two times the first, so that stations with unequal intervals share windows.
fn get_aligned_interval(elapsed: Duration) -> Duration {
    if elapsed < ALIGNED_PROBE_DURATION {
        return ALIGNED_PROBE_INTERVAL;
    }
    let backoff_micros = limit_backoff(elapsed / 7).as_micros();
    let interval_count = backoff_micros.div_ceil(ALIGNED_PROBE_INTERVAL.as_micros()) as u32;
    ALIGNED_PROBE_INTERVAL * interval_count.next_power_of_two()
}

/// Returns the first time from `earliest_time` on that is a whole number of periods from `origin`.
fn find_next_window(origin: LocalTime, period: Duration, earliest_time: LocalTime) -> LocalTime {
    let offset_micros =
        (origin.as_micros() - earliest_time.as_micros()).rem_euclid(period.as_micros() as i64);
    LocalTime::from_micros(earliest_time.as_micros() + offset_micros)
}
