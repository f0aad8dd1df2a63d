//! Files say what they lack, and are replaced by whole ones once their logs are repaired.

use std::fs::File;
use std::path::Path;
use std::time::{Duration, SystemTime};

use lectern_record::{Change, FileSummary, LogState, read_contents, read_summary};
use lectern_types::{Layer, LocalTime, MediaKind, OutputFrame};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::encoding::{AV1_OPTIONS, encode_with_ffmpeg};
use crate::logs::{LoggedRecord, TestStore, TurnLogs, UNIX_ORIGIN_MS};
use crate::{
    GRANT, build_logs, convert_to_time, decode_frames, encode_slides, encode_talk, get_time_s,
    list_files, wait_for_file, wait_until,
};

type TimedFrame = (u64, Vec<u8>);

/// Returns the frames and the logs of an ended turn of 20 s, with sound, slides and a camera.
fn build_lecture() -> (Vec<OutputFrame>, TurnLogs) {
    let mut frames = encode_slides(4, 20);
    let source = "testsrc2=s=64x36:r=10:d=20";
    frames.extend(encode_with_ffmpeg(
        GRANT,
        MediaKind::Video,
        source,
        "-bf 0 -g 10",
    ));
    frames.sort_by_key(|frame| frame.capture_time);
    let mut logs = build_logs(&frames);
    logs.add_end(convert_to_time(20));
    (frames, logs)
}

fn is_between(record: &LoggedRecord, start_s: u64, end_s: u64) -> bool {
    (convert_to_time(start_s)..convert_to_time(end_s)).contains(&record.time)
}

fn read_only_summary(directory: &Path) -> FileSummary {
    let [path] = &list_files(directory)[..] else {
        panic!("expected one file in {directory:?}")
    };
    read_summary(path).unwrap()
}

/// Returns the date of each file, and the time and the bytes of each of its frames.
fn read_files(directory: &Path) -> Vec<(SystemTime, Vec<TimedFrame>)> {
    let mut files = Vec::from_iter(list_files(directory).into_iter().map(|path| {
        let file = File::open(&path).unwrap();
        let frames = read_contents(&file).unwrap().frames.into_iter().flatten();
        let frames = frames.map(|frame| (frame.time_ms, frame.read_data(&file).unwrap()));
        (read_summary(&path).unwrap().start_time, frames.collect())
    }));
    files.sort();
    files
}

/// Asserts that `directory` has the files of a station that received all of `logs`.
fn assert_whole(directory: &Path, logs: &TurnLogs) {
    let reference = tempfile::tempdir().unwrap();
    TestStore::open(reference.path()).store_records(logs, |_| true);
    assert!(
        read_files(directory) == read_files(reference.path()),
        "the files differ"
    );
    for summary in list_files(directory)
        .iter()
        .map(|path| read_summary(path).unwrap())
    {
        let amounts = [summary.missing_base_ms, summary.missing_picture_bytes];
        assert_eq!((summary.outages_ms, amounts), (vec![], [0, 0]));
    }
}

#[test]
fn whole_logs_give_every_frame_unchanged() {
    let ((frames, logs), directory) = (build_lecture(), tempfile::tempdir().unwrap());
    TestStore::open(directory.path()).store_records(&logs, |_| true);
    let summary = read_only_summary(directory.path());
    let start_time = SystemTime::UNIX_EPOCH + Duration::from_millis(UNIX_ORIGIN_MS);
    assert_eq!(
        (summary.start_time, summary.is_cut_off),
        (start_time, false)
    );
    let (_, stored) = read_files(directory.path()).remove(0);
    for frame in frames.iter().filter(|frame| frame.kind == MediaKind::Audio) {
        let time_ms = frame.capture_time.as_micros() as u64 / 1000;
        assert!(
            stored.contains(&(time_ms, frame.data.to_vec())),
            "at {time_ms} ms"
        );
    }
    assert_eq!(
        decode_frames(&list_files(directory.path())[0], "v:1").len(),
        200
    );
}

