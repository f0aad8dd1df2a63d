//! What a station knows about the channel: its four slots, and the gaps in reception.

use std::time::Duration;

use lectern_types::limits::SLOT_COUNT;
use lectern_types::{GrantId, LocalTime, Slot, SlotState};
use lectern_wire::control::{Announcement, GrantAge, TableEntry};
use lectern_wire::{Header, WireTime};

use crate::grant_record::GrantRecord;
use crate::loss::LossEstimator;
use crate::slot_record::SlotRecord;
use crate::timing::{DISTANT_PAST, MEDIUM_GAP, SHORT_GAP};

/// The delay that a station assumes until it has measured or been told one.
const DEFAULT_CHANNEL_DELAY: Duration = Duration::from_millis(350);
/// The largest announced delay that timeouts adapt to.
const MAX_CHANNEL_DELAY: Duration = Duration::from_secs(2);
/// The allowance for jitter and scheduling in [`Channel::get_echo_timeout`].
const ECHO_MARGIN: Duration = Duration::from_millis(100);
/// The 1 s of outage that `floor_stability` tolerates, and the packet interval before it.
const MAX_TOLERATED_GAP: Duration = Duration::from_millis(1100);
/// The bound on releases that the caller has not polled.
const MAX_PENDING_RELEASE_COUNT: usize = 16;

/// The state that every station keeps, whether or not it transmits.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Channel {
    slots: [SlotRecord; SLOT_COUNT],
    /// The arrival of the last packet in any slot.
    pub last_arrival_time: LocalTime,
    /// The end of the last gap of at least [`MEDIUM_GAP`].
    pub last_gap_end_time: LocalTime,
    pub loss: LossEstimator,
    /// The channel delay that was last measured or announced.
    pub delay: Duration,
    /// The arrival and send time of the last announcement in the lowest slot in use.
    pub clock_reference: Option<(LocalTime, WireTime)>,
    /// Newly released grants, for the caller's replay filter.
    pub pending_releases: Vec<GrantId>,
}

impl Channel {
    pub fn new(process_start_time: LocalTime) -> Self {
        Self {
            slots: Slot::ALL.map(|slot| SlotRecord::new(slot, process_start_time)),
            last_arrival_time: DISTANT_PAST,
            last_gap_end_time: DISTANT_PAST,
            loss: LossEstimator::EMPTY,
            delay: DEFAULT_CHANNEL_DELAY,
            clock_reference: None,
            pending_releases: Vec::new(),
        }
    }

    pub fn get_slot(&self, slot: Slot) -> &SlotRecord {
        &self.slots[slot.index()]
    }

    pub fn get_slot_mut(&mut self, slot: Slot) -> &mut SlotRecord {
        &mut self.slots[slot.index()]
    }

    /// Returns the time after which a packet without an echo counts as lost.
    pub fn get_echo_timeout(&self) -> Duration {
        self.delay.min(MAX_CHANNEL_DELAY) + ECHO_MARGIN
    }

    /// Records a packet as proof that the downlink works. Returns `arrival_time`, made monotonic.
    pub fn handle_arrival(&mut self, arrival_time: LocalTime) -> LocalTime {
        let gap = arrival_time - self.last_arrival_time;
        if gap >= SHORT_GAP {
            self.loss.handle_gap();
            for record in &mut self.slots {
                record.handle_gap(self.last_arrival_time, arrival_time);
            }
        }
        if gap >= MEDIUM_GAP {
            self.last_gap_end_time = arrival_time;
        }
        self.last_arrival_time = self.last_arrival_time.max(arrival_time);
        self.last_arrival_time
    }

    pub fn handle_announcement(
        &mut self,
        arrival_time: LocalTime,
        header: &Header,
        announcement: &Announcement<'_>,
    ) {
        let GrantId { slot, nonce } = header.grant;
        self.get_slot_mut(slot)
            .handle_announcement(arrival_time, nonce, announcement);
        self.delay = announcement.description.channel_delay;
        if !self.slots[..slot.index()]
            .iter()
            .any(|record| record.is_on_air(arrival_time))
        {
            self.clock_reference = Some((arrival_time, header.send_time));
        }
        let send_time = arrival_time - self.delay;
        for entry in &announcement.table {
            let slot = entry.slot;
            if let Some(nonce) = entry.released_nonce {
                self.handle_release(arrival_time, GrantId { slot, nonce });
            }
            self.get_slot_mut(slot)
                .merge_table_entry(arrival_time, send_time, entry);
        }
    }

