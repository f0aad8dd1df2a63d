//! A speaker's idle timer, and the countdown after which its station mutes or releases.
//!
//! A countdown runs only while a console keeps confirming that it shows it, so the station never
//! acts without its user having had the chance to decline.

use std::time::Duration;

use lectern_types::limits::COUNTDOWN_DURATION;
use lectern_types::{
    CommandError, Countdown, CountdownCause, CountdownId, CountdownStatus, GrantId, LocalTime,
    SpeakerAction,
};
use lectern_wire::state::SpeakerRequest;

/// The time without a live source after which a speaker is idle, also after it declined to release.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// How long all slots must be held before an idle speaker is asked. It outlasts a question's grant.
const FULL_CHANNEL_DURATION: Duration = Duration::from_secs(3);
/// The time without a confirmation after which no console is assumed to show the countdown.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);

/// The facts from which the countdown follows.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SpeakerContext {
    /// The grant that the station holds at its user's request.
    pub grant: Option<GrantId>,
    pub has_audio: bool,
    /// A static screen is live without any frame.
    pub has_live_screen: bool,
    pub are_all_slots_held: bool,
    /// The presenter's request to `grant`.
    pub request: Option<SpeakerRequest>,
}

#[derive(Debug, Default)]
pub(crate) struct Speaker {
    context: SpeakerContext,
    next_id: u32,
    update_time: LocalTime,
    live_time: LocalTime,
    /// The earliest start of a countdown for being idle.
    idle_countdown_time: LocalTime,
    countdown: Option<Countdown>,
    confirmation_time: LocalTime,
    end_time: LocalTime,
    expired_action: Option<SpeakerAction>,
}

impl Speaker {
    pub(crate) fn new(seed: u32) -> Self {
        Self {
            next_id: seed,
            ..Default::default()
        }
    }

    pub(crate) fn countdown(&self) -> Option<Countdown> {
        self.countdown
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.context.grant.is_some() && self.update_time >= self.live_time + IDLE_TIMEOUT
    }

    /// Returns when the countdown expires, while it runs.
    pub(crate) fn get_end_time(&self) -> Option<LocalTime> {
        (self.countdown?.status == CountdownStatus::Running).then_some(self.end_time)
    }

    /// Returns the countdown while it is open, or while the presenter still waits for its outcome.
    pub(crate) fn get_reported_countdown(&self) -> Option<Countdown> {
        let request_id = self.context.request.map(|request| request.id);
        self.countdown
            .filter(|countdown| !countdown.status.is_final() || request_id == Some(countdown.id))
    }

    pub(crate) fn record_frame(&mut self, now: LocalTime) {
        self.live_time = now;
    }

    pub(crate) fn confirm_countdown(
        &mut self,
        now: LocalTime,
        id: CountdownId,
    ) -> Result<(), CommandError> {
        let status = &mut self.find_open_countdown(id)?.status;
        if std::mem::replace(status, CountdownStatus::Running) != CountdownStatus::Running {
            self.end_time = now + COUNTDOWN_DURATION;
        }
        self.confirmation_time = now;
        Ok(())
    }

    pub(crate) fn decline_countdown(
        &mut self,
        now: LocalTime,
        id: CountdownId,
    ) -> Result<(), CommandError> {
        self.find_open_countdown(id)?.status = CountdownStatus::Declined;
        self.idle_countdown_time = now + IDLE_TIMEOUT;
        Ok(())
    }

    /// Returns the action of a countdown that ran out, once.
    pub(crate) fn poll_expired_action(&mut self) -> Option<SpeakerAction> {
        self.expired_action.take()
    }

    pub(crate) fn poll_timeout(&self) -> Option<LocalTime> {
        self.context.grant?;
        let times = [
            self.live_time + IDLE_TIMEOUT,
            self.idle_countdown_time,
            self.confirmation_time + CONFIRMATION_TIMEOUT,
            self.end_time,
        ];
        times
            .into_iter()
            .filter(|&time| time > self.update_time)
            .min()
    }

    pub(crate) fn update_countdown(&mut self, now: LocalTime, context: SpeakerContext) {
        let previous = std::mem::replace(&mut self.context, context);
        if previous.grant != context.grant {
            (self.live_time, self.idle_countdown_time) = (now, now);
        }
        self.update_time = now;
        if previous.has_live_screen || context.has_live_screen {
            self.live_time = now;
        }
        if context.are_all_slots_held && !previous.are_all_slots_held {
            self.idle_countdown_time = self.idle_countdown_time.max(now + FULL_CHANNEL_DURATION);
        }
        let is_idle_due =
            self.is_idle() && context.are_all_slots_held && now >= self.idle_countdown_time;
        let open_countdown = self
            .countdown
            .filter(|countdown| !countdown.status.is_final());
        let is_open_for = |cause| open_countdown.is_some_and(|countdown| countdown.cause == cause);
        match context.request {
            Some(request) if self.countdown.is_some_and(|old| old.id == request.id) => {}
            Some(SpeakerRequest { id, action, .. }) => {
                self.start_countdown(now, id, action, CountdownCause::Presenter)
            }
            None if is_idle_due && is_open_for(CountdownCause::Idle) => {}
            None if is_idle_due => {
                self.next_id = self.next_id.wrapping_add(1);
                let id = CountdownId(self.next_id);
                self.start_countdown(now, id, SpeakerAction::Release, CountdownCause::Idle);
            }
            None if open_countdown.is_some() => self.countdown = None,
            None => {}
        }
        self.advance_status(now);
    }

    fn start_countdown(
        &mut self,
        now: LocalTime,
        id: CountdownId,
        action: SpeakerAction,
        cause: CountdownCause,
    ) {
        self.confirmation_time = now;
        self.countdown = Some(Countdown {
            id,
            action,
            cause,
            status: CountdownStatus::Pending,
        });
    }

    fn advance_status(&mut self, now: LocalTime) {
        let countdown = self.countdown.as_mut();
        let Some(countdown) = countdown.filter(|countdown| !countdown.status.is_final()) else {
            return;
        };
        if countdown.action == SpeakerAction::Mute && !self.context.has_audio {
            countdown.status = CountdownStatus::Complied;
        } else if now >= self.confirmation_time + CONFIRMATION_TIMEOUT {
            countdown.status = CountdownStatus::NoConsole;
        } else if countdown.status == CountdownStatus::Running && now >= self.end_time {
            countdown.status = CountdownStatus::Complied;
            self.expired_action = Some(countdown.action);
            self.idle_countdown_time = now + IDLE_TIMEOUT;
        }
    }

    fn find_open_countdown(&mut self, id: CountdownId) -> Result<&mut Countdown, CommandError> {
        let countdown = self.countdown.as_mut();
        countdown
            .filter(|countdown| countdown.id == id && !countdown.status.is_final())
            .ok_or(CommandError::NoSuchCountdown)
    }
}
