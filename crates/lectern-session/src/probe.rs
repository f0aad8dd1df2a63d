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

/// How often a station probes, and with how many packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Schedule {
    /// The time between the starts of two windows.
    period: Duration,
    /// The packets sent back to back in a window. They overlap no more media than one does.
    copy_count: u32,
    /// The backoff is the time since the first window divided by this.
    backoff_divisor: u32,
}

/// The schedule of a station whose windows follow a holder's clock.
const ALIGNED: Schedule = Schedule {
    period: Duration::from_millis(900),
    copy_count: 1,
    backoff_divisor: 7,
};
/// The schedule of a station that never heard a holder. Each of its windows does separate damage.
const UNALIGNED: Schedule = Schedule {
    period: Duration::from_millis(1900),
    copy_count: 2,
    backoff_divisor: 3,
};

/// The length of a probe window.
const WINDOW: Duration = Duration::from_millis(40);
/// Every window this soon after the first is used, since an echo in it still wins within 10 s.
const INITIAL_DURATION: Duration = Duration::from_secs(4);
/// The time without an echo after which the user is told so.
const NO_ECHO_TIMEOUT: Duration = Duration::from_millis(2500);
const MAX_BACKOFF: Duration = Duration::from_secs(10);

/// The schedule of one series of probes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Prober {
    pub grant: GrantId,
    pub next_send_time: LocalTime,
    schedule: Schedule,
    copy_index: u32,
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
                find_next_window(LocalTime::from_micros(clock_origin), ALIGNED.period, now)
            });
        Self {
            grant: GrantId {
                slot: slots[0],
                nonce: random.draw_nonce(),
            },
            next_send_time: first_window_time + random.draw_duration(WINDOW),
            schedule: channel.clock_reference.map_or(UNALIGNED, |_| ALIGNED),
            copy_index: 0,
            first_window_time,
        }
    }

    /// Schedules the probe after the one that is sent at `now`.
    pub fn schedule_next_probe(&mut self, now: LocalTime, random: &mut Random) {
        let Schedule {
            period,
            copy_count,
            backoff_divisor,
        } = self.schedule;
        self.copy_index = (self.copy_index + 1) % copy_count;
        if self.copy_index > 0 {
            return;
        }
        let elapsed = now - self.first_window_time;
        let backoff = if elapsed + period < INITIAL_DURATION {
            WINDOW
        } else {
            (elapsed / backoff_divisor).clamp(period + WINDOW, MAX_BACKOFF)
        };
        self.next_send_time = find_next_window(self.first_window_time, period, now + backoff)
            + random.draw_duration(WINDOW);
    }

    pub fn is_echo_overdue(&self, now: LocalTime) -> bool {
        now - self.first_window_time >= NO_ECHO_TIMEOUT
    }
}

/// Returns the first time from `earliest_time` on that is a whole number of periods from `origin`.
fn find_next_window(origin: LocalTime, period: Duration, earliest_time: LocalTime) -> LocalTime {
    let offset_micros =
        (origin.as_micros() - earliest_time.as_micros()).rem_euclid(period.as_micros() as i64);
    LocalTime::from_micros(earliest_time.as_micros() + offset_micros)
}
