//! Mutual exclusion for the presenter role among the slot holders.
//!
//! A holder announces a request, waits until echoes show that the request was broadcast, and
//! takes the role once every other holder is known to neither have nor request it.

use std::time::Duration;

use lectern_types::{GrantId, HandOver, HandOverStatus, LocalTime, PresenterStatus, Slot};
use lectern_wire::control::PresenterState;
use serde::{Deserialize, Serialize};

use crate::lease::{Channel, Echo, EchoRun, GrantRecord, HolderState};
use crate::timer::Timer;
use crate::timing::*;

/// The priority of a request that answers an offer.
const ACCEPTANCE_PRIORITY: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Offer {
    target: GrantId,
    deadline: LocalTime,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Role {
    #[default]
    Idle,
    Requesting {
        priority: u32,
    },
    Presenting {
        offer: Option<Offer>,
    },
}

/// This station's side of presenter arbitration.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Presenter {
    role: Role,
    /// A wrapping count of the changes of `role`.
    pub version: u16,
    /// The first update of the current `version`, if that is a request. No request is resumed.
    #[serde(skip)]
    request_start_time: Option<LocalTime>,
    /// The echoes of announcements with the current `version`.
    run: EchoRun,
    /// When this station last verified that no other station has the role.
    verified_time: Option<LocalTime>,
    /// When the user asked for the role. The request outlives the loss of a slot.
    request_time: Option<LocalTime>,
    /// Whether the user asked for the role after the last offer. That request outlives the hand-over.
    is_requested_after_offer: bool,
    /// The milliseconds from the request until another presenter was last seen. It must not grow
    /// during an election, or two holders would outrank each other in turn.
    priority: u32,
    /// Since when the request has lacked a complete run without being outranked.
    stall_start_time: Option<LocalTime>,
    /// Whether that lasted [`ELECTION_TIMEOUT`] in this election. The request then ranks last.
    is_stalled: bool,
    /// Since when this holder has asked for the role while no other holder presented.
    vacancy_time: Option<LocalTime>,
    /// Until when this station pursues the role because it was offered.
    acceptance_deadline: Option<LocalTime>,
    /// When a resumed role is released, unless the user has asked for it by then.
    pub request_deadline: Option<LocalTime>,
    /// The newest offer of this process, for its user. No decision depends on it.
    #[serde(skip)]
    pub hand_over: Option<HandOver>,
}

impl Presenter {
    pub fn request_role(&mut self, now: LocalTime) {
        self.request_time.get_or_insert(now);
        self.is_requested_after_offer = true;
        self.request_deadline = None;
    }

    /// Continues the role of an earlier process, with the user's request in the `current` one.
    pub fn resume_role(&mut self, now: LocalTime, current: &Self) {
        if self.get_status() != PresenterStatus::Presenting {
            self.release_role();
        } else {
            let is_requested = current.request_time.is_some();
            self.request_deadline = (!is_requested).then(|| now + RESUMED_ROLE_TIMEOUT);
        }
        self.request_time = current.request_time;
    }

    pub fn is_role_requested(&self) -> bool {
        self.request_time.is_some()
    }

    pub fn has_offer(&self) -> bool {
        matches!(self.role, Role::Presenting { offer: Some(_) })
    }

    /// Gives up the role and the request for it.
    pub fn release_role(&mut self) {
        self.request_time = None;
        self.priority = 0;
        self.yield_role();
    }

    /// Gives up the role but not the user's request.
    pub fn yield_role(&mut self) {
        self.request_deadline = None;
        self.acceptance_deadline = None;
        self.stall_start_time = None;
        self.is_stalled = false;
        self.vacancy_time = None;
        self.set_role(Role::Idle);
    }

    /// Offers the role, which this station must have, to `target`.
    pub fn offer_role(&mut self, now: LocalTime, target: GrantId) {
        self.is_requested_after_offer = false;
        let offer = Some(Offer {
            target,
            deadline: now + OFFER_TIMEOUT,
        });
        self.set_role(Role::Presenting { offer });
        let status = HandOverStatus::Pending;
        self.hand_over = Some(HandOver { target, status });
    }

    pub fn get_status(&self) -> PresenterStatus {
        match (self.role, self.request_time) {
            (Role::Presenting { .. }, _) => PresenterStatus::Presenting,
            (Role::Idle, None) => PresenterStatus::Idle,
            _ => PresenterStatus::Waiting,
        }
    }

