//! A source joined to its encoder.

mod audio;
mod live_screen;
mod screen;
mod video;

use std::sync::Arc;

use lectern_types::{InputFrame, LocalTime, MediaRates, PictureCodec};

pub use audio::AudioPipeline;
pub use live_screen::LiveScreenPipeline;
pub use screen::ScreenPipeline;
pub use video::VideoPipeline;

use crate::{CodecError, MediaSource, Picture};

/// Joins `source` to the encoder of its medium. No capture is before `start`.
pub fn create_pipeline(
    source: MediaSource,
    start: LocalTime,
    rates: MediaRates,
) -> Result<Box<dyn Pipeline>, CodecError> {
    Ok(match source {
        MediaSource::Audio(source) => {
            let mut pipeline = AudioPipeline::new(source)?;
            pipeline.set_rates(rates);
            Box::new(pipeline)
        }
        MediaSource::Video(source) => Box::new(VideoPipeline::new(source, start, rates)),
        MediaSource::Screen(source) => Box::new(ScreenPipeline::new(source, start, rates)),
        MediaSource::LiveScreen(source) => Box::new(LiveScreenPipeline::new(source, start, rates)),
    })
}

/// A stream of encoded captures that the caller paces.
///
/// For each capture, call [`render`](Self::render), wait until
/// [`get_next_capture_time`](Self::get_next_capture_time), then call [`encode`](Self::encode).
pub trait Pipeline: Send {
    /// Returns when the next capture can be encoded, or `None` while the source has none.
    ///
    /// For audio this is the end of the frame, 10 ms after [`Capture::time`].
    fn get_next_capture_time(&self) -> Option<LocalTime>;

    /// Reads the next capture's picture from the source ahead of time. It encodes nothing.
    fn render(&mut self) -> Result<(), CodecError>;

    /// Encodes the next capture, rendering it first if necessary, and advances, even on an error.
    fn encode(&mut self) -> Result<Capture, CodecError>;

    /// Advances past the next capture without encoding it.
    fn skip(&mut self) -> Capture;

    /// Makes the next frame a keyframe. An unchanged screen emits one too, captured after `now`.
    fn request_keyframe(&mut self, now: LocalTime);

    /// Learns that another stream of the slot has a keyframe at `time`. A camera moves its own away.
    fn avoid_keyframe(&mut self, _time: LocalTime) {}

    /// Encodes the following captures within `rates`.
    fn set_rates(&mut self, _rates: MediaRates) {}

    /// Encodes the following moving pictures as `codec`, from a keyframe if that is a change.
    /// A pipeline starts with H.264, and a still screen always uses it.
    fn set_codec(&mut self, _codec: PictureCodec) {}

    /// Continues the stream with `source` from `now`, or returns it if it needs another pipeline.
    fn replace_source(&mut self, _now: LocalTime, source: MediaSource) -> Option<MediaSource> {
        Some(source)
    }

    /// Describes content that is being left out, for as long as that lasts.
    fn get_problem(&self) -> Option<String> {
        None
    }
}

/// The result of one capture.
#[derive(Clone, Debug, Default)]
pub struct Capture {
    /// When the picture or the first audio sample was captured.
    pub time: LocalTime,
    /// The encoded frame, unless the capture was skipped or the screen is unchanged.
    /// A screen frame always shows the latest reported change.
    pub frame: Option<InputFrame>,
    /// The new content ID if a screen changed, whether or not it was encoded.
    pub change: Option<String>,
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

    /// Timestamps `frame`, the encoding of a `picture` captured at `time`. RTP timestamps follow the
    /// station's clock, so that they continue when an encoder is restarted.
    fn from_picture(time: LocalTime, frame: InputFrame, picture: Arc<Picture>) -> Self {
        let rtp_timestamp = (time.as_micros() as f64 * 0.09).round() as i64 as u32;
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
