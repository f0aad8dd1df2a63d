//! The slots and the presenter role, and the grants that won them.

use std::fmt;

use lectern_trace::{CommandSummary, Micros, SECOND};
use lectern_types::{FloorView, Holder, Slot, SlotState};

use super::{Grant, GrantIndex, Process};
use crate::terms::LEASE_DURATION;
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

    /// Returns whether `view` shows the role as a free slot.
    pub fn is_free(self, view: &FloorView) -> bool {
        matches!(self, Self::Slot(slot) if view.slots[slot.index()] == SlotState::Free)
    }

    /// Returns what `view` says, for a violation message.
    pub fn describe_view(self, view: &FloorView) -> String {
        match self.get_holder(view) {
            Some(holder) => format!(
                "{:?} (grant {}, silence_ms {})",
                holder.name,
                holder.grant,
                view.silence_ms[holder.grant.slot.index()]
            ),
            None if self == Self::Presenter => "nobody".to_owned(),
            None if self.is_free(view) => "free".to_owned(),
            None => "unknown".to_owned(),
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
pub struct GrantPeriod {
    pub span: Span,
    /// When the user submitted the command that ended it.
    pub release_time: Option<Micros>,
}

impl GrantPeriod {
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
        // A grant that serves only files or repair releases itself.
        let is_file_only = role != Role::Presenter
            && process.has_sent_file_or_repair(reported.end)
            && reported.end < process.lifetime.end
            && process
                .build_floor_requests()
                .get_value(reported.end)
                .is_none();
        let own_release = is_file_only.then_some((reported.end, reported.end));
        let (release_time, end) = release.or(own_release).unzip();
        Self {
            span: reported.start..reported.end.min(end.unwrap_or(FOREVER)),
            release_time,
        }
    }
}

/// One win of one role.
#[derive(Debug)]
pub struct RoleGrant {
    pub role: Role,
    pub grant: GrantIndex,
    pub period: GrantPeriod,
    /// The instants at which the winner has neither given up the role nor been silent for the last
    /// 5 s. A presenter must also be the holder of its slot.
    pub eligible: TimeSet,
    /// The instants of `eligible` at which it is the holder.
    pub leases: TimeSet,
    /// The times at which another station's win or resumed media ended a lease.
    pub preemption_times: Vec<Micros>,
}

impl RoleGrant {
    /// [`super::election::elect_holders`] fills in the leases.
    pub fn new(role: Role, grant_index: GrantIndex, grant: &Grant, period: GrantPeriod) -> Self {
        let expiries = grant.traffic.find_silences(LEASE_DURATION);
        Self {
            role,
            grant: grant_index,
            eligible: expiries.complement_within(&period.span),
            period,
            leases: TimeSet::default(),
            preemption_times: Vec::new(),
        }
    }
}
