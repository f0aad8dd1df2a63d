//! The generated camera source.

use std::time::Duration;

use lectern_codec::Pipeline;
use lectern_generator::{ClipEntry, create_video_pipeline, record_clip};
use lectern_types::{InputFrame, MediaRates};
use rand::{Rng, SeedableRng};

use crate::support::*;

fn record_video(seed: u64, rates: MediaRates, duration_s: u64) -> Vec<ClipEntry> {
    record_clip(
        &mut create_video_pipeline(START, seed, rates),
        Duration::from_secs(duration_s),
    )
    .unwrap()
}

#[test]
fn rate_and_quality_follow_the_media_rates() {
    for (seed, rates) in [(1, FULL_RATES), (2, REDUCED_RATES)] {
        let clip = record_video(seed, rates, 12);
        let frames = get_frames(&clip);
        assert_eq!(frames.len(), 360);
        assert_rate(&frames, 12, rates.video_kbps);
        assert!(split_groups(&frames).all(|group| group.len() <= 40));
        assert!(clip.iter().all(|entry| entry.psnr_db.unwrap() > 35.0));
    }
}

#[test]
fn output_depends_only_on_the_seed() {
    let clip = record_video(1, FULL_RATES, 1);
    assert!(clip == record_video(1, FULL_RATES, 1));
    assert!(clip[0] != record_video(2, FULL_RATES, 1)[0]);
}

/// Returns the indices of the frames that are not lost and whose reference chain is whole.
fn select_decodable(
    frames: &[InputFrame],
    mut is_lost: impl FnMut(&InputFrame) -> bool,
) -> Vec<usize> {
    let mut indices = Vec::new();
    for (index, frame) in frames.iter().enumerate() {
        let distance = usize::from(frame.reference_distance);
        if !is_lost(frame) && (distance == 0 || indices.contains(&(index - distance))) {
            indices.push(index);
        }
    }
    indices
}

#[test]
fn lower_temporal_layers_decode_to_the_same_pictures() {
    let mut source = create_video_pipeline(START, 3, FULL_RATES);
    let frames = get_frames(&record_clip(&mut source, Duration::from_secs(3)).unwrap());
    assert_eq!(
        frames.iter().map(|frame| frame.reference_distance).max(),
        Some(4)
    );
    let pictures = decode_frames(&frames);
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let without_discardable = select_decodable(&frames, |frame| frame.is_discardable);
    assert_eq!(
        without_discardable.len(),
        frames.iter().filter(|frame| !frame.is_discardable).count()
    );
    let base_layer = select_decodable(&frames, |frame| matches!(frame.reference_distance, 1 | 2));
    let after_random_loss = select_decodable(&frames, |_| rng.random_bool(0.1));
    for indices in [without_discardable, base_layer, after_random_loss] {
        assert!((15..frames.len()).contains(&indices.len()));
        let kept_frames: Vec<_> = indices.iter().map(|&index| frames[index].clone()).collect();
        let expected: Vec<_> = indices
            .iter()
            .map(|&index| pictures[index].clone())
            .collect();
        assert!(
            decode_with_ffmpeg(&kept_frames) == expected.concat(),
            "ffmpeg differs for {indices:?}"
        );
        assert!(
            decode_frames(&kept_frames) == expected,
            "OpenH264 differs for {indices:?}"
        );
    }
}

#[test]
fn a_requested_keyframe_is_the_next_frame_and_declares_color_and_no_reordering() {
    let mut source = create_video_pipeline(START, 1, FULL_RATES);
    source.encode().unwrap();
    source.skip();
    assert_eq!(
        source.encode().unwrap().frame.unwrap().reference_distance,
        1
    );
    source.request_keyframe(START);
    let frame = source.encode().unwrap().frame.unwrap();
    assert_eq!((frame.reference_distance, frame.rtp_timestamp), (0, 99_000));
    let entries =
        "-of csv=p=0 -show_entries stream=width,height,has_b_frames,color_range,color_space";
    assert_eq!(
        run_media_tool("ffprobe", &frame.data, entries),
        b"1280,720,0,tv,bt709\n"
    );
}

#[test]
fn a_slow_camera_has_keyframes_as_often() {
    let rates = MediaRates {
        audio_kbps: 64,
        video_kbps: 1500,
        screen_kbps: 0,
    };
    let mut pipeline = create_video_pipeline(Default::default(), 1, rates);
    let are_keyframes = [(); 10].map(|()| {
        let frame = pipeline.encode().unwrap().frame.unwrap();
        (0..14).for_each(|_| _ = pipeline.skip());
        frame.reference_distance == 0
    });
    assert_eq!(are_keyframes, std::array::from_fn(|index| index % 3 == 0));
}
