//! Decides which bytes of a speaker's own logs may be delivered by repair.
//!
//! What a fade took is cleared as soon as echoes show that the link is up. After an outage, a guest
//! first needs the presenter's word that it missed no request to mute or release. Without that word,
//! only its user can clear what it captured meanwhile.

use std::collections::VecDeque;
use std::time::Duration;

use lectern_media::LogWriter;
use lectern_types::{Clearance, CountdownId, Layer, LocalTime, TurnId};
use lectern_wire::lesson::record::RequestHistory;

/// A longer time without an echo is an outage. A request is repeated for longer, so a fade hides none.
const MAX_FADE_DURATION: Duration = Duration::from_secs(3);
/// Bytes are cleared after one or two of these, when the live stream is done with them.
const CLEARANCE_INTERVAL: Duration = Duration::from_millis(500);
/// How long after an outage the presenter's requests are awaited. They are repeated each second.
const HISTORY_TIMEOUT: Duration = Duration::from_secs(6);
/// More requests than a presenter's history has.
const MAX_SEEN_REQUEST_COUNT: usize = 16;

type LogEnds = [u64; Layer::ALL.len()];

/// Who could make a request to this station.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Chair {
    #[default]
    Nobody,
    ThisStation,
    OtherStation,
}

/// An outage whose bytes are neither cleared nor left to the user.
#[derive(Clone, Copy, Debug)]
struct Outage {
    start_time: LocalTime,
    /// The chair at `start_time`.
    chair: Chair,
    /// When echoes returned.
    end_time: Option<LocalTime>,
}

/// The own turn whose bytes are being cleared.
#[derive(Debug)]
struct OwnTurn {
    id: TurnId,
    is_ended: bool,
    /// The bytes before these offsets that are not yet cleared are left to the user.
    starts: LogEnds,
    cleared_ends: LogEnds,
    /// The ends at the previous clearance.
    marked_ends: LogEnds,
    ends: LogEnds,
    needs_confirmation: bool,
}

#[derive(Debug, Default)]
pub(crate) struct ClearanceTracker {
    /// The turn on air, and those that ended in the same outage.
    turns: Vec<OwnTurn>,
    /// The time of the newest echo, and the chair then.
    echo: (LocalTime, Chair),
    outage: Option<Outage>,
    next_time: LocalTime,
    /// The requests that reached this station, and when.
    seen_requests: VecDeque<(CountdownId, LocalTime)>,
}

impl ClearanceTracker {
    /// Notes the ends of the logs of the own turn `id`.
    pub fn record_logs(
        &mut self,
        now: LocalTime,
        id: TurnId,
        log: &LogWriter,
        is_ended: bool,
        chair: Chair,
    ) {
        if self.turns.last().is_none_or(|turn| turn.id != id) {
            if self.turns.is_empty() {
                (self.echo, self.next_time) = ((now, chair), now);
            }
            self.turns.push(OwnTurn {
                id,
                is_ended,
                starts: LogEnds::default(),
                cleared_ends: LogEnds::default(),
                marked_ends: LogEnds::default(),
                ends: LogEnds::default(),
                needs_confirmation: false,
            });
        }
        if let Some(turn) = self.turns.last_mut() {
            (turn.ends, turn.is_ended) =
                (Layer::ALL.map(|layer| log.get_end(layer).offset), is_ended);
        }
    }

    /// Notes that a packet of this station came back, under any of its grants.
    pub fn record_echo(&mut self, now: LocalTime, chair: Chair) {
        self.detect_outage(now);
        if let Some(outage) = &mut self.outage {
            outage.end_time.get_or_insert(now);
        }
        self.echo = (now, chair);
    }

    pub fn record_request(&mut self, now: LocalTime, id: CountdownId) {
        if self.seen_requests.iter().all(|&(seen_id, _)| seen_id != id) {
            self.seen_requests.push_front((id, now));
            self.seen_requests.truncate(MAX_SEEN_REQUEST_COUNT);
        }
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        (!self.turns.is_empty()).then_some(self.next_time)
    }

