//! The presenter's newest replies, which every station keeps and returns to a successor that lacks them.
//!
//! The presenter's list gives the order. A reply that it lacks keeps its position among its neighbors.

use std::sync::Arc;

use lectern_types::{QuestionId, Reply};
use lectern_wire::state::{Item, ItemKind, MAX_REPLY_COUNT, ReplyChanges};

use crate::collector::Announcement;
use crate::questions::append_ids;
use crate::submission::{MAX_LIST_BYTES, take_bytes};

/// The removals that a station remembers, so that a stale copy does not bring a reply back.
const MAX_REMOVED_COUNT: usize = 5 * MAX_REPLY_COUNT;
const MAX_EVICTED_COUNT: usize = 25 * MAX_REPLY_COUNT;

#[derive(Debug, Default)]
pub(crate) struct Replies {
    pub replies: Arc<[Reply]>,
    /// The questions whose replies a user removed by ending their seminar, oldest first.
    pub removed_ids: Vec<QuestionId>,
    /// The questions whose replies have left the list for newer ones, oldest first.
    pub evicted_ids: Vec<QuestionId>,
    /// The list of another station that presents, once it is known.
    announced_replies: Option<Arc<[Reply]>>,
    /// The questions whose replies the last known list lacked. It counts while `announced_replies` is `None`.
    pub last_orphan_ids: Vec<QuestionId>,
    /// The removals that this station announces as the presenter, because a station lacked them.
    announced_removed_ids: Vec<QuestionId>,
}

impl Replies {
    /// Adopts the replies of another station that presents, if they have arrived.
    pub(crate) fn follow_presenter(&mut self, announcement: &Announcement) {
        self.announced_removed_ids.clear();
        if let Some(Item::ReplyChanges(changes)) = announcement.get_item(ItemKind::ReplyChanges)
            && !changes.removed_ids.is_empty()
        {
            self.remove_replies(&changes.removed_ids);
        }
        let announced_replies = match announcement.get_item(ItemKind::Replies) {
            Some(Item::Replies(replies)) => Some(replies.clone()),
            _ if announcement.is_item_pending(ItemKind::Replies) => None,
            _ => Some(Arc::default()),
        };
        if self.announced_replies != announced_replies {
            self.last_orphan_ids = self.list_orphan_ids();
            self.announced_replies = announced_replies.clone();
            // A stale presenter's list starts with replies that are older than all of the own ones.
            let announced_replies = announced_replies.unwrap_or_default();
            let is_evicted = |reply: &&Reply| self.evicted_ids.contains(&reply.question.id);
            let evicted_count = announced_replies.iter().take_while(is_evicted).count();
            self.advance_list(self.merge_lists(&announced_replies[evicted_count..], &self.replies));
        }
    }

    pub(crate) fn start_presenting(&mut self) {
        (self.announced_replies, self.last_orphan_ids) = Default::default();
    }

    /// Adds replies from a disk or from an expired seminar.
    pub(crate) fn restore_replies(&mut self, earlier_replies: &[Reply]) {
        self.replies = self.merge_lists(&self.replies, earlier_replies);
    }

    /// Empties the list without recording a removal, and returns it.
    pub(crate) fn take_replies(&mut self) -> Arc<[Reply]> {
        (self.announced_replies, self.evicted_ids) = Default::default();
        std::mem::take(&mut self.replies)
    }

    /// Removes every reply, because a user has ended the seminar.
    pub(crate) fn remove_all_replies(&mut self) {
        let mut ids = std::mem::take(&mut self.evicted_ids);
        ids.extend(self.take_replies().iter().map(|reply| reply.question.id));
        self.remove_replies(&ids);
    }

    pub(crate) fn remove_replies(&mut self, ids: &[QuestionId]) {
        self.removed_ids = append_ids(&self.removed_ids, ids, MAX_REMOVED_COUNT);
        self.replies = self.merge_lists(&self.replies, &[]);
    }

    /// Appends `reply` in place of an earlier reply to the same question.
    pub(crate) fn append_reply(&mut self, reply: Reply) {
        let mut replies = self.replies.to_vec();
        replies.retain(|old| !old.question.id.is_same_question(reply.question.id));
        self.removed_ids.retain(|&id| id != reply.question.id);
        replies.push(reply);
        self.advance_list(self.merge_lists(&replies, &[]));
    }

    /// Merges a station's `changes`. Only the presenter calls this.
    pub(crate) fn apply_changes(&mut self, changes: &ReplyChanges) {
        self.remove_replies(&changes.removed_ids);
        let ids = changes.replies.iter().map(|reply| reply.question.id);
        let stale_ids = ids.filter(|id| self.removed_ids.contains(id));
        let stale_ids = Vec::from_iter(stale_ids.chain(changes.removed_ids.iter().copied()));
        self.announced_removed_ids =
            append_ids(&self.announced_removed_ids, &stale_ids, MAX_REPLY_COUNT);
        let index = match changes.next_id {
            Some(id) => (self.replies.iter()).position(|reply| reply.question.id == id),
            None => Some(self.replies.len()),
        };
        if let Some(index) = index {
            let replies = [&self.replies[..index], &changes.replies].concat();
            self.replies = self.merge_lists(&self.replies, &replies);
        }
    }

