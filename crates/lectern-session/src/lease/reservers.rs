//! The reservers of one slot that may have won it while their uplinks failed.
//!
//! Such a winner cannot tell that nobody hears it, and sends all media for [`LONG_LEASE`]. If its
//! uplink returned in that time, it would destroy every packet of a second winner.

use std::time::Duration;

use lectern_types::LocalTime;
use lectern_wire::control::{Claim, ClaimRank, ClaimStage};
use serde::{Deserialize, Serialize};

use super::EARLY_PRIORITY;
use crate::timer::Timer;
use crate::timing::*;

/// The most entries of each list.
const MAX_CLAIMANT_COUNT: usize = 16;

/// The arrivals of one attempt's claims.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Claimant {
    nonce: u64,
    rank: ClaimRank,
    first_time: LocalTime,
    last_time: LocalTime,
    first_reservation_time: Option<LocalTime>,
    /// When every reservation with which the sender could win has echoed.
    win_deadline: Option<LocalTime>,
}

impl Claimant {
    fn new(time: LocalTime, nonce: u64, rank: ClaimRank) -> Self {
        Self {
            nonce,
            rank,
            first_time: time,
            last_time: time,
            first_reservation_time: None,
            win_deadline: None,
        }
    }
}

/// The claims in a slot since its last holder packet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reservers {
    /// The first stations that claimed any slot and have won none, each with its latest attempt.
    requesters: Vec<Claimant>,
    last_claim_time: Option<LocalTime>,
    /// The recent claimants, this station included, that outranked all before them, or all that reserved.
    leaders: Vec<Claimant>,
    /// The other stations that sent reservations, and are not known to have withdrawn.
    reservers: Vec<Claimant>,
    /// The attempts whose last claim showed that they were withdrawing for a higher one.
    #[serde(skip)]
    displaced: Vec<Claimant>,
}

impl Reservers {
    /// Records any station's bid or reservation in this slot. `delay` is the channel delay.
    pub fn handle_claim(
        &mut self,
        arrival: &Timer,
        nonce: u64,
        claim: Claim,
        is_own: bool,
        delay: Duration,
    ) {
        let echo_timeout = delay + DELIVERY_JITTER;
        // A leader stands for the lower claims of its round, which end one echo timeout after it.
        self.leaders
            .retain(|leader| arrival.is_within(2 * echo_timeout, leader.last_time));
        let is_reservation = claim.stage == ClaimStage::Reservation;
        let claimant = Claimant {
            first_reservation_time: is_reservation.then_some(arrival.time),
            win_deadline: (!claim.is_ineligible).then(|| arrival.time + echo_timeout),
            ..Claimant::new(arrival.time, nonce, claim.rank)
        };
        // A confirmed attempt ignores a higher bid, and withdraws for any higher reservation.
        let is_leader = self.leaders.iter().all(|leader| {
            leader.rank <= claim.rank || (is_reservation && leader.first_reservation_time.is_none())
        });
        if is_leader {
            add_claimant(&mut self.leaders, claimant);
        }
        // The sender had not won when the higher claim was about to reach it, so it withdraws.
        let displacement_time = self.find_displacement_time(nonce, claim.rank);
        self.displaced.retain(|other| other.nonce != nonce);
        if displacement_time.is_some_and(|time| arrival.time - time + SHORT_GAP >= delay) {
            self.handle_withdrawal(nonce);
            add_claimant(&mut self.displaced, claimant);
        } else if is_reservation && !is_own {
            add_claimant(&mut self.reservers, claimant);
        }
    }

    /// Returns the arrival of the first claim for which the attempt with `nonce` and `rank` withdraws.
    fn find_displacement_time(&self, nonce: u64, rank: ClaimRank) -> Option<LocalTime> {
        // An attempt that has outlasted `CLAIM_TIMEOUT` is confirmed, and ignores bids.
        let reserver = self.reservers.iter().find(|other| other.nonce == nonce);
        let is_confirmed_at = |time: LocalTime| {
            reserver.is_some_and(|reserver| time - reserver.first_time > CLAIM_TIMEOUT)
        };
        (self.leaders.iter())
            .filter(|leader| leader.rank > rank)
            .filter_map(|leader| match is_confirmed_at(leader.first_time) {
                true => leader.first_reservation_time,
                false => Some(leader.first_time),
            })
            .min()
    }

