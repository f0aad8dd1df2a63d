//! What this station sends to the presenter, in its own slot or in short grants.

use std::sync::Arc;

use lectern_types::LocalTime;
use lectern_types::limits::MAX_QUESTION_COUNT;
use lectern_wire::ParseError;
use lectern_wire::state::{Item, ItemKind, Offer, SeminarPoint, Submission};

use super::SoftState;
use crate::relay::RelayBackoff;
use crate::seminar::entries::{build_lifecycle_part, find_shown_poll};
use crate::submission::{
    AnnouncedItems, build_state_submission, extend_submission, list_missing_parts, pack_submissions,
};

/// The bodies of returned entries in a holder's item, and in one round of short grants.
const MAX_RETURNED_BODY_COUNT: usize = 5;

/// The submissions that wait for short grants.
#[derive(Debug)]
pub(super) struct Outbox {
    pub relay_backoff: RelayBackoff,
    submissions: Vec<Submission>,
    /// Their seminar, and its clock when the first was added. A body that changes needs a new bid.
    point: Option<SeminarPoint>,
    /// The first offer of a seminar to the present draft, for the same reason.
    offer: Option<Offer>,
    is_changed: bool,
}

impl Outbox {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            relay_backoff: RelayBackoff::new(seed),
            submissions: Vec::new(),
            point: None,
            offer: None,
            is_changed: false,
        }
    }
}

impl SoftState {
    /// Returns whether the presenter lacks something that this station must send.
    pub fn has_submissions(&self) -> bool {
        !self.outbox.submissions.is_empty()
    }

    /// Returns the pending submissions as bodies of at most 1,150 bytes, each of which may arrive alone or repeatedly.
    pub fn get_submission_bodies(&self) -> Vec<Vec<u8>> {
        let submissions = self.outbox.submissions.iter();
        Vec::from_iter(
            submissions.filter_map(|submission| Some(submission.to_body(self.outbox.point?))),
        )
    }

    /// Returns whether those bodies have changed, once.
    pub fn poll_submission_change(&mut self) -> bool {
        std::mem::take(&mut self.outbox.is_changed)
    }

    /// Handles one of any station's [`Self::get_submission_bodies`].
    pub fn handle_submission_body(
        &mut self,
        now: LocalTime,
        body: &[u8],
    ) -> Result<(), ParseError> {
        let (point, submission) = Submission::parse_body(body)?;
        if let Some(seminar) = self.seminars.find_seminar_mut(point.id) {
            seminar.clock.observe_version(now, point.version);
        }
        if self.role.is_some() {
            self.apply_submission(now, point.id, &submission);
            self.update_derived_state(now);
        } else if self.current_id == Some(point.id) {
            self.record_heard_answers(&submission);
        }
        Ok(())
    }

    /// Lists the own answer and withdrawals, and with `includes_questions` the own questions that the queue lacks.
    pub(super) fn list_own_submissions(&self, includes_questions: bool) -> Vec<Submission> {
        let mut submissions = Vec::from_iter(
            self.build_answer_submission()
                .filter(|_| self.has_used_channel || self.role.is_some()),
        );
        submissions.extend(self.list_withdrawals());
        if includes_questions {
            submissions.extend(self.list_question_submissions(false));
        }
        submissions
    }

    pub(super) fn update_submissions(&mut self, now: LocalTime) {
        let presenter = self
            .get_presenter_announcement()
            .filter(|_| self.role.is_none());
        let seminar = self.get_current_seminar().filter(|seminar| {
            presenter.is_some_and(|(_, state)| state.summary.seminar_id == Some(seminar.id))
        });
        let point = seminar.map(|seminar| seminar.get_point(now));
        // What the presenter needs at once, the questions for which it may have no room, and what it lacks.
        let (mut urgent, mut questions, mut returned) = (Vec::new(), Vec::new(), Vec::new());
        let mut offer = None;
        let may_transmit = self.has_used_channel || self.get_own_grant().is_some();
        if let Some(((grant, announcement), seminar)) = presenter.zip(seminar) {
            if !seminar.is_ended() {
                urgent = self.list_own_submissions(false);
            }
            let (lifecycle, announced) = (seminar.state.lifecycle, announcement.summary.lifecycle);
            if may_transmit
                && (self.has_presenter_missed_end()
                    || lifecycle.is_confirmed && !announced.is_confirmed)
            {
                urgent.push(build_state_submission(build_lifecycle_part(lifecycle)));
            }
            if may_transmit && !seminar.is_ended() {
                // A new presenter's queue takes a whole transfer to show what it lacks.
                let is_queue_current = self.heard.queue_author == Some(grant);
                questions = self
                    .list_question_submissions(!is_queue_current && self.get_own_grant().is_some());
                let poll_id = find_shown_poll(&seminar.state).map(|(id, _)| id);
                let announced = AnnouncedItems {
                    queue: is_queue_current.then_some(&self.heard.queue),
                    title_and_poll: announcement.get_state_item(ItemKind::TitleAndPoll),
                    replies: announcement.get_state_item(ItemKind::Replies),
                    acknowledgements: (poll_id.and_then(|id| self.find_acknowledgements(id)))
                        .filter(|_| self.heard.are_acknowledgements_current),
                };
                let own_ids = Vec::from_iter(
                    self.own_questions
                        .questions
                        .iter()
                        .map(|own| own.question.id),
                );
                returned = list_missing_parts(
                    &seminar.state,
                    &announced,
                    &own_ids,
                    self.own_answers.station_id,
                );
                if seminar.is_draft() {
                    offer = self.build_offer(now, announcement.summary.directives.candidate_id);
                }
            }
        }
        let outbox = &mut self.outbox;
        let is_same_offer = |old: &Offer| {
            offer.is_some_and(|new| (new.point.id, new.is_ended) == (old.point.id, old.is_ended))
        };
        outbox.offer = outbox.offer.filter(is_same_offer).or(offer);
        urgent.extend(outbox.offer.map(|offer| Submission {
            offer: Some(offer),
            ..Default::default()
        }));
        outbox.relay_backoff.set_missing_count(now, returned.len());
        let returned = pack_submissions(returned.into_iter().map(build_state_submission));
        let returned = Vec::from_iter(returned.take(MAX_RETURNED_BODY_COUNT));

        let mut item = Submission::default();
        for submission in urgent.iter().chain(&questions).chain(&returned) {
            extend_submission(&mut item, submission);
        }
        self.announcer
            .set_items(now, [Item::Submission(Arc::new(item))]);

        if self.heard.queue.questions.len() >= MAX_QUESTION_COUNT {
            questions.clear();
        }
        // A station that bids for its user returns one body without a backoff. Only the first bodies get
        // time slots, and one that changes needs a new bid, so the own ones share none with others' entries.
        let returned_count = match self.outbox.relay_backoff.is_relaying() {
            true => MAX_RETURNED_BODY_COUNT,
            false => usize::from(!urgent.is_empty() || !questions.is_empty()),
        };
        let submissions = pack_submissions(urgent).chain(pack_submissions(questions));
        let submissions =
            Vec::from_iter(submissions.chain(returned.into_iter().take(returned_count)));
        let outbox = &mut self.outbox;
        let point = point.filter(|_| !submissions.is_empty());
        let point = (outbox
            .point
            .filter(|old| point.is_some_and(|new| new.id == old.id)))
        .or(point);
        outbox.is_changed |= (point, &submissions) != (outbox.point, &outbox.submissions);
        (outbox.point, outbox.submissions) = (point, submissions);
    }
}
