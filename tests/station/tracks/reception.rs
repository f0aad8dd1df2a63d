//! Compares what a second station outputs with the segments that were sent.

use lectern_picture::VideoDecoder;
use lectern_rtp::RtpFrame;
use lectern_types::{LocalTime, MediaKind};

use super::plan::{FIRST_LUMA, LUMA_STEP, PICTURE, SOUND, Segment, get_frequency};
use crate::media::{judge_playout_violation, read_time};
use crate::studio::measure_amplitude;

/// The part of one second, and of all seconds, that may be missing from a track. Before a pause,
/// ffmpeg's multiplexer holds back up to 0.35 s of sound.
const MAX_SECOND_LOSS: f64 = 0.4;
const MAX_TOTAL_LOSS: f64 = 0.05;
/// ITU-R BT.1359 finds sound that leads by up to 90 ms acceptable.
const MAX_SYNC_ERROR_MS: i64 = 90;
/// A screen is output as it arrives, which on a clear channel is this long before its sound.
const SCREEN_LEAD_MS: i64 = 85;

/// The second that each output frame belongs to, and its output time.
type Observations = Vec<(usize, LocalTime)>;

fn identify_sound(frames: &[RtpFrame], second_count: usize) -> Observations {
    let mut decoder = opus_rs::OpusDecoder::new(48_000, 1).unwrap();
    let observations = frames.iter().filter_map(|frame| {
        let mut samples = [0.0; 480];
        decoder.decode(&frame.data, 480, &mut samples).unwrap();
        let is_audible = |&second: &usize| measure_amplitude(&samples, get_frequency(second)) > 0.2;
        Some(((0..second_count).find(is_audible)?, frame.last_arrival_time))
    });
    observations.collect()
}

fn identify_pictures(frames: &[RtpFrame]) -> Observations {
    let mut decoder = VideoDecoder::new().unwrap();
    let observations = frames.iter().map(|frame| {
        let luma = usize::from(decoder.decode(&frame.data).unwrap().get_planes()[0][0]);
        (
            (luma + LUMA_STEP / 2 - FIRST_LUMA) / LUMA_STEP,
            frame.last_arrival_time,
        )
    });
    observations.collect()
}

/// Asserts that the `frames` of both tracks are complete, in order and in sync. The pictures are of `kind`, and the feed began at `start_time`.
pub fn check_reception(
    segments: &[Segment],
    kind: MediaKind,
    frames: [Vec<RtpFrame>; 2],
    start_time: LocalTime,
) {
    let second_count = segments.last().unwrap().seconds.end;
    let mut tracks = [
        identify_sound(&frames[SOUND], second_count),
        identify_pictures(&frames[PICTURE]),
    ];
    // What is out of order, as is the second pass through a file, counts as missing.
    for observations in &mut tracks {
        let ordered_count = observations
            .chunk_by(|first, next| first.0 <= next.0)
            .next()
            .map_or(0, <[_]>::len);
        observations.truncate(ordered_count);
    }
    let (mut table, mut second_excess_s, mut total_losses) = (String::new(), 0.0, [0.0; 2]);
    for segment in segments {
        let picture_interval = segment.picture_rate.recip().ceil() as usize;
        for second in segment.seconds.clone() {
            let times = tracks.each_ref().map(|observations| {
                let observations = observations
                    .iter()
                    .filter(|observation| observation.0 == second);
                Vec::from_iter(observations.map(|observation| observation.1.as_micros() / 1000))
            });
            let has_picture = second % picture_interval == 0;
            let losses = [(SOUND, 100.0), (PICTURE, segment.picture_rate)].map(|(track, rate)| {
                let (expected, count) = (segment.get_coverage(track, second), times[track].len());
                let loss = match (track, kind) {
                    (PICTURE, MediaKind::Screen) => {
                        f64::from(has_picture && expected > 0.0) - f64::from(count > 0)
                    }
                    _ => expected - count as f64 / rate,
                };
                assert!(
                    -loss <= MAX_SECOND_LOSS,
                    "track {track} has {count} frames in second {second} of {segments:?}"
                );
                loss.abs()
            });
            let starts_together = segment
                .gaps_s
                .iter()
                .all(|gap| !gap.contains(&(second as f64)));
            let first_times = times[SOUND]
                .first()
                .zip(times[PICTURE].first())
                .filter(|_| starts_together);
            let lead_ms = SCREEN_LEAD_MS * i64::from(kind == MediaKind::Screen);
            let sync_error_ms = first_times.map(|(sound, picture)| picture + lead_ms - sound);
            // The first pictures of a segment can precede the packets that reveal how late its sound is.
            let sync_excess_s = sync_error_ms
                .filter(|_| second != segment.seconds.start)
                .map(|error_ms| (error_ms.abs() - MAX_SYNC_ERROR_MS) as f64 / 1000.0);
            second_excess_s += (losses.iter().map(|loss| loss - MAX_SECOND_LOSS))
                .chain(sync_excess_s)
                .fold(0.0, f64::max);
            total_losses = [SOUND, PICTURE]
                .map(|track| total_losses[track] + losses[track] / second_count as f64);
            table +=
                &format!("second {second}: losses {losses:.2?}, sync error {sync_error_ms:?} ms\n");
        }
    }
    println!("{segments:?}\n{table}total losses {total_losses:.3?}");
    let total_excesses_s = total_losses.map(|loss| (loss - MAX_TOTAL_LOSS) * second_count as f64);
    let excess_s = total_excesses_s.into_iter().fold(second_excess_s, f64::max);
    if excess_s > 0.0 {
        let failure = format!("the losses and sync errors are {excess_s:.3} s over their limits");
        judge_playout_violation(
            &failure,
            &[MediaKind::Audio, kind],
            start_time..read_time(),
            (1000.0 * excess_s).ceil() as i64,
        );
    }
}
