//! Collects the state that outlasts the process, and merges it again after a restart.

use std::time::Duration;

use lectern_types::LocalTime;
use lectern_wire::ParseError;
use lectern_wire::state::{Item, ItemKind};

use super::SoftState;
use super::resumption::InterruptedRole;
use crate::poll_records::build_poll;
use crate::seminar::PRESENTER_TIMEOUT;
use crate::seminar::entries::find_shown_poll;
use crate::storage::{Confirmations, Presentation, WriteProgress};
use crate::stored::{FileTimes, StoredRole, StoredState};

/// An older description is that of an earlier seminar, like a deck of this age.
const MAX_DESCRIPTION_AGE: Duration = Duration::from_secs(24 * 3600);

impl SoftState {
    /// Makes confirmations wait for [`Self::poll_write`] and [`Self::finish_write`].
    pub fn enable_storage(&mut self) {
        self.is_storage_enabled = true;
    }

    /// Sets the wall clock, in seconds since the Unix epoch. It only tells the age of a file from before a reboot.
    pub fn set_wall_clock(&mut self, now: LocalTime, unix_time_s: u32) {
        self.unix_epoch = now - Duration::from_secs(unix_time_s.into());
    }

    /// Merges `content`, which [`Self::poll_write`] of an earlier process returned `age` ago.
    pub fn restore_state(
        &mut self,
        now: LocalTime,
        content: &[u8],
        age: Duration,
    ) -> Result<(), ParseError> {
        let times = FileTimes {
            write_time: now - age,
            clock_time: now - age,
        };
        self.merge_file(now, content, times)
    }

    /// Merges `content` from before a reboot, whose age follows only from the wall clock and its
    /// reading `write_time_s`. Call it again with the same content after a step of that clock.
    pub fn restore_state_from_wall_time(
        &mut self,
        now: LocalTime,
        content: &[u8],
        write_time_s: u32,
    ) -> Result<(), ParseError> {
        let times = FileTimes {
            write_time: self.unix_epoch + Duration::from_secs(write_time_s.into()),
            clock_time: now,
        };
        self.merge_file(now, content, times)
    }

    /// Returns the content that must replace the stored one. The driver calls this after any input.
    pub fn poll_write(&mut self, now: LocalTime) -> Option<Vec<u8>> {
        (self.storage.start_write(now)).then(|| self.build_stored_state().to_bytes(now))
    }

    /// Handles the end of that write: it is durable, or the disk has failed and memory has to do.
    pub fn finish_write(&mut self, now: LocalTime) {
        self.storage.finish_write();
        self.update_derived_state(now);
    }

    /// Has the state written at once, unless the station only listens.
    pub fn request_write(&mut self) {
        self.storage.request_write();
    }

    /// Returns how far the writes have come.
    pub fn get_write_progress(&self) -> WriteProgress {
        self.storage.get_progress()
    }

