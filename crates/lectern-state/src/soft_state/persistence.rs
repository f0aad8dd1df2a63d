//! Collects the state that outlasts the process, and merges it again after a restart.

use std::time::Duration;

use lectern_types::LocalTime;
use lectern_wire::ParseError;
use lectern_wire::state::{Item, ItemKind, StoredState};

use super::SoftState;
use super::resumption::InterruptedRole;
use crate::expiry::{END_TIMEOUT, ExpiryTimers};
use crate::seminar::Presentation;
use crate::storage::{Confirmations, REFRESH_INTERVAL, Snapshot, WriteProgress};

/// An older description is that of an earlier seminar, like a deck of this age.
const MAX_DESCRIPTION_AGE: Duration = Duration::from_secs(24 * 3600);

impl SoftState {
    /// Makes confirmations wait for [`Self::poll_write`] and [`Self::finish_write`].
    pub fn enable_storage(&mut self) {
        self.is_storage_enabled = true;
    }

    /// Sets the wall clock, in seconds since the Unix epoch. It only orders what nothing else orders.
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
        self.merge_stored_state(now, StoredState::parse(content)?, age, None);
        Ok(())
    }

    /// Merges `content` from before a reboot, whose age follows only from the wall clock and its
    /// reading `write_time_s`. Call it again with the same content after a step of that clock.
    pub fn restore_state_from_wall_time(
        &mut self,
        now: LocalTime,
        content: &[u8],
        write_time_s: u32,
    ) -> Result<(), ParseError> {
        // A second merge could only undo what users have changed since.
        if self.first_presenter_time.is_some() && self.unexpired_write_time_s == Some(write_time_s)
        {
            return Ok(());
        }
        let age = (now - self.unix_epoch).saturating_sub(Duration::from_secs(write_time_s.into()));
        self.merge_stored_state(now, StoredState::parse(content)?, age, Some(write_time_s));
        Ok(())
    }

    fn merge_stored_state(
        &mut self,
        now: LocalTime,
        mut state: StoredState,
        age: Duration,
        write_time_s: Option<u32>,
    ) {
        let store_time = now - age.min(MAX_DESCRIPTION_AGE);
        let mut timers = ExpiryTimers::from_vacancy(store_time, state.vacancy, REFRESH_INTERVAL);
        // The timers would have stopped at the first presenter, had the state been read in time.
        let stop_time = self.first_presenter_time.unwrap_or(now);
        let unverified_deadline_s =
            (write_time_s.zip(timers.get_timeout_time())).map(|(time_s, deadline)| {
                time_s.saturating_add((deadline - store_time).as_secs() as u32)
            });
        let expiry = timers.poll_expiry(stop_time);
        self.unexpired_write_time_s = write_time_s.filter(|_| expiry.is_none());
        let has_speaker = state
            .seminar
            .as_ref()
            .is_some_and(|seminar| seminar.has_speaker);
        let presenter_time = store_time - state.vacancy.unwrap_or_default().duration;
        let speaker_time = match has_speaker {
            true => store_time,
            false => (state.speaker_age).map_or(presenter_time, |age| store_time - age),
        };
        let stored_id = state
            .seminar
            .as_ref()
            .and_then(|seminar| Some(seminar.identity?.0.id));
        let own_id = self.seminar.identity.get_id();
        if self.first_presenter_time.is_none()
            && (own_id.is_none() || own_id == stored_id || expiry.is_none())
        {
            (self.expiry_timers, self.last_speaker_time) = (timers, speaker_time);
            // An earlier call took the same state for newer than it is.
            if let Some(expiry) = expiry.filter(|_| own_id.is_some() && self.resumed_role.is_none())
            {
                self.seminar.handle_expiry(expiry);
            }
        }
        let presenter_time_s = self.convert_to_unix_time(presenter_time);
        let mut stored_seminar = (state.seminar.take()).unwrap_or_else(|| {
            self.seminar
                .build_migrated_seminar(&state, presenter_time_s)
        });
        // A wall clock that is behind would hide the gap of a reboot.
        stored_seminar.has_idle_gap |=
            stop_time - speaker_time >= END_TIMEOUT || write_time_s.is_some();
        state.seminar = Some(stored_seminar);
        let mut focus_items = Vec::new();
        for item in &state.items {
            match item {
                Item::Description(text) if age < MAX_DESCRIPTION_AGE => {
                    self.restore_description(now, text.clone(), store_time)
                }
                Item::Rectangles(..) | Item::Labels(_) => focus_items.push(item.clone()),
                _ => {}
            }
        }
        let deadline = timers.poll_timeout().filter(|_| expiry.is_none());
        self.interrupted_role =
            (state.presenter_nonce.zip(deadline)).map(|(nonce, deadline)| InterruptedRole {
                nonce,
                focus_items,
                deadline,
            });
        let poll_id = (state.polls.current_poll.as_ref()).map(|stored| stored.poll.id);
        let poll_age = state.poll_age;
        // A wall clock that is behind would date the end too late.
        let end_age = state.end_age.filter(|_| write_time_s.is_none());
        self.end_time = (self.end_time).or(end_age.map(|(id, age)| (id, store_time - age)));
        // One that is ahead would date a question too early.
        let question_ages = state
            .question_ages
            .iter()
            .filter(|_| write_time_s.is_none());
        let ask_times = Vec::from_iter(question_ages.map(|&(id, age)| (id, store_time - age)));
        // The entries that this process already has may be from a later presenter.
        self.restored_author_nonce = (state.queue_author_nonce)
            .filter(|&nonce| own_id.is_none() || self.restored_author_nonce == Some(nonce));
        self.seminar
            .restore_state(state, expiry, unverified_deadline_s);
        self.restore_ask_times(now, &ask_times);
        // A wall clock cannot date the poll, since these times are to correct one.
        let polls = &mut self.seminar.polls;
        if write_time_s.is_none() && polls.get_current_id() == poll_id {
            polls.record_current_poll(store_time);
            if let Some(age) = poll_age {
                polls.record_opening(store_time - age);
            }
        }
        if !self.storage.is_in_use() {
            let presentation = self.storage.confirmed.presentation.take();
            self.storage.confirmed = self.build_confirmations(presentation);
        }
        self.has_restored_state = true;
        self.storage.request_write();
        self.update_derived_state(now);
    }

    /// Returns the content that must replace the stored one. The driver calls this after any input.
    pub fn poll_write(&mut self, now: LocalTime) -> Option<Vec<u8>> {
        self.storage.poll_write(now, self.last_speaker_time)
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

    /// Passes the current state to the storage. A station that only listens stores nothing.
    pub(super) fn update_storage(&mut self, presentation: Option<Presentation>) {
        let confirmations = self.build_confirmations(presentation);
        let has_own_state = self.storage.is_in_use()
            || self.has_restored_state
            || !confirmations.own_question_ids.is_empty()
            || confirmations.own_answer.is_some()
            || confirmations.presentation.is_some()
            || self.iter_own_items().next().is_some();
        let snapshot = (self.is_storage_enabled && has_own_state).then(|| self.build_snapshot());
        self.storage
            .set_presenter_heard(self.get_presenter_grant().is_some());
        self.storage.poll_opening_time = self.seminar.polls.opening.get_lower_bound();
        self.storage.end_time = self.end_time;
        self.storage.ask_times.clone_from(&self.ask_times);
        self.storage.queue_author_nonce = self.get_queue_author_nonce();
        self.storage.set_state(snapshot, confirmations);
    }

    fn build_confirmations(&mut self, presentation: Option<Presentation>) -> Confirmations {
        let (questions, polls) = (&self.seminar.questions, &mut self.seminar.polls);
        let poll_id = polls.get_shown_poll().map(|poll| poll.id);
        Confirmations {
            presentation,
            own_question_ids: (questions.own_questions().iter())
                .map(|own| own.question.id)
                .collect(),
            own_answer: poll_id.zip(polls.get_own_answer()),
            poll_records: polls.update_records(),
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

    fn build_snapshot(&self) -> Snapshot {
        let mut state = self.seminar.build_stored_state(!self.is_channel_idle());
        let interrupted_role = self.interrupted_role.as_ref();
        let focus_items = interrupted_role
            .into_iter()
            .flat_map(|role| &role.focus_items);
        state
            .items
            .extend(self.iter_own_items().chain(focus_items).cloned());
        let grant = (self.floor.floor_status.grant()).filter(|_| self.is_presenter());
        state.presenter_nonce =
            (grant.map(|grant| grant.nonce)).or(interrupted_role.map(|role| role.nonce));
        (state, self.expiry_timers)
    }
}
