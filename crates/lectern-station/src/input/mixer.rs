//! The station's one audio mixer, which lets a speaker talk over the sound of the screen.
//!
//! It has no jitter buffer. Samples keep their capture times, and a frame whose samples are late is
//! sent late. That costs some of the frame's time for repair, but never delays what is played.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use lectern_codec::{
    AUDIO_FRAME_DURATION, AudioSamples, CodecError, MediaSource, SAMPLE_RATE, Source,
    SourceFactory, SourceRequest,
};
use lectern_rtp::CaptureClock;
use lectern_types::{InputFrame, LocalTime};
use opus_rs::OpusDecoder;

use super::SoundTrack;
use crate::clock::Clock;
use crate::lock_mutex;

/// 120 ms, the longest Opus packet.
const MAX_PACKET_SAMPLES: usize = 5760;
const MAX_QUEUED_PACKETS: usize = 100;
/// How long a frame waits for late samples. None arrives later than this after its capture time.
const MAX_WAIT: Duration = CaptureClock::DEFAULT_MAX_LAG;
/// The look-ahead of the station's Opus encoder. A voice that has passed one encoder must not be delayed by a second.
const ENCODER_DELAY: Duration = Duration::from_micros(6500);
/// The limiter's gain recovers by this much per sample, which takes 0.2 s from half to full.
const RELEASE_STEP: f32 = 5e-5;

/// Opus packets from RTP or a browser, which the mixer's thread decodes.
#[derive(Clone, Default)]
pub(crate) struct OpusQueue(Arc<(Mutex<VecDeque<InputFrame>>, Condvar)>);

impl OpusQueue {
    pub fn push_frame(&self, frame: InputFrame) {
        let mut frames = self.lock_frames();
        if frames.len() < MAX_QUEUED_PACKETS {
            frames.push_back(frame);
        }
        self.0.1.notify_all();
    }

    /// Takes all frames, after waiting for up to `timeout` for the first.
    fn take_frames(&self, timeout: Duration) -> VecDeque<InputFrame> {
        let result =
            (self.0.1).wait_timeout_while(self.lock_frames(), timeout, |frames| frames.is_empty());
        std::mem::take(&mut result.unwrap_or_else(PoisonError::into_inner).0)
    }

    fn lock_frames(&self) -> MutexGuard<'_, VecDeque<InputFrame>> {
        self.0.0.lock().unwrap_or_else(PoisonError::into_inner)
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
    /// Limits the wait for late samples. Without it, the track is supplied ahead and nothing waits.
    pub clock: Option<Clock>,
}

