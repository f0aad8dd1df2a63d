//! Echo runs, and the removal of delivery jitter from arrival times.

use std::time::Duration;

use lectern_types::LocalTime;
use lectern_wire::WireTime;
use serde::{Deserialize, Serialize};

use crate::timing::{DELAY_WINDOW, SHORT_GAP, SHORT_LEASE};

/// The fewest echoes in a run. Random loss is unlikely to hide as many packets of a rival.
const MIN_ECHO_COUNT: u8 = 5;

/// One of this station's own packets on the downlink.
#[derive(Clone, Copy, Debug)]
pub struct Echo {
    pub send_time: LocalTime,
    /// The arrival without jitter. No station received the packet much earlier, so leases start here.
    pub nominal_time: LocalTime,
}

impl Echo {
    /// Returns whether the echo is recent enough to win with. One that was queued in a pause is not.
    pub fn is_fresh(self, now: LocalTime) -> bool {
        now - self.nominal_time < SHORT_LEASE
    }
}

/// Echoes with no [`SHORT_GAP`] between their send times, which delivery jitter cannot distort.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EchoRun {
    /// The first and the last send time.
    span: Option<(LocalTime, LocalTime)>,
    echo_count: u8,
}

impl EchoRun {
    /// Returns whether `echo` would extend the run.
    pub fn is_continued_by(&self, echo: Echo) -> bool {
        self.span
            .is_some_and(|(_, end_time)| echo.send_time - end_time < SHORT_GAP)
    }

    /// Extends the run, or starts a new one.
    pub fn add_echo(&mut self, echo: Echo) {
        if !self.is_continued_by(echo) {
            *self = Self::default();
        }
        let (_, end_time) = self.span.get_or_insert((echo.send_time, echo.send_time));
        *end_time = echo.send_time.max(*end_time);
        self.echo_count = MIN_ECHO_COUNT.min(self.echo_count + 1);
    }

    pub fn has_lasted(&self, duration: Duration) -> bool {
        self.echo_count == MIN_ECHO_COUNT
            && self
                .span
                .is_some_and(|(start, end)| end - start >= duration)
    }
}

/// A windowed minimum of one sender's offsets: local arrival time less header time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DelayFilter {
    window_start_time: Option<LocalTime>,
    window_minimum: WireTime,
    /// The minimum of this window and the previous one.
    minimum: WireTime,
}

impl DelayFilter {
    /// Adds a packet and returns its nominal arrival time.
    pub fn add_packet(&mut self, send_time: WireTime, arrival_time: LocalTime) -> LocalTime {
        let offset = WireTime(WireTime::from(arrival_time).0.wrapping_sub(send_time.0));
        let window_age = self.window_start_time.map(|time| arrival_time - time);
        if window_age.is_none_or(|age| age >= DELAY_WINDOW) {
            let is_adjacent = window_age.is_some_and(|age| age < 2 * DELAY_WINDOW);
            self.minimum = if is_adjacent {
                self.window_minimum
            } else {
                offset
            };
            self.window_minimum = offset;
            self.window_start_time = Some(arrival_time);
        }
        for minimum in [&mut self.window_minimum, &mut self.minimum] {
            if offset.micros_since(*minimum) < 0 {
                *minimum = offset;
            }
        }
        arrival_time - subtract_times(offset, self.minimum)
    }

    /// Adds one of this station's own packets.
    pub fn add_echo(&mut self, send_time: WireTime, arrival_time: LocalTime) -> Echo {
        let nominal_time = self.add_packet(send_time, arrival_time);
        Echo {
            send_time: nominal_time - self.get_delay(),
            nominal_time,
        }
    }

    /// Returns the channel delay, if the packets are echoes.
    pub fn get_delay(&self) -> Duration {
        subtract_times(self.minimum, WireTime(0))
    }
}

fn subtract_times(later: WireTime, earlier: WireTime) -> Duration {
    Duration::from_micros(later.micros_since(earlier).max(0) as u64)
}
