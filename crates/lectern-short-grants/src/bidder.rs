//! A sender's side: it bids for a time slot for each pending body, and sends the body in that time slot.

use std::ops::Range;
use std::time::Duration;

use lectern_session::{ControlPacket, DELIVERY_SKEW, Floor, Random};
use lectern_types::{GrantId, LocalTime, Slot};
use lectern_wire::control::{Schedule, ShortBid, Submission, TimeSlotId};
use lectern_wire::{PACKET_OVERHEAD_BYTES, PacketKind};

use crate::select_idle_slot;
use crate::timing::{
    ACKNOWLEDGEMENT_TIMEOUT, BID_WINDOW, IDLE_SLOT_POLL_INTERVAL, MAX_TIME_SLOT_LATENESS,
    stretch_to_rate,
};

/// The most bodies in progress. Two time slots for each stay within a station's share of control traffic.
const MAX_ENTRY_COUNT: usize = 6;
/// The bytes that one time slot carries, with all headers.
const MAX_TIME_SLOT_BYTES: usize = 1250;
/// The number of times that unanswered bids double the backoff window.
const MAX_DOUBLING_COUNT: u8 = 4;

/// One body that the presenter's state does not show yet.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Entry {
    id: TimeSlotId,
    body: Vec<u8>,
    /// When it needs a bid, unless it has a time slot.
    bid_time: LocalTime,
    time_slot: Option<(LocalTime, Slot)>,
    send_time: Option<LocalTime>,
}

/// This station's pending submissions.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Bidder {
    random: Random,
    /// The nonce in the headers. It is drawn anew when a body follows a time without any.
    nonce: u64,
    entries: Vec<Entry>,
    /// When no bid is sent, because time slots are in progress or no slot is idle. A new backoff follows.
    blocked_times: Range<LocalTime>,
    backoff_end_time: Option<LocalTime>,
    /// The bids since the last one that both echoed and was followed by a schedule.
    unanswered_bid_count: u8,
    has_bid_echo: bool,
    /// Whether no schedule has followed the last bid. The first time slot of the next one may start at once.
    awaits_schedule: bool,
    /// The start of the current time slot, and the second copy of its submission.
    copy: Option<(LocalTime, ControlPacket)>,
}

impl Bidder {
    pub fn new(now: LocalTime, seed: [u8; 32]) -> Self {
        Self {
            random: Random::new(seed),
            nonce: 0,
            entries: Vec::new(),
            blocked_times: now..now,
            backoff_end_time: None,
            unanswered_bid_count: 0,
            has_bid_echo: false,
            awaits_schedule: false,
            copy: None,
        }
    }

    pub fn reseed_generator(&mut self, seed: [u8; 32]) {
        self.random = Random::new(seed);
    }

    /// Replaces the pending bodies. A body that has changed keeps its bid and its time slot.
    pub fn set_bodies(&mut self, now: LocalTime, mut bodies: Vec<Vec<u8>>) {
        bodies.truncate(MAX_ENTRY_COUNT);
        if self.entries.is_empty() && !bodies.is_empty() {
            self.nonce = self.random.draw_nonce();
            self.unanswered_bid_count = 0;
            self.backoff_end_time = None;
        }
        let is_obsolete = |entry: &mut Entry| !bodies.contains(&entry.body);
        let mut obsolete_entries = Vec::from_iter(self.entries.extract_if(.., is_obsolete));
        bodies.retain(|body| self.entries.iter().all(|entry| entry.body != *body));
        for body in bodies {
            let entry = match obsolete_entries.pop() {
                Some(entry) if entry.send_time.is_none() => Entry { body, ..entry },
                // The presenter repeats the time slot if the earlier body was lost, and otherwise needs a bid.
                Some(entry) => Entry {
                    body,
                    bid_time: now,
                    ..entry
                },
                None => Entry {
                    id: TimeSlotId(self.random.draw_nonce() as u32),
                    body,
                    bid_time: now,
                    time_slot: None,
                    send_time: None,
                },
            };
            self.entries.push(entry);
        }
    }

    /// Forgets the previous presenter's time slots, and what was sent to it.
    pub fn handle_presenter_change(&mut self, now: LocalTime) {
        let bodies = self.entries.drain(..).map(|entry| entry.body).collect();
        self.set_bodies(now, bodies);
        self.blocked_times = now..now;
    }

    /// Handles any station's bid, which was sent under `nonce`.
    pub fn handle_bid(&mut self, nonce: u64) {
        self.has_bid_echo |= nonce == self.nonce;
    }

    /// Handles the presenter's `schedule`, whose offsets count from `nominal_time`.
    pub fn handle_schedule(&mut self, nominal_time: LocalTime, schedule: &Schedule) {
        let first_offset = schedule
            .time_slots
            .first()
            .map(|time_slot| time_slot.offset);
        let mut start_time = nominal_time + first_offset.unwrap_or_default() - DELIVERY_SKEW;
        if nominal_time < self.blocked_times.end {
            start_time = start_time.min(self.blocked_times.start);
        }
        self.blocked_times = start_time..nominal_time + schedule.busy_duration;
        self.awaits_schedule = false;
        if self.has_bid_echo {
            self.unanswered_bid_count = 0;
        }
        for entry in &mut self.entries {
            let time_slot = schedule
                .time_slots
                .iter()
                .find(|time_slot| time_slot.id == entry.id);
            // A later schedule may list the time slot that has just been used.
            if let Some(start_time) = time_slot.map(|time_slot| nominal_time + time_slot.offset)
                && entry.send_time < Some(start_time - DELIVERY_SKEW)
            {
                entry.time_slot = Some((start_time, schedule.slot));
            }
        }
    }

