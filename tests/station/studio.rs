//! Inputs that ffmpeg decodes and the station encodes.

mod integrity;

use std::time::Duration;

use lectern_codec::{PictureSize, VideoDecoder};
use lectern_rtp::RtpFrame;
use lectern_station::ProblemKind;
use lectern_trace::scenario::Profile;
use lectern_types::MediaKind;
use nix::sys::signal::kill;
use nix::unistd::Pid;
use serde_json::json;

use crate::media::{RtpProbe, read_time};
use crate::network::{TIMEOUT, TestNetwork, TestStation, run_to_success};
use crate::support::{Signal, spawn_process, wait_until};

pub fn measure_amplitude(samples: &[f32; 480], frequency: f32) -> f32 {
    let step = frequency * std::f32::consts::TAU / 48_000.0;
    let [sine, cosine] = [f32::sin, f32::cos].map(|wave| {
        let products = samples.iter().zip(0_u16..);
        products
            .map(|(sample, index)| sample * wave(step * f32::from(index)))
            .sum::<f32>()
    });
    sine.hypot(cosine) / 240.0
}

/// Returns the amplitude of each frequency in the newest 20 frames of `probe`, by its strongest frame.
fn measure_tones<const COUNT: usize>(probe: &RtpProbe, frequencies: [f32; COUNT]) -> [f32; COUNT] {
    let mut decoder = opus_rs::OpusDecoder::new(48_000, 1).unwrap();
    let mut amplitudes = [0.0; COUNT];
    for frame in probe.wait_for_frames(read_time(), 20) {
        let mut samples = [0.0; 480];
        decoder.decode(&frame.data, 480, &mut samples).unwrap();
        for (amplitude, frequency) in amplitudes.iter_mut().zip(frequencies) {
            *amplitude = measure_amplitude(&samples, frequency).max(*amplitude);
        }
    }
    amplitudes
}

fn wait_for_tones<const COUNT: usize>(probe: &RtpProbe, tones: [(f32, bool); COUNT]) {
    wait_until(&format!("the tones are {tones:?}"), TIMEOUT, || {
        let amplitudes = measure_tones(probe, tones.map(|tone| tone.0));
        let are_audible = amplitudes.map(|amplitude| (0.08..0.2).contains(&amplitude));
        (are_audible == tones.map(|tone| tone.1)).then_some(())
    });
}

fn decode_size(frames: &[RtpFrame]) -> Option<PictureSize> {
    let mut decoder = VideoDecoder::new().unwrap();
    let pictures = frames
        .iter()
        .filter_map(|frame| decoder.decode(&frame.data).ok());
    pictures.last().map(|picture| picture.get_size())
}

/// The frames that must have a keyframe: 3.5 s of a camera at 30 a second, and 4 s of a clip at 25.
const CAMERA_KEYFRAME_WINDOW: usize = 106;
const CLIP_KEYFRAME_WINDOW: usize = 101;

fn list_children(station: &TestStation) -> Vec<Pid> {
    let tasks = std::fs::read_dir(format!("/proc/{}/task", station.process.id())).unwrap();
    let lists = tasks
        .flatten()
        .flat_map(|task| std::fs::read_to_string(task.path().join("children")));
    let ids = lists.collect::<String>();
    ids.split_whitespace()
        .map(|id| Pid::from_raw(id.parse().unwrap()))
        .collect()
}

