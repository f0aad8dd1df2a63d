//! What a crash, damage or a user leaves of the logs never passes for more than it is.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use lectern_record::{LOG_DIRECTORY_NAME, LogState, read_stored_logs, read_summary};
use lectern_types::{Layer, MediaKind, PictureCodec};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::logs::{TestStore, TurnLogs, UNIX_ORIGIN_MS};
use crate::{
    GRANT, build_logs, convert_to_time, decode_frames, encode_slides, encode_talk, list_files,
    wait_until,
};

fn get_turn_path(directory: &Path, logs: &TurnLogs) -> PathBuf {
    directory
        .join(LOG_DIRECTORY_NAME)
        .join(logs.turn.to_string())
}

/// Returns the held bytes of the base log, which has no gap.
fn read_base_log(directory: &Path) -> Vec<u8> {
    let logs = read_stored_logs(directory).unwrap();
    (logs.first()).map_or(Vec::new(), |log| {
        log.read_bytes(log.ranges[0].clone()).unwrap()
    })
}

/// Stores 3 s of sound in two processes, so that both state files exist.
fn store_talk(directory: &Path) -> TurnLogs {
    let logs = build_logs(&encode_talk(4, 4)[..300]);
    TestStore::open(directory).store_records(&logs, |record| record.time < convert_to_time(1));
    TestStore::open(directory).store_records(&logs, |_| true);
    logs
}

#[test]
fn state_that_is_torn_at_any_byte_leaves_the_previous_one() {
    let directory = tempfile::tempdir().unwrap();
    let logs = store_talk(directory.path());
    let whole_log = Vec::from_iter(logs.records.iter().flat_map(|record| record.bytes.clone()));
    assert_eq!(read_base_log(directory.path()), whole_log);
    let later_record = logs
        .records
        .iter()
        .find(|record| record.time >= convert_to_time(1));
    let previous_log = &whole_log[..later_record.unwrap().offset as usize];
    let path = get_turn_path(directory.path(), &logs).join("state-0");
    let state = fs::read(&path).unwrap();
    for length in 0..state.len() - 1 {
        let mut damaged_state = state.clone();
        damaged_state[length] ^= 4;
        for bytes in [&state[..length], &damaged_state] {
            fs::write(&path, bytes).unwrap();
            assert_eq!(
                read_base_log(directory.path()),
                previous_log,
                "byte {length}"
            );
        }
    }
}

#[test]
fn bytes_without_a_commit_are_not_held() {
    let (directory, logs) = (tempfile::tempdir().unwrap(), build_logs(&encode_talk(1, 1)));
    let mut store = TestStore::open(directory.path());
    (store
        .files
        .write_bytes(logs.turn.get_log(Layer::Base), 0, &logs.records[0].bytes))
    .unwrap();
    drop(store);
    assert!(read_stored_logs(directory.path()).unwrap().is_empty());
}

#[test]
fn write_far_into_a_log_and_across_segments_needs_no_large_file() {
    let (directory, logs) = (tempfile::tempdir().unwrap(), build_logs(&encode_talk(1, 1)));
    let (log, offset, bytes) = (logs.turn.get_log(Layer::Camera), (5 << 30) - 3, b"abcdefg");
    let (mut store, mut state) = (TestStore::open(directory.path()), LogState::default());
    store.files.write_bytes(log, offset, bytes).unwrap();
    state.held[Layer::Camera as usize].insert(offset..offset + 7);
    store.files.commit_turn(logs.turn, state);
    drop(store);
    let stored = read_stored_logs(directory.path()).unwrap().remove(0);
    assert_eq!(stored.read_bytes(stored.ranges[0].clone()).unwrap(), bytes);
    let entries = get_turn_path(directory.path(), &logs).read_dir().unwrap();
    let total_bytes: u64 = entries
        .map(|entry| entry.unwrap().metadata().unwrap().len())
        .sum();
    assert!(total_bytes < 9 << 20, "{total_bytes}");
}

