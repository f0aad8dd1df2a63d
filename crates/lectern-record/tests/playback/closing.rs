//! A file without new frames is closed, and is continued only if nothing has changed it.

use std::fs;
use std::path::{Path, PathBuf};

use lectern_record::{Recorder, RecordingStatus};
use tempfile::TempDir;

use crate::{decode_frames, encode_talk, list_files, record_frames, wait_until};

fn is_file_open(path: &Path) -> bool {
    let mut descriptors = fs::read_dir("/proc/self/fd").unwrap().flatten();
    descriptors.any(|entry| fs::read_link(entry.path()).is_ok_and(|target| target == path))
}

/// Records 100 audio frames, calls `change_file` once their file is closed, and records 200 more.
fn record_with_outage(change_file: impl FnOnce(&Path)) -> (TempDir, Vec<PathBuf>) {
    let directory = tempfile::tempdir().unwrap();
    let recorder = Recorder::start(directory.path()).unwrap();
    let frames = encode_talk(4, 4);
    record_frames(&recorder, "Namur", &frames[..100]);
    wait_until(|| recorder.get_status().written_bytes > 0);
    let path = list_files(directory.path())[0].canonicalize().unwrap();
    wait_until(|| !is_file_open(&path));
    change_file(&path);
    record_frames(&recorder, "Namur", &frames[100..300]);
    drop(recorder);
    let paths = list_files(directory.path());
    (directory, paths)
}

#[test]
fn closed_file_is_continued_after_an_outage() {
    let (_directory, paths) = record_with_outage(|_| {});
    assert_eq!(paths.len(), 1);
    assert_eq!(decode_frames(&paths[0], "a").len(), 300);
}

#[test]
fn deletion_of_a_closed_file_loses_no_later_frame() {
    let (_directory, paths) = record_with_outage(|path| fs::remove_file(path).unwrap());
    assert_eq!(paths.len(), 1);
    assert_eq!(decode_frames(&paths[0], "a").len(), 200);
}

#[test]
fn replacement_of_a_closed_file_is_not_overwritten() {
    let (_directory, paths) = record_with_outage(|path| {
        let length = path.metadata().unwrap().len() as usize;
        fs::write(path, vec![0; length]).unwrap();
    });
    assert_eq!(paths.len(), 2);
    assert!(fs::read(&paths[0]).unwrap().iter().all(|&byte| byte == 0));
    assert_eq!(decode_frames(&paths[1], "a").len(), 200);
}

/// The frames of 5 s count as the backlog of a stall, which the writer offers to the disk again.
#[test]
fn frames_of_a_disk_that_fails_around_the_exit_are_rescued() {
    let cases: [fn(RecordingStatus) -> bool; 3] = [
        |_| true,
        |status| status.failure_count > 0,
        |status| status.dropped_frame_count > 0,
    ];
    for (duration_s, is_exit_due) in [1, 5].into_iter().flat_map(|s| cases.map(|case| (s, case))) {
        let root = tempfile::tempdir().unwrap();
        let [directory, rescue_path] = ["recordings", "rescued"].map(|name| root.path().join(name));
        let frames = encode_talk(duration_s, duration_s);
        let mut recorder = Recorder::start(&directory).unwrap();
        fs::remove_dir_all(&directory).unwrap();
        fs::write(&directory, "not a directory").unwrap();
        record_frames(&recorder, "Namur", &frames);
        wait_until(|| is_exit_due(recorder.get_status()));
        assert!(
            recorder.finish_recording().is_err(),
            "the exit drops the frames without an error"
        );
        let path = rescue_path.clone();
        recorder.rescue_backlog(|| Ok(path)).unwrap();
        let rescued_frames = decode_frames(&list_files(&rescue_path)[0], "a");
        assert_eq!(rescued_frames.len(), frames.len());
    }
}