    /// Returns the state to announce.
    pub fn get_state(&self, now: LocalTime) -> PresenterState {
        match self.role {
            Role::Idle => PresenterState::Idle,
            Role::Requesting { priority } => PresenterState::Requesting { priority },
            Role::Presenting { offer } => PresenterState::Presenting {
                verified_age: now - self.verified_time.unwrap_or(now),
                offered_slot: offer.map(|offer| offer.target.slot),
            },
        }
    }

    /// Returns for how long the announced state has been the current request.
    pub fn get_request_age(&self, now: LocalTime) -> Option<Duration> {
        self.request_start_time.map(|time| now - time)
    }

    /// Handles the echo of an own announcement that carried `version`.
    pub fn handle_echo(
        &mut self,
        now: LocalTime,
        echo: Echo,
        version: u16,
        own_slot: Slot,
        channel: &Channel,
    ) {
        if self.role == Role::Idle || version != self.version {
            return;
        }
        self.run.add_echo(echo);
        let arrival = &Timer::new(echo.nominal_time);
        if self.run.has_lasted(MEDIUM_RUN)
            && echo.is_fresh(now)
            && are_other_holders_idle(arrival, own_slot, channel, self.is_overdue(arrival))
        {
            self.verified_time = Some(arrival.time);
            if let Role::Requesting { .. } = self.role {
                self.set_role(Role::Presenting { offer: None });
            }
        }
    }

    /// Applies timeouts and the other holders' states. Only a holder with recent echoes may request.
    pub fn update_role(&mut self, now: &Timer, holder: &HolderState, channel: &Channel) {
        let own_slot = holder.grant.slot;
        let Role::Presenting { offer } = self.role else {
            let priority = self.select_priority(now, own_slot, channel);
            if priority.is_none() || self.run.has_lasted(MEDIUM_RUN) {
                self.stall_start_time = None;
            } else {
                let start_time = *self.stall_start_time.get_or_insert(now.time);
                self.is_stalled |= !now.is_within(ELECTION_TIMEOUT, start_time);
            }
            let priority = priority.filter(|_| holder.has_fresh_lease(now));
            self.set_role(priority.map_or(Role::Idle, |priority| Role::Requesting { priority }));
            self.request_start_time = priority.and(self.request_start_time.or(Some(now.time)));
            return;
        };
        let rival = channel.find_presenter(now, Some(holder.grant));
        // That holder requests because it heard this one fall silent, and it may win unheard.
        let has_successor = list_other_holders(now, own_slot, channel).any(|other| {
            matches!(other.presenter_state, PresenterState::Requesting { priority } if priority != ACCEPTANCE_PRIORITY)
                && holder.was_silent_at(other.verified_time)
        });
        if has_successor
            || self
                .request_deadline
                .is_some_and(|time| !now.is_before(time))
            || rival.is_some_and(|rival| {
                rival.is_protected(now)
                    && (rival.presenter_verified_time > self.verified_time
                        || holder.is_unheard(now))
            })
        {
            self.yield_role();
        } else if let Some(offer) = offer {
            let acceptance = PresenterState::Requesting {
                priority: ACCEPTANCE_PRIORITY,
            };
            if !now.is_before(offer.deadline) {
                self.set_role(Role::Presenting { offer: None });
            } else if list_other_holders(now, own_slot, channel).any(|other| {
                other.holder.grant == offer.target && other.presenter_state == acceptance
            }) {
                self.finish_hand_over(HandOverStatus::Accepted);
                self.release_role();
                self.request_time = self.is_requested_after_offer.then_some(now.time);
            }
        }
    }

