//! Clock-free media sources.

mod audio;
mod clip;
mod live_screen;
mod screen;
mod timeline;
mod video;

use std::sync::Arc;
use std::time::Duration;

use lectern_types::{InputFrame, LocalTime};

pub use audio::{AUDIO_FRAME_DURATION, AudioSource};
pub use clip::{ClipEntry, record_clip};
pub use live_screen::LiveScreenSource;
pub use screen::ScreenSource;
pub use video::VideoSource;

use crate::{CodecError, ContentDescriptor, Picture};

/// A stream of captures that the caller paces.
///
/// For each capture, call [`render`](Self::render), wait until
/// [`get_next_capture_time`](Self::get_next_capture_time), then call [`encode`](Self::encode).
pub trait Source: Send {
    /// Returns when the next capture can be encoded, or `None` while the source is off.
    ///
    /// For audio this is the end of the frame, [`AUDIO_FRAME_DURATION`] after [`Capture::time`].
    fn get_next_capture_time(&self) -> Option<LocalTime>;

    /// Generates the next capture's picture or samples ahead of time. It encodes nothing.
    fn render(&mut self) -> Result<(), CodecError>;

    /// Encodes the next capture, rendering it first if necessary, and advances, even on an error.
    fn encode(&mut self) -> Result<Capture, CodecError>;

    /// Advances past the next capture without encoding it.
    fn skip(&mut self) -> Capture;

    /// Makes the next frame a keyframe. An unchanged screen emits one too.
    fn request_keyframe(&mut self);
}

/// The result of one capture.
#[derive(Clone, Debug, Default)]
pub struct Capture {
    /// When the picture or the first audio sample was captured.
    pub time: LocalTime,
    /// The encoded frame, unless the capture was skipped or the screen is unchanged.
    /// A screen frame always shows the latest reported change.
    pub frame: Option<InputFrame>,
    /// The new content if a screen changed, whether or not it was encoded.
    pub change: Option<ContentDescriptor>,
    /// The picture that `frame` encodes.
    pub picture: Option<Arc<Picture>>,
}

impl Capture {
    fn without_frame(time: LocalTime) -> Self {
        Self {
            time,
            ..Self::default()
        }
    }

    /// Timestamps `frame`, the encoding of a `picture` captured `offset` after `start`.
    fn from_picture(
        start: LocalTime,
        offset: Duration,
        frame: InputFrame,
        picture: Arc<Picture>,
    ) -> Self {
        let time = start + offset;
        let rtp_timestamp = (offset.as_secs_f64() * 90_000.0).round() as u64 as u32;
        Self {
            time,
            frame: Some(InputFrame {
                capture_time: time,
                rtp_timestamp,
                ..frame
            }),
            change: None,
            picture: Some(picture),
        }
    }
}
