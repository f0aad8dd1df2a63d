//! Real encoders on the RTP inputs, and the conformance of the RTP output.

use std::fs;
use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use lectern_picture::h264::{START_CODE, is_slice, split_nal_units};
use lectern_rtp::{Packetizer, RtpFrame, SourceSelector};
use lectern_station::ProblemKind;
use lectern_trace::scenario::{Link, Profile};
use lectern_types::{MediaKind, MediaSet};

use crate::media::{RtpSource, encode_clip, judge_playout_violation, read_time};
use crate::network::{TIMEOUT, TestNetwork, TestStation, run_to_success};
use crate::support::{ChildProcess, spawn_process, wait_until};

const PATTERN: &str = "testsrc2=s=160x120:r=30";
/// The 2 s after which a silent encoder counts as stopped, two health checks, and slack.
const PROBLEM_EXPIRY_LIMIT: Duration = Duration::from_secs(6);

/// Starts a station whose RTP output carries its own media, and returns its three input addresses.
fn start_station(network: &mut TestNetwork) -> (TestStation, [SocketAddr; 3]) {
    let inputs @ [audio, video, screen] = [(); 3].map(|()| network.allocate_address());
    let options = format!(
        "--audio-input rtp://{audio} --video-input rtp://{video} --screen-input rtp://{screen} --rtp-output {}",
        network.rtp_output
    );
    (network.start_station(0, &options), inputs)
}

fn spawn_ffmpeg(network: &TestNetwork, options: &str, input: SocketAddr) -> ChildProcess {
    spawn_process(&mut network.create_command(&format!(
        "ffmpeg -v error -re {options} -sdp_file {}.sdp -f rtp rtp://{input}",
        input.port()
    )))
}

#[track_caller]
fn wait_for_cause(station: &TestStation, kind: ProblemKind, cause: &str) {
    wait_until(&format!("{kind} names {cause:?}"), TIMEOUT, || {
        station.find_problem(kind)?.find(cause)
    });
}

#[test]
fn other_codecs_stay_off_the_air_and_are_named_until_they_stop() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let (station, inputs) = start_station(&mut network);
    let slot = station.acquire_floor().slot;
    let probes = MediaKind::ALL.map(|kind| network.start_probe(slot, kind));
    let start_time = read_time();
    let encoders = [
        ("sine", "aac", ProblemKind::AudioInput, "AAC"),
        (
            PATTERN,
            "libx265 -tune zerolatency -g 30 -x265-params log-level=none:pools=1",
            ProblemKind::VideoInput,
            "H.265",
        ),
        (
            PATTERN,
            "libx264 -tune zerolatency -g 30 -flags +global_header",
            ProblemKind::ScreenInput,
            "SPS",
        ),
    ];
    let processes: Vec<_> = encoders
        .iter()
        .zip(inputs)
        .map(|((source, codec, ..), input)| {
            spawn_ffmpeg(&network, &format!("-f lavfi -i {source} -c {codec}"), input)
        })
        .collect();
    wait_until("all sources are withdrawn", TIMEOUT, || {
        (station.get_state().slots[slot.index()].sources == Some(MediaSet::default())).then_some(())
    });
    for (.., kind, cause) in encoders {
        wait_for_cause(&station, kind, cause);
    }
    assert!(
        probes
            .iter()
            .all(|probe| probe.get_frames_since(start_time).is_empty())
    );

    drop(processes);
    wait_until("the refusals end", PROBLEM_EXPIRY_LIMIT, || {
        let problems = station.get_state().problems;
        problems
            .iter()
            .all(|problem| !problem.message.contains("refused"))
            .then_some(())
    });
}

#[test]
fn first_of_three_encoders_stays_on_air_and_intra_refresh_is_named() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let clips = ["160x120", "176x144"]
        .map(|size| encode_clip(&network, &format!("testsrc2=s={size}:r=30:d=1"), "-bf 0"));
    let (station, [_, video, screen]) = start_station(&mut network);
    let options =
        format!("-f lavfi -i {PATTERN} -c libx264 -tune zerolatency -g 30 -intra-refresh 1");
    let _encoder = spawn_ffmpeg(&network, &options, screen);
    let start_source =
        |ssrc, clip: &Vec<_>| RtpSource::start(video, ssrc, clip.clone().into_iter().cycle());
    let _first_source = start_source(1, &clips[0]);
    let probe = network.start_probe(station.acquire_floor().slot, MediaKind::Video);
    probe.wait_for_frames(read_time(), 1);

    let _other_sources = [2, 3].map(|ssrc| start_source(ssrc, &clips[1]));
    let frames = probe.wait_for_frames(read_time(), 60);
    assert!(
        frames
            .iter()
            .all(|frame| clips[0].contains(&frame.data.to_vec()))
    );
    wait_for_cause(&station, ProblemKind::VideoInput, "3 encoders");
    wait_for_cause(&station, ProblemKind::ScreenInput, "intra refresh");
}