    /// Records any station's claim in any slot. A winner sends none, so its sender's earlier attempts failed.
    pub fn handle_attempt(
        &mut self,
        arrival: &Timer,
        nonce: u64,
        Claim { stage, rank, .. }: Claim,
    ) {
        if !arrival.is_within(LONG_WAIT, self.last_claim_time.replace(arrival.time)) {
            self.requesters.clear();
        }
        let mut requesters = self.requesters.iter_mut();
        if let Some(requester) = requesters.find(|other| other.rank.tie_breaker == rank.tie_breaker)
        {
            requester.nonce = nonce;
        } else if self.requesters.len() < MAX_CLAIMANT_COUNT {
            // A station that missed the start of a cold channel's reservations cannot tell their age.
            let is_age_unknown =
                stage == ClaimStage::Reservation && rank.priority == EARLY_PRIORITY;
            let first_time = arrival.time - LONG_WAIT * u32::from(is_age_unknown);
            self.requesters.push(Claimant::new(first_time, nonce, rank));
        }
        self.reservers
            .retain(|other| other.nonce == nonce || other.rank.tie_breaker != rank.tie_breaker);
    }

    /// Accounts for eligible reservations in the gap from `start`, which have echoed by `win_deadline`.
    pub fn add_hidden_reservation(&mut self, start: &Timer, win_deadline: LocalTime) {
        for reserver in &mut self.reservers {
            if start.is_within(SHORT_GAP, reserver.last_time) {
                reserver.win_deadline = Some(win_deadline);
            }
        }
    }

    /// Records that the attempt with `nonce` has won any slot.
    pub fn handle_win(&mut self, nonce: u64) {
        self.requesters.retain(|requester| requester.nonce != nonce);
    }

    pub fn handle_withdrawal(&mut self, nonce: u64) {
        self.reservers.retain(|reserver| reserver.nonce != nonce);
    }

    /// Returns until when a claimant waits for a reserver that fell silent from `takeover_time` to `silence_time`.
    /// The wait ends in time for the first claimant, whose request may still be open.
    pub fn get_wait_end_time(
        &self,
        takeover_time: Option<LocalTime>,
        silence_time: LocalTime,
    ) -> Option<LocalTime> {
        let last_time = self
            .iter_silent_reservers(takeover_time, silence_time)
            .map(|reserver| reserver.last_time)
            .max()?;
        let first_claim_time = self
            .requesters
            .iter()
            .map(|requester| requester.first_time)
            .min()?;
        Some((last_time + LONG_WAIT).min(first_claim_time + CONTENTION_LIMIT))
    }

    /// Returns the nonce of the reserver that fell silent in that time, unless there are several.
    pub fn find_only_silent_nonce(
        &self,
        takeover_time: Option<LocalTime>,
        silence_time: LocalTime,
    ) -> Option<u64> {
        let mut reservers = self.iter_silent_reservers(takeover_time, silence_time);
        let nonce = reservers.next()?.nonce;
        reservers.next().is_none().then_some(nonce)
    }

    /// Returns whether this station heard the attempt with `nonce` withdraw for a higher one.
    pub fn is_displaced(&self, nonce: u64) -> bool {
        self.displaced.iter().any(|other| other.nonce == nonce)
    }

    fn iter_silent_reservers(
        &self,
        takeover_time: Option<LocalTime>,
        silence_time: LocalTime,
    ) -> impl Iterator<Item = &Claimant> {
        (self.reservers.iter())
            .filter(|reserver| reserver.last_time - reserver.first_time >= MIN_WINNING_RESERVATION)
            .filter(|reserver| Some(reserver.last_time) < reserver.win_deadline)
            .filter(move |reserver| {
                Some(reserver.last_time) >= takeover_time && reserver.last_time <= silence_time
            })
    }
}

fn add_claimant(claimants: &mut Vec<Claimant>, claimant: Claimant) {
    if let Some(known) = claimants
        .iter_mut()
        .find(|known| known.nonce == claimant.nonce)
    {
        known.last_time = claimant.last_time;
        known.first_reservation_time = known
            .first_reservation_time
            .or(claimant.first_reservation_time);
        known.win_deadline = known.win_deadline.max(claimant.win_deadline);
        return;
    }
    if claimants.len() == MAX_CLAIMANT_COUNT {
        claimants.remove(0);
    }
    claimants.push(claimant);
}
