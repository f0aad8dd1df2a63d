//! Generated speech, encoded as Opus.

use std::time::Duration;

use bytes::Bytes;
use lectern_types::{InputFrame, LocalTime};
use opus_rs::{Application, OpusEncoder};

use crate::content::{SAMPLE_RATE, SpeechSynthesizer};
use crate::{Capture, CodecError, Source};

/// The duration of one generated audio frame.
pub const AUDIO_FRAME_DURATION: Duration = Duration::from_millis(10);
const FRAME_SAMPLE_COUNT: usize = SAMPLE_RATE as usize / 100;
const BITRATE_BPS: i32 = 64_000;
const MAX_OPUS_PACKET_BYTES: usize = 1276;

/// Speech-like mono audio in 10 ms Opus frames at a constant 64 kbit/s.
pub struct AudioSource {
    synthesizer: SpeechSynthesizer,
    encoder: Box<OpusEncoder>,
    /// The capture time of the next frame's first sample.
    capture_time: LocalTime,
    rtp_timestamp: u32,
}

impl AudioSource {
    /// Creates a source whose first sample is captured at `start`. `seed` selects the voice.
    pub fn new(start: LocalTime, seed: u64) -> Result<Self, CodecError> {
        let mut encoder = Box::new(
            OpusEncoder::new(SAMPLE_RATE as i32, 1, Application::Audio).map_err(convert_error)?,
        );
        encoder.bitrate_bps = BITRATE_BPS;
        encoder.use_cbr = true;
        Ok(Self {
            synthesizer: SpeechSynthesizer::new(seed),
            encoder,
            capture_time: start,
            rtp_timestamp: 0,
        })
    }
}

impl Source for AudioSource {
    fn get_next_capture_time(&self) -> Option<LocalTime> {
        Some(self.capture_time + AUDIO_FRAME_DURATION)
    }

    /// Does nothing, because synthesizing a frame takes only microseconds.
    fn render(&mut self) -> Result<(), CodecError> {
        Ok(())
    }

    fn encode(&mut self) -> Result<Capture, CodecError> {
        let rtp_timestamp = self.rtp_timestamp;
        let capture = self.skip();
        let samples: [f32; FRAME_SAMPLE_COUNT] =
            std::array::from_fn(|_| self.synthesizer.generate_sample());
        let mut packet = [0; MAX_OPUS_PACKET_BYTES];
        let length = self
            .encoder
            .encode(&samples, FRAME_SAMPLE_COUNT, &mut packet)
            .map_err(convert_error)?;
        let frame = InputFrame {
            capture_time: capture.time,
            rtp_timestamp,
            data: Bytes::copy_from_slice(&packet[..length]),
            is_discardable: true,
            ..InputFrame::default()
        };
        Ok(Capture {
            frame: Some(frame),
            ..capture
        })
    }

    fn skip(&mut self) -> Capture {
        let capture = Capture::without_frame(self.capture_time);
        self.capture_time += AUDIO_FRAME_DURATION;
        self.rtp_timestamp = self.rtp_timestamp.wrapping_add(FRAME_SAMPLE_COUNT as u32);
        capture
    }

    /// Does nothing, because every audio frame is usable alone.
    fn request_keyframe(&mut self) {}
}

fn convert_error(message: &str) -> CodecError {
    CodecError::Encode(format!("Opus: {message}"))
}
