//! The own answer on its way to the presenter, and the copy of the other stations' answers.
//!
//! Every station hears an answer on its way. It becomes part of the seminar's state when the presenter
//! acknowledges it, so the presenter need not repeat it.

use std::sync::Arc;

use lectern_types::limits::MAX_ANSWER_COUNT;
use lectern_types::{AnswerStatus, CommandError, LocalTime, OwnAnswer, Poll, PollId, PollPhase};
use lectern_wire::state::{Acknowledgements, Answer, Ballot, Item, ItemKind, Submission};

use super::SoftState;
use crate::collector::Announcement;
use crate::poll_records::list_counts;
use crate::seminar::entries::{build_answers_part, find_current_poll, find_shown_poll};
use crate::submission::build_state_submission;
use crate::validation::check_votes;

/// The most answers that wait for an acknowledgement.
const MAX_HEARD_COUNT: usize = 2 * MAX_ANSWER_COUNT;

impl SoftState {
    /// Submits this station's votes for each option of the poll with `id`.
    ///
    /// The votes of an [`AnswerStatus::Stored`] answer are accepted even if the poll has closed.
    pub fn answer_poll(
        &mut self,
        now: LocalTime,
        id: PollId,
        counts: &[u32],
    ) -> Result<(), CommandError> {
        self.check_not_ended()?;
        let poll = self.view.poll.as_ref().filter(|poll| poll.id == id);
        let poll = poll.ok_or(CommandError::NoSuchPoll)?;
        let is_stored = (self.view.own_answer.as_ref())
            .is_some_and(|own| own.status == AnswerStatus::Stored && own.counts == counts);
        if poll.phase == PollPhase::Open {
            check_votes(counts, poll.options.len())?;
            self.own_answers.enter_answer(id, counts);
        } else if !is_stored {
            return Err(CommandError::PollClosed);
        }
        self.has_used_channel = true;
        self.update_derived_state(now);
        Ok(())
    }

    /// Keeps the answers of any station's `submission` until the presenter acknowledges them.
    pub(super) fn record_heard_answers(&mut self, submission: &Submission) {
        let ballots = (submission.ballot.iter())
            .map(|ballot| ((ballot.poll_id, ballot.station_id), &ballot.answer));
        let returned_answers = submission.state.polls.iter().flat_map(|(&poll_id, poll)| {
            (poll.answers.iter()).map(move |(&station_id, answer)| ((poll_id, station_id), answer))
        });
        for (key, answer) in ballots.chain(returned_answers) {
            let heard = self.heard.answers.get(&key);
            if heard.map_or(self.heard.answers.len() < MAX_HEARD_COUNT, |old| {
                old < answer
            }) {
                self.heard.answers.insert(key, answer.clone());
            }
        }
    }

    /// Does the same for the submissions that holders send in their own slots.
    pub(super) fn collect_heard_answers(&mut self) {
        let items = (self.iter_other_announcements())
            .filter_map(|(_, state)| state.get_item(ItemKind::Submission));
        for item in Vec::from_iter(items.filter(|_| self.role.is_none()).cloned()) {
            if let Item::Submission(submission) = item {
                self.record_heard_answers(&submission);
            }
        }
    }

    /// Takes the presenter's acknowledgements of the current poll, and merges the answers that they list.
    pub(super) fn follow_acknowledgements(&mut self, now: LocalTime, announcement: &Announcement) {
        let state = self.get_current_state();
        let Some(((poll_id, _), announced)) =
            find_shown_poll(&state).zip(announcement.get_state_item(ItemKind::TitleAndPoll))
        else {
            return;
        };
        let is_poll_announced = find_current_poll(&announced).is_some_and(|(id, _)| id == poll_id);
        let list = match announcement.get_item(ItemKind::Acknowledgements) {
            Some(Item::Acknowledgements(Some(list))) if list.poll_id == poll_id => list.clone(),
            _ if is_poll_announced
                && announcement.summary.has_item[ItemKind::Acknowledgements as usize] =>
            {
                return;
            }
            _ => Acknowledgements {
                poll_id,
                is_closed: false,
                versions: Arc::default(),
            },
        };
        if let Some(own) = self.own_answers.find_ballot(poll_id).cloned() {
            self.heard
                .answers
                .insert((poll_id, own.station_id), own.answer);
        }
        let mut counted_answers = Vec::new();
        self.heard.answers.retain(|&(id, station_id), answer| {
            let version = list.versions.get(&station_id).filter(|_| id == poll_id);
            if version == Some(&answer.version) {
                counted_answers.push((station_id, answer.clone()));
            }
            id == poll_id && version < Some(&answer.version)
        });
        drop(state);
        if let Some(seminar) = self.get_current_seminar_mut() {
            seminar.merge_part(now, &build_answers_part(poll_id, counted_answers));
        }
        (
            self.heard.acknowledgements,
            self.heard.are_acknowledgements_current,
        ) = (Some(list), true);
    }

