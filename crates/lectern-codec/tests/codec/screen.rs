//! The screen source with generated content.

use std::time::Duration;

use lectern_codec::*;
use lectern_generator::*;
use lectern_types::InputFrame;

use crate::support::*;

fn create_settings(name: &str) -> ScreenSettings {
    ScreenContent::Generated(name.into()).into()
}

fn create_slide_settings(interval_ms: u64) -> ScreenSettings {
    ScreenSettings {
        slide_s: interval_ms as f64 / 1000.0,
        ..ScreenSettings::default()
    }
}

/// Asserts the limits on frame size, chain size and chain duration at 2,000 kbit/s.
fn assert_limits(frames: &[InputFrame], chain_s: u64, max_chain_bytes: usize) {
    for group in split_groups(frames) {
        assert!(group.iter().all(|frame| frame.data.len() <= 200_000));
        assert!(count_bytes(group) <= max_chain_bytes);
        assert!(
            group[group.len() - 1].capture_time - group[0].capture_time
                < Duration::from_secs(chain_s)
        );
    }
}

#[test]
fn slides_differ_and_take_72_kb_as_plain_keyframes_at_quantizer_30() {
    let mut encoder = H264Encoder::new(EncoderConfig {
        is_screen_mode: true,
        ..EncoderConfig::new(PictureSize::FULL_HD, 10)
    })
    .unwrap();
    let mut sizes = Vec::new();
    for seed in 0..8 {
        let render_slide = |index| {
            format!("slide:1920x1080:{seed}:{index}")
                .parse::<ContentDescriptor>()
                .unwrap()
                .render()
                .unwrap()
        };
        let slides = [0, 1, 2, 3].map(render_slide);
        assert!(
            slides
                .windows(2)
                .all(|pair| compute_psnr(&pair[0], &pair[1]) < 20.0)
        );
        sizes.extend(slides.map(|slide| encoder.encode(&slide, 30, true).unwrap().data.len()));
    }
    let mean_size = sizes.iter().sum::<usize>() / sizes.len();
    assert!(
        (70_500..73_500).contains(&mean_size),
        "mean {mean_size} bytes"
    );
    assert!(
        sizes.iter().all(|size| (57_600..86_400).contains(size)),
        "{sizes:?}"
    );
}

#[test]
fn new_slides_are_small_legible_frames_that_match_their_descriptors() {
    let clip = record_screen(create_settings("slides"), 60);
    let mut decoder = VideoDecoder::new().unwrap();
    let mut changes = Vec::new();
    for entry in &clip {
        let frame = entry.frame.as_ref().unwrap();
        let picture = decoder.decode(&frame.data).unwrap();
        assert_eq!(frame.is_scene_change, entry.change.is_some());
        if let Some(change) = &entry.change {
            let source = change
                .parse::<ContentDescriptor>()
                .unwrap()
                .render()
                .unwrap();
            assert_eq!(Some(compute_psnr(&source, &picture)), entry.psnr_db);
            changes.push(entry.clone());
        }
    }
    assert!(clip.iter().all(|entry| entry.psnr_db.unwrap() >= 40.0));
    assert!(count_bytes(&get_frames(&changes[1..])) < 18_000 * (changes.len() - 1));
    assert!(
        changes
            .windows(2)
            .all(|pair| (4000..=6000).contains(&(pair[1].offset - pair[0].offset).as_millis()))
    );
    let frames = get_frames(&clip);
    assert!(decode_with_ffmpeg(&frames) == decode_frames(&frames).concat());
}

#[test]
fn a_slide_settles_on_a_sharp_keyframe_after_one_second() {
    let clip = record_screen(create_settings("slides"), 8);
    let frames = get_frames(&clip);
    assert_eq!(
        frames
            .iter()
            .map(|frame| frame.reference_distance)
            .collect::<Vec<_>>(),
        [0, 0, 1, 0]
    );
    assert_eq!(
        frames[3].capture_time - frames[2].capture_time,
        Duration::from_secs(1)
    );
    assert!(clip[1].psnr_db >= Some(46.0) && clip[3].psnr_db >= Some(46.0));
}

#[test]
fn output_does_not_depend_on_thread_count_or_timing() {
    let single_thread = rayon::ThreadPoolBuilder::new()
        .num_threads(1)
        .build()
        .unwrap();
    for settings in [
        create_slide_settings(500),
        create_settings("scroll"),
        create_settings("motion"),
    ] {
        assert!(
            record_screen(settings.clone(), 2)
                == single_thread.install(|| record_screen(settings.clone(), 2)),
            "{settings:?}"
        );
    }
}

