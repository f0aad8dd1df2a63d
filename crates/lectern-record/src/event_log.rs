//! Derives the events of one turn from the station's views and the frames.

use std::mem::discriminant;
use std::time::Duration;

use lectern_types::{
    FloorView, GrantId, LocalTime, MediaKind, MediaSet, OutputFrame, SlotState, StateView,
};

use crate::event::{Change, Speaker};
use crate::reorder::MAX_REPAIR_AGE;

/// A longer time without a frame or a screen confirmation is an outage.
pub const MIN_OUTAGE: Duration = Duration::from_millis(1500);

/// A change and the capture time of the media that was playing when it happened.
pub(crate) type TimedChange = (LocalTime, Change);

#[derive(Clone, Default)]
pub(crate) struct EventLog {
    /// The newest change of each state.
    state: Vec<Change>,
    /// The value of `state` before `pending_changes`.
    previous_state: Vec<Change>,
    pending_changes: Vec<TimedChange>,
    /// The time from the capture to the output of the newest audio frame, up to [`MAX_REPAIR_AGE`].
    ///
    /// A frame that is later has waited for a repair in a long playout buffer.
    pub playout_delay: Duration,
    /// The time of the newest frame or screen confirmation.
    activity_time: Option<LocalTime>,
    /// Whether the speaker has switched every source off, so that silence is no outage.
    is_idle: bool,
    /// Whether the speaker has announced the end of the turn.
    pub is_released: bool,
    /// Whether even the speaker's control packets have been missing since the last activity.
    was_silent: bool,
    has_ended: bool,
}

impl EventLog {
    /// Logs a frame whose capture time is on the recording's timeline.
    pub(crate) fn handle_frame(&mut self, output_time: LocalTime, frame: &OutputFrame) {
        if frame.kind == MediaKind::Audio {
            self.playout_delay = MAX_REPAIR_AGE.min(output_time - frame.capture_time);
            return self.handle_activity(frame.capture_time);
        } else if frame.kind == MediaKind::Screen {
            self.set_state(frame.capture_time, Change::Scene(frame.scene));
        }
        // The first pictures after an outage were captured before its end.
        self.handle_activity(output_time - self.playout_delay);
    }

    /// Logs that the speaker's media was current at `time`, which ends an outage.
    pub(crate) fn handle_activity(&mut self, time: LocalTime) {
        self.log_outage(time);
        self.was_silent = false;
        self.activity_time = self.activity_time.max(Some(time));
    }

    /// Logs what the views at `now` say about `grant`.
    pub(crate) fn handle_views(
        &mut self,
        now: LocalTime,
        grant: GrantId,
        floor: &FloorView,
        state: &StateView,
    ) {
        let time = now - self.playout_delay;
        let holder = match &floor.slots[grant.slot.index()] {
            SlotState::Held(holder) if holder.grant == grant => holder,
            _ => return self.log_end(time),
        };
        self.was_silent |=
            Duration::from_millis(floor.silence_ms[grant.slot.index()].into()) >= MIN_OUTAGE;
        if std::mem::take(&mut self.has_ended) {
            // Repeating the state cancels the end.
            self.state.retain(|change| {
                matches!(
                    change,
                    Change::Scene(_) | Change::Clock(_) | Change::PreviousSeminarEnd { .. }
                )
            });
        }
        let announcement = state.holders[grant.slot.index()]
            .as_ref()
            .filter(|announcement| announcement.grant == grant);
        let sources = announcement.map_or(MediaSet::ALL, |announcement| announcement.sources);
        let is_idle = sources == MediaSet::default();
        if is_idle != self.is_idle {
            self.handle_activity(time);
            self.is_idle = is_idle;
        }
        let title = announcement.and_then(|announcement| announcement.description.lines().next());
        let speaker = Speaker {
            name: holder.name.to_string(),
            title: title.unwrap_or_default().trim().into(),
            sources,
            is_presenter: floor
                .presenter
                .as_ref()
                .is_some_and(|presenter| presenter.grant == grant),
        };
        let (pointer, focus) = if state.presenter == Some(grant) {
            (state.pointer, state.focus.clone())
        } else {
            Default::default()
        };
        let seminar = &state.seminar;
        let seminar_ids = (seminar.id.into_iter()).chain(seminar.merged_ids.into_iter().flatten());
        for change in [
            Change::Seminar(seminar_ids.filter(|_| !seminar.is_over).collect()),
            Change::Speaker(speaker),
            Change::Pointer(pointer),
            Change::Focus(focus),
        ] {
            self.set_state(time, change);
        }
    }