#[test]
fn one_stream_feeds_two_inputs_and_its_decoders_are_restarted_and_never_orphaned() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let address = network.allocate_address();
    let url = format!("udp://{address}");
    let mut sender = network.start_station(0, &format!("--audio-input {url} --video-input {url}"));
    let _receiver = network.start_receiver(1);
    let slot = sender.acquire_floor().slot;
    let [audio, video] =
        [MediaKind::Audio, MediaKind::Video].map(|kind| network.start_probe(slot, kind));
    assert!(
        sender
            .wait_for_problem(ProblemKind::VideoInput)
            .contains("no picture is arriving")
    );

    let table_with_wrong_crc = [&[0x47, 0x40, 0, 0x10, 0, 0, 0xb0, 13][..], &[0; 180]].concat();
    let socket = std::net::UdpSocket::bind((address.ip(), 0)).unwrap();
    socket.send_to(&table_with_wrong_crc, address).unwrap();
    let _encoder = spawn_process(&mut network.create_command(&format!(
        "ffmpeg -v error -re -f lavfi -i testsrc2=s=320x240:r=60 -re -f lavfi -i sine=1000 \
         -c:v mpeg2video -c:a mp2 -f mpegts {url}"
    )));
    for (signal, expected) in [
        (Signal::SIGKILL, "SIGKILL"),
        (Signal::SIGSTOP, "stopped decoding"),
    ] {
        wait_for_tones(&audio, [(1000.0, true)]);
        let frames = video.wait_for_frames(read_time(), CAMERA_KEYFRAME_WINDOW);
        assert_eq!(decode_size(&frames), Some(PictureSize::new(320, 240)));
        assert!(
            frames[60]
                .rtp_timestamp
                .wrapping_sub(frames[0].rtp_timestamp)
                > 160_000
        );
        let children = list_children(&sender);
        assert_eq!(children.len(), 4, "each track has a decoder and a spare");
        children
            .iter()
            .for_each(|&child| kill(child, signal).unwrap());
        sender.wait_for_log(expected);
        wait_until("both decoders are replaced", TIMEOUT, || {
            list_children(&sender)
                .into_iter()
                .filter(|id| !children.contains(id))
                .nth(1)
        });
    }
    wait_until("the problem ends", TIMEOUT, || {
        sender
            .find_problem(ProblemKind::VideoInput)
            .is_none()
            .then_some(())
    });

    let log = sender.read_log();
    assert!(!log.contains("crc") && !log.contains("PES"));

    let status_path = format!("/proc/{}/status", list_children(&sender)[0]);
    sender.process.send_signal(Signal::SIGKILL);
    wait_until("the decoder ends", Duration::from_secs(2), || {
        let status = std::fs::read_to_string(&status_path);
        status.map_or(Some(0), |status| status.find("zombie"))
    });
}

#[test]
fn a_speaker_talks_over_a_clip() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    run_to_success(&mut network.create_command(
        "ffmpeg -f lavfi -i testsrc2=s=480x360:r=25 -f lavfi -i sine=1000 -t 20 -preset ultrafast clip.mp4",
    ));
    let url = format!("rtp://{}", network.allocate_address());
    let sender = network.start_station(0, &format!("--screen-input clip.mp4 --audio-input {url}"));
    let _receiver = network.start_receiver(1);
    assert_eq!(list_children(&sender), []);
    let slot = sender.acquire_floor().slot;
    let [audio, screen] =
        [MediaKind::Audio, MediaKind::Screen].map(|kind| network.start_probe(slot, kind));
    wait_for_tones(&audio, [(1000.0, true), (3000.0, false)]);

    let _microphone = spawn_process(&mut network.create_command(&format!(
        "ffmpeg -v error -re -f lavfi -i sine=3000:r=48000:samples_per_frame=480 -c:a libopus \
         -frame_duration 10 -sdp_file voice.sdp -f rtp {url}"
    )));
    wait_for_tones(&audio, [(1000.0, true), (3000.0, true)]);
    let frames = wait_until("the clip has 24 frames/s", TIMEOUT, || {
        let frames = screen.wait_for_frames(read_time(), CLIP_KEYFRAME_WINDOW);
        let ticks = frames[48]
            .rtp_timestamp
            .wrapping_sub(frames[0].rtp_timestamp);
        (ticks <= 2 * 90_000).then_some(frames)
    });
    assert_eq!(decode_size(&frames), Some(PictureSize::new(480, 360)));

    sender.send_command("PUT", "/api/screen", json!({"screen": "off"}));
    wait_for_tones(&audio, [(1000.0, false), (3000.0, true)]);
    assert_eq!(list_children(&sender), []);
    sender.send_command("PUT", "/api/screen", json!({"screen": "./clip.mp4"}));
    wait_for_tones(&audio, [(1000.0, true), (3000.0, true)]);
}