    fn merge_file(
        &mut self,
        now: LocalTime,
        content: &[u8],
        times: FileTimes,
    ) -> Result<(), ParseError> {
        let state = StoredState::parse(content, times)?;
        let confirmed_seminars = state.seminars.iter().filter(|seminar| !seminar.is_draft());
        let last_seminar = confirmed_seminars.max_by_key(|seminar| seminar.activity.speaker_time);
        let last_id = last_seminar.map(|seminar| seminar.id);
        for seminar in state.seminars {
            self.seminars.restore_seminar(now, seminar);
        }
        self.seminars.end_predecessors(now);
        self.seminars.discard_old_seminars(self.current_id);
        self.own_questions.restore_questions(state.own_questions);
        self.own_answers.restore_ballots(state.ballots);
        self.poll_records.restore_polls(&state.poll_records);
        let mut focus_items = Vec::new();
        for item in state.items {
            match item {
                Item::Description(text) if now - times.write_time < MAX_DESCRIPTION_AGE => {
                    self.restore_description(now, (text, state.is_title_pending), times.write_time)
                }
                Item::Rectangles(..) | Item::Labels(_) => focus_items.push(item),
                _ => {}
            }
        }
        if !self.is_stored_role_outdated || self.resumed_role.is_some() {
            self.interrupted_role = state.role.map(|role| InterruptedRole {
                nonce: role.nonce,
                ended_id: role.ended_id,
                time: role.interruption_time.unwrap_or(now),
                focus_items,
            });
        }
        if let Some(id) = last_id {
            self.continue_restored_seminar(now, id);
        }
        // A restarted station shows no entries until it hears their seminar, but goes on showing an end.
        if let Some(last) = self.seminars.find_last_seminar()
            && self.current_id.is_none()
            && last.is_ended()
            && self.seminars.find_abandoned_draft(now, None).is_none()
            && now - last.activity.speaker_time < PRESENTER_TIMEOUT
        {
            (self.current_id, self.off_air_time) =
                (Some(last.id), Some(last.activity.speaker_time));
        }
        if !self.storage.is_in_use() {
            let presentation = self.storage.confirmed.presentation.take();
            self.storage.confirmed = self.build_confirmations(presentation);
        }
        self.has_restored_state = true;
        self.storage.request_write();
        self.update_derived_state(now);
        Ok(())
    }

    /// Passes the current state to the storage. A station that only listens stores nothing.
    pub(super) fn update_storage(&mut self, presentation: Option<Presentation>) {
        let confirmations = self.build_confirmations(presentation);
        let has_own_state = self.storage.is_in_use()
            || self.has_restored_state
            || !confirmations.own_question_ids.is_empty()
            || !self.own_answers.ballots.is_empty()
            || confirmations.presentation.is_some()
            || self.iter_own_items().next().is_some();
        let snapshot =
            (self.is_storage_enabled && has_own_state).then(|| self.build_stored_state());
        self.storage.set_state(snapshot, confirmations);
    }

    fn build_confirmations(&self, presentation: Option<Presentation>) -> Confirmations {
        let poll = (self.get_current_seminar()).and_then(|seminar| find_shown_poll(&seminar.state));
        let own_questions = self.own_questions.questions.iter();
        Confirmations {
            presentation,
            own_question_ids: own_questions.map(|own| own.question.id).collect(),
            own_answer: poll
                .and_then(|(id, poll)| Some((id, self.build_own_answer(&build_poll(id, poll))?))),
            poll_records: self.poll_records.list_records(),
        }
    }

    fn iter_own_items(&self) -> impl Iterator<Item = &Item> {
        [
            ItemKind::Description,
            ItemKind::Rectangles,
            ItemKind::Labels,
        ]
        .into_iter()
        .filter_map(|kind| self.announcer.announcement().get_item(kind))
    }

    fn build_stored_state(&self) -> StoredState {
        let interrupted_role = self.interrupted_role.as_ref();
        let focus_items = interrupted_role
            .into_iter()
            .flat_map(|role| &role.focus_items);
        let role = (self.role.as_ref().zip(self.get_own_grant())).map(|(role, grant)| StoredRole {
            nonce: grant.nonce,
            ended_id: self.current_id.filter(|_| role.has_ended),
            interruption_time: None,
        });
        let is_running = self
            .get_current_seminar()
            .is_some_and(|seminar| !seminar.is_ended());
        StoredState {
            seminars: self.seminars.iter_seminars().cloned().collect(),
            on_air_id: (self.current_id)
                .filter(|_| self.off_air_time.is_none() && (is_running || role.is_some())),
            has_presenter: self.get_presenter_grant().is_some(),
            own_questions: self.own_questions.questions.clone(),
            ballots: self.own_answers.ballots.clone(),
            poll_records: self.poll_records.list_polls(),
            items: self.iter_own_items().chain(focus_items).cloned().collect(),
            is_title_pending: self.description.is_title_pending,
            role: role.or(interrupted_role.map(|role| StoredRole {
                nonce: role.nonce,
                ended_id: role.ended_id,
                interruption_time: Some(role.time),
            })),
        }
    }
}
