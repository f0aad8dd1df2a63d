//! What continues when a station resumes its grant, or returns after it lost the presenter role.

use std::sync::Arc;

use lectern_types::{GrantId, LocalTime};
use lectern_wire::state::{Item, SeminarLineage, SeminarTag};
use serde::{Deserialize, Serialize};

use super::SoftState;
use super::description::get_description;
use super::focus::hash_focus_items;
use crate::expiry::PRESENTER_TIMEOUT;
use crate::title::extract_title;

/// The values that must not go back within one grant, whichever disk the next process finds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StateCheckpoint {
    max_item_version: u32,
    /// The seminar and its title, while this station presents.
    seminar: Option<((SeminarTag, SeminarLineage), Arc<str>)>,
    /// The first line of the own description, if there is one.
    own_title: Option<Arc<str>>,
    focus_hash: Option<u64>,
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
        let (chair, title) = (&self.seminar.chair, &self.seminar.title);
        // A seminar that is not stored yet has not been announced.
        let directives = &self.announcer.announcement().summary.directives;
        let description = get_description(self.announcer.announcement());
        StateCheckpoint {
            max_item_version: self.announcer.carousel.get_max_version(),
            seminar: (directives.seminar.zip(directives.lineage))
                .map(|identity| (identity, title.text.clone())),
            own_title: (!description.is_empty()).then(|| extract_title(&description)),
            focus_hash: self.focus_hash,
            end_count: chair.end_count,
            ended_grant: (self.floor.floor_status.grant()).filter(|_| chair.directives.is_ended),
        }
    }

    /// Makes empty state continue from the checkpoint of an earlier process.
    pub fn restore_checkpoint(&mut self, checkpoint: StateCheckpoint) {
        (self.announcer.carousel).skip_versions(checkpoint.max_item_version);
        self.seminar.chair.end_count = checkpoint.end_count;
        if let Some((identity, title)) = checkpoint.seminar {
            (self.seminar.identity.current, self.seminar.title.text) = (Some(identity), title);
        }
        self.checkpoint_title = checkpoint.own_title;
        self.checkpoint_focus_hash = checkpoint.focus_hash;
        self.ended_grant = checkpoint.ended_grant;
    }

    /// Restores the end, and the focus areas if the station presents under the grant that had them.
    pub(super) fn resume_interrupted_role(&mut self, now: LocalTime) {
        let Some(grant) = self.floor.floor_status.grant() else {
            return;
        };
        self.seminar.chair.directives.is_ended |= self.ended_grant.take() == Some(grant)
            || self.interrupted_role.is_some() && self.seminar.is_ended;
        if let Some(role) = self.interrupted_role.take()
            && role.nonce == grant.nonce
            && let Ok(items) = <[Item; 2]>::try_from(role.focus_items)
            // An old disk has other focus areas than the grant announced last.
            && self.checkpoint_focus_hash == Some(hash_focus_items(&items))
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

    /// Ends the precedence of a former presenter, because its user has released a slot.
    pub fn forget_interrupted_role(&mut self, now: LocalTime) {
        if self.interrupted_role.take().is_some() {
            self.update_derived_state(now);
        }
    }
}
