//! Follows the seminar that the speakers name, and merges what its presenter announces.

use std::collections::BTreeMap;
use std::time::Duration;

use lectern_types::{GrantId, LocalTime, PollId, SeminarId, Slot, StationId};
use lectern_wire::state::{
    Acknowledgements, Answer, Directives, Item, ItemKind, PollState, Queue, QueueEntry, Register,
    SeminarPoint, SeminarState, Summary, Version,
};

use super::SoftState;
use crate::collector::Announcement;
use crate::seminar::Seminar;
use crate::seminar::entries::{
    build_lifecycle_part, build_poll_part, build_questions_part, build_title_part,
    find_current_poll,
};

/// The age of a presenter's last summary from which an outage may have hidden a change.
const MAX_SUMMARY_AGE: Duration = Duration::from_millis(500);
const MAX_CHANNEL_DELAY: Duration = Duration::from_millis(350);

/// What the last presenter of the current seminar announced. It is not part of the seminar's state.
#[derive(Debug, Default)]
pub(super) struct HeardItems {
    pub queue: Queue,
    /// The presenter that announced `queue`.
    pub queue_author: Option<GrantId>,
    /// Whether a presenter's poll, or its absence, has been heard. Until then the own one may be outdated.
    pub has_poll_arrived: bool,
    pub acknowledgements: Option<Acknowledgements>,
    /// Whether the present presenter announces `acknowledgements`.
    pub are_acknowledgements_current: bool,
    /// The answers that were heard on their way to the presenter, until it acknowledges them.
    pub answers: BTreeMap<(PollId, StationId), Answer>,
}

impl SoftState {
    /// Handles a release of `grant` that its user asked for, after the floor view that shows it.
    pub fn handle_user_release(&mut self, now: LocalTime, grant: GrantId) {
        self.record_role_release_of(grant);
        self.update_derived_state(now);
    }

    /// Handles a release of `grant` that states the `end` of a seminar, after the floor view that shows it.
    pub fn handle_ending_release(&mut self, now: LocalTime, grant: GrantId, end: SeminarPoint) {
        self.released_ending_grant = Some(grant);
        self.seminars.record_end(now, end);
        self.update_derived_state(now);
    }

    /// Returns the former presenters that were heard to have ended a seminar, which need not be the shown one.
    pub fn list_ending_grants(&self) -> Vec<GrantId> {
        (self.get_reports().into_iter().flatten())
            .filter_map(|(grant, report)| report.has_ended_seminar.then_some(grant))
            .chain(self.released_ending_grant)
            .collect()
    }

    /// Takes the clock and the activity from a summary of `grant` that arrived at `time`. Returns whether
    /// more may follow from it even if it has not changed.
    pub(super) fn record_summary(
        &mut self,
        time: LocalTime,
        grant: GrantId,
        summary: &Summary,
    ) -> bool {
        let is_presenter = summary.is_presenter && self.get_presenter_grant() == Some(grant);
        let is_speaker = !summary.report.is_file_only;
        let is_own = self.get_own_grant() == Some(grant);
        if let Some(role) = self.role.as_mut().filter(|_| is_own) {
            role.record_echo(time);
        }
        match summary.seminar_id {
            // The echo of a seminar that this station has just left would make that the newest.
            Some(id) if is_own && (self.role.is_some() || self.current_id != Some(id)) => {}
            Some(id) if is_speaker => {
                let seminar = self.seminars.insert_seminar(id, time);
                seminar.clock.observe_version(time, summary.clock);
                if is_presenter && !is_own {
                    seminar.record_presenter(time);
                } else if !seminar.is_ended() {
                    (seminar.activity.speaker_time, seminar.activity.is_heard) = (time, true);
                }
            }
            None if is_speaker => {
                let seminar = self.get_current_seminar_mut();
                if let Some(seminar) =
                    seminar.filter(|seminar| !seminar.activity.is_timed_out(time))
                {
                    seminar.activity.speaker_time = time;
                }
            }
            _ => {}
        }
        if !is_presenter || is_own {
            return false;
        }
        let was_heard = self.is_presenter_heard(time);
        self.last_presenter = Some((grant, time));
        !was_heard || summary.lifecycle.end.is_none() && self.has_waiting_questions()
    }

    /// Returns whether the present presenter's summary is recent enough to describe it at `now`.
    pub(super) fn is_presenter_heard(&self, now: LocalTime) -> bool {
        self.last_presenter.is_some_and(|(grant, time)| {
            self.get_presenter_grant() == Some(grant) && now - time < MAX_SUMMARY_AGE
        })
    }

