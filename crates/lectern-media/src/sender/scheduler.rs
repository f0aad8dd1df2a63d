//! Selects the next video or screen packet.

use std::time::Duration;

use lectern_types::LocalTime;

use super::{SCREEN, Streams, VIDEO};

/// Time after a screen frame during which the screen takes most of the idle capacity.
const SCREEN_PRIORITY_DURATION: Duration = Duration::from_millis(700);

/// A packet for the frame at `position` in the queue of `stream`.
pub(super) enum Selection {
    /// The frame's next source symbol.
    Source { stream: usize, position: usize },
    /// A repair symbol over the frame's reference chain.
    Repair { stream: usize, position: usize },
}

/// Sends video, then the screen, each with 10% repair, and divides idle capacity between repair
/// of their newest chains.
#[derive(Debug, Default)]
pub(super) struct Scheduler {
    video_credit_percent: u32,
}

impl Scheduler {
    pub fn select_packet(&mut self, now: LocalTime, streams: &mut Streams) -> Option<Selection> {
        for stream in [VIDEO, SCREEN] {
            let frames = &mut streams[stream].frames;
            if let Some(position) = frames.iter().position(|frame| !frame.is_sent()) {
                return Some(Selection::Source { stream, position });
            }
            if let Some(frame) = frames.back_mut()
                && frame.repair_count < frame.get_symbol_count().div_ceil(10)
            {
                frame.repair_count += 1;
                let position = frames.len() - 1;
                return Some(Selection::Repair { stream, position });
            }
        }
        self.video_credit_percent += get_video_share_percent(now, streams);
        let stream = if self.video_credit_percent >= 100 {
            VIDEO
        } else {
            SCREEN
        };
        self.video_credit_percent %= 100;
        let position = streams[stream].frames.len().checked_sub(1)?;
        Some(Selection::Repair { stream, position })
    }
}

/// Returns video's share of the idle capacity.
fn get_video_share_percent(now: LocalTime, streams: &Streams) -> u32 {
    let screen_frames = streams[SCREEN].frames.iter().rev();
    let recent_frames =
        screen_frames.take_while(|frame| now - frame.queue_time < SCREEN_PRIORITY_DURATION);
    match recent_frames.count() {
        _ if streams[VIDEO].frames.is_empty() => 0,
        _ if streams[SCREEN].frames.is_empty() => 100,
        0 => 50,
        _ => 10,
    }
}
