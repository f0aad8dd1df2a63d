//! RTP inputs from encoders that behave unusually.

use std::iter::once;
use std::net::SocketAddr;
use std::thread::sleep;
use std::time::Duration;

use lectern_picture::h264::{renumber_keyframe, split_nal_units};
use lectern_station::ProblemKind;
use lectern_trace::scenario::{Link, Profile};
use lectern_types::{MediaKind, MediaSet, Slot};
use serde_json::json;

use crate::media::{RtpSource, encode_clip, join_nal_units, read_time};
use crate::network::{JOIN_LIMIT, TIMEOUT, TestNetwork, TestStation};
use crate::support::{spawn_process, wait_until};

const SMALL_PATTERN: &str = "testsrc2=s=320x240:r=30:d=2";
const CONFORMING_OPTIONS: &str = "-g 30 -bf 0";

fn start_sender(network: &mut TestNetwork, kind: MediaKind) -> (TestStation, SocketAddr) {
    let address = network.allocate_address();
    (
        network.start_station(0, &format!("--{}-input rtp://{address}", kind.as_str())),
        address,
    )
}

fn remove_parameter_sets(frame: &[u8]) -> Vec<u8> {
    join_nal_units(split_nal_units(frame).filter(|unit| !matches!(unit[0] & 0x1f, 7 | 8)))
}

#[test]
fn media_returns_after_an_encoder_restart_under_the_same_grant() {
    let mut network = TestNetwork::start(Profile::Lossy, 1);
    let clips = [SMALL_PATTERN, "testsrc2=s=160x120:r=30:d=2"]
        .map(|source| encode_clip(&network, source, CONFORMING_OPTIONS));
    let (sender, input) = start_sender(&mut network, MediaKind::Video);
    let receiver = network.start_receiver(1);
    let grant = sender.acquire_floor();
    let probe = network.start_probe(grant.slot, MediaKind::Video);

    // The second encoder's sequence numbers and timestamps wrap at once.
    let output_ssrcs = [(0x7000_7000, &clips[0]), (u32::MAX - 2, &clips[1])].map(|(ssrc, clip)| {
        let start_time = read_time();
        let _source = RtpSource::start(input, ssrc, clip.clone().into_iter().cycle());
        wait_until("the new encoder's video is output", JOIN_LIMIT, || {
            let mut frames = probe.get_frames_since(start_time).into_iter();
            Some(frames.find(|frame| frame.data == clip[10])?.ssrc)
        })
    });
    assert_eq!(output_ssrcs[0], output_ssrcs[1]);
    assert_eq!(receiver.find_grant("station-0"), Some(grant));
}

#[test]
fn parameter_sets_sent_once_reach_a_station_started_30_seconds_later() {
    let mut network = TestNetwork::start(Profile::Lossy, 1);
    let clip = encode_clip(
        &network,
        SMALL_PATTERN,
        &format!("{CONFORMING_OPTIONS} -bsf:v filter_units=remove_types=6"),
    );
    let (sender, input) = start_sender(&mut network, MediaKind::Video);
    let later_frames = clip
        .clone()
        .into_iter()
        .cycle()
        .map(|frame| remove_parameter_sets(&frame));
    let _source = RtpSource::start(input, 1, clip.clone().into_iter().chain(later_frames));
    let spawn_time = read_time() + Duration::from_secs(30);
    let probe = network.start_probe(sender.acquire_floor().slot, MediaKind::Video);
    sleep(spawn_time - read_time());

    let _receiver = network.start_receiver(1);
    let frames = probe.wait_for_frames(spawn_time, 31);
    assert!(frames[0].last_arrival_time - spawn_time <= JOIN_LIMIT);
    assert!(frames[0].data == clip[0] || frames[0].data == clip[30]);
    assert!(
        frames
            .iter()
            .all(|frame| clip.contains(&frame.data.to_vec()))
    );
}

#[test]
fn missing_parameter_sets_are_named() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let clip = encode_clip(&network, SMALL_PATTERN, CONFORMING_OPTIONS);
    let (sender, input) = start_sender(&mut network, MediaKind::Video);
    let _source = RtpSource::start(
        input,
        1,
        clip.into_iter()
            .cycle()
            .map(|frame| remove_parameter_sets(&frame)),
    );
    assert!(
        sender
            .wait_for_problem(ProblemKind::VideoInput)
            .contains("h264_mp4toannexb")
    );
}

