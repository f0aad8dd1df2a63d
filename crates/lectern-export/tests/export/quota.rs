//! The quota deletes the oldest seminars that are neither pinned nor owed, and nothing else.

use std::fs::{self, File};
use std::path::Path;
use std::time::{Duration, SystemTime};

use lectern_export::{Archive, Catalog, Quota};
use lectern_types::MediaKind;
use tempfile::TempDir;

use crate::support::{Script, format_beeps};

const MINUTE: Duration = Duration::from_secs(60);

fn set_age(path: &Path, age: Duration) {
    match path.is_dir() {
        true => (path.read_dir().unwrap()).for_each(|entry| set_age(&entry.unwrap().path(), age)),
        false => {
            let file = File::options().write(true).open(path).unwrap();
            let time = file.metadata().unwrap().modified().unwrap();
            file.set_modified(time.min(SystemTime::now()) - age)
                .unwrap();
        }
    }
}

/// Records the seminars "0" to "3", each of about 100 kB with its logs. They ended 50, 40, 30 and 20 times `unit` ago.
fn record_seminars(unit: Duration) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    for index in 0..4 {
        let mut script = Script::default();
        script.nonce_offset = 10 * index;
        let start_ms = 3_600_000 * index;
        script.add_media(
            0,
            MediaKind::Audio,
            start_ms,
            &format_beeps(0, 3),
            "-b:a 128k -vbr off",
        );
        script.change_status(start_ms, 0, move |status| {
            (status.seminar_id, status.title) = (Some(index), index.to_string().into());
        });
        script.record_to(directory.path());
        set_age(directory.path(), 10 * unit);
    }
    set_age(directory.path(), 10 * unit);
    directory
}

/// Returns whether the directory fits, the remaining titles, and the nonces whose logs were given up.
fn enforce_quota(directory: &Path, max_bytes: u64, is_repairer: bool) -> (bool, String, Vec<u64>) {
    let mut nonces = Vec::new();
    let mut quota = Quota::new(directory, max_bytes, is_repairer);
    let is_within = quota
        .enforce_limit(|turn| nonces.push(turn.grant.nonce))
        .unwrap();
    let seminars = Catalog::new(directory).list_seminars().unwrap().seminars;
    // The script's second speaker has a turn without bytes.
    nonces.retain(|nonce| nonce % 10 == 1);
    (
        is_within,
        seminars.into_iter().map(|seminar| seminar.title).collect(),
        nonces,
    )
}

#[test]
fn oldest_seminars_go_with_their_logs_and_videos_until_the_rest_fit() {
    let directory = record_seminars(60 * MINUTE);
    let path = directory.path();
    fs::create_dir(path.join("videos")).unwrap();
    let names = [
        "videos/2027-01-08T09-30-00Z_9.mp4",
        "videos/2020-01-01T00-00-00Z_9.mp4",
        "notes.txt",
        "foreign.mkv",
    ];
    names
        .iter()
        .for_each(|name| fs::write(path.join(name), "x").unwrap());
    assert_eq!(
        enforce_quota(path, 500_000, false),
        (true, "0123".into(), vec![])
    );
    assert_eq!(
        enforce_quota(path, 250_000, false),
        (true, "23".into(), vec![1, 11])
    );
    assert_eq!(
        names.map(|name| path.join(name).exists()),
        [false, true, true, true]
    );
}

#[test]
fn pinned_and_newest_seminars_stay_although_they_exceed_the_quota() {
    let directory = record_seminars(60 * MINUTE);
    let mut archive = Archive::new(directory.path(), "unused".into(), None);
    let seminars = archive.list_seminars().unwrap().seminars;
    for (index, is_pinned) in [(0, true), (1, true), (1, false)] {
        archive.set_pinned(&seminars[index], is_pinned).unwrap();
    }
    assert_eq!(
        [0, 1].map(|index| archive.is_pinned(&seminars[index])),
        [true, false]
    );
    assert_eq!(
        enforce_quota(directory.path(), 1, false),
        (false, "03".into(), vec![11, 21])
    );
}

#[test]
fn damaged_pins_stop_the_deletion() {
    let directory = record_seminars(60 * MINUTE);
    fs::write(directory.path().join("pinned.json"), "[\"semi").unwrap();
    let result = Quota::new(directory.path(), 1, false).enforce_limit(|_| {});
    assert!(result.unwrap_err().to_string().contains("pinned.json"));
    assert_eq!(
        Catalog::new(directory.path())
            .list_seminars()
            .unwrap()
            .seminars
            .len(),
        4
    );
}

#[test]
fn seminars_stay_while_their_repair_may_be_owed() {
    for (unit, is_repairer, expected) in
        [(MINUTE * 6 / 10, false, "23"), (MINUTE * 35, true, "123")]
    {
        let directory = record_seminars(unit);
        assert_eq!(enforce_quota(directory.path(), 1, is_repairer).1, expected);
    }
}

#[test]
fn logs_of_deleted_files_go_before_any_seminar() {
    let directory = record_seminars(60 * MINUTE);
    let seminars = Catalog::new(directory.path())
        .list_seminars()
        .unwrap()
        .seminars;
    fs::remove_file(&seminars[2].files[0].path).unwrap();
    assert_eq!(
        enforce_quota(directory.path(), 330_000, false),
        (true, "013".into(), vec![21])
    );
}
