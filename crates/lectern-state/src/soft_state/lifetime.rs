//! The times from which the end of a seminar, and the seminar of an own question, follow.

use std::time::Duration;

use lectern_types::{GrantId, LocalTime, QuestionId, Slot};
use lectern_wire::WireTime;
use lectern_wire::state::Directives;

use super::SoftState;
use crate::expiry::{END_TIMEOUT, Expiry, PRESENTER_TIMEOUT};

/// The time after a presenter's last summary within which a running station stops naming it.
const MAX_DETECTION_DELAY: Duration = Duration::from_secs(10);

impl SoftState {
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
            // A holder's outage may have hidden a later presenter.
            let last_bits = self
                .expiry_timers
                .last_presenter
                .map(|grant| grant.nonce as u32);
            self.get_announcement(grant).is_some_and(|announcement| {
                let report = announcement.summary.report;
                report.is_role_released
                    && Option::zip(report.released_nonce_bits, last_bits)
                        .is_none_or(|(bits, last)| bits == last)
            })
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

    /// Passes the presenter of a new floor view to the timers.
    pub(super) fn record_presenter(&mut self, now: LocalTime) {
        let timers = &mut self.expiry_timers;
        // A paused station notices the loss of its presenter late.
        timers.set_presenter(
            now.min(self.last_presenter_time + MAX_DETECTION_DELAY),
            None,
        );
        if timers.last_presenter.is_some()
            && now - self.last_presenter_time >= PRESENTER_TIMEOUT + MAX_DETECTION_DELAY
        {
            (*timers, self.collectors) = Default::default();
            self.seminar.handle_expiry(Expiry::PresenterTimedOut);
        }
        if let Some(grant) = self.get_presenter_grant() {
            if self.expiry_timers.last_presenter != Some(grant) {
                self.last_presenter_time = now;
            }
            self.expiry_timers.set_presenter(now, Some(grant));
            self.first_presenter_time.get_or_insert(now);
        }
    }

    /// Records that a speaker is on air.
    pub(super) fn record_speaker(&mut self, now: LocalTime) {
        self.seminar.identity.has_idle_gap |= now - self.last_speaker_time >= END_TIMEOUT;
        self.last_speaker_time = now;
    }

    /// Makes the new question `id` wait for the next presenter's seminar, unless a presenter is heard.
    pub(super) fn record_question(&mut self, now: LocalTime, id: QuestionId) {
        if self.get_presenter_announcement().is_some() {
            return;
        }
        self.seminar.questions.add_waiting_id(id);
        let waiting_ids = &self.seminar.questions.waiting_ids;
        self.ask_times.retain(|(id, _)| waiting_ids.contains(id));
        self.ask_times
            .extend(self.seminar.is_running().then_some((id, now)));
    }

    pub(super) fn record_end_time(&mut self, now: LocalTime) {
        let id = self.seminar.identity.get_id();
        if self.seminar.is_ended && self.end_time.map(|(id, _)| id) != id {
            self.end_time = id.zip(Some(now));
        }
    }

    /// Returns when a user ended the predecessor in `directives`, while a station may not know that.
    pub(super) fn find_predecessor_end_time(
        &self,
        now: LocalTime,
        directives: &Directives,
    ) -> Option<WireTime> {
        let (predecessor, (id, time)) = (directives.lineage?.predecessor?, self.end_time?);
        (predecessor.id == id && now - time < PRESENTER_TIMEOUT).then(|| time.into())
    }

    /// Makes the waiting questions part of the presenter's seminar, except those that were asked
    /// before the end of its predecessor.
    pub(super) fn handle_presenter_summary(
        &mut self,
        now: LocalTime,
        send_time: WireTime,
        directives: &Directives,
    ) {
        self.last_presenter_time = now;
        let predecessor = directives.lineage.and_then(|lineage| lineage.predecessor);
        let waiting_ids = std::mem::take(&mut self.seminar.questions.waiting_ids);
        if let Some((predecessor, wire_time)) = predecessor.zip(directives.predecessor_end_time)
            && let Ok(age_us) = u64::try_from(send_time.micros_since(wire_time))
        {
            let end_time = now - Duration::from_micros(age_us);
            self.end_time
                .take_if(|(id, _)| *id != predecessor.id && !self.seminar.is_ended);
            self.end_time.get_or_insert((predecessor.id, end_time));
            for &(id, ask_time) in &self.ask_times {
                if ask_time < end_time && waiting_ids.contains(&id) {
                    self.seminar.questions.close_unsent_question(id);
                }
            }
        }
        if std::mem::take(&mut self.seminar.identity.has_idle_gap) || !waiting_ids.is_empty() {
            self.update_derived_state(now);
        }
    }
}
