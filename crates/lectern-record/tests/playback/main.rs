//! Records encoded media and decodes the files with ffprobe.

#[path = "../support/encoding.rs"]
mod encoding;
#[path = "../support/logs.rs"]
mod logs;

mod closing;
mod codecs;
mod conformance;
mod repair;
mod repetition;
mod storage;
mod vlc;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use lectern_codec::{
    MediaSource, PictureSize, Pipeline, ScreenContent, ScreenPipeline, ScreenSettings,
};
use lectern_generator::{create_audio_pipeline, create_screen_pipeline, open_screen};
use lectern_record::Recorder;
use lectern_types::*;
use serde_json::Value;

use crate::logs::{TestStore, TurnLogs};

const GRANT: GrantId = GrantId {
    slot: Slot::ALL[0],
    nonce: 1,
};
const RATES: MediaRates = MediaRates {
    audio_kbps: 64,
    video_kbps: 1500,
    screen_kbps: 2000,
};

fn convert_to_time(seconds: u64) -> LocalTime {
    LocalTime::default() + Duration::from_secs(seconds)
}

fn build_settings(size: &str) -> ScreenSettings {
    ScreenSettings {
        screen: ScreenContent::Generated("motion".into()),
        size: size.parse::<PictureSize>().unwrap(),
        ..Default::default()
    }
}

fn create_screen(start_s: u64, size: &str) -> ScreenPipeline {
    create_screen_pipeline(convert_to_time(start_s), 1, RATES, build_settings(size)).unwrap()
}

fn encode_until(
    source: &mut dyn Pipeline,
    kind: MediaKind,
    end_s: u64,
    frames: &mut Vec<OutputFrame>,
) {
    let mut indices = frames.iter().filter(|frame| frame.kind == kind).count() as u32..;
    while source.get_next_capture_time().unwrap() < convert_to_time(end_s) {
        if let Some(frame) = source.encode().unwrap().frame {
            frames.push(OutputFrame {
                grant: GRANT,
                kind,
                index: FrameIndex(indices.next().unwrap()),
                capture_time: frame.capture_time,
                rtp_timestamp: frame.rtp_timestamp,
                reference_distance: frame.reference_distance,
                scene: SceneId(0),
                data: frame.data,
                codec: PictureCodec::H264,
            });
        }
    }
}

/// Returns audio from 0 s and a screen from `screen_start_s`.
fn encode_talk(screen_start_s: u64, end_s: u64) -> Vec<OutputFrame> {
    encode_with_audio(create_screen(screen_start_s, "320x180"), end_s)
}

/// Returns audio and slides that change about every `slide_s`.
fn encode_slides(slide_s: u64, end_s: u64) -> Vec<OutputFrame> {
    let settings = ScreenSettings {
        screen: ScreenContent::Generated("slides".into()),
        slide_s: slide_s as f64,
        ..build_settings("640x368")
    };
    encode_with_audio(
        create_screen_pipeline(convert_to_time(0), 1, RATES, settings).unwrap(),
        end_s,
    )
}

fn encode_with_audio(mut screen: ScreenPipeline, end_s: u64) -> Vec<OutputFrame> {
    let mut frames = Vec::new();
    encode_until(
        &mut create_audio_pipeline(convert_to_time(0), 1).unwrap(),
        MediaKind::Audio,
        end_s,
        &mut frames,
    );
    encode_until(&mut screen, MediaKind::Screen, end_s, &mut frames);
    frames.sort_by_key(|frame| frame.capture_time);
    frames
}

fn build_named_logs(speaker_name: &str, frames: &[OutputFrame]) -> TurnLogs {
    let mut logs = TurnLogs::new(frames[0].grant, speaker_name);
    frames.iter().for_each(|frame| logs.add_frame(frame, None));
    logs
}

fn build_logs(frames: &[OutputFrame]) -> TurnLogs {
    build_named_logs("Namur", frames)
}

