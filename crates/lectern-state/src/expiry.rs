//! Decides when a seminar has ended, so that the next one does not inherit its questions.

use std::time::Duration;

use lectern_types::{GrantId, LocalTime};
use lectern_wire::state::Vacancy;

/// The time without a presenter that ends a seminar. It outlasts a restart of a host.
pub(crate) const PRESENTER_TIMEOUT: Duration = Duration::from_secs(15 * 60);
/// The time without any speaker that ends a seminar whose presenter left on purpose.
pub(crate) const END_TIMEOUT: Duration = Duration::from_secs(45);
/// The time after a presenter's last summary within which a running station stops naming it.
pub(crate) const MAX_DETECTION_DELAY: Duration = Duration::from_secs(10);

/// Why a seminar has ended without its presenter's command having been heard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Expiry {
    /// A user gave up the role, and nobody has spoken since.
    SeminarEnded,
    /// It has had no presenter for too long. Every station notices that by itself.
    PresenterTimedOut,
    /// Both, in that order.
    EndedAndTimedOut,
}

/// What the holders of the slots do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ChannelUse {
    /// Each of them, if any, only sends files.
    #[default]
    Idle,
    /// The first summary of one has yet to arrive, and no other speaks.
    Unknown,
    /// At least one speaks.
    Speaker,
}

/// The timers that run while there is no presenter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ExpiryTimers {
    pub last_presenter: Option<GrantId>,
    /// Whether the user of `last_presenter` is known to have given up the role.
    pub is_role_released: bool,
    /// Whether `end_time` waits for the first summary of a holder.
    is_end_deferred: bool,
    end_time: Option<LocalTime>,
    timeout_time: Option<LocalTime>,
}

impl ExpiryTimers {
    pub(crate) fn set_presenter(&mut self, now: LocalTime, presenter: Option<GrantId>) {
        if presenter.is_some() {
            *self = Self {
                last_presenter: presenter,
                ..Self::default()
            };
        } else if self.last_presenter.is_some() {
            self.timeout_time.get_or_insert(now + PRESENTER_TIMEOUT);
        }
    }

    pub(crate) fn set_channel_use(&mut self, now: LocalTime, channel_use: ChannelUse) {
        let end_time = match channel_use {
            ChannelUse::Idle => self.end_time.or(Some(now + END_TIMEOUT)),
            ChannelUse::Unknown => self.end_time,
            ChannelUse::Speaker => None,
        };
        self.end_time = end_time.filter(|_| self.is_role_released);
        self.is_end_deferred = self.end_time.is_some() && channel_use == ChannelUse::Unknown;
    }

    pub(crate) fn get_vacancy(&self, now: LocalTime) -> Option<Vacancy> {
        Some(Vacancy {
            duration: PRESENTER_TIMEOUT.saturating_sub(self.timeout_time? - now),
            idle_duration: (self.end_time).map(|time| END_TIMEOUT.saturating_sub(time - now)),
        })
    }

    /// Returns the timers of a station that stored `vacancy` at `store_time`. Without a vacancy, it
    /// may have heard a presenter for another `refresh_interval`.
    pub(crate) fn from_vacancy(
        store_time: LocalTime,
        vacancy: Option<Vacancy>,
        refresh_interval: Duration,
    ) -> Self {
        let idle_duration = vacancy.and_then(|vacancy| vacancy.idle_duration);
        let start_time = vacancy.map_or(store_time + refresh_interval, |vacancy| {
            store_time - vacancy.duration
        });
        Self {
            last_presenter: None,
            is_role_released: idle_duration.is_some(),
            is_end_deferred: false,
            end_time: idle_duration.map(|duration| store_time - duration + END_TIMEOUT),
            timeout_time: Some(start_time + PRESENTER_TIMEOUT),
        }
    }

    /// Returns when the 15 minutes run out.
    pub(crate) fn get_timeout_time(&self) -> Option<LocalTime> {
        self.timeout_time
    }

    pub(crate) fn poll_timeout(&self) -> Option<LocalTime> {
        let end_time = self.end_time.filter(|_| !self.is_end_deferred);
        end_time.into_iter().chain(self.timeout_time).min()
    }

    pub(crate) fn poll_expiry(&mut self, now: LocalTime) -> Option<Expiry> {
        if self.timeout_time.is_some_and(|time| time <= now) {
            let timers = std::mem::take(self);
            return Some(match timers.end_time.is_some_and(|time| time <= now) {
                true => Expiry::EndedAndTimedOut,
                false => Expiry::PresenterTimedOut,
            });
        }
        (self.end_time).take_if(|time| *time <= now && !self.is_end_deferred)?;
        self.is_role_released = false;
        Some(Expiry::SeminarEnded)
    }
}
