//! Recordings of real encoders' streams are whole and conform to the Matroska specification.

use std::fs::{self, File};
use std::path::Path;
use std::time::Duration;

use lectern_picture::h264::split_nal_units;
use lectern_record::read_contents;
use lectern_types::{Layer, MediaKind, OutputFrame};
use webm_iterable::WebmIterator;
use webm_iterable::matroska_spec::{Master, MatroskaSpec as Element};

use crate::encoding::encode_with_ffmpeg;
use crate::logs::TestStore;
use crate::{
    GRANT, build_logs, convert_to_time, decode_frames, encode_slides, encode_talk, get_time_s,
    list_files, record_to_directory, wait_for_file, wait_until,
};

const SPS_HEADER: u8 = 0x67;

/// Encodes `frame_count` pictures at 25 frames/s with x264 and returns them in decoding order.
fn encode_with_x264(frame_count: u32, options: &str) -> Vec<OutputFrame> {
    let options = format!("-frames:v {frame_count} {options}");
    encode_with_ffmpeg(GRANT, MediaKind::Video, "testsrc2=s=320x240", &options)
}

fn modify_sps(frames: &mut [OutputFrame], modify_unit: impl Fn(&mut Vec<u8>)) {
    for frame in frames {
        let units = split_nal_units(&frame.data).flat_map(|unit| {
            let mut unit = unit.to_vec();
            if unit[0] == SPS_HEADER {
                modify_unit(&mut unit);
            }
            [vec![0, 0, 0, 1], unit].concat()
        });
        frame.data = units.collect();
    }
}

/// Parses a file strictly and returns each element with its offset.
fn read_elements(path: &Path) -> Vec<(u64, Element)> {
    let mut iterator = WebmIterator::new(File::open(path).unwrap(), &[]);
    std::iter::from_fn(|| {
        let element = iterator.next()?.unwrap();
        Some((iterator.last_emitted_tag_offset() as u64, element))
    })
    .collect()
}

fn record_to_elements(frames: &[OutputFrame]) -> Vec<Element> {
    let directory = record_to_directory(frames);
    let elements = read_elements(&list_files(directory.path())[0]);
    elements.into_iter().map(|(_, element)| element).collect()
}

/// Asserts that the seek head and the cues point at their elements, and returns the cue times.
fn read_cue_times_ms(path: &Path) -> Vec<u64> {
    let elements = read_elements(path);
    let (segment_offset, _) = *elements
        .iter()
        .find(|(_, element)| matches!(element, Element::SeekHead(_)))
        .expect("the file has no SeekHead");
    let bytes = fs::read(path).unwrap();
    let mut expected_id = Vec::new();
    let mut times_ms = Vec::new();
    for (_, element) in elements {
        match element {
            Element::SeekID(id) => expected_id = id,
            Element::CueTime(time_ms) => {
                times_ms.push(time_ms);
                expected_id = vec![0x1f, 0x43, 0xb6, 0x75];
            }
            Element::SeekPosition(position) | Element::CueClusterPosition(position) => {
                assert!(bytes[(segment_offset + position) as usize..].starts_with(&expected_id));
            }
            _ => {}
        }
    }
    assert!(times_ms.is_sorted());
    times_ms
}

#[test]
fn finished_file_has_a_cue_for_each_keyframe_and_the_opus_elements() {
    let directory = record_to_directory(&encode_slides(4, 15));
    let path = &list_files(directory.path())[0];
    let keyframe_times_ms: Vec<_> = decode_frames(path, "v")
        .iter()
        .filter(|frame| frame["key_frame"] == 1)
        .map(|frame| (get_time_s(frame) * 1e3).round() as u64)
        .collect();
    assert_eq!(read_cue_times_ms(path), keyframe_times_ms);
    let elements = record_to_elements(&encode_talk(2, 2)[..100]);
    for expected in [
        Element::CodecDelay(0),
        Element::SeekPreRoll(80_000_000),
        Element::Duration(1000.0),
    ] {
        assert!(elements.contains(&expected), "{expected:?}");
    }
}

#[test]
fn file_that_is_continued_after_an_outage_has_one_index_of_both_parts() {
    let directory = tempfile::tempdir().unwrap();
    let (mut store, logs) = (
        TestStore::open(directory.path()),
        build_logs(&encode_talk(13, 13)[..1200]),
    );
    store.store_records(&logs, |record| record.time < convert_to_time(1));
    let path = &wait_for_file(directory.path());
    let count_cues = || {
        let bytes = fs::read(path).unwrap();
        bytes
            .windows(4)
            .filter(|&id| id == [0x1c, 0x53, 0xbb, 0x6b])
            .count()
    };
    // The ID occurs in the SeekHead and at the start of the Cues.
    wait_until(|| count_cues() == 2);

    store.store_records(&logs, |record| record.time >= convert_to_time(11));
    wait_until(|| lectern_record::read_summary(path).unwrap().duration_ms > 11_990);
    let unfinished_file = tempfile::NamedTempFile::new().unwrap();
    fs::copy(path, &unfinished_file).unwrap();
    drop(store);
    assert_eq!(count_cues(), 2);
    assert_eq!(read_cue_times_ms(path), [0, 11_000]);
    for path in [path, unfinished_file.path()] {
        assert!(!read_elements(path).is_empty());
        assert_eq!(decode_frames(path, "a").len(), 200);
    }
}

