//! The windows of the repair that takes all capacity that nothing else needs.
//!
//! A receiver can use a window only once it has as many repair symbols as it lacks source symbols
//! in it. So windows end about one fade in the past, and a receiver catches up frame by frame.

use std::time::Duration;

use lectern_types::{ContentClass, LocalTime};

use super::repair::RepairWindow;
use super::{MediaSender, SCREEN, VIDEO};
use crate::loss_model::DESIGN_FADE_DURATION;

/// Time after a screen change during which receivers may lack both it and video.
pub(super) const SCREEN_REPAIR_DURATION: Duration = Duration::from_millis(600);
/// The age from which the repeat of a video frame also covers a screen frame. Receivers that still
/// lack such a frame have usually recovered their video.
const JOINT_REPEAT_AGE: Duration = Duration::from_millis(330);

impl MediaSender {
    /// Covers both streams where possible, so that each receiver spends the repair on whichever it
    /// lacks. While the screen changes, every other window omits video, and all do after a
    /// keyframe in a slot with little to spare.
    pub(super) fn build_idle_window(&mut self, now: LocalTime) -> RepairWindow {
        let screen = &self.streams[SCREEN];
        let screen_index =
            screen
                .find_newest_sent()
                .map(|newest| match screen.frames[newest].content_class {
                    Some(ContentClass::Moving) => screen
                        .find_sent_by(now - DESIGN_FADE_DURATION)
                        .unwrap_or(newest),
                    _ => newest,
                });
        let is_changing = (screen.frames.iter().rev())
            .take_while(|frame| now - frame.queue_time < SCREEN_REPAIR_DURATION)
            .any(|frame| frame.content_class.is_some());
        self.idle_repair_count = self.idle_repair_count.wrapping_add(1);
        let is_keyframe_exposed =
            !self.can_repeat_video() && screen.get_chain_age(now) < SCREEN_REPAIR_DURATION;
        let is_joint = !is_keyframe_exposed && self.idle_repair_count.is_multiple_of(2);
        let indices = match [self.find_expiring_video(now), screen_index] {
            [Some(expiring), Some(_)] if is_changing && self.is_screen_left_to_keyframes(now) => {
                [self.find_video_reference(expiring), None]
            }
            [_, Some(_)] if is_changing && !is_joint => [None, screen_index],
            indices => indices,
        };
        RepairWindow::from_chains(&self.streams, indices)
    }

    /// Returns the window with which the video frame at `index` is repeated.
    pub(super) fn build_repeat_window(&self, now: LocalTime, index: usize) -> RepairWindow {
        let screen_index = self.streams[SCREEN].find_sent_by(now - JOINT_REPEAT_AGE);
        RepairWindow::from_chains(&self.streams, [Some(index), screen_index])
    }

    /// Returns the index of the oldest video frame that repair can still reach in time, or else of
    /// the newest sent one. A window that ends there is the smallest that saves a frame.
    pub(super) fn find_expiring_video(&self, now: LocalTime) -> Option<usize> {
        let video = &self.streams[VIDEO];
        let newest = video.find_newest_sent()?;
        (0..newest)
            .find(|&index| now < video.frames[index].get_repair_deadline())
            .or(Some(newest))
    }

    /// Returns the oldest video frame from `min_index` on that the newest sent frame depends on.
    /// A window that ends there is the smallest that ends a freeze.
    fn find_video_reference(&self, min_index: usize) -> Option<usize> {
        let video = &self.streams[VIDEO];
        let indices = video.get_chain_indices(video.find_newest_sent()?);
        indices.take_while(|&index| index >= min_index).last()
    }
}
