//! The input of a simulated sender.

use lectern_trace::Micros;
use lectern_types::{ContentClass, MediaKind};
use serde::{Deserialize, Serialize};

/// The timing, size and reference of an encoded frame. Its content is generated.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SourceFrame {
    /// The stream.
    pub kind: MediaKind,
    /// When the frame was captured.
    pub capture_time: Micros,
    /// Time from capture until the sender has the frame.
    pub encode_delay: Micros,
    /// 0 marks a screen change that the encoder skipped.
    pub byte_count: usize,
    /// See [`lectern_types::InputFrame::reference_distance`].
    pub reference_distance: u16,
    /// Whether no later frame depends on this one.
    pub is_discardable: bool,
    /// Whether the frame starts a new scene.
    pub is_scene_change: bool,
    /// Whether the screen changed, so that this frame counts for screen delay.
    pub is_change: bool,
    /// See [`lectern_types::InputFrame::content_class`].
    #[serde(default)]
    pub content_class: Option<ContentClass>,
}
