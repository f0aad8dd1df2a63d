//! The stored form of a seminar, and its merge with what a new process has heard.

use lectern_types::QuestionStatus;
use lectern_wire::state::{ExpiredSeminar, Item, StoredSeminar, StoredState};

use super::Seminar;
use crate::expiry::{END_TIMEOUT, Expiry, MAX_DETECTION_DELAY};
use crate::identity::Succession;

impl Seminar {
    /// Returns the part of the stored state that belongs to the seminar.
    pub(crate) fn build_stored_state(&self, has_speaker: bool) -> StoredState {
        let items = [
            Item::Title(self.title.text.clone()),
            Item::Replies(self.replies.replies.clone()),
        ];
        StoredState {
            questions: self.questions.stored.clone(),
            polls: self.polls.build_stored_polls(),
            items: items.into_iter().filter(|item| !item.is_empty()).collect(),
            is_slot_reserved: self.chair.directives.is_slot_reserved,
            is_ended: self.is_ended,
            vacancy: None,
            poll_age: None,
            end_age: None,
            speaker_age: None,
            question_ages: Vec::new(),
            queue_author_nonce: None,
            presenter_nonce: None,
            ended_title: self.title.ended_title.clone(),
            orphaned_reply_ids: self.replies.list_orphan_ids(),
            seminar: Some(StoredSeminar {
                identity: self.identity.current,
                merged_ids: self.identity.merged_ids.clone(),
                ended_id: self.identity.ended_id,
                has_idle_gap: self.identity.has_idle_gap,
                has_speaker,
                expired: self.expired.clone(),
                waiting_ids: self.questions.waiting_ids.clone(),
                removed_reply_ids: self.replies.removed_ids.clone(),
                replaced_title_checksums: self.title.replaced_checksums.clone(),
                title_rank: self.title.rank,
                is_title_deleted: self.title.is_deleted,
                is_title_cleared: self.title.is_cleared,
                is_title_migrated: self.title.is_migrated,
                evicted_reply_ids: self.replies.evicted_ids.clone(),
                timed_out_seminar: (self.identity.timed_out_seminar)
                    .filter(|_| self.identity.current.is_none()),
            }),
        }
    }

    /// Returns what a file of release 0.4.0 lacks. Its entries get an ID of their own.
    /// `presenter_time_s` is the Unix time at which its station last had a presenter.
    pub(crate) fn build_migrated_seminar(
        &mut self,
        state: &StoredState,
        presenter_time_s: u32,
    ) -> StoredSeminar {
        let (questions, vacancy) = (&state.questions, state.vacancy.unwrap_or_default());
        let is_expired = vacancy.duration >= END_TIMEOUT
            && (!questions.expired_questions.is_empty() || state.polls.expired_id.is_some())
            && questions.queue.questions.is_empty()
            && state.polls.current_poll.is_none()
            && (state.items.iter()).all(|item| !matches!(item, Item::Replies(_)));
        // Only a seminar that its presenter has left needs a rank, as the predecessor of the next.
        // That of any other would outrank an end under the same presenter.
        let is_left = state.is_ended || is_expired || vacancy.idle_duration.is_some();
        let (tag, mut lineage) = self.identity.build_successor(false);
        (lineage.rank, lineage.predecessor) = (presenter_time_s * u32::from(is_left), None);
        let own_questions = questions.own_questions.iter();
        let unsent_questions = own_questions.filter(|own| own.status == QuestionStatus::Sending);
        // A station names its presenter for the first seconds of an outage, which may hide a correction.
        let is_silence_detected =
            state.vacancy.is_some() && !is_left && state.presenter_nonce.is_none();
        let detection_delay_s =
            u32::from(is_silence_detected) * MAX_DETECTION_DELAY.as_secs() as u32;
        StoredSeminar {
            identity: Some((tag, lineage)),
            title_rank: presenter_time_s.saturating_sub(detection_delay_s),
            is_title_migrated: true,
            expired: ExpiredSeminar {
                ids: Vec::from_iter(is_expired.then_some(tag.id)),
                ..Default::default()
            },
            waiting_ids: unsent_questions.map(|own| own.question.id).collect(),
            ..Default::default()
        }
    }

    /// Merges `state`, whose timers have run out with `expiry`, if any.
    ///
    /// The stored seminar first follows the one that this process is in, as if it had heard its presenter.
    pub(crate) fn restore_state(
        &mut self,
        state: StoredState,
        expiry: Option<Expiry>,
        unverified_deadline_s: Option<u32>,
    ) {
        let mut stored = Self::from_stored_state(state);
        stored.identity.unverified_deadline_s = unverified_deadline_s;
        if let Some(expiry) = expiry {
            stored.handle_expiry(expiry);
        } else if stored.is_running()
            && !self.has_seen_end
            && self.continues_seminar(&stored)
            && stored
                .identity
                .iter_ids()
                .any(|id| self.expired.ids.contains(&id))
        {
            // An earlier call took the same state for older than it is.
            if self.is_over {
                (self.identity.current, self.is_over) = (stored.identity.current, false);
            }
            self.reopen_expired_seminar();
        }
        self.follow_later_disk(&stored);
        match self.identity.current {
            Some(identity) => {
                // This process has seen a seminar end, so a stored one with another ID is over.
                let is_own = stored
                    .identity
                    .iter_ids()
                    .any(|id| self.identity.includes_id(id));
                if self.end_count > 0 && !is_own && stored.is_running() {
                    stored.hide_seminar();
                }
                stored.follow_identity(identity);
                if self.is_ended {
                    stored.apply_missed_end();
                } else if self.is_over && stored.is_running() {
                    stored.hide_seminar();
                }
                // The same seminar is ended on the disk, and no presenter has been heard since.
                if stored.is_ended && self.queue_author.is_none() {
                    (self.is_ended, self.is_over) = (true, true);
                }
            }
            None if self.is_over => stored.handle_expiry(Expiry::PresenterTimedOut),
            None => {
                self.identity.current = stored.identity.current;
                self.identity.has_idle_gap |= stored.identity.has_idle_gap;
                self.identity.unverified_deadline_s = unverified_deadline_s;
                self.is_over = stored.is_closed();
                self.is_ended = stored.is_ended;
            }
        }
        self.merge_seminar(stored);
    }

