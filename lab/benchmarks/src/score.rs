//! Computes Lectern's metrics from what GStreamer sent and output.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use lectern_check::Distribution;
use lectern_codec::{VideoDecoder, compute_psnr};
use lectern_harness::studio::{Handover, VIDEO_SAMPLING_PERIOD};
use lectern_trace::Micros;
use lectern_trace::scenario::Scenario;
use lectern_types::MediaKind;
use rayon::prelude::*;

use crate::configuration::StreamSettings;
use crate::output::Outcome;
use crate::receiver::{ReceivedFrame, compute_digest};
use crate::sender::SentFrame;

/// A source's first seconds are left out, as in Lectern's own metrics.
const WARM_UP: Duration = Duration::from_secs(3);
/// Exceeds the rounding error of an RTP timestamp.
const TIMESTAMP_TOLERANCE: Duration = Duration::from_micros(100);
const LIP_SYNC_LIMIT_MS: f64 = 90.0;

/// What happened to one stream.
pub struct Recording {
    pub settings: StreamSettings,
    /// The pictures that the studio was fed.
    pub handovers: Vec<Handover>,
    /// The origin of all offsets.
    pub start: Instant,
    /// `start` on the observer clock.
    pub observer_start: Micros,
    pub sent_frames: Vec<SentFrame>,
    /// The output of each station.
    pub received_frames: Vec<Vec<ReceivedFrame>>,
}

/// The samples of one stream: one for each changed frame, and for delays also each station.
#[derive(Default)]
struct Samples {
    /// Infinite for a frame that was never output intact.
    delays_ms: Vec<f64>,
    psnrs_db: Vec<f64>,
    rate_kbps: f64,
}

impl Recording {
    fn collect_samples(&self, duration: Duration) -> Result<Samples> {
        let kind = self.settings.kind;
        ensure!(
            self.sent_frames
                .last()
                .is_some_and(|frame| frame.offset >= duration),
            "the {} encoder did not keep up with real time",
            kind.as_str()
        );
        let scored = WARM_UP..duration;
        let frames = self
            .sent_frames
            .iter()
            .filter(|frame| scored.contains(&frame.offset));
        let byte_count: usize = frames.map(|frame| frame.data.len()).sum();
        let capture_offsets: Vec<_> = match kind {
            MediaKind::Audio => self.sent_frames.iter().map(|frame| frame.offset).collect(),
            _ => self
                .handovers
                .iter()
                .map(|handover| self.get_offset(handover))
                .collect(),
        };
        // The time of each capture, and the first frame that shows it or, on a screen, a newer one.
        let captures: Vec<_> = (0..)
            .zip(capture_offsets)
            .filter(|(_, offset)| scored.contains(offset))
            .map(|(number, offset)| {
                let index = self
                    .sent_frames
                    .partition_point(|frame| frame.number < number);
                let is_shown =
                    |frame: &SentFrame| frame.number == number || kind == MediaKind::Screen;
                (
                    offset,
                    self.sent_frames
                        .get(index)
                        .is_some_and(is_shown)
                        .then_some(index),
                )
            })
            .collect();
        let mut delays_ms = Vec::new();
        for received_frames in &self.received_frames {
            let output_times_ms = self.compute_output_times(received_frames);
            delays_ms.extend(captures.iter().map(|(offset, index)| {
                index.map_or(f64::INFINITY, |index| output_times_ms[index])
                    - 1000.0 * offset.as_secs_f64()
            }));
        }
        let indices = captures.iter().filter_map(|(_, index)| *index);
        Ok(Samples {
            delays_ms,
            psnrs_db: match kind {
                MediaKind::Audio => Vec::new(),
                MediaKind::Video => self.measure_psnrs(indices.step_by(VIDEO_SAMPLING_PERIOD))?,
                MediaKind::Screen => self.measure_psnrs(indices)?,
            },
            rate_kbps: byte_count as f64 / 125.0 / (duration - WARM_UP).as_secs_f64(),
        })
    }

    fn get_offset(&self, handover: &Handover) -> Duration {
        Duration::from_micros((handover.time - self.observer_start).max(0) as u64)
    }

    /// Returns the PSNR against the studio's picture of the frames at `indices`, which ascend.
    fn measure_psnrs(&self, indices: impl Iterator<Item = usize>) -> Result<Vec<f64>> {
        let (mut decoder, mut indices) = (VideoDecoder::new()?, indices.peekable());
        let mut psnrs_db = Vec::new();
        for (index, frame) in self.sent_frames.iter().enumerate() {
            let decoded = decoder.decode(&frame.data)?;
            while indices.next_if_eq(&index).is_some() {
                let source = self.handovers[frame.number].render_picture()?;
                psnrs_db.push(compute_psnr(&source, &decoded));
            }
        }
        Ok(psnrs_db)
    }