#[test]
fn outage_is_listed_until_its_repair_replaces_the_file_of_a_running_turn() {
    let ((_, logs), directory) = (build_lecture(), tempfile::tempdir().unwrap());
    let mut store = TestStore::open(directory.path());
    store.store_records(&logs, |record| {
        is_between(record, 0, 5) || is_between(record, 12, 15)
    });
    let path = wait_for_file(directory.path());
    wait_until(|| read_summary(&path).unwrap().duration_ms > 14_000);
    let summary = read_summary(&path).unwrap();
    assert_eq!(
        (summary.outages_ms, summary.missing_base_ms),
        (vec![4990..12_000; 1], 7010)
    );
    assert!(summary.missing_picture_bytes > 0);
    let reader = File::open(&path).unwrap();

    // New records keep arriving, so the turn is never quiet.
    let end_time = std::cell::Cell::new(convert_to_time(15));
    store.store_records(&logs, |record| is_between(record, 5, 12));
    while !read_summary(&path).unwrap().outages_ms.is_empty() {
        end_time.set(end_time.get() + Duration::from_millis(20));
        assert!(
            end_time.get() < convert_to_time(20),
            "the file was not replaced"
        );
        store.store_records(&logs, |record| record.time < end_time.get());
        std::thread::sleep(Duration::from_millis(100));
    }
    let events = read_contents(reader).unwrap().events;
    assert!(
        events
            .iter()
            .any(|event| matches!(event.change, Change::Outage { .. }))
    );
    store.store_records(&logs, |_| true);
    drop(store);
    assert_whole(directory.path(), &logs);
}

#[test]
fn repaired_fades_cost_one_rewrite_at_the_end_of_the_turn() {
    let ((_, logs), directory) = (build_lecture(), tempfile::tempdir().unwrap());
    let mut store = TestStore::open(directory.path());
    let is_faded =
        |record: &LoggedRecord| (500_000..700_000).contains(&(record.time.as_micros() % 1_000_000));
    let mut file_ids = Vec::new();
    for end_s in [4, 8, 12, 16] {
        // The fades of the previous step are repaired after the file has passed them.
        store.store_records(&logs, |record| {
            is_between(record, 0, end_s - 4) || is_between(record, 0, end_s) && !is_faded(record)
        });
        let path = wait_for_file(directory.path());
        wait_until(|| read_summary(&path).unwrap().duration_ms > 1000 * end_s - 100);
        file_ids.push(read_summary(&path).unwrap().file_id);
    }
    assert_eq!(file_ids, [file_ids[0]; 4]);
    assert!(read_only_summary(directory.path()).missing_base_ms > 3000);
    store.store_records(&logs, |_| true);
    wait_until(|| read_only_summary(directory.path()).missing_base_ms == 0);
    drop(store);
    assert_whole(directory.path(), &logs);
}

#[test]
fn late_start_is_an_outage_and_the_next_process_replaces_its_file() {
    let ((_, logs), directory) = (build_lecture(), tempfile::tempdir().unwrap());
    TestStore::open(directory.path()).store_records(&logs, |record| is_between(record, 13, 21));
    let path = &directory.path().join("2027-01-08T09-30-00Z_Namur.mkv");
    assert_eq!(read_summary(path).unwrap().outages_ms, [0..13_000; 1]);
    assert_eq!(get_time_s(&decode_frames(path, "a")[0]), 13.0);
    TestStore::open(directory.path()).store_records(&logs, |record| is_between(record, 0, 13));
    assert_whole(directory.path(), &logs);
}

#[test]
fn current_slide_is_recorded_although_it_arrives_after_the_sound_that_follows_it() {
    let ((frames, logs), directory) = (build_lecture(), tempfile::tempdir().unwrap());
    let is_slide =
        |frame: &&OutputFrame| frame.kind == MediaKind::Screen && frame.reference_distance == 0;
    let slide = frames.iter().find(is_slide).unwrap();
    let mut store = TestStore::open(directory.path());
    let is_slide_record = |record: &LoggedRecord| {
        record.layer == Layer::Base && record.bytes.len() > slide.data.len()
    };
    store.store_records(&logs, |record| {
        is_between(record, 0, 2) && !is_slide_record(record)
    });
    wait_for_file(directory.path());
    let has_slide = || {
        let files = read_files(directory.path());
        files
            .iter()
            .flat_map(|file| &file.1)
            .any(|frame| frame.1 == slide.data)
    };
    wait_until(|| read_only_summary(directory.path()).duration_ms > 1900);
    let first_id = read_only_summary(directory.path()).file_id;
    store.store_records(&logs, |record| is_between(record, 0, 3));
    wait_until(has_slide);
    let mut summaries = list_files(directory.path())
        .into_iter()
        .map(|path| read_summary(&path).unwrap());
    assert!(
        summaries.any(|summary| summary.file_id == first_id),
        "only a rewrite added the slide"
    );
}

#[test]
fn missing_end_of_the_camera_is_stated() {
    let ((_, logs), directory) = (build_lecture(), tempfile::tempdir().unwrap());
    let is_lost =
        |record: &LoggedRecord| record.layer == Layer::Camera && is_between(record, 15, 21);
    TestStore::open(directory.path()).store_records(&logs, |record| !is_lost(record));
    let lost_sizes = logs
        .records
        .iter()
        .filter(|record| is_lost(record))
        .map(|record| record.bytes.len() as u64);
    let summary = read_only_summary(directory.path());
    assert_eq!(
        (summary.missing_picture_bytes, summary.missing_base_ms),
        (lost_sizes.sum(), 0)
    );
}

