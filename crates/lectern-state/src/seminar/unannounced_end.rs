//! The end of a seminar, as far as it shows in the items of a presenter of release 0.4.0, which names none.

use lectern_types::{PollId, PollPhase, QuestionId, SeminarId};
use lectern_wire::state::{ExpiredSeminar, Item, ItemKind, MAX_REPLY_COUNT};

use super::Seminar;
use crate::collector::Announcement;
use crate::questions::list_ids;

/// What a station had when such a presenter appeared.
#[derive(Debug)]
pub(super) struct InheritedEntries {
    /// The ID that it derived from that presenter's grant.
    seminar_id: SeminarId,
    question_ids: Vec<QuestionId>,
    reply_ids: Vec<QuestionId>,
    poll_id: Option<PollId>,
}

impl InheritedEntries {
    /// Returns whether the presenter has heard these entries, and dropped all of them. Only an end drops a reply.
    fn are_dropped(&self, announcement: &Announcement) -> bool {
        let Some(Item::Queue(queue)) = announcement.get_item(ItemKind::Queue) else {
            return false;
        };
        let is_dismissed = |id| queue.dismissed_ids.contains(id);
        let is_kept = |item: &Item| match item {
            Item::Replies(replies) => {
                replies.len() == MAX_REPLY_COUNT
                    || (replies.iter()).any(|reply| self.reply_ids.contains(&reply.question.id))
            }
            Item::Poll(Some(poll)) => {
                Some(poll.id) == self.poll_id && poll.phase != PollPhase::Removed
            }
            _ => false,
        };
        self.reply_ids.iter().any(is_dismissed)
            && self.question_ids.iter().all(is_dismissed)
            && !announcement.items.iter().flatten().any(is_kept)
    }
}

impl Seminar {
    pub(super) fn list_inherited_entries(&self, seminar_id: SeminarId) -> InheritedEntries {
        // A presenter that has missed a reply can have its question's dismissal from a campus.
        let orphan_ids = self.replies.list_orphan_ids();
        let reply_ids = self.replies.replies.iter().map(|reply| reply.question.id);
        InheritedEntries {
            seminar_id,
            question_ids: list_ids(&self.questions.queue().questions),
            reply_ids: reply_ids.filter(|id| !orphan_ids.contains(id)).collect(),
            poll_id: self.polls.get_shown_poll().map(|poll| poll.id),
        }
    }

    /// Hides the replies and the title of a seminar whose other entries the presenter removes by itself.
    pub(super) fn follow_unannounced_end(&mut self, announcement: &Announcement) {
        let is_complete = [ItemKind::Queue, ItemKind::Poll, ItemKind::Replies]
            .into_iter()
            .all(|kind| !announcement.is_item_pending(kind));
        if let Some(entries) = self.inherited_entries.take_if(|_| is_complete)
            && self.is_running()
            && self.identity.is_rank_assumed
            && entries.are_dropped(announcement)
            && let Some((tag, _)) = &mut self.identity.current
            && tag.id == entries.seminar_id
        {
            (tag.continued_id, self.polls.expired_id) = (None, None);
            self.questions.discard_expired_questions();
            self.expired = ExpiredSeminar {
                ids: std::mem::take(&mut self.identity.merged_ids),
                replies: self.replies.take_replies(),
                title: self.title.take_text(),
                is_slot_reserved: false,
            };
        }
    }
}
