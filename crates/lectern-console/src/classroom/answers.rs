//! Students' answers to the current poll. Only their sum leaves this module.

use std::collections::HashSet;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use axum::http::StatusCode;
use lectern_station::StationError;
use lectern_types::{AnswerStatus, OwnAnswer, Poll, PollId, PollPhase, SeminarId, StateView};
use serde::{Deserialize, Serialize};

use super::student::{Student, StudentId};
use crate::api::PollIdText;
use crate::error::ApiError;

/// An address may cast this many votes, or one per open page if it is a router with more behind it.
const MIN_VOTE_LIMIT_PER_ADDRESS: usize = 32;
const MAX_VOTE_COUNT: usize = 5000;

/// The anonymous sum of the answers.
#[derive(Serialize)]
pub(crate) struct CampusTally {
    poll_id: PollIdText,
    /// The votes for each option.
    counts: Vec<u32>,
    /// Far fewer addresses than votes mean a router, or a student who votes many times.
    address_count: usize,
    /// The votes that the station's answer does not include.
    unsent_count: usize,
}

/// A student's own vote.
#[derive(Debug, Default, PartialEq, Serialize)]
pub(crate) struct VoteResponse {
    option: Option<usize>,
    /// `None` until the operator has sent it.
    status: Option<AnswerStatus>,
    /// The option under which the presenter counts the student, which a later vote may not have replaced yet.
    counted_option: Option<usize>,
}

#[derive(Default)]
pub(crate) struct BallotBox(Mutex<Ballots>);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Vote {
    student: Student,
    option: usize,
    /// `None` unless the station's answer includes it.
    status: Option<AnswerStatus>,
    /// The student's option in the sum that was last sent, and in the last one that was counted.
    sent_option: Option<usize>,
    counted_option: Option<usize>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Ballots {
    /// The poll that the station shows.
    #[serde(skip)]
    poll: Option<Arc<Poll>>,
    #[serde(skip)]
    shown_seminar_id: Option<SeminarId>,
    /// The newest poll that got a vote. Its votes outlast any time in which it is not shown.
    poll_id: Option<PollId>,
    /// The seminar in which that poll was last shown.
    #[serde(default)]
    seminar_id: Option<SeminarId>,
    votes: Vec<Vote>,
    /// The sum that was last sent as the station's answer.
    sent_counts: Vec<u32>,
    /// The votes in other polls, from a late disk or a backup. Only the poll that is shown tells which are the newest.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    other_polls: Vec<Ballots>,
}

impl BallotBox {
    /// Records the poll that the station shows and the delivery of its answer. Returns whether the end
    /// of the seminar has deleted votes.
    pub(super) fn follow_view(&self, view: &StateView) -> bool {
        let mut ballots = self.lock();
        let mut other_polls = std::mem::take(&mut ballots.other_polls);
        let other_count = other_polls.len();
        other_polls.retain(|other| !other.has_seminar_ended(view));
        let is_changed = ballots.has_seminar_ended(view)
            && !std::mem::take(&mut *ballots).votes.is_empty()
            || other_polls.len() < other_count;
        let shown_id = view.poll.as_ref().map(|poll| poll.id);
        if let Some(shown) = (other_polls.iter_mut()).find(|other| other.poll_id == shown_id) {
            std::mem::swap(&mut *ballots, shown);
            other_polls.retain(|other| other.poll_id.is_some());
        }
        ballots.other_polls = other_polls;
        (ballots.poll, ballots.shown_seminar_id) = (view.poll.clone(), view.seminar.id);
        if (view.poll.as_ref()).is_some_and(|poll| ballots.poll_id == Some(poll.id)) {
            ballots.seminar_id = view.seminar.id;
        }
        if let Some(answer) = &view.own_answer {
            ballots.follow_answer(answer);
        }
        is_changed
    }

    pub(super) fn clone_ballots(&self) -> Ballots {
        self.lock().clone()
    }

    /// Adds the votes from before a restart, except those that have been replaced since.
    pub(super) fn restore_ballots(&self, mut stored: Ballots) {
        let mut ballots = self.lock();
        let other_polls = std::mem::take(&mut stored.other_polls);
        for stored in [stored].into_iter().chain(other_polls) {
            let is_same_poll = |other: &Ballots| other.poll_id == stored.poll_id;
            if let Some(index) = ballots.other_polls.iter().position(is_same_poll) {
                ballots.other_polls[index].merge_votes(stored);
            } else if ballots.poll_id.is_none() || is_same_poll(&ballots) {
                ballots.merge_votes(stored);
            } else if stored.poll_id.is_some() {
                ballots.other_polls.push(stored);
            }
        }
    }