    /// Returns whether a late timer or a packet that is read late could cost a time slot.
    pub fn is_urgent(&self) -> bool {
        let mut entries = self.entries.iter();
        entries.any(|entry| entry.time_slot.is_some() || self.awaits_schedule)
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        let time_slot_times = self
            .entries
            .iter()
            .filter_map(|entry| Some(entry.time_slot?.0));
        let copy_time = self.copy.as_ref().map(|(time, _)| *time);
        time_slot_times
            .chain(copy_time)
            .chain(self.get_next_bid_time())
            .min()
    }

    /// Returns the submission or the bid that is due. `slot_rate_kbps` stretches its timers.
    pub fn poll_transmit(
        &mut self,
        now: LocalTime,
        floor: &Floor,
        slot_rate_kbps: u32,
    ) -> Option<ControlPacket> {
        let [bid_window, timeout] = [BID_WINDOW, ACKNOWLEDGEMENT_TIMEOUT]
            .map(|duration| stretch_to_rate(duration, slot_rate_kbps));
        let copy = self.copy.take();
        copy.filter(|(time, _)| now - *time <= MAX_TIME_SLOT_LATENESS)
            .map(|(_, packet)| packet)
            .or_else(|| self.poll_submission(now, floor, timeout))
            .or_else(|| self.poll_bid(now, floor, bid_window))
    }

    fn get_next_bid_time(&self) -> Option<LocalTime> {
        let entries = self
            .entries
            .iter()
            .filter(|entry| entry.time_slot.is_none());
        let bid_time = entries.map(|entry| entry.bid_time).min()?;
        let time = self.backoff_end_time.unwrap_or(bid_time).max(bid_time);
        let is_blocked = self.blocked_times.contains(&time);
        Some(if is_blocked {
            self.blocked_times.end
        } else {
            time
        })
    }

    fn poll_submission(
        &mut self,
        now: LocalTime,
        floor: &Floor,
        acknowledgement_timeout: Duration,
    ) -> Option<ControlPacket> {
        let (entry, start_time, slot) = self.entries.iter_mut().find_map(|entry| {
            let (start_time, slot) = entry.time_slot.take_if(|(time, _)| *time <= now)?;
            (now - start_time <= MAX_TIME_SLOT_LATENESS && floor.is_slot_idle(now, slot))
                .then_some((entry, start_time, slot))
        })?;
        entry.send_time = Some(now);
        entry.bid_time = now + acknowledgement_timeout;
        let (nonce, submission) = (
            self.nonce,
            Submission {
                id: entry.id,
                body: &entry.body,
            },
        );
        let packet = ControlPacket {
            grant: GrantId { slot, nonce },
            kind: PacketKind::Submission,
            body: submission.to_bytes(),
        };
        let has_room = 2 * (PACKET_OVERHEAD_BYTES + packet.body.len()) <= MAX_TIME_SLOT_BYTES;
        self.copy = has_room.then(|| (start_time, packet.clone()));
        Some(packet)
    }

    fn poll_bid(
        &mut self,
        now: LocalTime,
        floor: &Floor,
        bid_window: Duration,
    ) -> Option<ControlPacket> {
        self.get_next_bid_time().filter(|&time| time <= now)?;
        let backoff_end_time = self.backoff_end_time.take();
        let has_waited = backoff_end_time.is_some_and(|time| !self.blocked_times.contains(&time));
        let slot = select_idle_slot(now, floor).filter(|_| !self.blocked_times.contains(&now));
        let Some(slot) = slot else {
            let Range { start, end } = self.blocked_times;
            self.blocked_times = start.min(now)..end.max(now + IDLE_SLOT_POLL_INTERVAL);
            self.backoff_end_time = Some(now);
            return None;
        };
        if !has_waited {
            let doubling_count = self.unanswered_bid_count.saturating_sub(1);
            let window = bid_window * (1 << doubling_count.min(MAX_DOUBLING_COUNT));
            self.backoff_end_time = Some(now + self.random.draw_duration(window));
            return None;
        }
        self.unanswered_bid_count = self.unanswered_bid_count.saturating_add(1);
        self.has_bid_echo = false;
        self.awaits_schedule = true;
        let entries = self.entries.iter_mut();
        let ids = entries
            .filter(|entry| entry.time_slot.is_none() && entry.bid_time <= now)
            .map(|entry| {
                entry.bid_time = now + 2 * floor.get_echo_timeout();
                entry.id
            });
        Some(ControlPacket {
            body: ShortBid { ids: ids.collect() }.to_bytes(),
            grant: GrantId {
                slot,
                nonce: self.nonce,
            },
            kind: PacketKind::Claim,
        })
    }
}
