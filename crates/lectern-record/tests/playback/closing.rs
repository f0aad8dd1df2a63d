//! A file without new frames is closed, and is continued only if nothing has changed it.

use std::fs;
use std::path::{Path, PathBuf};

use tempfile::TempDir;

use crate::logs::TestStore;
use crate::{
    build_logs, convert_to_time, decode_frames, encode_talk, list_files, wait_for_file, wait_until,
};

fn has_open_file(directory: &Path) -> bool {
    let mut descriptors = fs::read_dir("/proc/self/fd").unwrap().flatten();
    descriptors
        .any(|entry| fs::read_link(entry.path()).is_ok_and(|path| path.starts_with(directory)))
}

/// Records 100 audio frames, calls `change_file` once no file is open, and records 200 more.
fn record_with_pause(change_file: impl FnOnce(&Path)) -> (TempDir, Vec<PathBuf>) {
    let directory = tempfile::tempdir().unwrap();
    let (mut store, logs) = (
        TestStore::open(directory.path()),
        build_logs(&encode_talk(4, 4)[..300]),
    );
    store.store_records(&logs, |record| record.time < convert_to_time(1));
    store.files.close_files();
    let path = wait_for_file(directory.path());
    wait_until(|| !lectern_record::is_unfinished(&path).unwrap());
    wait_until(|| !has_open_file(&directory.path().canonicalize().unwrap()));
    change_file(&path);
    store.store_records(&logs, |_| true);
    drop(store);
    let paths = list_files(directory.path());
    (directory, paths)
}

#[test]
fn closed_file_is_continued_after_a_pause() {
    let (_directory, paths) = record_with_pause(|_| {});
    assert_eq!(paths.len(), 1);
    assert_eq!(decode_frames(&paths[0], "a").len(), 300);
}

#[test]
fn deletion_of_a_file_during_its_turn_loses_no_frame() {
    let (_directory, paths) = record_with_pause(|path| fs::remove_file(path).unwrap());
    assert_eq!(paths.len(), 1);
    assert_eq!(decode_frames(&paths[0], "a").len(), 300);
}

#[test]
fn replacement_of_a_closed_file_is_not_overwritten() {
    let (_directory, paths) = record_with_pause(|path| {
        let length = path.metadata().unwrap().len() as usize;
        fs::write(path, vec![0; length]).unwrap();
    });
    assert_eq!(paths.len(), 2);
    assert!(fs::read(&paths[0]).unwrap().iter().all(|&byte| byte == 0));
    assert_eq!(decode_frames(&paths[1], "a").len(), 300);
}
