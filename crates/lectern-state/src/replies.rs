//! The presenter's newest replies, which every station keeps and a successor goes on announcing.

use std::sync::Arc;

use lectern_types::Reply;
use lectern_wire::state::MAX_REPLY_COUNT;

#[derive(Debug, Default)]
pub(crate) struct Replies {
    pub replies: Arc<[Reply]>,
    /// The list that was last merged.
    announced_replies: Arc<[Reply]>,
}

impl Replies {
    pub(crate) fn follow_presenter(&mut self, announced_replies: &Arc<[Reply]>) {
        if !Arc::ptr_eq(&self.announced_replies, announced_replies) {
            self.announced_replies = announced_replies.clone();
            self.append_replies(announced_replies);
        }
    }

    /// Puts the replies from before a restart before those that have arrived since.
    pub(crate) fn restore_replies(&mut self, stored_replies: Arc<[Reply]>) {
        let live_replies = std::mem::replace(&mut self.replies, stored_replies);
        self.append_replies(&live_replies);
    }

    /// Appends `new_replies`, each in place of an earlier reply to the same question.
    pub(crate) fn append_replies(&mut self, new_replies: &[Reply]) {
        let is_replaced = |old: &Reply| {
            let mut ids = new_replies.iter().map(|new| new.question.id);
            ids.any(|id| id.is_same_question(old.question.id))
        };
        let kept_replies = self.replies.iter().filter(|old| !is_replaced(old));
        let replies: Vec<_> = kept_replies.chain(new_replies).cloned().collect();
        self.replies = replies[replies.len().saturating_sub(MAX_REPLY_COUNT)..].into();
    }
}