fn record_to_directory(frames: &[OutputFrame]) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    TestStore::open(directory.path()).store_records(&build_logs(frames), |_| true);
    directory
}

fn wait_for_file(directory: &Path) -> PathBuf {
    wait_until(|| !list_files(directory).is_empty());
    list_files(directory).remove(0)
}

/// Returns the Matroska files, shortest first.
fn list_files(directory: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = directory
        .read_dir()
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .filter(|path| path.extension().is_some_and(|extension| extension == "mkv"))
        .collect();
    paths.sort_by_key(|path| path.metadata().map_or(0, |metadata| metadata.len()));
    paths
}

/// Decodes one stream without error and returns its frames.
fn decode_frames(path: &Path, stream_specifier: &str) -> Vec<Value> {
    let output = Command::new("ffprobe")
        .args([
            "-v",
            "error",
            "-of",
            "json",
            "-show_frames",
            "-select_streams",
            stream_specifier,
        ])
        .arg(path)
        .output()
        .expect("ffprobe must be installed");
    assert_eq!(String::from_utf8_lossy(&output.stderr), "");
    serde_json::from_slice::<Value>(&output.stdout).unwrap()["frames"]
        .as_array()
        .unwrap()
        .clone()
}

fn get_time_s(frame: &Value) -> f64 {
    frame["pts_time"].as_str().unwrap().parse().unwrap()
}

fn wait_until(condition: impl Fn() -> bool) {
    for _ in 0..3000 {
        if condition() {
            return;
        }
        std::thread::sleep(Duration::from_millis(10));
    }
    panic!("the condition did not hold within 30 s");
}

#[test]
fn unclosed_file_covers_both_sides_of_an_outage_in_sync() {
    let directory = tempfile::tempdir().unwrap();
    let frames = encode_talk(0, 15);
    let mut store = TestStore::open(directory.path());
    let outage = 2_350_000..12_350_000;
    store.store_records(&build_logs(&frames), |record| {
        !outage.contains(&record.time.as_micros())
    });
    let path = wait_for_file(directory.path());
    wait_until(|| lectern_record::read_summary(&path).unwrap().duration_ms > 14_900);

    let [path] = &list_files(directory.path())[..] else {
        panic!("expected one file")
    };
    for (kind, stream_specifier) in [(MediaKind::Audio, "a"), (MediaKind::Screen, "v")] {
        let times_s: Vec<_> = decode_frames(path, stream_specifier)
            .iter()
            .map(get_time_s)
            .collect();
        let last_frame = frames.iter().rfind(|frame| frame.kind == kind).unwrap();
        assert_eq!(times_s[0], 0.0);
        assert_eq!(
            *times_s.last().unwrap(),
            last_frame.capture_time.as_micros() as f64 / 1e6
        );
    }
}

#[test]
fn resized_screen_keeps_every_frame_and_its_size() {
    let mut frames = Vec::new();
    let mut screen = create_screen(0, "1920x1080");
    for (start_s, size) in (0..).zip(["1920x1080", "801x1003", "1920x1080"]) {
        let source = MediaSource::Screen(open_screen(1 + start_s, &build_settings(size)).unwrap());
        assert!(
            screen
                .replace_source(convert_to_time(start_s), source)
                .is_none()
        );
        encode_until(&mut screen, MediaKind::Screen, start_s + 1, &mut frames);
    }
    let directory = record_to_directory(&frames);

    let decoded_frames = decode_frames(&list_files(directory.path())[0], "v");
    assert_eq!(decoded_frames.len(), frames.len());
    assert!(
        decoded_frames
            .iter()
            .all(|frame| frame["sample_aspect_ratio"] == "1:1")
    );
    let mut aspect_ratios: Vec<_> = decoded_frames
        .iter()
        .map(|frame| {
            format!(
                "{:.2}",
                frame["width"].as_f64().unwrap() / frame["height"].as_f64().unwrap()
            )
        })
        .collect();
    aspect_ratios.dedup();
    assert_eq!(aspect_ratios, ["1.78", "0.80", "1.78"]);
}

