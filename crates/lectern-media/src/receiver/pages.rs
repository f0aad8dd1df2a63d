//! Turns page turns and cached objects into screen frames.

use std::collections::VecDeque;

use lectern_types::FrameIndex;
use lectern_wire::ParseError;
use lectern_wire::media::{Codec, FrameHeader, ObjectId, PageTurn, Rendition};

use super::assembly::AssembledFrame;
use crate::object::ObjectCache;

/// The sender finishes one page before it starts the newest, so a few turns can be waiting.
const MAX_PENDING_TURN_COUNT: usize = 32;

/// A turn whose full frame has not been output.
#[derive(Debug)]
struct PendingTurn {
    frame: AssembledFrame,
    /// Its `preview` is removed when that is output.
    turn: PageTurn,
}

#[derive(Debug, Default)]
pub(super) struct PageReceiver {
    pub cache: ObjectCache,
    /// In sequence order.
    turns: VecDeque<PendingTurn>,
}

impl PageReceiver {
    /// Adds a frame of [`Codec::PAGE_TURN`].
    pub fn add_turn(&mut self, frame: AssembledFrame) -> Result<(), ParseError> {
        let turn = PageTurn::parse(&frame.data)?;
        self.cache
            .remove_objects_before(ObjectId(turn.position.deck_id));
        let start = frame.sequences.start;
        let is_earlier = |pending: &PendingTurn| pending.frame.sequences.start < start;
        let index = self.turns.partition_point(is_earlier);
        self.turns.insert(index, PendingTurn { frame, turn });
        if self.turns.len() > MAX_PENDING_TURN_COUNT {
            self.turns.pop_front();
        }
        Ok(())
    }

    /// Returns the best frame of the newest turn that has a cached one, and drops the earlier turns.
    /// The second value is whether that frame is a preview.
    pub fn take_frame(&mut self) -> Option<(AssembledFrame, bool)> {
        let mut turns = self.turns.iter().enumerate().rev();
        let (index, is_preview, data) = turns.find_map(|(index, PendingTurn { turn, .. })| {
            let full = self
                .decrypt_frame(turn.full)
                .map(|data| (index, false, data));
            full.or_else(|| Some((index, true, self.decrypt_frame(turn.preview?)?)))
        })?;
        let PendingTurn { frame, turn } = &mut self.turns[index];
        turn.preview = None;
        let offset = u32::from(is_preview);
        let frame = AssembledFrame {
            header: FrameHeader {
                codec: Codec::H264,
                index: FrameIndex(frame.header.index.0.wrapping_sub(offset)),
                rtp_timestamp: frame.header.rtp_timestamp.wrapping_sub(offset),
                ..frame.header
            },
            sequences: frame.sequences.clone(),
            page: Some(turn.position),
            data: data.into(),
        };
        self.turns.drain(..index + usize::from(!is_preview));
        Some((frame, is_preview))
    }

    fn decrypt_frame(&self, Rendition { object_id, key }: Rendition) -> Option<Vec<u8>> {
        key.decrypt_page(self.cache.get_object(object_id)?)
    }
}
