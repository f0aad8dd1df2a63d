//! One real sender and any number of real receivers across the channel model, in virtual time.
//!
//! Every output frame is checked for content, order, reference chain and the audio deadline.

mod frame;
mod receiver;
mod sender;

use lectern_trace::{MILLISECOND, Micros};
use lectern_types::MediaKind;

pub use frame::SourceFrame;
pub use receiver::{ReceiverSetup, Reception};
pub use sender::{Setup, Transmission};

/// Returns 10 ms audio frames at 64 kbit/s.
pub fn create_audio(duration: Micros) -> Vec<SourceFrame> {
    let create_frame = |capture_time| SourceFrame {
        kind: MediaKind::Audio,
        capture_time,
        encode_delay: 10_200,
        byte_count: 80,
        reference_distance: 0,
        is_discardable: false,
        is_scene_change: false,
        is_change: false,
        content_class: None,
    };
    (0..duration)
        .step_by(10 * MILLISECOND as usize)
        .map(create_frame)
        .collect()
}
