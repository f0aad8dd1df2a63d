//! Wall-clock steps while a station is paused with datagrams in its sockets.

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, UNIX_EPOCH};

use lectern_trace::scenario::Profile;
use lectern_types::MediaKind;

use crate::faults::{check_continuous_playout, check_playout, start_timestamped_audio};
use crate::media::{RtpSource, encode_clip, read_time};
use crate::network::{JOIN_LIMIT, TestNetwork, TestStation};
use crate::support::Signal;

const SENDER: usize = 0;
const RECEIVER: usize = 1;
const STEP_INTERVAL: Duration = Duration::from_millis(700);
/// A receiver needs only new packets. A corrupt clock mapping takes 3 s from the step to recover.
const RECOVERY_LIMITS: [Duration; 2] = [JOIN_LIMIT, Duration::from_millis(1500)];

/// The wall clock of the stations that run with `clock_steps_shim.c`.
struct SteppedClock {
    shim_path: PathBuf,
    step_path: PathBuf,
    step_file: File,
}

impl SteppedClock {
    fn new(network: &TestNetwork) -> Self {
        let step_path = network.get_path("steps");
        Self {
            shim_path: network.build_shim(include_str!("clock_steps_shim.c")),
            step_file: File::create(&step_path).unwrap(),
            step_path,
        }
    }

    fn attach_to(&self, command: &mut Command) {
        command.env("LD_PRELOAD", &self.shim_path);
        command.env("CLOCK_STEP_FILE", &self.step_path);
    }

    fn apply_step(&mut self, step_ms: i64) {
        let wall_time = UNIX_EPOCH.elapsed().unwrap().as_micros() as i64;
        let entry = [wall_time, 1000 * step_ms].map(i64::to_ne_bytes).concat();
        self.step_file.write_all(&entry).unwrap();
    }
}

/// Pauses station `paused_index` once for each list of steps, and checks the audio that follows.
fn check_steps_in_pauses(paused_index: usize, pauses: &[&[i64]]) {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let mut clock = SteppedClock::new(&network);
    let clip = encode_clip(
        &network,
        "testsrc2=s=1280x720:r=30:d=1",
        "-bf 0 -b:v 1500k -maxrate 1500k -bufsize 750k",
    );
    let (audio_input, video_input) = (network.allocate_address(), network.allocate_address());
    let options = [
        format!("--audio-input rtp://{audio_input} --video-input rtp://{video_input}"),
        format!("--rtp-output {}", network.rtp_output),
    ];
    let mut stations = [SENDER, RECEIVER].map(|index| {
        let (mut command, console) = network.create_station_command(index, &options[index]);
        if index == paused_index {
            clock.attach_to(&mut command);
        }
        TestStation::start(command, console, &network.get_path(&format!("{index}.log")))
    });
    let grant = stations[SENDER].acquire_floor();
    let probe = network.start_probe(grant.slot, MediaKind::Audio);
    let _audio_source = start_timestamped_audio(audio_input);
    let _video_source = RtpSource::start(video_input, 1, clip.into_iter().cycle());
    probe.wait_for_frames(read_time(), 150);

    let station = &mut stations[paused_index];
    for steps_ms in pauses {
        station.process.send_signal(Signal::SIGSTOP);
        for step_ms in *steps_ms {
            sleep(STEP_INTERVAL);
            clock.apply_step(*step_ms);
        }
        sleep(STEP_INTERVAL / 2);
        let resume_time = read_time();
        station.process.send_signal(Signal::SIGCONT);
        // The first frame may be one whose hand-over the signal interrupted.
        let frames = &probe.wait_for_frames(resume_time, 200)[1..];
        let recovery_time = frames[0].last_arrival_time - resume_time;
        assert!(
            recovery_time <= RECOVERY_LIMITS[paused_index],
            "{recovery_time:?} after {steps_ms:?}"
        );
        // Gaps are allowed: only some frames from the end of the pause have a copy that is in time,
        // and a sender whose lease expires just after the pause waits for its echo.
        check_playout(frames);
        assert_eq!(station.find_grant("station-0"), Some(grant));
        assert!(!station.read_log().contains("refused"));
    }
}

