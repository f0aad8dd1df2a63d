//! The commands that ask and withdraw questions, and the delivery state of the own ones.

use lectern_types::{CommandError, LocalTime, OwnQuestion, Question, QuestionId, QuestionStatus};
use lectern_wire::state::{QueueEntry, Register, Submission, Version};

use super::SoftState;
use crate::own_questions::AskedQuestion;
use crate::seminar::entries::build_questions_part;
use crate::submission::build_state_submission;

/// The own questions that are shown, closed ones included.
const MAX_SHOWN_COUNT: usize = 20;

impl SoftState {
    /// Submits a question to the presenter, now or as soon as there is one.
    ///
    /// The text of a [`QuestionStatus::Stored`] question sends that one.
    pub fn ask_question(&mut self, now: LocalTime, text: String) -> Result<(), CommandError> {
        self.check_not_ended()?;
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

    /// Submits a new question, even if a stored one has the same text, and returns its ID.
    pub fn ask_new_question(
        &mut self,
        now: LocalTime,
        text: String,
    ) -> Result<QuestionId, CommandError> {
        self.check_not_ended()?;
        let seminar = self
            .current_id
            .and_then(|id| self.seminars.find_seminar(id));
        let is_unheard =
            !self.is_presenter_heard(now) || seminar.is_none_or(|seminar| seminar.is_ended());
        // It does not overtake an earlier question.
        let is_waiting = is_unheard || self.has_waiting_questions();
        // The clock of a seminar that is only from a disk may lag, which would date the question before its end.
        let heard_seminar = seminar.filter(|seminar| seminar.activity.is_heard || !is_waiting);
        let point = heard_seminar.map(|seminar| seminar.get_point(now));
        let presenter = self.get_presenter_grant().filter(|_| !is_waiting);
        let id = (self.own_questions).ask_question(text, seminar, point, presenter)?;
        self.last_ask_time = is_unheard.then_some(now).or(self.last_ask_time);
        self.has_used_channel = true;
        self.update_derived_state(now);
        Ok(id)
    }

    /// Withdraws an own question or, as the presenter, dismisses any question.
    pub fn dismiss_question(&mut self, now: LocalTime, id: QuestionId) -> Result<(), CommandError> {
        if self.is_presenter() && self.find_listed_question(id).is_ok() {
            self.dismiss_questions(now, &[id]);
        } else {
            self.withdraw_question(now, id)?;
        }
        self.has_used_channel = true;
        self.update_derived_state(now);
        Ok(())
    }

    /// Withdraws an own question for its student. That sends nothing else, and the presenter cannot undo it.
    pub fn withdraw_student_question(&mut self, now: LocalTime, id: QuestionId) {
        if let Some(role) = &mut self.role {
            role.undo_history.forget_question(id);
        }
        if self.withdraw_question(now, id).is_ok() && !self.has_used_channel {
            self.student_withdrawal_ids.push(id);
        }
        self.update_derived_state(now);
    }

    fn withdraw_question(&mut self, now: LocalTime, id: QuestionId) -> Result<(), CommandError> {
        if self.own_questions.withdraw_question(id) {
            return Ok(());
        }
        let question = self.find_listed_question(id)?.value.clone();
        if !self.own_questions.is_own_open_question(&question) {
            return Err(CommandError::NotPresenter);
        }
        self.own_questions.questions.push(AskedQuestion {
            question,
            point: (self.get_current_seminar()).map(|seminar| seminar.get_point(now)),
            is_waiting: false,
            is_withdrawn: true,
            presenter: None,
        });
        Ok(())
    }

    pub(super) fn has_waiting_questions(&self) -> bool {
        self.own_questions
            .questions
            .iter()
            .any(|own| own.is_waiting)
    }

    fn is_listed(&self, own: &AskedQuestion) -> bool {
        let mut questions = self.heard.queue.questions.iter();
        questions.any(|listed| listed.value.id.is_same_question(own.question.id))
    }

    fn may_send_withdrawal(&self, id: QuestionId) -> bool {
        self.has_used_channel
            || (self.student_withdrawal_ids.iter()).any(|other| other.is_same_question(id))
    }

    /// Lists the withdrawals of the own questions that the queue lists.
    pub(super) fn list_withdrawals(&self) -> Vec<Submission> {
        let seminar = self.get_current_seminar();
        let questions = self.own_questions.questions.iter().filter(|own| {
            let is_open = matches!(own.find_entry(seminar), Some(QueueEntry::Open(_)));
            own.is_withdrawn
                && self.may_send_withdrawal(own.question.id)
                && if self.role.is_some() {
                    is_open
                } else {
                    self.is_listed(own)
                }
        });
        let entries = questions.map(|own| QueueEntry::Removed(own.question.id.get_withdrawn_id()));
        Vec::from_iter(entries.map(|entry| build_state_submission(build_questions_part([entry]))))
    }

    /// Lists the own open questions that the queue lacks, or with `includes_listed` all of them.
    pub(super) fn list_question_submissions(&self, includes_listed: bool) -> Vec<Submission> {
        let seminar = self.get_current_seminar();
        let questions = self.own_questions.questions.iter().filter(|own| {
            !own.is_waiting && own.is_open_in(seminar) && (includes_listed || !self.is_listed(own))
        });
        Vec::from_iter(questions.map(|own| match own.find_entry(seminar) {
            Some(entry) => build_state_submission(build_questions_part([entry.clone()])),
            None => Submission {
                questions: vec![Register {
                    version: match own.presenter.is_some()
                        && own.presenter == self.get_presenter_grant()
                    {
                        true => Version::MAX,
                        false => own.point.map(|point| point.version).unwrap_or_default(),
                    },
                    value: own.question.clone(),
                }],
                ..Default::default()
            },
        }))
    }

    /// Lists the own questions of the shown seminar. One is shown as queued only once it is stored.
    pub(super) fn list_shown_own_questions(
        &self,
        listed_questions: &[Question],
    ) -> Vec<OwnQuestion> {
        let (seminar, stored_ids) = (
            self.get_current_seminar(),
            &self.storage.confirmed.own_question_ids,
        );
        let questions = self.own_questions.questions.iter();
        let mut questions =
            Vec::from_iter(questions.filter(|own| own.is_shown_in(seminar)).map(|own| {
                let id = own.question.id;
                let listed = listed_questions
                    .iter()
                    .find(|listed| listed.id.is_same_question(id));
                let status = match listed {
                    // A withdrawal from before a restart is not sent until the user uses the channel.
                    Some(_) if own.is_withdrawn && !self.may_send_withdrawal(id) => {
                        QuestionStatus::Queued
                    }
                    _ if !own.is_open_in(seminar) => QuestionStatus::Dismissed,
                    Some(_) if stored_ids.contains(&id) || !self.has_used_channel => {
                        QuestionStatus::Queued
                    }
                    _ if self.has_used_channel => QuestionStatus::Sending,
                    _ => QuestionStatus::Stored,
                };
                // An undo gives a question a new ID.
                let entry_id = own.find_entry(seminar).map(QueueEntry::get_id);
                let id = (listed.map(|listed| listed.id))
                    .or(entry_id.filter(|&other| other != id.get_withdrawn_id()))
                    .unwrap_or(id);
                let question = Question {
                    id,
                    ..Question::clone(&own.question)
                };
                OwnQuestion { question, status }
            }));
        let mut excess_count = questions.len().saturating_sub(MAX_SHOWN_COUNT);
        questions.retain(|own| {
            let is_dropped = excess_count > 0 && own.status == QuestionStatus::Dismissed;
            excess_count -= usize::from(is_dropped);
            !is_dropped
        });
        questions
    }
}
