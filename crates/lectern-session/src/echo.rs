//! What a sender learns from its own packets.

use std::time::Duration;

use lectern_types::LocalTime;
use lectern_wire::WireTime;

use crate::timing::{DISTANT_PAST, SHORT_GAP};

/// The fewest echoes in a run. Random loss is unlikely to hide as many packets of a rival.
const MIN_ECHO_COUNT: u32 = 5;
/// The delay filter forgets a sample after one to two of these periods.
/// A longer one would keep the idle slot's minimum, which receivers of the loaded slot never see.
const DELAY_WINDOW: Duration = Duration::from_millis(500);

/// A sequence of echoes with no [`SHORT_GAP`] in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct EchoRun {
    start_time: LocalTime,
    end_time: LocalTime,
    echo_count: u32,
}

impl EchoRun {
    pub const EMPTY: Self = Self {
        start_time: DISTANT_PAST,
        end_time: DISTANT_PAST,
        echo_count: 0,
    };

    /// Returns a run that has lasted `duration` at `end_time`.
    pub fn new_completed(end_time: LocalTime, duration: Duration) -> Self {
        Self {
            start_time: end_time - duration,
            end_time,
            echo_count: MIN_ECHO_COUNT,
        }
    }

    /// Extends the run, or starts a new one after a gap.
    pub fn add_echo(&mut self, arrival_time: LocalTime) {
        if arrival_time - self.end_time >= SHORT_GAP {
            self.start_time = arrival_time;
            self.echo_count = 0;
        }
        self.end_time = arrival_time;
        self.echo_count = MIN_ECHO_COUNT.min(self.echo_count + 1);
    }

    pub fn has_lasted(&self, duration: Duration) -> bool {
        self.echo_count == MIN_ECHO_COUNT && self.end_time - self.start_time >= duration
    }
}

/// A windowed minimum of the time from sending a packet to receiving its echo.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct DelayFilter {
    window_start_time: LocalTime,
    current_minimum: Duration,
    previous_minimum: Duration,
}

impl DelayFilter {
    pub const EMPTY: Self = Self {
        window_start_time: DISTANT_PAST,
        current_minimum: Duration::MAX,
        previous_minimum: Duration::MAX,
    };

    /// Adds a sample and returns it.
    pub fn add_echo(&mut self, send_time: WireTime, arrival_time: LocalTime) -> Duration {
        if arrival_time - self.window_start_time >= DELAY_WINDOW {
            self.window_start_time = arrival_time;
            self.previous_minimum = std::mem::replace(&mut self.current_minimum, Duration::MAX);
        }
        let micros = WireTime::from(arrival_time).micros_since(send_time).max(0);
        let sample = Duration::from_micros(micros as u64);
        self.current_minimum = self.current_minimum.min(sample);
        sample
    }

    /// Returns the channel delay. It is valid after the first echo.
    pub fn get_delay(&self) -> Duration {
        self.current_minimum.min(self.previous_minimum)
    }
}
