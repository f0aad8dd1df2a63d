//! The grants and leases of one slot that a station may have missed.

use std::time::Duration;

use lectern_types::LocalTime;
use lectern_wire::control::{Claim, ClaimStage};
use serde::{Deserialize, Serialize};

use crate::timer::Timer;
use crate::timing::*;

/// The priority of a claim whose sender must still wait out a long gap.
pub const EARLY_PRIORITY: u16 = 1;

/// Why and until when a slot is uncertain. All times are arrival times.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Uncertainty {
    /// The last time at which an unrecorded holder may have transmitted.
    pub cause_time: Option<LocalTime>,
    /// When the lease or grant of such a holder has expired.
    end_time: Option<LocalTime>,
    /// The nonce of an unrecorded holder and the same time for it, until its release.
    rival: Option<(u64, LocalTime)>,
    /// The end of a gap in which a claimant may have won, until a later claim shows that it did not.
    hidden_win_time: Option<LocalTime>,
    /// The tie breaker of that claimant, if it was reserving.
    hidden_reserver: Option<u16>,
    /// The tie breaker of another station's last bid or reservation, if that was a reservation.
    last_reserver: Option<u16>,
    /// Another station's last bid or reservation.
    pub last_claim_time: Option<LocalTime>,
    /// The last of those with a priority above [`EARLY_PRIORITY`].
    pub last_regular_claim_time: Option<LocalTime>,
    pub last_reservation_time: Option<LocalTime>,
    /// The first of the ineligible reservations that have arrived since the last eligible one or gap.
    #[serde(skip)]
    ineligible_start_time: Option<LocalTime>,
}

impl Uncertainty {
    /// Returns when the station can exclude a grant or lease that it has no record of.
    pub fn get_end_time(&self) -> Option<LocalTime> {
        self.end_time
            .max(self.rival.map(|(_, end_time)| end_time))
            .max(self.hidden_win_time.map(|time| time + LONG_WAIT))
    }

    pub fn add_cause(&mut self, cause_time: LocalTime, wait: Duration) {
        self.cause_time = Some(cause_time);
        self.end_time = self.end_time.max(Some(cause_time + wait));
    }

    /// Adds the unrecorded holder with `nonce`, whose last packet arrived at `packet_time`.
    pub fn add_rival(&mut self, cause_time: LocalTime, nonce: u64, packet_time: LocalTime) {
        self.cause_time = Some(cause_time);
        let previous = self.rival.replace((nonce, packet_time + LONG_WAIT));
        let other = previous.filter(|&(other, _)| other != nonce);
        self.end_time = self.end_time.max(other.map(|(_, end_time)| end_time));
    }

    pub fn handle_release(&mut self, nonce: u64) {
        self.rival.take_if(|(other, _)| *other == nonce);
    }

    pub fn clear_causes(&mut self) {
        self.rival = None;
        self.end_time = None;
        self.hidden_win_time = None;
    }

    /// Returns whether a short gap interrupts ineligible reservations, and ends before a win can be
    /// announced. That takes an eligible reservation, and `delay` more for its echo.
    pub fn is_gap_before_any_win(
        &self,
        start: &Timer,
        end_time: LocalTime,
        delay: Duration,
    ) -> bool {
        let times = self.ineligible_start_time.zip(self.last_reservation_time);
        times.is_some_and(|(first_time, last_time)| {
            start.is_within(SHORT_GAP, last_time)
                && last_time - first_time >= delay + DELIVERY_JITTER
                && end_time - last_time + DELIVERY_JITTER < delay.min(MEDIUM_GAP)
        })
    }

    /// Accounts for an eligible reservation that such a gap may have hidden.
    pub fn add_hidden_reservation(&mut self, end_time: LocalTime) {
        self.last_reservation_time = Some(end_time);
        self.ineligible_start_time = None;
    }

    /// Accounts for any other interval of at least [`SHORT_GAP`] with no packet in any slot.
    pub fn handle_gap(&mut self, start: &Timer, end_time: LocalTime, echo_timeout: Duration) {
        self.ineligible_start_time = None;
        let gap = end_time - start.time;
        if start.is_within(SHORT_GAP, self.last_reservation_time)
            || (gap >= MEDIUM_GAP
                && start.is_within(echo_timeout + SHORT_RUN, self.last_claim_time))
        {
            // A claim after this gap does not exclude another claimant's win during an earlier one.
            if self.hidden_reserver != self.last_reserver {
                self.end_time = self.get_end_time();
            }
            self.hidden_reserver = self.last_reserver;
            self.hidden_win_time = Some(end_time);
            self.cause_time = Some(end_time);
        }
        if gap >= LONG_GAP {
            self.add_cause(end_time, LONG_WAIT);
        } else if gap >= MEDIUM_GAP {
            self.add_cause(end_time, MEDIUM_WAIT);
        }
    }

    /// Records another station's claim, in this slot or in another.
    pub fn handle_claim(&mut self, arrival: &Timer, claim: Claim, is_in_slot: bool) {
        let claimant = Some(claim.rank.tie_breaker);
        if claimant == self.hidden_reserver {
            self.hidden_win_time = None;
        }
        if !is_in_slot || claim.stage == ClaimStage::Probe {
            return;
        }
        self.last_claim_time = Some(arrival.time);
        if claim.rank.priority > EARLY_PRIORITY {
            self.last_regular_claim_time = self.last_claim_time;
        }
        self.last_reserver = None;
        if claim.stage == ClaimStage::Reservation {
            self.last_reserver = claimant;
            let is_continued = arrival.is_within(SHORT_GAP, self.last_reservation_time);
            let start_time = self.ineligible_start_time.filter(|_| is_continued);
            self.ineligible_start_time = claim
                .is_ineligible
                .then(|| start_time.unwrap_or(arrival.time));
            self.last_reservation_time = Some(arrival.time);
            // The sender would have withdrawn if it had heard a winner.
            self.hidden_win_time
                .take_if(|time| arrival.is_within(MEDIUM_GAP, *time));
        }
    }
}
