//! What continues when a station resumes its grant, or returns after it lost the presenter role.

use std::sync::Arc;

use lectern_types::{GrantId, LocalTime};
use lectern_wire::state::Item;
use serde::{Deserialize, Serialize};

use super::SoftState;
use crate::expiry::PRESENTER_TIMEOUT;

/// The values that must not go back within one grant, whichever disk the next process finds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StateCheckpoint {
    max_item_version: u32,
    title: Arc<str>,
    end_count: u8,
    /// The own grant, if it announces the end of the seminar.
    ended_grant: Option<GrantId>,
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
        let chair = &self.seminar.chair;
        StateCheckpoint {
            max_item_version: self.announcer.carousel.get_max_version(),
            title: self.title.clone(),
            end_count: chair.end_count,
            ended_grant: (self.floor.floor_status.grant()).filter(|_| chair.directives.is_ended),
        }
    }

    /// Makes empty state continue from the checkpoint of an earlier process.
    pub fn restore_checkpoint(&mut self, checkpoint: StateCheckpoint) {
        (self.announcer.carousel).skip_versions(checkpoint.max_item_version);
        self.seminar.chair.end_count = checkpoint.end_count;
        self.title = checkpoint.title;
        self.ended_grant = checkpoint.ended_grant;
    }

    /// Restores the focus areas and the end, if the station presents under the grant that had them.
    pub(super) fn resume_interrupted_role(&mut self, now: LocalTime) {
        let Some(grant) = self.floor.floor_status.grant() else {
            return;
        };
        self.seminar.chair.directives.is_ended |= self.ended_grant.take() == Some(grant);
        if let Some(role) = self.interrupted_role.take()
            && role.nonce == grant.nonce
            && let Ok(items) = <[Item; 2]>::try_from(role.focus_items)
        {
            self.announcer.set_items(now, items);
        }
    }

    /// Records an interruption if the presenter is about to lose its grant, and then holds `next_grant`.
    pub(super) fn detect_interruption(&mut self, now: LocalTime, next_grant: Option<GrantId>) {
        if let Some(grant) = self.floor.floor_status.grant()
            && self.is_presenter()
            && next_grant != Some(grant)
            && !self.seminar.is_ended
        {
            self.interrupted_role = Some(InterruptedRole {
                nonce: grant.nonce,
                focus_items: Vec::new(),
                deadline: now + PRESENTER_TIMEOUT,
            });
        }
    }

    /// Ends the precedence of a former presenter, because its user has released a slot.
    pub fn forget_interrupted_role(&mut self, now: LocalTime) {
        if self.interrupted_role.take().is_some() {
            self.update_derived_state(now);
        }
    }
}
