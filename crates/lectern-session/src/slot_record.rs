//! What a station knows about one slot.

use std::collections::VecDeque;
use std::time::Duration;

use lectern_types::{GrantId, LocalTime, Slot};
use lectern_wire::control::{
    Announcement, Claim, ClaimStage, GrantAge, GrantDescription, HolderPhase, RelayedGrant,
    TableEntry,
};

use crate::grant_record::GrantRecord;
use crate::naming::NamingDelay;
use crate::timing::*;

/// The number of released grants that no table or reordered packet can restore.
const RELEASED_NONCE_COUNT: usize = 16;
/// The age that each relay adds, so that jitter in a relay loop never extends a grant.
const RELAY_PENALTY: Duration = Duration::from_millis(30);
/// A holder or claimant heard this recently before a gap may have transmitted during it.
const ACTIVITY_TIMEOUT: Duration = Duration::from_millis(250);
/// A bid heard this recently before a [`MEDIUM_GAP`] may have won the slot during it.
const BID_TIMEOUT: Duration = Duration::from_millis(500);

/// The grant, the claims and the uncertainty of one slot. All times are arrival times.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SlotRecord {
    slot: Slot,
    /// The newest unreleased grant. It stays after it has timed out.
    grant: Option<GrantRecord>,
    pub naming_delay: NamingDelay,
    /// Released grants, newest first.
    released_nonces: VecDeque<u64>,
    last_release_time: LocalTime,
    /// The last time at which a holder other than `grant` may have transmitted.
    uncertainty_start_time: LocalTime,
    /// When the lease or grant of such a holder has expired.
    uncertainty_end_time: LocalTime,
    /// The end of a gap in which a claimant may have won, unless reservations followed the gap.
    hidden_win_time: LocalTime,
    /// The tie breaker of that claimant, if known. Any later claim with it excludes the win.
    hidden_claimant: Option<u16>,
    /// The tie breaker of another station's last bid or reservation, if that was a reservation.
    last_reserver: Option<u16>,
    /// The last packet of any unreleased grant.
    pub last_holder_packet_time: LocalTime,
    /// The last announcement in which `grant` had a lease.
    pub last_on_air_time: LocalTime,
    /// Another station's last bid or reservation.
    pub last_claim_time: LocalTime,
    last_reservation_time: LocalTime,
    /// The last time at which this station could have missed a win that a table reports as possible.
    relayed_win_time: LocalTime,
}

impl SlotRecord {
    pub fn new(slot: Slot, process_start_time: LocalTime) -> Self {
        Self {
            slot,
            grant: None,
            naming_delay: NamingDelay::new(process_start_time),
            released_nonces: VecDeque::new(),
            last_release_time: DISTANT_PAST,
            uncertainty_start_time: DISTANT_PAST,
            uncertainty_end_time: DISTANT_PAST,
            hidden_win_time: DISTANT_PAST,
            hidden_claimant: None,
            last_reserver: None,
            last_holder_packet_time: DISTANT_PAST,
            last_on_air_time: DISTANT_PAST,
            last_claim_time: DISTANT_PAST,
            last_reservation_time: DISTANT_PAST,
            relayed_win_time: DISTANT_PAST,
        }
    }

    pub fn get_live_grant(&self, now: LocalTime) -> Option<&GrantRecord> {
        self.grant.as_ref().filter(|grant| grant.is_live(now))
    }

    /// Returns the last grant that was never released, even if it is no longer live.
    pub fn get_unreleased_grant(&self) -> Option<&GrantRecord> {
        self.grant.as_ref()
    }

    /// Returns whether the station can exclude a grant or lease that it has no record of.
    pub fn is_certain(&self, now: LocalTime) -> bool {
        now >= self.get_certain_time()
    }

    /// Returns whether this station or a relaying holder has reason to expect an unrecorded grant.
    pub fn may_have_silent_winner(&self, now: LocalTime) -> bool {
        self.has_heard_possible_winner(now) || now - self.relayed_win_time < SILENCE_TIMEOUT
    }

