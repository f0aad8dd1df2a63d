//! `--record` through an outage, SIGKILL, disk faults, deletions and a static screen.

use std::fs;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

use lectern_record::FileContents;
use lectern_station::ProblemKind;
use lectern_trace::scenario::{Link, Profile};
use lectern_types::limits::PLAYOUT_DELAYS_MS;
use lectern_types::{MediaKind, Slot};
use serde_json::{Value, json};

use crate::media::{
    RtpProbe, RtpSource, assert_consecutive_audio, compute_audio_step, encode_clip, read_time,
};
use crate::network::{TIMEOUT, TestNetwork, TestStation, run_to_success};
use crate::support::{Signal, wait_until};

pub const DISK_FAULT_SHIM: &str = include_str!("disk_fault_shim.c");

fn list_files(network: &TestNetwork, directory_name: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(network.get_path(directory_name)).into_iter();
    let paths = entries.flatten().map(|entry| entry.unwrap().path());
    paths
        .filter(|path| path.extension().is_some_and(|extension| extension == "mkv"))
        .collect()
}

pub fn list_recordings(network: &TestNetwork) -> Vec<PathBuf> {
    list_files(network, "recordings")
}

fn wait_for_recording(network: &TestNetwork) -> PathBuf {
    wait_until("a recording exists", TIMEOUT, || {
        list_recordings(network).pop()
    })
}

/// Starts station 1 with a recording, an RTP output and the C library `shim_source` preloaded.
pub fn start_with_shim(network: &mut TestNetwork, shim_source: &str) -> TestStation {
    let options = format!("--record recordings --rtp-output {}", network.rtp_output);
    let (mut command, console) = network.create_station_command(1, &options);
    command.env("LD_PRELOAD", network.build_shim(shim_source));
    TestStation::start(command, console, &network.get_path("1.log"))
}

pub fn read_metric(station: &TestStation, name: &str) -> f64 {
    let metrics = station.client.get_text("/metrics").unwrap();
    let prefix = format!("lectern_{name} ");
    let value = metrics.lines().find_map(|line| line.strip_prefix(&prefix));
    value.expect(&metrics).parse().unwrap()
}

fn assert_continuous_audio(probe: &RtpProbe, frame_count: usize) {
    probe.wait_for_frames(read_time(), 50);
    let frames = probe.wait_for_frames(read_time(), frame_count);
    for pair in frames.windows(2) {
        let step = compute_audio_step(pair[0].rtp_timestamp, pair[1].rtp_timestamp);
        assert_consecutive_audio(pair[0].last_arrival_time..pair[1].last_arrival_time, step);
    }
}

/// Returns the presentation times in seconds of the decoded frames of the only recording.
pub fn decode_recording(network: &TestNetwork, stream: &str) -> Vec<f64> {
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
fn recording_has_the_audio_that_fades_cost_the_live_output() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let sender = network.start_station(0, "--audio-input generated");
    let options = format!("--record recordings --rtp-output {}", network.rtp_output);
    let mut recorder = network.start_station(1, &options);
    let probe = network.start_probe(sender.acquire_floor().slot, MediaKind::Audio);
    probe.wait_for_frames(read_time(), 150);
    for _ in 0..2 {
        network.bus.cut(1, Link::Down, Duration::from_millis(200));
        let frames = probe.wait_for_frames(read_time(), 200);
        assert!(frames.iter().any(|frame| frame.follows_gap));
    }
    assert!(recorder.process.terminate(TIMEOUT).unwrap().success());
    let times = decode_recording(&network, "a");
    let gaps = times.windows(2).filter(|pair| pair[1] - pair[0] > 0.015);
    assert_eq!(Vec::from_iter(gaps), [[0.0; 2]; 0]);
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
    let status: Value = recorder.client.get_json("/api/status").unwrap();
    let dropped_frame_count = status["recording"]["dropped_frame_count"].as_f64().unwrap();
    assert!(dropped_frame_count > 0.0);
    assert!(read_metric(&recorder, "recording_dropped_frames_total") >= dropped_frame_count);
    assert!(recorder.process.terminate(TIMEOUT).unwrap().success());
}

#[test]
fn slow_disk_loses_no_frame_and_does_not_disturb_the_live_output() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let sender = network.start_station(0, "--audio-input generated");
    let mut recorder = start_with_shim(&mut network, include_str!("slow_disk_shim.c"));
    let start_time = read_time();
    let probe = network.start_probe(sender.acquire_floor().slot, MediaKind::Audio);

    wait_until("a synchronization blocks the recorder", TIMEOUT, || {
        (read_metric(&recorder, "recording_backlog_seconds") > 2.0).then_some(())
    });
    assert_continuous_audio(&probe, 500);
    let live_frame_count = probe.get_frames_since(start_time).len();
    assert!(recorder.process.terminate(TIMEOUT).unwrap().success());
    let times = decode_recording(&network, "a");
    assert!(times.len() >= live_frame_count);
    assert!(times.windows(2).all(|pair| pair[1] - pair[0] < 0.1));
}

