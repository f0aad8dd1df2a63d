//! The start and the end of a seminar.
//!
//! Only a user's command removes entries. A timer, or a presenter's word of one, hides them until
//! the seminar turns out to have continued.

use std::sync::Arc;

use lectern_types::SeminarStatus;
use lectern_wire::state::{Directives, ExpiredSeminar, SeminarLineage, SeminarTag};

use super::{Seminar, StaleEnd};
use crate::expiry::Expiry;
use crate::identity::Succession;
use crate::undo::UndoHistory;

impl Seminar {
    pub(crate) fn build_status(&self) -> SeminarStatus {
        let merged_ids = &self.identity.merged_ids;
        SeminarStatus {
            end_count: self.end_count,
            is_over: self.is_over,
            is_closed: self.is_closed(),
            id: self.identity.get_id(),
            merged_ids: std::array::from_fn(|index| merged_ids.get(index).copied()),
            ended_id: self.identity.ended_id,
        }
    }

    /// Returns whether the seminar is shown as ended.
    pub(super) fn is_closed(&self) -> bool {
        self.is_over && self.identity.current.is_some()
    }

    pub(crate) fn is_running(&self) -> bool {
        !self.is_over && self.identity.current.is_some()
    }

    pub(crate) fn handle_expiry(&mut self, expiry: Expiry) {
        let was_over = self.is_over || expiry == Expiry::EndedAndTimedOut;
        if self.is_running() {
            self.hide_seminar();
        }
        if expiry != Expiry::SeminarEnded {
            self.questions.forget_closed_questions();
            self.polls.retire_poll();
            _ = self.title.take_text();
            (self.identity).handle_timeout(was_over, std::mem::take(&mut self.is_ended));
        }
    }

    /// Removes every entry, because the presenter announces its user's command.
    pub(super) fn end_seminar(&mut self) {
        self.questions.dismiss_all_questions();
        self.replies.remove_all_replies();
        self.polls.remove_poll();
        if !self.is_ended {
            self.title.record_end(self.identity.iter_ids());
        }
        self.undo_history = UndoHistory::default();
        self.chair.directives.is_slot_reserved = false;
        (self.is_ended, self.identity.ended_id) = (true, self.identity.get_id());
        self.set_over();
    }

    /// Follows an end that may be long past. A question that waits for a presenter may be from after it.
    pub(crate) fn apply_missed_end(&mut self) {
        let waiting_questions = self.questions.take_waiting_questions();
        self.end_seminar();
        (self.questions.stored.own_questions).extend(waiting_questions);
    }

    /// Starts a seminar unless one is running, or this station is to go on announcing its end.
    pub(super) fn update_own_identity(&mut self) {
        let unix_time_s = self.polls.unix_time_s;
        let is_role_new = !std::mem::replace(&mut self.is_presenting, true);
        let is_seminar_new =
            self.identity.current.is_none() || self.is_over && !self.chair.directives.is_ended;
        if is_seminar_new {
            self.identity.current = Some(self.identity.build_successor(self.is_ended));
            self.identity.started_id = self.identity.get_id();
            self.start_seminar();
        }
        if is_seminar_new || is_role_new && !self.chair.directives.is_ended {
            self.identity.raise_rank(unix_time_s);
        }
        (
            self.identity.has_idle_gap,
            self.identity.unverified_deadline_s,
        ) = (false, None);
        if let Some((tag, _)) = self.identity.current
            && tag.continued_id.is_none()
            && let Some(&id) = self.identity.merged_ids.last()
        {
            self.identity.announce_continuation(id);
        }
    }

    /// Continues the seminar that a station was in when this one appeared. Only the presenter calls this.
    pub(crate) fn apply_tag(&mut self, tag: SeminarTag) {
        let Some(id) = tag.continued_id else {
            return;
        };
        if !self.is_running() || self.identity.get_id() != Some(tag.id) {
            return;
        }
        let is_expired = self.expired.ids.contains(&id);
        if is_expired {
            self.reopen_expired_seminar();
        }
        if is_expired || self.identity.merged_ids.is_empty() {
            self.identity.merge_ids([id]);
            self.identity.announce_continuation(id);
        }
    }

    /// Returns the end that `directives` announce, if it preceded the running seminar.
    pub(super) fn find_stale_end(&self, directives: &Directives) -> Option<StaleEnd> {
        let is_stale = directives.is_ended
            && self.is_running()
            && (directives.seminar.zip(directives.lineage))
                .is_some_and(|(tag, lineage)| self.identity.is_later_than(tag.id, lineage.rank));
        is_stale.then_some(match directives.is_end_repeated {
            true => StaleEnd::Repeated,
            false => StaleEnd::Original,
        })
    }

    pub(super) fn is_announced(&self, tag: SeminarTag) -> bool {
        (self.identity.iter_ids()).any(|id| id == tag.id || Some(id) == tag.continued_id)
    }

