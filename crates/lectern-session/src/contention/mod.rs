//! Who gets a free slot: reservation ALOHA, confirmed by echo.

mod backoff;
mod probe;

use lectern_types::limits::SLOT_COUNT;
use lectern_types::{GrantId, LocalTime, Slot, WaitReason};
use lectern_wire::PacketKind;
use lectern_wire::control::{Claim, ClaimRank, ClaimStage};

use self::backoff::Backoff;
use self::probe::Prober;
use crate::ControlPacket;
use crate::lease::{Channel, Echo, EchoRun};
use crate::random::Random;
use crate::timer::Timer;
use crate::timing::*;

/// One claim on one slot.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Attempt {
    grant: GrantId,
    rank: ClaimRank,
    /// [`ClaimStage::Bid`] until the bid has echoed.
    stage: ClaimStage,
    /// When the next reservation, or the copy of the bid, is due.
    next_send_time: Option<LocalTime>,
    /// Whether the reservation has completed a run. Bids no longer displace it.
    is_confirmed: bool,
    deadline: LocalTime,
    /// When the echo of the bid is due, unless the link is failing.
    bid_echo_time: Option<LocalTime>,
    run: EchoRun,
    first_echo_time: Option<LocalTime>,
    /// The arrivals of the first and the last reservation of a lower rival.
    rival_times: Option<(LocalTime, LocalTime)>,
}

impl Attempt {
    fn start_reservation(&mut self, now: LocalTime, channel: &Channel) {
        self.stage = ClaimStage::Reservation;
        self.next_send_time = Some(now);
        self.deadline = now + channel.get_echo_timeout() + CLAIM_TIMEOUT;
    }

    /// Returns whether a bid without an echo goes on, because a rain fade hid that echo. All lower
    /// bidders have withdrawn, so its failure would waste the round.
    fn continue_after_fade(&mut self, now: &Timer, channel: &Channel) -> bool {
        let Some(echo_time) = self
            .bid_echo_time
            .filter(|_| self.stage == ClaimStage::Bid && !channel.is_lossy)
        else {
            return false;
        };
        if !channel.is_receiving(now, MEDIUM_GAP) {
            return false;
        }
        let has_fade_ended = channel.has_rain_fade_ended_since(echo_time);
        if has_fade_ended {
            self.start_reservation(now.time, channel);
        }
        has_fade_ended || channel.last_arrival_time < Some(echo_time)
    }