    /// Returns whether a reservation or an unrecorded grant fell silent recently, without a release.
    /// Random loss may have hidden the only announcement of that grant.
    fn has_heard_possible_winner(&self, now: LocalTime) -> bool {
        let last_packet_time = self.last_reservation_time.max(self.last_holder_packet_time);
        last_packet_time > self.last_release_time && now - last_packet_time < SILENCE_TIMEOUT
    }

    /// Returns whether the recorded holder is sending media.
    pub fn is_on_air(&self, now: LocalTime) -> bool {
        now - self.last_on_air_time < ACTIVITY_TIMEOUT
    }

    /// Returns the earliest time at which a claimant may win the slot.
    pub fn get_available_time(&self) -> LocalTime {
        let takeover_time = self
            .grant
            .as_ref()
            .map_or(DISTANT_PAST, GrantRecord::get_takeover_time);
        takeover_time.max(self.get_certain_time())
    }

    pub fn is_released(&self, nonce: u64) -> bool {
        self.released_nonces.contains(&nonce)
    }

    /// Accounts for an interval of at least [`SHORT_GAP`] with no packet in any slot.
    pub fn handle_gap(&mut self, start_time: LocalTime, end_time: LocalTime) {
        let gap = end_time - start_time;
        if let Some(grant) = &mut self.grant {
            grant.is_stale |= gap >= LONG_GAP;
            grant.gap_duration += gap;
            if start_time - grant.silence_start_time < ACTIVITY_TIMEOUT {
                grant.silence_start_time = end_time.min(start_time + LONG_GAP);
            }
        }
        if (gap >= MEDIUM_GAP && start_time - self.last_claim_time < BID_TIMEOUT)
            || start_time - self.last_reservation_time < SHORT_GAP
        {
            // A claim after this gap does not exclude another claimant's win during an earlier one.
            if self.hidden_claimant != self.last_reserver {
                self.uncertainty_end_time = self.get_certain_time();
            }
            self.hidden_claimant = self.last_reserver;
            self.hidden_win_time = end_time;
            self.uncertainty_start_time = end_time;
        }
        if gap >= LONG_GAP {
            self.add_uncertainty(end_time, SILENCE_TIMEOUT);
        } else if gap >= MEDIUM_GAP {
            self.add_uncertainty(end_time, LEASE_TIMEOUT);
        }
    }

    /// Records another station's claim on `slot`, which may be another slot.
    pub fn handle_claim(&mut self, arrival_time: LocalTime, slot: Slot, claim: Claim) {
        let claimant = Some(claim.priority.tie_breaker);
        if claimant == self.hidden_claimant {
            self.hidden_win_time = DISTANT_PAST;
        }
        if slot != self.slot || claim.stage == ClaimStage::Probe {
            return;
        }
        self.last_claim_time = arrival_time;
        self.last_reserver = None;
        if claim.stage == ClaimStage::Reservation {
            self.last_reserver = claimant;
            self.last_reservation_time = arrival_time;
            if arrival_time - self.hidden_win_time < ACTIVITY_TIMEOUT {
                self.hidden_win_time = DISTANT_PAST;
            }
        }
    }

    /// Records any packet of an unreleased grant other than a claim.
    pub fn handle_holder_packet(&mut self, arrival_time: LocalTime, nonce: u64) {
        self.last_holder_packet_time = arrival_time;
        match &mut self.grant {
            Some(grant) if grant.has_nonce(nonce) => {
                grant.is_stale = false;
                grant.gap_duration = Duration::ZERO;
                grant.last_packet_time = arrival_time;
                grant.silence_start_time = arrival_time;
            }
            _ => self.add_uncertainty(arrival_time, SILENCE_TIMEOUT),
        }
    }

