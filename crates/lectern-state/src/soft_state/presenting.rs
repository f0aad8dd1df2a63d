//! What a station does as the presenter: it admits submissions, and announces the state that it has stored.

use std::sync::Arc;
use std::time::Duration;

use lectern_types::limits::{MAX_ANSWER_COUNT, MAX_QUESTION_COUNT};
use lectern_types::{LocalTime, PollId, PollPhase, Question, QuestionId, QuestionKey, SeminarId};
use lectern_wire::state::{
    Acknowledgements, Ballot, Directives, Item, ItemKind, PollResult, PollState, Queue, QueueEntry,
    Register, SeminarState, Submission, Version,
};
use serde::{Deserialize, Serialize};

use super::SoftState;
use super::selection::Discovery;
use crate::poll_records::build_record;
use crate::seminar::entries::{
    build_announced_poll_part, build_answers_part, build_poll_part, build_questions_part,
    build_replies_part, build_title_part, find_current_poll, find_shown_poll, list_newest_replies,
    list_open_questions,
};
use crate::seminar::merge_state;
use crate::storage::Presentation;
use crate::undo::UndoHistory;

/// The silence of a presenter after which another station can have taken the role.
const EXCLUSIVE_DURATION: Duration = Duration::from_secs(5);

/// A write of the user that is known to be the newest, because no other station has presented since.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ExclusiveWrite<T> {
    pub value: T,
    /// When that ends, unless an echo arrives.
    deadline: LocalTime,
}

impl<T> ExclusiveWrite<T> {
    pub(super) fn new(now: LocalTime, value: T) -> Self {
        let deadline = now + EXCLUSIVE_DURATION;
        Self { value, deadline }
    }
}

/// This station's turn as the presenter of one seminar.
#[derive(Debug, Default)]
pub(super) struct Role {
    /// Whether it announces the seminar's end, as opposed to learning of that from another station.
    pub has_ended: bool,
    pub discovery: Option<Discovery>,
    /// When it started this seminar or repeated its end, if it did so only because it knew no running one.
    pub guess_time: Option<LocalTime>,
    /// The entries that it has written, which move to a new seminar if this one turns out to have ended.
    pub writes: SeminarState,
    /// When each question that it has admitted was asked.
    pub ask_versions: Vec<(QuestionKey, Version)>,
    pub exclusive_title: Option<ExclusiveWrite<Register<Arc<str>>>>,
    pub exclusive_poll: Option<ExclusiveWrite<PollId>>,
    /// Whether the title is from a description that an earlier seminar has used.
    pub is_title_reused: bool,
    pub undo_history: UndoHistory,
}

impl Role {
    pub(super) fn new(has_ended: bool) -> Self {
        Self {
            has_ended,
            ..Default::default()
        }
    }

    /// Takes over what the user did in a draft whose entries have moved here.
    pub(super) fn continue_draft(&mut self, draft_role: Self) {
        self.exclusive_title = draft_role.exclusive_title;
        self.exclusive_poll = draft_role.exclusive_poll;
        self.undo_history = draft_role.undo_history;
    }

    /// Returns the entries of `state` that it has written, without the questions that were asked before `version`.
    pub(super) fn select_own_entries(
        &self,
        state: &SeminarState,
        version: Version,
    ) -> SeminarState {
        let mut entries = SeminarState {
            title: self.writes.title.clone(),
            replies: self.writes.replies.clone(),
            ..state.clone()
        };
        let is_new = |key: &QuestionKey| {
            (self.ask_versions.iter()).any(|asked| asked.0 == *key && asked.1 >= version)
        };
        Arc::make_mut(&mut entries.questions).retain(|key, _| is_new(key));
        Arc::make_mut(&mut entries.replies).retain(|key, _| is_new(key));
        Arc::make_mut(&mut entries.polls).retain(|id, _| {
            self.writes
                .polls
                .get(id)
                .is_some_and(|poll| poll.content.is_some())
        });
        entries
    }

    pub(super) fn poll_timeout(&self) -> Option<LocalTime> {
        self.discovery.as_ref().map(Discovery::get_deadline)
    }

