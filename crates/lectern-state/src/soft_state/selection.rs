//! Chooses the seminar of a new presenter, and starts and ends seminars.
//!
//! A presenter that is unsure starts a *draft*: a working seminar that is not yet confirmed. If the other
//! stations name a seminar to continue, the draft's entries move there.

use std::time::Duration;

use lectern_types::{CommandError, KnownSeminar, LocalTime, SeminarChoice, SeminarId};
use lectern_wire::state::{Lifecycle, Offer, SeminarPoint, SeminarState, Version};
use rand::Rng;

use super::SoftState;
use super::presenting::Role;
use crate::seminar::Seminar;
use crate::seminar::entries::{build_end_part, build_lifecycle_part, shift_entries};

/// How long a draft waits for an offer. An offer takes about 1.5 s, and this allows for three losses.
const OFFER_TIMEOUT: Duration = Duration::from_secs(8);
/// How long it waits to hear that its candidate has ended. A presenter lists its disk's entries within 3 s.
const CANDIDATE_TIMEOUT: Duration = Duration::from_millis(2500);
/// The milliseconds by which two stations' last summaries of one speaker differ at most through loss.
const LAST_SUMMARY_MARGIN: u64 = 5000;

/// A draft's wait for what other stations know.
#[derive(Clone, Copy, Debug)]
pub(super) struct Discovery {
    start_time: LocalTime,
    /// The seminar that is continued unless a station says that it has ended.
    pub candidate_id: Option<SeminarId>,
}

impl Discovery {
    pub(super) fn get_deadline(&self) -> LocalTime {
        self.start_time + (self.candidate_id).map_or(OFFER_TIMEOUT, |_| CANDIDATE_TIMEOUT)
    }
}

impl SoftState {
    /// Sets the seminar of the next presenter role, if no running one is on air then.
    pub fn choose_seminar(&mut self, choice: SeminarChoice) -> Result<(), CommandError> {
        if let SeminarChoice::Continue(id) = choice {
            let seminar = self.seminars.find_seminar(id);
            if seminar.ok_or(CommandError::NoSuchSeminar)?.is_ended() {
                return Err(CommandError::SeminarEnded);
            }
        }
        self.choice = self.role.is_none().then_some(choice);
        Ok(())
    }

    /// Lists the seminars that a presenter could continue, newest first.
    pub fn list_unended_seminars(&self, now: LocalTime) -> Vec<KnownSeminar> {
        let default_id = self
            .seminars
            .find_default_seminar(now)
            .map(|seminar| seminar.id);
        let seminars = self.seminars.list_newest_first().into_iter();
        let seminars = seminars.filter(|seminar| !seminar.is_ended() && !seminar.is_draft());
        Vec::from_iter(seminars.map(|seminar| KnownSeminar {
            id: seminar.id,
            title: (seminar.state.title.clone()).unwrap_or_default().value,
            off_air_duration: now - seminar.activity.speaker_time,
            is_default: Some(seminar.id) == default_id,
        }))
    }

    /// Takes the presenter role in the seminar that is on air, that the user chose, or that is the default.
    pub(super) fn start_role(&mut self, now: LocalTime) {
        let (choice, on_air_ids) = (self.choice.take(), self.list_on_air_ids());
        for &id in &on_air_ids {
            // Only a grant description can have named an unknown one, and that names no draft.
            if self.seminars.find_seminar(id).is_none() {
                self.seminars
                    .insert_seminar(id, now)
                    .state
                    .lifecycle
                    .is_confirmed = true;
            }
        }
        let is_running = |id: &SeminarId| {
            (self.seminars.find_seminar(*id)).is_some_and(|seminar| !seminar.is_ended())
        };
        let joined_id = on_air_ids
            .iter()
            .copied()
            .find(is_running)
            .or(match choice {
                Some(SeminarChoice::Continue(id)) => Some(id).filter(is_running),
                _ => None,
            });
        let last_id = self.seminars.find_last_seminar().map(|seminar| seminar.id);
        let ended_id =
            (self.find_interrupted_end()).filter(|&id| choice.is_none() && last_id == Some(id));
        let was_interrupted = self.interrupted_role.is_some();
        let default_seminar = self.seminars.find_default_seminar(now);
        let default_id = default_seminar.map(|seminar| seminar.id);
        // A station that has been off may have missed the end.
        let is_default_sure =
            default_seminar.is_some_and(|seminar| seminar.activity.is_heard || was_interrupted);
        let draft_id = (self.seminars.find_abandoned_draft(now, None)).map(|draft| draft.id);

        (self.role, self.is_stored_role_outdated) = (Some(Role::default()), true);
        self.released_role_grant = None;
        if let Some(id) = joined_id.or(ended_id) {
            self.enter_seminar(now, id);
        } else if choice.is_some() {
            self.start_seminar(now);
            self.confirm_seminar(now);
        } else if let Some(id) = draft_id.or(default_id.filter(|_| is_default_sure)) {
            self.enter_seminar(now, id);
        } else {
            self.start_seminar(now);
        }
        let is_draft = self.get_current_seminar().is_some_and(Seminar::is_draft);
        let is_guess = is_draft || joined_id.is_none() && ended_id.is_some();
        self.get_role_mut().guess_time = is_guess.then_some(now);
        if is_draft {
            self.get_role_mut().discovery = Some(Discovery {
                start_time: now,
                candidate_id: default_id,
            });
        }
        self.resume_interrupted_role(now);
    }