    /// Merges the start and the end of each seminar that another speaker names.
    pub(super) fn merge_lifecycles(&mut self, now: LocalTime) {
        let summaries = self.iter_other_announcements();
        let summaries = Vec::from_iter(summaries.map(|(grant, state)| (grant, state.summary)));
        for (grant, summary) in summaries {
            if let Some(seminar) = summary
                .seminar_id
                .and_then(|id| self.seminars.find_seminar_mut(id))
            {
                seminar.merge_part(now, &build_lifecycle_part(summary.lifecycle));
            }
            if summary.report.is_role_released {
                self.record_role_release_of(grant);
            }
        }
        self.seminars.end_predecessors(now);
        self.own_questions.close_questions(&self.seminars);
    }

    /// Records that the user of `grant` has given up the presenter role, if that was the last presenter.
    pub(super) fn record_role_release_of(&mut self, grant: GrantId) {
        let is_last = (self.last_presenter).is_some_and(|(last_grant, _)| last_grant == grant)
            && (self.get_presenter_grant()).is_none_or(|presenter| presenter == grant);
        if let Some(seminar) = self.get_current_seminar_mut().filter(|_| is_last) {
            seminar.activity.is_role_released = true;
        }
    }

    /// Returns the seminar in which this station speaks under its present grant.
    pub(super) fn get_spoken_id(&self) -> Option<SeminarId> {
        let (grant, id) = self.spoken_seminar?;
        (self.get_own_grant() == Some(grant) && !self.is_file_only).then_some(id)
    }

    /// Lists the seminars that the speakers name, the own one first. A grant description stands in for a
    /// summary that has not arrived.
    pub(super) fn list_on_air_ids(&self) -> Vec<SeminarId> {
        let grants = Slot::ALL
            .into_iter()
            .filter_map(|slot| self.find_speaker(slot));
        let ids =
            (grants.filter(|&grant| Some(grant) != self.get_own_grant())).filter_map(|grant| {
                let described_id = self.described_ids[grant.slot.index()];
                (self.get_announcement(grant))
                    .map_or(described_id, |state| state.summary.seminar_id)
            });
        self.get_spoken_id().into_iter().chain(ids).collect()
    }

    /// Makes `id` the seminar that is shown.
    pub(super) fn set_current_seminar(&mut self, now: LocalTime, id: SeminarId) {
        let Some(seminar) = self.seminars.find_seminar(id) else {
            return;
        };
        let origin = seminar.state.lifecycle.origin.map(|origin| origin.value);
        let presenter = self.get_presenter_grant();
        let previous = (self.current_id.filter(|&previous_id| previous_id != id))
            .and_then(|id| self.seminars.find_seminar(id));
        // A presenter can pass from its draft through an ended seminar to a new one between two summaries.
        let draft_origin = (previous.filter(|previous| previous.is_draft() && origin.is_some()))
            .map(|draft| SeminarPoint {
                id: draft.id,
                version: Version::MAX,
            });
        for origin in origin.into_iter().chain(draft_origin) {
            (self.own_questions).move_questions(now, &self.seminars, origin, seminar, presenter);
        }
        let previous_id = self.current_id.replace(id);
        if previous_id != Some(id) {
            // The queue of a draft goes on in the seminar that takes its entries.
            let is_draft_merged = previous_id.zip(Some(Version::default()))
                == origin.map(|origin| (origin.id, origin.version));
            let heard = std::mem::take(&mut self.heard);
            if is_draft_merged {
                (self.heard.queue, self.heard.answers) = (heard.queue, heard.answers);
            }
            self.seminars.discard_old_seminars(self.current_id);
        }
    }

    /// Shows the presenter's seminar, or without a presenter that of a speaker.
    pub(super) fn follow_speakers(&mut self, now: LocalTime) {
        if self.role.take().is_some() {
            self.chair.handle_role_loss();
            if let Some(grant) = self.released_role_grant {
                self.record_role_release_of(grant);
            }
        }
        let presenter = self.get_presenter_announcement();
        let presenter = presenter.map(|(grant, announcement)| (grant, announcement.clone()));
        let ids = self.list_on_air_ids();
        let named_id = (presenter
            .as_ref()
            .and_then(|(_, state)| state.summary.seminar_id))
        .or(self.get_spoken_id())
        .or(self.current_id.filter(|id| ids.contains(id)))
        .or(ids
            .into_iter()
            .find(|&id| self.seminars.find_seminar(id).is_some()));
        if let Some(id) = named_id {
            self.set_current_seminar(now, id);
        }
        if let Some(grant) = self.get_own_grant() {
            self.spoken_seminar = named_id
                .filter(|_| !self.is_file_only)
                .map(|id| (grant, id));
        }
        (self.directives, self.heard.are_acknowledgements_current) = (Directives::default(), false);
        if let Some((grant, announcement)) = presenter.filter(|_| named_id == self.current_id) {
            self.directives = announcement.summary.directives;
            self.follow_presenter(now, grant, &announcement);
        }
        self.resolve_answer_conflict(now);
    }