#[test]
fn steps_in_a_pause_of_the_sender_play_no_late_audio() {
    check_steps_in_pauses(SENDER, &[&[200], &[-500], &[500, -500], &[-500, 500]]);
}

#[test]
fn steps_in_a_pause_of_the_sender_do_not_get_its_video_refused() {
    check_steps_in_pauses(SENDER, &[&[10_000; 5]]);
}

#[test]
fn steps_in_a_pause_of_the_receiver_do_not_delay_its_recovery() {
    check_steps_in_pauses(
        RECEIVER,
        &[&[-500, 900], &[-10_000, 1000], &[-500, 500], &[500, -500]],
    );
}

/// Asserts that three steps lose no audio. Each entry of `pauses` is the index of a station that is
/// paused around that step, and the milliseconds of its pause.
fn check_steps_without_loss(pauses: [Option<(usize, u64)>; 3], skips_sockets: bool) {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let mut clock = SteppedClock::new(&network);
    let input = network.allocate_address();
    let options = [
        format!("--audio-input rtp://{input}"),
        format!("--rtp-output {}", network.rtp_output),
    ];
    let mut stations = [0, 1].map(|index| {
        let (mut command, console) = network.create_station_command(index, &options[index]);
        clock.attach_to(&mut command);
        command.envs(skips_sockets.then_some(("CLOCK_STEP_SKIPS_SOCKETS", "1")));
        TestStation::start(command, console, &network.get_path(&format!("{index}.log")))
    });
    let grant = stations[0].acquire_floor();
    let probe = network.start_probe(grant.slot, MediaKind::Audio);
    let _source = start_timestamped_audio(input);
    probe.wait_for_frames(read_time(), 100);

    let start_time = read_time();
    for (step_ms, pause) in [10_000, -10_000, -10_000].into_iter().zip(pauses) {
        if let Some((index, pause_ms)) = pause {
            stations[index].process.send_signal(Signal::SIGSTOP);
            sleep(Duration::from_millis(pause_ms));
        }
        clock.apply_step(step_ms);
        if let Some((index, _)) = pause {
            stations[index].process.send_signal(Signal::SIGCONT);
        }
        sleep(Duration::from_millis(1500));
    }
    let frames = probe.wait_for_frames(start_time, 450);
    check_continuous_playout(&frames);
    for station in &stations {
        assert_eq!(station.find_grant("station-0"), Some(grant));
    }
}

#[test]
fn wall_clock_steps_interrupt_neither_audio_nor_the_grant() {
    check_steps_without_loss([None; 3], true);
}

#[test]
fn steps_in_short_pauses_lose_no_audio() {
    check_steps_without_loss(
        [(SENDER, 50), (SENDER, 20), (RECEIVER, 10)].map(Some),
        false,
    );
}

#[test]
fn steps_in_pauses_of_most_of_the_playout_margin_lose_no_audio() {
    check_steps_without_loss([Some((SENDER, 80)); 3], false);
}

#[test]
fn audio_returns_in_time_after_a_suspension_of_the_speakers_host() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let input = network.allocate_address();
    let options = format!("--audio-input rtp://{input}");
    let (mut command, console) = network.create_station_command(SENDER, &options);
    let shim_path = network.build_shim(include_str!("suspension_shim.c"));
    command.env("LD_PRELOAD", shim_path);
    let mut sender = TestStation::start(command, console, &network.get_path("0.log"));
    let _receiver = network.start_receiver(RECEIVER);
    let probe = network.start_probe(sender.acquire_floor().slot, MediaKind::Audio);
    let _source = start_timestamped_audio(input);
    probe.wait_for_frames(read_time(), 100);

    sender.process.send_signal(Signal::SIGSTOP);
    sleep(Duration::from_secs(2));
    File::create(network.get_path("suspended")).unwrap();
    let resume_time = read_time();
    sender.process.send_signal(Signal::SIGCONT);
    let frames = probe.wait_for_frames(resume_time, 10);
    let recovery_time = frames[0].last_arrival_time - resume_time;
    assert!(recovery_time <= JOIN_LIMIT, "{recovery_time:?}");
    check_playout(&frames);
}
