//! Limits on input frames.

/// Largest video or screen frame.
pub const MAX_FRAME_BYTES: usize = 1_000_000;
/// Most source symbols from a keyframe to the end of a frame that depends on it.
pub(crate) const MAX_CHAIN_SPAN: u64 = 1024;

/// The reason why a frame is not sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    /// The frame has no data.
    #[error("the frame is empty")]
    Empty,
    /// The frame exceeds the size limit of its kind.
    #[error(
        "the frame has {frame_bytes} bytes and the limit is {limit_bytes}; lower the encoder's bit rate"
    )]
    TooLarge {
        /// Length of the frame.
        frame_bytes: usize,
        /// Largest accepted length.
        limit_bytes: usize,
    },
    /// The frame depends on one that was not sent. This is normal until a grant's first keyframe.
    #[error("the frame's reference frame was not sent; a keyframe is required")]
    MissingReference,
    /// The deck has no such page, or the page has not been added.
    #[error("the deck has no encoded page with index {0}")]
    MissingPage(usize),
    /// The keyframe is too far back for a receiver to recover the chain.
    #[error(
        "the frame ends more than {MAX_CHAIN_SPAN} packets after the start of its keyframe; shorten the encoder's keyframe interval"
    )]
    ChainTooLong,
    /// The slot's capacity has fallen, and video would leave too little of it for the screen.
    #[error("the slot is too slow for the video's bit rate; lower the encoder's bit rate")]
    SlotTooSlow,
    /// Frames arrive much faster than the slot can send them.
    #[error("the send queue is full; lower the encoder's bit rate or frame rate")]
    QueueFull,
}

impl FrameError {
    /// Checks that `data` has from 1 to `limit_bytes` bytes.
    pub(crate) fn check_length(data: &[u8], limit_bytes: usize) -> Result<(), Self> {
        match data.len() {
            0 => Err(Self::Empty),
            frame_bytes if frame_bytes > limit_bytes => Err(Self::TooLarge {
                frame_bytes,
                limit_bytes,
            }),
            _ => Ok(()),
        }
    }
}
