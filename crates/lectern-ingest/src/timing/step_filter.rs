//! Removes steps from a source's timestamps, by the same shift for both tracks so that they stay in sync.

use lectern_types::LocalTime;

use crate::track::Track;

/// Tracks whose timestamps are further apart than this do not share a clock.
pub(super) const MAX_SKEW: i64 = 3_000_000;
/// A smaller step back is jitter, or the order of pictures that lack decoding timestamps.
const MIN_BACKWARD_STEP: i64 = 250_000;
const MIN_FORWARD_STEP: i64 = 250_000;
/// A file has no arrival times, so a shorter gap in all of its tracks is a pause.
pub(super) const MIN_FILE_FORWARD_STEP: i64 = 10_000_000;
/// The time by which a step in one track has reached the other, however they are interleaved.
const MAX_INTERLEAVING: i64 = 1_500_000;

/// The newest packet of a track.
#[derive(Clone, Copy)]
struct Position {
    time: i64,
    /// From the time of the packet before.
    interval: i64,
    arrival: Option<i64>,
    shift: i64,
}

#[derive(Clone, Default)]
pub(crate) struct StepFilter {
    positions: [Option<Position>; 2],
    /// The shift after the newest step of either track, and the time of that step.
    newest_step: Option<(i64, i64)>,
}

impl StepFilter {
    /// Returns the continuous time of a packet, and whether its `timestamp` stepped. A live source's
    /// times start at its first `arrival_time`. A file has none, and starts at 0.
    pub fn convert_timestamp(
        &mut self,
        track: Track,
        timestamp: i64,
        arrival_time: Option<LocalTime>,
    ) -> (i64, bool) {
        let arrival = arrival_time.map(LocalTime::as_micros);
        let predict_time = |position: &Position| match arrival.zip(position.arrival) {
            Some((arrival, previous_arrival)) => position.time + arrival - previous_arrival,
            None => position.time + position.interval,
        };
        let latest_time = self.positions.iter().flatten().map(predict_time).max();
        let latest_time = latest_time.or(arrival).unwrap_or(0);
        let previous = self.positions[track as usize];
        let (expected_time, min_forward_step) = match arrival {
            Some(_) => (
                previous.as_ref().map_or(latest_time, predict_time),
                MIN_FORWARD_STEP,
            ),
            None => (latest_time, MIN_FILE_FORWARD_STEP),
        };
        let is_continuous = |previous: &Position| {
            let max_time = latest_time + previous.interval + min_forward_step;
            (previous.time - MIN_BACKWARD_STEP..max_time).contains(&(timestamp + previous.shift))
        };
        let own_shift = previous
            .filter(is_continuous)
            .map(|previous| previous.shift);
        let other_step = self.newest_step.filter(|&(shift, step_time)| {
            previous.is_none_or(|previous| previous.shift != shift)
                && (timestamp + shift - expected_time).abs() < MAX_SKEW
                && (own_shift.is_none() || expected_time > step_time + MAX_INTERLEAVING)
        });
        let shift = other_step.map(|(shift, _)| shift).or(own_shift);
        let shift = shift.unwrap_or_else(|| {
            self.newest_step = Some((expected_time - timestamp, expected_time));
            expected_time - timestamp
        });
        let time = timestamp + shift;
        self.positions[track as usize] = Some(Position {
            time,
            interval: previous.map_or(0, |previous| {
                (time - previous.time).clamp(0, MAX_INTERLEAVING)
            }),
            arrival,
            shift,
        });
        (time, previous.is_some() && own_shift.is_none())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: i64 = 1_000_000;

    /// The sound arrives 300 ms after its pictures, and either track may pause during the step.
    #[test]
    fn tracks_are_in_sync_and_continuous_after_any_step() {
        let steps_ms = [-3_600_000, -6000, -1000, -400, -280, 280, 400, 1000, 20_000];
        let paused_tracks = [None, Some(Track::Sound), Some(Track::Picture)];
        for (step_ms, paused_track) in steps_ms
            .into_iter()
            .flat_map(|step| paused_tracks.map(|track| (step, track)))
        {
            let mut filter = StepFilter::default();
            let mut errors = [0; 2];
            for now in (0..15 * SECOND).step_by(20_000) {
                for (track, time) in [(Track::Picture, now), (Track::Sound, now - 300_000)] {
                    if paused_track != Some(track) || !(2 * SECOND..10 * SECOND).contains(&time) {
                        let timestamp = time + i64::from(time >= 5 * SECOND) * step_ms * 1000;
                        let arrival_time = Some(LocalTime::from_micros(now));
                        errors[track as usize] =
                            filter.convert_timestamp(track, timestamp, arrival_time).0 - time;
                    }
                }
            }
            assert_eq!(errors[0], errors[1], "{step_ms} {paused_track:?}");
            assert!(errors[0].abs() <= 400_000, "{step_ms} {paused_track:?}");
        }
    }

    #[test]
    fn a_step_of_one_track_leaves_the_other_alone() {
        let mut filter = StepFilter::default();
        for now in (0..10 * SECOND).step_by(20_000) {
            let step = i64::from(now >= 5 * SECOND) * 60 * SECOND;
            for (track, timestamp) in [(Track::Picture, now), (Track::Sound, now - step)] {
                let arrival_time = Some(LocalTime::from_micros(now));
                assert_eq!(
                    filter.convert_timestamp(track, timestamp, arrival_time).0,
                    now
                );
            }
        }
    }

    #[test]
    fn a_file_keeps_its_pauses_and_loses_its_steps() {
        let mut filter = StepFilter::default();
        let times = [50, 51, 56, 57, 2, 3, 3600].map(|timestamp_s| {
            filter
                .convert_timestamp(Track::Picture, timestamp_s * SECOND, None)
                .0
                / SECOND
        });
        assert_eq!(times, [0, 1, 6, 7, 8, 9, 10]);
    }
}