    /// Stores or replaces the vote of `student`, whose address has `page_count` open pages.
    pub(super) fn cast_vote(
        &self,
        student: Student,
        id: PollId,
        option: usize,
        page_count: usize,
    ) -> Result<(), ApiError> {
        let mut ballots = self.lock();
        let poll = ballots.find_poll(id)?;
        if poll.phase != PollPhase::Open {
            return Err(ApiError::new(StatusCode::CONFLICT, "the poll is closed"));
        }
        if option >= poll.options.len() {
            let message = format!(
                "option is {option}, but the poll has {} options",
                poll.options.len()
            );
            return Err(ApiError::bad_request(message));
        }
        if ballots.poll_id.replace(id) != Some(id) {
            (ballots.votes, ballots.sent_counts) = Default::default();
            ballots.other_polls.clear();
            ballots.seminar_id = ballots.shown_seminar_id;
        }
        let votes = &mut ballots.votes;
        if let Some(vote) = votes.iter_mut().find(|vote| vote.student.id == student.id) {
            // The vote stays with the address against whose limit it was counted.
            vote.status = vote.status.filter(|_| vote.option == option);
            vote.option = option;
            return Ok(());
        }
        let address_count = votes
            .iter()
            .filter(|vote| vote.student.address == student.address)
            .count();
        if address_count >= page_count.max(MIN_VOTE_LIMIT_PER_ADDRESS)
            || votes.len() >= MAX_VOTE_COUNT
        {
            return Err(ApiError::new(
                StatusCode::TOO_MANY_REQUESTS,
                "too many answers have come from your network address",
            ));
        }
        votes.push(Vote {
            student,
            option,
            status: None,
            sent_option: None,
            counted_option: None,
        });
        Ok(())
    }

    pub(super) fn get_vote(
        &self,
        student: StudentId,
        id: PollId,
    ) -> Result<VoteResponse, ApiError> {
        let ballots = self.lock();
        ballots.find_poll(id)?;
        let vote = ballots
            .get_votes()
            .iter()
            .find(|vote| vote.student.id == student);
        Ok(VoteResponse {
            option: vote.map(|vote| vote.option),
            status: vote.and_then(|vote| vote.status),
            counted_option: vote.and_then(|vote| vote.counted_option),
        })
    }

    pub fn get_tally(&self) -> Option<CampusTally> {
        let ballots = self.lock();
        let (poll, votes) = (ballots.poll.as_ref()?, ballots.get_votes());
        let addresses: HashSet<_> = votes.iter().map(|vote| vote.student.address).collect();
        Some(CampusTally {
            poll_id: PollIdText(poll.id),
            counts: ballots.sum_votes(),
            address_count: addresses.len(),
            unsent_count: votes.iter().filter(|vote| vote.status.is_none()).count(),
        })
    }

    /// Returns whether `counts` is the sum of the votes in poll `id`, and has any vote.
    pub fn is_vote_sum(&self, id: PollId, counts: &[u32]) -> bool {
        let ballots = self.lock();
        ballots.poll_id == Some(id)
            && !ballots.get_votes().is_empty()
            && ballots.sum_votes() == counts
    }

    /// Passes the sum of the votes to `answer_poll`, and records which votes it includes.
    pub(super) fn send_votes(
        &self,
        answer_poll: impl FnOnce(PollId, Vec<u32>) -> Result<(), StationError>,
    ) -> Result<(), ApiError> {
        let mut ballots = self.lock();
        let id = ballots.poll_id.filter(|_| !ballots.get_votes().is_empty());
        let id = id.ok_or_else(|| {
            ApiError::new(
                StatusCode::CONFLICT,
                "no student has answered the current poll",
            )
        })?;
        answer_poll(id, ballots.sum_votes())?;
        ballots.mark_votes_sent();
        Ok(())
    }

    fn lock(&self) -> MutexGuard<'_, Ballots> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Ballots {
    /// Returns whether `view` reports the end of the votes' seminar, also one that the station missed.
    fn has_seminar_ended(&self, view: &StateView) -> bool {
        view.seminar.is_ended
            || (self.seminar_id).is_some_and(|id| view.seminar.ended_id == Some(id))
    }

    /// Takes the poll of `stored`, and adds the votes of the students who have none.
    fn merge_votes(&mut self, mut stored: Self) {
        let ids = HashSet::<_>::from_iter(self.votes.iter().map(|vote| vote.student.id));
        stored.votes.retain(|vote| !ids.contains(&vote.student.id));
        self.votes.extend(stored.votes);
        self.poll_id = stored.poll_id;
        self.seminar_id = self.seminar_id.or(stored.seminar_id);
        if self.sent_counts.is_empty() {
            self.sent_counts = stored.sent_counts;
        }
    }

