//! AV1 tracks, and streams that change their codec.

use std::fs::File;
use std::time::Duration;

use lectern_record::{read_contents, read_summary};
use lectern_types::{Layer, MediaKind, OutputFrame};

use crate::encoding::{AV1_OPTIONS, encode_with_ffmpeg};
use crate::logs::TestStore;
use crate::{
    GRANT, build_logs, convert_to_time, decode_frames, encode_talk, get_time_s, list_files,
    record_to_directory,
};

fn encode_pictures(
    kind: MediaKind,
    start_s: u32,
    duration_s: u32,
    options: &str,
) -> Vec<OutputFrame> {
    let source = format!("testsrc2=s=320x180:r=30:d={duration_s}");
    let mut frames = encode_with_ffmpeg(GRANT, kind, &source, options);
    for frame in &mut frames {
        frame.capture_time += Duration::from_secs(start_s.into());
        frame.rtp_timestamp += 90_000 * start_s;
    }
    frames
}

#[test]
fn each_codec_gets_a_file_that_plays_by_itself_and_has_the_received_bytes() {
    let mut frames = encode_talk(6, 6);
    let audio_frame_count = frames.len();
    let parts = [(0, "-bf 0"), (2, AV1_OPTIONS), (4, "-bf 0")]
        .map(|(start_s, options)| encode_pictures(MediaKind::Screen, start_s, 2, options));
    frames.extend(parts.concat());
    frames.extend(encode_pictures(MediaKind::Video, 0, 6, AV1_OPTIONS));
    frames.sort_by_key(|frame| frame.capture_time);
    let directory = record_to_directory(&frames);

    let mut paths = list_files(directory.path());
    paths.sort_by_key(|path| read_summary(path).unwrap().start_time);
    assert_eq!(paths.len(), 3);
    for path in &paths {
        assert_eq!(decode_frames(path, "v:0").len(), 60);
        let camera_times_s: Vec<_> = decode_frames(path, "v:1").iter().map(get_time_s).collect();
        assert!(camera_times_s.len() >= 60);
        assert!(
            camera_times_s.is_sorted_by(|first, second| first < second),
            "{camera_times_s:?}"
        );
    }
    let audio_frame_counts = paths.iter().map(|path| decode_frames(path, "a").len());
    assert_eq!(audio_frame_counts.sum::<usize>(), audio_frame_count);
    let file = File::open(&paths[1]).unwrap();
    let stored_frames = &read_contents(&file).unwrap().frames[MediaKind::Screen as usize];
    let stored_data = stored_frames
        .iter()
        .map(|frame| frame.read_data(&file).unwrap());
    assert!(stored_data.eq(parts[1].iter().map(|frame| frame.data.to_vec())));
}

#[test]
fn long_chain_of_a_joiner_stays_in_sync_with_the_audio() {
    let join_time = convert_to_time(3) - Duration::from_millis(100);
    let mut frames = encode_talk(5, 5);
    frames.extend(encode_pictures(MediaKind::Video, 0, 5, AV1_OPTIONS));
    frames.sort_by_key(|frame| frame.capture_time);
    let directory = tempfile::tempdir().unwrap();
    TestStore::open(directory.path()).store_records(&build_logs(&frames), |record| {
        record.layer == Layer::Camera || record.time >= join_time
    });

    let path = &list_files(directory.path())[0];
    let [audio_end_s, video_end_s] =
        ["a", "v"].map(|stream| get_time_s(decode_frames(path, stream).last().unwrap()));
    assert!(
        (audio_end_s - video_end_s).abs() < 0.04,
        "{audio_end_s} s and {video_end_s} s"
    );
}