#[test]
fn a_clip_is_heard_without_the_microphone_and_restarts_with_rising_timestamps() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    run_to_success(&mut network.create_command(
        "ffmpeg -f lavfi -i testsrc2=s=160x96 -f lavfi -i sine=1000 -t 20 -preset ultrafast clip.mp4",
    ));
    let url = format!("udp://{}", network.allocate_address());
    let sender = network.start_station(0, &format!("--screen-input clip.mp4 --audio-input {url}"));
    let _microphone = spawn_process(&mut network.create_command(&format!(
        "ffmpeg -v error -re -f lavfi -i sine=3000 -f mpegts {url}"
    )));
    let _receiver = network.start_receiver(1);
    let slot = sender.acquire_floor().slot;
    let probes = [MediaKind::Audio, MediaKind::Screen].map(|kind| network.start_probe(slot, kind));
    wait_for_tones(&probes[0], [(1000.0, true), (3000.0, true)]);

    let start_time = read_time();
    sender.send_command("POST", "/api/floor", json!({"media": ["screen"]}));
    for _ in 0..4 {
        sender.send_command("PUT", "/api/screen", json!({"screen": "./clip.mp4"}));
        std::thread::sleep(Duration::from_millis(600));
    }
    wait_for_tones(&probes[0], [(1000.0, true), (3000.0, false)]);
    for probe in probes {
        probe.wait_for_frames(read_time(), 10);
        for pair in probe.get_frames_since(start_time).windows(2) {
            let step_ticks = pair[1].rtp_timestamp.wrapping_sub(pair[0].rtp_timestamp) as i32;
            assert!(step_ticks > 0, "{step_ticks}");
        }
    }
}

#[test]
fn a_clip_continues_where_its_decoders_were_killed() {
    kill_clip_decoders("clip.mp4");
}

#[test]
fn a_transport_stream_clip_continues_where_its_decoders_were_killed() {
    kill_clip_decoders("clip.ts");
}

fn kill_clip_decoders(file_name: &str) {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    run_to_success(&mut network.create_command(&format!(
        "ffmpeg -f lavfi -i color=s=160x96,geq=30+10*T:128:128 \
         -f lavfi -i aevalsrc='sin(2*PI*t*if(lt(t,6),1000,3000))/8' -t 20 \
         -c:v libx264 -preset ultrafast -c:a aac {file_name}",
    )));
    let sender = network.start_station(0, &format!("--codec h264 --screen-input {file_name}"));
    let _receiver = network.start_receiver(1);
    let slot = sender.acquire_floor().slot;
    let [audio, screen] =
        [MediaKind::Audio, MediaKind::Screen].map(|kind| network.start_probe(slot, kind));
    wait_for_tones(&audio, [(1000.0, true)]);
    std::thread::sleep(Duration::from_secs(2));
    let kill_time = read_time();
    list_children(&sender)
        .into_iter()
        .for_each(|child| kill(child, Signal::SIGKILL).unwrap());
    sender.wait_for_log("SIGKILL");
    wait_for_tones(&audio, [(3000.0, true)]);
    assert!(read_time() - kill_time < Duration::from_secs(5));

    let mut decoder = VideoDecoder::new().unwrap();
    let frames = screen.get_frames_since(Default::default());
    let pictures = frames
        .iter()
        .filter_map(|frame| decoder.decode(&frame.data).ok());
    let levels = Vec::from_iter(pictures.map(|picture| picture.get_planes()[0][0]));
    assert!(
        levels.windows(2).all(|pair| pair[1] + 3 >= pair[0]),
        "{levels:?}"
    );
    assert!((80..105).contains(levels.last().unwrap()), "{levels:?}");
}

