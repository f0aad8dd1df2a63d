//! The times from which the end of a seminar, and the seminar of an own question, follow.

use std::time::Duration;

use lectern_types::{GrantId, LocalTime, QuestionId, SeminarId, Slot};
use lectern_wire::WireTime;
use lectern_wire::state::Directives;

use super::SoftState;
use crate::expiry::{END_TIMEOUT, Expiry, MAX_DETECTION_DELAY, PRESENTER_TIMEOUT};
use crate::packet_times::{DELAY_MARGIN, PacketTimes};

/// The age of a presenter's last summary from which an outage may have hidden the start of another seminar.
const MAX_SUMMARY_AGE: Duration = Duration::from_millis(500);

impl SoftState {
    /// Handles a release of `grant` that its user asked for, after the floor view that shows it.
    pub fn handle_user_release(&mut self, now: LocalTime, grant: GrantId) {
        let timers = &mut self.expiry_timers;
        if timers.last_presenter == Some(grant) && !timers.is_role_released {
            timers.is_role_released = self.floor.presenter.is_none();
        }
        // An outage makes the channel look idle too, also at an own release.
        if timers.is_role_released
            && self.is_channel_idle()
            && now - self.last_speaker_time < MAX_SUMMARY_AGE
        {
            self.seminar.title.confirm_clearing();
        }
        self.update_derived_state(now);
    }

    /// Returns whether the user ended the seminar under the own `grant`, which its release must say.
    pub fn has_ended_seminar(&self, grant: GrantId) -> bool {
        self.ending_grant == Some(grant)
    }

    /// Handles a release of `grant` that says so, after the floor view that shows it.
    pub fn handle_ending_release(&mut self, now: LocalTime, grant: GrantId) {
        self.released_ending_grant = Some(grant);
        if self.has_missed_end(grant) {
            self.seminar.apply_missed_end();
            self.update_derived_state(now);
        }
    }

    /// Returns the former presenters that were heard to have ended a seminar, which need not be the own one.
    pub fn list_ending_grants(&self) -> Vec<GrantId> {
        (self.get_reports().into_iter().flatten())
            .filter_map(|(grant, report)| report.has_ended_seminar.then_some(grant))
            .chain(self.released_ending_grant)
            .collect()
    }

    /// Returns whether `grant` was the last presenter of the running seminar. It may have left before its next summary.
    fn has_missed_end(&self, grant: GrantId) -> bool {
        self.get_queue_author_nonce() == Some(grant.nonce) && self.seminar.is_running()
    }

    /// Returns the nonce of the last presenter, also from before a restart, if the queue is that presenter's.
    pub(super) fn get_queue_author_nonce(&self) -> Option<u64> {
        if self.first_presenter_time.is_none() {
            return self.restored_author_nonce;
        }
        let grant = self.seminar.queue_author?;
        (self.expiry_timers.last_presenter == Some(grant)).then_some(grant.nonce)
    }

    /// Records that the user gives up the presenter role, before the floor view that shows it.
    pub fn record_role_release(&mut self) {
        if self.is_presenter() {
            self.released_role_grant = self.floor.floor_status.grant();
        }
    }

    /// Ends the seminar if its timers have expired.
    pub(super) fn update_expiry(&mut self, now: LocalTime) {
        if (self.get_reports().into_iter().flatten())
            .any(|(grant, report)| report.has_ended_seminar && self.has_missed_end(grant))
        {
            self.seminar.apply_missed_end();
        }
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
        // A downtime that lost the grant may have hidden a later presenter.
        let is_release_resumed = self.first_presenter_time.is_none()
            && (self.vacancy_grant)
                .is_some_and(|grant| self.floor.floor_status.grant() == Some(grant));
        self.expiry_timers.is_role_released |= is_released || is_release_resumed;
        self.expiry_timers
            .set_channel_use(now, self.get_channel_use());
        if let Some(expiry) = self.expiry_timers.poll_expiry(now) {
            self.apply_expiry(expiry);
        }
    }

    fn apply_expiry(&mut self, expiry: Expiry) {
        // Timers from a disk can run out early, until the wall clock is corrected.
        (self.unexpired_write_time_s).take_if(|_| self.first_presenter_time.is_none());
        self.seminar.handle_expiry(expiry);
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
        // A paused station reads its socket before its timers, which may be from its disk.
        if (self.expiry_timers.get_timeout_time()).is_some_and(|time| time <= now)
            && let Some(expiry) = self.expiry_timers.poll_expiry(now)
        {
            self.apply_expiry(expiry);
        }
        if let Some(grant) = self.get_presenter_grant() {
            if self.expiry_timers.last_presenter != Some(grant) {
                self.last_presenter_time = now;
            }
            self.expiry_timers.set_presenter(now, Some(grant));
            self.first_presenter_time.get_or_insert(now);
        }
    }

