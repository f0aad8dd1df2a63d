//! What a sender logged about one frame.

use lectern_trace::Micros;
use lectern_types::FrameIndex;

/// An encoded frame that a sender accepted.
#[derive(Clone, Copy, Debug)]
pub struct Frame {
    pub capture_time: Micros,
    /// When the encoded frame could first be sent.
    pub input_time: Micros,
    pub index: FrameIndex,
    pub rtp_timestamp: u32,
    pub hash: u32,
    pub byte_count: u32,
    pub reference_distance: u16,
    pub psnr_db: Option<f32>,
    pub chroma_psnr_db: Option<f32>,
    pub is_av1: bool,
}
