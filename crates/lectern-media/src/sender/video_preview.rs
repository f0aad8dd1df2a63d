//! Sends camera keyframes in a reduced-rate stream whose echoes have returned.
//!
//! Full video must wait until no successor can hold the slot, which leaves receivers too little of
//! the time in which they must show a picture.

use super::work::Work;
use super::{Streams, VIDEO};

/// The video packets of one burst.
const BURST_PACKET_COUNT: usize = 6;
/// The packets per source symbol after which a newer keyframe is sent. They outlast a fade.
const PACKETS_PER_SYMBOL: usize = 3;

#[derive(Debug, Default)]
pub(super) struct VideoPreview {
    /// The packets that are left in the current burst, and for the current keyframe.
    burst_packet_count: usize,
    keyframe_packet_count: usize,
}

impl VideoPreview {
    pub fn start_burst(&mut self, has_echoes: bool, streams: &mut Streams) {
        let video = &mut streams[VIDEO];
        self.burst_packet_count = BURST_PACKET_COUNT;
        if !has_echoes {
            video.pinned_index = None;
        } else if video.pinned_index.is_none() || self.keyframe_packet_count == 0 {
            let keyframe = video
                .find_newest_keyframe()
                .map(|index| &video.frames[index]);
            self.keyframe_packet_count =
                keyframe.map_or(0, |frame| frame.get_symbol_count() * PACKETS_PER_SYMBOL);
            video.pinned_index = keyframe.map(|frame| frame.header.index);
        }
    }

    pub fn select_work(&mut self, streams: &Streams) -> Option<Work> {
        let stream = VIDEO;
        let index = streams[stream].find_pinned_frame()?;
        self.burst_packet_count = self.burst_packet_count.checked_sub(1)?;
        self.keyframe_packet_count = self.keyframe_packet_count.saturating_sub(1);
        Some(Work::Frame { stream, index })
    }
}
