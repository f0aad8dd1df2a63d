//! The delay and loss that each scheduling rule exists to achieve.

use std::ops::Range;
use std::time::Duration;

use lectern_trace::scenario::Profile;
use lectern_trace::{MILLISECOND, Micros, SECOND};
use lectern_types::ContentClass;
use lectern_types::MediaKind::{Audio, Video};

use crate::clips::*;
use lectern_transport_model::{ReceiverSetup, Reception, SourceFrame, Transmission, create_audio};

/// Returns one reception for each 200 ms fade that starts in `starts`, about 10 ms apart.
fn sweep_fade(transmission: &Transmission, starts: Range<Micros>) -> Vec<Reception<'_>> {
    let cuts = starts
        .step_by(10_300)
        .map(|start| start..start + 200 * MILLISECOND);
    cuts.map(|cut| {
        transmission.receive_frames(ReceiverSetup {
            cut,
            ..Default::default()
        })
    })
    .collect()
}

/// Sends 7 s of audio and video, and `screen_frames`, over a clear channel.
fn transmit_with_camera(screen_frames: Vec<SourceFrame>) -> Transmission {
    let frames = [
        create_audio(7 * SECOND),
        create_video(7 * SECOND, CAMERA_BYTE_COUNTS),
        screen_frames,
    ];
    create_setup(Profile::Clear, 7 * SECOND).transmit_frames(frames.concat())
}

#[test]
fn fade_delays_a_slide_by_little_more_than_its_own_length() {
    let slide = SourceFrame {
        reference_distance: 1,
        ..create_slide(3200 * MILLISECOND, 20_000)
    };
    let transmission = transmit_with_camera(vec![create_slide(0, 60_000), slide]);
    let period = 3 * SECOND..4 * SECOND;
    // 270 ms of channel, 50 of encoding, 40 in the slot and 10 of queueing, jitter and bundling.
    let unfaded = [transmission.receive_frames(ReceiverSetup::default())];
    assert!(get_max_screen_delay(&unfaded, period.clone()) < 370 * MILLISECOND);
    let faded = sweep_fade(&transmission, period.clone());
    assert!(get_max_screen_delay(&faded, period) < 575 * MILLISECOND);
}

#[test]
fn fade_costs_under_half_its_length_in_audio_and_video() {
    let transmission = transmit_with_camera(vec![create_slide(0, 60_000)]);
    let receptions = sweep_fade(&transmission, 3 * SECOND..4 * SECOND);
    // The period is 4 s, so 1% of it is 40 ms. No scheme saves the first 90 ms of audio.
    let [audio_ms, video_ms] = [Audio, Video]
        .map(|kind| 40.0 * get_loss_percent(&receptions, kind, 2 * SECOND..6 * SECOND));
    assert!(audio_ms < 94.0, "{audio_ms} ms of audio");
    assert!(video_ms < 100.0, "{video_ms} ms of video");
}

#[test]
fn moving_screen_recovers_at_its_next_keyframe_and_leaves_the_fill_to_video() {
    let film = (0..70).map(|index| {
        let is_keyframe = index % 5 == 0;
        SourceFrame {
            reference_distance: (!is_keyframe).into(),
            is_scene_change: false,
            ..create_slide(
                index * 100 * MILLISECOND,
                if is_keyframe { 58_000 } else { 15_500 },
            )
        }
    });
    let transmission = transmit_with_camera(film.collect());
    let receptions = sweep_fade(&transmission, 3 * SECOND..4 * SECOND);
    // At worst the fade hits a keyframe and the 300 ms before it. The next keyframe is captured 500 ms
    // later and takes up to 650 ms.
    let delay = get_max_screen_delay(&receptions, 2 * SECOND..6 * SECOND);
    assert!(delay < 1450 * MILLISECOND, "delay of {delay} us");
    let video_ms = 40.0 * get_loss_percent(&receptions, Video, 2 * SECOND..6 * SECOND);
    assert!(video_ms < 350.0, "{video_ms} ms of video");
}

#[test]
fn keyframe_of_a_film_precedes_video_and_makes_none_of_it_late() {
    let film = (0..175).map(|index| {
        let is_keyframe = index % 11 == 0;
        SourceFrame {
            reference_distance: (!is_keyframe).into(),
            is_scene_change: false,
            is_change: is_keyframe,
            ..create_slide(
                index * 40 * MILLISECOND,
                if is_keyframe { 42_000 } else { 6_000 },
            )
        }
    });
    let transmission = transmit_with_camera(film.collect());
    let period = 2 * SECOND..6 * SECOND;
    let unfaded = [transmission.receive_frames(ReceiverSetup::default())];
    let delay = get_max_screen_delay(&unfaded, period.clone());
    // 270 ms of channel, 50 of encoding and 76 in the slot. Behind video it takes 450 ms.
    assert!(delay < 415 * MILLISECOND, "delay of {delay} us");
    assert_eq!(get_loss_percent(&unfaded, Video, period), 0.0);
}

