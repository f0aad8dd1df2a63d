//! Builds the view that a station shows from the own and the received state.

use std::sync::Arc;

use lectern_types::{ChairView, Focus, HolderState, Slot, StateView};
use lectern_wire::state::Item;

use super::{SoftState, get_description};
use crate::collector::Announcement;

impl SoftState {
    pub(super) fn build_view(&self) -> StateView {
        let (presenter, announcement) = self.get_presenter_announcement().unzip();
        let seminar = &self.seminar;
        StateView {
            holders: Slot::ALL.map(|slot| self.build_holder_state(slot)),
            presenter,
            seminar: seminar.status,
            title: self.title.clone(),
            own_description: get_description(self.announcer.announcement()),
            pointer: announcement.and_then(|announcement| announcement.summary.pointer),
            focus: announcement.map(build_focus).unwrap_or_default(),
            questions: match seminar.is_ended {
                true => Arc::default(),
                false => seminar.questions.queue().questions.clone(),
            },
            own_questions: seminar.questions.own_questions().into(),
            replies: seminar.replies.replies.clone(),
            chair: ChairView {
                called_id: seminar.directives.called_id,
                floor_policy: seminar.get_floor_policy(),
                is_ended: seminar.is_ended,
                speakers: seminar.chair.build_speaker_states(&self.get_reports()),
                own_countdown: self.speaker.countdown(),
                own_countdown_end_time: self.speaker.get_end_time(),
                undo_question_count: seminar.undo_history.get_question_count(),
            },
            poll: seminar.polls.get_shown_poll().filter(|_| !seminar.is_ended),
            own_answer: seminar.polls.get_own_answer().filter(|_| !seminar.is_ended),
            poll_records: seminar.polls.records().to_vec(),
        }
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