    /// Records what the holder of an unreleased grant says about itself.
    pub fn handle_announcement(
        &mut self,
        arrival_time: LocalTime,
        nonce: u64,
        announcement: &Announcement<'_>,
    ) {
        let description = &announcement.description;
        let send_time = arrival_time - description.channel_delay;
        let earliest_missed_time = if self.is_certain(arrival_time) {
            arrival_time - MEDIUM_GAP
        } else {
            DISTANT_PAST
        };
        let phase = announcement.phase;
        let Some(grant) =
            self.select_grant(arrival_time, send_time, nonce, description, Some(phase))
        else {
            return;
        };
        let is_reordered = is_newer_version(grant.presenter_version, description.presenter_version)
            && arrival_time - grant.last_announcement_time < SHORT_GAP;
        if !is_reordered {
            let is_new_grant = grant.last_packet_time == DISTANT_PAST;
            if is_new_grant || grant.presenter_version != description.presenter_version {
                grant.earliest_version_time =
                    grant.last_announcement_time.max(earliest_missed_time);
            }
            grant.set_description(description, send_time);
            grant.last_announcement_time = arrival_time;
        }
        self.naming_delay
            .handle_announcement(arrival_time, announcement);
        if phase == HolderPhase::OnAir {
            self.last_on_air_time = arrival_time;
            if description.verified_age < FULL_LEASE {
                self.clear_uncertainty();
            }
        }
    }

    /// Ends the grant with `nonce`. Returns whether the release was new to this station.
    pub fn handle_release(&mut self, arrival_time: LocalTime, nonce: u64) -> bool {
        if self.is_released(nonce) {
            return false;
        }
        self.released_nonces.truncate(RELEASED_NONCE_COUNT - 1);
        self.released_nonces.push_front(nonce);
        self.last_release_time = arrival_time;
        self.remove_grant_if(|grant| grant.has_nonce(nonce));
        true
    }

    /// Merges another holder's record, sent at `send_time`, except for its release.
    pub fn merge_table_entry(
        &mut self,
        arrival_time: LocalTime,
        send_time: LocalTime,
        entry: &TableEntry<'_>,
    ) {
        if entry.has_possible_winner {
            self.relayed_win_time = self.uncertainty_start_time;
        }
        let covers_uncertainty = send_time - self.uncertainty_start_time >= SHORT_GAP;
        if entry.is_certain && covers_uncertainty && !self.is_certain(arrival_time) {
            self.clear_uncertainty();
            let start_time = self.uncertainty_start_time;
            self.remove_grant_if(|grant| {
                grant.last_packet_time.max(grant.last_relay_time) < start_time
                    && entry
                        .grant
                        .is_none_or(|relayed| !grant.has_nonce(relayed.nonce))
            });
        }
        if let Some(relayed) = entry
            .grant
            .filter(|relayed| !self.is_released(relayed.nonce))
        {
            self.merge_relayed_grant(arrival_time, send_time - RELAY_PENALTY, &relayed);
            let grant = self.get_live_grant(arrival_time);
            if entry.is_certain && grant.is_some_and(|grant| grant.has_precedence(arrival_time)) {
                self.naming_delay.limit_delay(DISTANT_PAST);
            }
        }
    }

    /// Merges another station's age of a grant, if that is the recorded one.
    pub fn merge_age(&mut self, arrival_time: LocalTime, age: &GrantAge) {
        if let Some(grant) = &mut self.grant
            && grant.holder.grant == age.grant
        {
            let packet_time =
                arrival_time - grant.channel_delay - RELAY_PENALTY - age.last_packet_age;
            grant.merge_packet_time(arrival_time, packet_time);
        }
    }