    /// Continues the seminar `id` from a disk that was read late, if that would have been the default.
    pub(super) fn continue_restored_seminar(&mut self, now: LocalTime, id: SeminarId) {
        let (Some(role), Some(seminar)) = (&mut self.role, self.seminars.find_seminar(id)) else {
            return;
        };
        let is_default = |time| !seminar.is_ended() && !seminar.activity.is_timed_out(time);
        if seminar.activity.is_heard || !role.guess_time.is_some_and(is_default) {
            return;
        }
        match &mut role.discovery {
            Some(discovery) => discovery.candidate_id = discovery.candidate_id.or(Some(id)),
            None if role.has_ended => self.enter_seminar(now, id),
            None => self.merge_draft(now, id),
        }
    }

    /// Ends the presented seminar at its user's command.
    pub(super) fn end_seminar(&mut self, now: LocalTime) {
        self.finish_discovery(now);
        let Some(seminar) = self
            .get_current_seminar_mut()
            .filter(|seminar| !seminar.is_ended())
        else {
            return;
        };
        let version = seminar.clock.draw_version(now);
        seminar.merge_part(now, &build_end_part(version));
        let end = SeminarPoint {
            id: seminar.id,
            version,
        };
        self.own_end = self.get_own_grant().zip(Some(end));
        self.enter_seminar(now, end.id);
    }

    /// Starts the seminar that follows the presented, ended one.
    pub(super) fn start_next_seminar(&mut self, now: LocalTime) {
        let predecessor = self.get_current_seminar().map(find_end);
        self.start_seminar(now);
        if let Some(seminar) = self.get_current_seminar_mut() {
            seminar.state.lifecycle.is_confirmed = true;
            seminar.state.lifecycle.predecessor = predecessor;
        }
    }

    /// Applies the deadline of a draft, and leaves a seminar that another user turns out to have ended.
    pub(super) fn review_seminar(&mut self, now: LocalTime) {
        let (Some(role), Some(seminar)) = (&self.role, self.get_current_seminar()) else {
            return;
        };
        if let Some(end) = seminar.state.lifecycle.end.filter(|_| !role.has_ended) {
            let origin = SeminarPoint {
                id: seminar.id,
                version: Version(end.0 + 1),
            };
            let entries = role.select_own_entries(&seminar.state, origin.version);
            let exclusive_poll = role.exclusive_poll;
            self.start_next_seminar(now);
            self.take_entries(now, origin, &entries);
            self.get_role_mut().exclusive_poll = exclusive_poll;
        } else if let Some(discovery) = role.discovery {
            let is_confirmed = !seminar.is_draft();
            let candidate = discovery
                .candidate_id
                .and_then(|id| self.seminars.find_seminar(id));
            let candidate_id = candidate
                .filter(|seminar| !seminar.is_ended())
                .map(|seminar| seminar.id);
            let discovery = Discovery {
                candidate_id,
                ..discovery
            };
            self.get_role_mut().discovery = Some(discovery).filter(|_| !is_confirmed);
            if discovery.get_deadline() <= now {
                self.finish_discovery(now);
            }
        }
    }

    /// Returns what this station knows better than the presenter of a draft with `candidate_id`.
    pub(super) fn build_offer(
        &self,
        now: LocalTime,
        candidate_id: Option<SeminarId>,
    ) -> Option<Offer> {
        let seminar = match candidate_id {
            Some(id) => self
                .seminars
                .find_seminar(id)
                .filter(|seminar| seminar.is_ended()),
            None => (self.seminars.find_default_seminar(now))
                .or_else(|| self.seminars.find_abandoned_draft(now, self.current_id)),
        }?;
        Some(Offer {
            point: seminar.get_point(now),
            last_version: (seminar.state.lifecycle.end)
                .unwrap_or(seminar.activity.get_last_version()),
            is_ended: seminar.is_ended(),
        })
    }