#[test]
fn bursts_of_audio_from_a_file_are_output_evenly_and_a_fade_leaves_a_sequence_gap() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    run_to_success(&mut network.create_command("ffmpeg -f lavfi -i sine=r=22050:d=60 talk.mp4"));
    let input = network.allocate_address();
    let sender = network.start_station(0, &format!("--audio-input rtp://{input}"));
    let _receiver = network.start_receiver(1);
    let _encoder = spawn_ffmpeg(
        &network,
        "-i talk.mp4 -c:a libopus -b:a 64k -frame_duration 10",
        input,
    );
    let slot = sender.acquire_floor().slot;
    let probe = network.start_probe(slot, MediaKind::Audio);

    // Each AAC frame of this file releases four or five Opus packets at once.
    let frames = probe.wait_for_frames(read_time(), 250);
    let is_even = |pair: &&[RtpFrame]| {
        (5..15).contains(&(pair[1].last_arrival_time - pair[0].last_arrival_time).as_millis())
    };
    let even_count = frames[49..].windows(2).filter(is_even).count();
    if even_count < 150 {
        // A stall of the host makes the frames that it delays uneven, and those that then catch up.
        judge_playout_violation(
            &format!("{even_count} of 200 intervals are even"),
            &[MediaKind::Audio],
            frames[49].last_arrival_time..frames[249].last_arrival_time,
            10 * (150 - even_count as i64),
        );
    }

    let start_time = read_time();
    network.bus.fade(1, Link::Down, Duration::from_millis(300));
    let frames = probe.wait_for_frames(start_time, 100);
    let mut gaps = frames
        .windows(2)
        .filter(|pair| pair[1].rtp_timestamp.wrapping_sub(pair[0].rtp_timestamp) != 480)
        .peekable();
    assert!(gaps.peek().is_some());
    assert!(gaps.all(|pair| pair[1].follows_gap));
}

#[test]
fn repetitions_of_a_slide_differ_in_idr_pic_id_and_the_sdp_has_their_profile() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let (station, [.., screen]) = start_station(&mut network);
    let slot = station.acquire_floor().slot;
    let probe = network.start_probe(slot, MediaKind::Screen);
    for (ssrc, options) in [(1, "-profile:v baseline"), (2, "-flags +ildct -slices 3")] {
        let slide = encode_clip(&network, PATTERN, &format!("-frames:v 1 {options}")).remove(0);
        let start_time = read_time();
        let _source = RtpSource::start(screen, ssrc, [slide.clone()].into_iter());
        let frames = wait_until("the slide is repeated", TIMEOUT, || {
            let frames = probe.get_frames_since(start_time).into_iter();
            let frames: Vec<_> = frames
                .map(|frame| frame.data)
                .skip_while(|data| *data != slide)
                .collect();
            (frames.len() >= 5).then_some(frames)
        });
        fs::write(network.get_path("output.h264"), frames.concat()).unwrap();
        let trace = network
            .create_command("ffmpeg -i output.h264 -c copy -bsf:v trace_headers -f null -")
            .output();
        let trace = String::from_utf8(trace.unwrap().stderr).unwrap();
        let mut picture_ids: Vec<_> = trace
            .lines()
            .filter(|line| line.contains("idr_pic_id"))
            .map(|line| line.rsplit(' ').next())
            .collect();
        picture_ids.dedup();
        assert_eq!(picture_ids.len(), frames.len(), "{picture_ids:?}");
        let hashes =
            run_to_success(&mut network.create_command(
                "ffmpeg -xerror -i output.h264 -fps_mode passthrough -f framemd5 -",
            ));
        let hashes: Vec<_> = hashes
            .lines()
            .filter(|line| !line.starts_with('#'))
            .map(|line| line.rsplit(' ').next())
            .collect();
        assert_eq!(hashes, vec![hashes[0]; frames.len()]);

        let sps = split_nal_units(&slide)
            .find(|unit| unit[0] & 0x1f == 7)
            .unwrap();
        let expected = format!(
            "profile-level-id={:02x}{:02x}{:02x}",
            sps[1], sps[2], sps[3]
        );
        let sdp = station
            .client
            .get_text(&format!("/api/slots/{slot}/sdp?media=screen"))
            .unwrap();
        assert!(sdp.contains(&expected), "{sdp}");
    }
}

/// Returns whether a screen input releases `nal_units` as its only frame, if no packet has a marker.
fn is_released(nal_units: &[&[u8]]) -> bool {
    let data = [&[&[][..]], nal_units].concat().join(&[0, 0, 0, 1][..]);
    let mut selector = SourceSelector::new(MediaKind::Screen);
    for mut packet in Packetizer::new(MediaKind::Screen, 1, 0).packetize_frame(0, &data) {
        packet[1] &= 0x7f;
        selector.handle_datagram(Default::default(), &packet);
    }
    std::iter::from_fn(|| Some(selector.poll_frame(selector.poll_timeout()?)))
        .any(|frame| frame.is_some())
}

