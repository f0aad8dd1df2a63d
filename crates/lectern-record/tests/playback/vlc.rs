//! Plays a recording in VLC, in real time and without a display.

use std::io::{BufRead, BufReader, PipeReader, Read};
use std::os::unix::fs::{MetadataExt, chown, fchown};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command};
use std::time::Instant;

use lectern_generator::create_video_pipeline;
use lectern_types::MediaKind;

use crate::encoding::{AV1_OPTIONS, encode_with_ffmpeg};
use crate::{
    GRANT, RATES, convert_to_time, encode_slides, encode_until, list_files, record_to_directory,
};

const NOBODY_ID: u32 = 65534;
/// The size of a 640x368 picture in 4:2:0 format.
const PICTURE_BYTES: usize = 640 * 368 * 3 / 2;
const MAX_TIME_ERROR_S: f64 = 1.0;

/// Starts VLC, which writes each picture to the returned pipe at the time of its display.
fn spawn_vlc(directory: &Path) -> (Child, PipeReader) {
    let (reader, writer) = std::io::pipe().unwrap();
    let path = &list_files(directory)[0];
    let mut command = Command::new("vlc");
    command
        .args(
            "--intf=dummy --ignore-config --no-metadata-network-access --no-osd --play-and-exit"
                .split(' '),
        )
        .args(
            "--quiet --aout=adummy --vout=yuv --yuv-file=/dev/stdout --avcodec-hw=none".split(' '),
        )
        // A picture that is late on a busy host is measured instead of dropped.
        .args(["--no-drop-late-frames", "--no-skip-frames"])
        // The default depends on the core count, and each thread delays the output by one frame.
        .arg("--avcodec-threads=6")
        .arg(path)
        .env_clear()
        .env("PATH", std::env::var_os("PATH").unwrap())
        .env("HOME", directory)
        .current_dir(directory);
    // VLC runs only as an unprivileged user.
    if path.metadata().unwrap().uid() == 0 {
        for path in [directory, path] {
            chown(path, Some(NOBODY_ID), None).unwrap();
        }
        fchown(&writer, Some(NOBODY_ID), None).unwrap();
        command.uid(NOBODY_ID).gid(NOBODY_ID);
    }
    let process = command
        .stdout(writer)
        .spawn()
        .expect("vlc must be installed");
    (process, reader)
}

/// Returns the time in seconds at which VLC displays each distinct picture, relative to the first.
fn measure_change_times(directory: &Path) -> Vec<f64> {
    let (mut vlc, pipe) = spawn_vlc(directory);
    let mut output = BufReader::new(pipe);
    let mut header = String::new();
    output.read_line(&mut header).unwrap();
    let mut changes = Vec::new();
    while output.skip_until(b'\n').unwrap() > 0 {
        let mut picture = vec![0; PICTURE_BYTES];
        if output.read_exact(&mut picture).is_ok() && header.contains("W640 H368") {
            changes.push((Instant::now(), picture));
        }
    }
    assert!(vlc.wait().unwrap().success());
    assert!(
        !changes.is_empty(),
        "VLC did not display the screen: {header}"
    );
    changes.dedup_by(|later, earlier| later.1 == earlier.1);
    changes
        .iter()
        .map(|(time, _)| (*time - changes[0].0).as_secs_f64())
        .collect()
}

#[test]
fn vlc_selects_the_screen_and_shows_each_slide_at_its_time() {
    let mut frames = encode_slides(4, 15);
    let expected_s: Vec<_> = frames
        .iter()
        .filter(|frame| frame.kind == MediaKind::Screen)
        .map(|frame| frame.capture_time.as_micros() as f64 / 1e6)
        .collect();
    // Each slide is followed by a sharper keyframe.
    assert_eq!(expected_s.len(), 8);
    let mut camera = create_video_pipeline(convert_to_time(0), 1, RATES);
    encode_until(&mut camera, MediaKind::Video, 1, &mut frames);
    frames.sort_by_key(|frame| frame.capture_time);

    let actual_s = measure_change_times(record_to_directory(&frames).path());
    println!("slides captured at {expected_s:.2?} s were displayed at {actual_s:.2?} s");
    assert_eq!(actual_s.len(), expected_s.len());
    for (actual_s, expected_s) in actual_s.iter().zip(expected_s) {
        assert!((actual_s - expected_s).abs() < MAX_TIME_ERROR_S);
    }
}

#[test]
fn vlc_plays_an_av1_screen() {
    let frames = encode_with_ffmpeg(
        GRANT,
        MediaKind::Screen,
        "testsrc2=s=640x368:r=30:d=3",
        AV1_OPTIONS,
    );
    let times_s = measure_change_times(record_to_directory(&frames).path());
    assert!(times_s.len() >= 60, "{times_s:?}");
    assert!(
        (times_s[times_s.len() - 1] - 3.0).abs() < MAX_TIME_ERROR_S,
        "{times_s:?}"
    );
}