    pub fn handle_age_report(
        &mut self,
        arrival_time: LocalTime,
        sender: GrantId,
        ages: &[GrantAge],
    ) {
        let record = self.get_slot_mut(sender.slot);
        // A holder's report ends its silence. An unrecorded sender may be a reserver.
        if record
            .get_unreleased_grant()
            .is_some_and(|grant| grant.has_nonce(sender.nonce))
        {
            record.handle_holder_packet(arrival_time, sender.nonce);
        }
        for age in ages {
            self.get_slot_mut(age.grant.slot)
                .merge_age(arrival_time, age);
        }
    }

    pub fn handle_release(&mut self, arrival_time: LocalTime, grant: GrantId) {
        let is_new = self
            .get_slot_mut(grant.slot)
            .handle_release(arrival_time, grant.nonce);
        if is_new && self.pending_releases.len() < MAX_PENDING_RELEASE_COUNT {
            self.pending_releases.push(grant);
        }
    }

    /// Returns the records of every slot except `own_slot`.
    pub fn list_other_slots(&self, own_slot: Slot) -> impl Iterator<Item = &SlotRecord> {
        let other_slots = Slot::ALL.into_iter().filter(move |&slot| slot != own_slot);
        other_slots.map(|slot| self.get_slot(slot))
    }

    /// Returns the table that the holder of `own_slot` relays.
    pub fn build_table(&self, now: LocalTime, own_slot: Slot) -> Vec<TableEntry<'_>> {
        let current_gap = now - self.last_arrival_time;
        self.list_other_slots(own_slot)
            .map(|record| record.to_table_entry(now, current_gap))
            .collect()
    }

    pub fn get_slot_state(&self, now: LocalTime, slot: Slot) -> SlotState {
        let record = self.get_slot(slot);
        match self.get_unexpired_grant(now, slot) {
            Some(grant)
                if now < record.naming_delay.holder_time || self.expires_in_gap(now, grant) =>
            {
                SlotState::Unknown
            }
            Some(grant) => SlotState::Held(grant.holder.clone()),
            None if record.may_have_silent_winner(now) => SlotState::Unknown,
            None if record.is_certain(now) && now - self.last_arrival_time < MEDIUM_GAP => {
                SlotState::Free
            }
            None => SlotState::Unknown,
        }
    }

    /// Returns the grant of `slot` if it is live, or if gaps may have hidden its last packets.
    pub fn get_unexpired_grant(&self, now: LocalTime, slot: Slot) -> Option<&GrantRecord> {
        self.get_slot(slot).get_unreleased_grant().filter(|grant| {
            grant.is_live(now) || grant.may_have_hidden_packets(now, self.last_arrival_time)
        })
    }

    /// Returns the first time after `now` at which the view must have dropped a grant.
    pub fn find_naming_deadline(&self, now: LocalTime) -> Option<LocalTime> {
        let grants = self
            .slots
            .iter()
            .filter_map(SlotRecord::get_unreleased_grant);
        grants
            .map(GrantRecord::get_naming_deadline)
            .filter(|&deadline| deadline > now)
            .min()
    }

    /// Returns the most recently verified live presenter outside `own_slot`.
    pub fn find_presenter(&self, now: LocalTime, own_slot: Slot) -> Option<&GrantRecord> {
        self.find_unexpired_presenter(now, Some(own_slot))
            .filter(|grant| grant.is_live(now))
    }

    /// Returns the presenter outside `own_slot`, if the view may name it.
    pub fn find_named_presenter(
        &self,
        now: LocalTime,
        own_slot: Option<Slot>,
    ) -> Option<&GrantRecord> {
        self.find_unexpired_presenter(now, own_slot)
            .filter(|grant| {
                let naming_delay = self.get_slot(grant.holder.grant.slot).naming_delay;
                now >= naming_delay.presenter_time && !self.expires_in_gap(now, grant)
            })
    }

    fn find_unexpired_presenter(
        &self,
        now: LocalTime,
        own_slot: Option<Slot>,
    ) -> Option<&GrantRecord> {
        Slot::ALL
            .into_iter()
            .filter(|&slot| Some(slot) != own_slot)
            .filter_map(|slot| self.get_unexpired_grant(now, slot))
            .filter(|grant| grant.presenter_verified_time.is_some())
            .max_by_key(|grant| {
                (
                    grant.has_precedence(now),
                    grant.is_live(now),
                    grant.presenter_verified_time,
                )
            })
    }

    /// Returns whether `grant` would time out early in the current gap. The view drops it at once:
    /// its holder may return unheard, and `floor_stability` protects it again 500 ms after that.
    fn expires_in_gap(&self, now: LocalTime, grant: &GrantRecord) -> bool {
        now - self.last_arrival_time >= MEDIUM_GAP
            && !grant.is_live(self.last_arrival_time + MAX_TOLERATED_GAP)
            && !grant.may_have_hidden_packets(now, self.last_arrival_time)
    }
}
