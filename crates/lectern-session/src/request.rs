//! A pending floor request: reservation ALOHA, confirmed by echo.

use std::time::Duration;

use lectern_types::limits::SLOT_COUNT;
use lectern_types::{GrantId, LocalTime, Slot, WaitReason};
use lectern_wire::PacketKind;
use lectern_wire::control::{Claim, ClaimPriority, ClaimStage};

use crate::ControlPacket;
use crate::channel::Channel;
use crate::echo::EchoRun;
use crate::probe::Prober;
use crate::queue::QueuePosition;
use crate::random::Random;
use crate::timing::{LONG_GAP, SHORT_GAP, SHORT_RUN};

const RESERVATION_INTERVAL: Duration = Duration::from_millis(10);
/// Random extra interval, so that two reservations don't collide repeatedly.
const RESERVATION_JITTER: Duration = Duration::from_millis(4);
/// A reservation that completes no echo run for this long is abandoned.
const RESERVATION_TIMEOUT: Duration = Duration::from_millis(900);
/// A holder's silence after which claimants contend, so that one is ready at the takeover time.
const CLAIMABLE_SILENCE: Duration = Duration::from_secs(4);
/// The same if every holder is silent: only a reservation's echoes can then verify the silence.
const COLD_CLAIMABLE_SILENCE: Duration = Duration::from_secs(1);
/// The extra backoff of a station with a lossy downlink. It hears any rival's reservation by then,
/// and so does not block the slot with an attempt that is likely to fail.
const LOSSY_DOWNLINK_DELAY: Duration = Duration::from_millis(900);
/// How far a displaced rival's last reservation may trail this station's first echo.
const WITHDRAWAL_MARGIN: Duration = Duration::from_millis(20);

/// One claim on one slot.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Attempt {
    grant: GrantId,
    priority: ClaimPriority,
    /// [`ClaimStage::Bid`] until the bid has echoed.
    stage: ClaimStage,
    /// When the next reservation, or the copy of the bid, is due.
    next_send_time: Option<LocalTime>,
    /// Whether the reservation has completed a run. Bids no longer displace it.
    is_confirmed: bool,
    deadline: LocalTime,
    run: EchoRun,
    first_echo_time: Option<LocalTime>,
    /// The arrivals of the first and the last reservation of a lower rival.
    rival_times: Option<(LocalTime, LocalTime)>,
}