#[test]
fn deleted_recording_is_reported_and_is_made_again() {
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

#[test]
fn deleted_directory_is_reported_and_created_again() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let sender = network.start_station(0, "--audio-input generated");
    let recorder = network.start_station(1, "--record recordings");
    sender.acquire_floor();
    wait_for_recording(&network);
    wait_until("the directory is deleted", TIMEOUT, || {
        fs::remove_dir_all(network.get_path("recordings")).ok()
    });

    let problem = recorder.wait_for_problem(ProblemKind::Recording);
    assert!(problem.contains("deleted"), "{problem}");
    let summary = lectern_record::read_summary(&wait_for_recording(&network)).unwrap();
    assert!(summary.missing_base_ms > 1000, "{summary:?}");
}

#[test]
fn static_screen_without_audio_is_recorded_until_sigkill() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let sender = network.start_station(0, "--screen-input generated");
    let mut recorder = network.start_station(1, "--record recordings");
    let settings = json!({"size": "640x360", "screen": "static"});
    sender.send_command("PUT", "/api/screen", settings);
    sender.acquire_floor();
    wait_until("the screen is received", TIMEOUT, || {
        let slots = recorder.get_state().link.slots;
        slots.iter().find_map(|slot| slot.screen_age_ms)
    });
    let start_time = read_time();
    sleep(Duration::from_secs(8));
    recorder.process.send_signal(Signal::SIGKILL);
    let duration_s = (read_time() - start_time).as_secs_f64();
    recorder.process.wait_for_exit(TIMEOUT);

    let times = decode_recording(&network, "v");
    assert!(times[times.len() - 1] >= duration_s - 2.0, "{times:?}");
    assert!(times.windows(2).all(|pair| pair[1] - pair[0] < 1.2));
}

#[test]
fn stalled_disk_is_reported_before_a_frame_is_dropped() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let sender = network.start_station(0, "--audio-input generated");
    let recorder = start_with_shim(&mut network, DISK_FAULT_SHIM);
    sender.acquire_floor();
    wait_for_recording(&network);
    fs::write(network.get_path("stalled"), "").unwrap();

    let get_backlog_s = || read_metric(&recorder, "recording_backlog_seconds");
    wait_until("the backlog grows", TIMEOUT, || {
        (get_backlog_s() > 4.0).then_some(())
    });
    let problem = recorder.find_problem(ProblemKind::Recording);
    assert_eq!(problem.unwrap(), "the disk is too slow for the recording");
    fs::remove_file(network.get_path("stalled")).unwrap();
    wait_until("the backlog is written", TIMEOUT, || {
        (get_backlog_s() < 1.0).then_some(())
    });
    assert_eq!(
        read_metric(&recorder, "recording_dropped_frames_total"),
        0.0
    );
}

/// Starts a station while the shim's `fault_file` exists, and removes that file during a turn.
fn assert_start_with_disk_fault(fault_file: &str, error_number: i32, expected_text: &str) {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let fault_path = network.get_path(fault_file);
    fs::write(&fault_path, error_number.to_string()).unwrap();
    let sender = network.start_station(0, "--audio-input generated");
    let mut recorder = start_with_shim(&mut network, DISK_FAULT_SHIM);
    let problem = recorder.wait_for_problem(ProblemKind::Recording);
    assert!(problem.contains(expected_text), "{problem}");
    let probe = network.start_probe(sender.acquire_floor().slot, MediaKind::Audio);
    probe.wait_for_frames(read_time(), 200);

    fs::remove_file(fault_path).unwrap();
    wait_for_recording(&network);
    assert!(recorder.process.terminate(TIMEOUT).unwrap().success());
    assert!(!decode_recording(&network, "a").is_empty());
}

#[test]
fn station_starts_with_a_read_only_disk_and_records_once_it_is_writable() {
    assert_start_with_disk_fault("errno", libc::EROFS, "Read-only file system");
}

#[test]
fn station_starts_with_a_full_disk_and_records_once_it_has_space() {
    assert_start_with_disk_fault("errno", libc::ENOSPC, "No space left");
}

#[test]
fn station_starts_with_a_stalled_disk_and_records_once_it_responds() {
    assert_start_with_disk_fault("stalled", 0, "too slow");
}