    /// Handles the echo of an own summary that arrived at `time`.
    pub(super) fn record_echo(&mut self, time: LocalTime) {
        self.expire_exclusive_writes(time);
        let title_deadline = self
            .exclusive_title
            .as_mut()
            .map(|write| &mut write.deadline);
        let poll_deadline = self
            .exclusive_poll
            .as_mut()
            .map(|write| &mut write.deadline);
        for deadline in title_deadline.into_iter().chain(poll_deadline) {
            *deadline = (*deadline).max(time + EXCLUSIVE_DURATION);
        }
    }

    pub(super) fn expire_exclusive_writes(&mut self, now: LocalTime) {
        self.exclusive_title.take_if(|write| write.deadline <= now);
        self.exclusive_poll.take_if(|write| write.deadline <= now);
    }

    pub(super) fn name_exclusive_writes(&self, directives: &mut Directives) {
        let title = self.exclusive_title.as_ref();
        directives.exclusive_title_version = title.map(|write| write.value.version);
        directives.exclusive_poll_id = self.exclusive_poll.map(|write| write.value);
    }
}

impl SoftState {
    /// Returns the role of a station that presents.
    pub(super) fn get_role_mut(&mut self) -> &mut Role {
        self.role.get_or_insert_default()
    }

    /// Merges a write of this presenter.
    pub(super) fn write_part(&mut self, now: LocalTime, part: &SeminarState) {
        merge_state(&mut self.get_role_mut().writes, part);
        if let Some(seminar) = self.get_current_seminar_mut() {
            seminar.merge_part(now, part);
        }
    }

    /// Returns the version of this presenter's next write.
    pub(super) fn draw_version(&mut self, now: LocalTime) -> Version {
        let seminar = self.get_current_seminar_mut();
        seminar.map_or_else(Version::default, |seminar| seminar.clock.draw_version(now))
    }

    /// Returns the state of the current seminar, or empty state.
    pub(super) fn get_current_state(&self) -> SeminarState {
        (self.get_current_seminar()).map_or_else(Default::default, |seminar| seminar.state.clone())
    }

    /// Applies the holders' and the own submissions, and returns what is to be announced once it is stored.
    pub(super) fn update_role(&mut self, now: LocalTime) -> Option<Presentation> {
        self.resume_interrupted_role(now);
        let submissions = self.iter_other_announcements().filter_map(|(_, state)| {
            match (
                state.summary.seminar_id,
                state.get_item(ItemKind::Submission),
            ) {
                (Some(id), Some(Item::Submission(submission))) => Some((id, submission.clone())),
                _ => None,
            }
        });
        for (id, submission) in Vec::from_iter(submissions) {
            self.apply_submission(now, id, &submission);
        }
        self.review_seminar(now);
        if !self.get_role_mut().has_ended {
            self.apply_pending_title(now);
            let point = self.get_current_seminar()?.get_point(now);
            self.own_questions
                .bind_questions(&self.seminars, point, self.get_own_grant());
            self.resolve_answer_conflict(now);
            for submission in self.list_own_submissions(true) {
                self.apply_submission(now, point.id, &submission);
            }
            self.reissue_own_writes(now);
            self.update_result(now);
        }
        self.chair.update_requests(&self.get_reports());
        self.update_call(now);
        self.build_presentation(now)
    }

    /// Admits the new entries of a `submission` to the seminar `id`, and merges its state.
    pub(super) fn apply_submission(
        &mut self,
        now: LocalTime,
        id: SeminarId,
        submission: &Submission,
    ) {
        if let Some(offer) = submission.offer {
            self.handle_offer(now, offer);
        }
        let Some(seminar) = self
            .get_current_seminar_mut()
            .filter(|seminar| !seminar.is_ended())
        else {
            return;
        };
        let origin = seminar.state.lifecycle.origin.map(|origin| origin.value);
        if seminar.id == id {
            seminar.merge_part(now, &submission.state);
        } else if origin
            .is_none_or(|origin| (origin.id, origin.version) != (id, Version::default()))
        {
            return;
        }
        // The sender of a removed question has missed the removal, so that is announced again.
        let returned_ids = (submission.state.questions.values())
            .filter(|entry| matches!(entry, QueueEntry::Open(_)))
            .map(QueueEntry::get_id);
        let ids = returned_ids.chain(
            submission
                .questions
                .iter()
                .map(|question| question.value.id),
        );
        seminar.announce_removals(ids);
        for question in &submission.questions {
            self.admit_question(now, question);
        }
        if let Some(ballot) = &submission.ballot {
            self.count_ballot(now, ballot);
        }
    }

