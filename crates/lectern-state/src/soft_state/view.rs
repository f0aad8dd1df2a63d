//! Builds the view that a station shows from the own and the received state.

use std::sync::Arc;

use lectern_types::{
    AnswerStatus, ChairView, Focus, HolderState, OwnAnswer, OwnQuestion, PollId, PollPhase,
    QuestionStatus, Slot, StateView,
};
use lectern_wire::state::Item;

use super::SoftState;
use super::description::get_description;
use crate::collector::Announcement;

impl SoftState {
    pub(super) fn build_view(&self) -> StateView {
        let (presenter, announcement) = self.get_presenter_announcement().unzip();
        let overlay = announcement
            .map(|announcement| (announcement.summary.pointer, build_focus(announcement)));
        let presenter = presenter.filter(|&grant| {
            self.floor
                .presenter
                .as_ref()
                .is_some_and(|holder| holder.grant == grant)
        });
        let ((pointer, focus), unechoed_overlay) = match presenter {
            Some(_) => (overlay.unwrap_or_default(), None),
            None => (Default::default(), overlay),
        };
        let seminar = &self.seminar;
        let confirmed = &self.storage.confirmed;
        let is_ended = (confirmed.presentation.as_ref()).map_or(seminar.is_ended, |presentation| {
            presentation.directives.is_ended
        });
        let (questions, replies, poll) = match &confirmed.presentation {
            _ if is_ended => Default::default(),
            Some(presentation) => (
                presentation.queue.questions.clone(),
                presentation.replies.clone(),
                (presentation.poll.as_ref())
                    .map(|announced| announced.poll.clone())
                    .filter(|poll| poll.phase != PollPhase::Removed),
            ),
            None => (
                seminar.questions.shown_questions().clone(),
                seminar.replies.replies.clone(),
                seminar.polls.get_shown_poll(),
            ),
        };
        let own_answer = poll
            .as_ref()
            .and_then(|poll| self.build_own_answer(poll.id));
        let own_questions = self.build_own_questions();
        // A withdrawal that is not being sent leaves its hand raised.
        let mut floor_policy = seminar.get_floor_policy();
        floor_policy.is_called |= own_questions.iter().any(|own| {
            Some(own.question.id) == seminar.directives.called_id
                && own.status == QuestionStatus::Queued
        });
        floor_policy.is_other_called &= !floor_policy.is_called;
        floor_policy.is_former_presenter = self.interrupted_role.is_some() && !seminar.is_over;
        StateView {
            holders: Slot::ALL.map(|slot| self.build_holder_state(slot)),
            presenter,
            // The status waits for the same write as `is_ended`. An end without that flag is a timeout.
            seminar: match is_ended == seminar.is_ended {
                true => seminar.build_status(),
                false => self.view.seminar,
            },
            title: match self.is_channel_idle() {
                true => Arc::default(),
                false => seminar.title.text.clone(),
            },
            own_description: get_description(self.announcer.announcement()),
            pointer,
            focus,
            unechoed_overlay,
            questions,
            own_questions,
            replies,
            chair: ChairView {
                called_id: seminar.directives.called_id,
                floor_policy,
                is_ended,
                speakers: seminar.chair.build_speaker_states(&self.get_reports()),
                own_countdown: self.speaker.countdown(),
                own_countdown_end_time: self.speaker.get_end_time(),
                undo_question_count: seminar.undo_history.get_question_count(),
            },
            poll,
            own_answer,
            poll_records: confirmed.poll_records.clone(),
        }
    }

    /// A question is shown as queued only once it is stored.
    fn build_own_questions(&self) -> Arc<[OwnQuestion]> {
        let stored_ids = &self.storage.confirmed.own_question_ids;
        let mut own_questions = self.seminar.questions.own_questions().to_vec();
        for own in &mut own_questions {
            let is_stored = stored_ids
                .iter()
                .any(|id| id.is_same_question(own.question.id));
            let is_listed = self
                .seminar
                .questions
                .shown_questions()
                .contains(&own.question);
            own.status = match own.status {
                QuestionStatus::Queued if !is_stored && self.has_used_channel => {
                    QuestionStatus::Sending
                }
                QuestionStatus::Sending if !self.has_used_channel => QuestionStatus::Stored,
                // A withdrawal from before a restart is not sent until the user uses the channel.
                QuestionStatus::Dismissed
                    if !self.has_used_channel
                        && is_listed
                        && !self.student_withdrawal_ids.contains(&own.question.id) =>
                {
                    QuestionStatus::Queued
                }
                status => status,
            };
        }
        own_questions.into()
    }

    /// An answer is shown as counted only once it is stored as counted.
    fn build_own_answer(&self, poll_id: PollId) -> Option<OwnAnswer> {
        let polls = &self.seminar.polls;
        polls.get_shown_poll().filter(|poll| poll.id == poll_id)?;
        let mut answer = polls.get_own_answer()?;
        let stored_answer = self.storage.confirmed.own_answer.as_ref();
        let stored_answer =
            stored_answer.and_then(|(id, answer)| (*id == poll_id).then_some(answer));
        answer.status = match answer.status {
            AnswerStatus::Counted if stored_answer == Some(&answer) => AnswerStatus::Counted,
            AnswerStatus::Counted if self.has_used_channel => AnswerStatus::Sending,
            AnswerStatus::Counted => return stored_answer.cloned(),
            AnswerStatus::Sending if !self.has_used_channel => AnswerStatus::Stored,
            status => status,
        };
        Some(answer)
    }

    fn build_holder_state(&self, slot: Slot) -> Option<HolderState> {
        let grant = self.get_slot_grant(slot)?;
        let announcement = self.get_announcement(grant)?;
        Some(HolderState {
            grant,
            sources: announcement.summary.sources,
            stalled_sources: announcement.summary.stalled_sources,
            is_presenter_requested: announcement.summary.is_presenter_requested,
            description: get_description(announcement),
        })
    }
}

fn build_focus(announcement: &Announcement) -> Focus {
    let mut focus = Focus::default();
    for item in announcement.items.iter().flatten() {
        match item {
            Item::Rectangles(scene, rectangles) => {
                (focus.scene, focus.rectangles) = (*scene, rectangles.clone())
            }
            Item::Labels(labels) if labels.len() == focus.rectangles.len() => {
                focus.labels = labels.clone()
            }
            _ => {}
        }
    }
    focus
}