#[test]
fn aac_is_named() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let (sender, input) = start_sender(&mut network, MediaKind::Audio);
    let _encoder = spawn_process(&mut network.create_command(&format!(
        "ffmpeg -v error -re -f lavfi -i sine -c:a aac -sdp_file sent.sdp -f rtp rtp://{input}"
    )));
    assert!(
        sender
            .wait_for_problem(ProblemKind::AudioInput)
            .contains("-c:a libopus")
    );
}

#[test]
fn x264_defaults_are_refused_and_b_frames_with_frequent_keyframes_pass() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let clip = encode_clip(&network, SMALL_PATTERN, "-g 30 -bf 3");
    let (sender, input) = start_sender(&mut network, MediaKind::Video);
    let receiver = network.start_receiver(1);
    let slot = sender.acquire_floor().slot;
    let encoder = spawn_process(&mut network.create_command(&format!(
        "ffmpeg -v error -re -f lavfi -i testsrc2=s=160x120:r=30 -c:v libx264 -threads 1 -sdp_file sent.sdp -f rtp rtp://{input}"
    )));
    let message = sender.wait_for_problem(ProblemKind::VideoInput);
    assert!(
        ["keyframe interval", "-g 30", "-bf 0", "-maxrate"]
            .iter()
            .all(|part| message.contains(part)),
        "{message}"
    );
    wait_until("the video leaves the source list", TIMEOUT, || {
        (receiver.get_state().slots[slot.index()].sources == Some(MediaSet::default()))
            .then_some(())
    });

    drop(encoder);
    let (probe, start_time) = (network.start_probe(slot, MediaKind::Video), read_time());
    let _source = RtpSource::start(input, 1, clip.clone().into_iter());
    wait_until("the whole clip is output bit-exact", TIMEOUT, || {
        let frames: Vec<_> = probe
            .get_frames_since(start_time)
            .iter()
            .map(|frame| frame.data.to_vec())
            .collect();
        frames.ends_with(&clip).then_some(())
    });
    assert_eq!(sender.find_problem(ProblemKind::VideoInput), None);
}

#[test]
fn static_screen_sent_just_before_it_goes_on_air_is_shown() {
    let mut network = TestNetwork::start(Profile::Lossy, 1);
    let clip = encode_clip(&network, SMALL_PATTERN, "-bf 0 -frames:v 3");
    let (sender, input) = start_sender(&mut network, MediaKind::Screen);
    let probe = network.start_probe(sender.acquire_floor().slot, MediaKind::Screen);
    sender.send_command("PATCH", "/api/floor", json!({"remove": ["screen"]}));
    let _source = RtpSource::start(input, 1, clip.clone().into_iter());
    sleep(Duration::from_millis(500));
    sender.send_command("PATCH", "/api/floor", json!({"add": ["screen"]}));
    let spawn_time = read_time();
    let _receiver = network.start_receiver(1);
    assert!(
        probe
            .wait_for_frames(spawn_time, 3)
            .iter()
            .map(|frame| &frame.data)
            .eq(&clip)
    );
}

#[test]
#[should_panic(expected = "a restarted station output a replaced picture again")]
fn known_issue_restarted_station_outputs_the_reference_chain_again() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let clip = encode_clip(&network, SMALL_PATTERN, "-bf 0 -frames:v 3");
    let (sender, input) = start_sender(&mut network, MediaKind::Screen);
    let receiver = network.start_receiver(1);
    let slot = sender.acquire_floor().slot;
    let probe = network.start_probe(slot, MediaKind::Screen);
    let _source = RtpSource::start(input, 1, clip.clone().into_iter());
    probe.wait_for_frames(Default::default(), 3);
    drop(receiver);
    let restart_time = read_time();
    let _receiver = network.start_receiver(1);
    assert!(
        probe.wait_for_frames(restart_time, 1)[0].data != clip[0],
        "a restarted station output a replaced picture again"
    );
}