#[test]
fn fade_at_the_start_of_a_grant_delays_the_join_by_little_more_than_its_length() {
    let transmission = transmit_with_camera(vec![create_slide(0, 60_000)]);
    let receptions = sweep_fade(&transmission, 100 * MILLISECOND..SECOND);
    let join_times = receptions
        .iter()
        .map(|reception| reception.get_join_time(0));
    let join_time = join_times.max().unwrap();
    assert!(join_time < 800 * MILLISECOND, "join after {join_time} us");
}

#[test]
fn keyframe_of_an_external_encoder_is_repaired_before_the_next() {
    // The frame sizes of x264 for slides at 10 frames/s with `-crf 28 -g 10`.
    let byte_counts = [53, 1, 5, 9, 6, 5, 6, 2, 2, 1].map(|size_kb| 1000 * size_kb);
    let frames = (0..70).map(|index| SourceFrame {
        reference_distance: (index % 10 != 0).into(),
        is_scene_change: false,
        is_change: index % 10 == 0,
        encode_delay: 0,
        ..create_slide(index * 100 * MILLISECOND, byte_counts[index as usize % 10])
    });
    let transmission = transmit_with_camera(frames.collect());
    let receptions = sweep_fade(&transmission, 3 * SECOND..5 * SECOND);
    let delay = get_max_screen_delay(&receptions, 2 * SECOND..6 * SECOND);
    assert!(delay < 720 * MILLISECOND, "delay of {delay} us");
}

#[test]
fn playout_delay_of_670_ms_hides_rain_from_audio() {
    let mut setup = create_setup(Profile::Rain, 121 * SECOND);
    setup.config.playout_delay = Duration::from_millis(670);
    let transmission = setup.transmit_frames(create_audio(120 * SECOND));
    let loss_percent = get_loss_percent(&receive_everywhere(&transmission), Audio, 0..120 * SECOND);
    assert!(loss_percent < 0.1, "{loss_percent}%");
}

#[test]
fn slides_that_wait_for_a_sharp_keyframe_stay_fresh_in_any_fade() {
    let create_frame = |time_ms, byte_count, reference_distance, is_change| SourceFrame {
        encode_delay: 350 * MILLISECOND,
        reference_distance,
        is_change,
        is_scene_change: false,
        content_class: Some(ContentClass::Still),
        ..create_slide(time_ms * MILLISECOND, byte_count)
    };
    // The change at 2,010 ms is encoded at 2,700 ms, and each later one 0.35 s after the previous.
    let mut frames = vec![
        create_slide(0, 60_000),
        create_frame(2000, 300_000, 0, false),
        create_frame(2010, 0, 0, true),
        create_frame(2700, 75_000, 1, false),
    ];
    frames.extend((1..8).map(|index| create_frame(2700 + 350 * index, 75_000, 0, true)));
    let transmission = transmit_with_camera(frames);
    let receptions = sweep_fade(&transmission, 2500 * MILLISECOND..4500 * MILLISECOND);
    let delay = get_max_screen_delay(&receptions, 2 * SECOND..4 * SECOND);
    assert!(delay < 2 * SECOND, "delay of {delay} us");
}

/// The change waits for the sharp keyframe that is being encoded, and then for its own encoding.
#[test]
#[should_panic(expected = "the screen was stale")]
fn known_issue_slide_is_stale_if_each_takes_900_ms_to_encode() {
    let create_frame = |time_ms, byte_count, reference_distance, is_change| SourceFrame {
        encode_delay: 900 * MILLISECOND,
        reference_distance,
        is_change,
        is_scene_change: false,
        content_class: Some(ContentClass::Still),
        ..create_slide(time_ms * MILLISECOND, byte_count)
    };
    let transmission = transmit_with_camera(vec![
        create_slide(0, 60_000),
        create_frame(2000, 300_000, 0, false),
        create_frame(2010, 0, 0, true),
        create_frame(2900, 75_000, 1, false),
    ]);
    let receptions = sweep_fade(&transmission, 3500 * MILLISECOND..4500 * MILLISECOND);
    let delay = get_max_screen_delay(&receptions, 2 * SECOND..4 * SECOND);
    assert!(delay < 3 * SECOND, "delay of {delay} us");
    assert!(delay < 2 * SECOND, "the screen was stale: {delay} us");
}
