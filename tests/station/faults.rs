//! Faults of the host: pauses, wall-clock steps and a small receive buffer.

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::thread::{self, sleep};
use std::time::Duration;

use lectern_rtp::{Packetizer, RtpFrame};
use lectern_station::ProblemKind;
use lectern_trace::scenario::Profile;
use lectern_types::limits::DEFAULT_PLAYOUT_DELAY;
use lectern_types::{LocalTime, MediaKind};

use crate::media::{RtpSource, assert_consecutive_audio, encode_clip, read_time};
use crate::network::{JOIN_LIMIT, TIMEOUT, TestNetwork, TestStation};
use crate::operation::run_status;
use crate::support::{Signal, wait_until};

/// Sends a frame every 10 ms that holds its index and its send time, until the result is dropped.
pub fn start_timestamped_audio(address: SocketAddr) -> Arc<UdpSocket> {
    let socket = Arc::new(UdpSocket::bind((address.ip(), 0)).unwrap());
    let (weak_socket, start_time) = (Arc::downgrade(&socket), read_time());
    thread::spawn(move || {
        let mut packetizer = Packetizer::new(MediaKind::Audio, 1, 0);
        for (socket, index) in std::iter::from_fn(|| weak_socket.upgrade()).zip(0u32..) {
            sleep(start_time + Duration::from_millis(10) * index - read_time());
            let payload = [index.into(), read_time().as_micros()]
                .map(i64::to_be_bytes)
                .concat();
            socket
                .send_to(
                    &packetizer.packetize_frame(480 * index, &payload)[0],
                    address,
                )
                .unwrap();
        }
    });
    socket
}

fn read_field(frame: &RtpFrame, index: usize) -> i64 {
    i64::from_be_bytes(frame.data.as_chunks().0[index])
}

fn measure_delay(frame: &RtpFrame) -> Duration {
    frame.last_arrival_time - LocalTime::from_micros(read_field(frame, 1))
}

fn measure_step(pair: &[RtpFrame]) -> i64 {
    read_field(&pair[1], 0) - read_field(&pair[0], 0)
}

/// Asserts that the frames are in order and on time.
#[track_caller]
pub fn check_playout(frames: &[RtpFrame]) {
    assert!(frames.windows(2).all(|pair| measure_step(pair) > 0));
    for frame in frames {
        let delay = measure_delay(frame);
        assert!(
            delay <= DEFAULT_PLAYOUT_DELAY,
            "a frame was played after {delay:?}"
        );
    }
}

/// Asserts that the frames are in order and on time, and that none is missing among them.
#[track_caller]
pub fn check_continuous_playout(frames: &[RtpFrame]) {
    check_playout(frames);
    for pair in frames.windows(2) {
        let span = pair[0].last_arrival_time..pair[1].last_arrival_time;
        assert_consecutive_audio(span, measure_step(pair));
    }
}

fn pause_station(station: &mut TestStation, duration: Duration) -> LocalTime {
    station.process.send_signal(Signal::SIGSTOP);
    sleep(duration);
    let resume_time = read_time();
    station.process.send_signal(Signal::SIGCONT);
    resume_time
}

#[test]
fn no_queued_audio_is_played_after_a_receiver_or_a_sender_was_stopped() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let input = network.allocate_address();
    let mut sender = network.start_station(
        0,
        &format!("--audio-input rtp://{input} --screen-input generated"),
    );
    let mut receiver = network.start_receiver(1);
    let grant = sender.acquire_floor();
    let probe = network.start_probe(grant.slot, MediaKind::Audio);
    let _source = start_timestamped_audio(input);
    probe.wait_for_frames(read_time(), 150);

    for station in [&mut receiver, &mut sender] {
        let resume_time = pause_station(station, Duration::from_secs(3));
        // The first frame may be one whose hand-over the signal interrupted.
        let frames = &probe.wait_for_frames(resume_time, 300)[1..];
        assert!(frames[0].last_arrival_time - resume_time <= JOIN_LIMIT);
        check_continuous_playout(frames);
        assert_eq!(station.find_grant("station-0"), Some(grant));
    }
}

