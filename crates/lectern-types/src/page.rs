//! The pages of a deck.

use bytes::Bytes;

/// One page as self-contained H.264 keyframes, each like [`crate::InputFrame::data`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EncodedPage {
    /// The page at full quality.
    pub data: Bytes,
    /// A smaller, coarser keyframe, which a station shows for as long as it lacks `data`.
    pub preview: Option<Bytes>,
}

/// Identifies the page that a screen frame shows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct PagePosition {
    /// Differs between the decks of one sender.
    pub deck_id: u32,
    /// The page, counted from 0.
    pub page_index: usize,
    /// The number of pages in the deck.
    pub page_count: usize,
}