    /// Continues the offered seminar, unless this presenter has already decided against it with the same knowledge.
    pub(super) fn handle_offer(&mut self, now: LocalTime, offer: Offer) {
        let id = offer.point.id;
        if offer.is_ended {
            let version = offer.last_version;
            return self.seminars.record_end(now, SeminarPoint { id, version });
        }
        let discovery = self.role.as_ref().and_then(|role| role.discovery);
        let is_news = self.seminars.find_seminar(id).is_none_or(|known| {
            let last_version = known.activity.get_last_version();
            !known.is_ended() && offer.last_version.0 > last_version.0 + LAST_SUMMARY_MARGIN
        });
        if is_news && discovery.is_some_and(|discovery| discovery.candidate_id.is_none()) {
            let seminar = self.seminars.insert_seminar(id, now);
            seminar.clock.observe_version(now, offer.point.version);
            self.merge_draft(now, id);
        }
    }

    /// Continues the candidate of the draft, or else confirms the draft as a new seminar.
    fn finish_discovery(&mut self, now: LocalTime) {
        match self
            .get_role_mut()
            .discovery
            .take()
            .map(|discovery| discovery.candidate_id)
        {
            Some(Some(id)) => self.merge_draft(now, id),
            Some(None) => self.confirm_seminar(now),
            None => {}
        }
    }

    /// Continues the seminar `id` with the entries of the presented draft.
    fn merge_draft(&mut self, now: LocalTime, id: SeminarId) {
        let Some(draft) = self.get_current_seminar().cloned() else {
            return;
        };
        let mut draft_role = std::mem::take(self.get_role_mut());
        let mut entries = draft.state;
        if draft_role.is_title_reused {
            (entries.title, draft_role.exclusive_title) = (None, None);
        }
        self.enter_seminar(now, id);
        let origin = SeminarPoint {
            id: draft.id,
            version: Version::default(),
        };
        self.take_entries(now, origin, &entries);
        self.get_role_mut().continue_draft(draft_role);
        if let Some(seminar) = self
            .get_current_seminar_mut()
            .filter(|_| draft.slot_reservation.value)
        {
            seminar.slot_reservation = seminar.build_write(now, true);
        }
    }

    /// Writes the `entries` that followed `origin` into the presented seminar, and says so to their askers.
    fn take_entries(&mut self, now: LocalTime, origin: SeminarPoint, entries: &SeminarState) {
        let Some(seminar) = self.get_current_seminar_mut() else {
            return;
        };
        let (id, offset) = (seminar.id, seminar.clock.read_version(now));
        let lifecycle = Lifecycle {
            is_confirmed: true,
            origin: Some(seminar.build_write(now, origin)),
            ..Default::default()
        };
        seminar.merge_part(now, &build_lifecycle_part(lifecycle));
        self.write_part(now, &shift_entries(entries, offset));
        let ask_versions = entries.questions.keys().map(|&key| (key, Version::MAX));
        self.get_role_mut().ask_versions.extend(ask_versions);
        self.set_current_seminar(now, id);
    }

    /// Presents a new draft, whose title is the first line of the own description.
    fn start_seminar(&mut self, now: LocalTime) {
        let last_seminar = self.seminars.find_last_seminar();
        let predecessor = last_seminar
            .filter(|seminar| seminar.is_ended())
            .map(find_end);
        let id = SeminarId(self.rng.random_range(1..=u64::MAX));
        self.seminars
            .insert_seminar(id, now)
            .state
            .lifecycle
            .predecessor = predecessor;
        let is_title_reused = !self.description.is_title_pending;
        self.description.is_title_pending = true;
        self.enter_seminar(now, id);
        self.get_role_mut().is_title_reused = is_title_reused;
    }

    /// Makes the presented draft a seminar, which ends the last one that this station knows.
    fn confirm_seminar(&mut self, now: LocalTime) {
        let lifecycle = Lifecycle {
            is_confirmed: true,
            predecessor: self.seminars.find_last_seminar().map(find_end),
            ..Default::default()
        };
        self.write_part(now, &build_lifecycle_part(lifecycle));
        self.seminars.end_predecessors(now);
    }

    /// Presents the known seminar `id` from now on.
    fn enter_seminar(&mut self, now: LocalTime, id: SeminarId) {
        let seminar = self.seminars.insert_seminar(id, now);
        seminar.record_presenter(now);
        let has_ended = seminar.is_ended();
        self.role = Some(Role::new(has_ended));
        self.own_end.take_if(|_| !has_ended);
        self.set_current_seminar(now, id);
        self.spoken_seminar = self.get_own_grant().zip(Some(id));
        self.apply_pending_title(now);
    }
}

/// Returns the end of `seminar`. Without one, a successor ends it where its last presenter was heard.
fn find_end(seminar: &Seminar) -> SeminarPoint {
    SeminarPoint {
        id: seminar.id,
        version: (seminar.state.lifecycle.end).unwrap_or(seminar.activity.presenter_version),
    }
}