#[test]
fn known_issue_missing_end_of_a_turn_is_not_stated() {
    let ((_, logs), directory) = (build_lecture(), tempfile::tempdir().unwrap());
    // The last 15 s are missing, and the end record with them.
    TestStore::open(directory.path()).store_records(&logs, |record| is_between(record, 0, 5));
    let summary = read_only_summary(directory.path());
    assert!(summary.is_cut_off && summary.duration_ms < 5100);
    let amounts = [summary.missing_base_ms, summary.missing_picture_bytes];
    assert_eq!((summary.outages_ms, amounts), (vec![], [0, 0]));
}

#[test]
fn any_order_of_arrival_and_of_restarts_ends_with_the_same_files() {
    let (mut frames, _) = build_lecture();
    // The screen moves from 1 to 3 s, so its frames are in two logs, and the turn has three files.
    let motion = convert_to_time(1)..convert_to_time(4);
    frames.retain(|frame| frame.kind != MediaKind::Screen || !motion.contains(&frame.capture_time));
    let source = "testsrc2=s=64x36:r=10:d=2";
    for mut frame in encode_with_ffmpeg(GRANT, MediaKind::Screen, source, AV1_OPTIONS) {
        frame.capture_time += motion.start - LocalTime::default();
        frames.push(frame);
    }
    frames.sort_by_key(|frame| frame.capture_time);
    let mut logs = build_logs(&frames);
    logs.add_end(convert_to_time(20));
    for seed in 0..12 {
        let (mut random, directory) = (
            ChaCha8Rng::seed_from_u64(seed),
            tempfile::tempdir().unwrap(),
        );
        let mut parts =
            Vec::from_iter((0..21).flat_map(|time_s| Layer::ALL.map(|layer| (time_s, layer))));
        parts.shuffle(&mut random);
        let mut store = TestStore::open(directory.path());
        for (time_s, layer) in parts {
            store.store_records(&logs, |record| {
                record.layer == layer && is_between(record, time_s, time_s + 1)
            });
            if random.random_ratio(1, 10) {
                drop(store);
                store = TestStore::open(directory.path());
            }
        }
        drop(store);
        assert_eq!(list_files(directory.path()).len(), 3, "seed {seed}");
        assert_whole(directory.path(), &logs);
    }
}

#[test]
fn file_of_another_campus_with_the_same_name_is_not_replaced() {
    let (_, logs) = build_lecture();
    let [directory, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    for directory in [&directory, &other] {
        TestStore::open(directory.path()).store_records(&logs, |record| is_between(record, 0, 5));
    }
    let [path, other_path] =
        [&directory, &other].map(|directory| list_files(directory.path()).remove(0));
    std::fs::copy(&other_path, &path).unwrap();
    TestStore::open(directory.path()).store_records(&logs, |_| true);
    assert_eq!(
        std::fs::read(path).unwrap(),
        std::fs::read(other_path).unwrap()
    );
    assert_eq!(list_files(directory.path()).len(), 2);
}

#[test]
fn what_the_speaker_discards_leaves_its_own_file() {
    let ((_, logs), directory) = (build_lecture(), tempfile::tempdir().unwrap());
    let mut store = TestStore::open(directory.path());
    store.store_records(&logs, |record| is_between(record, 0, 15));
    wait_for_file(directory.path());
    let mut state = LogState {
        discard_count: 1,
        ..LogState::default()
    };
    for record in logs
        .records
        .iter()
        .filter(|record| !is_between(record, 5, 8))
    {
        let log = logs.turn.get_log(record.layer);
        (store.files.write_bytes(log, record.offset, &record.bytes)).unwrap();
        state.held[record.layer as usize]
            .insert(record.offset..record.offset + record.bytes.len() as u64);
    }
    store.files.commit_turn(logs.turn, state);
    drop(store);
    assert_eq!(
        read_only_summary(directory.path()).outages_ms,
        [4990..8000; 1]
    );
}

#[test]
fn joiner_of_a_turn_that_began_weeks_ago_gets_a_readable_file() {
    let (directory, mut logs) = (tempfile::tempdir().unwrap(), TurnLogs::new(GRANT, "Namur"));
    logs.add_status(convert_to_time(0));
    for mut frame in encode_talk(2, 2) {
        frame.capture_time += Duration::from_secs(40 * 86_400);
        logs.add_frame(&frame, None);
    }
    TestStore::open(directory.path()).store_records(&logs, |record| record.offset > 0);
    let summary = read_only_summary(directory.path());
    assert_eq!(summary.outages_ms, [0..6 * 3_600_000; 1]);
    assert!(read_files(directory.path())[0].1.len() > 190);
}
