//! The output of received frames, and its playout delay.

use std::time::Duration;

use lectern_types::limits::PLAYOUT_DELAYS_MS;
use lectern_types::{CommandError, Event, FrameIndex, GrantId, LocalTime, MediaKind, OutputFrame};

use super::Station;
use crate::slot_receiver::SlotReceiver;

impl Station {
    /// Returns the audio deadline of the output, counted from capture.
    pub fn get_playout_delay(&self) -> Duration {
        self.playout_delay
    }

    /// Returns a copy of the first frame of `grant` and `kind` after `previous` that waits for its playout time.
    pub fn find_buffered_frame(
        &self,
        grant: GrantId,
        kind: MediaKind,
        previous: Option<FrameIndex>,
    ) -> Option<OutputFrame> {
        let receiver = self.receivers[grant.slot.index()].find_receiver(grant)?;
        receiver.find_buffered_frame(kind, previous)
    }

    /// Returns whether the holder of a recent `grant` has released it, so that no more of its frames arrive.
    pub fn is_grant_released(&self, grant: GrantId) -> bool {
        self.floor.is_grant_released(grant)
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