#[test]
fn truncated_segment_drops_the_logs_and_keeps_their_file() {
    let directory = tempfile::tempdir().unwrap();
    let logs = store_talk(directory.path());
    let path = get_turn_path(directory.path(), &logs).join("base-0.log");
    File::options()
        .write(true)
        .open(path)
        .unwrap()
        .set_len(1000)
        .unwrap();
    assert!(read_stored_logs(directory.path()).unwrap().is_empty());
    TestStore::open(directory.path())
        .store_records(&logs, |record| record.time < convert_to_time(1));
    let paths = list_files(directory.path());
    let frame_counts = paths.iter().map(|path| decode_frames(path, "a").len());
    assert_eq!(Vec::from_iter(frame_counts), [100, 300]);
}

#[test]
fn changed_byte_of_a_log_costs_only_its_record() {
    let (directory, logs) = (
        tempfile::tempdir().unwrap(),
        build_logs(&encode_talk(4, 4)[..300]),
    );
    TestStore::open(directory.path())
        .store_records(&logs, |record| record.time < convert_to_time(1));
    let path = get_turn_path(directory.path(), &logs).join("base-0.log");
    let file = File::options().write(true).open(path).unwrap();
    // These are a record's type, its length and its content.
    for (index, position) in [(20, 0), (40, 1), (60, 30)] {
        let (record, bit) = (&logs.records[index], 0x80);
        file.write_all_at(
            &[record.bytes[position] ^ bit],
            record.offset + position as u64,
        )
        .unwrap();
    }
    TestStore::open(directory.path())
        .store_records(&logs, |record| record.time >= convert_to_time(1));
    let path = &list_files(directory.path())[0];
    assert_eq!(decode_frames(path, "a").len(), 297);
    assert_eq!(read_summary(path).unwrap().missing_base_ms, 60);
}

#[test]
fn deleted_logs_are_reported_and_opened_again() {
    let (directory, logs) = (tempfile::tempdir().unwrap(), build_logs(&encode_talk(1, 1)));
    let mut store = TestStore::open(directory.path());
    store.store_records(&logs, |_| true);
    wait_until(|| !list_files(directory.path()).is_empty());
    fs::remove_dir_all(directory.path().join(LOG_DIRECTORY_NAME)).unwrap();
    wait_until(|| !store.files.is_valid());
    wait_until(|| {
        store
            .recorder
            .get_status()
            .error
            .is_some_and(|error| error.contains("deleted"))
    });
    let (_, turns) = store
        .recorder
        .get_store()
        .open_logs(Duration::from_secs(30))
        .unwrap();
    assert!(turns.is_empty());
}

#[test]
fn logs_go_a_day_after_their_files_were_deleted_and_no_file_returns() {
    let directory = tempfile::tempdir().unwrap();
    let turn_path = get_turn_path(directory.path(), &store_talk(directory.path()));
    let set_age = |age_h: u64| {
        for name in ["state-0", "state-1"] {
            let file = File::options()
                .write(true)
                .open(turn_path.join(name))
                .unwrap();
            file.set_modified(SystemTime::now() - Duration::from_secs(3600 * age_h))
                .unwrap();
        }
        // The second start finishes a removal that the first one began.
        for _ in 0..2 {
            drop(TestStore::open(directory.path()));
        }
        (turn_path.exists(), list_files(directory.path()).len())
    };
    assert_eq!(set_age(9000), (true, 1));
    fs::remove_file(&list_files(directory.path())[0]).unwrap();
    assert_eq!(set_age(23), (true, 0));
    assert_eq!(set_age(25), (false, 0));
}

