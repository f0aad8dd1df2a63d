//! Checks the safety properties while a test runs.

use std::ops::Range;

use lectern_types::{GrantId, PresenterStatus, Slot};
use lectern_wire::{Header, PacketKind};

use crate::station::{Fault, MEDIA_INTERVAL, MILLISECOND, Micros, SECOND, Station};

/// The time from being named by another station until a grant or role must be stable.
const ESTABLISHMENT_DELAY: Micros = 500 * MILLISECOND;
/// The silence that may end a grant.
const SILENCE_LIMIT: Micros = 5 * SECOND;
/// The time without a fault in which a holder must learn that such a silence ended its grant.
const RECOVERY_TIME: Micros = 8 * SECOND;
/// The longest time after its last echo for which a holder may send all media.
const FULL_RATE_LIMIT: Micros = 5200 * MILLISECOND;
/// The longest interruption of a sender's output in which no other sender's may be output.
const ANNOUNCEMENT_INTERVAL: Micros = 250 * MILLISECOND;
/// A station with more than 1 s of outage in this window may stop naming a holder.
const OUTAGE_WINDOW: Micros = 7 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Violation {
    /// Two stations had a lease on one slot at once.
    TwoSenders,
    /// Stations output media that two senders sent in one slot within one packet interval, or
    /// one sender's between two packets of another.
    TwoFollowed,
    /// A holder sent all media for over [`FULL_RATE_LIMIT`] without an echo.
    FullRateWithoutEcho,
    /// A short bid or a submission was sent in a slot on which a speaker had a lease.
    ShortGrantInHeldSlot,
    /// Two stations used time slots in one slot too close together.
    TwoTimeSlots,
    /// Two stations presented at once, and neither had been silent for 5 s.
    TwoPresenters,
    /// A holder lost an established grant or role without a release or 5 s of silence.
    EndedAtHolder,
    /// A station without much outage stopped naming such a grant.
    EndedAtReceiver,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct HeldGrant {
    holder_index: usize,
    grant: GrantId,
    first_named_time: Option<Micros>,
    first_presenter_time: Option<Micros>,
    /// The last time at which the holder had been silent for [`SILENCE_LIMIT`], until it recovers.
    long_silence_time: Option<Micros>,
    offer_deadline: Micros,
    is_named_by: Vec<bool>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Monitor {
    /// The first violation and its time.
    pub violation: Option<(Violation, Micros)>,
    /// The first and the last time at which the media of two stations filled one slot. A station
    /// with no lease doesn't count while a cut downlink hides its rival.
    pub full_rate_overlap: Option<Range<Micros>>,
    held_grants: Vec<HeldGrant>,
    /// The last two grants whose media any station output, each with its last send time, by slot index.
    last_outputs: [[Option<(GrantId, Micros)>; 2]; 4],
    /// The sender's index and the time of the last submission, by slot index.
    last_time_slots: [Option<(usize, Micros)>; 4],
    outages: Vec<Vec<Range<Micros>>>,
}

impl Monitor {
    pub fn new(station_count: usize) -> Self {
        Self {
            violation: None,
            full_rate_overlap: None,
            held_grants: Vec::new(),
            last_outputs: [[None; 2]; 4],
            last_time_slots: [None; 4],
            outages: vec![Vec::new(); station_count],
        }
    }

    /// Accepts whatever a user's command or a crash ended.
    pub fn handle_command(&mut self, index: usize, station: &Station) {
        self.held_grants.retain_mut(|held| {
            if held.is_suspended(station) {
                return true;
            }
            if held.holder_index == index
                && station.view.presenter_status != PresenterStatus::Presenting
            {
                held.first_presenter_time = None;
            }
            held.holder_index != index || station.get_grant() == Some(held.grant)
        });
    }

    /// A holder may go on sending until the next announcement of its rival arrives.
    pub fn has_full_rate_overlap(&self, channel_delay: Micros) -> bool {
        let overlap = self.full_rate_overlap.as_ref();
        overlap
            .is_some_and(|overlap| overlap.end - overlap.start > channel_delay + 2 * MEDIA_INTERVAL)
    }

    pub fn handle_output(&mut self, grant: GrantId, send_time: Micros) {
        let [last, earlier] = &mut self.last_outputs[grant.slot.index()];
        let previous = last.replace((grant, send_time));
        let Some((other, other_time)) = previous.filter(|&(other, _)| other != grant) else {
            return;
        };
        let is_interleaved = earlier
            .replace((other, other_time))
            .is_some_and(|(same, time)| same == grant && send_time - time < ANNOUNCEMENT_INTERVAL);
        if is_interleaved || send_time - other_time < MEDIA_INTERVAL {
            self.violation
                .get_or_insert((Violation::TwoFollowed, send_time));
        }
    }

    /// `time_slot_spacing` is the least time between two stations' submissions.
    pub fn handle_short_grant_packet(
        &mut self,
        now: Micros,
        sender_index: usize,
        header: &Header,
        time_slot_spacing: Micros,
        stations: &[Station],
    ) {
        let slot = header.grant.slot;
        let has_lease = |station: &Station| {
            station.has_lease(now) && station.get_grant().is_some_and(|grant| grant.slot == slot)
        };
        if stations.iter().any(has_lease) {
            self.violation
                .get_or_insert((Violation::ShortGrantInHeldSlot, now));
        }
        if header.kind == PacketKind::Submission
            && let Some((index, time)) =
                self.last_time_slots[slot.index()].replace((sender_index, now))
            && index != sender_index
            && now - time < time_slot_spacing
        {
            self.violation.get_or_insert((Violation::TwoTimeSlots, now));
        }
    }

    pub fn handle_offer(&mut self, now: Micros, index: usize) {
        for held in self
            .held_grants
            .iter_mut()
            .filter(|held| held.holder_index == index)
        {
            held.offer_deadline = now + 2100 * MILLISECOND;
        }
    }

    pub fn handle_fault(&mut self, index: usize, fault: Fault, interval: Range<Micros>) {
        match fault {
            Fault::CutUplink => {}
            Fault::Crash | Fault::Restart => self.outages[index].push(0..interval.end),
            _ => self.outages[index].push(interval),
        }
    }

    pub fn check_stations(&mut self, now: Micros, stations: &[Station]) {
        let count_senders = |slot| {
            let holders = self
                .held_grants
                .iter()
                .map(|held| &stations[held.holder_index]);
            holders
                .filter(|holder| holder.is_filling_slot(now, slot))
                .filter(|holder| holder.has_lease(now) || now >= holder.downlink_cut_end)
                .count()
        };
        if Slot::ALL.into_iter().any(|slot| count_senders(slot) > 1) {
            self.full_rate_overlap.get_or_insert(now..now).end = now;
        }
        if self.violation.is_none() {
            self.violation = self
                .find_violation(now, stations)
                .map(|violation| (violation, now));
        }
    }

    fn find_violation(&mut self, now: Micros, stations: &[Station]) -> Option<Violation> {
        let violation = self
            .held_grants
            .iter_mut()
            .find_map(|held| held.check_stability(now, stations, &self.outages));
        self.update_held_grants(stations);
        let exceeds_limit = |station: &Station| {
            now - station.last_echo_time > FULL_RATE_LIMIT
                && station.get_sending_grant(now).is_some()
        };
        if stations.iter().any(exceeds_limit) {
            return Some(Violation::FullRateWithoutEcho);
        }
        violation.or_else(|| {
            let mut pairs = (1..self.held_grants.len())
                .flat_map(|second| (0..second).map(move |first| [first, second]));
            pairs.find_map(|pair| {
                check_exclusion(now, stations, pair.map(|index| &self.held_grants[index]))
            })
        })
    }

    fn update_held_grants(&mut self, stations: &[Station]) {
        self.held_grants.retain(|held| {
            let holder = &stations[held.holder_index];
            holder.get_grant() == Some(held.grant) || held.is_suspended(holder)
        });
        for (holder_index, station) in stations.iter().enumerate() {
            if let Some(grant) = station.get_grant()
                && self.held_grants.iter().all(|held| held.grant != grant)
            {
                self.held_grants.push(HeldGrant {
                    holder_index,
                    grant,
                    first_named_time: None,
                    first_presenter_time: None,
                    long_silence_time: None,
                    offer_deadline: 0,
                    is_named_by: vec![false; stations.len()],
                });
            }
        }
    }
}

fn check_exclusion(now: Micros, stations: &[Station], pair: [&HeldGrant; 2]) -> Option<Violation> {
    let has_lease = |held: &HeldGrant| stations[held.holder_index].has_lease(now);
    let is_presenting =
        |held: &HeldGrant| held.is_presenting(stations) && held.long_silence_time.is_none();
    if pair[0].grant.slot == pair[1].grant.slot && pair.into_iter().all(has_lease) {
        return Some(Violation::TwoSenders);
    }
    pair.into_iter()
        .all(is_presenting)
        .then_some(Violation::TwoPresenters)
}

impl HeldGrant {
    /// Returns whether `station` is restarting and will be asked in time, so that the grant must last.
    fn is_suspended(&self, station: &Station) -> bool {
        let request_time = station.get_local_time(station.pause_end);
        station.pending_request.is_some()
            && station.checkpoint.as_ref().is_some_and(|checkpoint| {
                checkpoint.get_grant() == self.grant && request_time < checkpoint.get_deadline()
            })
    }

    fn is_presenting(&self, stations: &[Station]) -> bool {
        let holder = &stations[self.holder_index];
        holder.get_grant() == Some(self.grant)
            && holder.view.presenter_status == PresenterStatus::Presenting
    }

    fn check_stability(
        &mut self,
        now: Micros,
        stations: &[Station],
        outages: &[Vec<Range<Micros>>],
    ) -> Option<Violation> {
        let holder = &stations[self.holder_index];
        if now - holder.last_broadcast_time >= SILENCE_LIMIT {
            self.long_silence_time = Some(now);
        }
        self.long_silence_time
            .take_if(|time| now - holder.get_fault_end().max(*time) >= RECOVERY_TIME);
        let may_end = self.long_silence_time.is_some();
        let must_last = |named_time: Option<Micros>| {
            !may_end && named_time.is_some_and(|time| now - time >= ESTABLISHMENT_DELAY)
        };
        let is_suspended = self.is_suspended(holder);
        let is_presenting =
            self.is_presenting(stations) || (is_suspended && self.first_presenter_time.is_some());
        if (must_last(self.first_named_time)
            && holder.get_grant() != Some(self.grant)
            && !is_suspended)
            || (must_last(self.first_presenter_time)
                && !is_presenting
                && now >= self.offer_deadline)
        {
            return Some(Violation::EndedAtHolder);
        }
        self.first_presenter_time.take_if(|_| !is_presenting);
        for (index, station) in stations
            .iter()
            .enumerate()
            .filter(|(index, _)| *index != self.holder_index)
        {
            let is_named = station.names_holder(self.grant);
            let was_named = std::mem::replace(&mut self.is_named_by[index], is_named);
            // Separate silences add up for a station that received nothing between them.
            let has_missed_return =
                now - station.last_delivery_times[self.grant.slot.index()] > SILENCE_LIMIT + SECOND;
            if is_named {
                self.first_named_time.get_or_insert(now);
            } else if was_named
                && !has_missed_return
                && must_last(self.first_named_time)
                && sum_recent_outage(now, &outages[index]) <= SECOND
            {
                return Some(Violation::EndedAtReceiver);
            }
            if is_presenting && station.get_presenter_grant() == Some(self.grant) {
                self.first_presenter_time.get_or_insert(now);
            }
        }
        None
    }
}

fn sum_recent_outage(now: Micros, outages: &[Range<Micros>]) -> Micros {
    outages
        .iter()
        .map(|outage| (outage.end.min(now) - outage.start.max(now - OUTAGE_WINDOW)).max(0))
        .sum()
}
