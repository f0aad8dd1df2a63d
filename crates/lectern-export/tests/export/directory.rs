//! Damaged, growing, copied and foreign files, and the life of a job.

use std::ffi::OsStr;
use std::fs;
use std::io::{self, Cursor, Read, Seek, SeekFrom};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::Duration;

use lectern_export::{Catalog, ExportError, ExportJob};
use lectern_record::{read_contents, read_summary};
use lectern_types::MediaKind;
use tempfile::TempDir;

use crate::support::{Script, Video, assert_times, build_options, find_only_seminar, format_beeps};

/// Returns an empty directory and a recording of three clusters: 0 to 5 s, 5 to 10 s and the rest.
fn record_talk() -> (TempDir, Vec<u8>) {
    let mut script = Script::default();
    script.add_media(
        0,
        MediaKind::Audio,
        0,
        &format_beeps(0, 14),
        "-b:a 32k -vbr off",
    );
    script.add_media(
        0,
        MediaKind::Video,
        0,
        "color=lime:s=64x36:r=10:d=14",
        "-g 20",
    );
    script.end_turn(14_000, 0);
    let directory = tempfile::tempdir().unwrap();
    script.record_to(directory.path());
    let bytes = fs::read(&find_only_seminar(directory.path()).files[0].path).unwrap();
    (tempfile::tempdir().unwrap(), bytes)
}

fn count_entries(directory: &Path) -> usize {
    directory.read_dir().unwrap().count()
}

#[test]
fn damaged_and_truncated_file_is_exported_beside_copies_and_foreign_files() {
    let (directory, mut bytes) = record_talk();
    let length = bytes.len();
    // This damages the first cluster from 2 s on, and ends the file after 12 s.
    bytes[length * 15 / 100..length * 20 / 100].fill(0);
    bytes.truncate(length * 88 / 100);
    let write_file = |name: &[u8], data: &[u8]| {
        fs::write(directory.path().join(OsStr::from_bytes(name)), data).unwrap()
    };
    write_file(b"-odd \xff'name.MKV", &bytes);
    write_file(b"older copy.mkv", &bytes[..length / 10]);
    write_file(b"empty.mkv", b"");
    write_file(b"huge element.mkv", b"\xec\x01\x7f\xff\xff\xff\xff\xff\xf0");
    write_file(b"notes.txt", b"ignored");
    fs::create_dir(directory.path().join("directory.mkv")).unwrap();

    let warnings = Catalog::new(directory.path())
        .list_seminars()
        .unwrap()
        .warnings;
    assert_eq!(warnings.len(), 4, "{warnings:?}");
    assert!(
        warnings
            .iter()
            .any(|warning| warning.contains("older copy.mkv\": it is a copy"))
    );
    let (video, report) = Video::export_directory(directory.path());
    assert!(
        matches!(&report.warnings[..], [warning] if warning.contains("damaged bytes")),
        "{report:?}"
    );
    assert_times(&video.find_onsets_s(0), &[1.0, 5.0, 7.0, 9.0, 11.0], 0.03);
    assert_eq!(video.read_color(11.0, (960, 540)), "lime");
}

#[test]
fn every_prefix_and_every_changed_header_byte_is_read_without_a_panic() {
    let (directory, bytes) = record_talk();
    let path = directory.path().join("talk.mkv");
    let mut frame_count = 0;
    for length in (0..bytes.len()).step_by(211).chain([bytes.len()]) {
        let contents = read_contents(std::io::Cursor::new(&bytes[..length])).unwrap();
        assert!(
            contents.frames[0].len()
                >= std::mem::replace(&mut frame_count, contents.frames[0].len())
        );
        assert_eq!(contents.damaged_byte_count, 0);
    }
    assert!(frame_count >= 700);
    for (index, value) in (0..700).flat_map(|index| [(index, 0x01), (index, 0x81), (index, 0xfe)]) {
        let mut bytes = bytes[..3000].to_vec();
        bytes[index] = value;
        fs::write(&path, bytes).unwrap();
        if let Ok(summary) = read_summary(&path) {
            assert!(summary.duration_ms < 100_000, "byte {index}: {summary:?}");
        }
    }
}

