//! The repetitions of a static screen change no picture and cost little.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use lectern_codec::{ScreenContent, ScreenSettings};
use lectern_generator::create_screen_pipeline;
use lectern_record::{Change, read_contents};
use lectern_types::{MediaKind, OutputFrame, SceneId};

use crate::{
    RATES, build_settings, convert_to_time, decode_frames, encode_slides, encode_until, get_time_s,
    list_files, record_to_directory,
};

/// Decodes the first video stream without error and returns the digest of each distinct picture.
fn decode_digests(path: &Path) -> Vec<String> {
    let output = Command::new("ffmpeg")
        .args("-v error -err_detect +bitstream+compliant+explode -i".split(' '))
        .arg(path)
        .args("-map 0:v:0 -vf setpts=N/TB -vsync passthrough -f framemd5 -".split(' '))
        .output()
        .expect("ffmpeg must be installed");
    assert_eq!(String::from_utf8_lossy(&output.stderr), "");
    let mut digests: Vec<_> = String::from_utf8_lossy(&output.stdout)
        .lines()
        .filter(|line| !line.starts_with('#'))
        .map(|line| line.rsplit_once(',').unwrap().1.to_owned())
        .collect();
    digests.dedup();
    digests
}

/// Asserts that the recording at `path` has exactly the pictures of the screen in `frames`.
fn assert_same_pictures(path: &Path, frames: &[OutputFrame]) {
    let stream_file = tempfile::NamedTempFile::with_suffix(".h264").unwrap();
    let screen_frames = frames
        .iter()
        .filter(|frame| frame.kind == MediaKind::Screen);
    let stream: Vec<u8> = screen_frames.flat_map(|frame| frame.data.clone()).collect();
    std::fs::write(&stream_file, stream).unwrap();
    let expected = decode_digests(stream_file.path());
    assert!(expected.len() >= 3);
    assert_eq!(decode_digests(path), expected);
}

#[test]
fn static_slides_have_a_steady_frame_rate_and_keyframes_to_seek_to() {
    let frames = encode_slides(20, 60);
    assert!(frames.iter().any(|frame| frame.reference_distance > 0));
    let directory = record_to_directory(&frames);
    let path = &list_files(directory.path())[0];
    assert_same_pictures(path, &frames);

    let decoded_frames = decode_frames(path, "v");
    let keyframes = decoded_frames
        .iter()
        .filter(|frame| frame["key_frame"] == 1);
    for (times_s, max_interval_s) in [
        (Vec::from_iter(decoded_frames.iter().map(get_time_s)), 1.2),
        (Vec::from_iter(keyframes.map(get_time_s)), 6.3),
    ] {
        let times_s = [times_s, vec![60.0]].concat();
        assert!(
            times_s
                .windows(2)
                .all(|pair| pair[1] > pair[0] && pair[1] - pair[0] <= max_interval_s + 1e-6),
            "{times_s:?}"
        );
    }
    let large_frames = decoded_frames
        .iter()
        .filter(|frame| frame["pkt_size"].as_str().unwrap().parse::<u32>().unwrap() > 32);
    assert!(large_frames.count() < 24);
}

#[test]
fn openh264_delta_frames_decode_after_repetitions() {
    for content in [
        ScreenContent::Generated("motion".into()),
        ScreenContent::Generated("scroll".into()),
    ] {
        let settings = ScreenSettings {
            screen: content,
            ..build_settings("320x180")
        };
        let mut screen = create_screen_pipeline(convert_to_time(0), 1, RATES, settings).unwrap();
        let mut frames = Vec::new();
        encode_until(&mut screen, MediaKind::Screen, 3, &mut frames);
        for (index, frame) in (0..).zip(&mut frames) {
            frame.capture_time = convert_to_time(7 * index);
        }
        let directory = record_to_directory(&frames);
        let path = &list_files(directory.path())[0];
        assert!(decode_frames(path, "v").len() > frames.len() + 100);
        assert_same_pictures(path, &frames);
    }
}

#[test]
fn slides_that_arrive_late_follow_the_repetitions_already_recorded() {
    let mut frames = encode_slides(4, 15);
    for frame in &mut frames {
        frame.scene = SceneId(frame.index.0 as u16);
    }
    let get_output_time = |frame: &OutputFrame| match frame.kind {
        MediaKind::Screen => frame.capture_time + Duration::from_millis(2500),
        _ => frame.capture_time,
    };
    frames.sort_by_key(get_output_time);
    let directory = record_to_directory(&frames);
    let path = &list_files(directory.path())[0];
    assert_same_pictures(path, &frames);
    assert!(
        decode_frames(path, "v")
            .is_sorted_by(|first, second| get_time_s(first) < get_time_s(second))
    );

    // Each scene starts with its delayed frame, and not with a repetition of the previous slide.
    let file = std::fs::File::open(path).unwrap();
    let contents = read_contents(&file).unwrap();
    let screen_frames = &contents.frames[MediaKind::Screen as usize];
    let received_frames = frames
        .iter()
        .filter(|frame| frame.kind == MediaKind::Screen);
    for received in received_frames {
        let scene = Change::Scene(received.scene);
        let event = contents
            .events
            .iter()
            .find(|event| event.change == scene)
            .unwrap();
        let stored = screen_frames
            .iter()
            .find(|frame| frame.time_ms == event.time_ms);
        assert!(
            stored.is_some_and(|frame| frame.read_data(&file).unwrap() == received.data),
            "{event:?}"
        );
    }
}

#[test]
fn pause_in_the_audio_of_0_2_0_is_an_outage_only_without_a_new_slide() {
    for (has_slides, expected_count) in [(true, 0), (false, 1)] {
        let mut frames = encode_slides(4, 24);
        let pause = crate::convert_to_time(6)..crate::convert_to_time(22);
        frames.retain(|frame| match frame.kind {
            MediaKind::Screen => has_slides || frame.index.0 == 0,
            _ => !pause.contains(&frame.capture_time),
        });
        let directory = record_to_directory(&frames);
        let path = &list_files(directory.path())[0];
        // Release 0.2.0 wrote no SegmentUID, which becomes a Void element here, and no events.
        let mut bytes = std::fs::read(path).unwrap();
        let uid_offset = bytes.windows(3).position(|id| id == [0x73, 0xa4, 0x90]);
        bytes[uid_offset.unwrap()..][..2].copy_from_slice(&[0xec, 0x91]);
        for offset in 0..bytes.len() {
            if bytes[offset..].starts_with(b"Lectern events") {
                bytes[offset] = 0;
            }
        }
        std::fs::write(path, bytes).unwrap();
        let summary = lectern_record::read_summary(path).unwrap();
        assert_eq!(
            (summary.turn_id, summary.outages_ms.len()),
            (None, expected_count)
        );
    }
}
