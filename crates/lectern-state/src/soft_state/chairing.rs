//! The presenter's commands.

use std::sync::Arc;

use lectern_types::limits::{MAX_QUESTION_COUNT, MAX_REPLY_BYTES};
use lectern_types::{
    ChairCommand, CommandError, FloorPolicy, LocalTime, PollId, PollKind, PollPhase, QuestionId,
    ROLL_CALL_OPTION, Reply, Slot, check_text_length,
};
use lectern_wire::state::{AdmittedQuestion, PollContent, PollState, QueueEntry, Register};
use rand::Rng;

use super::SoftState;
use super::presenting::ExclusiveWrite;
use crate::chair::Reports;
use crate::seminar::entries::{
    build_poll_part, build_questions_part, build_replies_part, find_shown_poll,
};
use crate::validation::{check_limit, check_poll, check_rule};

impl SoftState {
    /// Carries out an action of the presenter.
    pub fn handle_chair_command(
        &mut self,
        now: LocalTime,
        command: ChairCommand,
    ) -> Result<(), CommandError> {
        self.check_presenter()?;
        match command {
            ChairCommand::CallOn(id) => {
                id.map(|id| self.find_listed_question(id)).transpose()?;
                self.chair.directives.called_id = id;
            }
            ChairCommand::AskSpeaker(slot, action) => {
                let grant =
                    (self.find_speaker(slot)).filter(|&grant| Some(grant) != self.get_own_grant());
                (self.chair).ask_speaker(grant.ok_or(CommandError::NoSuchHolder(slot))?, action);
            }
            ChairCommand::ReserveSlot(is_reserved) => {
                if let Some(seminar) = self.get_current_seminar_mut() {
                    seminar.slot_reservation = seminar.build_write(now, is_reserved);
                }
            }
            ChairCommand::SetSeminarEnded(true) => self.end_seminar(now),
            ChairCommand::SetSeminarEnded(false) => {
                if self.get_role_mut().has_ended {
                    self.start_next_seminar(now);
                }
            }
            ChairCommand::OpenPoll {
                kind,
                question,
                options,
            } => self.open_poll(now, kind, question, options)?,
            ChairCommand::SetPollPhase(id, phase) => self.set_poll_phase(now, id, phase)?,
            ChairCommand::ReplyToQuestion(id, text) => self.reply_to_question(now, id, text)?,
            ChairCommand::ClearQuestions(ids) => {
                // The user has not seen a question that is still being stored.
                let shown_ids = self.view.questions.iter().map(|question| question.id);
                self.dismiss_questions(now, &ids.unwrap_or_else(|| shown_ids.collect()));
            }
            ChairCommand::UndoDismissal => {
                let listed_count = self.heard.queue.questions.len();
                let history = &mut self.get_role_mut().undo_history;
                let question_count = listed_count + history.get_question_count();
                check_limit("questions in the queue", question_count, MAX_QUESTION_COUNT)?;
                let questions = history.undo_removal().ok_or(CommandError::NothingToUndo)?;
                let entries = questions.into_iter().map(QueueEntry::Open);
                self.write_part(now, &build_questions_part(entries));
            }
        }
        self.update_derived_state(now);
        Ok(())
    }