/// Starts a server with `module`, and returns the directory that has its socket at `pulse/native`.
fn start_pulse_server(
    network: &TestNetwork,
    module: &str,
) -> (tempfile::TempDir, impl Sized + use<>) {
    // The path of a socket has at most 107 bytes.
    let home = tempfile::tempdir().unwrap();
    let socket_path = home.path().join("pulse/native");
    let mut command = network.create_command(
        "pulseaudio -n --exit-idle-time=-1 --disable-shm --use-pid-file=no --realtime=no --high-priority=no",
    );
    let protocol = format!(
        "module-native-protocol-unix auth-anonymous=1 socket={}",
        socket_path.display()
    );
    command.args(["-L", module, "-L", &protocol]);
    let server =
        spawn_process(command.envs([("HOME", home.path()), ("XDG_RUNTIME_DIR", home.path())]));
    wait_until("the server listens", TIMEOUT, || {
        std::os::unix::net::UnixStream::connect(&socket_path).ok()
    });
    (home, server)
}

#[test]
fn pulse_source_of_another_server_than_the_default_one_is_sent() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let (home, _default_server) = start_pulse_server(&network, "module-sine-source frequency=1000");
    let (directory, _selected_server) = start_pulse_server(
        &network,
        "module-sine-source source_name=microphone frequency=3000",
    );
    let (mut command, console) =
        network.create_station_command(0, "--audio-input pulse:microphone");
    command.envs([("HOME", home.path()), ("XDG_RUNTIME_DIR", home.path())]);
    command.env("PULSE_SERVER", directory.path().join("pulse/native"));
    let _receiver = network.start_receiver(1);
    let sender = TestStation::start(command, console, &network.get_path("station-0.log"));
    let probe = network.start_probe(sender.acquire_floor().slot, MediaKind::Audio);
    wait_until("the microphone is heard", TIMEOUT, || {
        (measure_tones(&probe, [3000.0])[0] > 0.2).then_some(())
    });
}

#[test]
fn unplugged_pulse_source_is_a_problem_and_is_not_replaced_by_another() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let (home, _server) = start_pulse_server(&network, "module-sine-source frequency=1000");
    let variables = [
        (
            "PULSE_SERVER",
            format!("unix:{}/pulse/native", home.path().display()),
        ),
        ("HOME", home.path().display().to_string()),
        ("XDG_RUNTIME_DIR", home.path().display().to_string()),
    ];
    let (mut command, console) =
        network.create_station_command(0, "--audio-input pulse:microphone");
    let _receiver = network.start_receiver(1);
    let run_pactl = |arguments: &str| {
        wait_until(arguments, TIMEOUT, || {
            let mut command = network.create_command(&format!("pactl {arguments}"));
            let output = command.envs(variables.clone()).output().unwrap();
            (output.status.success()).then(|| String::from_utf8(output.stdout).unwrap())
        })
    };
    let plug_in =
        || run_pactl("load-module module-sine-source source_name=microphone frequency=3000");
    let module_index = plug_in();
    command.envs(variables.clone());
    let sender = TestStation::start(command, console, &network.get_path("station-0.log"));
    let probe = network.start_probe(sender.acquire_floor().slot, MediaKind::Audio);
    let wait_for_microphone = || {
        wait_until("the microphone is heard", TIMEOUT, || {
            (measure_tones(&probe, [3000.0])[0] > 0.2).then_some(())
        })
    };
    wait_for_microphone();
    run_pactl(&format!("unload-module {module_index}"));
    sender.wait_for_log("pulse:microphone is not plugged in");
    plug_in();
    wait_until("the problem ends", TIMEOUT, || {
        (sender.find_problem(ProblemKind::AudioInput).is_none()).then_some(())
    });
    wait_for_microphone();
    // The other source has an amplitude of 0.5.
    let mut decoder = opus_rs::OpusDecoder::new(48_000, 1).unwrap();
    for frame in probe.get_frames_since(Default::default()) {
        let mut samples = [0.0; 480];
        decoder.decode(&frame.data, 480, &mut samples).unwrap();
        assert!(measure_amplitude(&samples, 1000.0) < 0.2);
    }
}

