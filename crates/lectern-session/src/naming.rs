//! How long the view omits a newly heard holder that may have a silent successor.
//!
//! A holder that was cut off in both directions returns with its old grant and role. A station
//! that missed the successor cannot refute them, so it uses the 3 s that `agreement` allows.

use std::time::Duration;

use lectern_types::LocalTime;
use lectern_wire::control::{Announcement, GrantDescription, HolderPhase};

use crate::timing::{DISTANT_PAST, EXCLUSIVE_PERIOD, MEDIUM_RUN, SHORT_GAP, SILENCE_TIMEOUT};

/// The 3 s of `agreement`, less a margin for process start-up and the view's update interval.
const MAX_NAMING_DELAY: Duration = Duration::from_millis(2500);
/// The time in which three "isolated" announcements arrive, plus 20 ms of skew between stations.
/// Random loss is unlikely to take all three echoes.
const MISSED_ECHO_DURATION: Duration = Duration::from_millis(230);

/// The times from which the view names the recorded grant of one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct NamingDelay {
    process_start_time: LocalTime,
    adoption_time: LocalTime,
    /// The end of the delay if the holder turns out to have a cut downlink.
    cut_downlink_end_time: LocalTime,
    pub holder_time: LocalTime,
    pub presenter_time: LocalTime,
}

impl NamingDelay {
    pub fn new(process_start_time: LocalTime) -> Self {
        Self {
            process_start_time,
            adoption_time: DISTANT_PAST,
            cut_downlink_end_time: DISTANT_PAST,
            holder_time: DISTANT_PAST,
            presenter_time: DISTANT_PAST,
        }
    }

    /// Starts the delay of a grant that fills an empty slot. `phase` is `None` for a relayed grant.
    pub fn handle_adoption(
        &mut self,
        arrival_time: LocalTime,
        description: &GrantDescription<'_>,
        phase: Option<HolderPhase>,
    ) {
        self.adoption_time = arrival_time;
        self.cut_downlink_end_time = self.process_start_time + MAX_NAMING_DELAY;
        self.holder_time = DISTANT_PAST;
        if phase.is_none() || description.verified_age >= EXCLUSIVE_PERIOD {
            self.holder_time = self.process_start_time + MAX_NAMING_DELAY;
        }
        if phase.is_some_and(|phase| phase != HolderPhase::OnAir) {
            // A successor that is transmitting is heard within `SHORT_GAP`.
            self.holder_time = self.holder_time.max(arrival_time + SHORT_GAP);
        }
        self.presenter_time = match phase {
            // This station heard none of the earlier announcements, so they may not have been broadcast.
            Some(HolderPhase::Isolated) if self.may_have_missed_successor(description) => {
                arrival_time + MAX_NAMING_DELAY
            }
            _ => self.holder_time,
        };
    }

    /// Returns whether a successor of the adopted presenter may have been announced before start-up,
    /// or start-up is so long ago that only an outage explains why the presenter was not heard.
    fn may_have_missed_successor(&self, description: &GrantDescription<'_>) -> bool {
        let process_age = self.adoption_time - self.process_start_time;
        process_age >= SILENCE_TIMEOUT
            || description.verified_age >= process_age + SILENCE_TIMEOUT + MEDIUM_RUN
    }

    /// Extends the delay of an adopted grant whose silence was long enough to end its tenure.
    /// Its return is a change of holder, and any successor has expired at `certain_time`.
    pub fn handle_return(&mut self, certain_time: LocalTime) {
        let end_time = certain_time.min(self.adoption_time + MAX_NAMING_DELAY);
        self.cut_downlink_end_time = end_time;
        self.holder_time = self.holder_time.max(end_time);
        self.presenter_time = self.presenter_time.max(end_time);
    }

    /// Shortens the delay after an announcement of the recorded grant.
    pub fn handle_announcement(
        &mut self,
        arrival_time: LocalTime,
        announcement: &Announcement<'_>,
    ) {
        let send_time = arrival_time - announcement.description.channel_delay;
        match announcement.phase {
            // `late_join` requires the holder's media.
            HolderPhase::OnAir => self.holder_time = DISTANT_PAST,
            // The holder missed echoes that this station received, so only its downlink is cut.
            HolderPhase::Isolated if send_time - self.adoption_time >= MISSED_ECHO_DURATION => {
                self.limit_delay(self.cut_downlink_end_time);
            }
            HolderPhase::Isolated | HolderPhase::Confirming => {}
        }
    }

    /// Ends the delay of both roles no later than `end_time`.
    pub fn limit_delay(&mut self, end_time: LocalTime) {
        self.holder_time = self.holder_time.min(end_time);
        self.presenter_time = self.presenter_time.min(end_time);
    }
}