    /// Returns whether the presenter goes on with the current seminar, because it has missed its end.
    pub(super) fn has_presenter_missed_end(&self) -> bool {
        self.role.is_none()
            && self.get_current_seminar().is_some_and(Seminar::is_ended)
            && (self.get_presenter_announcement())
                .is_some_and(|(_, state)| state.summary.lifecycle.end.is_none())
    }

    fn follow_presenter(&mut self, now: LocalTime, grant: GrantId, announcement: &Announcement) {
        let is_heard = self.is_presenter_heard(now);
        (self.interrupted_role)
            .take_if(|role| role.ended_id.is_some() && role.nonce != grant.nonce);
        if announcement.has_heard_opening {
            self.own_answers.witnessed_poll_id = announcement.summary.directives.exclusive_poll_id;
        }
        // The state of an ended seminar stays as it was, which tells its entries from that presenter's.
        if self.has_presenter_missed_end() {
            return;
        }
        let Some(seminar) = self
            .current_id
            .and_then(|id| self.seminars.find_seminar_mut(id))
        else {
            return;
        };
        if let Some(part) = announcement.get_state_item(ItemKind::TitleAndPoll) {
            seminar.merge_part(now, &part);
            self.heard.has_poll_arrived = true;
            if is_heard {
                reissue_exclusive_writes(seminar, now, &part, &announcement.summary.directives);
            }
        }
        if let Some(part) = announcement.get_state_item(ItemKind::Replies) {
            seminar.merge_part(now, &part);
        }
        if !announcement.is_item_pending(ItemKind::Queue) && !seminar.is_ended() {
            let queue = match announcement.get_item(ItemKind::Queue) {
                Some(Item::Queue(queue)) => queue.clone(),
                _ => Queue::default(),
            };
            if (Some(grant), &queue) != (self.heard.queue_author, &self.heard.queue) {
                let removals = queue.removed_ids.iter().copied().map(QueueEntry::Removed);
                let questions = queue.questions.iter().cloned().map(QueueEntry::Open);
                seminar.merge_part(now, &build_questions_part(removals.chain(questions)));
                seminar.removed_ids = queue.removed_ids.clone();
                (self.heard.queue_author, self.heard.queue) = (Some(grant), queue);
            }
        }
        // A summary that was sent before a question does not show that the seminar was still running.
        let summary_time = self.last_presenter.map(|(_, time)| time);
        let is_later = summary_time >= self.last_ask_time.map(|time| time + MAX_CHANNEL_DELAY);
        if is_heard && is_later && !seminar.is_ended() {
            let point = seminar.get_point(now);
            self.own_questions
                .bind_questions(&self.seminars, point, Some(grant));
        }
        self.follow_acknowledgements(now, announcement);
    }

    /// Notes when the current seminar goes off air.
    pub(super) fn update_air_status(&mut self, now: LocalTime) {
        let is_on_air = (self.current_id).is_some_and(|id| self.list_on_air_ids().contains(&id));
        self.off_air_time = (!is_on_air).then(|| self.off_air_time.unwrap_or(now));
    }
}

/// Raises the `announced` title and poll above the own ones, if their presenter knows that nobody wrote later.
/// A presenter's clock lags after a reboot, and a station that only listens cannot tell it so.
fn reissue_exclusive_writes(
    seminar: &mut Seminar,
    now: LocalTime,
    announced: &SeminarState,
    directives: &Directives,
) {
    let own = &seminar.state;
    let title = (announced.title.as_ref().zip(own.title.as_ref()))
        .filter(|(title, own)| {
            Some(title.version) == directives.exclusive_title_version && title.value != own.value
        })
        .map(|(title, own)| Register {
            version: Version(own.version.0 + 1),
            value: title.value.clone(),
        });
    let poll_part = (find_current_poll(announced).zip(find_current_poll(own)))
        .filter(|&((id, _), (own_id, _))| Some(id) == directives.exclusive_poll_id && id != own_id)
        .map(|((id, _), (_, own))| {
            let poll = PollState {
                version: Version(own.version.0 + 1),
                ..Default::default()
            };
            build_poll_part(id, poll)
        });
    for part in [build_title_part(title)].into_iter().chain(poll_part) {
        seminar.merge_part(now, &part);
    }
}
