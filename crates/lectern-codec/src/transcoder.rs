//! Re-encodes the pictures of a received stream as H.264, for a local network.
//!
//! See `journal/transcoding.md` for the settings.

use std::time::Duration;

use lectern_picture::{AccessUnit, Picture, VideoDecoder};
use lectern_types::{FrameIndex, LocalTime, MediaKind, OutputFrame, PictureCodec};

use crate::{CodecError, EncoderConfig, H264Encoder};

/// With the screen's rate, the audio and the packet headers, a speaker stays under 8 Mbit/s.
const VIDEO_BITS_PER_SECOND: f64 = 2_400_000.0;
const SCREEN_BITS_PER_SECOND: f64 = 5_000_000.0;
/// The quantizer of an empty rate buffer, and its rise for each second in the buffer.
const MIN_QUANTIZER: f64 = 12.0;
const QUANTIZER_SLOPE: f64 = 32.0;
/// Keeps dense text and noise above 28 dB. Where the rate needs more, pictures must be left out.
const MAX_QUANTIZER: f64 = 32.0;
const BUFFER_DURATION: Duration = Duration::from_secs(1);
/// Limits the wait after a huge picture, so that the next one is not stale.
const MAX_RATE_DELAY: Duration = Duration::from_millis(600);
/// A screen whose coarsest pictures take longer than this to send is encoded in screen mode.
const MAX_CAMERA_MODE_DURATION: Duration = Duration::from_millis(100);
const NOMINAL_FRAME_RATE: u32 = 30;

/// Decodes every frame of one stream, and encodes those that its caller has time for.
pub struct Transcoder {
    decoder: VideoDecoder,
    encoder: Option<H264Encoder>,
    last_encoded_index: FrameIndex,
    /// Whether the received stream has had a keyframe since the last encoded picture.
    is_keyframe_due: bool,
    /// The time by which the output so far would have been sent at the stream's rate.
    buffer_empty_time: Option<LocalTime>,
    /// Whether a screen has exceeded its rate. It may be scrolling, which only the slower mode finds.
    is_screen_mode: bool,
}

impl Transcoder {
    /// Creates a transcoder. The first frame must be a keyframe.
    pub fn new() -> Result<Self, CodecError> {
        Ok(Self {
            decoder: VideoDecoder::new()?,
            encoder: None,
            last_encoded_index: FrameIndex::default(),
            is_keyframe_due: true,
            buffer_empty_time: None,
            is_screen_mode: false,
        })
    }

    /// Decodes `frame`, which later frames may refer to, and does not encode it.
    pub fn decode_frame(&mut self, frame: &OutputFrame) -> Result<Picture, CodecError> {
        self.is_keyframe_due |= frame.reference_distance == 0;
        Ok(self.decoder.decode(&frame.data)?)
    }

    /// Returns by how much `frame` is too early to be encoded within the stream's rate.
    pub fn get_rate_delay(&self, frame: &OutputFrame) -> Duration {
        let time = frame.capture_time + BUFFER_DURATION;
        (self.buffer_empty_time.unwrap_or(time) - time).min(MAX_RATE_DELAY)
    }

    /// Returns `frame` as H.264. Unless it is a keyframe, it refers to the previous result.
    pub fn transcode_frame(&mut self, frame: &OutputFrame) -> Result<OutputFrame, CodecError> {
        let picture = self.decode_frame(frame)?;
        let unit = self.encode_picture(&picture, frame.kind, frame.capture_time)?;
        let reference_index = std::mem::replace(&mut self.last_encoded_index, frame.index);
        Ok(OutputFrame {
            reference_distance: match unit.is_keyframe {
                true => 0,
                false => frame
                    .index
                    .0
                    .wrapping_sub(reference_index.0)
                    .clamp(1, u16::MAX.into()) as u16,
            },
            codec: PictureCodec::H264,
            data: unit.data.into(),
            ..frame.clone()
        })
    }

    fn encode_picture(
        &mut self,
        picture: &Picture,
        kind: MediaKind,
        time: LocalTime,
    ) -> Result<AccessUnit, CodecError> {
        let is_screen = kind == MediaKind::Screen;
        // With CABAC, a picture of a film would take as long as it lasts. Slices would run in the
        // thread pool that OpenH264 shares with the station's own encoders.
        let config = EncoderConfig {
            has_cabac: !is_screen,
            is_screen_mode: self.is_screen_mode,
            ..EncoderConfig::new(picture.get_size(), NOMINAL_FRAME_RATE)
        };
        let mut encoder = match self.encoder.take() {
            Some(encoder) if encoder.get_config() == config => encoder,
            _ => H264Encoder::new(config)?,
        };
        let buffer_duration =
            (self.buffer_empty_time.unwrap_or(time) - time).min(BUFFER_DURATION + MAX_RATE_DELAY);
        let quantizer =
            MAX_QUANTIZER.min(MIN_QUANTIZER + QUANTIZER_SLOPE * buffer_duration.as_secs_f64());
        let is_keyframe_due = std::mem::take(&mut self.is_keyframe_due);
        let unit = encoder.encode(picture, quantizer.round() as u8, is_keyframe_due)?;
        self.encoder = Some(encoder);
        let bits_per_second = match is_screen {
            true => SCREEN_BITS_PER_SECOND,
            false => VIDEO_BITS_PER_SECOND,
        };
        let send_duration = Duration::from_secs_f64(unit.data.len() as f64 * 8.0 / bits_per_second);
        self.is_screen_mode |= is_screen
            && !unit.is_keyframe
            && quantizer == MAX_QUANTIZER
            && send_duration > MAX_CAMERA_MODE_DURATION;
        self.buffer_empty_time = Some(time + buffer_duration + send_duration);
        Ok(unit)
    }
}