    /// Returns the votes in the poll that is shown.
    fn get_votes(&self) -> &[Vote] {
        match self.poll.as_ref().map(|poll| poll.id) == self.poll_id {
            true => &self.votes,
            false => &[],
        }
    }

    fn sum_votes(&self) -> Vec<u32> {
        let option_count = self.poll.as_ref().map_or(0, |poll| poll.options.len());
        let count_votes = |option| {
            self.get_votes()
                .iter()
                .filter(|vote| vote.option == option)
                .count() as u32
        };
        (0..option_count).map(count_votes).collect()
    }

    fn mark_votes_sent(&mut self) {
        self.sent_counts = self.sum_votes();
        for vote in &mut self.votes {
            vote.status.get_or_insert(AnswerStatus::Sending);
            vote.sent_option = Some(vote.option);
        }
    }

    fn follow_answer(&mut self, answer: &OwnAnswer) {
        if self.get_votes().is_empty() {
            return;
        }
        for vote in &mut self.votes {
            if answer.status == AnswerStatus::Counted {
                vote.counted_option = vote
                    .sent_option
                    .filter(|_| answer.counts == self.sent_counts);
            }
            vote.status = match (vote.status, answer.status) {
                _ if answer.counts != self.sent_counts => None,
                // The presenter has an earlier sum that includes this vote.
                (Some(AnswerStatus::Counted), AnswerStatus::Sending | AnswerStatus::Missed) => {
                    vote.status
                }
                (old_status, status) => old_status.and(Some(status)),
            };
        }
    }