    /// Leaves a seminar that this process has only from another disk, if `stored` runs at a higher rank.
    fn follow_later_disk(&mut self, stored: &Self) {
        let Some(((_, own_lineage), (tag, lineage))) =
            self.identity.current.zip(stored.identity.current)
        else {
            return;
        };
        if !stored.is_running() || lineage.rank <= own_lineage.rank {
            return;
        }
        if self.chair.directives.is_end_repeated {
            self.apply_continued_rank(tag, Some(lineage.rank));
        } else if self.queue_author.is_none() && !self.has_heard_presenter {
            self.follow_identity((tag, lineage));
        }
    }

    /// Returns whether the running seminar `stored` goes on, by all that other stations have announced.
    fn continues_seminar(&self, stored: &Self) -> bool {
        self.identity.current.is_none_or(|(tag, lineage)| {
            self.identity.started_id == Some(tag.id)
                || stored.is_announced(tag)
                || stored.identity.find_succession(lineage) == Succession::Continued
        })
    }

    fn from_stored_state(state: StoredState) -> Self {
        let (mut seminar, stored) = (Self::new("".into(), 0), state.seminar.unwrap_or_default());
        seminar.questions.restore_questions(state.questions);
        seminar.questions.waiting_ids = stored.waiting_ids;
        seminar.polls.restore_polls(state.polls);
        seminar.replies.removed_ids = stored.removed_reply_ids;
        seminar.replies.evicted_ids = stored.evicted_reply_ids;
        seminar.title.replaced_checksums = stored.replaced_title_checksums;
        (seminar.title.rank, seminar.title.is_deleted) =
            (stored.title_rank, stored.is_title_deleted);
        seminar.title.is_cleared = stored.is_title_cleared;
        seminar.title.is_migrated = stored.is_title_migrated;
        seminar.title.ended_title = state.ended_title;
        seminar.replies.last_orphan_ids = state.orphaned_reply_ids;
        for item in state.items {
            match item {
                Item::Title(title) => seminar.title.text = title,
                Item::Replies(replies) => seminar.replies.replies = replies,
                _ => {}
            }
        }
        let identity = &mut seminar.identity;
        (identity.current, identity.merged_ids) = (stored.identity, stored.merged_ids);
        (identity.ended_id, identity.has_idle_gap) = (stored.ended_id, stored.has_idle_gap);
        identity.timed_out_seminar = stored.timed_out_seminar;
        let is_expired = (identity.get_id()).is_some_and(|id| stored.expired.ids.contains(&id));
        (seminar.is_ended, seminar.is_over) = (state.is_ended, state.is_ended || is_expired);
        seminar.chair.directives.is_slot_reserved = state.is_slot_reserved;
        seminar.expired = stored.expired;
        seminar
    }

    /// Adds the entries of `stored`, which is in the same seminar.
    fn merge_seminar(&mut self, stored: Self) {
        self.identity.merge_ids(stored.identity.merged_ids);
        self.identity.ended_id = self.identity.ended_id.or(stored.identity.ended_id);
        self.identity.timed_out_seminar =
            (self.identity.timed_out_seminar).or(stored.identity.timed_out_seminar);
        if self.is_running() {
            let id = self.identity.get_id();
            self.identity
                .ended_id
                .take_if(|ended_id| Some(*ended_id) == id);
        }
        if self.expired == ExpiredSeminar::default() {
            self.expired = stored.expired;
        }
        self.questions
            .waiting_ids
            .extend(stored.questions.waiting_ids);
        self.questions.restore_questions(stored.questions.stored);
        self.polls.restore_polls(stored.polls.build_stored_polls());
        self.replies.remove_replies(&stored.replies.removed_ids);
        self.replies.restore_replies(&stored.replies.replies);
        (self.replies.last_orphan_ids).extend(stored.replies.last_orphan_ids);
        if self.replies.evicted_ids.is_empty() {
            self.replies.evicted_ids = stored.replies.evicted_ids;
        }
        if self.title.replaced_checksums.is_empty() {
            self.title.replaced_checksums = stored.title.replaced_checksums;
        }
        self.title.rank = self.title.rank.max(stored.title.rank);
        self.title.is_deleted |= stored.title.is_deleted && self.title.text.is_empty();
        // A presenter that this process has heard may have had a later title.
        self.title.is_cleared |=
            stored.title.is_cleared && self.queue_author.is_none() && self.title.text.is_empty();
        self.title.is_migrated |= stored.title.is_migrated && !self.title.is_known();
        self.title.ended_title = self.title.ended_title.take().or(stored.title.ended_title);
        self.restore_title(stored.title.text);
        self.chair.directives.is_slot_reserved |=
            stored.chair.directives.is_slot_reserved && !self.chair.is_reservation_entered;
    }
}