/// Sends the frames of `clip` without markers, and the last one without its last `lost_count` slices.
fn send_unmarked_frames(input: SocketAddr, ssrc: u32, clip: &[Vec<u8>], lost_count: usize) {
    let socket = UdpSocket::bind((input.ip(), 0)).unwrap();
    let mut packetizer = Packetizer::new(MediaKind::Screen, ssrc, 0);
    for (index, frame) in clip.iter().enumerate() {
        let mut nal_units = Vec::from_iter([&[][..]].into_iter().chain(split_nal_units(frame)));
        if index + 1 == clip.len() {
            nal_units.truncate(nal_units.len() - lost_count);
        }
        let data = nal_units.join(&[0, 0, 0, 1][..]);
        for mut packet in packetizer.packetize_frame(3000 * index as u32, &data) {
            packet[1] &= 0x7f;
            socket.send_to(&packet, input).unwrap();
        }
    }
}

/// Repeats [`send_unmarked_frames`] with the next SSRC if the host stalled it, because 200 ms of silence end a frame.
fn send_unmarked_burst(input: SocketAddr, first_ssrc: u32, clip: &[Vec<u8>], lost_count: usize) {
    let mut ssrcs = first_ssrc..;
    wait_until("the frames are sent without a stall", TIMEOUT, || {
        let start_time = read_time();
        send_unmarked_frames(input, ssrcs.next()?, clip, lost_count);
        (read_time() - start_time < Duration::from_millis(150)).then_some(())
    });
}

/// Checks that the last frame of the clip of `options` is withheld without its last slice, and sent with it.
fn assert_last_frame_is_sent_only_whole(options: &str) {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let clip = encode_clip(&network, PATTERN, options);
    let (station, [.., screen]) = start_station(&mut network);
    let probe = network.start_probe(station.acquire_floor().slot, MediaKind::Screen);
    let list_frames = || probe.get_frames_since(Default::default());
    send_unmarked_burst(screen, 1, &clip, 1);
    station.wait_for_log("packets are lost between the encoder and this station");
    send_unmarked_burst(screen, 1000, &clip, 0);
    wait_until("the whole frame is output", TIMEOUT, || {
        (list_frames().into_iter()).find(|frame| frame.data == clip[clip.len() - 1])
    });
    // A repeated keyframe has other bytes, and as many NAL units.
    let count_units = |data: &[u8]| split_nal_units(data).count();
    let whole_counts = Vec::from_iter(clip.iter().map(|frame| count_units(frame)));
    let has_all_slices = |frame: &RtpFrame| whole_counts.contains(&count_units(&frame.data));
    assert!(list_frames().iter().all(has_all_slices));
}

#[test]
fn only_slide_in_444_is_not_sent_without_its_last_slice() {
    assert_last_frame_is_sent_only_whole("-frames:v 1 -slices 2 -pix_fmt yuv444p");
}

#[test]
fn parameter_sets_before_every_slice_make_no_keyframe_incomplete() {
    let network = TestNetwork::start(Profile::Clear, 1);
    let keyframe = encode_clip(&network, PATTERN, "-frames:v 1 -slices 3").remove(0);
    let (slices, headers): (Vec<_>, Vec<_>) = split_nal_units(&keyframe).partition(is_slice);
    for slice_count in [2, 3] {
        let nal_units =
            (slices[..slice_count].iter()).flat_map(|slice| headers.iter().chain([slice]));
        let data = Vec::from_iter(nal_units.flat_map(|unit| [&START_CODE, *unit].concat()));
        let is_incomplete = lectern_ingest::has_incomplete_picture(&[data]).unwrap();
        assert_eq!(is_incomplete, slice_count == 2);
    }
}

#[test]
fn only_interlaced_slide_is_not_sent_without_its_last_slice() {
    assert_last_frame_is_sent_only_whole("-frames:v 1 -slices 2 -flags +ildct");
}

#[test]
fn delta_frame_of_an_encoder_whose_slices_vary_is_not_sent_without_its_last_slice() {
    assert_last_frame_is_sent_only_whole(
        "-frames:v 2 -bf 0 -qp 10 -x264-params slice-max-size=600",
    );
}

#[test]
fn only_slide_of_an_encoder_without_markers_is_sent_unless_it_lacks_a_slice() {
    let network = TestNetwork::start(Profile::Clear, 1);
    for (options, is_decodable) in [
        ("-profile:v baseline -slices 2", true),
        ("-profile:v main -x264-params slice-max-size=600", true),
        ("-profile:v high -slices 4 -x264-params cqm=jvt", true),
        ("-slices 2 -flags +ildct", false),
        ("-slices 2 -pix_fmt yuv444p", false),
    ] {
        let slide = encode_clip(&network, PATTERN, &format!("-frames:v 1 {options}")).remove(0);
        let nal_units = Vec::from_iter(split_nal_units(&slide));
        assert!(is_released(&nal_units), "{options}");
        if is_decodable {
            assert!(!is_released(&nal_units[..nal_units.len() - 1]), "{options}");
        }
    }
}