    fn find_poll(&self, id: PollId) -> Result<&Poll, ApiError> {
        let poll = self.poll.as_deref().filter(|poll| poll.id == id);
        poll.ok_or_else(|| ApiError::new(StatusCode::NOT_FOUND, "no poll with this ID is on air"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_view(id: u64, phase: PollPhase) -> StateView {
        let poll = Some(Arc::new(Poll {
            id: PollId(id),
            kind: Default::default(),
            question: String::new(),
            options: vec!["Yes".into(), "No".into()],
            phase,
            result: None,
        }));
        StateView {
            poll,
            ..Default::default()
        }
    }

    fn cast_vote(ballot_box: &BallotBox, cookie: u128, option: usize, page_count: usize) -> bool {
        let student = Student {
            id: StudentId::Cookie(cookie),
            address: [127, 0, 0, 1].into(),
        };
        ballot_box
            .cast_vote(student, PollId(1), option, page_count)
            .is_ok()
    }

    #[test]
    fn each_student_has_one_vote_that_outlasts_a_fade_but_not_the_poll() {
        let ballot_box = BallotBox::default();
        let get_counts = || ballot_box.get_tally().unwrap().counts;
        assert!(!cast_vote(&ballot_box, 1, 0, 1));
        ballot_box.follow_view(&create_view(1, PollPhase::Open));
        let results = [(1, 0), (1, 1), (2, 1), (3, 0), (4, 2)]
            .map(|(cookie, option)| cast_vote(&ballot_box, cookie, option, 1));
        assert_eq!(results, [true, true, true, true, false]);
        for view in [StateView::default(), create_view(1, PollPhase::Closed)] {
            ballot_box.follow_view(&view);
            assert!(!cast_vote(&ballot_box, 5, 0, 1));
        }
        assert_eq!(get_counts(), [1, 2]);
        ballot_box.follow_view(&create_view(2, PollPhase::Open));
        assert!(!cast_vote(&ballot_box, 1, 0, 1));
        assert_eq!(get_counts(), [0, 0]);
    }

    #[test]
    fn vote_is_counted_only_while_the_station_s_answer_includes_it() {
        let (ballot_box, mut view) = (BallotBox::default(), create_view(1, PollPhase::Open));
        ballot_box.follow_view(&view);
        for cookie in 1..=3 {
            cast_vote(&ballot_box, cookie, 0, 1);
            if cookie == 2 {
                assert!(ballot_box.send_votes(|_, _| Ok(())).is_ok());
            }
        }
        let status = AnswerStatus::Counted;
        for (counts, expected) in [([2, 0], [Some(status), None]), ([0, 1], [None, None])] {
            view.own_answer = Some(OwnAnswer {
                counts: counts.into(),
                status,
            });
            ballot_box.follow_view(&view);
            let get_status = |cookie| {
                ballot_box
                    .get_vote(StudentId::Cookie(cookie), PollId(1))
                    .ok()?
                    .status
            };
            assert_eq!([1, 3].map(get_status), expected);
        }
    }

    #[test]
    fn operator_s_vote_sends_no_student_s_vote_for_the_same_option() {
        let (ballot_box, mut view) = (BallotBox::default(), create_view(1, PollPhase::Open));
        view.own_answer = Some(OwnAnswer {
            counts: vec![1, 0],
            status: AnswerStatus::Counted,
        });
        ballot_box.follow_view(&view);
        for cookie in 1..=2 {
            cast_vote(&ballot_box, cookie, 0, 1);
            ballot_box.follow_view(&view);
            assert_eq!(
                ballot_box.get_tally().unwrap().unsent_count,
                cookie as usize
            );
        }
    }

    #[test]
    fn votes_from_a_late_disk_do_not_replace_newer_ones() {
        let ballot_boxes = [BallotBox::default(), BallotBox::default()];
        for (option, ballot_box) in ballot_boxes.iter().enumerate() {
            ballot_box.follow_view(&create_view(1, PollPhase::Open));
            cast_vote(ballot_box, u128::MAX, option, 1);
            cast_vote(ballot_box, option as u128, option, 1);
        }
        let stored = serde_json::to_vec(&ballot_boxes[0].clone_ballots()).unwrap();
        ballot_boxes[1].restore_ballots(serde_json::from_slice(&stored).unwrap());
        assert_eq!(ballot_boxes[1].get_tally().unwrap().counts, [1, 2]);
    }

    #[test]
    fn votes_of_two_disks_in_two_polls_are_kept_in_either_order_until_the_end() {
        let restore_box = |contents: &[Vec<u8>]| {
            let ballot_box = BallotBox::default();
            for content in contents {
                ballot_box.restore_ballots(serde_json::from_slice(content).unwrap());
            }
            ballot_box
        };
        let serialize_box =
            |ballot_box: &BallotBox| serde_json::to_vec(&ballot_box.clone_ballots()).unwrap();
        for ids in [[1, 2], [2, 1]] {
            let contents = ids.map(|id| {
                let ballot_box = BallotBox::default();
                ballot_box.follow_view(&create_view(1, PollPhase::Open));
                cast_vote(&ballot_box, 1, id - 1, 1);
                ballot_box.lock().poll_id = Some(PollId(id as u64));
                serialize_box(&ballot_box)
            });
            let merged_content = serialize_box(&restore_box(&contents));
            let ballot_box = restore_box(&[merged_content.clone(), merged_content]);
            for (id, expected_counts) in [(1, [1, 0]), (2, [0, 1])] {
                ballot_box.follow_view(&create_view(id, PollPhase::Open));
                assert_eq!(ballot_box.get_tally().unwrap().counts, expected_counts);
            }
            let mut view = StateView::default();
            view.seminar.is_ended = true;
            assert!(ballot_box.follow_view(&view));
            assert_eq!(
                serialize_box(&ballot_box),
                serialize_box(&BallotBox::default())
            );
        }
    }

    #[test]
    fn vote_that_is_repeated_from_a_second_address_still_counts_against_the_first() {
        let ballot_box = BallotBox::default();
        ballot_box.follow_view(&create_view(1, PollPhase::Open));
        for cookie in 0..1000 {
            for host in [1, 2] {
                let student = Student {
                    id: StudentId::Cookie(cookie),
                    address: [127, 0, 0, host].into(),
                };
                _ = ballot_box.cast_vote(student, PollId(1), 0, 1);
            }
        }
        let counts = ballot_box.get_tally().unwrap().counts;
        assert_eq!(counts, [2 * MIN_VOTE_LIMIT_PER_ADDRESS as u32, 0]);
    }

    #[test]
    fn votes_are_deleted_when_the_station_learns_of_an_end_that_it_missed() {
        let (ballot_box, mut view) = (BallotBox::default(), create_view(1, PollPhase::Open));
        view.seminar.id = Some(SeminarId(1));
        ballot_box.follow_view(&view);
        cast_vote(&ballot_box, 1, 0, 1);
        (view.poll, view.seminar.id, view.seminar.ended_id) = (None, Some(SeminarId(2)), None);
        assert!(!ballot_box.follow_view(&view));
        view.seminar.ended_id = Some(SeminarId(1));
        assert!(ballot_box.follow_view(&view));
        assert!(ballot_box.clone_ballots().votes.is_empty());
    }

    #[test]
    fn address_casts_no_more_votes_than_it_has_pages_beyond_the_minimum() {
        for (page_count, expected_count) in [(1, MIN_VOTE_LIMIT_PER_ADDRESS), (500, 500)] {
            let ballot_box = BallotBox::default();
            ballot_box.follow_view(&create_view(1, PollPhase::Open));
            let count = (0..1000)
                .filter(|&cookie| cast_vote(&ballot_box, cookie, 0, page_count))
                .count();
            assert_eq!(count, expected_count);
            assert!(cast_vote(&ballot_box, 0, 1, page_count));
        }
    }
}