    fn admit_question(&mut self, now: LocalTime, question: &Register<Arc<Question>>) {
        let key = question.value.id.get_key();
        let has_room = self.get_current_seminar().is_some_and(|seminar| {
            !seminar.state.questions.contains_key(&key)
                && list_open_questions(&seminar.state).len() < MAX_QUESTION_COUNT
        });
        if has_room {
            let (version, value) = (self.draw_version(now), question.value.clone());
            self.get_role_mut()
                .ask_versions
                .push((key, question.version));
            let entry = QueueEntry::Open(Register { version, value });
            self.write_part(now, &build_questions_part([entry]));
        }
    }

    fn count_ballot(&mut self, now: LocalTime, ballot: &Ballot) {
        let poll = self
            .get_current_seminar()
            .and_then(|seminar| find_shown_poll(&seminar.state));
        let is_counted = poll.is_some_and(|(id, poll)| {
            let counted = poll.answers.get(&ballot.station_id);
            (id, poll.phase) == (ballot.poll_id, PollPhase::Open)
                && counted.map_or(poll.answers.len() < MAX_ANSWER_COUNT, |old| {
                    *old < ballot.answer
                })
        });
        if is_counted {
            let answer = (ballot.station_id, ballot.answer.clone());
            if let Some(seminar) = self.get_current_seminar_mut() {
                seminar.merge_part(now, &build_answers_part(ballot.poll_id, [answer]));
            }
        }
    }

    /// Writes the user's title or poll again if an older one with a higher version has replaced it.
    fn reissue_own_writes(&mut self, now: LocalTime) {
        let state = self.get_current_state();
        let role = self.get_role_mut();
        role.expire_exclusive_writes(now);
        let poll_id = role.exclusive_poll.map(|write| write.value);
        if let Some(mut write) = role.exclusive_title.take() {
            match &state.title {
                Some(title) if title.value == write.value.value => {
                    write.value.version = title.version
                }
                _ => {
                    write.value.version = self.draw_version(now);
                    self.write_part(now, &build_title_part(Some(write.value.clone())));
                }
            }
            self.get_role_mut().exclusive_title = Some(write);
        }
        let current_id = find_current_poll(&state).map(|(id, _)| id);
        if let Some(id) =
            poll_id.filter(|id| state.polls.contains_key(id) && Some(*id) != current_id)
        {
            let poll = PollState {
                version: self.draw_version(now),
                ..Default::default()
            };
            self.write_part(now, &build_poll_part(id, poll));
        }
    }

    /// Publishes the tally. Answers that an earlier presenter counted may return after the publication.
    fn update_result(&mut self, now: LocalTime) {
        let state = self.get_current_state();
        let Some((id, poll)) =
            find_shown_poll(&state).filter(|(_, poll)| poll.phase == PollPhase::Published)
        else {
            return;
        };
        let tally = build_record(id, poll).tally;
        if poll.result.as_ref().is_none_or(|result| {
            tally.station_count > result.station_count
                || tally.station_count == result.station_count && tally.counts != result.counts
        }) {
            let result = Some(PollResult {
                station_count: tally.station_count,
                version: self.draw_version(now),
                counts: tally.counts,
            });
            let poll = PollState {
                result,
                ..Default::default()
            };
            self.write_part(now, &build_poll_part(id, poll));
        }
    }