impl Mixer {
    pub fn from_track(track: SoundTrack) -> Self {
        Self {
            track: Arc::new(Mutex::new(track)),
            has_voice: false,
            raw_voice: None,
            encoded_voice: OpusQueue::default(),
            clock: None,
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
    gain: f32,
    capture_time: LocalTime,
}

impl MixedSound {
    /// Returns once the voice and `track` have the samples of the current frame, or [`MAX_WAIT`] after its end.
    fn wait_for_inputs(&mut self, track: &SoundTrack) {
        let (end_time, clock) = (self.capture_time + AUDIO_FRAME_DURATION, self.mixer.clock);
        let get_timeout = || {
            clock.map_or(Duration::ZERO, |clock| {
                end_time + MAX_WAIT - clock.read_time()
            })
        };
        self.decode_voice(Duration::ZERO);
        while self.decoded_voice.is_late(end_time) && !get_timeout().is_zero() {
            self.decode_voice(get_timeout());
        }
        track.wait_for_samples(end_time, get_timeout());
    }

    /// Waits for up to `timeout` for a packet. An undecodable one leaves a gap, as a lost one does.
    fn decode_voice(&mut self, timeout: Duration) {
        for frame in self.mixer.encoded_voice.take_frames(timeout) {
            let mut samples = [0.0; MAX_PACKET_SAMPLES];
            if let Ok(count) = self
                .decoder
                .decode(&frame.data, samples.len(), &mut samples)
            {
                self.decoded_voice
                    .push_samples(frame.capture_time - ENCODER_DELAY, &samples[..count]);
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
        let track = lock_mutex(&self.mixer.track).clone();
        self.wait_for_inputs(&track);
        self.decoded_voice.mix_into(self.capture_time, &mut samples);
        track.mix_into(self.capture_time, &mut samples);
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

#[cfg(test)]
mod tests {
    use lectern_codec::{AudioPipeline, Pipeline};
    use lectern_types::MediaKind;

    use super::*;
    use crate::clock::read_host_clock;

    const FRAME_COUNT: u32 = 20;

    fn open_sound(mixer: &Mixer, start: LocalTime) -> Box<dyn Source<AudioSamples>> {
        let request = SourceRequest {
            kind: MediaKind::Audio,
            start,
            screen: Default::default(),
            revision: 0,
            waker: std::task::Waker::noop().clone(),
        };
        match mixer.open_source(&request) {
            Ok(MediaSource::Audio(source)) => source,
            _ => panic!("the mixer has no audio source"),
        }
    }

    fn encode_frames(mixer: &Mixer, start: LocalTime) -> Vec<InputFrame> {
        let mut pipeline = AudioPipeline::new(open_sound(mixer, start)).unwrap();
        Vec::from_iter((0..FRAME_COUNT).map(|_| pipeline.encode().unwrap().frame.unwrap()))
    }

    /// Returns a voice with a tone that starts after 100 ms.
    fn encode_voice(start: LocalTime) -> Vec<InputFrame> {
        let track = SoundTrack::default();
        let tone = Vec::from_iter((0..4800).map(|index| 0.5 * (index as f32 * 0.13).cos()));
        track.push_samples(start + Duration::from_millis(100), &tone);
        encode_frames(&Mixer::from_track(track), start)
    }

    /// Returns the index of the first loud sample of `frames`.
    fn find_onset(frames: &[InputFrame]) -> usize {
        let mut decoder = OpusDecoder::new(SAMPLE_RATE as i32, 1).unwrap();
        let mut samples = frames.iter().flat_map(|frame| {
            let mut samples: AudioSamples = [0.0; _];
            decoder
                .decode(&frame.data, samples.len(), &mut samples)
                .unwrap();
            samples
        });
        samples.position(|sample| sample.abs() > 0.25).unwrap()
    }

    /// Returns a mixer with a clock, and that clock's reading.
    fn create_live_mixer() -> (Mixer, LocalTime) {
        let clock = Clock::starting_at(read_host_clock(), 0.0, 1000.0);
        let mixer = Mixer {
            clock: Some(clock),
            ..Mixer::from_track(SoundTrack::default())
        };
        (mixer, clock.read_time())
    }

    #[test]
    fn mixed_voice_plays_when_the_voice_alone_would_even_if_its_packets_are_late() {
        let (mixer, now) = create_live_mixer();
        // No wait times out, so the test does not depend on the host's speed.
        let start = now + Duration::from_secs(60);
        let voice = encode_voice(start);
        let mut frames = voice.clone();
        let mut last_frame = frames[frames.len() - 1].clone();
        last_frame.capture_time += AUDIO_FRAME_DURATION;
        frames.push(last_frame);
        mixer.encoded_voice.push_frame(frames.remove(0));
        let queue = mixer.encoded_voice.clone();
        std::thread::spawn(move || {
            for frame in frames {
                std::thread::sleep(Duration::from_millis(2));
                queue.push_frame(frame);
            }
        });
        let [direct, mixed] =
            [voice, encode_frames(&mixer, start)].map(|frames| find_onset(&frames));
        assert!(
            direct.abs_diff(mixed) <= 24,
            "the onset moved from sample {direct} to {mixed}"
        );
    }

    #[test]
    fn inputs_that_have_stopped_do_not_hold_up_the_mixer() {
        let (mixer, now) = create_live_mixer();
        mixer.encoded_voice.push_frame(encode_voice(now).remove(0));
        lock_mutex(&mixer.track).push_samples(now, &[0.5; 480]);
        assert_eq!(encode_frames(&mixer, now).len(), FRAME_COUNT as usize);
    }
}
