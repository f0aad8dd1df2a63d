//! The entry that holders relay about a slot.

use lectern_types::{GrantId, LocalTime, Slot};
use lectern_wire::control::{RelayedGrant, TableEntry};

use super::SlotRecord;
use crate::timer::Timer;
use crate::timing::*;

impl SlotRecord {
    /// Merges another holder's record, sent at `send_time`, except for its release.
    /// `is_before_fade_end` tells whether this station may have lost a release that arrived since.
    pub fn merge_table_entry(
        &mut self,
        arrival: &Timer,
        send_time: LocalTime,
        entry: &TableEntry<'_>,
        is_before_fade_end: bool,
    ) {
        let cause_time = self.uncertainty.cause_time;
        if entry.has_possible_winner {
            self.relayed_win_time = cause_time;
        }
        let has_withdrawn =
            (entry.reserver_nonce).is_some_and(|nonce| self.reservers.is_displaced(nonce));
        if entry.has_silent_reserver && !has_withdrawn && arrival.is_within(LONG_WAIT, cause_time) {
            self.relayed_reserver_time = Some(arrival.time);
        }
        if entry.is_certain {
            self.certain_table_time = Some(arrival.time);
        }
        let covers_cause = cause_time.is_none_or(|time| send_time - time >= SHORT_GAP);
        if entry.is_certain && covers_cause {
            self.uncertainty.clear_causes();
        }
        // The fade is no silence of the recorded grant, and the table arrives one channel delay after it.
        let live_grant = self.grant.as_ref().filter(|grant| {
            is_before_fade_end
                && grant.last_direct_time.is_some()
                && arrival.is_within(MEDIUM_RUN, grant.silence_start_time)
        });
        if let Some(relayed) = &entry.grant
            && !self.is_released(relayed.nonce)
            && live_grant.is_none_or(|grant| grant.has_nonce(relayed.nonce))
        {
            // The skew makes each relay older, so that a relay loop never extends a grant.
            self.merge_relayed_grant(arrival, send_time - DELIVERY_SKEW, entry.slot, relayed);
        }
    }

    /// Returns the record to relay. `is_receiving` tells whether a packet has just arrived, and
    /// `is_lossy` whether random loss may have hidden any number of others.
    pub fn to_table_entry(
        &self,
        now: &Timer,
        slot: Slot,
        is_receiving: bool,
        is_lossy: bool,
        last_gap_end_time: Option<LocalTime>,
    ) -> TableEntry<'_> {
        let grant = self.get_current_grant(now);
        let has_possible_winner = grant.is_none() && self.has_heard_possible_winner(now);
        // Relaying a relayed possible winner could keep it alive in a loop.
        let has_relayed_winner = grant.is_none()
            && !has_possible_winner
            && self.has_possible_winner(now)
            && self.relayed_win_time > self.last_release_time;
        let released_nonce = self.released_nonces.front().copied();
        let has_silent_reserver =
            is_receiving && now.is_before(self.get_reserver_wait_end_time(now.time - FADE_GAP));
        let reserver_nonce = (self.reservers)
            .find_only_silent_nonce(self.get_silence_deadline(), now.time - FADE_GAP)
            .filter(|_| has_silent_reserver);
        let is_certain = is_receiving && !is_lossy && self.is_certain(now) && !has_relayed_winner;
        // If a gap hid later packets, the age would make a new station time the grant out early.
        // A rival must learn of the grant all the same, and its packets keep the slot uncertain.
        let grant = grant.filter(|grant| {
            let has_no_gap = !is_lossy && last_gap_end_time <= Some(grant.last_packet_time);
            is_certain || (is_receiving && (has_no_gap || self.has_rival(now)))
        });
        TableEntry {
            slot,
            is_certain,
            silent_presenter: None,
            has_silent_reserver,
            reserver_nonce,
            has_possible_winner,
            released_nonce: released_nonce
                .filter(|_| now.is_within(GRANT_TIMEOUT, self.last_release_time)),
            grant: grant.map(|grant| grant.to_relayed_grant(now.time)),
        }
    }

    fn merge_relayed_grant(
        &mut self,
        arrival: &Timer,
        send_time: LocalTime,
        slot: Slot,
        relayed: &RelayedGrant<'_>,
    ) {
        let (nonce, description) = (relayed.nonce, &relayed.description);
        let last_packet_time = send_time - relayed.last_packet_age;
        let timeout = match self.get_current_grant(arrival) {
            Some(grant) if !grant.has_nonce(nonce) => LONG_WAIT,
            _ => GRANT_TIMEOUT,
        };
        if !arrival.is_within(timeout, last_packet_time) {
            return;
        }
        let grant = GrantId { slot, nonce };
        self.adopt_grant(arrival, grant, description, send_time, last_packet_time);
        let Some(grant) = self.grant.as_mut().filter(|grant| grant.has_nonce(nonce)) else {
            return;
        };
        if (grant.compare_version(description), last_packet_time) > (0, grant.last_packet_time) {
            grant.set_description(description, send_time);
        }
        // The relay's own gaps matter only if this station may have missed the same packets.
        if last_packet_time.max(self.uncertainty.cause_time.unwrap_or(last_packet_time))
            > grant.last_packet_time
        {
            let silence_start_time = send_time - relayed.verified_silence;
            grant.silence_start_time = grant.silence_start_time.max(silence_start_time);
        }
        grant.is_inherited = false;
        grant.last_packet_time = grant.last_packet_time.max(last_packet_time);
        self.last_holder_packet_time = self.last_holder_packet_time.max(Some(last_packet_time));
    }
}