impl Attempt {
    /// Returns whether a lower rival missed the bid and completed a run before it could hear the
    /// reservation, so recently that an uplink fade may still hide its win.
    fn may_have_lost(&self, now: LocalTime) -> bool {
        let times = self.first_echo_time.zip(self.rival_times);
        times.is_some_and(|(echo_time, (first_time, last_time))| {
            echo_time - first_time >= SHORT_RUN
                && last_time - echo_time >= WITHDRAWAL_MARGIN
                && now - last_time < LONG_GAP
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
    queue: QueuePosition,
    /// The last grant seen in each slot, to count the grants that begin during the request.
    known_grants: [Option<GrantId>; SLOT_COUNT],
}

impl Request {
    pub fn new(now: LocalTime, channel: &Channel, random: &mut Random) -> Self {
        Self {
            phase: Phase::Blocked,
            queue: QueuePosition::new(random),
            known_grants: list_grants(now, channel),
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

    /// Returns the identity under which this station is sending reservations.
    pub fn get_reserved_grant(&self) -> Option<GrantId> {
        match &self.phase {
            Phase::Claiming(attempt) if attempt.stage == ClaimStage::Reservation => {
                Some(attempt.grant)
            }
            _ => None,
        }
    }

    /// Returns the identity of a reservation that has completed a run.
    pub fn get_confirmed_grant(&self) -> Option<GrantId> {
        match &self.phase {
            Phase::Claiming(attempt) if attempt.is_confirmed => Some(attempt.grant),
            _ => None,
        }
    }

    pub fn get_wait_reason(&self, now: LocalTime, channel: &Channel) -> WaitReason {
        match &self.phase {
            Phase::Probing(prober) if prober.is_echo_overdue(now) => WaitReason::NoEcho,
            _ if list_grants(now, channel).iter().all(Option::is_some) => WaitReason::AllSlotsHeld,
            Phase::Claiming(attempt) if attempt.run.has_lasted(SHORT_RUN) => WaitReason::Listening,
            _ if self.queue.is_link_failing() => WaitReason::NoEcho,
            Phase::Blocked | Phase::Probing(_) => WaitReason::Listening,
            Phase::Backoff { .. } | Phase::Claiming(_) => WaitReason::Claiming,
        }
    }

    /// Handles the echo of an own claim. Returns whether the station has won the slot.
    pub fn handle_echo(
        &mut self,
        arrival_time: LocalTime,
        stage: ClaimStage,
        channel: &Channel,
        random: &mut Random,
    ) -> bool {
        if let Phase::Probing(_) = self.phase {
            // The probe was the first packet on a silent channel, so it serves as the bid.
            self.start_attempt(arrival_time, channel, random);
        }
        let Phase::Claiming(attempt) = &mut self.phase else {
            return false;
        };
        if attempt.stage == ClaimStage::Bid {
            attempt.stage = ClaimStage::Reservation;
            attempt.next_send_time = Some(arrival_time);
            attempt.deadline = arrival_time + channel.get_echo_timeout() + RESERVATION_TIMEOUT;
        }
        if stage != ClaimStage::Reservation {
            return false;
        }
        attempt.first_echo_time.get_or_insert(arrival_time);
        attempt.run.add_echo(arrival_time);
        if !attempt.run.has_lasted(SHORT_RUN) {
            return false;
        }
        attempt.is_confirmed = true;
        attempt.deadline = arrival_time + RESERVATION_TIMEOUT;
        arrival_time >= channel.get_slot(attempt.grant.slot).get_available_time()
            && !attempt.may_have_lost(arrival_time)
    }

    /// Handles another station's claim.
    pub fn handle_claim(&mut self, arrival_time: LocalTime, grant: GrantId, claim: Claim) {
        match claim.stage {
            ClaimStage::Probe => return,
            ClaimStage::Bid => self.queue.handle_bid(arrival_time, claim.priority),
            ClaimStage::Reservation => {}
        }
        if let Phase::Claiming(attempt) = &mut self.phase
            && attempt.grant.slot == grant.slot
            && !(attempt.is_confirmed && claim.stage == ClaimStage::Bid)
        {
            if (claim.priority, grant.nonce) > (attempt.priority, attempt.grant.nonce) {
                self.phase = Phase::Blocked;
            } else if claim.stage == ClaimStage::Reservation {
                attempt.run = EchoRun::EMPTY;
                attempt
                    .rival_times
                    .get_or_insert((arrival_time, arrival_time))
                    .1 = arrival_time;
            }
        }
    }

    /// Withdraws any claim on `slot`, in which a holder is transmitting.
    pub fn handle_holder_packet(&mut self, slot: Slot) {
        if self.get_grant().is_some_and(|grant| grant.slot == slot) {
            self.phase = Phase::Blocked;
        }
    }

    /// Applies timeouts and changes of the channel.
    pub fn update_phase(&mut self, now: LocalTime, channel: &Channel, random: &mut Random) {
        self.count_new_grants(now, channel);
        if let Phase::Claiming(attempt) = &self.phase {
            if now < attempt.deadline {
                return;
            }
            self.queue.handle_failure();
        }
        let is_receiving = now - channel.last_arrival_time < LONG_GAP;
        self.phase = match (&self.phase, is_receiving) {
            _ if select_slot(now, channel).is_none() => Phase::Blocked,
            (Phase::Backoff { .. }, true) | (Phase::Probing(_), false) => return,
            (_, false) => Phase::Probing(Prober::new(now, channel, random)),
            (_, true) => {
                // Directly after a gap, a slot in use may still look idle.
                let mut start_time = now.max(channel.last_gap_end_time + SHORT_GAP);
                if channel.loss.is_lossy(now) {
                    start_time += LOSSY_DOWNLINK_DELAY;
                }
                Phase::Backoff {
                    end_time: start_time + random.draw_duration(self.queue.get_backoff_window()),
                }
            }
        };
    }

    pub fn get_next_send_time(&self) -> Option<LocalTime> {
        match &self.phase {
            Phase::Blocked => None,
            Phase::Probing(prober) => Some(prober.next_send_time),
            Phase::Backoff { end_time } => Some(*end_time + self.queue.get_queue_delay()),
            Phase::Claiming(attempt) => attempt.next_send_time,
        }
    }

    /// Returns the claim that is due, if any. Call [`Self::update_phase`] first.
    pub fn poll_transmit(
        &mut self,
        now: LocalTime,
        channel: &Channel,
        random: &mut Random,
    ) -> Option<ControlPacket> {
        if now < self.get_next_send_time()? {
            return None;
        }
        let (stage, priority) = match &mut self.phase {
            Phase::Blocked => return None,
            Phase::Probing(prober) => {
                prober.schedule_next_probe(now, random);
                (
                    ClaimStage::Probe,
                    self.queue.start_attempt(channel.loss.is_lossy(now)),
                )
            }
            Phase::Backoff { .. } => (ClaimStage::Bid, self.start_attempt(now, channel, random)?),
            Phase::Claiming(attempt) if attempt.stage == ClaimStage::Bid => {
                attempt.next_send_time = None;
                (ClaimStage::Bid, attempt.priority)
            }
            Phase::Claiming(attempt) => {
                attempt.next_send_time =
                    Some(now + RESERVATION_INTERVAL + random.draw_duration(RESERVATION_JITTER));
                (ClaimStage::Reservation, attempt.priority)
            }
        };
        Some(ControlPacket {
            grant: self.get_grant()?,
            kind: PacketKind::Claim,
            body: Claim { stage, priority }.to_bytes(),
        })
    }

    /// Claims the best slot under a new nonce, if there is one, and returns the claim's priority.
    fn start_attempt(
        &mut self,
        now: LocalTime,
        channel: &Channel,
        random: &mut Random,
    ) -> Option<ClaimPriority> {
        let slot = select_slot(now, channel)?;
        let priority = self.queue.start_attempt(channel.loss.is_lossy(now));
        self.phase = Phase::Claiming(Attempt {
            grant: GrantId {
                slot,
                nonce: random.draw_nonce(),
            },
            priority,
            stage: ClaimStage::Bid,
            next_send_time: self.queue.needs_bid_copy().then_some(now),
            is_confirmed: false,
            deadline: now + channel.get_echo_timeout() + self.queue.get_timeout_extension(),
            run: EchoRun::EMPTY,
            first_echo_time: None,
            rival_times: None,
        });
        Some(priority)
    }

    fn count_new_grants(&mut self, now: LocalTime, channel: &Channel) {
        for (known_grant, grant) in self.known_grants.iter_mut().zip(list_grants(now, channel)) {
            if grant.is_some() && grant != *known_grant {
                *known_grant = grant;
                self.queue.handle_new_grant();
            }
        }
    }
}

fn list_grants(now: LocalTime, channel: &Channel) -> [Option<GrantId>; SLOT_COUNT] {
    Slot::ALL.map(|slot| Some(channel.get_slot(slot).get_live_grant(now)?.holder.grant))
}

/// Returns the idle, uncontested slot that is available first.
fn select_slot(now: LocalTime, channel: &Channel) -> Option<Slot> {
    // A fade hides claims, so their age doesn't grow until the channel counts as silent.
    let is_receiving = now - channel.last_arrival_time < LONG_GAP;
    let observation_time = if is_receiving {
        channel.last_arrival_time
    } else {
        now
    };
    let get_silence = |slot| now - channel.get_slot(slot).last_holder_packet_time;
    let is_cold = Slot::ALL
        .into_iter()
        .all(|slot| get_silence(slot) >= COLD_CLAIMABLE_SILENCE);
    Slot::ALL
        .into_iter()
        .filter(|&slot| is_cold || get_silence(slot) >= CLAIMABLE_SILENCE)
        .filter(|&slot| {
            observation_time - channel.get_slot(slot).last_claim_time >= channel.get_echo_timeout()
        })
        .min_by_key(|&slot| {
            let record = channel.get_slot(slot);
            (
                record.get_available_time().max(now),
                record.get_unreleased_grant().is_some(),
            )
        })
}
