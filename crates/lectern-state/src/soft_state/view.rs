//! Builds the view that a station shows from the own and the received state.

use std::sync::Arc;

use lectern_types::{
    AnswerStatus, ChairView, FloorPolicy, Focus, HolderState, LocalTime, OwnAnswer, Poll, Question,
    QuestionStatus, Reply, SeminarId, SeminarStatus, Slot, StateView,
};
use lectern_wire::state::{Item, ItemKind, Lifecycle, Queue, QueueEntry, SeminarState};

use super::SoftState;
use super::description::get_description;
use crate::collector::Announcement;
use crate::poll_records::build_poll;
use crate::seminar::entries::{find_shown_poll, list_newest_replies};
use crate::seminar::{PRESENTER_TIMEOUT, Seminar, merge_state};

/// The seminar as it is shown.
#[derive(Default)]
struct ShownSeminar {
    id: Option<SeminarId>,
    state: SeminarState,
    questions: Vec<Question>,
}

impl SoftState {
    pub(super) fn build_view(&self, now: LocalTime) -> StateView {
        let (presenter, announcement) = self.get_presenter_announcement().unzip();
        let overlay = announcement
            .map(|announcement| (announcement.summary.pointer, build_focus(announcement)));
        let named_presenter = self.floor.presenter.as_ref().map(|holder| holder.grant);
        let presenter = presenter.filter(|_| presenter == named_presenter);
        let ((pointer, focus), unechoed_overlay) = match presenter {
            Some(_) => (overlay.unwrap_or_default(), None),
            None => (Default::default(), overlay),
        };
        let ShownSeminar {
            id,
            state,
            mut questions,
        } = self.find_shown_seminar();
        let seminar = self.build_status(now, id, state.lifecycle);
        let title = state.title.clone().filter(|_| seminar.is_on_air);
        let state = if seminar.is_ended {
            SeminarState::default()
        } else {
            state
        };
        questions.retain(|_| !seminar.is_ended);
        let replies = list_newest_replies(&state).into_iter();
        let poll = find_shown_poll(&state).map(|(id, poll)| build_poll(id, poll));
        let own_questions = self.list_shown_own_questions(&questions);
        let called_id = self.directives.called_id;
        // A withdrawal that is not being sent leaves its hand raised.
        let is_called = self.is_called()
            || (own_questions.iter()).any(|own| {
                Some(own.question.id) == called_id && own.status == QuestionStatus::Queued
            });
        let is_former_presenter = (self.interrupted_role.as_ref())
            .is_some_and(|role| role.ended_id.is_none() && !seminar.is_ended);
        StateView {
            holders: Slot::ALL.map(|slot| self.build_holder_state(slot)),
            presenter,
            seminar,
            title: title.unwrap_or_default().value,
            own_description: get_description(self.announcer.announcement()),
            pointer,
            focus,
            unechoed_overlay,
            questions: questions.into(),
            own_questions: own_questions.into(),
            replies: replies.map(|reply| Reply::clone(&reply.value)).collect(),
            chair: ChairView {
                called_id,
                floor_policy: FloorPolicy {
                    is_called,
                    is_other_called: called_id.is_some() && !is_called,
                    is_slot_reserved: self.directives.is_slot_reserved,
                    is_former_presenter,
                },
                speakers: self.chair.build_speaker_states(&self.get_reports()),
                own_countdown: self.speaker.countdown(),
                own_countdown_end_time: self.speaker.get_end_time(),
                undo_question_count: (self.role.as_ref())
                    .map_or(0, |role| role.undo_history.get_question_count()),
            },
            own_answer: poll.as_ref().and_then(|poll| self.build_shown_answer(poll)),
            poll: poll.map(Arc::new),
            poll_records: self.storage.confirmed.poll_records.clone(),
        }
    }

    /// Updates the view after a change of nothing but a pointer, which is by far the most frequent one.
    pub(super) fn update_pointer_view(&mut self) {
        let announcement = self.get_presenter_announcement();
        let pointer = announcement.and_then(|(_, announcement)| announcement.summary.pointer);
        let shown_pointer = match &mut self.view.unechoed_overlay {
            Some((shown_pointer, _)) => shown_pointer,
            None => &mut self.view.pointer,
        };
        self.is_view_changed |= std::mem::replace(shown_pointer, pointer) != pointer;
    }

    /// Returns when questions are accepted again for the seminar that follows an ended one.
    pub(super) fn get_reopening_time(&self) -> Option<LocalTime> {
        Some(self.off_air_time? + PRESENTER_TIMEOUT)
    }