#[test]
fn undecodable_pictures_cost_no_sound() {
    let mut script = Script::default();
    script.add_media(0, MediaKind::Audio, 0, &format_beeps(0, 2), "");
    let options = "-g 1";
    for frame in script.add_media(0, MediaKind::Video, 0, "color=lime:s=64x36:d=2", options) {
        let slice_offset = frame
            .data
            .windows(4)
            .position(|bytes| bytes == [0, 0, 1, 0x65]);
        frame.data.truncate(slice_offset.unwrap());
    }
    let directory = tempfile::tempdir().unwrap();
    script.record_to(directory.path());
    let (video, report) = Video::export_directory(directory.path());
    assert!(
        report.warnings[0].contains("no pictures for 2 s"),
        "{report:?}"
    );
    assert_times(&video.find_onsets_s(0), &[1.0], 0.03);
}

#[test]
fn catalog_follows_a_growing_file() {
    let (directory, bytes) = record_talk();
    let mut catalog = Catalog::new(directory.path());
    let durations_s = [bytes.len() / 2, bytes.len()].map(|length| {
        fs::write(directory.path().join("talk.mkv"), &bytes[..length]).unwrap();
        catalog.list_seminars().unwrap().seminars[0].duration_ms as f64 / 1e3
    });
    assert_times(&durations_s, &[7.0, 14.0], 0.3);
}

#[test]
fn job_reports_progress_and_leaves_nothing_when_cancelled() {
    let (directory, bytes) = record_talk();
    fs::write(directory.path().join("talk.mkv"), bytes).unwrap();
    let options = build_options(directory.path());
    let job = ExportJob::start(find_only_seminar(directory.path()), options).unwrap();
    while job.get_progress() == 0.0 {
        assert!(!job.is_finished());
        std::thread::sleep(Duration::from_millis(1));
    }
    job.cancel_export();
    assert!(job.get_progress() < 1.0);
    assert!(matches!(job.wait_for_result(), Err(ExportError::Cancelled)));
    assert_eq!(count_entries(directory.path()), 1);
}

#[test]
fn no_changed_byte_alters_a_frame_or_an_event_unreported() {
    let (directory, bytes) = record_talk();
    let path = directory.path().join("talk.mkv");
    let read_recording = |bytes: &[u8]| {
        fs::write(&path, bytes).unwrap();
        let (summary, file) = (read_summary(&path).ok()?, fs::File::open(&path).unwrap());
        let contents = read_contents(&file).unwrap();
        let frames = contents.frames.iter().flatten();
        let frames = frames.map(|frame| (frame.time_ms, frame.read_data(&file).unwrap()));
        (contents.damaged_byte_count == 0 && contents.missing_end_ms.is_none()).then(|| {
            (
                summary.start_time,
                Vec::from_iter(frames),
                contents.events.clone(),
            )
        })
    };
    let expected = read_recording(&bytes).unwrap();
    let last_indices = bytes.len() - 700..bytes.len();
    for index in (0..700)
        .chain((700..bytes.len()).step_by(499))
        .chain(last_indices)
    {
        let mut damaged_bytes = bytes.clone();
        damaged_bytes[index] ^= 1 << (index % 8);
        let actual = read_recording(&damaged_bytes);
        assert!(
            actual.is_none_or(|actual| actual == expected),
            "byte {index}"
        );
    }
}

#[test]
fn recording_without_its_first_sector_is_exported_with_a_warning() {
    let (directory, mut bytes) = record_talk();
    bytes[..4096].fill(0);
    fs::write(directory.path().join("talk.mkv"), bytes).unwrap();
    let (video, report) = Video::export_directory(directory.path());
    assert!(report.warnings[0].contains("damaged bytes"), "{report:?}");
    assert_times(&video.find_onsets_s(0), &[5.0, 7.0, 9.0, 11.0, 13.0], 0.03);
}