#[test]
fn recording_has_the_end_of_a_turn_at_every_playout_delay_and_at_the_speaker() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let mut sender = network.start_station(0, "--audio-input generated --record own");
    let options = format!("--record recordings --rtp-output {}", network.rtp_output);
    let mut listener = network.start_station(1, &format!("{options} --playout-delay-ms 1000"));
    let mut stopped = network.start_station(2, "--record stopped --playout-delay-ms 1000");
    let start_time = read_time();
    let grant = sender.acquire_floor();
    let probe = network.start_probe(grant.slot, MediaKind::Audio);
    probe.wait_for_frames(start_time, 100);
    sender.send_command("DELETE", "/api/floor", json!({}));
    for station in [&listener, &stopped] {
        wait_until("the release is heard", TIMEOUT, || {
            station.find_grant("station-0").is_none().then_some(())
        });
    }
    assert!(stopped.process.terminate(TIMEOUT).unwrap().success());
    // The playout buffer empties within the playout delay.
    sleep(Duration::from_millis(1500));
    for station in [&mut sender, &mut listener] {
        assert!(station.process.terminate(TIMEOUT).unwrap().success());
    }
    let played_count = probe.get_frames_since(start_time).len();
    for name in ["recordings", "own", "stopped"] {
        let recorded_count = count_audio_frames(&network, name);
        assert!(
            recorded_count >= played_count,
            "{name}: {recorded_count} of {played_count}"
        );
    }
}

pub fn read_recordings(network: &TestNetwork, directory_name: &str) -> Vec<FileContents> {
    let paths = list_files(network, directory_name).into_iter();
    let files = paths.map(|path| fs::File::open(path).unwrap());
    Vec::from_iter(files.map(|file| lectern_record::read_contents(file).unwrap()))
}

fn count_frames(network: &TestNetwork, directory_name: &str, kind: MediaKind) -> usize {
    let recordings = read_recordings(network, directory_name).into_iter();
    (recordings.map(|contents| contents.frames[kind as usize].len())).sum()
}

fn count_audio_frames(network: &TestNetwork, directory_name: &str) -> usize {
    count_frames(network, directory_name, MediaKind::Audio)
}

#[test]
fn recording_has_every_played_frame_through_a_hand_over_and_the_speakers_sigterm() {
    assert_hand_over_is_recorded(700);
}

#[test]
fn recording_has_every_frame_through_a_hand_over_at_the_shortest_playout_delay() {
    assert_hand_over_is_recorded(*PLAYOUT_DELAYS_MS.start());
}

/// A successor with `playout_delay_ms` records a lecturer, and its own turn.
fn assert_hand_over_is_recorded(playout_delay_ms: u64) {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let clip = encode_clip(&network, "testsrc2=s=320x240:r=30:d=1", "-g 10 -bf 0");
    let input = network.allocate_address();
    let options = format!("--audio-input generated --video-input rtp://{input}");
    let mut lecturer = network.start_station(0, &options);
    let _source = RtpSource::start(input, 1, clip.into_iter().cycle());
    let mut options = format!(
        "--audio-input generated --playout-delay-ms {playout_delay_ms} --record recordings"
    );
    // Below the channel's delay a station plays no sound, so another one tells what was on air.
    let _listener = (playout_delay_ms < 400).then(|| network.start_receiver(2));
    if playout_delay_ms >= 400 {
        options += &format!(" --rtp-output {}", network.rtp_output);
    }
    let mut successor = network.start_station(1, &options);
    let (start_time, kinds) = (read_time(), [MediaKind::Audio, MediaKind::Video]);
    let probes = kinds.map(|kind| Slot::ALL.map(|slot| network.start_probe(slot, kind)));
    let slot = lecturer.acquire_floor().slot;
    lecturer.send_command("POST", "/api/presenter", json!({}));
    let next_slot = successor.acquire_floor().slot;
    wait_until("the lecturer presents", TIMEOUT, || {
        (lecturer.find_grant("station-1")).and(lecturer.get_state().presenter)
    });
    let body = json!({"to_slot": next_slot.index()});
    lecturer.send_command("DELETE", "/api/presenter", body);
    probes[1][slot.index()].wait_for_frames(start_time, 30);
    assert!(lecturer.process.terminate(TIMEOUT).unwrap().success());
    probes[0][next_slot.index()].wait_for_frames(read_time(), 100);
    assert!(successor.process.terminate(TIMEOUT).unwrap().success());
    for (kind, probes) in kinds.into_iter().zip(probes) {
        let counts = probes.map(|probe| probe.get_frames_since(start_time).len());
        let recorded_count = count_frames(&network, "recordings", kind);
        assert!(
            recorded_count >= counts.iter().sum(),
            "{kind:?}: {recorded_count} of {counts:?}"
        );
    }
}

