//! Who truly held each slot and the presenter role, and when.

use std::fmt;

use lectern_trace::{CommandSummary, Micros, SECOND};
use lectern_types::{FloorView, Holder, Slot, SlotState};

use super::{Grant, GrantIndex, Process};
use crate::terms::{CONVERGENCE_LIMIT, EXPIRY_LIMIT, LEASE_DURATION, find_agreement_excuses};
use crate::time_set::{FOREVER, Span, TimeSet};

/// The time without pauses after a hand-over command within which the end of the role is its effect.
const HAND_OVER_WINDOW: Micros = 10 * SECOND;

/// Something that one station holds at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Slot(Slot),
    Presenter,
}

impl Role {
    pub fn iter_all() -> impl Iterator<Item = Self> {
        Slot::ALL
            .into_iter()
            .map(Self::Slot)
            .chain([Self::Presenter])
    }

    /// Returns the holder that `view` names.
    pub fn get_holder(self, view: &FloorView) -> Option<&Holder> {
        match self {
            Self::Slot(slot) => match &view.slots[slot.index()] {
                SlotState::Held(holder) => Some(holder),
                SlotState::Free | SlotState::Unknown => None,
            },
            Self::Presenter => view.presenter.as_ref(),
        }
    }

    /// Returns whether `view` makes no statement. An absent presenter is no statement.
    pub fn is_unknown(self, view: &FloorView) -> bool {
        match self {
            Self::Slot(slot) => view.slots[slot.index()] == SlotState::Unknown,
            Self::Presenter => view.presenter.is_none(),
        }
    }

    /// Returns what `view` says, for a violation message.
    pub fn describe_view(self, view: &FloorView) -> String {
        match self.get_holder(view) {
            Some(holder) => format!("{:?} (grant {})", holder.name, holder.grant),
            None if self == Self::Presenter => "nobody".to_owned(),
            None if self.is_unknown(view) => "unknown".to_owned(),
            None => "free".to_owned(),
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Slot(slot) => write!(formatter, "slot {slot}"),
            Self::Presenter => formatter.write_str("the presenter role"),
        }
    }
}

/// The time for which a holder reported a role, limited by its user's release.
#[derive(Clone, Debug)]
pub struct Holding {
    pub span: Span,
    /// When the user submitted the command that ended it.
    pub release_time: Option<Micros>,
}

impl Holding {
    pub fn new(role: Role, reported: Span, process: &Process) -> Self {
        let first_index = process
            .commands
            .partition_point(|entry| entry.response_time < reported.start);
        let mut commands = process.commands[first_index..]
            .iter()
            .take_while(|entry| entry.submit_time <= reported.end);
        let release = commands.find_map(|entry| match (entry.command, role) {
            (CommandSummary::ReleaseFloor, _)
            | (CommandSummary::ReleasePresenter, Role::Presenter) => {
                Some((entry.submit_time, entry.response_time))
            }
            (CommandSummary::HandOverPresenter(_), Role::Presenter) => {
                let running = process
                    .pauses
                    .complement_within(&(entry.submit_time..reported.end));
                (running.get_duration() <= HAND_OVER_WINDOW)
                    .then_some((entry.submit_time, reported.end))
            }
            _ => None,
        });
        // A slot that was won without a floor request carries a question, and is released with it.
        let is_question_slot = role != Role::Presenter
            && reported.end < process.lifetime.end
            && !process.find_floor_request_times().overlaps(&reported);
        let (release_time, end) = release
            .or(is_question_slot.then_some((reported.end, reported.end)))
            .unzip();
        Self {
            span: reported.start..reported.end.min(end.unwrap_or(FOREVER)),
            release_time,
        }
    }
}

/// One holder's time in one role.
#[derive(Debug)]
pub struct Tenure {
    pub role: Role,
    pub grant: GrantIndex,
    pub holding: Holding,
    /// The instants at which it is the true holder. A span starts with a transmission and ends
    /// with the holding or with 5 s of silence.
    pub leases: TimeSet,
    /// The instants at which the role is not free.
    pub occupied: TimeSet,
    /// The instants at which a station may name the holder.
    pub nameable: TimeSet,
}

impl Tenure {
    pub fn new(role: Role, grant_index: GrantIndex, grant: &Grant, holding: Holding) -> Self {
        let held = &holding.span;
        let occupied = grant
            .activity
            .find_silences(LEASE_DURATION)
            .complement_within(held);
        let leases = TimeSet::from_iter(occupied.iter().filter_map(|span| {
            let transmission = grant.activity.transmitting.find_overlapping(&span).next()?;
            Some(transmission.start.max(span.start)..span.end)
        }));
        // The end of a holding whose lease has expired is no change of holder, but it takes as long to spread.
        let earliest_end = held.end
            + if leases.contains(held.end - 1) {
                0
            } else {
                CONVERGENCE_LIMIT
            };
        // An outage of the holder restarts the timer until the bus broadcasts the change.
        let broadcast_time = grant.activity.find_end_broadcast_time(role, held);
        let unannounced = held.end..broadcast_time.unwrap_or(FOREVER);
        let recovery = find_agreement_excuses(&grant.outages.clip(&unannounced));
        let end = recovery
            .find_span(held.end + CONVERGENCE_LIMIT)
            .map_or(earliest_end, |span| span.end);
        let nameable = grant
            .activity
            .find_silences(EXPIRY_LIMIT)
            .complement_within(&(held.start..end));
        Self {
            role,
            grant: grant_index,
            leases,
            holding,
            occupied,
            nameable,
        }
    }
}