/// Fails every read that touches the second sector.
struct FaultyDisk(Cursor<Vec<u8>>);

impl Read for FaultyDisk {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let offset = self.0.position() as usize;
        match offset < 8192 && offset + buffer.len() > 4096 {
            true => Err(io::Error::from_raw_os_error(libc::EIO)),
            false => self.0.read(buffer),
        }
    }
}

impl Seek for FaultyDisk {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.0.seek(position)
    }
}

#[test]
fn unreadable_sector_is_skipped_as_damage() {
    let contents = read_contents(FaultyDisk(Cursor::new(record_talk().1))).unwrap();
    assert!(contents.damaged_byte_count >= 4096);
    assert!(contents.frames[0].last().unwrap().time_ms > 13_900);
}

#[test]
fn second_recording_of_a_turn_doubles_neither_its_voice_nor_its_camera() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let source = format!("{},apad=whole_dur=20", format_beeps(0, 2));
    let scripts = [(); 2].map(|()| {
        let mut script = Script::default();
        script.add_media(0, MediaKind::Audio, 0, &source, "");
        script.add_media(
            0,
            MediaKind::Video,
            0,
            "color=lime:s=64x36:r=2:d=20",
            "-g 4",
        );
        script
    });
    for (directory, script) in directories.iter().zip(scripts) {
        script.record_to(directory.path());
    }
    let path = &find_only_seminar(directories[1].path()).files[0].path;
    fs::copy(path, directories[0].path().join("other campus.mkv")).unwrap();
    let (video, report) = Video::export_directory(directories[0].path());
    assert!(report.warnings[0].contains("the same turn"), "{report:?}");
    assert_eq!(video.find_onsets_s(0).len(), 1);
    // Two tiles would have their margins in the center.
    assert_eq!(video.read_color(15.0, (960, 540)), "lime");
}

#[test]
fn intact_copy_is_used_in_place_of_its_damaged_original() {
    let (directory, mut bytes) = record_talk();
    let copy_path = directory.path().join("talk from the backup.mkv");
    fs::write(&copy_path, &bytes).unwrap();
    bytes[8192..12_288].fill(0);
    fs::write(directory.path().join("talk.mkv"), bytes).unwrap();
    assert_eq!(find_only_seminar(directory.path()).files[0].path, copy_path);
}

#[test]
fn files_of_two_campuses_fill_each_others_gaps_and_are_listed_once() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    for (index, lost_ms) in [2000..6000, 0..2000].into_iter().enumerate() {
        let mut script = Script::default();
        script.add_media(0, MediaKind::Audio, 0, &format_beeps(0, 8), "");
        script.add_slide(0, 1, "red", "64x36");
        script.add_slide(3000, 2, "lime", "64x36");
        script.lost_ms[0].push(lost_ms);
        // Only the second campus has the question, and the speakers' clocks had been set by then.
        if index == 1 {
            script.add_media(1, MediaKind::Audio, 2000, &format_beeps(1, 2), "");
            script.wall_offsets_ms = [4000, 60_000];
        }
        script.record_to(directories[index].path());
    }
    let directory = directories[0].path();
    assert_eq!(find_only_seminar(directory).compute_lost_ms() / 1000, 4);
    for file in find_only_seminar(directories[1].path()).files {
        fs::copy(&file.path, directory.join(file.path.file_name().unwrap())).unwrap();
    }
    let seminar = find_only_seminar(directory);
    assert_eq!((seminar.duration_ms / 1000, seminar.outages), (8, vec![]));
    let (video, report) = Video::export_directory(directory);
    assert_eq!(report.video_ms, seminar.duration_ms);
    assert_times(&video.find_onsets_s(0), &[1.0, 3.0, 5.0, 7.0], 0.03);
    assert_times(&video.find_onsets_s(1), &[3.0], 0.03);
    assert_eq!(
        [1.0, 4.0].map(|time_s| video.read_color(time_s, (768, 540))),
        ["red", "lime"]
    );
}