    fn build_status(
        &self,
        now: LocalTime,
        id: Option<SeminarId>,
        lifecycle: Lifecycle,
    ) -> SeminarStatus {
        let is_ended = lifecycle.end.is_some();
        let predecessor_id = lifecycle.predecessor.map(|predecessor| predecessor.id);
        let ended_id = id.filter(|_| is_ended).or(predecessor_id);
        SeminarStatus {
            id: id.filter(|_| lifecycle.is_confirmed),
            draft_id: id.filter(|_| !lifecycle.is_confirmed),
            is_on_air: self.current_id.is_some() && self.off_air_time.is_none(),
            is_ended,
            is_closed: is_ended && self.get_reopening_time().is_none_or(|time| now < time),
            ended_id,
        }
    }

    /// A presenter shows what it has stored. Any other station shows its own state, and of the questions
    /// those that the presenter lists, because only those can be answered or removed.
    fn find_shown_seminar(&self) -> ShownSeminar {
        if let Some(presentation) = &self.storage.confirmed.presentation {
            return ShownSeminar {
                id: Some(presentation.seminar_id),
                state: presentation.state.clone(),
                questions: list_questions(&presentation.queue, |_| true),
            };
        }
        let Some(seminar) = self.get_current_seminar() else {
            return ShownSeminar::default();
        };
        if let Some((_, announcement)) = self.get_presenter_announcement()
            && self.has_presenter_missed_end()
        {
            return select_new_entries(seminar, announcement, &self.heard.queue);
        }
        let is_open = |question: &Question| {
            let entry = seminar.state.questions.get(&question.id.get_key());
            entry.is_none_or(
                |entry| matches!(entry, QueueEntry::Open(own) if own.value.id == question.id),
            )
        };
        let mut state = seminar.state.clone();
        if !self.heard.has_poll_arrived {
            state.polls = Arc::default();
        }
        ShownSeminar {
            id: Some(seminar.id),
            state,
            questions: list_questions(&self.heard.queue, is_open),
        }
    }

    /// An answer is shown as counted only once it is stored as counted.
    fn build_shown_answer(&self, poll: &Poll) -> Option<OwnAnswer> {
        let mut answer = self.build_own_answer(poll)?;
        let stored_answer = self.storage.confirmed.own_answer.as_ref();
        let stored_answer =
            stored_answer.and_then(|(id, answer)| (*id == poll.id).then_some(answer));
        answer.status = match answer.status {
            AnswerStatus::Counted if stored_answer == Some(&answer) || !self.has_used_channel => {
                AnswerStatus::Counted
            }
            AnswerStatus::Counted => AnswerStatus::Sending,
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

fn list_questions(queue: &Queue, is_shown: impl Fn(&Question) -> bool) -> Vec<Question> {
    let questions = queue.questions.iter().map(|listed| &*listed.value);
    questions
        .filter(|question| is_shown(question))
        .cloned()
        .collect()
}

/// Returns what a presenter that missed the end of `seminar` announces, without the entries from before that end.
fn select_new_entries(
    seminar: &Seminar,
    announcement: &Announcement,
    last_queue: &Queue,
) -> ShownSeminar {
    let (old, mut state) = (&seminar.state, SeminarState::default());
    for kind in [ItemKind::TitleAndPoll, ItemKind::Replies] {
        merge_state(
            &mut state,
            &announcement.get_state_item(kind).unwrap_or_default(),
        );
    }
    let directives = &announcement.summary.directives;
    (state.title).take_if(|title| {
        Some(title.version) != directives.exclusive_title_version
            && Some(title.version) <= old.lifecycle.end
    });
    Arc::make_mut(&mut state.replies).retain(|key, reply| {
        !old.questions.contains_key(key) && Some(reply.version) > old.lifecycle.end
    });
    Arc::make_mut(&mut state.polls).retain(|&id, poll| {
        !old.polls.contains_key(&id)
            && (Some(id) == directives.exclusive_poll_id || Some(poll.version) > old.lifecycle.end)
    });
    let is_new = |question: &Question| !old.questions.contains_key(&question.id.get_key());
    let questions = match announcement.get_item(ItemKind::Queue) {
        Some(Item::Queue(queue)) => list_questions(queue, is_new),
        _ if announcement.is_item_pending(ItemKind::Queue) => list_questions(last_queue, is_new),
        _ => Vec::new(),
    };
    ShownSeminar {
        id: None,
        state,
        questions,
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
