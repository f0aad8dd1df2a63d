//! An export of a damaged recording, or to a full disk, is whole, says what it lacks, or fails.

use std::fs;
use std::path::Path;
use std::process::Command;

use lectern_export::{Catalog, ExportError, ExportJob, ExportOptions, ExportReport};
use lectern_types::MediaKind;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use crate::support::{Script, find_only_seminar, format_beeps};

const MOUNT_VARIABLE: &str = "LECTERN_TEST_MOUNT_POINT";

/// Returns a directory with one recording, whose pictures are large beside a blank video's.
fn record_talk() -> TempDir {
    let mut script = Script::default();
    script.add_media(0, MediaKind::Audio, 0, &format_beeps(0, 1), "");
    let source = "testsrc2=s=160x90:r=5:d=1,noise=alls=60:allf=t";
    script.add_media(0, MediaKind::Screen, 0, source, "-g 3 -bf 0 -qp 20");
    script.end_turn(1000, 0);
    let directory = tempfile::tempdir().unwrap();
    script.record_to(directory.path());
    directory
}

fn export_directory(directory: &Path, output: &Path) -> Result<ExportReport, ExportError> {
    let options = ExportOptions {
        output: output.into(),
        may_overwrite: true,
    };
    ExportJob::start(find_only_seminar(directory), options)?.wait_for_result()
}

#[test]
fn randomly_damaged_recording_is_exported_whole_or_with_a_warning() {
    let directory = record_talk();
    let path = &find_only_seminar(directory.path()).files[0].path;
    let (original, output) = (fs::read(path).unwrap(), directory.path().join("a.mp4"));
    let report = export_directory(directory.path(), &output).unwrap();
    assert_eq!(report.warnings, [""; 0]);
    let whole_video = fs::read(&output).unwrap();
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for index in 0..12 {
        let mut bytes = original.clone();
        let offset = rng.random_range(0..bytes.len());
        match index % 4 {
            0 => bytes.truncate(offset),
            1 => bytes[offset..].fill(0),
            2 => bytes[offset..original.len().min(offset + 512)].fill(0),
            _ => bytes[offset] ^= 1 << rng.random_range(0..8),
        }
        fs::write(path, bytes).unwrap();
        let listing = Catalog::new(directory.path()).list_seminars().unwrap();
        if listing.warnings.is_empty() {
            let report = export_directory(directory.path(), &output).unwrap();
            assert!(
                !report.warnings.is_empty() || fs::read(&output).unwrap() == whole_video,
                "damage {index} at offset {offset} has no warning"
            );
        }
    }
}

#[test]
fn export_to_a_disk_that_fills_is_whole_or_leaves_the_old_output() {
    let Some(mount_point) = std::env::var_os(MOUNT_VARIABLE) else {
        let directory = tempfile::tempdir().unwrap();
        let output = Command::new("unshare")
            .args(["--map-root-user", "--mount"])
            .arg(std::env::current_exe().unwrap())
            .args(["--exact", std::thread::current().name().unwrap()])
            .env(MOUNT_VARIABLE, directory.path())
            .output();
        let output = output.unwrap();
        let text = String::from_utf8_lossy(&output.stdout);
        return assert!(text.contains(" 1 passed"), "{text}{output:?}");
    };
    let mount_disk = |options: String| {
        let mut command = Command::new("mount");
        command.args(["-n", "-t", "tmpfs", "-o", &options, "none"]);
        assert!(command.arg(&mount_point).status().unwrap().success());
    };
    let (directory, output) = (record_talk(), Path::new(&mount_point).join("a.mp4"));
    mount_disk("size=64m".into());
    export_directory(directory.path(), &output).unwrap();
    let whole_video = fs::read(&output).unwrap();
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut failure_count = 0;
    // An export needs twice the video's size, so each step of it meets the end of the disk.
    for step_index in 0..10 {
        let free_bytes = whole_video.len() * (25 * step_index + rng.random_range(0..25)) / 100;
        mount_disk(format!("size={}", whole_video.len() + free_bytes));
        fs::write(&output, &whole_video).unwrap();
        match export_directory(directory.path(), &output) {
            Ok(report) => assert_eq!(report.warnings, [""; 0], "{free_bytes} bytes free"),
            Err(error) => {
                let message = format!("{:#}", anyhow::Error::from(error));
                assert!(
                    message.to_lowercase().contains("no space") || message.contains("no storage"),
                    "{message}"
                );
                failure_count += 1;
            }
        }
        assert!(fs::read(&output).unwrap() == whole_video, "{free_bytes}");
        assert_eq!(fs::read_dir(&mount_point).unwrap().count(), 1);
    }
    assert!((1..10).contains(&failure_count), "{failure_count}");
}
