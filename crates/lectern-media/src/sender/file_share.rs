//! Decides which packets a speaker leaves to a file. `journal/file-transfer.md` has the measurements.

use std::time::Duration;

use lectern_types::LocalTime;

use super::{MediaSender, SCREEN, VIDEO};

/// Time after a screen change in which all idle packets repair it. It outlasts a storm's fade.
const SCREEN_REPAIR_DURATION: Duration = Duration::from_millis(900);
/// A file gets one in this many idle packets beside video, whose repair races its deadline.
const VIDEO_DIVISOR: u32 = 16;
/// The same beside an unchanged screen alone, whose repair only serves stations that join.
const SCREEN_DIVISOR: u32 = 2;
/// Below this loss rate video needs little repair, so a file that is behind gets the larger share.
const MAX_CLEAR_LOSS_RATE: f64 = 0.001;

impl MediaSender {
    /// Tells whether a file packet is ready, so that [`Self::poll_packet`] may select it.
    ///
    /// A file `is_behind` while it repeats slowly what it first sent fast.
    pub fn set_file_state(&mut self, is_ready: bool, is_behind: bool) {
        (self.is_file_ready, self.is_file_behind) = (is_ready, is_behind);
    }

    /// Returns whether a file takes this idle packet.
    pub(super) fn take_file_share(&mut self, now: LocalTime) -> bool {
        // Encoders with a fixed frame rate send one-packet frames of an unchanged screen.
        let is_screen_changing = || {
            let frames = self.streams[SCREEN].frames.iter().rev();
            frames
                .take_while(|frame| now - frame.queue_time < SCREEN_REPAIR_DURATION)
                .any(|frame| frame.get_symbol_count() > 1)
        };
        if !self.is_file_ready
            || self.pages.is_busy(now, SCREEN_REPAIR_DURATION)
            || is_screen_changing()
        {
            return false;
        }
        let divisor = match [VIDEO, SCREEN].map(|stream| self.streams[stream].frames.is_empty()) {
            [false, _] if self.is_file_behind && self.link.echo_loss_rate < MAX_CLEAR_LOSS_RATE => {
                SCREEN_DIVISOR
            }
            [false, _] => VIDEO_DIVISOR,
            [true, false] => SCREEN_DIVISOR,
            [true, true] => 1,
        };
        self.idle_packet_count = self.idle_packet_count.wrapping_add(1);
        self.idle_packet_count.is_multiple_of(divisor)
    }
}
