//! The station's one audio mixer, which lets a speaker talk over the sound of the screen.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use lectern_codec::{
    AUDIO_FRAME_DURATION, AudioSamples, CodecError, MediaSource, SAMPLE_RATE, Source,
    SourceFactory, SourceRequest,
};
use lectern_types::{InputFrame, LocalTime};
use opus_rs::OpusDecoder;

use super::SoundTrack;
use crate::lock_mutex;

/// 120 ms, the longest Opus packet.
const MAX_PACKET_SAMPLES: usize = 5760;
const MAX_QUEUED_PACKETS: usize = 100;
/// An encoded voice is delayed by its greatest lateness, from this minimum to this maximum.
const VOICE_DELAY_RANGE: [Duration; 2] = [Duration::from_millis(20), Duration::from_millis(120)];
/// The limiter's gain recovers by this much per sample, which takes 0.2 s from half to full.
const RELEASE_STEP: f32 = 5e-5;

/// Opus packets from RTP or a browser, which the mixer's thread decodes.
#[derive(Clone, Default)]
pub(crate) struct OpusQueue(Arc<Mutex<VecDeque<InputFrame>>>);

impl OpusQueue {
    pub fn push_frame(&self, frame: InputFrame) {
        let mut frames = self.lock_frames();
        if frames.len() < MAX_QUEUED_PACKETS {
            frames.push_back(frame);
        }
    }

    fn lock_frames(&self) -> MutexGuard<'_, VecDeque<InputFrame>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Opens the sum of a track and a voice as a live source, which is silent without them.
#[derive(Clone)]
pub(crate) struct Mixer {
    /// Shared with the running source, so that it can change without a gap in the voice.
    pub track: Arc<Mutex<SoundTrack>>,
    /// Whether the microphone is on.
    pub has_voice: bool,
    pub raw_voice: Option<Arc<dyn SourceFactory>>,
    pub encoded_voice: OpusQueue,
}

impl Mixer {
    pub fn from_track(track: SoundTrack) -> Self {
        Self {
            track: Arc::new(Mutex::new(track)),
            has_voice: false,
            raw_voice: None,
            encoded_voice: OpusQueue::default(),
        }
    }
}

impl SourceFactory for Mixer {
    fn open_source(&self, request: &SourceRequest) -> Result<MediaSource, CodecError> {
        let raw_voice = self.raw_voice.as_ref();
        let raw_voice = match raw_voice
            .map(|voice| voice.open_source(request))
            .transpose()?
        {
            Some(MediaSource::Audio(source)) => Some(source),
            _ => None,
        };
        let decoder = OpusDecoder::new(SAMPLE_RATE as i32, 1);
        let decoder = decoder.map_err(|message| CodecError::Encode(message.into()))?;
        Ok(MediaSource::Audio(Box::new(MixedSound {
            mixer: self.clone(),
            raw_voice,
            decoder: Box::new(decoder),
            decoded_voice: SoundTrack::default(),
            voice_delay: VOICE_DELAY_RANGE[0],
            gain: 1.0,
            capture_time: request.start,
        })))
    }
}

struct MixedSound {
    mixer: Mixer,
    raw_voice: Option<Box<dyn Source<AudioSamples>>>,
    decoder: Box<OpusDecoder>,
    decoded_voice: SoundTrack,
    voice_delay: Duration,
    gain: f32,
    capture_time: LocalTime,
}

impl MixedSound {
    /// An undecodable packet leaves a gap, as a lost one does.
    fn decode_voice(&mut self) {
        let frames = std::mem::take(&mut *self.mixer.encoded_voice.lock_frames());
        for frame in frames {
            let lateness = self.capture_time + AUDIO_FRAME_DURATION - frame.capture_time;
            self.voice_delay = lateness.clamp(self.voice_delay, VOICE_DELAY_RANGE[1]);
            let mut samples = [0.0; MAX_PACKET_SAMPLES];
            if let Ok(count) = self
                .decoder
                .decode(&frame.data, samples.len(), &mut samples)
            {
                let time = frame.capture_time + self.voice_delay;
                self.decoded_voice.push_samples(time, &samples[..count]);
            }
        }
    }

    /// Keeps the sum from -1 to 1 by lowering the gain, which distorts less than clipping.
    fn limit_level(&mut self, samples: &mut AudioSamples) {
        for sample in samples {
            let value = if sample.is_finite() { *sample } else { 0.0 };
            self.gain = (self.gain + RELEASE_STEP).min(value.abs().max(1.0).recip());
            *sample = value * self.gain;
        }
    }
}

impl Source<AudioSamples> for MixedSound {
    fn get_next_capture_time(&self) -> Option<LocalTime> {
        Some(self.capture_time)
    }

    fn read_media(&mut self) -> Result<AudioSamples, CodecError> {
        let mut samples = match &mut self.raw_voice {
            Some(voice) => voice.read_media()?,
            None => [0.0; _],
        };
        self.decode_voice();
        self.decoded_voice.mix_into(self.capture_time, &mut samples);
        lock_mutex(&self.mixer.track).mix_into(self.capture_time, &mut samples);
        self.limit_level(&mut samples);
        Ok(samples)
    }

    fn advance(&mut self) {
        self.capture_time += AUDIO_FRAME_DURATION;
        if let Some(voice) = &mut self.raw_voice {
            voice.advance();
        }
    }

    fn is_live(&self) -> bool {
        true
    }
}