    /// Records that the user gives up the presenter role, before the floor view that shows it.
    pub fn record_role_release(&mut self) {
        self.choice = None;
        if self.is_presenter() {
            self.released_role_grant = self.get_own_grant();
        }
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

    /// Removes those of the questions `ids` that are listed, so that one undo restores them.
    pub(super) fn dismiss_questions(&mut self, now: LocalTime, ids: &[QuestionId]) {
        let questions = self.heard.queue.questions.iter();
        let questions = Vec::from_iter(
            questions
                .filter(|listed| ids.contains(&listed.value.id))
                .cloned(),
        );
        let ids = Vec::from_iter(questions.iter().map(|question| question.value.id));
        self.get_role_mut().undo_history.record_removal(questions);
        self.remove_questions(now, &ids);
    }

    pub(super) fn find_listed_question(
        &self,
        id: QuestionId,
    ) -> Result<&AdmittedQuestion, CommandError> {
        let mut questions = self.heard.queue.questions.iter();
        (questions.find(|listed| listed.value.id == id)).ok_or(CommandError::NoSuchQuestion)
    }

    /// Returns whether the presenter calls on a question of this station.
    pub(super) fn is_called(&self) -> bool {
        self.directives.called_id.is_some_and(|id| {
            let own = self
                .own_questions
                .find_question(id)
                .map(|own| &own.question);
            let listed = self
                .find_listed_question(id)
                .ok()
                .map(|listed| &listed.value);
            (own.or(listed))
                .is_some_and(|question| self.own_questions.is_own_open_question(question))
        })
    }

    /// A call ends when its question leaves the queue or its station is on air, which lowers a hand.
    pub(super) fn update_call(&mut self, now: LocalTime) {
        let Some(id) = self.chair.directives.called_id else {
            return;
        };
        let (state, mut reports) = (
            self.get_current_state(),
            self.get_reports().into_iter().flatten(),
        );
        if let Some(QueueEntry::Open(listed)) = state.questions.get(&id.get_key())
            && state.lifecycle.end.is_none()
        {
            if !self.own_questions.is_own_open_question(&listed.value)
                && reports.all(|(_, report)| report.accepted_call_id != Some(id))
            {
                return;
            }
            if listed.value.text.is_empty() {
                self.remove_questions(now, &[id]);
            }
        }
        self.chair.directives.called_id = None;
    }

    pub(super) fn get_reports(&self) -> Reports {
        Slot::ALL.map(|slot| {
            let grant = self.get_slot_grant(slot)?;
            let report = (self.get_announcement(grant)).map(|state| state.summary.report);
            Some((grant, report.unwrap_or_default()))
        })
    }

    fn reply_to_question(
        &mut self,
        now: LocalTime,
        id: QuestionId,
        text: String,
    ) -> Result<(), CommandError> {
        check_text_length("the reply", &text, MAX_REPLY_BYTES)?;
        check_rule(!text.trim().is_empty(), "the reply is empty")?;
        let question = Arc::unwrap_or_clone(self.find_listed_question(id)?.value.clone());
        let (version, value) = (self.draw_version(now), Arc::new(Reply { question, text }));
        self.write_part(now, &build_replies_part([Register { version, value }]));
        self.dismiss_questions(now, &[id]);
        Ok(())
    }

    fn open_poll(
        &mut self,
        now: LocalTime,
        kind: PollKind,
        question: String,
        mut options: Vec<String>,
    ) -> Result<(), CommandError> {
        self.check_not_ended()?;
        check_poll(kind, &question, &options)?;
        options.extend((kind == PollKind::RollCall).then(|| ROLL_CALL_OPTION.into()));
        let id = PollId(self.rng.random());
        let poll = PollState {
            version: self.draw_version(now),
            content: Some(Arc::new(PollContent {
                kind,
                question,
                options,
            })),
            ..Default::default()
        };
        self.write_part(now, &build_poll_part(id, poll));
        self.get_role_mut().exclusive_poll = Some(ExclusiveWrite::new(now, id));
        self.own_answers.witnessed_poll_id = Some(id);
        Ok(())
    }

    fn set_poll_phase(
        &mut self,
        now: LocalTime,
        id: PollId,
        phase: PollPhase,
    ) -> Result<(), CommandError> {
        let state = self.get_current_state();
        let (_, poll) = find_shown_poll(&state)
            .filter(|&(shown_id, _)| shown_id == id && state.lifecycle.end.is_none())
            .ok_or(CommandError::NoSuchPoll)?;
        if phase < poll.phase {
            return Err(CommandError::PollClosed);
        }
        let is_removed = phase == PollPhase::Removed;
        let change = PollState {
            phase: if is_removed { poll.phase } else { phase },
            is_removed,
            ..Default::default()
        };
        self.write_part(now, &build_poll_part(id, change));
        Ok(())
    }
}