#[test]
fn senders_pause_loses_no_audio_that_a_long_playout_delay_can_play() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let mut sender = network.start_station(0, "--audio-input generated --playout-delay-ms 1000");
    let options = format!(
        "--rtp-output {} --playout-delay-ms 1000",
        network.rtp_output
    );
    let _receiver = network.start_station(1, &options);
    let probe = network.start_probe(sender.acquire_floor().slot, MediaKind::Audio);
    probe.wait_for_frames(read_time(), 100);

    let start_time = read_time();
    pause_station(&mut sender, Duration::from_millis(450));
    let frames = probe.wait_for_frames(start_time, 200);
    let steps = frames
        .windows(2)
        .map(|pair| pair[1].rtp_timestamp.wrapping_sub(pair[0].rtp_timestamp) / 480);
    // An encoder that skips what is 100 ms late leaves a gap of 35 frames. A busy host can leave short ones.
    let max_step = steps.max().unwrap();
    assert!(max_step < 25, "a gap of {} frames", max_step - 1);
}

#[test]
fn a_pause_between_timestamping_and_sending_leaves_the_playout_delay_unchanged() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let input = network.allocate_address();
    let (mut command, console) =
        network.create_station_command(0, &format!("--audio-input rtp://{input}"));
    command.env(
        "LD_PRELOAD",
        network.build_shim(include_str!("send_pause_shim.c")),
    );
    let mut sender = TestStation::start(command, console, &network.get_path("sender.log"));
    let _receiver = network.start_receiver(1);
    let probe = network.start_probe(sender.acquire_floor().slot, MediaKind::Audio);
    let _source = start_timestamped_audio(input);
    probe.wait_for_frames(read_time(), 150);

    std::fs::write(network.get_path("pause"), "").unwrap();
    sleep(Duration::from_millis(4700));
    assert!(
        probe
            .get_frames_since(read_time() - Duration::from_secs(3))
            .is_empty()
    );
    sender.process.send_signal(Signal::SIGCONT);
    let frames = &probe.wait_for_frames(read_time(), 300)[200..];
    check_continuous_playout(frames);
    let delay = frames.iter().map(measure_delay).min().unwrap();
    assert!(
        delay > Duration::from_millis(340),
        "a frame was played after {delay:?}"
    );
}

#[test]
fn overflow_of_a_small_receive_buffer_is_counted_apart_from_link_loss() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let clip = encode_clip(
        &network,
        "testsrc2=s=1280x720:r=30:d=1",
        "-bf 0 -b:v 1500k -maxrate 1500k -bufsize 750k",
    );
    let inputs = [(); 4].map(|()| network.allocate_address());
    let senders = [0, 1, 2, 3].map(|index| {
        network.start_station(index, &format!("--video-input rtp://{}", inputs[index]))
    });
    // The kernel doubles the requested size.
    let mut receiver = network.start_station(4, "--receive-buffer-bytes 106496");
    for sender in &senders {
        sender.acquire_floor();
    }
    let _sources = inputs.map(|input| RtpSource::start(input, 1, clip.clone().into_iter().cycle()));
    sleep(Duration::from_secs(3));

    pause_station(&mut receiver, Duration::from_millis(500));
    assert!(
        receiver
            .wait_for_problem(ProblemKind::LocalDrops)
            .contains("212992 bytes")
    );
    wait_until(
        "local drops account for every missing packet",
        TIMEOUT,
        || {
            let state = receiver.get_state();
            let missing_count: u64 = state
                .link
                .slots
                .iter()
                .map(|slot| slot.lost_packet_count)
                .sum();
            (missing_count == state.local_drop_count).then_some(())
        },
    );
    assert!(
        receiver
            .client
            .get_text("/metrics")
            .unwrap()
            .contains("lectern_link_lost_packets 0\n")
    );
    let status = run_status(&network, 4);
    assert_eq!(status.matches("; 0.0% of").count(), 4, "{status}");
    assert!(status.contains(" 0 fades"), "{status}");
}