#[test]
fn signal_costs_no_more_at_the_longest_playout_delay() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let sender = network.start_station(0, "--audio-input generated");
    let mut killed = network.start_station(1, "--record killed --playout-delay-ms 1000");
    let mut stopped = network.start_station(2, "--record stopped --playout-delay-ms 1000");
    let _listener = network.start_receiver(3);
    let probe = network.start_probe(sender.acquire_floor().slot, MediaKind::Audio);
    let received_count = probe.wait_for_frames(read_time(), 400).len();
    killed.process.send_signal(Signal::SIGKILL);
    assert!(stopped.process.terminate(TIMEOUT).unwrap().success());
    assert!(count_audio_frames(&network, "stopped") >= received_count);
    assert!(count_audio_frames(&network, "killed") + 200 >= received_count);
}

#[test]
fn stalled_disk_does_not_block_the_exit() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let sender = network.start_station(0, "--audio-input generated");
    let mut recorder = start_with_shim(&mut network, DISK_FAULT_SHIM);
    sender.acquire_floor();
    wait_for_recording(&network);
    fs::write(network.get_path("stalled"), "").unwrap();
    assert_eq!(recorder.process.terminate(TIMEOUT).unwrap().code(), Some(2));
    assert!(recorder.read_log().contains("are not recorded"));
}

#[test]
fn frames_wait_in_memory_for_a_directory_that_fails() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let sender = network.start_station(0, "--audio-input generated");
    let mut recorder = network.start_station(1, "--record recordings");
    let played_count = speak_to_failed_directory(&network, &sender, &recorder);
    fs::remove_file(network.get_path("recordings")).unwrap();
    wait_for_recording(&network);
    assert!(recorder.process.terminate(TIMEOUT).unwrap().success());
    assert!(count_audio_frames(&network, "recordings") >= played_count);
}

/// Replaces the recording directory by a file, and returns the audio frames played after 5 s.
fn speak_to_failed_directory(
    network: &TestNetwork,
    sender: &TestStation,
    recorder: &TestStation,
) -> usize {
    fs::remove_dir_all(network.get_path("recordings")).unwrap();
    fs::write(network.get_path("recordings"), "not a directory").unwrap();
    sender.acquire_floor();
    wait_until("5 s of sound wait for the disk", TIMEOUT, || {
        (read_metric(recorder, "recording_backlog_seconds") > 5.0)
            .then(|| recorder.get_state().audio_loss.played_frame_count as usize)
    })
}

/// Starts station 1 with `options`, and stops it once it has stored the rescued frames.
fn store_rescued_frames(network: &mut TestNetwork, options: &str) {
    let mut recorder = network.start_station(1, options);
    recorder.wait_for_log("did not take at an exit");
    assert!(recorder.process.terminate(TIMEOUT).unwrap().success());
}

#[test]
fn frames_of_a_disk_that_failed_before_the_exit_reach_it_at_the_next_start() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let sender = network.start_station(0, "--audio-input generated");
    let options = "--record recordings --state-directory state";
    let mut recorder = network.start_station(1, options);
    let played_count = speak_to_failed_directory(&network, &sender, &recorder);
    assert_eq!(recorder.process.terminate(TIMEOUT).unwrap().code(), Some(2));
    drop(sender);
    fs::remove_file(network.get_path("recordings")).unwrap();
    store_rescued_frames(&mut network, options);
    assert!(count_audio_frames(&network, "recordings") >= played_count);
}

#[test]
fn frames_that_a_full_disk_refused_before_the_exit_reach_it_at_the_next_start() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let sender = network.start_station(0, "--audio-input generated");
    let options = "--record recordings --state-directory state";
    let (mut command, console) = network.create_station_command(1, options);
    // Only the positioned writes fail, which the state directory does not use.
    command.env(
        "LD_PRELOAD",
        network.build_shim(&DISK_FAULT_SHIM.replace("has_fault() ? -1 : mkdirat", "mkdirat")),
    );
    let mut recorder = TestStation::start(command, console, &network.get_path("1.log"));
    sender.acquire_floor();
    wait_for_recording(&network);
    fs::write(network.get_path("errno"), libc::ENOSPC.to_string()).unwrap();
    let played_count = wait_until("the disk has refused 5 s of sound", TIMEOUT, || {
        (read_metric(&recorder, "recording_dropped_frames_total") > 500.0)
            .then(|| recorder.get_state().audio_loss.played_frame_count)
    });
    recorder.process.terminate(TIMEOUT).unwrap();
    drop(sender);
    store_rescued_frames(&mut network, options);
    assert!(count_audio_frames(&network, "recordings") >= played_count as usize);
}