#[test]
fn cluster_timestamps_never_decrease() {
    let directory = tempfile::tempdir().unwrap();
    let mut frames = encode_talk(2, 2);
    frames.extend(encode_with_x264(50, "-bf 0"));
    let (mut store, logs) = (TestStore::open(directory.path()), build_logs(&frames));
    // The camera's frames arrive after later sound.
    store.store_records(&logs, |record| {
        record.layer == Layer::Base || record.offset == 0
    });
    wait_for_file(directory.path());
    store.store_records(&logs, |_| true);
    drop(store);
    let path = &list_files(directory.path())[0];
    let timestamps = read_elements(path)
        .into_iter()
        .filter_map(|entry| match entry.1 {
            Element::Timestamp(time_ms) => Some(time_ms),
            _ => None,
        });
    assert!(timestamps.is_sorted());
}

#[test]
fn streams_of_x264_keep_every_frame_in_order() {
    for (frame_count, options) in [
        (60, "-g 25 -bf 3"),
        (30, "-pix_fmt yuv422p10le"),
        (30, "-flags +ildct"),
        (30, "-x264-params sps-id=3:slices=4"),
        (1100, "-preset ultrafast -g 2000"),
    ] {
        let directory = record_to_directory(&encode_with_x264(frame_count, options));
        let frames = decode_frames(&list_files(directory.path())[0], "v");
        let times_ms = frames
            .iter()
            .map(|frame| (get_time_s(frame) * 1e3).round() as u32);
        let expected_ms = (0..frame_count).map(|index| 40 * index);
        assert!(
            times_ms.eq(expected_ms),
            "{options}: {} frames",
            frames.len()
        );
    }
}

#[test]
fn sps_that_decoders_tolerate_is_recorded() {
    let frames = encode_with_x264(10, "-bf 0");
    let modifications: [fn(&mut Vec<u8>); 3] = [
        |unit| unit.push(4),
        |unit| unit.truncate(unit.len() - 2),
        |unit| unit[3] = 10, // A level for at most 99 macroblocks
    ];
    for (index, modify_unit) in modifications.into_iter().enumerate() {
        let mut frames = frames.clone();
        modify_sps(&mut frames, modify_unit);
        let directory = record_to_directory(&frames);
        let paths = list_files(directory.path());
        assert_eq!(paths.len(), 1, "modification {index}");
        let elements = read_elements(&paths[0]);
        let blocks = elements
            .iter()
            .filter(|entry| matches!(entry.1, Element::SimpleBlock(_)));
        assert_eq!(blocks.count(), 10);
    }
}

#[test]
fn track_that_cannot_be_recorded_is_reported_and_the_others_continue() {
    let mut frames = encode_with_x264(10, "-bf 0");
    modify_sps(&mut frames, |unit| unit.truncate(5));
    frames.extend_from_slice(&encode_talk(2, 2)[..100]);
    let directory = tempfile::tempdir().unwrap();
    let mut store = TestStore::open(directory.path());
    store.store_records(&build_logs(&frames), |_| true);
    wait_until(|| store.recorder.get_status().error.is_some());
    let status = store.recorder.get_status();
    assert_eq!(
        status.error.as_deref(),
        Some(
            "cannot record the video of \"Namur\": its keyframes have no valid H.264 SPS and PPS, or AV1 sequence header"
        )
    );
    assert_eq!(status.dropped_frame_count, 10);
    assert_eq!(
        decode_frames(&list_files(directory.path())[0], "a").len(),
        100
    );
}

#[test]
fn header_has_the_high_profile_fields_and_the_display_size() {
    let elements = record_to_elements(&encode_with_x264(1, "-vf setsar=4/3 -pix_fmt yuv422p10le"));
    assert!(elements.iter().any(
        |element| matches!(element, Element::CodecPrivate(record) if record.ends_with(&[0xfe, 0xfa, 0xfa, 0]))
    ));
    assert!(elements.contains(&Element::DisplayWidth(427)));
    assert!(elements.contains(&Element::Cues(Master::Start)));
}

#[test]
fn single_slide_with_the_defaults_of_x264_is_repeated() {
    let mut frames = encode_with_x264(1, "");
    frames[0].kind = MediaKind::Screen;
    frames.extend(encode_talk(8, 8));
    let directory = record_to_directory(&frames);
    let frames = decode_frames(&list_files(directory.path())[0], "v");
    assert!(frames.len() > 60, "{} frames", frames.len());
    assert!(frames.is_sorted_by(|first, second| get_time_s(first) < get_time_s(second)));
}

#[test]
fn repeated_keyframe_differs_from_the_received_keyframe_that_follows_it() {
    let mut frames = encode_with_x264(1, "");
    frames[0].kind = MediaKind::Screen;
    // The fiftieth repetition, at 5 s, is the keyframe itself.
    frames.push(OutputFrame {
        capture_time: frames[0].capture_time + Duration::from_millis(5150),
        ..frames[0].clone()
    });
    let directory = record_to_directory(&frames);
    let path = &list_files(directory.path())[0];
    assert_eq!(decode_frames(path, "v").len(), 52);
    let file = File::open(path).unwrap();
    let contents = read_contents(&file).unwrap();
    let [.., repetition, received] = contents.frames[MediaKind::Screen as usize][..] else {
        panic!("expected two frames")
    };
    assert!(repetition.is_keyframe && received.is_keyframe);
    // Only `idr_pic_id` can differ, and consecutive IDR pictures must not share it.
    assert_ne!(
        repetition.read_data(&file).unwrap(),
        received.read_data(&file).unwrap()
    );
}
