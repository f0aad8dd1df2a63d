//! A requester's rank, and its estimate of how many stations are ahead of it.
//!
//! A station delays its bid in proportion to that estimate. Most of a long queue therefore hears
//! the winner's bid before sending its own, and sends nothing.

use std::time::Duration;

use lectern_types::LocalTime;
use lectern_wire::control::ClaimRank;
use rand::Rng;

use crate::lease::{Channel, EARLY_PRIORITY};
use crate::random::Random;
use crate::timer::Timer;
use crate::timing::{BACKOFF_WINDOW, BID_ROUND_GAP, DELIVERY_JITTER, QUEUE_STEP};

/// The queue index beyond which the backoff stops growing.
const MAX_QUEUE_INDEX: u16 = 60;
/// The number of times that consecutive failures double [`BACKOFF_WINDOW`].
const MAX_DOUBLING_COUNT: u8 = 3;
/// Consecutive failures after which a station stops outranking those whose links work.
const FAILING_LINK_COUNT: u8 = 2;
/// The most consecutive failures that extend the wait for a bid's echo.
const MAX_EXTENSION_COUNT: u8 = 8;
const CALLED_PRIORITY: u16 = u16::MAX;
const FORMER_PRESENTER_PRIORITY: u16 = CALLED_PRIORITY - 1;

/// Why a request goes ahead of the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Precedence {
    None,
    FormerPresenter,
    Called,
}

/// The rank of one floor request.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Backoff {
    rank: ClaimRank,
    /// The estimated number of requesters with a higher rank.
    queue_index: Option<u16>,
    /// The number of higher bids in the current round.
    higher_bid_count: u16,
    last_bid_time: Option<LocalTime>,
    /// The rank of the last bid heard, which identifies its copy.
    last_bid_rank: Option<ClaimRank>,
    /// Consecutive attempts that timed out for lack of echoes.
    failure_count: u8,
    precedence: Precedence,
}

impl Backoff {
    pub fn new(random: &mut Random) -> Self {
        Self {
            rank: ClaimRank {
                priority: EARLY_PRIORITY + 1,
                tie_breaker: random.fork_generator().random(),
            },
            queue_index: None,
            higher_bid_count: 0,
            last_bid_time: None,
            last_bid_rank: None,
            failure_count: 0,
            precedence: Precedence::None,
        }
    }

    /// A station with a lossy downlink has no precedence, because its attempts are likely to fail.
    pub fn set_precedence(&mut self, channel: &Channel) {
        self.precedence = match channel.policy {
            _ if channel.is_lossy => Precedence::None,
            policy if policy.is_called => Precedence::Called,
            policy if policy.is_former_presenter => Precedence::FormerPresenter,
            _ => Precedence::None,
        };
    }

    pub fn is_link_failing(&self) -> bool {
        self.failure_count >= FAILING_LINK_COUNT
    }

    /// Returns whether the next attempt starts with reservations, and without a backoff.
    pub fn is_expedited(&self) -> bool {
        self.precedence != Precedence::None && self.failure_count == 0
    }

    /// Discards the estimate, which this round replaces, and returns the attempt's rank.
    pub fn start_attempt(&mut self, is_downlink_lossy: bool, is_early: bool) -> ClaimRank {
        self.queue_index = None;
        let priority = if is_downlink_lossy || self.is_link_failing() {
            0
        } else if self.precedence == Precedence::Called {
            CALLED_PRIORITY
        } else if is_early {
            EARLY_PRIORITY
        } else if self.precedence == Precedence::FormerPresenter {
            FORMER_PRESENTER_PRIORITY
        } else {
            self.rank.priority
        };
        ClaimRank {
            priority,
            ..self.rank
        }
    }

    /// Returns whether to send the bid twice. If the highest bidder misses its echo, nobody wins the round.
    pub fn needs_bid_copy(&self) -> bool {
        self.last_bid_rank.is_some() && !self.is_link_failing()
    }

    pub fn handle_failure(&mut self) {
        self.failure_count = self.failure_count.saturating_add(1);
    }

    /// Returns how much longer than the echo timeout a bid waits, in case the delay has grown.
    pub fn get_timeout_extension(&self) -> Duration {
        DELIVERY_JITTER * self.failure_count.min(MAX_EXTENSION_COUNT).into()
    }

    /// Counts another station's bid. Bids less than [`BID_ROUND_GAP`] apart form a round.
    pub fn handle_bid(&mut self, arrival: &Timer, mut rank: ClaimRank) {
        if !arrival.is_within(BID_ROUND_GAP, self.last_bid_time) {
            self.higher_bid_count = 0;
        } else if self.last_bid_rank == Some(rank) {
            return;
        }
        self.last_bid_time = Some(arrival.time);
        self.last_bid_rank = Some(rank);
        // An early claimant's next attempt has at least the initial priority.
        rank.priority += u16::from(rank.priority == EARLY_PRIORITY);
        if rank > self.rank {
            self.higher_bid_count = self.higher_bid_count.saturating_add(1);
            self.queue_index = self.queue_index.max(Some(self.higher_bid_count));
        }
    }

    /// Advances the request because another station won a slot.
    pub fn handle_new_grant(&mut self) {
        self.rank.priority = (self.rank.priority + 1).min(FORMER_PRESENTER_PRIORITY - 1);
        self.queue_index = self
            .queue_index
            .map(|queue_index| queue_index.saturating_sub(1));
        self.failure_count = self.failure_count.min(FAILING_LINK_COUNT).saturating_sub(1);
    }

    /// Returns the window of the random part of the backoff.
    pub fn get_backoff_window(&self) -> Duration {
        match (self.queue_index, self.failure_count) {
            _ if self.is_expedited() => Duration::ZERO,
            (Some(_), 0) => QUEUE_STEP,
            (_, count) => BACKOFF_WINDOW * (1 << count.saturating_sub(1).min(MAX_DOUBLING_COUNT)),
        }
    }

    /// Returns the part of the backoff that lets the stations ahead bid first.
    pub fn get_queue_delay(&self) -> Duration {
        let queue_index = self
            .queue_index
            .filter(|_| self.precedence == Precedence::None);
        QUEUE_STEP * MAX_QUEUE_INDEX.min(queue_index.unwrap_or(0)).into()
    }
}
