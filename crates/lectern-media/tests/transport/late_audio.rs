//! Longer playout delays, and the audio that only a recording gets.

use std::time::Duration;

use lectern_trace::scenario::Profile;
use lectern_trace::{MILLISECOND, Micros, SECOND};
use lectern_transport_model::{ReceiverSetup, Reception, create_audio};
use lectern_types::MediaKind::{Audio, Video};

use crate::clips::*;

/// Returns the indices of the audio frames that were played or late, in order.
fn list_recorded_audio(reception: &Reception<'_>) -> Vec<usize> {
    let played = reception.outputs[Audio as usize]
        .iter()
        .map(|output| output.0);
    let mut indices: Vec<_> = played.chain(reception.late_indices.clone()).collect();
    indices.sort_unstable();
    indices
}

#[test]
fn listener_at_1000_ms_hears_a_default_speaker_through_a_storm() {
    let transmission =
        create_setup(Profile::Storm, 62 * SECOND).transmit_frames(create_lecture(62 * SECOND));
    let [default_percent, long_percent] = [400, 1000].map(|delay_ms| {
        let receptions = Vec::from_iter((0..10).map(|station| {
            transmission.receive_frames(ReceiverSetup {
                station,
                playout_changes: vec![(0, Duration::from_millis(delay_ms))],
                ..Default::default()
            })
        }));
        get_loss_percent(&receptions, Audio, 0..60 * SECOND)
    });
    assert!(
        default_percent > 5.0 && long_percent < 0.7,
        "{default_percent}%, {long_percent}%"
    );
}

#[test]
fn speaker_with_a_long_delay_protects_a_listener_with_the_default() {
    let mut setup = create_setup(Profile::Lossy, 21 * SECOND);
    setup.config.playout_delay = Duration::from_millis(670);
    let transmission = setup.transmit_frames(create_lecture(20 * SECOND));
    let reception = transmission.receive_frames(ReceiverSetup {
        playout_changes: vec![(0, Duration::from_millis(400))],
        ..Default::default()
    });
    let receptions = [reception];
    let [audio_percent, video_percent] =
        [Audio, Video].map(|kind| get_loss_percent(&receptions, kind, 0..20 * SECOND));
    assert!(
        audio_percent < 0.2 && video_percent < 2.5,
        "{audio_percent}%, {video_percent}%"
    );
}

#[test]
fn recording_gets_each_frame_of_a_fade_once() {
    let transmission =
        create_setup(Profile::Clear, 6 * SECOND).transmit_frames(create_audio(4 * SECOND));
    let reception = transmission.receive_frames(ReceiverSetup {
        cut: 2 * SECOND..2500 * MILLISECOND,
        ..Default::default()
    });
    assert!(reception.late_indices.len() > 35);
    assert_eq!(list_recorded_audio(&reception), Vec::from_iter(0..400));
}

#[test]
fn playout_delay_changes_at_once_and_skipped_frames_are_recorded() {
    let transmission =
        create_setup(Profile::Clear, 8 * SECOND).transmit_frames(create_audio(6 * SECOND));
    let reception = transmission.receive_frames(ReceiverSetup {
        playout_changes: vec![
            (2 * SECOND, Duration::from_secs(1)),
            (4 * SECOND, Duration::from_millis(400)),
        ],
        ..Default::default()
    });
    for &(index, time) in &reception.outputs[Audio as usize] {
        let delay_ms: Micros = if (2 * SECOND..4 * SECOND).contains(&time) {
            1000
        } else {
            400
        };
        let age_ms = (time - transmission.frames[index].capture_time) / MILLISECOND;
        assert!(
            (delay_ms - 40..delay_ms).contains(&age_ms),
            "age of {age_ms} ms at {time} us"
        );
    }
    assert_eq!(list_recorded_audio(&reception), Vec::from_iter(0..600));
}
