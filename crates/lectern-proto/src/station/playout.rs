//! The output of received frames, and its playout delay.

use std::time::Duration;

use lectern_types::limits::PLAYOUT_DELAYS_MS;
use lectern_types::{CommandError, Event, LocalTime};

use super::Station;
use crate::slot_receiver::SlotReceiver;

impl Station {
    /// Returns the audio deadline of the output, counted from capture.
    pub fn get_playout_delay(&self) -> Duration {
        self.playout_delay
    }

    pub(super) fn set_playout_delay(&mut self, delay: Duration) -> Result<(), CommandError> {
        if !u64::try_from(delay.as_millis()).is_ok_and(|ms| PLAYOUT_DELAYS_MS.contains(&ms)) {
            return Err(CommandError::InvalidPlayoutDelay(delay));
        }
        self.playout_delay = delay;
        for receiver in &mut self.receivers {
            receiver.set_playout_delay(delay);
        }
        Ok(())
    }

    /// Returns a frame that is due, or else one that is too late to play.
    pub(super) fn poll_frame_event(&mut self, now: LocalTime) -> Option<Event> {
        let mut receivers = self.receivers.iter_mut();
        if let Some(frame) = receivers.find_map(|receiver| receiver.poll_frame(now)) {
            return Some(Event::Frame(frame));
        }
        let mut receivers = self.receivers.iter_mut();
        receivers
            .find_map(SlotReceiver::poll_late_frame)
            .map(Event::LateFrame)
    }
}
