//! `--record` through an outage, SIGKILL, a full or slow disk and a deleted file.

use std::fs;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

use lectern_station::ProblemKind;
use lectern_trace::scenario::{Link, Profile};
use lectern_types::MediaKind;

use crate::media::{RtpProbe, RtpSource, encode_clip, read_time};
use crate::network::{TIMEOUT, TestNetwork, TestStation, run_to_success};
use crate::support::{Signal, wait_until};

fn list_recordings(network: &TestNetwork) -> Vec<PathBuf> {
    let entries = fs::read_dir(network.get_path("recordings")).unwrap();
    entries.map(|entry| entry.unwrap().path()).collect()
}

fn wait_for_recording(network: &TestNetwork) -> PathBuf {
    wait_until("a recording exists", TIMEOUT, || {
        list_recordings(network).pop()
    })
}

fn assert_continuous_audio(probe: &RtpProbe, frame_count: usize) {
    probe.wait_for_frames(read_time(), 50);
    let frames = probe.wait_for_frames(read_time(), frame_count);
    assert!(
        frames
            .windows(2)
            .all(|pair| pair[1].rtp_timestamp.wrapping_sub(pair[0].rtp_timestamp) == 480)
    );
}

/// Returns the presentation times in seconds of the decoded frames of the only recording.
fn decode_recording(network: &TestNetwork, stream: &str) -> Vec<f64> {
    let paths = list_recordings(network);
    assert_eq!(paths.len(), 1, "{paths:?}");
    let mut command = network.create_command(&format!(
        "ffprobe -v error -select_streams {stream} -show_entries frame=pts_time -of default=nw=1:nk=1"
    ));
    let output = command.arg(&paths[0]).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stderr), "");
    String::from_utf8(output.stdout)
        .unwrap()
        .lines()
        .map(|line| line.parse().unwrap())
        .collect()
}

#[test]
fn recording_covers_both_sides_of_an_outage_after_sigkill() {
    let mut network = TestNetwork::start(Profile::Lossy, 1);
    let clip = encode_clip(&network, "testsrc2=s=320x240:r=30:d=2", "-g 30 -bf 2");
    let input = network.allocate_address();
    let sender = network.start_station(
        0,
        &format!("--audio-input generated --video-input rtp://{input}"),
    );
    let _source = RtpSource::start(input, 1, clip.into_iter().cycle());
    let probe = network.start_probe(sender.acquire_floor().slot, MediaKind::Audio);
    sleep(Duration::from_secs(1));
    let spawn_time = read_time();
    let mut recorder = network.start_station(
        1,
        &format!("--record recordings --rtp-output {}", network.rtp_output),
    );
    let start_time = probe.wait_for_frames(spawn_time, 300)[0].last_arrival_time;

    network.bus.cut(1, Link::Down, Duration::from_secs(10));
    sleep(Duration::from_secs(14));
    recorder.process.send_signal(Signal::SIGKILL);
    let duration_s = (read_time() - start_time).as_secs_f64();
    recorder.process.wait_for_exit(TIMEOUT);

    let [audio, video] = ["a", "v"].map(|stream| {
        let times = decode_recording(&network, stream);
        let gaps: Vec<_> = times
            .windows(2)
            .filter(|pair| pair[1] - pair[0] > 0.5)
            .collect();
        assert!(
            gaps.len() == 1 && (8.5..12.0).contains(&(gaps[0][1] - gaps[0][0])),
            "{stream}: {gaps:?}"
        );
        let end_s = times[times.len() - 1];
        assert!(
            (end_s - times[0] - duration_s).abs() <= 2.0,
            "{stream}: {end_s} of {duration_s} s"
        );
        [gaps[0][0], end_s]
    });
    // Both streams stop at the same two instants: the cut and the last write.
    assert!(
        (0..2).all(|index| (audio[index] - video[index]).abs() < 0.2),
        "{audio:?} {video:?}"
    );
}

#[test]
fn full_disk_is_reported_and_does_not_disturb_the_live_output() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let sender = network.start_station(0, "--audio-input generated");
    let mut recorder = network.start_station(
        1,
        &format!("--record recordings --rtp-output {}", network.rtp_output),
    );
    run_to_success(&mut network.create_command(&format!(
        "prlimit --pid {} --fsize=20000",
        recorder.process.id()
    )));
    let probe = network.start_probe(sender.acquire_floor().slot, MediaKind::Audio);
    assert_continuous_audio(&probe, 500);
    assert!(
        recorder
            .wait_for_problem(ProblemKind::Recording)
            .contains("recordings")
    );
    assert!(recorder.process.terminate(TIMEOUT).unwrap().success());
}

#[test]
fn slow_disk_loses_no_frame_and_does_not_disturb_the_live_output() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    fs::write(network.get_path("shim.c"), include_str!("slow_disk_shim.c")).unwrap();
    run_to_success(&mut network.create_command("cc -shared -fPIC -o shim.so shim.c"));
    let sender = network.start_station(0, "--audio-input generated");
    let options = format!("--record recordings --rtp-output {}", network.rtp_output);
    let (mut command, console) = network.create_station_command(1, &options);
    command.env("LD_PRELOAD", network.get_path("shim.so"));
    let mut recorder = TestStation::start(command, console, &network.get_path("1.log"));
    let start_time = read_time();
    let probe = network.start_probe(sender.acquire_floor().slot, MediaKind::Audio);

    // The first synchronization blocks the writer, which otherwise appends every 0.5 s.
    let path = wait_for_recording(&network);
    let get_length = || path.metadata().unwrap().len();
    let first_length = wait_until("the first write", TIMEOUT, || {
        Some(get_length()).filter(|&length| length > 0)
    });
    sleep(Duration::from_secs(2));
    assert!(get_length() < 2 * first_length);

    assert_continuous_audio(&probe, 500);
    let live_frame_count = probe.get_frames_since(start_time).len();
    assert!(recorder.process.terminate(TIMEOUT).unwrap().success());
    let times = decode_recording(&network, "a");
    assert!(times.len() >= live_frame_count);
    assert!(times.windows(2).all(|pair| pair[1] - pair[0] < 0.1));
}

#[test]
fn deleted_recording_is_reported_and_continues_in_a_new_file() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let sender = network.start_station(0, "--audio-input generated --screen-input generated");
    let mut recorder = network.start_station(1, "--record recordings");
    sender.acquire_floor();
    wait_for_recording(&network);
    sleep(Duration::from_secs(2));
    for path in list_recordings(&network) {
        fs::remove_file(path).unwrap();
    }

    let problem = recorder.wait_for_problem(ProblemKind::Recording);
    assert!(problem.contains("was deleted"), "{problem}");
    wait_for_recording(&network);
    assert!(recorder.process.terminate(TIMEOUT).unwrap().success());
    for stream in ["a", "v"] {
        assert!(!decode_recording(&network, stream).is_empty());
    }
}
