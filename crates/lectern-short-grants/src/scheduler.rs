//! The presenter's side: it gives each bid a turn, and repeats a turn from which nothing arrived.

use std::collections::VecDeque;
use std::time::Duration;

use lectern_session::{DELIVERY_JITTER, Floor};
use lectern_types::{LocalTime, Slot};
use lectern_wire::control::{Schedule, Turn, TurnId};

use crate::select_idle_slot;
use crate::timing::{FIRST_TURN_LEAD, REPEATED_TURN_LEAD};

/// The most turns that one bid gets. A speaker's claim and two fades can void three.
const MAX_ATTEMPT_COUNT: u8 = 6;
/// The most bids that wait for a turn.
const MAX_BACKLOG_COUNT: usize = 2048;
/// The number of schedules that list a turn, if it waits that long.
const LISTING_COUNT: u32 = 3;
/// The most schedule intervals for which one schedule stops bids.
const MAX_BUSY_INTERVAL_COUNT: u32 = 10;
/// The consecutive unused turns after which the backlog is obsolete, as when a poll has closed.
/// A storm fade or a speaker's claim voids half as many.
const MAX_UNUSED_TURN_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Bid {
    id: TurnId,
    /// The turns that it has had.
    attempt_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct ScheduledTurn {
    bid: Bid,
    slot: Slot,
    /// The turn starts when a packet that is sent at this time arrives.
    start_time: LocalTime,
}

/// The bids that the presenter has heard and not yet served.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Scheduler {
    backlog: VecDeque<Bid>,
    /// The turns whose submission has not arrived, in time order.
    turns: VecDeque<ScheduledTurn>,
    /// The end of the last scheduled turn.
    end_time: Option<LocalTime>,
    next_send_time: Option<LocalTime>,
    unused_turn_count: usize,
}

impl Scheduler {
    pub fn handle_bid(&mut self, now: LocalTime, id: TurnId) {
        let scheduled_bids = self.turns.iter().map(|turn| &turn.bid);
        let is_known = scheduled_bids.chain(&self.backlog).any(|bid| bid.id == id);
        if !is_known && self.backlog.len() < MAX_BACKLOG_COUNT {
            self.backlog.push_back(Bid {
                id,
                attempt_count: 0,
            });
            self.next_send_time.get_or_insert(now);
        }
    }

    pub fn handle_submission(&mut self, id: TurnId) {
        self.turns.retain(|turn| turn.bid.id != id);
        self.backlog.retain(|bid| bid.id != id);
        self.unused_turn_count = 0;
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        self.next_send_time
    }

    /// Returns the schedule to send now, at most once per `interval`.
    pub fn poll_schedule(
        &mut self,
        now: LocalTime,
        floor: &Floor,
        interval: Duration,
        turn_duration: Duration,
    ) -> Option<Schedule> {
        self.next_send_time.take_if(|time| *time <= now)?;
        self.expire_turns(now, floor);
        if self.backlog.is_empty() && self.turns.is_empty() {
            return None;
        }
        self.next_send_time = Some(now + interval);
        let slot = select_idle_slot(now, floor)?;
        self.assign_turns(now, slot, interval * LISTING_COUNT, turn_duration);
        let turns = self.turns.iter();
        let turns: Vec<_> = turns
            .filter(|turn| turn.slot == slot && turn.start_time > now)
            .map(|turn| Turn {
                id: turn.bid.id,
                offset: turn.start_time - now,
            })
            .collect();
        let backlog_end_time = self.end_time? + turn_duration * self.backlog.len() as u32;
        (!turns.is_empty()).then(|| Schedule {
            slot,
            busy_duration: (backlog_end_time - now).min(interval * MAX_BUSY_INTERVAL_COUNT),
            turns,
        })
    }

    /// Returns the bids of unused turns to the front of the backlog.
    fn expire_turns(&mut self, now: LocalTime, floor: &Floor) {
        // The schedule and the submission take a channel delay each. Only the second has jitter.
        let timeout = 2 * floor.get_echo_timeout() - DELIVERY_JITTER;
        let expired_count = self
            .turns
            .partition_point(|turn| turn.start_time + timeout <= now);
        for turn in self.turns.drain(..expired_count).rev() {
            if turn.bid.attempt_count < MAX_ATTEMPT_COUNT {
                self.backlog.push_front(turn.bid);
            }
        }
        self.unused_turn_count += expired_count;
        if self.unused_turn_count >= MAX_UNUSED_TURN_COUNT {
            self.backlog.clear();
            self.unused_turn_count = 0;
        }
    }

    /// Gives turns that start within `horizon` to the front of the backlog.
    fn assign_turns(
        &mut self,
        now: LocalTime,
        slot: Slot,
        horizon: Duration,
        turn_duration: Duration,
    ) {
        while self.end_time < Some(now + horizon)
            && let Some(mut bid) = self.backlog.pop_front()
        {
            let lead = match bid.attempt_count {
                0 => FIRST_TURN_LEAD,
                _ => REPEATED_TURN_LEAD,
            };
            let start_time = self.end_time.unwrap_or(now).max(now + lead);
            self.end_time = Some(start_time + turn_duration);
            bid.attempt_count += 1;
            self.turns.push_back(ScheduledTurn {
                bid,
                slot,
                start_time,
            });
        }
    }
}