#[test]
fn each_speaker_gets_a_new_file_inside_the_directory() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = TestStore::open(directory.path());
    let mut frames = encode_talk(1, 1);
    for nonce in 0..3 {
        frames
            .iter_mut()
            .for_each(|frame| frame.grant.nonce = nonce);
        store.store_records(&build_named_logs("../Liège\n", &frames), |_| true);
    }
    drop(store);
    let paths = list_files(directory.path());
    assert_eq!(paths.len(), 3);
    for path in paths {
        assert!(path.to_str().unwrap().contains("Z_---Liège-"), "{path:?}");
        assert_eq!(decode_frames(&path, "a").len(), frames.len());
    }
}

#[test]
fn file_name_keeps_combining_marks_but_no_direction_override() {
    let directory = tempfile::tempdir().unwrap();
    let name = "दिल्ली\u{202e}Lie\u{300}ge";
    let logs = build_named_logs(name, &encode_talk(1, 1));
    TestStore::open(directory.path()).store_records(&logs, |_| true);
    let path = &list_files(directory.path())[0];
    assert!(
        path.to_str().unwrap().ends_with("Z_दिल्ली-Lie\u{300}ge.mkv"),
        "{path:?}"
    );
}

#[test]
fn new_source_starts_a_new_file() {
    let directory = tempfile::tempdir().unwrap();
    let (mut store, frames) = (TestStore::open(directory.path()), encode_talk(1, 3));
    let logs = build_logs(&frames);
    store.store_records(&logs, |record| record.time < convert_to_time(1));
    wait_for_file(directory.path());
    store.store_records(&logs, |_| true);
    drop(store);
    let paths = list_files(directory.path());
    assert_eq!(decode_frames(&paths[0], "a").len(), 100);
    assert_eq!(
        decode_frames(&paths[1], "a").len() + decode_frames(&paths[1], "v").len(),
        frames.len() - 100
    );
}

#[test]
fn unusable_directory_is_refused_at_the_start() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let error = Recorder::start(file.path()).err().unwrap();
    assert!(error.to_string().contains(file.path().to_str().unwrap()));
}

#[test]
fn link_to_an_unmounted_disk_is_a_fault_that_is_retried() {
    let directory = tempfile::tempdir().unwrap();
    let [link, target] = ["link", "target"].map(|name| directory.path().join(name));
    std::os::unix::fs::symlink(&target, &link).unwrap();
    let recorder = Recorder::start(&link).unwrap();
    wait_until(|| recorder.get_status().failure_count > 0);
    let first_status = recorder.get_status();
    wait_until(|| recorder.get_status().failure_count > first_status.failure_count);
    assert_eq!(recorder.get_status().error, first_status.error);

    std::fs::create_dir(&target).unwrap();
    TestStore::connect(recorder).store_records(&build_logs(&encode_talk(1, 1)), |_| true);
    assert_eq!(list_files(&target).len(), 1);
}

#[test]
fn camera_that_starts_with_its_turn_and_arrives_after_the_sound_is_in_the_first_file() {
    let (directory, mut frames) = (tempfile::tempdir().unwrap(), encode_talk(1, 1));
    frames.extend(encoding::encode_with_ffmpeg(
        GRANT,
        MediaKind::Video,
        "testsrc2=s=64x36:d=1",
        "-bf 0",
    ));
    let (mut store, logs) = (TestStore::open(directory.path()), build_logs(&frames));
    store.store_records(&logs, |record| record.layer == Layer::Base);
    wait_until(|| store.recorder.get_status().written_bytes > 0);
    store.store_records(&logs, |_| true);
    drop(store);
    let paths = list_files(directory.path());
    assert_eq!((paths.len(), decode_frames(&paths[0], "v").len()), (1, 25));
}