    /// Records that a speaker's packet arrived at `time`.
    pub(super) fn record_speaker(&mut self, time: LocalTime) {
        self.seminar.identity.has_idle_gap |= time - self.last_speaker_time >= END_TIMEOUT;
        self.last_speaker_time = time;
    }

    /// Makes the new question `id` wait for the next presenter's seminar, unless a presenter is heard.
    pub(super) fn record_question(&mut self, now: LocalTime, id: QuestionId) {
        let is_heard = (self.running_time).is_some_and(|(_, time)| now - time < MAX_SUMMARY_AGE);
        if self.is_presenter() || is_heard && self.get_presenter_announcement().is_some() {
            return;
        }
        self.seminar.questions.add_waiting_id(id);
        self.last_ask_time = Some(now);
        let waiting_ids = &self.seminar.questions.waiting_ids;
        self.ask_times.retain(|(id, _)| waiting_ids.contains(id));
        self.ask_times.push((id, now));
    }

    /// Dates the waiting questions from a disk by `stored_times`. Any other was asked by `now`.
    pub(super) fn restore_ask_times(
        &mut self,
        now: LocalTime,
        stored_times: &[(QuestionId, LocalTime)],
    ) {
        for &id in &self.seminar.questions.waiting_ids {
            let has_id = |entry: &&(QuestionId, LocalTime)| entry.0 == id;
            if !self.ask_times.iter().any(|entry| has_id(&entry)) {
                let entry = stored_times.iter().find(has_id);
                self.ask_times.push(entry.copied().unwrap_or((id, now)));
            }
        }
    }

    /// A station may learn of an end long after it, from a late summary or from its disk. A time that is
    /// too late would close questions of the next seminar.
    pub(super) fn record_end_time(&mut self, now: LocalTime) {
        let id = self.seminar.identity.get_id();
        let running_time = self
            .running_time
            .filter(|&(other_id, _)| Some(other_id) == id);
        if !self.seminar.is_ended {
            if self.is_presenter() {
                self.running_time = id.zip(Some(now));
            }
        } else if running_time.is_some() {
            self.end_time = running_time;
        }
    }

    /// Returns when a user ended the last seminar that `directives` show as ended, while a station may not know that.
    pub(super) fn find_announced_end_time(
        &self,
        now: LocalTime,
        directives: &Directives,
    ) -> Option<WireTime> {
        let (id, time) = self.end_time?;
        (find_ended_id(directives)? == id && now - time < PRESENTER_TIMEOUT).then(|| time.into())
    }

    /// Closes the waiting questions that were asked before the announced end, and makes the others
    /// part of the presenter's seminar if that is running.
    pub(super) fn handle_presenter_summary(
        &mut self,
        now: LocalTime,
        times: PacketTimes,
        directives: &Directives,
    ) {
        self.last_presenter_time = times.arrival_time;
        if !directives.is_ended && !self.is_presenter() {
            self.running_time = (self.seminar.identity.get_id()).zip(Some(times.arrival_time));
        }
        let waiting_count = self.seminar.questions.waiting_ids.len();
        if let Some((ended_id, wire_time)) = find_ended_id(directives).zip(directives.end_time)
            && let Some(end_time) = times.convert_time(wire_time)
            && self.seminar.stale_end.is_none()
        {
            let end_time = end_time - DELAY_MARGIN;
            if self.end_time.is_none_or(|(id, _)| id != ended_id) {
                self.end_time = Some((ended_id, end_time));
            }
            for &(id, _) in self.ask_times.iter().filter(|(_, time)| *time < end_time) {
                self.seminar.questions.close_waiting_question(id);
            }
        }
        let waiting_ids = &mut self.seminar.questions.waiting_ids;
        // A summary that was sent before a question does not show that the seminar was still running.
        let is_sent_later =
            (self.last_ask_time).is_none_or(|time| times.arrival_time - time >= DELAY_MARGIN);
        if !directives.is_ended && is_sent_later {
            waiting_ids.clear();
        }
        if std::mem::take(&mut self.seminar.identity.has_idle_gap)
            || waiting_ids.len() != waiting_count
        {
            self.update_derived_state(now);
        }
    }
}

/// Returns the seminar to which the end time of `directives` belongs.
fn find_ended_id(directives: &Directives) -> Option<SeminarId> {
    let lineage = directives.lineage?;
    Some(match directives.is_ended {
        true => directives.seminar?.id,
        false => lineage.predecessor?.id,
    })
}
