//! What continues when a station resumes its grant, or returns after it lost the presenter role.

use std::sync::Arc;
use std::time::Duration;

use lectern_types::{GrantId, LocalTime, PollId, QuestionId};
use lectern_wire::state::{Item, ItemKind, SeminarLineage, SeminarTag, TitleOrder};
use serde::{Deserialize, Serialize};

use super::SoftState;
use super::focus::hash_focus_items;
use crate::chair::Countdowns;
use crate::expiry::{ExpiryTimers, PRESENTER_TIMEOUT};

/// The values that must not go back within one grant, whichever disk the next process finds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StateCheckpoint {
    max_item_version: u32,
    role: Option<RoleCheckpoint>,
    /// The own grant, if the last presenter's user has given up the role.
    vacancy_grant: Option<GrantId>,
}

/// What the presenter announces under `grant`, and a disk may lack.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct RoleCheckpoint {
    grant: GrantId,
    identity: (SeminarTag, SeminarLineage),
    title: Arc<str>,
    title_order: Option<TitleOrder>,
    is_title_new: bool,
    focus_hash: Option<u64>,
    is_ended: bool,
    called_id: Option<QuestionId>,
    countdowns: Countdowns,
    /// The poll that it opened in this role.
    opened_poll_id: Option<PollId>,
    /// Whether the next process has presented with it.
    is_applied: bool,
}

/// A presenter role that ended without its user's decision.
#[derive(Debug)]
pub(super) struct InterruptedRole {
    /// The nonce of the grant under which the station presented.
    pub nonce: u64,
    /// The focus areas, which hold again if that grant is resumed.
    pub focus_items: Vec<Item>,
    /// The time until which the station's floor request has precedence.
    pub deadline: LocalTime,
}

impl SoftState {
    /// Returns the checkpoint after every state packet so far.
    pub fn build_checkpoint(&self) -> StateCheckpoint {
        StateCheckpoint {
            max_item_version: self.announcer.carousel.get_max_version(),
            role: self.build_role_checkpoint(),
            vacancy_grant: (self.floor.floor_status.grant())
                .filter(|_| self.expiry_timers.is_role_released),
        }
    }

    fn build_role_checkpoint(&self) -> Option<RoleCheckpoint> {
        // A seminar that is not stored yet has not been announced.
        let announced = &self.announcer.announcement().summary.directives;
        let chair = &self.seminar.chair;
        Some(RoleCheckpoint {
            grant: self.floor.floor_status.grant()?,
            identity: announced.seminar.zip(announced.lineage)?,
            title: self.seminar.title.text.clone(),
            title_order: self.seminar.title.get_order(),
            is_title_new: self.seminar.title.is_new,
            focus_hash: self.focus_hash,
            is_ended: chair.directives.is_ended,
            called_id: chair.directives.called_id,
            countdowns: chair.countdowns,
            opened_poll_id: self.seminar.polls.get_opened_id(),
            is_applied: false,
        })
    }

    /// Makes empty state continue from the checkpoint of an earlier process.
    pub fn restore_checkpoint(&mut self, checkpoint: StateCheckpoint) {
        (self.announcer.carousel).skip_versions(checkpoint.max_item_version);
        if let Some(role) = &checkpoint.role {
            self.seminar.identity.current = Some(role.identity);
            self.seminar.title.text = role.title.clone();
            self.seminar.title.rank = role.title_order.map_or(0, |order| order.rank);
            let order = role.title_order.filter(|_| role.title.is_empty());
            self.seminar.title.is_deleted = order.is_some_and(|order| !order.is_cleared);
            self.seminar.title.is_cleared = order.is_some_and(|order| order.is_cleared);
            self.expiry_timers =
                ExpiryTimers::from_vacancy(self.last_presenter_time, None, Duration::ZERO);
        }
        (self.resumed_role, self.vacancy_grant) = (checkpoint.role, checkpoint.vacancy_grant);
    }

    /// Restores the end and, if the station presents under the grant that had them, the other
    /// decisions and the focus areas.
    pub(super) fn resume_interrupted_role(&mut self, now: LocalTime) {
        let (interrupted_role, chair) = (self.interrupted_role.take(), &mut self.seminar.chair);
        let grant = self.floor.floor_status.grant();
        if let Some(role) = interrupted_role
            .as_ref()
            .filter(|_| self.seminar.is_ended && !chair.directives.is_ended)
        {
            chair.directives.is_ended = true;
            chair.directives.is_end_repeated = grant.is_none_or(|grant| grant.nonce != role.nonce);
        }
        self.resumed_role.take_if(|role| Some(role.grant) != grant);
        let Some(role) = &mut self.resumed_role else {
            return;
        };
        if !std::mem::replace(&mut role.is_applied, true) {
            chair.directives.is_ended |= role.is_ended;
            (chair.directives.called_id, chair.countdowns) = (role.called_id, role.countdowns);
            self.seminar.title.is_new |= role.is_title_new;
            self.seminar.polls.resume_opened_poll(role.opened_poll_id);
        }
        // The disk may be read later. An old one has other focus areas than the grant announced last.
        if let Some(InterruptedRole { focus_items, .. }) = interrupted_role
            && let Ok(items) = <[Item; 2]>::try_from(focus_items)
            && role.focus_hash == Some(hash_focus_items(&items))
            && self
                .announcer
                .announcement()
                .get_item(ItemKind::Rectangles)
                .is_none()
        {
            self.announce_focus(now, items);
        }
    }

    /// Records an interruption if the presenter is about to lose its grant, and then holds `next_grant`.
    pub(super) fn detect_interruption(&mut self, now: LocalTime, next_grant: Option<GrantId>) {
        if let Some(grant) = self.floor.floor_status.grant()
            && self.is_presenter()
            && next_grant != Some(grant)
        {
            self.interrupted_role = Some(InterruptedRole {
                nonce: grant.nonce,
                focus_items: Vec::new(),
                deadline: now + PRESENTER_TIMEOUT,
            });
        }
    }

    /// Ends a former presenter's role at the release of its floor request, if a user released that
    /// (`is_attended`) or the seminar has ended.
    pub fn forget_interrupted_role(&mut self, now: LocalTime, is_attended: bool) {
        if (is_attended || self.seminar.is_ended) && self.interrupted_role.take().is_some() {
            self.update_derived_state(now);
        }
    }
}