    /// Returns the record to relay. `current_gap` is the time since the last packet in any slot.
    pub fn to_table_entry(&self, now: LocalTime, current_gap: Duration) -> TableEntry<'_> {
        let is_release_recent = now - self.last_release_time < GRANT_TIMEOUT;
        let live_grant = self.get_live_grant(now);
        // A gap that directly followed the last packet may have hidden a release.
        let may_be_released = live_grant
            .is_some_and(|grant| grant.silence_start_time - grant.last_packet_time >= SHORT_GAP);
        let has_possible_winner = live_grant.is_none() && self.has_heard_possible_winner(now);
        // Relaying a relayed possible winner could keep it alive in a loop.
        let has_relayed_winner = live_grant.is_none()
            && !has_possible_winner
            && self.may_have_silent_winner(now)
            && self.relayed_win_time > self.last_release_time;
        let is_certain = current_gap < SHORT_GAP
            && self.is_certain(now)
            && !may_be_released
            && !has_relayed_winner;
        TableEntry {
            slot: self.slot,
            is_certain,
            has_possible_winner,
            released_nonce: self
                .released_nonces
                .front()
                .copied()
                .filter(|_| is_release_recent),
            grant: live_grant
                .filter(|grant| !grant.is_stale && !may_be_released && current_gap < LONG_GAP)
                // Gaps may have hidden later packets, and the age would then expire the grant early.
                .filter(|grant| is_certain || grant.gap_duration + current_gap < LONG_GAP)
                .map(|grant| grant.to_relayed_grant(now)),
        }
    }

    fn merge_relayed_grant(
        &mut self,
        arrival_time: LocalTime,
        send_time: LocalTime,
        relayed: &RelayedGrant<'_>,
    ) {
        let last_packet_time = send_time - relayed.last_packet_age;
        let timeout = match self.get_live_grant(arrival_time) {
            Some(grant) if !grant.has_nonce(relayed.nonce) => SILENCE_TIMEOUT,
            _ => GRANT_TIMEOUT,
        };
        if arrival_time - last_packet_time >= timeout {
            return;
        }
        let description = &relayed.description;
        let Some(grant) =
            self.select_grant(arrival_time, send_time, relayed.nonce, description, None)
        else {
            return;
        };
        if is_newer_version(description.presenter_version, grant.presenter_version)
            || (description.presenter_version == grant.presenter_version
                && last_packet_time > grant.last_packet_time)
        {
            grant.set_description(description, send_time);
        }
        grant.is_stale = false;
        grant.last_relay_time = arrival_time;
        grant.merge_packet_time(arrival_time, last_packet_time);
        grant.silence_start_time = grant
            .silence_start_time
            .max(send_time - relayed.verified_silence);
        self.last_holder_packet_time = self.last_holder_packet_time.max(last_packet_time);
    }

    /// Returns the record of the described grant, unless the recorded grant supersedes it.
    fn select_grant(
        &mut self,
        arrival_time: LocalTime,
        send_time: LocalTime,
        nonce: u64,
        description: &GrantDescription<'_>,
        phase: Option<HolderPhase>,
    ) -> Option<&mut GrantRecord> {
        let known_grant = self.grant.as_ref().filter(|grant| grant.has_nonce(nonce));
        let is_still_named = known_grant
            .is_some_and(|grant| grant.may_have_hidden_packets(arrival_time, arrival_time));
        match self.get_live_grant(arrival_time) {
            Some(grant) if grant.has_nonce(nonce) => {}
            None if is_still_named => {}
            Some(grant)
                if self.is_on_air(arrival_time)
                    || (grant.has_precedence(arrival_time)
                        && grant.verified_time >= send_time - description.verified_age) =>
            {
                return None;
            }
            None if phase.is_none() || !self.is_certain(arrival_time) => {
                self.naming_delay
                    .handle_adoption(arrival_time, description, phase);
                let has_returned =
                    known_grant.is_some_and(|grant| grant.has_observed_silence(arrival_time));
                if has_returned && phase.is_some() {
                    self.naming_delay.handle_return(self.get_certain_time());
                }
            }
            _ => self.naming_delay.limit_delay(DISTANT_PAST),
        }
        let slot = self.slot;
        self.grant.take_if(|grant| !grant.has_nonce(nonce));
        Some(self.grant.get_or_insert_with(|| {
            GrantRecord::new(GrantId { slot, nonce }, description, send_time)
        }))
    }

    fn remove_grant_if(&mut self, predicate: impl FnOnce(&mut GrantRecord) -> bool) {
        if self.grant.take_if(predicate).is_some() {
            self.last_holder_packet_time = DISTANT_PAST;
            self.last_on_air_time = DISTANT_PAST;
        }
    }

    fn get_certain_time(&self) -> LocalTime {
        self.uncertainty_end_time
            .max(self.hidden_win_time + SILENCE_TIMEOUT)
    }

    fn clear_uncertainty(&mut self) {
        self.uncertainty_end_time = DISTANT_PAST;
        self.hidden_win_time = DISTANT_PAST;
    }

    fn add_uncertainty(&mut self, start_time: LocalTime, duration: Duration) {
        self.uncertainty_start_time = start_time;
        self.uncertainty_end_time = self.uncertainty_end_time.max(start_time + duration);
    }
}

/// Compares two wrapping counters.
fn is_newer_version(version: u16, other_version: u16) -> bool {
    version.wrapping_sub(other_version) as i16 > 0
}
