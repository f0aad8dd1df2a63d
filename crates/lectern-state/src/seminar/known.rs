//! The seminars that a station knows, and which of them it continues by default.

use lectern_types::{LocalTime, SeminarId};
use lectern_wire::state::SeminarPoint;

use super::Seminar;
use super::entries::build_end_part;

const MAX_SEMINAR_COUNT: usize = 16;
/// The newest seminars whose answers are kept.
const MAX_ANSWERED_SEMINAR_COUNT: usize = 3;

#[derive(Debug, Default)]
pub(crate) struct KnownSeminars(Vec<Seminar>);

impl KnownSeminars {
    pub(crate) fn find_seminar(&self, id: SeminarId) -> Option<&Seminar> {
        self.0.iter().find(|seminar| seminar.id == id)
    }

    pub(crate) fn find_seminar_mut(&mut self, id: SeminarId) -> Option<&mut Seminar> {
        self.0.iter_mut().find(|seminar| seminar.id == id)
    }

    /// Returns the seminar `id`, which is added if it is new.
    pub(crate) fn insert_seminar(&mut self, id: SeminarId, now: LocalTime) -> &mut Seminar {
        let index = self.0.iter().position(|seminar| seminar.id == id);
        let index = index.unwrap_or_else(|| {
            self.0.push(Seminar::new(id, now));
            self.0.len() - 1
        });
        &mut self.0[index]
    }

    pub(crate) fn iter_seminars(&self) -> impl Iterator<Item = &Seminar> {
        self.0.iter()
    }

    /// Lists the seminars, starting with the one that was last heard running.
    pub(crate) fn list_newest_first(&self) -> Vec<&Seminar> {
        let mut seminars = Vec::from_iter(&self.0);
        seminars.sort_by_key(|seminar| (seminar.activity.is_heard, seminar.activity.speaker_time));
        seminars.reverse();
        seminars
    }

    /// Returns the newest seminar that is no draft.
    pub(crate) fn find_last_seminar(&self) -> Option<&Seminar> {
        let mut seminars = self.list_newest_first().into_iter();
        seminars.find(|seminar| !seminar.is_draft())
    }

    /// Returns that seminar, unless it has ended or timed out.
    pub(crate) fn find_default_seminar(&self, now: LocalTime) -> Option<&Seminar> {
        self.find_last_seminar()
            .filter(|seminar| !seminar.is_ended() && !seminar.activity.is_timed_out(now))
    }

    /// Returns the newest seminar other than `excluded_id`, if it is a draft whose presenter was interrupted.
    pub(crate) fn find_abandoned_draft(
        &self,
        now: LocalTime,
        excluded_id: Option<SeminarId>,
    ) -> Option<&Seminar> {
        let mut seminars = self.list_newest_first().into_iter();
        let is_merged = |draft: &Seminar| {
            let mut origins = self
                .0
                .iter()
                .filter_map(|seminar| seminar.state.lifecycle.origin);
            draft.is_draft() && origins.any(|origin| origin.value.id == draft.id)
        };
        (seminars.find(|seminar| Some(seminar.id) != excluded_id && !is_merged(seminar)))
            .filter(|seminar| seminar.is_draft() && !seminar.activity.is_timed_out(now))
    }

    /// Merges the end of a seminar, if that seminar is known.
    pub(crate) fn record_end(&mut self, now: LocalTime, end: SeminarPoint) {
        if let Some(seminar) = self.find_seminar_mut(end.id) {
            seminar.merge_part(now, &build_end_part(end.version));
        }
    }

    /// Ends each seminar that another names as its predecessor.
    pub(crate) fn end_predecessors(&mut self, now: LocalTime) {
        for index in 0..self.0.len() {
            if let Some(end) = self.0[index].state.lifecycle.predecessor {
                self.record_end(now, end);
            }
        }
    }

    /// Merges a seminar from a disk. Its activity counts unless this process knows of later activity.
    pub(crate) fn restore_seminar(&mut self, now: LocalTime, stored: Seminar) {
        let Some(seminar) = self.find_seminar_mut(stored.id) else {
            return self.0.push(stored);
        };
        seminar.merge_part(now, &stored.state);
        (seminar.clock).observe_version(now, stored.clock.read_version(now));
        seminar.slot_reservation = (stored.slot_reservation).max(seminar.slot_reservation);
        if !seminar.activity.is_heard
            && seminar.activity.presenter_version <= stored.activity.presenter_version
        {
            (seminar.activity, seminar.removed_ids) = (stored.activity, stored.removed_ids);
        }
    }

    /// Forgets the oldest seminars, and the answers of the older ones. `current_id` stays whole.
    pub(crate) fn discard_old_seminars(&mut self, current_id: Option<SeminarId>) {
        let ids = self
            .list_newest_first()
            .into_iter()
            .map(|seminar| seminar.id);
        let ids = Vec::from_iter(ids.filter(|&id| Some(id) != current_id));
        self.0.retain_mut(|seminar| {
            let index = ids.iter().position(|&id| id == seminar.id);
            if index >= Some(MAX_ANSWERED_SEMINAR_COUNT - 1) {
                seminar.discard_answers(0);
            }
            index < Some(MAX_SEMINAR_COUNT - 1)
        });
    }
}
