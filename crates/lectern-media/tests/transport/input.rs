//! Frames that the sender refuses, and its requests to the sources.

use std::iter;
use std::time::Duration;

use lectern_media::{
    FrameError, LinkState, MAX_FRAME_BYTES, MediaConfig, MediaSender, get_media_rates,
};
use lectern_types::MediaKind::{Audio, Screen, Video};
use lectern_types::{FrameIndex, InputFrame, LocalTime, SceneId};

const START: LocalTime = LocalTime::from_micros(0);

pub fn create_sender() -> MediaSender {
    MediaSender::new(&MediaConfig::default(), START, 0)
}

pub fn create_frame(byte_count: usize, reference_distance: u16) -> InputFrame {
    InputFrame {
        reference_distance,
        data: vec![1; byte_count].into(),
        ..InputFrame::default()
    }
}

#[test]
fn frames_outside_the_size_limits_are_refused() {
    for (kind, limit_bytes) in [
        (Audio, 1369),
        (Video, MAX_FRAME_BYTES),
        (Screen, MAX_FRAME_BYTES),
    ] {
        let mut sender = create_sender();
        let frame_bytes = limit_bytes + 1;
        let results = [0, frame_bytes, limit_bytes]
            .map(|length| sender.handle_frame(START, kind, create_frame(length, 0)));
        let too_large = FrameError::TooLarge {
            frame_bytes,
            limit_bytes,
        };
        assert_eq!(
            results,
            [Err(FrameError::Empty), Err(too_large), Ok(FrameIndex(2))]
        );
    }
}

#[test]
fn missing_reference_requests_a_keyframe_until_one_arrives() {
    let mut sender = create_sender();
    let requests = [0, 100, 400].map(|millis| {
        let result = sender.handle_frame(
            START + Duration::from_millis(millis),
            Video,
            create_frame(10, 1),
        );
        assert_eq!(result, Err(FrameError::MissingReference));
        sender.poll_keyframe_request()
    });
    assert_eq!(requests, [Some(Video), None, Some(Video)]);
}

#[test]
fn references_across_a_keyframe_or_to_a_discardable_frame_are_refused() {
    let mut sender = create_sender();
    let discardable = InputFrame {
        is_discardable: true,
        ..create_frame(10, 1)
    };
    let frames = [
        create_frame(10, 0),
        create_frame(10, 0),
        discardable,
        create_frame(10, 1),
        create_frame(10, 4),
        create_frame(10, 4),
    ];
    let results = frames.map(|frame| sender.handle_frame(START, Video, frame).is_ok());
    assert_eq!(results, [true, true, true, false, false, true]);
}

#[test]
fn long_chain_requests_a_keyframe_before_it_is_refused() {
    let mut sender = create_sender();
    sender
        .handle_frame(START, Screen, create_frame(10, 0))
        .unwrap();
    let results: Vec<_> = iter::repeat_with(|| {
        let error = sender
            .handle_frame(START, Screen, create_frame(300_000, 1))
            .err();
        (error, sender.poll_keyframe_request())
    })
    .take(5)
    .collect();
    assert_eq!(results[..2], [(None, None), (None, Some(Screen))]);
    assert_eq!(results[4].0, Some(FrameError::ChainTooLong));
}

#[test]
fn queues_are_bounded_and_drain_with_time() {
    for kind in [Audio, Video] {
        let mut sender = create_sender();
        let error = (0..3000).find_map(|_| {
            sender
                .handle_frame(START, kind, create_frame(1000, 0))
                .err()
        });
        assert_eq!(error, Some(FrameError::QueueFull));
        assert!(
            sender
                .handle_frame(START + Duration::from_secs(2), kind, create_frame(1000, 0))
                .is_ok()
        );
    }
}

#[test]
fn stopped_source_sends_nothing() {
    for kind in [Audio, Video, Screen] {
        let mut sender = create_sender();
        sender
            .handle_frame(START, kind, create_frame(10, 0))
            .unwrap();
        assert_eq!(
            sender.poll_packet(START, &mut Vec::new()),
            Some(kind.into())
        );
        sender.stop_source(kind);
        assert_eq!(
            sender.poll_packet(START + Duration::from_millis(80), &mut Vec::new()),
            None
        );
        assert_eq!(sender.poll_timeout(), None);
    }
}

#[test]
fn scene_counts_scene_changes() {
    let mut sender = create_sender();
    for is_scene_change in [true, false, true] {
        sender
            .handle_frame(
                START,
                Screen,
                InputFrame {
                    is_scene_change,
                    ..create_frame(10, 0)
                },
            )
            .unwrap();
    }
    assert_eq!(sender.get_scene(), SceneId(2));
}

#[test]
fn media_rates_shrink_with_the_slot() {
    let rates = [10_000, 5000, 3750]
        .map(get_media_rates)
        .map(|rates| (rates.video_kbps, rates.screen_kbps));
    assert_eq!(rates, [(1500, 2000), (1500, 2000), (1031, 1375)]);
}

#[test]
fn resuming_after_a_long_suspension_requests_keyframes_of_active_sources() {
    let mut sender = create_sender();
    sender
        .handle_frame(START, Screen, create_frame(10, 0))
        .unwrap();
    let requests = [0, 2, 8, 9].map(|second| {
        sender.poll_packet(START + Duration::from_secs(second), &mut Vec::new());
        sender.poll_keyframe_request()
    });
    assert_eq!(requests, [None, None, Some(Screen), None]);
}

#[test]
fn gap_in_the_echoes_requests_a_keyframe_only_if_repair_takes_longer() {
    for (gap_ms, expected) in [(200, None), (600, None), (2000, Some(Video))] {
        let (mut sender, mut link) = (create_sender(), LinkState::new(5000));
        for time_ms in (0..2900).step_by(2) {
            let now = START + Duration::from_millis(time_ms);
            if !(800..800 + gap_ms).contains(&time_ms) {
                link.echo_time = Some(now);
            }
            sender.set_link_state(now, link);
            if time_ms % 32 == 0 {
                let frame = InputFrame {
                    capture_time: now,
                    ..create_frame(3500, u16::from(time_ms > 0))
                };
                sender.handle_frame(now, Video, frame).unwrap();
            }
            sender.poll_packet(now, &mut Vec::new());
        }
        assert_eq!(
            sender.poll_keyframe_request(),
            expected,
            "gap of {gap_ms} ms"
        );
    }
}

#[test]
fn audio_lost_before_the_station_leaves_a_gap_in_the_indices() {
    let mut sender = create_sender();
    let indices = [0, 3, 0].map(|lost_frame_count| {
        let frame = InputFrame {
            lost_frame_count,
            ..create_frame(80, 0)
        };
        sender.handle_frame(START, Audio, frame).unwrap()
    });
    assert_eq!(indices, [0, 4, 5].map(FrameIndex));
}