    /// Ends the turn at `now` with its seminar, unless the turn has ended before.
    pub(crate) fn log_seminar_end(
        &mut self,
        now: LocalTime,
        unix_time_ms: u64,
        is_commanded: bool,
    ) {
        let time = now - self.playout_delay;
        if !self.has_ended {
            self.pending_changes.push((
                time,
                Change::SeminarEnd {
                    unix_time_ms,
                    is_commanded,
                },
            ));
            self.log_end(time);
        }
    }

    /// Returns the state with which a new file starts, and the changes since the last call.
    ///
    /// The first change at or after `end_time` stays for the next file, with all that follow it.
    pub(crate) fn take_changes(
        &mut self,
        end_time: Option<LocalTime>,
    ) -> (Vec<Change>, Vec<TimedChange>) {
        let is_later = |(time, _): &TimedChange| end_time.is_some_and(|end_time| *time >= end_time);
        let Some(index) = self.pending_changes.iter().position(is_later) else {
            return (
                std::mem::replace(&mut self.previous_state, self.state.clone()),
                std::mem::take(&mut self.pending_changes),
            );
        };
        let initial_state = self.previous_state.clone();
        let mut changes = Vec::from_iter(self.pending_changes.drain(..index));
        // An outage is logged after the scene that ends it, and belongs to the file in which it began.
        changes.extend(self.pending_changes.extract_if(.., |change| {
            matches!(change.1, Change::Outage { .. }) && !is_later(change)
        }));
        for (_, change) in changes.iter().filter(|(_, change)| change.is_state()) {
            replace_state(&mut self.previous_state, change.clone());
        }
        (initial_state, changes)
    }

    pub(crate) fn set_state(&mut self, time: LocalTime, change: Change) {
        if !self.state.contains(&change) {
            replace_state(&mut self.state, change.clone());
            self.pending_changes.push((time, change));
        }
    }

    fn log_end(&mut self, time: LocalTime) {
        if !std::mem::replace(&mut self.has_ended, true) {
            // A speaker that is heard up to its release has only stopped its sources.
            let is_outage = (self.was_silent || !self.is_released) && self.log_outage(time);
            let is_cut_off = is_outage && !self.is_released;
            self.activity_time = self.activity_time.max(self.is_released.then_some(time));
            self.pending_changes
                .push((time, Change::End { is_cut_off }));
        }
    }

    /// Logs the time since the last activity and returns `true`, if that is an outage.
    fn log_outage(&mut self, end_time: LocalTime) -> bool {
        let start_time = self.activity_time.unwrap_or(end_time);
        let is_outage = !self.is_idle && end_time - start_time > MIN_OUTAGE;
        if is_outage {
            let duration_ms = (end_time - start_time).as_millis() as u64;
            self.pending_changes
                .push((start_time, Change::Outage { duration_ms }));
        }
        is_outage
    }
}

/// Puts `change` in place of the element of `state` that has its variant.
fn replace_state(state: &mut Vec<Change>, change: Change) {
    state.retain(|other| discriminant(other) != discriminant(&change));
    state.push(change);
}

#[cfg(test)]
mod tests {
    use lectern_types::SceneId;

    use super::*;

    #[test]
    fn outage_that_ends_with_a_new_file_stays_in_the_earlier_one() {
        let (mut log, start_time) = (EventLog::default(), LocalTime::default());
        let end_time = start_time + Duration::from_secs(5);
        log.handle_activity(start_time);
        log.set_state(end_time, Change::Scene(SceneId(1)));
        log.handle_activity(end_time);
        let outage = (start_time, Change::Outage { duration_ms: 5000 });
        assert_eq!(log.take_changes(Some(end_time)).1, [outage]);
        assert_eq!(
            log.take_changes(None).1,
            [(end_time, Change::Scene(SceneId(1)))]
        );
    }
}
