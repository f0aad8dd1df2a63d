//! What a station knows about the channel: its four slots, and the gaps in reception.

use std::time::Duration;

use lectern_types::limits::SLOT_COUNT;
use lectern_types::{FloorPolicy, GrantId, LocalTime, Slot};
use lectern_wire::control::{Announcement, Claim, ClaimStage, TableEntry};
use lectern_wire::{Header, WireTime};
use serde::{Deserialize, Serialize};

use super::kept_slot::KeptSlot;
use super::{GrantRecord, SlotRecord};
use crate::FollowedGrant;
use crate::timer::Timer;
use crate::timing::*;

/// The bound on releases that the caller has not polled.
const MAX_PENDING_RELEASE_COUNT: usize = 16;

/// The state that every station keeps, whether or not it transmits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Channel {
    slots: [SlotRecord; SLOT_COUNT],
    /// The arrival of the last packet in any slot.
    pub last_arrival_time: Option<LocalTime>,
    /// The end of the last gap of at least [`MEDIUM_GAP`].
    pub last_gap_end_time: Option<LocalTime>,
    /// The end of the last gap of at least [`FADE_GAP`].
    last_fade_end_time: Option<LocalTime>,
    pub policy: FloorPolicy,
    kept_slot: KeptSlot,
    /// Whether random loss takes more than half of the packets.
    pub is_lossy: bool,
    /// The channel delay that was last measured or announced.
    pub delay: Option<Duration>,
    /// The arrival and send time of the last announcement in the lowest slot in use.
    pub clock_reference: Option<(LocalTime, WireTime)>,
    /// Newly released grants, for the caller's replay filter.
    pub pending_releases: Vec<GrantId>,
}

impl Channel {
    pub fn get_slot(&self, slot: Slot) -> &SlotRecord {
        &self.slots[slot.index()]
    }

    pub fn get_slot_mut(&mut self, slot: Slot) -> &mut SlotRecord {
        &mut self.slots[slot.index()]
    }

    /// Returns the records of every slot except `own_slot`.
    pub fn list_other_slots(&self, own_slot: Slot) -> impl Iterator<Item = &SlotRecord> {
        let other_slots = Slot::ALL.into_iter().filter(move |&slot| slot != own_slot);
        other_slots.map(|slot| self.get_slot(slot))
    }

    /// Returns the time after which a packet without an echo counts as lost.
    pub fn get_echo_timeout(&self) -> Duration {
        let delay = self.delay.unwrap_or(DEFAULT_CHANNEL_DELAY);
        delay.min(MAX_CHANNEL_DELAY) + DELIVERY_JITTER
    }

    /// Returns whether the current reception gap is shorter than `gap`.
    pub fn is_receiving(&self, now: &Timer, gap: Duration) -> bool {
        now.is_within(gap, self.last_arrival_time)
    }

    /// Returns whether a fade, and no medium gap, has ended since `time`.
    pub fn has_rain_fade_ended_since(&self, time: LocalTime) -> bool {
        self.last_fade_end_time >= Some(time) && self.last_gap_end_time < Some(time)
    }

    /// Returns whether `slot` is free and unclaimed, and no gap hides a run that could win it.
    pub fn is_idle(&self, now: &Timer, slot: Slot) -> bool {
        let record = self.get_slot(slot);
        record.is_free(now)
            && !now.is_within(self.get_echo_timeout(), record.uncertainty.last_claim_time)
            && self.is_receiving(now, SHORT_RUN)
            && !now.is_within(SHORT_GAP, self.last_fade_end_time)
    }

    /// Records a packet as proof that the downlink works. Returns `arrival_time`, made monotonic.
    pub fn handle_arrival(&mut self, arrival_time: LocalTime) -> LocalTime {
        // Start-up counts as the end of a long gap.
        let start_time = self.last_arrival_time.unwrap_or(arrival_time - LONG_GAP);
        let gap = arrival_time - start_time;
        if gap >= SHORT_GAP {
            let (start, echo_timeout) = (Timer::new(start_time), self.get_echo_timeout());
            let delay = self.delay.filter(|_| !self.is_lossy);
            for record in &mut self.slots {
                record.handle_gap(&start, arrival_time, echo_timeout, delay);
            }
        }
        if self.is_lossy {
            // Heavy loss can take all of a grant's packets, so the time since `start_time` is no silence.
            let grants = self.slots.iter_mut().flat_map(|record| &mut record.grant);
            for grant in grants.filter(|grant| grant.is_protected(&Timer::new(start_time))) {
                grant.silence_start_time = start_time + gap.min(LONG_GAP);
            }
        }
        if gap >= LONG_GAP {
            self.kept_slot.handle_long_gap();
        }
        if gap >= FADE_GAP {
            self.last_fade_end_time = Some(arrival_time);
        }
        if gap >= MEDIUM_GAP {
            self.last_gap_end_time = Some(arrival_time);
        }
        *self.last_arrival_time.insert(arrival_time.max(start_time))
    }

    /// Records another station's claim.
    pub fn handle_claim(&mut self, arrival: &Timer, grant: GrantId, claim: Claim) {
        if claim.stage == ClaimStage::Reservation {
            self.get_slot_mut(grant.slot).last_reservation = Some((grant.nonce, arrival.time));
        }
        for (slot, record) in Slot::ALL.into_iter().zip(&mut self.slots) {
            let is_in_slot = slot == grant.slot;
            record.uncertainty.handle_claim(arrival, claim, is_in_slot);
        }
        self.record_claimant(arrival, grant, claim, false);
    }