    /// Returns whether a lower rival missed the bid and completed a run before it could hear the
    /// reservation, so recently that an uplink fade may still hide its win.
    fn may_have_lost(&self, now: &Timer) -> bool {
        let times = self.first_echo_time.zip(self.rival_times);
        times.is_some_and(|(echo_time, (first_time, last_time))| {
            echo_time - first_time >= SHORT_RUN
                && last_time - echo_time >= DELIVERY_SKEW
                && now.is_within(OVERLAP_WAIT, last_time)
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    /// No slot can be claimed.
    Blocked,
    /// The station receives nothing.
    Probing(Prober),
    /// A bid is due at `end_time` plus the queue delay.
    Backoff {
        end_time: LocalTime,
    },
    Claiming(Attempt),
}

/// The state of a station between its user's request and its grant.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Request {
    phase: Phase,
    backoff: Backoff,
    /// The last grant seen in each slot, to count the grants that begin during the request.
    known_grants: [Option<GrantId>; SLOT_COUNT],
    /// Whether the user also asks for the presenter role.
    pub is_role_requested: bool,
}

impl Request {
    pub fn new(now: &Timer, channel: &Channel, random: &mut Random) -> Self {
        Self {
            phase: Phase::Blocked,
            backoff: Backoff::new(random),
            known_grants: list_grants(now, channel),
            is_role_requested: false,
        }
    }

    /// Returns the identity under which this station is sending claims.
    pub fn get_grant(&self) -> Option<GrantId> {
        match &self.phase {
            Phase::Probing(prober) => Some(prober.grant),
            Phase::Claiming(attempt) => Some(attempt.grant),
            Phase::Blocked | Phase::Backoff { .. } => None,
        }
    }

    /// Returns the identity of a reservation that has completed a run.
    pub fn get_confirmed_grant(&self) -> Option<GrantId> {
        match &self.phase {
            Phase::Claiming(attempt) if attempt.is_confirmed => Some(attempt.grant),
            _ => None,
        }
    }

    pub fn get_wait_reason(&self, now: &Timer, channel: &Channel) -> WaitReason {
        let is_held = |slot| {
            let record = channel.get_slot(slot);
            record.get_current_grant(now).is_some()
                || record.foreign_sender.is_present(now)
                || self.get_excluded_slot(now, channel) == Some(slot)
        };
        match &self.phase {
            Phase::Probing(prober) if prober.is_echo_overdue(now) => WaitReason::NoEcho,
            _ if Slot::ALL.into_iter().all(is_held) => WaitReason::AllSlotsHeld,
            Phase::Claiming(attempt) if attempt.run.has_lasted(SHORT_RUN) => WaitReason::Listening,
            _ if self.backoff.is_link_failing() => WaitReason::NoEcho,
            Phase::Blocked | Phase::Probing(_) => WaitReason::Listening,
            Phase::Backoff { .. } | Phase::Claiming(_) => WaitReason::Claiming,
        }
    }

    /// Handles the echo of an own claim. Returns the run of reservations if it has won the slot.
    pub fn handle_echo(
        &mut self,
        arrival: &Timer,
        echo: Echo,
        claim: Claim,
        channel: &Channel,
        random: &mut Random,
    ) -> Option<EchoRun> {
        if let Phase::Probing(_) = self.phase {
            // The probe was the first packet on a silent channel, so it serves as the bid.
            self.start_attempt(arrival, channel, random);
        }
        let Phase::Claiming(attempt) = &mut self.phase else {
            return None;
        };
        if attempt.stage == ClaimStage::Bid {
            attempt.start_reservation(arrival.time, channel);
        }
        if claim.stage != ClaimStage::Reservation {
            return None;
        }
        attempt.first_echo_time.get_or_insert(arrival.time);
        attempt.run.add_echo(echo);
        if !attempt.run.has_lasted(SHORT_RUN) {
            return None;
        }
        attempt.is_confirmed = true;
        attempt.deadline = arrival.time + CLAIM_TIMEOUT;
        let win_time = channel
            .get_slot(attempt.grant.slot)
            .get_win_time(arrival.time);
        (!claim.is_ineligible && !arrival.is_before(win_time) && !attempt.may_have_lost(arrival))
            .then_some(attempt.run)
    }

    /// Handles another station's claim.
    pub fn handle_claim(&mut self, arrival: &Timer, grant: GrantId, claim: Claim) {
        match claim.stage {
            ClaimStage::Probe => return,
            ClaimStage::Bid => self.backoff.handle_bid(arrival, claim.rank),
            ClaimStage::Reservation => {}
        }
        if let Phase::Claiming(attempt) = &mut self.phase
            && attempt.grant.slot == grant.slot
            && !(attempt.is_confirmed && claim.stage == ClaimStage::Bid)
        {
            if (claim.rank, grant.nonce) > (attempt.rank, attempt.grant.nonce) {
                self.phase = Phase::Blocked;
            } else if claim.stage == ClaimStage::Reservation {
                attempt.run = EchoRun::default();
                attempt
                    .rival_times
                    .get_or_insert((arrival.time, arrival.time))
                    .1 = arrival.time;
            }
        }
    }

    /// Withdraws any claim on `slot`, in which a holder is transmitting.
    pub fn handle_holder_packet(&mut self, slot: Slot) {
        if self.get_grant().is_some_and(|grant| grant.slot == slot) {
            self.phase = Phase::Blocked;
        }
    }

    /// Withdraws a claim on the kept slot, of which a station can learn late. Returns a confirmed one's identity.
    pub fn withdraw_from_kept_slot(&mut self, now: &Timer, channel: &Channel) -> Option<GrantId> {
        let Phase::Claiming(attempt) = &self.phase else {
            return None;
        };
        if self.get_excluded_slot(now, channel) != Some(attempt.grant.slot) {
            return None;
        }
        let grant = self.get_confirmed_grant();
        self.phase = Phase::Blocked;
        grant
    }

    /// Returns the kept slot, unless this station may claim it.
    fn get_excluded_slot(&self, now: &Timer, channel: &Channel) -> Option<Slot> {
        let may_claim = self.is_role_requested || channel.policy.is_former_presenter;
        channel.get_kept_slot(now).filter(|_| !may_claim)
    }

    /// Applies timeouts and changes of the channel.
    pub fn update_phase(&mut self, now: &Timer, channel: &Channel, random: &mut Random) {
        self.count_new_grants(now, channel);
        self.backoff.set_precedence(channel);
        if let Phase::Claiming(attempt) = &mut self.phase {
            if now.is_before(attempt.deadline) || attempt.continue_after_fade(now, channel) {
                return;
            }
            self.backoff.handle_failure();
        }
        self.phase = match (&self.phase, channel.is_receiving(now, LONG_GAP)) {
            _ if select_slot(now, channel, self).is_none() => Phase::Blocked,
            (Phase::Backoff { .. }, true) | (Phase::Probing(_), false) => return,
            (_, false) => Phase::Probing(Prober::new(now.time, channel, random)),
            (_, true) => {
                // Directly after a gap, a slot in use may still look idle.
                let listening_end_time = channel.last_gap_end_time.map(|time| time + SHORT_GAP);
                let mut start_time = now.time.max(listening_end_time.unwrap_or(now.time));
                // A called station goes first, and so does any rival of an attempt that is likely to fail.
                if channel.is_lossy || channel.policy.is_other_called {
                    start_time += DEFERRAL_DELAY;
                }
                Phase::Backoff {
                    end_time: start_time + random.draw_duration(self.backoff.get_backoff_window()),
                }
            }
        };
    }

    pub fn get_next_send_time(&self) -> Option<LocalTime> {
        match &self.phase {
            Phase::Blocked => None,
            Phase::Probing(prober) => Some(prober.next_send_time),
            Phase::Backoff { end_time } => Some(*end_time + self.backoff.get_queue_delay()),
            Phase::Claiming(attempt) => attempt.next_send_time,
        }
    }

    /// Returns the claim that is due, if any. Call [`Self::update_phase`] first.
    pub fn poll_transmit(
        &mut self,
        now: &Timer,
        channel: &Channel,
        random: &mut Random,
    ) -> Option<ControlPacket> {
        if now.is_before(self.get_next_send_time()?) {
            return None;
        }
        let (stage, rank) = match &mut self.phase {
            Phase::Blocked => return None,
            Phase::Probing(prober) => {
                prober.schedule_next_probe(now.time, random);
                (
                    ClaimStage::Probe,
                    self.backoff.start_attempt(channel.is_lossy, false),
                )
            }
            Phase::Backoff { .. } => {
                let rank = self.start_attempt(now, channel, random)?;
                if let Phase::Claiming(attempt) = &mut self.phase
                    && self.backoff.is_expedited()
                {
                    attempt.start_reservation(now.time, channel);
                    return self.poll_transmit(now, channel, random);
                }
                (ClaimStage::Bid, rank)
            }
            Phase::Claiming(attempt) if attempt.stage == ClaimStage::Bid => {
                attempt.next_send_time = None;
                (ClaimStage::Bid, attempt.rank)
            }
            Phase::Claiming(attempt) => {
                attempt.next_send_time =
                    Some(now.time + RESERVATION_INTERVAL + random.draw_dither());
                (ClaimStage::Reservation, attempt.rank)
            }
        };
        let grant = self.get_grant()?;
        let (record, echo_time) = (
            channel.get_slot(grant.slot),
            now.time + channel.get_echo_timeout(),
        );
        let is_ineligible =
            stage == ClaimStage::Reservation && !record.may_be_available_by(now, echo_time);
        Some(ControlPacket {
            grant,
            kind: PacketKind::Claim,
            body: Claim {
                stage,
                rank,
                is_ineligible,
            }
            .to_bytes(),
        })
    }

    /// Claims the best slot under a new nonce, if there is one, and returns the claim's rank.
    fn start_attempt(
        &mut self,
        now: &Timer,
        channel: &Channel,
        random: &mut Random,
    ) -> Option<ClaimRank> {
        let slot = select_slot(now, channel, self)?;
        // This station must wait out a long gap that a rival may not have had.
        let certain_time = channel.get_slot(slot).uncertainty.get_end_time();
        let is_early = certain_time > Some(now.time + MEDIUM_WAIT);
        let rank = self.backoff.start_attempt(channel.is_lossy, is_early);
        self.phase = Phase::Claiming(Attempt {
            grant: GrantId {
                slot,
                nonce: random.draw_nonce(),
            },
            rank,
            stage: ClaimStage::Bid,
            next_send_time: self.backoff.needs_bid_copy().then_some(now.time),
            is_confirmed: false,
            deadline: now.time + channel.get_echo_timeout() + self.backoff.get_timeout_extension(),
            bid_echo_time: channel
                .delay
                .filter(|_| !self.backoff.is_link_failing())
                .map(|delay| now.time + delay),
            run: EchoRun::default(),
            first_echo_time: None,
            rival_times: None,
        });
        Some(rank)
    }

    fn count_new_grants(&mut self, now: &Timer, channel: &Channel) {
        for (known_grant, grant) in self.known_grants.iter_mut().zip(list_grants(now, channel)) {
            if grant.is_some() && grant != *known_grant {
                *known_grant = grant;
                self.backoff.handle_new_grant();
            }
        }
    }
}

fn list_grants(now: &Timer, channel: &Channel) -> [Option<GrantId>; SLOT_COUNT] {
    Slot::ALL.map(|slot| Some(channel.get_slot(slot).get_current_grant(now)?.holder.grant))
}

/// Returns the silent, uncontested and unreserved slot that is available first.
fn select_slot(now: &Timer, channel: &Channel, request: &Request) -> Option<Slot> {
    let (backoff, excluded_slot) = (&request.backoff, request.get_excluded_slot(now, channel));
    let is_heard =
        |slot, silence| now.is_within(silence, channel.get_slot(slot).last_holder_packet_time);
    // If every holder is silent, only a reservation's echoes can verify that, so it starts early.
    let is_cold = !Slot::ALL
        .into_iter()
        .any(|slot| is_heard(slot, COLD_CHANNEL_SILENCE));
    // A fade hides claims, so their age doesn't grow until the channel counts as silent.
    let fade_start = channel.last_arrival_time.map(Timer::new);
    let fade_start = fade_start.filter(|_| channel.is_receiving(now, LONG_GAP));
    let is_claimed = |slot| {
        let (record, timeout) = (channel.get_slot(slot), channel.get_echo_timeout());
        // A low-priority claimant does not keep the slot from a station that could have won it.
        let is_ready = !channel.is_lossy
            && !backoff.is_link_failing()
            && !now.is_within(timeout, record.get_available_time());
        let claim_time = match is_ready {
            true => record.uncertainty.last_regular_claim_time,
            false => record.uncertainty.last_claim_time,
        };
        let observation = fade_start.as_ref().unwrap_or(now);
        observation.is_within(timeout, claim_time)
    };
    let slots = Slot::ALL
        .into_iter()
        .filter(|&slot| Some(slot) != excluded_slot)
        .filter(|&slot| !channel.get_slot(slot).foreign_sender.is_present(now));
    let silent_slots = slots.filter(|&slot| is_cold || !is_heard(slot, CLAIMABLE_SILENCE));
    // All requesters leave out the same slot, so two of them cannot take the last two.
    let reserved_slot = silent_slots
        .clone()
        .filter(|_| channel.policy.is_slot_reserved && !channel.policy.is_called)
        .max_by_key(|&slot| channel.get_slot(slot).get_current_grant(now).is_none());
    silent_slots
        .filter(|&slot| Some(slot) != reserved_slot && !is_claimed(slot))
        .min_by_key(|&slot| {
            let record = channel.get_slot(slot);
            let win_time = record.get_win_time(now.time).max(Some(now.time));
            (win_time, record.grant.is_some())
        })
}
