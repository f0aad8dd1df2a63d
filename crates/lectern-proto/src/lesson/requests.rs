//! The presenter's list of its requests to mute or release, which a speaker that was cut off reads.

use std::collections::VecDeque;
use std::time::Duration;

use lectern_types::{ChairView, CountdownCause, CountdownId, GrantId, LocalTime};
use lectern_wire::lesson::record::{RequestHistory, UnansweredRequest};

const MAX_REQUEST_COUNT: usize = 8;

/// The requests of one term of the presenter role that no speaker has answered.
#[derive(Debug)]
pub(super) struct RequestList {
    /// No request since this time is left out.
    start_time: LocalTime,
    requests: VecDeque<(GrantId, CountdownId, LocalTime)>,
}

impl RequestList {
    pub fn new(now: LocalTime) -> Self {
        Self {
            start_time: now,
            requests: VecDeque::new(),
        }
    }

    pub fn handle_view(&mut self, now: LocalTime, chair: &ChairView) {
        for speaker in chair.speakers.iter().flatten() {
            let Some(countdown) = speaker
                .countdown
                .filter(|countdown| countdown.cause == CountdownCause::Presenter)
            else {
                continue;
            };
            if countdown.status.is_final() {
                self.requests.retain(|&(_, id, _)| id != countdown.id);
            } else if self.requests.iter().all(|&(_, id, _)| id != countdown.id) {
                self.requests.push_back((speaker.grant, countdown.id, now));
            }
        }
        while self.requests.len() > MAX_REQUEST_COUNT
            && let Some((.., time)) = self.requests.pop_front()
        {
            self.start_time = time + Duration::from_secs(1);
        }
    }

    pub fn build_history(&self, now: LocalTime) -> RequestHistory {
        let to_age_ms =
            |time: LocalTime| u32::try_from((now - time).as_millis()).unwrap_or(u32::MAX);
        let requests = self
            .requests
            .iter()
            .map(|&(grant, id, time)| UnansweredRequest {
                grant_nonce: grant.nonce,
                id,
                age_ms: to_age_ms(time),
            });
        RequestHistory {
            duration_ms: to_age_ms(self.start_time),
            requests: requests.collect(),
        }
    }
}
