//! The capture times of input frames and the timestamps of output frames, in simulated time.

use lectern_rtp::{CaptureClock, Timeline};
use lectern_types::{GrantId, LocalTime, MediaKind, Slot};

/// Returns the capture time and the lag in microseconds of 10 ms frames with the given arrivals.
fn assign_capture_times(arrival_times_micros: impl Iterator<Item = i64>) -> Vec<(i64, i64)> {
    let mut clock = CaptureClock::new(MediaKind::Audio);
    let assign_time = |(arrival_micros, index): (i64, u32)| {
        let timestamp = (480 * index).wrapping_sub(1000);
        let arrival_time = LocalTime::from_micros(arrival_micros);
        let time =
            clock.assign_capture_time(timestamp, arrival_time, CaptureClock::DEFAULT_MAX_LAG);
        (time.as_micros(), arrival_micros - time.as_micros())
    };
    arrival_times_micros.zip(0..).map(assign_time).collect()
}

#[test]
fn bursts_of_a_drifting_encoder_get_evenly_spaced_capture_times() {
    for block_micros in [23_210, 23_220, 23_230] {
        // A frame leaves when the 1,024-sample block at 44.1 kHz that ends it has been decoded.
        let times = assign_capture_times(
            (1..60_000).map(|index| (10_000 * index / 23_220 + 1) * block_micros),
        );
        assert!(times.iter().all(|(_, lag)| (0..25_000).contains(lag)));
        assert!(
            times[100..]
                .windows(2)
                .all(|pair| (pair[1].0 - pair[0].0).abs_diff(10_000) <= 600)
        );
    }
}

#[test]
fn capture_times_return_to_the_arrival_times_after_a_stall() {
    for (stall_micros, recovery_index) in [(800_000, 100), (100_000, 700)] {
        let times = assign_capture_times(
            (0..800).map(|index| 10_000 * index + stall_micros * (index / 100).min(1)),
        );
        assert!(times.iter().all(|&(_, lag)| lag <= 65_000));
        assert!(times[recovery_index..].iter().all(|&(_, lag)| lag == 0));
    }
}

/// Returns the output timestamp step and the error in milliseconds of each 10 ms frame.
fn run_timeline(get_time_ms: impl Fn(i64) -> i64) -> Vec<(u32, i64)> {
    let grant = GrantId {
        slot: Slot::ALL[0],
        nonce: 1,
    };
    let (mut timeline, mut previous_timestamp) = (Timeline::new(MediaKind::Audio), 0);
    let append_frame = |index: i64| {
        let time = LocalTime::from_micros(1000 * get_time_ms(index));
        let position = timeline.append_frame(grant, 480 * index as u32, time);
        let step = position.rtp_timestamp
            - std::mem::replace(&mut previous_timestamp, position.rtp_timestamp);
        (step, position.time.as_micros() / 1000 - get_time_ms(index))
    };
    (0..500).map(append_frame).skip(1).collect()
}

#[test]
fn timeline_inserts_a_stall_once_and_within_a_quarter_of_a_second() {
    for stall_ms in [150, 800, 3000] {
        let frames = run_timeline(|index| 10 * index + stall_ms * (index / 100).min(1));
        assert_eq!(frames.iter().filter(|(step, _)| *step != 480).count(), 1);
        assert!(frames[125..].iter().all(|(_, error_ms)| *error_ms == 0));
    }
}

#[test]
fn timeline_inserts_nothing_when_the_encoder_catches_up() {
    for backlog_interval_ms in [0, 5] {
        let frames = run_timeline(|index| match index {
            ..100 => 10 * index,
            _ => (10 * index).max(1800 + backlog_interval_ms * (index - 100)),
        });
        assert!(frames.iter().all(|(step, _)| *step == 480));
    }
}

#[test]
fn timeline_keeps_its_rate_after_a_backlog_of_seconds() {
    let frames = run_timeline(|index| {
        if (100..300).contains(&index) {
            3000
        } else {
            10 * index
        }
    });
    assert!(frames[100..].iter().all(|(step, _)| *step == 480));
}

#[test]
fn timeline_removes_a_small_step_between_two_producers_of_audio() {
    let grant = GrantId {
        slot: Slot::ALL[0],
        nonce: 1,
    };
    let mut timeline = Timeline::new(MediaKind::Audio);
    let timestamps = Vec::from_iter((0..300).map(|index: u32| {
        let timestamp = 480 * (index + 19 * u32::from((100..200).contains(&index)));
        let time = LocalTime::from_micros(10_000 * i64::from(index));
        timeline.append_frame(grant, timestamp, time).rtp_timestamp
    }));
    assert!(
        timestamps
            .windows(2)
            .all(|pair| [480, 960].contains(&pair[1].wrapping_sub(pair[0])))
    );
}
