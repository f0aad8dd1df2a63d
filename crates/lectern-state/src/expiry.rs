//! Decides when a seminar has ended, so that the next one does not inherit its questions.

use std::time::Duration;

use lectern_types::{FloorView, LocalTime};

/// The time without a presenter after which the queue is discarded. It outlasts a restart of a host.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(15 * 60);
/// The time without any speaker that ends a seminar whose presenter left on purpose.
const END_TIMEOUT: Duration = Duration::from_secs(45);
/// A presenter that was silent for less than this when its role ended gave the role up.
const MAX_RELEASE_SILENCE_MS: u32 = 2000;

/// What to do with the question queue.
pub(crate) enum Expiry {
    /// Dismiss its questions. The dismissals reach the stations that missed the end.
    SeminarEnded,
    /// Discard it.
    QueueTimedOut,
}

/// The timers that run while there is no presenter.
#[derive(Debug, Default)]
pub(crate) struct ExpiryTimers {
    is_role_released: bool,
    end_time: Option<LocalTime>,
    timeout_time: Option<LocalTime>,
}

impl ExpiryTimers {
    pub(crate) fn handle_floor_view(&mut self, now: LocalTime, old: &FloorView, new: &FloorView) {
        if new.presenter.is_some() {
            *self = Self::default();
        } else if let Some(presenter) = &old.presenter {
            let silence_ms = old.silence_ms[presenter.grant.slot.index()];
            self.is_role_released = silence_ms < MAX_RELEASE_SILENCE_MS;
            self.timeout_time = Some(now + QUEUE_TIMEOUT);
        }
    }

    /// `is_idle` is whether no slot has a speaker.
    pub(crate) fn set_channel_idle(&mut self, now: LocalTime, is_idle: bool) {
        self.end_time =
            (self.is_role_released && is_idle).then(|| self.end_time.unwrap_or(now + END_TIMEOUT));
    }

    pub(crate) fn poll_timeout(&self) -> Option<LocalTime> {
        self.end_time.into_iter().chain(self.timeout_time).min()
    }

    pub(crate) fn poll_expiry(&mut self, now: LocalTime) -> Option<Expiry> {
        if self.end_time.take_if(|time| *time <= now).is_some() {
            self.is_role_released = false;
            return Some(Expiry::SeminarEnded);
        }
        let timeout_time = self.timeout_time.take_if(|time| *time <= now);
        timeout_time.map(|_| Expiry::QueueTimedOut)
    }
}
