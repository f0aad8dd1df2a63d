//! Sends camera keyframes in a thinned stream whose echoes have returned.
//!
//! Full video must wait until no successor can hold the slot, which leaves receivers too little of
//! the time in which they must show a picture.

use super::repair::RepairWindow;
use super::scheduler::Selection;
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
                .map(|position| &video.frames[position]);
            self.keyframe_packet_count =
                keyframe.map_or(0, |frame| frame.get_symbol_count() * PACKETS_PER_SYMBOL);
            video.pinned_index = keyframe.map(|frame| frame.header.index);
        }
    }

    pub fn select_packet(&mut self, streams: &Streams) -> Option<Selection> {
        let stream = VIDEO;
        let position = streams[stream].find_pinned_frame()?;
        self.burst_packet_count = self.burst_packet_count.checked_sub(1)?;
        self.keyframe_packet_count = self.keyframe_packet_count.saturating_sub(1);
        if !streams[stream].frames[position].is_sent() {
            return Some(Selection::Source { stream, position });
        }
        let mut window = RepairWindow::default();
        window.add_chain(streams, stream, position);
        Some(Selection::Repair { stream, window })
    }
}
