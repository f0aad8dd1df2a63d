//! A requester's priority, and its estimate of how many stations are ahead of it.
//!
//! A station delays its bid in proportion to that estimate. Most of a long queue therefore hears
//! the winner's bid before sending its own, and sends nothing.

use std::time::Duration;

use lectern_types::LocalTime;
use lectern_wire::control::ClaimPriority;
use rand::Rng;

use crate::random::Random;
use crate::timing::DISTANT_PAST;

/// The backoff window without an estimate. About a fifth of 1,000 bids survive in it.
const WIDE_WINDOW: Duration = Duration::from_millis(150);
/// The backoff window with an estimate, and the delay for each station ahead.
const POSITION_DELAY: Duration = Duration::from_millis(20);
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(1200);
/// The number of times that consecutive failures double [`WIDE_WINDOW`].
const MAX_DOUBLING_COUNT: u8 = 3;
/// Consecutive failures after which a station stops outranking those whose links work.
const FAILING_LINK_COUNT: u8 = 2;
/// The extra wait for a bid's echo after each consecutive failure.
const TIMEOUT_EXTENSION: Duration = Duration::from_millis(100);
const MAX_EXTENSION_COUNT: u8 = 10;
/// A bid this long after the previous one belongs to a new round.
const ROUND_TIMEOUT: Duration = Duration::from_millis(100);

/// The rank of one floor request.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct QueuePosition {
    priority: ClaimPriority,
    /// The estimated number of requesters with a higher priority.
    position: Option<u16>,
    /// The number of higher bids in the current round.
    higher_bid_count: u16,
    last_bid_time: LocalTime,
    /// The priority of the last bid heard, which identifies its copy.
    last_bid_priority: Option<ClaimPriority>,
    /// Consecutive attempts that timed out for lack of echoes.
    failure_count: u8,
}

impl QueuePosition {
    pub fn new(random: &mut Random) -> Self {
        Self {
            priority: ClaimPriority {
                seniority: 1,
                tie_breaker: random.fork_generator().random(),
            },
            position: None,
            higher_bid_count: 0,
            last_bid_time: DISTANT_PAST,
            last_bid_priority: None,
            failure_count: 0,
        }
    }

    pub fn is_link_failing(&self) -> bool {
        self.failure_count >= FAILING_LINK_COUNT
    }

    /// Discards the estimate, which this round replaces, and returns the attempt's priority.
    pub fn start_attempt(&mut self, is_downlink_lossy: bool) -> ClaimPriority {
        self.position = None;
        let seniority = if is_downlink_lossy || self.is_link_failing() {
            0
        } else {
            self.priority.seniority
        };
        ClaimPriority {
            seniority,
            ..self.priority
        }
    }

    /// Returns whether to send the bid twice. If the highest bidder misses its echo, nobody wins the round.
    pub fn needs_bid_copy(&self) -> bool {
        self.last_bid_priority.is_some() && !self.is_link_failing()
    }

    pub fn handle_failure(&mut self) {
        self.failure_count = self.failure_count.saturating_add(1);
    }

    /// Returns how much longer than the echo timeout a bid waits, in case the delay has grown.
    pub fn get_timeout_extension(&self) -> Duration {
        TIMEOUT_EXTENSION * self.failure_count.min(MAX_EXTENSION_COUNT).into()
    }

    /// Counts another station's bid.
    pub fn handle_bid(&mut self, arrival_time: LocalTime, priority: ClaimPriority) {
        if arrival_time - self.last_bid_time >= ROUND_TIMEOUT {
            self.higher_bid_count = 0;
        } else if self.last_bid_priority == Some(priority) {
            return;
        }
        self.last_bid_time = arrival_time;
        self.last_bid_priority = Some(priority);
        if priority > self.priority {
            self.higher_bid_count = self.higher_bid_count.saturating_add(1);
            self.position = self.position.max(Some(self.higher_bid_count));
        }
    }

    /// Advances the request because another station won a slot.
    pub fn handle_new_grant(&mut self) {
        self.priority.seniority = self.priority.seniority.saturating_add(1);
        self.position = self.position.map(|position| position.saturating_sub(1));
        self.failure_count = self.failure_count.min(FAILING_LINK_COUNT).saturating_sub(1);
    }

    /// Returns the window of the random part of the backoff.
    pub fn get_backoff_window(&self) -> Duration {
        match (self.position, self.failure_count) {
            (Some(_), 0) => POSITION_DELAY,
            (_, count) => WIDE_WINDOW * (1 << count.saturating_sub(1).min(MAX_DOUBLING_COUNT)),
        }
    }

    /// Returns the part of the backoff that lets the stations ahead bid first.
    pub fn get_queue_delay(&self) -> Duration {
        MAX_QUEUE_DELAY.min(POSITION_DELAY * self.position.unwrap_or(0).into())
    }
}
