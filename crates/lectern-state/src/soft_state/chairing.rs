//! Questions, polls and the presenter's decisions: the users' commands, and what is announced or followed.

use lectern_types::{
    AnswerStatus, ChairCommand, CommandError, FloorPolicy, GrantId, LocalTime, PollId, QuestionId,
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
            self.seminar.questions.ask_question(text)?;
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
        self.seminar.handle_command(command, find_speaker)?;
        self.update_derived_state(now);
        Ok(())
    }

    /// Returns whether the presenter keeps one slot free.
    pub fn is_slot_reserved(&self) -> bool {
        self.view.chair.floor_policy.is_slot_reserved
    }

    /// Returns the presenter's decisions that affect who gets a free slot.
    pub fn get_floor_policy(&self) -> FloorPolicy {
        self.view.chair.floor_policy
    }

    /// Handles a release of `grant` that its user asked for, after the floor view that shows it.
    pub fn handle_user_release(&mut self, now: LocalTime, grant: GrantId) {
        let timers = &mut self.expiry_timers;
        if timers.last_presenter == Some(grant) && !timers.is_role_released {
            timers.is_role_released = self.floor.presenter.is_none();
            self.update_derived_state(now);
        }
    }

    /// Records that the user gives up the presenter role, before the floor view that shows it.
    pub fn record_role_release(&mut self) {
        if self.is_presenter() {
            self.released_role_grant = self.floor.floor_status.grant();
        }
    }

    /// Ends the seminar if its timers have expired.
    pub(super) fn update_expiry(&mut self, now: LocalTime) {
        // A presenter that gives up only the role says so in its summary. A station whose fade hid
        // the release of a slot hears of it from the other holders.
        let reports_release = |grant: GrantId| {
            self.get_announcement(grant)
                .is_some_and(|announcement| announcement.summary.report.is_role_released)
        };
        let mut grants = Slot::ALL
            .into_iter()
            .filter_map(|slot| self.get_slot_grant(slot));
        let is_own_release = (self.released_role_grant)
            .is_some_and(|grant| Some(grant) == self.expiry_timers.last_presenter);
        let is_released =
            self.get_presenter_grant().is_none() && (is_own_release || grants.any(reports_release));
        self.released_role_grant.take_if(|_| is_released);
        self.expiry_timers.is_role_released |= is_released;
        self.expiry_timers
            .set_channel_idle(now, self.is_channel_idle());
        if let Some(expiry) = self.expiry_timers.poll_expiry(now) {
            self.seminar.handle_expiry(expiry);
        }
    }

    /// Applies the holders' submissions as the presenter, or else follows the presenter.
    pub(super) fn update_seminar(&mut self, now: LocalTime) -> Option<Presentation> {
        if !self.is_presenter() {
            let grant = self.get_presenter_announcement().map(|(grant, _)| grant);
            let announcement = grant.and_then(|grant| find_announcement(&self.collectors, grant));
            self.seminar.follow_presenter(grant.zip(announcement));
            return None;
        }
        self.resume_interrupted_role(now);
        self.seminar.start_presenting();
        let own_grant = self.floor.floor_status.grant();
        let grants = Slot::ALL.map(|slot| self.get_slot_grant(slot));
        let announcements = (grants.into_iter().flatten())
            .filter(|&grant| Some(grant) != own_grant)
            .filter_map(|grant| find_announcement(&self.collectors, grant));
        // The reverse order applies an offered poll before its answers.
        for item in announcements.flat_map(|state| state.items.iter().rev().flatten()) {
            self.seminar.apply_submission(item);
        }
        self.seminar.queue_author = own_grant;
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
        self.announcer
            .update_summary(|summary| summary.directives = presentation.directives);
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
