//! Sound that one thread supplies ahead of time and the mixer reads in real time.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use lectern_codec::SAMPLE_RATE;
use lectern_types::LocalTime;

const SAMPLES_PER_MILLISECOND: i64 = SAMPLE_RATE as i64 / 1000;
/// Samples that are this close to their capture time are appended unchanged.
const MAX_JITTER: i64 = 3 * SAMPLES_PER_MILLISECOND;
/// Up to this error, samples are resampled towards their capture time. Beyond it they move there.
const MAX_DRIFT: i64 = 40 * SAMPLES_PER_MILLISECOND;
/// Resampling changes one sample in this many, which is 4 hundredths of a semitone.
const RESAMPLING_PERIOD: usize = 400;
const MAX_LENGTH: i64 = 6000 * SAMPLES_PER_MILLISECOND;
/// A track that has had no samples for longer has ended or paused, and is not late.
const MAX_LATENESS: i64 = 100 * SAMPLES_PER_MILLISECOND;

/// Mono sound at 48 kHz on the station's clock. It is silent wherever nothing was pushed.
#[derive(Clone, Default)]
pub(crate) struct SoundTrack(Arc<(Mutex<Buffer>, Condvar)>);

#[derive(Default)]
struct Buffer {
    /// The time of the first sample, in samples.
    start: i64,
    samples: VecDeque<f32>,
}

impl Buffer {
    fn is_late(&self, position: i64) -> bool {
        (1..=MAX_LATENESS).contains(&(position - self.start - self.samples.len() as i64))
    }

    fn discard_before(&mut self, position: i64) {
        let count = (position - self.start).clamp(0, self.samples.len() as i64);
        self.samples.drain(..count as usize);
        self.start += count;
    }
}

impl SoundTrack {
    /// Adds `samples`, of which the first is due at `capture_time`. Those that are overdue are lost.
    pub fn push_samples(&self, capture_time: LocalTime, samples: &[f32]) {
        let position = convert_time(capture_time);
        let mut buffer = self.lock_buffer();
        buffer.discard_before(position - MAX_LENGTH);
        let error = position - (buffer.start + buffer.samples.len() as i64);
        let mut length = samples.len();
        if buffer.samples.is_empty() && error.abs() > MAX_JITTER
            || position < buffer.start - MAX_DRIFT
        {
            buffer.samples.clear();
            buffer.start = position;
        } else if error.abs() > MAX_DRIFT {
            let kept_count = (position - buffer.start).max(0);
            buffer.samples.resize(kept_count as usize, 0.0);
        } else if error.abs() > MAX_JITTER && length > 2 {
            let step = length.div_ceil(RESAMPLING_PERIOD) as i64 * error.signum();
            length = (length as i64 + step) as usize;
        }
        buffer.samples.extend(resample(samples, length));
        self.0.1.notify_all();
    }

    /// Returns whether the samples end shortly before `time`, so that the next ones are expected at any moment.
    pub fn is_late(&self, time: LocalTime) -> bool {
        self.lock_buffer().is_late(convert_time(time))
    }

    /// Blocks for up to `timeout` while the track [is late](Self::is_late) for `time`.
    pub fn wait_for_samples(&self, time: LocalTime, timeout: Duration) {
        let is_late = |buffer: &mut Buffer| buffer.is_late(convert_time(time));
        drop(
            self.0
                .1
                .wait_timeout_while(self.lock_buffer(), timeout, is_late),
        );
    }

    /// Adds the samples from `time` to `output`, and discards them and all earlier ones.
    pub fn mix_into(&self, time: LocalTime, output: &mut [f32]) {
        let position = convert_time(time);
        let mut buffer = self.lock_buffer();
        buffer.discard_before(position);
        let silent_count = (buffer.start - position).max(0) as usize;
        for (sum, sample) in output.iter_mut().skip(silent_count).zip(&buffer.samples) {
            *sum += sample;
        }
        buffer.discard_before(position + output.len() as i64);
    }

    fn lock_buffer(&self) -> MutexGuard<'_, Buffer> {
        self.0.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn convert_time(time: LocalTime) -> i64 {
    (time.as_micros() * SAMPLES_PER_MILLISECOND).div_euclid(1000)
}

/// Interpolates `samples` linearly to `length`, keeping the first and the last.
fn resample(samples: &[f32], length: usize) -> impl Iterator<Item = f32> {
    let last_index = samples.len().saturating_sub(1);
    let step = last_index as f64 / length.saturating_sub(1).max(1) as f64;
    (0..length).map(move |index| {
        let position = index as f64 * step;
        let [left, right] =
            [0, 1].map(|offset| samples[(position as usize + offset).min(last_index)]);
        left + (right - left) * position.fract() as f32
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_drifting_tone_stays_continuous_and_on_time() {
        for drift_ppm in [-1000, 0, 1000] {
            let track = SoundTrack::default();
            let get_sample = |index: i64| (index as f64 * 0.05).sin() as f32;
            let get_time = |index: i64| index * 20_000 + index * drift_ppm / 50;
            let (mut output, mut chunk_index) = (Vec::new(), 0);
            for time in (0..60_000_000).step_by(10_000) {
                while get_time(chunk_index) < time + 15_000 {
                    let indices = chunk_index * 960..(chunk_index + 1) * 960;
                    let samples: Vec<_> = indices.map(get_sample).collect();
                    track.push_samples(LocalTime::from_micros(get_time(chunk_index)), &samples);
                    chunk_index += 1;
                }
                let mut frame = [0.0; 480];
                track.mix_into(LocalTime::from_micros(time), &mut frame);
                output.extend(frame);
                assert!(track.lock_buffer().samples.len() < 30 * 48);
            }
            let is_click = |pair: &[f32]| (pair[1] - pair[0]).abs() > 0.051;
            assert_eq!(output.windows(2).position(is_click), None, "{drift_ppm}");
        }
    }

    #[test]
    fn sound_after_a_gap_plays_at_its_capture_time() {
        let track = SoundTrack::default();
        track.push_samples(LocalTime::from_micros(0), &[0.25; 48]);
        track.push_samples(LocalTime::from_micros(100_000), &[0.5; 48]);
        let mut output = vec![0.0; 9600];
        track.mix_into(LocalTime::from_micros(0), &mut output);
        assert_eq!(
            [47, 48, 4799, 4800].map(|index| output[index]),
            [0.25, 0.0, 0.0, 0.5]
        );
    }
}