#[test]
fn a_static_screen_emits_two_keyframes_and_another_only_on_request() {
    let mut source = create_screen(create_settings("static"));
    assert!(source.encode().unwrap().frame.is_some());
    let frames = (0..100).filter_map(|_| source.encode().unwrap().frame);
    assert_eq!(frames.count(), 1);
    source.request_keyframe(START);
    let capture = source.encode().unwrap();
    let frame = capture.frame.unwrap();
    assert!(capture.change.is_none() && !frame.is_scene_change && frame.reference_distance == 0);
}

#[test]
fn scrolling_settles_on_a_keyframe() {
    let clip = record_screen(create_settings("scroll"), 6);
    let frames = get_frames(&clip);
    assert_limits(&frames, 2, 375_000);
    assert!(frames.len() >= 40, "{} frames", frames.len());
    assert_eq!(
        frames.iter().filter(|frame| frame.is_scene_change).count(),
        1
    );
    assert_eq!(frames.last().unwrap().reference_distance, 0);
    assert!(
        clip.iter()
            .filter_map(|entry| entry.psnr_db)
            .all(|psnr_db| psnr_db > 36.0)
    );
}

#[test]
fn motion_fills_the_screen_rate() {
    for rates in [FULL_RATES, REDUCED_RATES] {
        let mut source =
            create_screen_pipeline(START, 2, rates, create_settings("motion")).unwrap();
        let frames = get_frames(&record_clip(&mut source, Duration::from_secs(10)).unwrap());
        // The second picture can wait for the first, which is encoded as a slide.
        assert!(frames.len() >= 99);
        assert_rate(&frames, 10, rates.screen_kbps);
        assert_limits(&frames, 1, 312_500);
    }
}

#[test]
fn noise_and_rapid_slides_stay_within_the_rate_and_report_every_change() {
    for settings in [create_settings("noise"), create_slide_settings(50)] {
        let clip = record_screen(settings, 5);
        let frames = get_frames(&clip);
        assert_eq!(
            clip.iter().filter(|entry| entry.change.is_some()).count(),
            50
        );
        assert_limits(&frames, 1, 312_500);
        assert!(count_bytes(&frames) <= 5 * 250_000 + 200_000);
        assert!(frames.len() >= 10);
        assert!(
            frames
                .windows(2)
                .all(|pair| pair[1].capture_time - pair[0].capture_time
                    <= Duration::from_millis(500))
        );
    }
}

#[test]
fn a_skipped_change_is_reported_once_and_encoded_at_the_next_capture() {
    let mut source = create_screen(create_settings("slides"));
    assert!(source.skip().change.is_some());
    let capture = source.encode().unwrap();
    assert!(capture.change.is_none() && capture.frame.unwrap().is_scene_change);
}

#[test]
fn new_settings_apply_at_once_for_every_content_and_size() {
    let mut source = create_screen(create_settings("static"));
    let mut decoder = VideoDecoder::new().unwrap();
    let mut now = START;
    for content in ["slides", "static", "scroll", "motion", "noise"] {
        for (size, expected_size) in [
            ("801x1003", "802x1004"),
            ("16x16", "16x16"),
            ("4096x17", "4096x18"),
        ] {
            now += Duration::from_millis(1234);
            let settings = ScreenSettings {
                screen: content.parse().unwrap(),
                size: size.parse().unwrap(),
                ..ScreenSettings::default()
            };
            let screen = MediaSource::Screen(open_screen(1, &settings).unwrap());
            assert!(source.replace_source(now, screen).is_none());
            assert_eq!(source.get_next_capture_time(), Some(now));
            let capture = source.encode().unwrap();
            let frame = capture.frame.unwrap();
            assert!(capture.change.is_some() && frame.is_scene_change);
            let decoded_size = decoder.decode(&frame.data).unwrap().get_size();
            assert!(
                content == "noise" || decoded_size.to_string() == expected_size,
                "{content} at {size} became {decoded_size}"
            );
        }
    }
}

#[test]
fn invalid_settings_are_refused() {
    let error = open_screen(1, &create_slide_settings(0)).err().unwrap();
    assert!(error.to_string().contains("slide_s"), "{error}");
    let error = open_screen(1, &create_settings("slide")).err().unwrap();
    assert!(error.to_string().contains("slides, static"), "{error}");
}