    /// Returns when one station output each frame bit-exact and with its whole reference chain, in
    /// milliseconds from `start`. For a screen, a newer frame counts too.
    fn compute_output_times(&self, received_frames: &[ReceivedFrame]) -> Vec<f64> {
        let mut times_ms = vec![f64::INFINITY; self.sent_frames.len()];
        for frame in received_frames {
            let is_earlier = |sent: &SentFrame| sent.offset + TIMESTAMP_TOLERANCE < frame.offset;
            let index = self.sent_frames.partition_point(is_earlier);
            let is_intact = self.sent_frames.get(index).is_some_and(|sent| {
                (sent.is_keyframe || times_ms[index - 1].is_finite())
                    && frame.digest == compute_digest(self.settings.kind, &sent.data)
            });
            if is_intact && times_ms[index].is_infinite() {
                times_ms[index] = (frame.time - self.start).as_secs_f64() * 1000.0;
            }
        }
        if self.settings.kind == MediaKind::Screen {
            for index in (1..times_ms.len()).rev() {
                times_ms[index - 1] = times_ms[index - 1].min(times_ms[index]);
            }
        }
        times_ms
    }
}

fn compute_mean(values: impl Iterator<Item = f64>) -> f64 {
    let (sum, count) = values.fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    sum / count
}

/// Scores all streams of one run.
pub fn score_recordings(
    system: &str,
    scenario: &Scenario,
    recordings: &[Recording],
) -> Result<Outcome> {
    let samples: Vec<Samples> = recordings
        .par_iter()
        .map(|recording| recording.collect_samples(scenario.duration))
        .collect::<Result<_>>()?;
    let select_samples = |kind| {
        samples
            .iter()
            .zip(recordings)
            .filter(move |(_, recording)| recording.settings.kind == kind)
            .map(|(samples, _)| samples)
    };
    let select_delays =
        |kind| select_samples(kind).flat_map(|samples| samples.delays_ms.iter().copied());
    let compute_loss = |kind, deadline_ms| {
        compute_mean(
            select_delays(kind).map(|delay_ms| if delay_ms > deadline_ms { 100.0 } else { 0.0 }),
        )
    };
    let compute_mean_psnr = |kind| {
        compute_mean(select_samples(kind).flat_map(|samples| samples.psnrs_db.iter().copied()))
    };

    let mut screen_delays_ms: Vec<f64> = select_delays(MediaKind::Screen).collect();
    screen_delays_ms.sort_by(f64::total_cmp);
    let get_percentile = |percent: f64| {
        screen_delays_ms
            [((percent / 100.0 * screen_delays_ms.len() as f64).ceil() as usize).saturating_sub(1)]
    };
    let playout_delay_ms = f64::from(scenario.stations.playout_delay_ms);
    let metrics = [
        ("screen_delay_p50_ms", get_percentile(50.0)),
        ("screen_delay_p99_ms", get_percentile(99.0)),
        ("screen_delay_max_ms", get_percentile(100.0)),
        ("screen_psnr_db", compute_mean_psnr(MediaKind::Screen)),
        (
            "video_loss_percent",
            compute_loss(MediaKind::Video, playout_delay_ms + LIP_SYNC_LIMIT_MS),
        ),
        ("video_psnr_db", compute_mean_psnr(MediaKind::Video)),
        (
            "video_kbps",
            compute_mean(select_samples(MediaKind::Video).map(|samples| samples.rate_kbps)),
        ),
        (
            "audio_loss_percent",
            compute_loss(MediaKind::Audio, playout_delay_ms),
        ),
    ];
    let percentiles = (0..950)
        .step_by(10)
        .chain(950..1000)
        .map(|permille| f64::from(permille) / 10.0);
    Ok(Outcome {
        system: system.to_owned(),
        seed: scenario.seed,
        metrics: metrics
            .map(|(name, value)| (name.to_owned(), Some(value)))
            .into(),
        screen_delay: Distribution {
            sample_count: screen_delays_ms.len() as u64,
            percentiles_ms: percentiles
                .map(|percent| (percent, get_percentile(percent)))
                .collect(),
        },
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::configuration::CONFIGURATIONS;

    /// Scores a keyframe, a damaged delta frame, a whole delta frame and a keyframe, a second apart.
    fn score_damaged_chain(kind: MediaKind) -> Vec<f64> {
        let start = Instant::now();
        let create_slice = |payload: u8| vec![0, 0, 0, 1, 0x41, payload];
        let sent_frames = [(0, true), (1, false), (2, false), (3, true)]
            .map(|(number, is_keyframe)| SentFrame {
                offset: Duration::from_secs(number as u64),
                number,
                data: create_slice(1),
                is_keyframe,
            })
            .into();
        let received_frames: Vec<_> = [1, 2, 1, 1]
            .into_iter()
            .enumerate()
            .map(|(index, payload)| ReceivedFrame {
                time: start + Duration::from_secs(index as u64),
                offset: Duration::from_secs(index as u64),
                digest: compute_digest(kind, &create_slice(payload)),
            })
            .collect();
        let recording = Recording {
            settings: CONFIGURATIONS[0].streams[kind as usize],
            handovers: Vec::new(),
            observer_start: 0,
            start,
            sent_frames,
            received_frames: Vec::new(),
        };
        recording.compute_output_times(&received_frames)
    }

    #[test]
    fn a_damaged_video_frame_is_lost_with_its_dependents() {
        assert_eq!(
            score_damaged_chain(MediaKind::Video),
            [0.0, f64::INFINITY, f64::INFINITY, 3000.0]
        );
    }

    #[test]
    fn a_damaged_screen_frame_waits_for_the_next_keyframe() {
        assert_eq!(
            score_damaged_chain(MediaKind::Screen),
            [0.0, 3000.0, 3000.0, 3000.0]
        );
    }
}
