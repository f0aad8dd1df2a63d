//! What this station sends to the presenter, in its own slot or in short grants.

use lectern_types::{LocalTime, Question};
use lectern_wire::ParseError;
use lectern_wire::state::{Item, QuestionList, ReplyChanges};

use super::SoftState;
use crate::seminar::StaleEnd;
use crate::submission::{encode_submission, parse_submission, split_questions, split_submission};

/// The bodies of orphans of one kind that follow the own submissions.
const MAX_RELAYED_BODY_COUNT: usize = 4;

impl SoftState {
    /// Returns whether the presenter lacks something that this station must send.
    pub fn has_submissions(&self) -> bool {
        self.may_submit() && self.seminar.has_own_submissions()
            || self.relay_backoff.is_relaying()
            || !self.list_student_withdrawals().is_empty()
    }

    /// Returns the pending submissions as bodies of at most 1,100 bytes, each of which may arrive
    /// alone or repeatedly. There are none unless [`Self::has_submissions`].
    pub fn get_submission_bodies(&self) -> Vec<Vec<u8>> {
        if !self.has_submissions() {
            return Vec::new();
        }
        // A body that changes loses its repeated time slots, so own questions share none with orphans.
        let list = self.get_question_submissions();
        let is_own = |question: &Question| self.seminar.questions.is_own_open_question(question.id);
        let (own_questions, orphans): (Vec<_>, Vec<_>) =
            list.questions.iter().cloned().partition(is_own);
        let own_list = QuestionList {
            questions: own_questions.into(),
            dismissed_ids: list.dismissed_ids,
        };
        let submissions = split_questions(orphans.iter()).chain(self.build_submissions(own_list));
        let mut items = Vec::from_iter(submissions.flat_map(split_submission));
        // Only the first bodies get time slots, and a full queue accepts no question.
        items.sort_by_key(
            |item| matches!(item, Item::Submissions(list) if !list.questions.is_empty()),
        );
        if self.relay_backoff.is_relaying() {
            let questions = self.seminar.questions.iter_orphans();
            let questions = questions.filter(|question| !list.questions.contains(question));
            let answers = self.seminar.polls.iter_submissions().skip(1);
            let answers = answers.map(|answers| Item::PollSubmission(Some(answers)));
            items.extend(answers.take(MAX_RELAYED_BODY_COUNT));
            items.extend(split_questions(questions).take(MAX_RELAYED_BODY_COUNT));
            let replies = self.iter_reply_changes().skip(1).map(Item::ReplyChanges);
            items.extend(replies.take(MAX_RELAYED_BODY_COUNT));
        }
        // The presenter needs only the tag and the rank.
        if self.seminar.stale_end.is_some() {
            items = vec![Item::Submissions(QuestionList::default())];
        }
        if !self.has_used_channel {
            items = vec![Item::Submissions(QuestionList {
                questions: Default::default(),
                dismissed_ids: self.list_student_withdrawals().into(),
            })];
        }
        let tag = self.seminar.identity.get_submission_tag();
        items
            .into_iter()
            .map(|item| encode_submission(tag, self.seminar.get_submitted_rank(), item))
            .collect()
    }

    /// Returns whether those bodies may have changed without a change of the view, once.
    pub fn poll_submission_change(&mut self) -> bool {
        std::mem::take(&mut self.are_submissions_changed)
    }

    /// Handles one of any station's [`Self::get_submission_bodies`]. Only the presenter uses it.
    pub fn handle_submission_body(
        &mut self,
        now: LocalTime,
        body: &[u8],
    ) -> Result<(), ParseError> {
        if self.is_presenter() {
            let (tag, rank, item) = parse_submission(body)?;
            if let Some(tag) = tag {
                self.seminar.apply_tag(tag);
                self.seminar.apply_continued_rank(tag, rank);
            }
            self.seminar.apply_submission(tag, &item);
            self.update_derived_state(now);
        }
        Ok(())
    }

    pub(super) fn update_submissions(&mut self, now: LocalTime) {
        let orphan_count = usize::from(self.may_submit()) * self.seminar.count_orphans();
        self.are_submissions_changed |= self.relay_backoff.set_orphan_count(now, orphan_count);
        for item in self.build_submissions(self.get_question_submissions()) {
            self.announcer.set_items(now, [item]);
        }
    }

    fn may_submit(&self) -> bool {
        self.has_used_channel
            && self.floor.presenter.is_some()
            && self.seminar.stale_end != Some(StaleEnd::Original)
    }

    /// Returns whether the presenter takes replies and titles.
    fn may_return_texts(&self) -> bool {
        !self.seminar.is_over
    }

    fn iter_reply_changes(&self) -> impl Iterator<Item = ReplyChanges> {
        (self.seminar.replies.iter_changes()).take_while(|_| self.may_return_texts())
    }

    fn build_submissions(&self, questions: QuestionList) -> [Item; 5] {
        let (seminar, polls) = (&self.seminar, &self.seminar.polls);
        [
            Item::Submissions(questions),
            Item::PollOffer(polls.get_offer()),
            Item::PollSubmission(polls.iter_submissions().next()),
            Item::ReplyChanges(self.iter_reply_changes().next().unwrap_or_default()),
            Item::TitleOffer(
                seminar
                    .title
                    .get_offer()
                    .filter(|_| self.may_return_texts()),
            ),
        ]
    }

    fn get_question_submissions(&self) -> QuestionList {
        let presenter = self.floor.presenter.as_ref();
        if presenter.is_some_and(|holder| Some(holder.grant) != self.seminar.queue_author) {
            self.seminar.questions.get_hand_over_submissions()
        } else {
            self.seminar.questions.get_submissions()
        }
    }
}