    /// Follows the seminar of the presenter, whose directives have been adopted.
    pub(super) fn follow_announced_identity(&mut self) {
        self.has_heard_presenter = true;
        if let Some(identity) = self.directives.seminar.zip(self.directives.lineage) {
            // The end of another seminar removes nothing of the own one.
            if self.directives.is_ended && self.is_running() && !self.is_announced(identity.0) {
                self.hide_seminar();
            }
            self.follow_identity(identity);
        }
        // The presenter missed the end.
        if self.is_ended && !self.directives.is_ended {
            self.polls.retire_poll();
            self.start_seminar();
        }
    }

    /// Makes a presenter's seminar the own one.
    pub(super) fn follow_identity(&mut self, identity: (SeminarTag, SeminarLineage)) {
        let (tag, lineage) = identity;
        let is_announced = |id| id == tag.id || Some(id) == tag.continued_id;
        if self.is_running() && !self.is_announced(tag) {
            match self.identity.find_succession(lineage) {
                Succession::Continued => {}
                Succession::Expired => self.hide_seminar(),
                // An item of the next seminar may have preceded its summary, so no removal is recorded.
                Succession::Ended => {
                    self.polls.remove_poll();
                    self.hide_seminar();
                }
            }
        }
        let was_running = self.is_running();
        let earlier_ids = Vec::from_iter(self.identity.iter_ids());
        let is_id_new = self.identity.get_id() != Some(tag.id);
        let own_rank = self.identity.get_highest_rank();
        self.identity.continued_rank = own_rank.filter(|&rank| was_running && rank > lineage.rank);
        (self.identity.current, self.identity.unverified_deadline_s) = (Some(identity), None);
        if was_running {
            self.identity.merged_ids.clear();
            self.identity.merge_ids(earlier_ids);
        } else if is_id_new || !self.is_ended {
            self.polls.retire_poll();
            self.start_seminar();
        }
        self.identity.merge_ids(tag.continued_id);
        let ended_id = (lineage.predecessor)
            .filter(|predecessor| predecessor.is_ended)
            .map(|predecessor| predecessor.id)
            .filter(|&id| !self.identity.includes_id(id));
        if !self.is_ended {
            self.identity.ended_id =
                (ended_id.or(self.identity.ended_id)).filter(|&id| !self.identity.includes_id(id));
        }
        // A presenter that missed an end can have continued that seminar under the same ID.
        let is_earlier_end = self.directives.is_end_repeated && own_rank > Some(lineage.rank);
        if self.is_running()
            && !is_earlier_end
            && self.expired.ids.iter().copied().any(is_announced)
        {
            self.reopen_expired_seminar();
        } else if ended_id.is_some() && self.expired.ids.last().copied() == ended_id {
            self.questions.discard_expired_questions();
            (self.expired, self.polls.expired_id) = Default::default();
        }
    }

    /// Reopens the expired seminar if the presenter lists one of its entries.
    pub(super) fn follow_returned_entries(&mut self) {
        // A question that waited for a presenter may have reached the previous seminar too.
        let is_predecessor = self.identity.current.is_some_and(|(tag, lineage)| {
            tag.continued_id.is_none()
                && lineage
                    .predecessor
                    .is_some_and(|other| self.expired.ids.contains(&other.id))
        });
        if self.is_running()
            && !is_predecessor
            && (self.questions.lists_expired_question() || self.polls.shows_expired_poll())
        {
            let id = self.expired.ids.last().copied();
            self.reopen_expired_seminar();
            if let Some(id) = id.filter(|_| self.is_presenting) {
                self.identity.announce_continuation(id);
            }
        }
    }

    pub(super) fn hide_seminar(&mut self) {
        self.expired = ExpiredSeminar {
            ids: self.identity.iter_ids().collect(),
            replies: self.replies.take_replies(),
            title: self.title.take_text(),
            is_slot_reserved: std::mem::take(&mut self.chair.directives.is_slot_reserved),
        };
        self.questions.expire_questions();
        self.polls.expired_id = self.polls.retire_poll();
        self.set_over();
    }

    pub(super) fn reopen_expired_seminar(&mut self) {
        let expired = std::mem::take(&mut self.expired);
        self.identity.merge_ids(expired.ids);
        self.replies.restore_replies(&expired.replies);
        self.restore_title(expired.title);
        self.chair.directives.is_slot_reserved |= expired.is_slot_reserved;
        self.questions.reopen_expired_questions();
        self.polls.reopen_expired_poll();
    }

    pub(super) fn restore_title(&mut self, title: Arc<str>) {
        if !self.title.is_known() && !self.title.is_new {
            self.title.is_cleared &= title.is_empty();
            self.title.text = title;
        }
    }

    /// Leaves the previous seminar behind, once the identity is that of the next one.
    fn start_seminar(&mut self) {
        if self.is_over {
            _ = self.title.take_text();
        }
        (self.is_over, self.is_ended) = (false, false);
        let id = self.identity.get_id();
        self.identity.merged_ids.clear();
        self.identity
            .ended_id
            .take_if(|ended_id| Some(*ended_id) == id);
    }

    fn set_over(&mut self) {
        self.end_count += u32::from(!std::mem::replace(&mut self.is_over, true));
        self.has_seen_end |= self.queue_author.is_some();
    }
}
