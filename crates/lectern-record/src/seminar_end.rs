//! Decides when the end of a seminar ends its files.

use std::time::Duration;

use lectern_types::{FloorView, GrantId, LocalTime, SlotState, StateView};

/// After an outage or a start, a station may receive speakers for this long before it learns that a
/// seminar ended.
pub(crate) const MAX_END_REPORT_DELAY: Duration = Duration::from_secs(5);

/// An end that the station has reported.
#[derive(Clone, Copy)]
pub(crate) struct SeminarEnd {
    /// The output time at which the files end.
    pub time: LocalTime,
    /// Whether the presenter ended the seminar, and not a timeout.
    pub is_commanded: bool,
}

#[derive(Clone, Default)]
pub(crate) struct SeminarEndDetector {
    end_count: u32,
    pending_end: Option<SeminarEnd>,
    /// The time at which this process first named a holder.
    first_holder_time: Option<LocalTime>,
    /// Whether this process has heard the presenter of a running seminar.
    has_seen_seminar: bool,
    /// The turns that were on air when the presenter ended the seminar, until the next one starts.
    outlasting_grants: Vec<GrantId>,
    /// The turns that an earlier process recorded after that end.
    later_grants: Vec<GrantId>,
}

impl SeminarEndDetector {
    /// Follows `views` that a writer has handled, with any end in them, and for which it found `later_grants`.
    pub(crate) fn replay_views(
        &mut self,
        now: LocalTime,
        (floor, state): &(FloorView, StateView),
        later_grants: &[GrantId],
    ) {
        self.end_count = state.seminar.end_count;
        self.track_grants(now, floor, state, |grant| later_grants.contains(&grant));
    }

    /// Handles the `state` at `now`. The presenter's last words are output `playout_delay` later.
    pub(crate) fn handle_state(
        &mut self,
        now: LocalTime,
        state: &StateView,
        playout_delay: Duration,
    ) {
        if std::mem::replace(&mut self.end_count, state.seminar.end_count) != self.end_count {
            let is_commanded = state.seminar.is_over && state.chair.is_ended;
            let time = if is_commanded {
                now + playout_delay
            } else {
                now
            };
            self.pending_end = Some(SeminarEnd { time, is_commanded });
        }
    }

    /// Notes who stays on air after the presenter's end, also if that preceded this process.
    ///
    /// `was_recorded_after_end` tells whether an earlier process recorded a turn after that end.
    pub(crate) fn track_grants(
        &mut self,
        now: LocalTime,
        floor: &FloorView,
        state: &StateView,
        was_recorded_after_end: impl Fn(GrantId) -> bool,
    ) {
        let held_grants = Vec::from_iter(floor.slots.iter().filter_map(|slot| match slot {
            SlotState::Held(holder) => Some(holder.grant),
            _ => None,
        }));
        if !held_grants.is_empty() {
            self.first_holder_time.get_or_insert(now);
        }
        if !state.seminar.is_over {
            self.has_seen_seminar |= state.presenter.is_some();
            self.outlasting_grants.clear();
            self.later_grants.clear();
        } else if let Some(presenter) = state.presenter.filter(|_| state.chair.is_ended) {
            let is_first_report = self.outlasting_grants.is_empty() || self.has_missed_seminar(now);
            for grant in held_grants {
                if self.has_outlasted_seminar(grant) {
                    continue;
                } else if grant == presenter {
                    self.outlasting_grants.push(grant);
                } else if is_first_report && !self.later_grants.contains(&grant) {
                    match self.has_missed_seminar(now) && was_recorded_after_end(grant) {
                        true => self.later_grants.push(grant),
                        false => self.outlasting_grants.push(grant),
                    }
                }
            }
            // The earlier process has handled the end that this one learns of now.
            self.pending_end.take_if(|_| !self.later_grants.is_empty());
        }
    }

    /// Returns the turns whose recording continues that of an earlier process after the end.
    pub(crate) fn get_later_grants(&self) -> &[GrantId] {
        &self.later_grants
    }

    /// Returns whether this process is hearing its first speakers, and no running seminar among them.
    pub(crate) fn has_missed_seminar(&self, now: LocalTime) -> bool {
        !self.has_seen_seminar
            && (self.first_holder_time).is_none_or(|time| now - time <= MAX_END_REPORT_DELAY)
    }

    pub(crate) fn has_outlasted_seminar(&self, grant: GrantId) -> bool {
        self.outlasting_grants.contains(&grant)
    }

    pub(crate) fn is_end_pending(&self) -> bool {
        self.pending_end.is_some()
    }

    pub(crate) fn take_due_end(&mut self, now: LocalTime) -> Option<SeminarEnd> {
        self.pending_end.take_if(|end| end.time <= now)
    }
}
