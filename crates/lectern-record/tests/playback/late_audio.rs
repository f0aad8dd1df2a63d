//! Audio that is repaired after its playout deadline.

use std::fs::File;
use std::time::Duration;

use lectern_record::{Recorder, read_contents};
use lectern_types::MediaKind;

use crate::{encode_talk, list_files};

#[test]
fn late_frames_are_recorded_in_order_and_at_their_capture_times() {
    let frames = encode_talk(5, 5);
    let get_age_ms = |index: u32| match index {
        100..120 => Some(1200 - 20 * u64::from(index - 100)),
        130 | 498 => Some(700),
        125 => None,
        // This one arrives after its position was given up.
        200 => Some(1900),
        _ => Some(365),
    };
    let mut arrivals = Vec::from_iter(
        frames
            .iter()
            .filter_map(|frame| Some((Duration::from_millis(get_age_ms(frame.index.0)?), frame))),
    );
    arrivals.sort_by_key(|(age, frame)| frame.capture_time + *age);
    let directory = tempfile::tempdir().unwrap();
    let recorder = Recorder::start(directory.path()).unwrap();
    for (age, frame) in arrivals {
        match age.as_millis() {
            ..400 => recorder.record_frame(frame.capture_time + age, &"Namur".into(), frame),
            _ => recorder.record_late_frame(frame.capture_time + age, &"Namur".into(), frame),
        }
    }
    drop(recorder);

    let file = File::open(&list_files(directory.path())[0]).unwrap();
    let stored_frames = &read_contents(&file).unwrap().frames[MediaKind::Audio as usize];
    assert_eq!(stored_frames.len(), frames.len() - 2);
    let expected_frames = frames
        .iter()
        .filter(|frame| ![125, 200].contains(&frame.index.0));
    for (stored, expected) in stored_frames.iter().zip(expected_frames) {
        assert_eq!(stored.time_ms, 10 * u64::from(expected.index.0));
        assert_eq!(stored.read_data(&file).unwrap(), expected.data);
    }
}