    /// Returns whether [`Self::handle_history`] would decide an outage.
    pub fn awaits_history(&self) -> bool {
        self.outage
            .is_some_and(|outage| outage.end_time.is_some() && outage.chair != Chair::ThisStation)
    }

    /// Decides the outage by the presenter's `history`, which has just arrived.
    pub fn handle_history(&mut self, now: LocalTime, history: &RequestHistory) {
        let Some(outage) = self.outage.filter(|_| self.awaits_history()) else {
            return;
        };
        let to_time = |age_ms: u32| now - Duration::from_millis(age_ms.into());
        let is_covered =
            outage.chair == Chair::Nobody || to_time(history.duration_ms) <= outage.start_time;
        let has_missed_request = history.requests.iter().any(|request| {
            let latest_time = to_time(request.age_ms) + MAX_FADE_DURATION;
            self.turns
                .iter()
                .any(|turn| turn.id.grant.nonce == request.grant_nonce)
                && !(self.seen_requests.iter())
                    .any(|&(id, time)| id == request.id && time <= latest_time)
        });
        self.decide_outage(is_covered && !has_missed_request);
    }

    /// Notes that the user has confirmed or discarded everything that was left to them.
    pub fn record_user_decision(&mut self) {
        for turn in &mut self.turns {
            turn.needs_confirmation = false;
        }
    }

    /// Passes the state of each own turn to `emit` if it is due. Each repeats the earlier ones.
    pub fn poll_clearances(&mut self, now: LocalTime, mut emit: impl FnMut(Clearance)) {
        if self.turns.is_empty() || now < self.next_time {
            return;
        }
        self.next_time = now + CLEARANCE_INTERVAL;
        self.detect_outage(now);
        if let Some(Outage {
            chair,
            end_time: Some(end_time),
            ..
        }) = self.outage
        {
            if chair == Chair::ThisStation {
                self.decide_outage(true);
            } else if now - end_time >= HISTORY_TIMEOUT {
                self.decide_outage(chair == Chair::Nobody && self.echo.1 != Chair::OtherStation);
            }
        }
        let is_in_outage = self.outage.is_some();
        let is_link_up = !is_in_outage && now - self.echo.0 <= CLEARANCE_INTERVAL;
        let may_miss_request = self
            .outage
            .is_some_and(|outage| outage.chair != Chair::ThisStation);
        self.turns.retain_mut(|turn| {
            if is_link_up {
                turn.cleared_ends = std::mem::replace(&mut turn.marked_ends, turn.ends);
                if turn.is_ended {
                    turn.cleared_ends = turn.ends;
                }
            }
            emit(Clearance {
                turn: turn.id,
                ranges: std::array::from_fn(|index| turn.starts[index]..turn.cleared_ends[index]),
                is_in_outage,
                needs_confirmation: turn.needs_confirmation || may_miss_request,
            });
            !(turn.is_ended && is_link_up)
        });
    }

    fn detect_outage(&mut self, now: LocalTime) {
        let (start_time, chair) = self.echo;
        if !self.turns.is_empty() && now - start_time > MAX_FADE_DURATION {
            let outage = self.outage.get_or_insert(Outage {
                start_time,
                chair,
                end_time: None,
            });
            outage.end_time = None;
            if chair == Chair::OtherStation {
                outage.chair = chair;
            }
        }
    }

    fn decide_outage(&mut self, is_cleared: bool) {
        // A request that arrives without an uplink ends with the grant, perhaps before it takes effect.
        let has_request = self.outage.take().is_some_and(|outage| {
            (self.seen_requests.iter()).any(|&(_, time)| {
                time >= outage.start_time && outage.end_time.is_none_or(|end_time| time < end_time)
            })
        });
        for turn in &mut self.turns {
            turn.marked_ends = turn.ends;
            if !is_cleared || has_request {
                (turn.starts, turn.cleared_ends, turn.needs_confirmation) =
                    (turn.ends, turn.ends, true);
            }
        }
    }
}