    /// Returns the priority with which to request the role now, if this station should.
    fn select_priority(&mut self, now: &Timer, own_slot: Slot, channel: &Channel) -> Option<u32> {
        self.vacancy_time = self.request_time.and(self.vacancy_time.or(Some(now.time)));
        let mut best_rival = None;
        for other in list_other_holders(now, own_slot, channel) {
            match get_effective_state(now, other, self.is_overdue(now)) {
                PresenterState::Idle => {}
                // It may have won. A request that waited for it would look the same after a fault.
                PresenterState::Requesting { .. } if is_silent(now, other) => return None,
                PresenterState::Requesting { priority } => {
                    best_rival = best_rival.max(Some((priority, other.holder.grant.slot)));
                }
                PresenterState::Presenting { offered_slot, .. }
                    if offered_slot == Some(own_slot) =>
                {
                    self.acceptance_deadline = other
                        .last_announcement_time
                        .map(|time| time + ACCEPTANCE_TIMEOUT);
                }
                PresenterState::Presenting { .. } => {
                    let wait = now.time - self.request_time.unwrap_or(now.time);
                    self.priority =
                        wait.as_millis().min(u128::from(ACCEPTANCE_PRIORITY - 1)) as u32;
                    self.acceptance_deadline = None;
                    self.is_stalled = false;
                    self.vacancy_time = None;
                    return None;
                }
            }
        }
        let priority = if now.is_before(self.acceptance_deadline) {
            ACCEPTANCE_PRIORITY
        } else {
            self.request_time?;
            // For the same reason, a request starts only one election before it can win.
            let lead = MEDIUM_RUN + channel.get_echo_timeout();
            let certain_times = (channel.list_other_slots(own_slot))
                .filter_map(|record| record.uncertainty.get_end_time());
            let takeover_times = list_other_holders(now, own_slot, channel)
                .filter(|other| is_silent(now, other) && !has_announced_since_gap(other, channel))
                .map(GrantRecord::get_takeover_time);
            if (certain_times.chain(takeover_times)).any(|time| now.is_before(time - lead)) {
                return None;
            }
            if self.is_stalled {
                0
            } else {
                self.priority.max(1)
            }
        };
        (Some((priority, own_slot)) > best_rival).then_some(priority)
    }

    fn is_overdue(&self, now: &Timer) -> bool {
        self.vacancy_time
            .is_some_and(|time| !now.is_within(VACANCY_LIMIT, time))
    }

    fn finish_hand_over(&mut self, status: HandOverStatus) {
        if let Some(hand_over) = &mut self.hand_over
            && hand_over.status == HandOverStatus::Pending
        {
            hand_over.status = status;
        }
    }

    fn set_role(&mut self, role: Role) {
        if role != self.role {
            self.finish_hand_over(HandOverStatus::Refused);
            self.role = role;
            self.version = self.version.wrapping_add(1);
            self.run = EchoRun::default();
            self.request_start_time = None;
        }
    }
}

/// Returns the other holders, except those that have been silent long enough to lose the role.
fn list_other_holders<'a>(
    now: &Timer,
    own_slot: Slot,
    channel: &'a Channel,
) -> impl Iterator<Item = &'a GrantRecord> {
    let records = channel.list_other_slots(own_slot);
    records
        .filter_map(|record| record.get_current_grant(now))
        .filter(|grant| now.is_before(grant.get_takeover_time()))
}

fn is_silent(now: &Timer, grant: &GrantRecord) -> bool {
    !now.is_within(MEDIUM_GAP, grant.silence_start_time)
}

fn has_announced_since_gap(grant: &GrantRecord, channel: &Channel) -> bool {
    grant.last_announcement_time >= channel.last_gap_end_time
}

/// Returns the state of `grant`, without a request that fell silent too early to have won.
/// If the election `is_overdue`, it also omits one that cannot have broadcast its win.
fn get_effective_state(now: &Timer, grant: &GrantRecord, is_overdue: bool) -> PresenterState {
    let min_duration = MIN_WINNING_REQUEST + grant.channel_delay * u32::from(is_overdue);
    let is_too_short = |time| grant.silence_start_time - time < min_duration;
    let start_time = grant.earliest_version_time.max(grant.request_start_time);
    match grant.presenter_state {
        PresenterState::Requesting { .. }
            if start_time.is_some_and(is_too_short) && is_silent(now, grant) =>
        {
            PresenterState::Idle
        }
        state => state,
    }
}

/// Returns whether no other holder has or requests the role, even after a reception gap.
fn are_other_holders_idle(
    now: &Timer,
    own_slot: Slot,
    channel: &Channel,
    is_overdue: bool,
) -> bool {
    channel
        .list_other_slots(own_slot)
        .all(|record| record.is_certain(now))
        && list_other_holders(now, own_slot, channel).all(|other| {
            get_effective_state(now, other, is_overdue) == PresenterState::Idle
                && has_announced_since_gap(other, channel)
        })
}
