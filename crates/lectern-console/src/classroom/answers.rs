//! Students' answers to the current poll. Only their sum leaves this module.

use std::collections::{HashMap, HashSet};
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use axum::http::StatusCode;
use lectern_types::{Poll, PollId, PollPhase};
use serde::Serialize;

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
}

#[derive(Default)]
pub(crate) struct BallotBox(Mutex<Ballots>);

#[derive(Default)]
struct Ballots {
    /// The newest poll that was shown. Its votes outlast a fade in which none is.
    poll: Option<Arc<Poll>>,
    is_shown: bool,
    votes: HashMap<StudentId, (IpAddr, usize)>,
}

impl BallotBox {
    /// Records the poll that the station shows. Another poll starts with no votes.
    pub(super) fn update_poll(&self, poll: Option<Arc<Poll>>) {
        let mut ballots = self.lock();
        ballots.is_shown = poll.is_some();
        if let Some(poll) = poll
            && ballots
                .poll
                .replace(poll.clone())
                .is_none_or(|previous| previous.id != poll.id)
        {
            ballots.votes.clear();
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
        let address_count = ballots
            .votes
            .values()
            .filter(|(address, _)| *address == student.address)
            .count();
        let is_full = address_count >= page_count.max(MIN_VOTE_LIMIT_PER_ADDRESS)
            || ballots.votes.len() >= MAX_VOTE_COUNT;
        if is_full && !ballots.votes.contains_key(&student.id) {
            return Err(ApiError::new(
                StatusCode::TOO_MANY_REQUESTS,
                "too many answers have come from your network address",
            ));
        }
        ballots.votes.insert(student.id, (student.address, option));
        Ok(())
    }

    pub(super) fn get_vote(
        &self,
        student: StudentId,
        id: PollId,
    ) -> Result<Option<usize>, ApiError> {
        let ballots = self.lock();
        ballots.find_poll(id)?;
        Ok(ballots.votes.get(&student).map(|&(_, option)| option))
    }

    pub fn get_tally(&self) -> Option<CampusTally> {
        let ballots = self.lock();
        let poll = ballots.poll.as_ref()?;
        let mut counts = vec![0; poll.options.len()];
        for &(_, option) in ballots.votes.values() {
            if let Some(count) = counts.get_mut(option) {
                *count += 1;
            }
        }
        let addresses: HashSet<_> = ballots
            .votes
            .values()
            .map(|&(address, _)| address)
            .collect();
        Some(CampusTally {
            poll_id: PollIdText(poll.id),
            counts,
            address_count: addresses.len(),
        })
    }

    fn lock(&self) -> MutexGuard<'_, Ballots> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Ballots {
    fn find_poll(&self, id: PollId) -> Result<&Poll, ApiError> {
        let poll = self
            .poll
            .as_deref()
            .filter(|poll| self.is_shown && poll.id == id);
        poll.ok_or_else(|| ApiError::new(StatusCode::NOT_FOUND, "no poll with this ID is on air"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_poll(id: u64, phase: PollPhase) -> Option<Arc<Poll>> {
        Some(Arc::new(Poll {
            id: PollId(id),
            previous_id: None,
            kind: Default::default(),
            question: String::new(),
            options: vec!["Yes".into(), "No".into()],
            phase,
            result: None,
        }))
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
        ballot_box.update_poll(create_poll(1, PollPhase::Open));
        let results = [(1, 0), (1, 1), (2, 1), (3, 0), (4, 2)]
            .map(|(cookie, option)| cast_vote(&ballot_box, cookie, option, 1));
        assert_eq!(results, [true, true, true, true, false]);
        for poll in [None, create_poll(1, PollPhase::Closed)] {
            ballot_box.update_poll(poll);
            assert!(!cast_vote(&ballot_box, 5, 0, 1));
            assert_eq!(get_counts(), [1, 2]);
        }
        ballot_box.update_poll(create_poll(2, PollPhase::Open));
        assert!(!cast_vote(&ballot_box, 1, 0, 1));
        assert_eq!(get_counts(), [0, 0]);
    }

    #[test]
    fn address_casts_no_more_votes_than_it_has_pages_beyond_the_minimum() {
        for (page_count, expected_count) in [(1, MIN_VOTE_LIMIT_PER_ADDRESS), (500, 500)] {
            let ballot_box = BallotBox::default();
            ballot_box.update_poll(create_poll(1, PollPhase::Open));
            let count = (0..1000)
                .filter(|&cookie| cast_vote(&ballot_box, cookie, 0, page_count))
                .count();
            assert_eq!(count, expected_count);
            assert!(cast_vote(&ballot_box, 0, 1, page_count));
        }
    }
}