    /// Removes the questions `ids`, or with IDs from [`QuestionId::get_withdrawn_id`] withdraws them.
    pub(super) fn remove_questions(&mut self, now: LocalTime, ids: &[QuestionId]) {
        let entries = ids.iter().copied().map(QueueEntry::Removed);
        self.write_part(now, &build_questions_part(entries));
    }

    pub(super) fn build_presentation(&mut self, now: LocalTime) -> Option<Presentation> {
        let (grant, role) = (self.get_own_grant(), self.role.as_ref()?);
        let seminar = self.seminars.find_seminar_mut(self.current_id?)?;
        let mut queue = Queue::default();
        if !role.has_ended {
            seminar.announce_removals(
                self.heard
                    .queue
                    .questions
                    .iter()
                    .map(|listed| listed.value.id),
            );
            let questions = list_open_questions(&seminar.state).into_iter();
            queue.questions = questions.take(MAX_QUESTION_COUNT).cloned().collect();
            queue.removed_ids = seminar.removed_ids.clone();
        }
        self.directives = Directives {
            is_slot_reserved: seminar.slot_reservation.value && !role.has_ended,
            candidate_id: role.discovery.and_then(|discovery| discovery.candidate_id),
            ..self.chair.directives
        };
        self.last_presenter = grant.zip(Some(now));
        (self.heard.queue_author, self.heard.queue) = (grant, queue.clone());
        self.heard.acknowledgements = build_acknowledgements(&seminar.state);
        (
            self.heard.has_poll_arrived,
            self.heard.are_acknowledgements_current,
        ) = (true, true);
        Some(Presentation {
            seminar_id: seminar.id,
            state: seminar.state.clone(),
            queue,
            directives: self.directives,
        })
    }

    /// Names the own seminar in the summary. A presenter announces the newest presentation that is stored.
    pub(super) fn announce_seminar(&mut self, now: LocalTime) {
        let presentation = self.storage.confirmed.presentation.clone();
        // A holder that only sends files names the presenter's seminar for its submissions.
        let is_named =
            self.get_spoken_id().is_some() || self.get_presenter_announcement().is_some();
        let seminar = self.get_current_seminar().filter(|_| is_named);
        let (id, lifecycle, mut directives) = match &presentation {
            Some(own) => (Some(own.seminar_id), own.state.lifecycle, own.directives),
            None => (
                seminar.map(|seminar| seminar.id),
                seminar
                    .map(|seminar| seminar.state.lifecycle)
                    .unwrap_or_default(),
                Directives::default(),
            ),
        };
        if let Some(role) = &self.role {
            role.name_exclusive_writes(&mut directives);
        }
        self.announcer.set_seminar_id(id);
        (self.announcer).update_summary(|summary| {
            (summary.lifecycle, summary.directives) = (lifecycle, directives)
        });
        let (state, queue) = presentation
            .map(|own| (own.state, own.queue))
            .unwrap_or_default();
        // The title stays while the seminar is shown as ended.
        let mut title_and_poll = build_title_part(state.title.clone());
        let state = if lifecycle.end.is_some() {
            SeminarState::default()
        } else {
            state
        };
        if let Some((id, poll)) = find_current_poll(&state) {
            title_and_poll.polls = build_announced_poll_part(id, poll).polls;
        }
        let acknowledgements = build_acknowledgements(&state);
        for item in [
            Item::Queue(queue),
            Item::TitleAndPoll(title_and_poll),
            Item::Acknowledgements(
                acknowledgements.filter(|list| list.is_closed || !list.versions.is_empty()),
            ),
            Item::Replies(build_replies_part(
                list_newest_replies(&state).into_iter().cloned(),
            )),
        ] {
            self.announcer.set_items(now, [item]);
        }
    }
}

fn build_acknowledgements(state: &SeminarState) -> Option<Acknowledgements> {
    let (poll_id, poll) = find_shown_poll(state)?;
    let versions = poll
        .answers
        .iter()
        .map(|(&id, answer)| (id, answer.version));
    Some(Acknowledgements {
        poll_id,
        is_closed: poll.phase != PollPhase::Open,
        versions: Arc::new(versions.collect()),
    })
}