    /// Returns the number of replies and removals that the presenter lacks.
    pub(crate) fn count_orphans(&self) -> usize {
        let orphans = self.replies.iter().filter(|reply| self.is_orphan(reply));
        orphans.count() + self.iter_stale_ids().count()
    }

    /// Lists the removals that the presenter lacks, or else the replies that it lacks in runs, newest first.
    pub(crate) fn iter_changes(&self) -> impl Iterator<Item = ReplyChanges> {
        let removed_ids = self.announced_removed_ids.iter().copied();
        let removed_ids = Vec::from_iter(removed_ids.chain(self.iter_stale_ids()));
        let mut end_index = self.replies.len() * usize::from(removed_ids.is_empty());
        let removals = (!removed_ids.is_empty()).then(|| ReplyChanges {
            removed_ids,
            ..Default::default()
        });
        let runs = std::iter::from_fn(move || {
            let mut older_replies = self.replies[..end_index].iter();
            let last_index = older_replies.rposition(|reply| self.is_orphan(reply))?;
            let changes = self.build_run(last_index);
            end_index = last_index + 1 - changes.replies.len();
            Some(changes)
        });
        removals.into_iter().chain(runs)
    }

    /// Returns the consecutive orphans up to `last_index` that fit one body.
    fn build_run(&self, last_index: usize) -> ReplyChanges {
        let (older_replies, newer_replies) = self.replies.split_at(last_index + 1);
        let orphans = older_replies.iter().rev();
        let mut orphans = orphans.take_while(|reply| self.is_orphan(reply)).peekable();
        let chunk = take_bytes(&mut orphans, MAX_LIST_BYTES, |reply| {
            14 + reply.question.asker.len() + reply.question.text.len() + reply.text.len()
        });
        ReplyChanges {
            replies: older_replies[older_replies.len() - chunk.len().max(1)..].into(),
            next_id: newer_replies.first().map(|reply| reply.question.id),
            removed_ids: Vec::new(),
        }
    }

    fn advance_list(&mut self, replies: Arc<[Reply]>) {
        let old_replies = std::mem::replace(&mut self.replies, replies);
        let is_listed = |id| self.replies.iter().any(|reply| reply.question.id == id);
        let old_ids = old_replies.iter().map(|reply| reply.question.id);
        let mut ids = append_ids(
            &self.evicted_ids,
            &Vec::from_iter(old_ids),
            MAX_EVICTED_COUNT,
        );
        ids.retain(|&id| !is_listed(id));
        self.evicted_ids = ids;
    }

    /// Lists the questions whose replies the last known list of a presenter lacks, also from before a restart.
    pub(crate) fn list_orphan_ids(&self) -> Vec<QuestionId> {
        let orphans = (self.replies.iter()).filter(|reply| match self.announced_replies {
            Some(_) => self.is_orphan(reply),
            None => self.last_orphan_ids.contains(&reply.question.id),
        });
        orphans.map(|reply| reply.question.id).collect()
    }

    /// Returns whether the last presenter's list is known to lack `reply`.
    fn is_orphan(&self, reply: &Reply) -> bool {
        (self.announced_replies.as_ref()).is_some_and(|list| {
            list.iter()
                .all(|other| other.question.id != reply.question.id)
        })
    }

    fn iter_stale_ids(&self) -> impl Iterator<Item = QuestionId> {
        let replies = self.announced_replies.iter().flat_map(|list| list.iter());
        replies
            .map(|reply| reply.question.id)
            .filter(|id| self.removed_ids.contains(id))
    }

    /// Returns the newest replies of both lists in the order of `base`. A reply that only `other`
    /// has follows the one that precedes it there, or else goes first.
    fn merge_lists(&self, base: &[Reply], other: &[Reply]) -> Arc<[Reply]> {
        let (mut merged, mut insertion_index) = (base.to_vec(), 0);
        for reply in other {
            let id = reply.question.id;
            match (merged.iter()).position(|listed| listed.question.id.is_same_question(id)) {
                Some(index) if merged[index].question.id == id => {
                    insertion_index = insertion_index.max(index + 1);
                    continue;
                }
                // A reply after an undo replaces the earlier one.
                Some(index) if id.is_restored_from(merged[index].question.id) => {
                    merged.remove(index);
                    insertion_index -= usize::from(index < insertion_index);
                }
                Some(_) => continue,
                None => {}
            }
            merged.insert(insertion_index, reply.clone());
            insertion_index += 1;
        }
        merged.retain(|reply| !self.removed_ids.contains(&reply.question.id));
        merged[merged.len().saturating_sub(MAX_REPLY_COUNT)..].into()
    }
}
