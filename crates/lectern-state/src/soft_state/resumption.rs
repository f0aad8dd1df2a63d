//! What continues when a station resumes its grant, or returns after it lost the presenter role.

use std::sync::Arc;

use lectern_types::{GrantId, LocalTime, PollId, QuestionId, SeminarId};
use lectern_wire::state::{Item, ItemKind, Lifecycle, Register, SeminarPoint, SeminarState};
use serde::{Deserialize, Serialize};

use super::SoftState;
use super::focus::hash_focus_items;
use super::presenting::ExclusiveWrite;
use crate::chair::Countdowns;
use crate::seminar::{Activity, PRESENTER_TIMEOUT, SeminarClock};

/// The values that must not go back within one grant, whichever disk the next process finds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StateCheckpoint {
    max_item_version: u32,
    seminar: Option<SeminarCheckpoint>,
    role: Option<RoleCheckpoint>,
    own_end: Option<(GrantId, SeminarPoint)>,
    released_role_grant: Option<GrantId>,
}

/// The seminar in which the station speaks under `grant`.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct SeminarCheckpoint {
    grant: GrantId,
    id: SeminarId,
    clock: SeminarClock,
    lifecycle: Lifecycle,
    title: Option<Register<Arc<str>>>,
    activity: Activity,
}

/// What the presenter announces under `grant`, and a disk may lack.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct RoleCheckpoint {
    grant: GrantId,
    ended_id: Option<SeminarId>,
    exclusive_title: Option<ExclusiveWrite<Register<Arc<str>>>>,
    exclusive_poll: Option<ExclusiveWrite<PollId>>,
    focus_hash: Option<u64>,
    called_id: Option<QuestionId>,
    countdowns: Countdowns,
    /// Whether the next process has presented with it.
    is_applied: bool,
}

/// A presenter role that ended without its user's decision.
#[derive(Debug)]
pub(super) struct InterruptedRole {
    /// The nonce of the grant under which the station presented.
    pub nonce: u64,
    /// The seminar whose end it announced.
    pub ended_id: Option<SeminarId>,
    pub time: LocalTime,
    /// The focus areas, which hold again if that grant is resumed.
    pub focus_items: Vec<Item>,
}

impl InterruptedRole {
    /// Returns the time until which the station's floor request has precedence.
    pub(super) fn get_deadline(&self) -> LocalTime {
        self.time + PRESENTER_TIMEOUT
    }
}

impl SoftState {
    /// Returns the checkpoint after every state packet so far.
    pub fn build_checkpoint(&self) -> StateCheckpoint {
        let grant = self.get_own_grant();
        let seminar = self
            .get_spoken_id()
            .and_then(|id| self.seminars.find_seminar(id));
        StateCheckpoint {
            max_item_version: self.announcer.carousel.get_max_version(),
            seminar: seminar
                .zip(grant)
                .map(|(seminar, grant)| SeminarCheckpoint {
                    grant,
                    id: seminar.id,
                    clock: seminar.clock,
                    lifecycle: seminar.state.lifecycle,
                    title: seminar.state.title.clone(),
                    activity: seminar.activity,
                }),
            role: (self.role.as_ref().zip(grant)).map(|(role, grant)| RoleCheckpoint {
                grant,
                ended_id: self.current_id.filter(|_| role.has_ended),
                exclusive_title: role.exclusive_title.clone(),
                exclusive_poll: role.exclusive_poll,
                focus_hash: self.focus_hash,
                called_id: self.chair.directives.called_id,
                countdowns: self.chair.countdowns,
                is_applied: false,
            }),
            own_end: self.own_end,
            released_role_grant: self.released_role_grant,
        }
    }

    /// Makes empty state continue from the checkpoint of an earlier process.
    pub fn restore_checkpoint(&mut self, checkpoint: StateCheckpoint) {
        (self.announcer.carousel).skip_versions(checkpoint.max_item_version);
        if let Some(saved) = checkpoint.seminar {
            let time = saved.activity.speaker_time;
            let seminar = self.seminars.insert_seminar(saved.id, time);
            (seminar.clock, seminar.activity) = (saved.clock, saved.activity);
            let part = SeminarState {
                lifecycle: saved.lifecycle,
                title: saved.title,
                ..Default::default()
            };
            seminar.merge_part(time, &part);
            self.spoken_seminar = Some((saved.grant, saved.id));
        }
        (self.resumed_role, self.own_end) = (checkpoint.role, checkpoint.own_end);
        self.released_role_grant = checkpoint.released_role_grant;
    }

    /// Returns the end of the seminar that the user ended under the own `grant`, which its release must state.
    pub fn find_own_end(&self, grant: GrantId) -> Option<SeminarPoint> {
        (self.own_end.filter(|(own_grant, _)| *own_grant == grant)).map(|(_, end)| end)
    }

    /// Ends a former presenter's role at the release of its floor request, if a user released that
    /// (`is_attended`) or it had ended its seminar.
    pub fn forget_interrupted_role(&mut self, now: LocalTime, is_attended: bool) {
        self.choice = None;
        self.is_stored_role_outdated |= is_attended;
        if (self
            .interrupted_role
            .take_if(|role| is_attended || role.ended_id.is_some()))
        .is_some()
        {
            self.update_derived_state(now);
        }
    }

    /// Returns the seminar whose end this station announced until it lost the role. It goes on with that.
    pub(super) fn find_interrupted_end(&self) -> Option<SeminarId> {
        let resumed_role = (self.resumed_role.as_ref())
            .filter(|role| Some(role.grant) == self.get_own_grant() && !role.is_applied);
        resumed_role.map_or(
            self.interrupted_role
                .as_ref()
                .and_then(|role| role.ended_id),
            |role| role.ended_id,
        )
    }

    /// Restores the decisions and the focus areas, if the station presents under the grant that had them.
    pub(super) fn resume_interrupted_role(&mut self, now: LocalTime) {
        let (interrupted_role, grant) = (self.interrupted_role.take(), self.get_own_grant());
        self.resumed_role.take_if(|role| Some(role.grant) != grant);
        let (Some(resumed), Some(role)) = (&mut self.resumed_role, &mut self.role) else {
            return;
        };
        if !std::mem::replace(&mut resumed.is_applied, true) {
            (self.chair.directives.called_id, self.chair.countdowns) =
                (resumed.called_id, resumed.countdowns);
            role.exclusive_title = role
                .exclusive_title
                .take()
                .or(resumed.exclusive_title.take());
            role.exclusive_poll = resumed.exclusive_poll;
        }
        // The disk may be read later. An old one has other focus areas than the grant announced last.
        if let Some(InterruptedRole { focus_items, .. }) = interrupted_role
            && let Ok(items) = <[Item; 2]>::try_from(focus_items)
            && resumed.focus_hash == Some(hash_focus_items(&items))
            && (self.announcer.announcement().get_item(ItemKind::Rectangles)).is_none()
        {
            self.announce_focus(now, items);
        }
    }

    /// Records an interruption if the presenter is about to lose its grant, and then holds `next_grant`.
    pub(super) fn detect_interruption(&mut self, now: LocalTime, next_grant: Option<GrantId>) {
        if let Some((role, grant)) = self.role.as_ref().zip(self.get_own_grant())
            && next_grant != Some(grant)
        {
            self.interrupted_role = Some(InterruptedRole {
                nonce: grant.nonce,
                ended_id: self.current_id.filter(|_| role.has_ended),
                time: now,
                focus_items: Vec::new(),
            });
        }
    }
}