    /// Records the rank of any station's claim, and another station's reservation.
    pub fn record_claimant(&mut self, arrival: &Timer, grant: GrantId, claim: Claim, is_own: bool) {
        for record in &mut self.slots {
            record.reservers.handle_attempt(arrival, grant.nonce, claim);
        }
        if claim.stage != ClaimStage::Probe {
            let delay = self.get_echo_timeout() - DELIVERY_JITTER;
            let reservers = &mut self.get_slot_mut(grant.slot).reservers;
            reservers.handle_claim(arrival, grant.nonce, claim, is_own, delay);
        }
    }

    pub fn handle_announcement(
        &mut self,
        arrival: &Timer,
        header: &Header,
        announcement: &Announcement<'_>,
    ) {
        for record in &mut self.slots {
            record.reservers.handle_win(header.grant.nonce);
        }
        let slot = header.grant.slot;
        let record = self.get_slot_mut(slot);
        let Some(send_time) = record.handle_announcement(arrival, header, announcement) else {
            return;
        };
        self.delay = Some(announcement.description.channel_delay);
        let mut lower_slots = Slot::ALL[..slot.index()].iter();
        if !lower_slots.any(|&slot| self.is_on_air(arrival, slot)) {
            self.clock_reference = Some((arrival.time, header.send_time));
        }
        self.update_kept_slot(arrival, header.grant);
        let is_before_fade_end = Some(send_time) < self.last_fade_end_time;
        for entry in &announcement.table {
            let slot = entry.slot;
            if let Some(nonce) = entry.released_nonce {
                self.handle_release(arrival.time, GrantId { slot, nonce }, false);
            }
            let nonce = entry.silent_presenter.map(|presenter| presenter.nonce);
            if !nonce.is_some_and(|nonce| self.get_slot(slot).is_released(nonce)) {
                self.kept_slot.merge_table_entry(send_time, entry);
            }
            self.get_slot_mut(slot).merge_table_entry(
                arrival,
                send_time,
                entry,
                is_before_fade_end,
            );
        }
    }

    /// Follows an announcement of `grant`, which is the valid one of its slot.
    fn update_kept_slot(&mut self, arrival: &Timer, grant: GrantId) {
        let presenter = self.find_presenter(arrival, None);
        match presenter.is_some_and(|presenter| presenter.holder.grant == grant) {
            true => self.kept_slot.handle_presenter(arrival.time, grant),
            false => self.kept_slot.handle_other_holder(arrival.time, grant.slot),
        }
    }

    /// Returns the last presenter's slot, which only a station that asks for the role may claim.
    pub fn get_kept_slot(&self, now: &Timer) -> Option<Slot> {
        (self.kept_slot.get_slot(now)).filter(|_| self.is_receiving(now, LONG_GAP))
    }

    pub fn handle_release(&mut self, arrival_time: LocalTime, grant: GrantId, is_own: bool) {
        self.kept_slot.handle_release(arrival_time, grant);
        let is_new =
            self.get_slot_mut(grant.slot)
                .handle_release(arrival_time, grant.nonce, is_own);
        if is_new && self.pending_releases.len() < MAX_PENDING_RELEASE_COUNT {
            self.pending_releases.push(grant);
        }
    }

    /// Returns whether the recorded holder of `slot` is sending all media.
    pub fn is_on_air(&self, now: &Timer, slot: Slot) -> bool {
        let grant = self.get_slot(slot).grant.as_ref();
        grant.is_some_and(|grant| now.is_within(MEDIUM_GAP, grant.last_on_air_time))
    }

    /// Returns the only grant in `slot` whose media may be kept, as of the last arrival.
    pub fn get_followed_grant(&self, now: &Timer, slot: Slot) -> Option<FollowedGrant> {
        let (record, arrival_time) = (self.get_slot(slot), self.last_arrival_time?);
        let grant = record.get_current_grant(now)?;
        let is_held_down = Some(arrival_time) < grant.hold_down_end_time;
        // Frames that are kept now may date from a time of which a rival's frames were output.
        let is_dropped = is_held_down && record.has_rival(&Timer::new(arrival_time));
        (!is_dropped).then_some(FollowedGrant {
            grant: grant.holder.grant,
            channel_delay: grant.channel_delay,
            is_held_down,
            last_hold_down_time: grant.hold_down_end_time.min(Some(arrival_time)),
        })
    }

    /// Returns the valid presenter among the current grants other than `own_grant`.
    pub fn find_presenter(&self, now: &Timer, own_grant: Option<GrantId>) -> Option<&GrantRecord> {
        let grants = self.slots.iter();
        grants
            .filter_map(|record| record.get_current_grant(now))
            .filter(|grant| grant.presenter_verified_time.is_some())
            .filter(|grant| Some(grant.holder.grant) != own_grant)
            .max_by_key(|grant| (grant.is_protected(now), grant.presenter_verified_time))
    }

    /// Returns the table that the holder of `own_slot` relays.
    pub fn build_table(&self, now: &Timer, own_slot: Slot) -> Vec<TableEntry<'_>> {
        let is_receiving = self.is_receiving(now, SHORT_GAP);
        let other_slots = Slot::ALL.into_iter().filter(|&slot| slot != own_slot);
        other_slots
            .map(|slot| TableEntry {
                silent_presenter: (self.kept_slot.to_silent_presenter(now, slot))
                    .filter(|_| is_receiving && !self.is_lossy),
                ..self.get_slot(slot).to_table_entry(
                    now,
                    slot,
                    is_receiving,
                    self.is_lossy,
                    self.last_gap_end_time,
                )
            })
            .collect()
    }
}