#[test]
fn last_picture_of_an_rtp_screen_that_ended_stays_off_air() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let clip = encode_clip(&network, SMALL_PATTERN, "-frames:v 2 -g 1");
    let (sender, input) = start_sender(&mut network, MediaKind::Screen);
    let _receiver = network.start_receiver(1);
    let probes = Slot::ALL.map(|slot| network.start_probe(slot, MediaKind::Screen));
    let _ended_source = RtpSource::start(input, 1, once(clip[0].clone()));
    sleep(Duration::from_secs(7));
    let probe = &probes[sender.acquire_floor().slot.index()];
    sender.wait_for_log("its encoder's port is closed");
    let _source = RtpSource::start(input, 2, once(clip[1].clone()));
    assert!(probe.wait_for_frames(Default::default(), 1)[0].data == clip[1]);
}

#[test]
fn last_picture_of_an_rtp_screen_that_ended_during_the_floor_request_stays_off_air() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let clip = encode_clip(&network, SMALL_PATTERN, "-frames:v 2 -g 1");
    let (sender, input) = start_sender(&mut network, MediaKind::Screen);
    let _receiver = network.start_receiver(1);
    let probes = Slot::ALL.map(|slot| network.start_probe(slot, MediaKind::Screen));
    network.bus.cut(0, Link::Up, Duration::from_secs(8));
    sender.send_command("POST", "/api/floor", json!({}));
    let _ended_source = RtpSource::start(input, 1, once(clip[0].clone()));
    sleep(Duration::from_secs(7));
    let probe = &probes[sender.acquire_floor().slot.index()];
    sender.wait_for_log("its encoder's port is closed");
    let _source = RtpSource::start(input, 2, once(clip[1].clone()));
    assert!(probe.wait_for_frames(Default::default(), 1)[0].data == clip[1]);
}

/// An encoder is probed only after 6 s, because a program may send each slide from a new process.
#[test]
#[should_panic(expected = "a picture from 3 s before its selection went on air")]
fn known_issue_last_picture_of_an_rtp_screen_that_just_ended_goes_on_air() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let clip = encode_clip(&network, SMALL_PATTERN, "-frames:v 1");
    let (sender, input) = start_sender(&mut network, MediaKind::Screen);
    let _receiver = network.start_receiver(1);
    let probe = network.start_probe(sender.acquire_floor().slot, MediaKind::Screen);
    sender.send_command("PATCH", "/api/floor", json!({"remove": ["screen"]}));
    let _source = RtpSource::start(input, 1, clip.into_iter());
    sleep(Duration::from_secs(3));
    sender.send_command("PATCH", "/api/floor", json!({"add": ["screen"]}));
    let deadline = read_time() + TIMEOUT / 3;
    while read_time() < deadline {
        assert!(
            probe.get_frames_since(Default::default()).is_empty(),
            "a picture from 3 s before its selection went on air"
        );
        sleep(Duration::from_millis(20));
    }
}

#[test]
fn live_screen_sends_no_picture_from_before_the_grant() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let clip = encode_clip(
        &network,
        "testsrc2=s=160x120:r=30:d=30",
        "-g 59 -sc_threshold 0 -bf 0",
    );
    let (sender, input) = start_sender(&mut network, MediaKind::Screen);
    let _receiver = network.start_receiver(1);
    let probes = Slot::ALL.map(|slot| network.start_probe(slot, MediaKind::Screen));
    let start_time = read_time();
    let _source = RtpSource::start(input, 1, clip.clone().into_iter());
    let slot = sender.acquire_floor().slot;
    let grant_offset = read_time() - start_time;

    let frames = probes[slot.index()].wait_for_frames(start_time, 1);
    let index = clip
        .iter()
        .position(|frame| *frame == frames[0].data)
        .unwrap();
    let offset = Duration::from_secs(index as u64) / 30;
    assert!(
        offset + Duration::from_millis(500) > grant_offset,
        "{offset:?} precedes {grant_offset:?}"
    );
}

