//! Questions, polls and the presenter's decisions: the users' commands, and what is announced or followed.

use lectern_types::{
    AnswerStatus, ChairCommand, CommandError, FloorPolicy, LocalTime, PollId, QuestionId,
    QuestionStatus, Slot,
};

use super::{SoftState, find_announcement};
use crate::chair::Reports;
use crate::seminar::Presentation;

impl SoftState {
    /// Submits a question to the presenter, now or as soon as there is one.
    ///
    /// The text of a [`QuestionStatus::Stored`] question sends that one.
    pub fn ask_question(&mut self, now: LocalTime, text: String) -> Result<(), CommandError> {
        self.seminar.check_not_ended()?;
        let mut own_questions = self.view.own_questions.iter();
        if !own_questions
            .any(|own| own.status == QuestionStatus::Stored && own.question.text == text)
        {
            return self.ask_new_question(now, text).map(drop);
        }
        self.has_used_channel = true;
        self.update_derived_state(now);
        Ok(())
    }

    /// Withdraws an own question or, as the presenter, dismisses any question.
    pub fn dismiss_question(&mut self, now: LocalTime, id: QuestionId) -> Result<(), CommandError> {
        self.seminar.dismiss_question(id, self.is_presenter())?;
        self.has_used_channel = true;
        self.update_derived_state(now);
        Ok(())
    }

    /// Submits this station's votes for each option of the poll with `id`.
    ///
    /// The votes of an [`AnswerStatus::Stored`] answer are accepted even if the poll has closed.
    pub fn answer_poll(
        &mut self,
        now: LocalTime,
        id: PollId,
        counts: &[u32],
    ) -> Result<(), CommandError> {
        self.seminar.check_not_ended()?;
        let is_stored = (self.view.own_answer.as_ref())
            .is_some_and(|own| own.status == AnswerStatus::Stored && own.counts == counts);
        match self.seminar.polls.answer_poll(id, counts) {
            Err(CommandError::PollClosed) if is_stored => {}
            result => result?,
        }
        self.has_used_channel = true;
        self.update_derived_state(now);
        Ok(())
    }

    /// Carries out an action of the presenter.
    pub fn handle_chair_command(
        &mut self,
        now: LocalTime,
        command: ChairCommand,
    ) -> Result<(), CommandError> {
        self.check_presenter()?;
        let own_grant = self.floor.floor_status.grant();
        let grants = Slot::ALL.map(|slot| self.find_speaker(slot));
        let find_speaker =
            |slot: Slot| grants[slot.index()].filter(|&grant| Some(grant) != own_grant);
        // The user has not seen a question that is still being stored.
        let command = match command {
            ChairCommand::ClearQuestions(None) => ChairCommand::ClearQuestions(Some(
                self.view
                    .questions
                    .iter()
                    .map(|question| question.id)
                    .collect(),
            )),
            command => command,
        };
        // An end is dated by the last instant at which its seminar ran.
        self.record_end_time(now);
        let is_opening = matches!(command, ChairCommand::OpenPoll { .. });
        self.seminar.handle_command(command, find_speaker)?;
        if is_opening {
            self.seminar.polls.record_opening(now);
        }
        self.update_derived_state(now);
        Ok(())
    }

    /// Returns whether the presenter keeps one slot free.
    pub fn is_slot_reserved(&self) -> bool {
        self.view.chair.floor_policy.is_slot_reserved
    }

    /// Returns the presenter's decisions that affect who gets a free slot. The last slot counts as
    /// reserved until the presenter's first summary.
    pub fn get_floor_policy(&self) -> FloorPolicy {
        let mut policy = self.view.chair.floor_policy;
        policy.is_slot_reserved |=
            self.floor.presenter.is_some() && self.get_presenter_announcement().is_none();
        policy
    }

    /// Applies the holders' submissions as the presenter, or else follows the presenter.
    pub(super) fn update_seminar(&mut self, now: LocalTime) -> Option<Presentation> {
        if !self.is_presenter() {
            let grant = self.get_presenter_announcement().map(|(grant, _)| grant);
            let announcement = grant.and_then(|grant| find_announcement(&self.collectors, grant));
            (self.seminar).follow_presenter(grant.zip(announcement), self.has_used_channel);
            // The role that another presenter has ended the seminar in is no longer this station's.
            (self.interrupted_role).take_if(|role| {
                self.seminar.directives.is_ended
                    && grant.is_some_and(|grant| grant.nonce != role.nonce)
            });
            return None;
        }
        self.resume_interrupted_role(now);
        self.seminar.start_presenting();
        let own_grant = self.floor.floor_status.grant();
        let grants = Slot::ALL.map(|slot| self.get_slot_grant(slot));
        let announcements = (grants.into_iter().flatten())
            .filter(|&grant| Some(grant) != own_grant)
            .filter_map(|grant| find_announcement(&self.collectors, grant));
        for announcement in announcements {
            let tag = announcement.summary.directives.seminar;
            if let Some(tag) = tag {
                self.seminar.apply_tag(tag);
                (self.seminar)
                    .apply_continued_rank(tag, announcement.summary.directives.continued_rank);
            }
            if self.storage.confirmed.presentation.is_none() {
                continue;
            }
            // The reverse order applies an offered poll before its answers.
            for item in announcement.items.iter().rev().flatten() {
                self.seminar.apply_submission(tag, item);
            }
        }
        self.seminar.queue_author = own_grant;
        let directives = self.seminar.chair.directives;
        self.ending_grant =
            own_grant.filter(|_| directives.is_ended && !directives.is_end_repeated);
        Some(self.seminar.update_as_presenter(&self.get_reports()))
    }

    /// Announces the newest presentation that is stored, or none without the presenter role.
    pub(super) fn announce_presentation(&mut self, now: LocalTime) {
        let presentation = self
            .storage
            .confirmed
            .presentation
            .clone()
            .unwrap_or_default();
        for item in presentation.build_items() {
            self.announcer.set_items(now, [item]);
        }
        let mut directives = presentation.directives;
        directives.seminar = (directives.seminar).or(self.seminar.identity.get_submission_tag());
        directives.end_time = self.find_announced_end_time(now, &directives);
        directives.poll_opening_time = (directives.order.and_then(|order| order.poll))
            .and_then(|order| self.seminar.polls.opening.find_announced_time(now, order));
        directives.continued_rank = self.seminar.get_submitted_rank();
        directives.title_order = (self.seminar.title.get_order()).filter(|_| self.is_presenter());
        directives.is_title_new = self.seminar.title.is_new;
        self.announcer.update_summary(|summary| {
            summary.seminar_id = directives.seminar.map(|tag| tag.id);
            summary.directives = directives;
        });
    }

    pub(super) fn get_reports(&self) -> Reports {
        Slot::ALL.map(|slot| {
            let grant = self.get_slot_grant(slot)?;
            let report = self
                .get_announcement(grant)
                .map(|state| state.summary.report);
            Some((grant, report.unwrap_or_default()))
        })
    }
}