#[test]
fn removed_turn_is_deleted_once_its_writer_knows_and_stays_removed_after_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let logs = store_talk(directory.path());
    let (turn_path, mut store) = (
        get_turn_path(directory.path(), &logs),
        TestStore::open(directory.path()),
    );
    store.recorder.get_store().remove_turn(logs.turn);
    wait_until(|| {
        lectern_record::measure_logs(directory.path())
            .unwrap()
            .is_empty()
    });
    std::thread::sleep(Duration::from_millis(1200));
    assert!(turn_path.exists());
    assert_eq!(store.files.take_removed_turns(), [logs.turn]);
    wait_until(|| !turn_path.exists());
    drop(store);
    assert_eq!(
        TestStore::open(directory.path()).files.take_removed_turns(),
        [logs.turn]
    );
}

#[test]
fn arbitrary_records_gaps_and_damage_give_readable_files_and_no_panic() {
    let frames = encode_slides(1, 3);
    for seed in 0..40 {
        let (mut random, directory) = (
            ChaCha8Rng::seed_from_u64(seed),
            tempfile::tempdir().unwrap(),
        );
        let mut logs = TurnLogs::new(GRANT, &"é".repeat(random.random_range(0..300)));
        logs.unix_origin_ms = [0, UNIX_ORIGIN_MS, u64::MAX / 2][seed as usize % 3];
        for _ in 0..150 {
            let mut frame = frames.choose(&mut random).unwrap().clone();
            if random.random_ratio(1, 10) {
                frame = frames
                    .iter()
                    .find(|frame| frame.kind == MediaKind::Screen)
                    .unwrap()
                    .clone();
                frame.kind = MediaKind::ALL[random.random_range(0..3)];
                frame.codec = [PictureCodec::H264, PictureCodec::Av1][random.random_range(0..2)];
                frame.reference_distance = random.random_range(0..3);
            }
            if random.random_ratio(1, 30) {
                frame.capture_time = convert_to_time(random.random_range(0..100_000));
                frame.rtp_timestamp = random.random();
                logs.status.seminar_id = Some(random.random_range(0..2));
                logs.status.is_seminar_ended = random.random();
                logs.status.has_outlasted_seminar = random.random_ratio(1, 4);
                logs.add_status(frame.capture_time);
            }
            logs.add_frame(&frame, None);
        }
        for record in logs.records.iter_mut().skip(1).filter(|_| seed % 2 == 0) {
            let index = random.random_range(0..20 * record.bytes.len());
            (record.bytes.get_mut(index))
                .into_iter()
                .for_each(|byte| *byte = random.random());
        }
        let mut store = TestStore::open(directory.path());
        store.store_records(&logs, |record| record.offset % 7 != 3);
        store.recorder.finish_recording().unwrap();
        let error = store.recorder.get_status().error.unwrap_or_default();
        assert!(
            error.is_empty() || error.contains("cannot record the"),
            "seed {seed}: {error}"
        );
        let mut max_written_bytes = logs
            .records
            .iter()
            .map(|record| record.bytes.len() as u64)
            .sum();
        for path in list_files(directory.path()) {
            read_summary(&path).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
            max_written_bytes += path.metadata().unwrap().len();
        }
        let written_bytes = store.recorder.get_status().written_bytes;
        assert!(
            written_bytes <= max_written_bytes,
            "seed {seed}: the files were written again"
        );
    }
}

#[test]
fn turn_that_continues_after_its_logs_are_no_longer_recent_keeps_its_earlier_file() {
    let (directory, logs) = (
        tempfile::tempdir().unwrap(),
        build_logs(&encode_talk(4, 4)[..300]),
    );
    TestStore::open(directory.path())
        .store_records(&logs, |record| record.time < convert_to_time(1));
    // The station was off for a day, or its clock has stepped.
    let path = get_turn_path(directory.path(), &logs).join("state-1");
    let file = File::options().write(true).open(path).unwrap();
    (file.set_modified(SystemTime::now() - Duration::from_secs(25 * 3600))).unwrap();
    TestStore::open(directory.path())
        .store_records(&logs, |record| record.time >= convert_to_time(1));
    let paths = list_files(directory.path());
    let frame_counts = paths.iter().map(|path| decode_frames(path, "a").len());
    assert_eq!(Vec::from_iter(frame_counts), [100, 200]);
}