#[test]
fn receivers_learn_within_two_seconds_that_a_screen_encoder_stopped() {
    let mut network = TestNetwork::start(Profile::Lossy, 1);
    let clip = encode_clip(&network, SMALL_PATTERN, CONFORMING_OPTIONS);
    let (sender, input) = start_sender(&mut network, MediaKind::Screen);
    let receiver = network.start_receiver(1);
    let slot = sender.acquire_floor().slot;
    let probe = network.start_probe(slot, MediaKind::Screen);
    let is_stalled = || receiver.get_state().slots[slot.index()].screen_stalled;
    for ssrc in [1, 2] {
        let source = RtpSource::start(input, ssrc, clip.clone().into_iter().cycle());
        probe.wait_for_frames(read_time(), 45);
        assert!(!is_stalled());
        drop(source);
        wait_until("the stall is announced", Duration::from_secs(2), || {
            is_stalled().then_some(())
        });
        assert!(
            sender
                .wait_for_problem(ProblemKind::ScreenInput)
                .contains("no frames")
        );
    }
}

/// Returns how many frames of a clip of `source` are never output at 5% loss.
fn count_lost_frames(source: &str, rate_options: &str) -> usize {
    let mut network = TestNetwork::start(Profile::Lossy, 1);
    let clip = encode_clip(
        &network,
        source,
        &format!("{CONFORMING_OPTIONS} -t 10 {rate_options}"),
    );
    let (sender, input) = start_sender(&mut network, MediaKind::Video);
    let _receiver = network.start_receiver(1);
    let probe = network.start_probe(sender.acquire_floor().slot, MediaKind::Video);
    let (start_time, frame_count) = (read_time(), clip.len());
    let _source = RtpSource::start(input, 1, clip.into_iter().cycle());
    let frames = probe.wait_for_frames(start_time, frame_count);
    let sent_count = frames[frame_count - 1]
        .rtp_timestamp
        .wrapping_sub(frames[0].rtp_timestamp)
        / 3000
        + 1;
    sent_count as usize - frame_count
}

#[test]
fn tiny_frames_are_lost_no_more_often_than_large_ones() {
    let large = std::thread::spawn(|| {
        count_lost_frames(
            "testsrc2=s=1280x720:r=30",
            "-b:v 1500k -maxrate 1500k -bufsize 750k",
        )
    });
    let tiny_count = count_lost_frames("color=s=128x128:r=30", "");
    let large_count = large.join().unwrap();
    assert!(
        tiny_count <= large_count,
        "{tiny_count} tiny and {large_count} large frames were lost"
    );
}

/// Switches an RTP screen off while its slide is shown, and then while its slide is in flight.
fn assert_withdrawn_slide_does_not_return(output_station_index: usize) {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let slides = encode_clip(&network, SMALL_PATTERN, "-g 1 -frames:v 4");
    let input = network.allocate_address();
    let mut options = [format!("--screen-input rtp://{input}"), String::new()];
    options[output_station_index] += &format!(" --rtp-output {}", network.rtp_output);
    let [sender, _receiver] = [0, 1].map(|index| network.start_station(index, &options[index]));
    let probe = network.start_probe(sender.acquire_floor().slot, MediaKind::Screen);
    let send_slide = |index: usize, duration_ms| {
        let _source = RtpSource::start(input, index as u32, once(slides[index].clone()));
        sleep(Duration::from_millis(duration_ms));
    };
    for (index, shown_ms) in [(0, 2000), (2, 100)] {
        let show_time = read_time();
        send_slide(index, shown_ms);
        if index == 0 {
            assert!(probe.wait_for_frames(show_time, 1)[0].data == slides[0]);
        }
        sender.send_command("PATCH", "/api/floor", json!({ "media": [] }));
        send_slide(index + 1, 3000);
        let start_time = read_time();
        sender.send_command("PATCH", "/api/floor", json!({ "media": ["screen"] }));
        let frames = probe.wait_for_frames(start_time, 3);
        let slide = &slides[index + 1];
        assert!(frames[0].data == slide);
        let repetitions = [0, 1].map(|index| renumber_keyframe(slide, index).unwrap());
        assert!(
            frames[1..]
                .iter()
                .all(|frame| repetitions.contains(&frame.data))
        );
    }
}

#[test]
fn withdrawn_slide_does_not_return_at_its_sender() {
    assert_withdrawn_slide_does_not_return(0);
}

#[test]
fn withdrawn_slide_does_not_return_at_a_receiver() {
    assert_withdrawn_slide_does_not_return(1);
}