#[test]
fn a_display_may_start_late_and_restart_beside_a_looping_sound() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    run_to_success(&mut network.create_command("ffmpeg -f lavfi -i sine=1000 -t 1 tone.wav"));
    let display = format!(":{}", 1000 + std::process::id() % 50_000);
    let sender = network.start_station(
        0,
        &format!("--codec h264 --audio-input tone.wav --video-input x11:{display}"),
    );
    let _receiver = network.start_receiver(1);
    let slot = sender.acquire_floor().slot;
    let [audio, video] =
        [MediaKind::Audio, MediaKind::Video].map(|kind| network.start_probe(slot, kind));
    for (size, depth) in [
        (PictureSize::new(320, 240), 24),
        (PictureSize::new(240, 160), 16),
        (PictureSize::new(160, 96), 24),
    ] {
        sender.wait_for_problem(ProblemKind::VideoInput);
        wait_for_tones(&audio, [(1000.0, true)]);
        let mut server = spawn_process(
            &mut network.create_command(&format!("Xvfb {display} -screen 0 {size}x{depth}")),
        );
        wait_until(&format!("a picture of {size} is output"), TIMEOUT, || {
            decode_size(&video.wait_for_frames(read_time(), 60)).filter(|&actual| actual == size)
        });
        assert_eq!(sender.find_problem(ProblemKind::AudioInput), None);
        server.send_signal(Signal::SIGTERM);
        wait_until("the display ends", TIMEOUT, || server.poll_exit_status());
    }
}

#[test]
fn capture_continues_while_its_display_refuses_new_clients() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let display = format!(":{}", 51_000 + std::process::id() % 5000);
    // One Xauthority entry for any address and display, with a cookie of 16 bytes.
    let entry = b"\xff\xff\0\0\0\0\0\x12MIT-MAGIC-COOKIE-1\0\x100123456789abcdef";
    for name in ["server-authority", "client-authority"] {
        std::fs::write(network.get_path(name), entry).unwrap();
    }
    let mut server = spawn_process(&mut network.create_command(&format!(
        "Xvfb {display} -screen 0 160x96x24 -noreset -auth server-authority"
    )));
    let (mut command, console) =
        network.create_station_command(0, &format!("--codec h264 --video-input x11:{display}"));
    command.env("XAUTHORITY", network.get_path("client-authority"));
    let _receiver = network.start_receiver(1);
    let sender = TestStation::start(command, console, &network.get_path("station-0.log"));
    let probe = network.start_probe(sender.acquire_floor().slot, MediaKind::Video);
    wait_until("the display is captured", TIMEOUT, || {
        let size = decode_size(&probe.wait_for_frames(read_time(), 60));
        (size == Some(PictureSize::new(160, 96))
            && sender.find_problem(ProblemKind::VideoInput).is_none())
        .then_some(())
    });
    std::fs::remove_file(network.get_path("client-authority")).unwrap();
    // These frames span two measurements of the display's size.
    probe.wait_for_frames(read_time(), 120);
    assert_eq!(sender.find_problem(ProblemKind::VideoInput), None);
    server.send_signal(Signal::SIGTERM);
    wait_until("the display ends", TIMEOUT, || server.poll_exit_status());
}

#[test]
fn a_single_image_that_a_deck_cannot_read_is_played_as_a_clip() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    run_to_success(&mut network.create_command(
        "ffmpeg -f lavfi -i color=white:s=160x96 -pix_fmt pal8 -frames:v 1 -update 1 slide.tif",
    ));
    let sender = network.start_station(0, "--screen-input slide.tif");
    let _receiver = network.start_receiver(1);
    let probe = network.start_probe(sender.acquire_floor().slot, MediaKind::Screen);
    let frames = probe.wait_for_frames(read_time(), 1);
    assert_eq!(decode_size(&frames), Some(PictureSize::new(160, 96)));
}

#[test]
fn a_missing_ffmpeg_is_named() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let options = format!("--video-input udp://{}", network.allocate_address());
    let (mut command, _) = network.create_station_command(0, &options);
    let output = command.env("PATH", network.get_path("")).output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(2));
    assert!(
        message.contains("--video-input") && message.contains("apt install ffmpeg"),
        "{message}"
    );
}
