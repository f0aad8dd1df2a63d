//! Sound, encoded as Opus.

use bytes::Bytes;
use lectern_types::{InputFrame, LocalTime, MediaRates};
use opus_rs::{Application, OpusEncoder};

use crate::{
    AUDIO_FRAME_DURATION, AudioSamples, Capture, CodecError, Pipeline, SAMPLE_RATE, Source,
};

const FRAME_SAMPLE_COUNT: usize = size_of::<AudioSamples>() / size_of::<f32>();
const INITIAL_BITRATE_BPS: i32 = 64_000;
const MAX_OPUS_PACKET_BYTES: usize = 1276;

/// Mono audio in 10 ms Opus frames at a constant rate, which is 64 kbit/s until it is set.
pub struct AudioPipeline {
    source: Box<dyn Source<AudioSamples>>,
    encoder: Box<OpusEncoder>,
    rtp_timestamp: u32,
}

impl AudioPipeline {
    /// Creates a pipeline whose RTP timestamps count the samples of `source`. They start from its
    /// capture time, so that they continue those of the pipeline that it replaces.
    pub fn new(source: Box<dyn Source<AudioSamples>>) -> Result<Self, CodecError> {
        let mut encoder = Box::new(
            OpusEncoder::new(SAMPLE_RATE as i32, 1, Application::Audio).map_err(convert_error)?,
        );
        encoder.bitrate_bps = INITIAL_BITRATE_BPS;
        encoder.use_cbr = true;
        let start_micros = source
            .get_next_capture_time()
            .unwrap_or_default()
            .as_micros();
        let frame_index = start_micros.div_euclid(AUDIO_FRAME_DURATION.as_micros() as i64);
        Ok(Self {
            source,
            encoder,
            rtp_timestamp: (frame_index * FRAME_SAMPLE_COUNT as i64) as u32,
        })
    }
}

impl Pipeline for AudioPipeline {
    fn get_next_capture_time(&self) -> Option<LocalTime> {
        Some(self.source.get_next_capture_time()? + AUDIO_FRAME_DURATION)
    }

    /// Does nothing, because reading a frame takes only microseconds.
    fn render(&mut self) -> Result<(), CodecError> {
        Ok(())
    }

    fn encode(&mut self) -> Result<Capture, CodecError> {
        let (rtp_timestamp, samples) = (self.rtp_timestamp, self.source.read_media());
        let capture = self.skip();
        let mut packet = [0; MAX_OPUS_PACKET_BYTES];
        let length = self
            .encoder
            .encode(&samples?, FRAME_SAMPLE_COUNT, &mut packet)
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
        let time = self.source.get_next_capture_time().unwrap_or_default();
        self.source.advance();
        self.rtp_timestamp = self.rtp_timestamp.wrapping_add(FRAME_SAMPLE_COUNT as u32);
        Capture::without_frame(time)
    }

    fn set_rates(&mut self, rates: MediaRates) {
        self.encoder.bitrate_bps = 1000 * rates.audio_kbps as i32;
    }

    /// Does nothing, because every audio frame is usable alone.
    fn request_keyframe(&mut self, _now: LocalTime) {}
}

fn convert_error(message: &str) -> CodecError {
    CodecError::Encode(format!("Opus: {message}"))
}
