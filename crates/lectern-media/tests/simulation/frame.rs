//! The input of a simulated sender.

use lectern_trace::Micros;
use lectern_types::MediaKind;
use serde::{Deserialize, Serialize};

/// The timing, size and reference of an encoded frame. Its content is generated.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SourceFrame {
    pub kind: MediaKind,
    pub capture_time: Micros,
    /// Time from capture until the sender has the frame.
    pub encode_delay: Micros,
    /// 0 marks a screen change that the encoder skipped.
    pub byte_count: usize,
    pub reference_distance: u16,
    pub is_discardable: bool,
    pub is_scene_change: bool,
    /// Whether the screen changed, so that this frame counts for screen delay.
    pub is_change: bool,
}
