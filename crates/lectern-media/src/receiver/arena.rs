//! Allocates the consecutive frames of a stream from shared blocks.

use bytes::BytesMut;

/// Saves most calls of the allocator, whose lists are in cold memory. A block is freed with the
/// last of its frames.
#[derive(Debug, Default)]
pub(super) struct FrameArena<const BLOCK_BYTES: usize>(BytesMut);

impl<const BLOCK_BYTES: usize> FrameArena<BLOCK_BYTES> {
    /// Returns an empty buffer with room for `max_bytes`. The caller takes the frame with `split`.
    pub fn start_frame(&mut self, max_bytes: usize) -> &mut BytesMut {
        self.0.clear();
        if self.0.capacity() < max_bytes {
            // A frame that would leave much of a block unused gets its own.
            let is_large = max_bytes > BLOCK_BYTES / 4;
            self.0 = BytesMut::with_capacity(if is_large { max_bytes } else { BLOCK_BYTES });
        }
        &mut self.0
    }
}