#[test]
fn frames_that_a_stalled_disk_refused_at_the_exit_reach_it_at_the_next_start() {
    assert_backlog_outlasts_exit("state");
}

#[test]
#[should_panic(expected = "the frames that waited are lost")]
fn known_issue_exit_loses_the_frames_that_no_disk_took() {
    assert_backlog_outlasts_exit("disk/state");
}

/// Stops a recorder while `disk` is stalled, and starts it again.
fn assert_backlog_outlasts_exit(state_directory: &str) {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let sender = network.start_station(0, "--audio-input generated --screen-input generated");
    let settings = json!({"size": "640x360", "screen": "static"});
    sender.send_command("PUT", "/api/screen", settings);
    let options = &format!("--record disk/recordings --state-directory {state_directory}");
    let (mut command, console) = network.create_station_command(1, options);
    let shim = network.build_shim(include_str!("stalled_directory_shim.c"));
    command.env("LD_PRELOAD", shim);
    let mut recorder = TestStation::start(command, console, &network.get_path("1.log"));
    sender.acquire_floor();
    recorder.wait_for_log("started a recording");
    fs::write(network.get_path("stalled"), "").unwrap();
    let played_count = wait_until("frames wait for the disk", TIMEOUT, || {
        (read_metric(&recorder, "recording_backlog_seconds") > 4.0)
            .then(|| recorder.get_state().audio_loss.played_frame_count)
    });
    assert_eq!(
        recorder.process.terminate(2 * TIMEOUT).unwrap().code(),
        Some(2)
    );
    drop(sender);
    assert!(
        !recorder.read_log().contains("are not recorded"),
        "the frames that waited are lost"
    );

    fs::remove_file(network.get_path("stalled")).unwrap();
    store_rescued_frames(&mut network, options);
    assert!(count_audio_frames(&network, "disk/recordings") >= played_count as usize);
    let [contents] = &read_recordings(&network, "disk/recordings")[..] else {
        panic!("expected one file")
    };
    assert!(!contents.frames[MediaKind::Screen as usize].is_empty());
}

#[test]
fn rescued_recording_is_moved_from_a_state_disk_that_is_late() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let options = "--record recordings --state-directory state";
    let mut recorder = network.start_station(1, options);
    recorder.send_command("PUT", "/api/description", json!({"text": "stored"}));
    assert!(recorder.process.terminate(TIMEOUT).unwrap().success());
    let entries = network.get_path("state").read_dir().unwrap();
    let mut paths = entries.map(|entry| entry.unwrap().path());
    let directory = (paths.find(|path| path.is_dir()).unwrap()).join("rescued-recordings");
    fs::create_dir(&directory).unwrap();
    let file = fs::File::create(directory.join("a.mkv")).unwrap();
    file.set_modified(std::time::UNIX_EPOCH).unwrap();
    let [state, disk, mount_point] = ["state", "disk", "srv"].map(|name| network.get_path(name));
    fs::rename(&state, disk).unwrap();
    fs::create_dir(mount_point).unwrap();
    std::os::unix::fs::symlink("srv", state).unwrap();

    let recorder = network.start_station(1, options);
    run_to_success(&mut network.create_command("ln -s disk link"));
    fs::rename(network.get_path("link"), network.get_path("state")).unwrap();
    recorder.wait_for_log("copied");
    assert!(network.get_path("recordings/a.mkv").exists());
}

#[test]
fn release_after_the_input_has_stopped_is_no_outage() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let clip = encode_clip(&network, "testsrc2=s=320x240:r=30:d=1", "-g 10 -bf 0");
    let input = network.allocate_address();
    let sender = network.start_station(0, &format!("--video-input rtp://{input}"));
    let mut recorder = network.start_station(1, "--record recordings");
    sender.acquire_floor();
    let source = RtpSource::start(input, 1, clip.into_iter().cycle());
    wait_for_recording(&network);
    drop(source);
    sleep(Duration::from_millis(2500));
    sender.send_command("DELETE", "/api/floor", json!({}));
    wait_until("the release is heard", TIMEOUT, || {
        recorder.find_grant("station-0").is_none().then_some(())
    });
    assert!(recorder.process.terminate(TIMEOUT).unwrap().success());
    let summary = lectern_record::read_summary(&wait_for_recording(&network)).unwrap();
    assert_eq!((summary.is_cut_off, summary.outages_ms), (false, vec![]));
}
