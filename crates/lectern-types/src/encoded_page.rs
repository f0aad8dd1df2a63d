//! A page of a deck, ready to be sent.

use bytes::Bytes;

/// One page as H.264 keyframes in Annex B format, each with its parameter sets.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EncodedPage {
    /// The page at its full quality.
    pub data: Bytes,
    /// A coarser picture of a large page, for a station that lacks `data` when the page is shown.
    pub preview: Option<Bytes>,
}