    /// Has the own answer replace, or step aside for, another process's answer under the same station ID.
    pub(super) fn resolve_answer_conflict(&mut self, now: LocalTime) {
        let state = self.get_current_state();
        let Some((poll_id, poll)) = find_shown_poll(&state) else {
            return;
        };
        let Some(old) = self.own_answers.find_ballot(poll_id).cloned() else {
            return;
        };
        let counted = poll.answers.get(&old.station_id);
        let listed = (self.find_acknowledgements(poll_id))
            .and_then(|list| list.versions.get(&old.station_id));
        let Some(version) = counted.map(|answer| answer.version).max(listed.copied()) else {
            return;
        };
        let was_counted = self
            .storage
            .confirmed
            .own_answer
            .as_ref()
            .is_some_and(|(id, answer)| {
                let counts = list_counts(&old.answer, answer.counts.len());
                (*id, answer.status, &answer.counts) == (poll_id, AnswerStatus::Counted, &counts)
            });
        self.own_answers.resolve_conflict(poll_id, version);
        // An answer that a namesake has displaced stays counted, even if the poll has closed.
        if let Some(new) = self.own_answers.find_ballot(poll_id).cloned()
            && was_counted
            && new.station_id != old.station_id
            && let Some(seminar) = self.get_current_seminar_mut()
        {
            seminar.merge_part(
                now,
                &build_answers_part(poll_id, [(new.station_id, new.answer)]),
            );
        }
    }

    /// Returns the own answer if the presenter lacks it and would count it.
    pub(super) fn build_answer_submission(&self) -> Option<Submission> {
        let (poll_id, poll) = find_shown_poll(&self.get_current_seminar()?.state)?;
        let ballot = self.own_answers.find_ballot(poll_id)?;
        let is_list_known = self.heard.are_acknowledgements_current;
        let is_pending = self.role.is_some()
            || self.get_answer_status(ballot, poll.phase) == AnswerStatus::Sending
                // An answer from a disk waits for the list, which may have a newer one.
                && (is_list_known || !self.own_answers.is_restored(poll_id));
        if self.find_counted_answer(ballot) == Some(&ballot.answer) {
            let part = build_answers_part(poll_id, [(ballot.station_id, ballot.answer.clone())]);
            return (is_pending && is_list_known).then(|| build_state_submission(part));
        }
        (is_pending && poll.phase == PollPhase::Open).then(|| Submission {
            ballot: Some(ballot.clone()),
            ..Default::default()
        })
    }

    /// Returns the own answer to `poll`, or one that was counted under this station's ID before it lost its disk.
    pub(super) fn build_own_answer(&self, poll: &Poll) -> Option<OwnAnswer> {
        let ballot = self.own_answers.find_ballot(poll.id).cloned().or_else(|| {
            let (state, station_id) = (
                &self.get_current_seminar()?.state,
                self.own_answers.station_id,
            );
            let answer = state.polls.get(&poll.id)?.answers.get(&station_id)?.clone();
            (self.own_answers.witnessed_poll_id != Some(poll.id)).then_some(Ballot {
                poll_id: poll.id,
                station_id,
                answer,
            })
        })?;
        Some(OwnAnswer {
            counts: list_counts(&ballot.answer, poll.options.len()),
            status: self.get_answer_status(&ballot, poll.phase),
        })
    }

    /// Keeps a record of each poll during which this station presents, and updates it afterwards.
    pub(super) fn update_poll_record(&mut self) {
        let state = self.get_current_state();
        let is_presenting = self.role.as_ref().is_some_and(|role| !role.has_ended);
        if let Some((id, poll)) = find_current_poll(&state)
            && (is_presenting && find_shown_poll(&state).is_some()
                || self.poll_records.has_record(id))
        {
            self.poll_records.merge_poll(id, poll);
        }
    }

    pub(super) fn find_acknowledgements(&self, poll_id: PollId) -> Option<&Acknowledgements> {
        (self.heard.acknowledgements.as_ref()).filter(|list| list.poll_id == poll_id)
    }

    fn find_counted_answer(&self, ballot: &Ballot) -> Option<&Answer> {
        let poll = self
            .get_current_seminar()?
            .state
            .polls
            .get(&ballot.poll_id)?;
        poll.answers.get(&ballot.station_id)
    }

    fn get_answer_status(&self, ballot: &Ballot, phase: PollPhase) -> AnswerStatus {
        let was_counted = self.find_counted_answer(ballot) == Some(&ballot.answer);
        let Some(list) = self.find_acknowledgements(ballot.poll_id) else {
            return if was_counted {
                AnswerStatus::Counted
            } else {
                AnswerStatus::Sending
            };
        };
        let listed = list.versions.get(&ballot.station_id);
        let has_room = listed.is_some() || list.versions.len() < MAX_ANSWER_COUNT;
        let is_final = list.is_closed && phase != PollPhase::Open;
        if listed == Some(&ballot.answer.version) {
            AnswerStatus::Counted
        } else if has_room && (was_counted || !is_final) {
            AnswerStatus::Sending
        } else {
            AnswerStatus::Missed
        }
    }
}
