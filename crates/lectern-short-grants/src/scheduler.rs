//! The presenter's side: it gives each bid a time slot, and repeats a time slot from which nothing arrived.

use std::collections::VecDeque;
use std::time::Duration;

use lectern_session::{DELIVERY_JITTER, Floor};
use lectern_types::{LocalTime, Slot};
use lectern_wire::control::{Schedule, TimeSlot, TimeSlotId};

use crate::select_idle_slot;
use crate::timing::{FIRST_TIME_SLOT_LEAD, REPEATED_TIME_SLOT_LEAD};

/// The most time slots that one bid gets. A speaker's claim and two fades can void three.
const MAX_ATTEMPT_COUNT: u8 = 6;
/// The most bids that wait for a time slot.
const MAX_BACKLOG_COUNT: usize = 2048;
/// The number of schedules that list a time slot, if it waits that long.
const LISTING_COUNT: u32 = 3;
/// The most schedule intervals for which one schedule stops bids.
const MAX_BUSY_INTERVAL_COUNT: u32 = 10;
/// The consecutive unused time slots after which the backlog is obsolete, as when a poll has closed.
/// A storm fade or a speaker's claim voids half as many.
const MAX_UNUSED_TIME_SLOT_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Bid {
    id: TimeSlotId,
    /// The time slots that it has had.
    attempt_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct ScheduledTimeSlot {
    bid: Bid,
    slot: Slot,
    /// The time slot starts when a packet that is sent at this time arrives.
    start_time: LocalTime,
}

/// The bids that the presenter has heard and not yet served.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Scheduler {
    backlog: VecDeque<Bid>,
    /// The time slots whose submission has not arrived, in time order.
    time_slots: VecDeque<ScheduledTimeSlot>,
    /// The end of the last scheduled time slot.
    end_time: Option<LocalTime>,
    next_send_time: Option<LocalTime>,
    unused_time_slot_count: usize,
}

impl Scheduler {
    pub fn handle_bid(&mut self, now: LocalTime, id: TimeSlotId) {
        let scheduled_bids = self.time_slots.iter().map(|time_slot| &time_slot.bid);
        let is_known = scheduled_bids.chain(&self.backlog).any(|bid| bid.id == id);
        if !is_known && self.backlog.len() < MAX_BACKLOG_COUNT {
            self.backlog.push_back(Bid {
                id,
                attempt_count: 0,
            });
            self.next_send_time.get_or_insert(now);
        }
    }

    pub fn handle_submission(&mut self, id: TimeSlotId) {
        self.time_slots.retain(|time_slot| time_slot.bid.id != id);
        self.backlog.retain(|bid| bid.id != id);
        self.unused_time_slot_count = 0;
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
        time_slot_duration: Duration,
    ) -> Option<Schedule> {
        self.next_send_time.take_if(|time| *time <= now)?;
        self.expire_time_slots(now, floor);
        if self.backlog.is_empty() && self.time_slots.is_empty() {
            return None;
        }
        self.next_send_time = Some(now + interval);
        let slot = select_idle_slot(now, floor)?;
        self.assign_time_slots(now, slot, interval * LISTING_COUNT, time_slot_duration);
        let time_slots = self.time_slots.iter();
        let time_slots: Vec<_> = time_slots
            .filter(|time_slot| time_slot.slot == slot && time_slot.start_time > now)
            .map(|time_slot| TimeSlot {
                id: time_slot.bid.id,
                offset: time_slot.start_time - now,
            })
            .collect();
        let backlog_end_time = self.end_time? + time_slot_duration * self.backlog.len() as u32;
        (!time_slots.is_empty()).then(|| Schedule {
            slot,
            busy_duration: (backlog_end_time - now).min(interval * MAX_BUSY_INTERVAL_COUNT),
            time_slots,
        })
    }

    /// Returns the bids of unused time slots to the front of the backlog.
    fn expire_time_slots(&mut self, now: LocalTime, floor: &Floor) {
        // The schedule and the submission take a channel delay each. Only the second has jitter.
        let timeout = 2 * floor.get_echo_timeout() - DELIVERY_JITTER;
        let expired_count = self
            .time_slots
            .partition_point(|time_slot| time_slot.start_time + timeout <= now);
        for time_slot in self.time_slots.drain(..expired_count).rev() {
            if time_slot.bid.attempt_count < MAX_ATTEMPT_COUNT {
                self.backlog.push_front(time_slot.bid);
            }
        }
        self.unused_time_slot_count += expired_count;
        if self.unused_time_slot_count >= MAX_UNUSED_TIME_SLOT_COUNT {
            self.backlog.clear();
            self.unused_time_slot_count = 0;
        }
    }

    /// Gives time slots that start within `horizon` to the front of the backlog.
    fn assign_time_slots(
        &mut self,
        now: LocalTime,
        slot: Slot,
        horizon: Duration,
        time_slot_duration: Duration,
    ) {
        while self.end_time < Some(now + horizon)
            && let Some(mut bid) = self.backlog.pop_front()
        {
            let lead = match bid.attempt_count {
                0 => FIRST_TIME_SLOT_LEAD,
                _ => REPEATED_TIME_SLOT_LEAD,
            };
            let start_time = self.end_time.unwrap_or(now).max(now + lead);
            self.end_time = Some(start_time + time_slot_duration);
            bid.attempt_count += 1;
            self.time_slots.push_back(ScheduledTimeSlot {
                bid,
                slot,
                start_time,
            });
        }
    }
}
