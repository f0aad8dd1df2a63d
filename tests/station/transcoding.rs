//! AV1 on air, for consumers that need H.264 and for those that do not.

use std::fs;

use lectern_picture::{VideoDecoder, compute_psnr, identify_codec};
use lectern_rtp::{RtpFrame, get_port_offset};
use lectern_station::ProblemKind;
use lectern_trace::scenario::Profile;
use lectern_types::{LocalTime, MediaKind, PictureCodec};
use serde_json::json;

use crate::media::{RtpProbe, read_time};
use crate::network::{
    TIMEOUT, TestNetwork, TestStation, allocate_output_ports, parse_command, run_to_success,
};
use crate::recording::decode_recording;
use crate::support::{spawn_process, wait_until};

/// A speaker with a screen, a station with the default RTP output, and one with `received`.
struct Fixture {
    sender: TestStation,
    transcoding_station: TestStation,
    passing_station: TestStation,
    audio: RtpProbe,
    transcoded: RtpProbe,
    received: RtpProbe,
    network: TestNetwork,
}

impl Fixture {
    fn start(passing_options: &str) -> Self {
        let mut network = TestNetwork::start(Profile::Clear, 2);
        let sender = network.start_station(
            0,
            "--codec av1 --audio-input generated --screen-input generated",
        );
        let address = allocate_output_ports(network.rtp_output);
        let options =
            format!("--rtp-output {address} --rtp-output-codec received {passing_options}");
        let (transcoding_station, passing_station) = (
            network.start_receiver(1),
            network.start_station(2, &options),
        );
        sender.send_command("POST", "/api/floor", json!({"media": ["audio"]}));
        let slot = wait_until("the floor is granted", TIMEOUT, || {
            sender.find_grant("station-0")
        })
        .slot;
        let port = address.port() + get_port_offset(slot, MediaKind::Screen);
        Self {
            audio: network.start_probe(slot, MediaKind::Audio),
            transcoded: network.start_probe(slot, MediaKind::Screen),
            received: RtpProbe::start((address.ip(), port).into(), MediaKind::Screen),
            sender,
            transcoding_station,
            passing_station,
            network,
        }
    }

    /// Shows the generated `screen` until `frame_count` frames of `codec` have been received, and
    /// as many have been output as H.264.
    fn show_screen(&self, screen: &str, size: &str, codec: PictureCodec, frame_count: usize) {
        let start_time = read_time();
        self.sender.send_command(
            "PUT",
            "/api/screen",
            json!({"screen": screen, "size": size}),
        );
        self.sender
            .send_command("PATCH", "/api/floor", json!({"add": ["screen"]}));
        let first_time = wait_until(&format!("{screen} arrives as {codec:?}"), TIMEOUT, || {
            let frames = self.received.get_frames_since(start_time);
            let newest_frames = frames
                .iter()
                .rev()
                .take_while(|frame| identify_codec(&frame.data) == codec);
            Some(Vec::from_iter(newest_frames))
                .filter(|frames| frames.len() >= frame_count)?
                .pop()
                .map(|frame| frame.last_arrival_time)
        });
        self.transcoded.wait_for_frames(first_time, frame_count);
    }

    /// Asserts that each H.264 picture shows a received one, in order. Returns how many were AV1.
    fn count_transcoded_pictures(&self) -> usize {
        let outputs = self.transcoded.get_frames_since(LocalTime::default());
        self.received.wait_for_frames(read_time(), 2);
        let decode_frames = |frames: Vec<RtpFrame>| {
            let mut decoder = VideoDecoder::new().unwrap();
            frames.into_iter().map(move |frame| {
                (
                    identify_codec(&frame.data),
                    decoder.decode(&frame.data).unwrap(),
                )
            })
        };
        let mut sources = decode_frames(self.received.get_frames_since(LocalTime::default()));
        let (mut previous_picture, mut transcoded_count) = (None, 0);
        for (codec, picture) in decode_frames(outputs) {
            assert_eq!(codec, PictureCodec::H264);
            if previous_picture.replace(picture.clone()).as_ref() == Some(&picture) {
                continue;
            }
            let (source_codec, _) = sources
                .find(|(codec, source)| match codec {
                    PictureCodec::H264 => *source == picture,
                    PictureCodec::Av1 => {
                        source.get_size() == picture.get_size()
                            && compute_psnr(source, &picture) > 38.0
                    }
                })
                .expect("the picture is none of the later received ones");
            transcoded_count += usize::from(source_codec == PictureCodec::Av1);
        }
        transcoded_count
    }
}

fn find_transcoder_thread(station: &TestStation) -> Option<String> {
    let mut tasks = fs::read_dir(format!("/proc/{}/task", station.process.id()))
        .unwrap()
        .flatten();
    let task = tasks.find(|task| {
        fs::read_to_string(task.path().join("comm")).is_ok_and(|name| name == "transcoder\n")
    })?;
    task.file_name().into_string().ok()
}

#[test]
fn rtp_output_and_recording_stay_h264_while_the_screen_changes_codec_and_size() {
    let mut fixture = Fixture::start("--record recordings");
    // The recording of a screen that moves from its start is not transcoded.
    fixture.show_screen("static", "320x180", PictureCodec::H264, 1);
    fixture.audio.wait_for_frames(read_time(), 300);
    for size in ["640x360", "480x360"] {
        fixture.show_screen("static", size, PictureCodec::H264, 1);
        fixture.show_screen("motion", size, PictureCodec::Av1, 45);
    }
    fixture.show_screen("static", "640x360", PictureCodec::H264, 1);
    assert!(fixture.count_transcoded_pictures() >= 60);
    for station in [&fixture.transcoding_station, &fixture.passing_station] {
        wait_until("transcoding ends", TIMEOUT, || {
            find_transcoder_thread(station).is_none().then_some(())
        });
    }
    fixture.passing_station.process.terminate(TIMEOUT).unwrap();
    assert!(decode_recording(&fixture.network, "v").len() >= 60);
}

#[test]
fn starved_transcoder_is_reported_and_delays_neither_audio_nor_the_next_slide() {
    let fixture = Fixture::start("");
    fixture.show_screen("motion", "640x360", PictureCodec::Av1, 15);
    assert_eq!(find_transcoder_thread(&fixture.passing_station), None);
    let thread_id = find_transcoder_thread(&fixture.transcoding_station).unwrap();
    // SAFETY: The call has no preconditions.
    let core_index = unsafe { libc::sched_getcpu() };
    run_to_success(&mut parse_command(&format!(
        "taskset -cp {core_index} {thread_id}"
    )));
    run_to_success(&mut parse_command(&format!("chrt --idle -p 0 {thread_id}")));
    let _load = spawn_process(&mut parse_command(&format!(
        "taskset -c {core_index} nice -n 8 sha256sum /dev/zero"
    )));

    let problem = fixture
        .transcoding_station
        .wait_for_problem(ProblemKind::Transcoding);
    assert!(problem.contains("too slow"), "{problem}");
    let start_time = read_time();
    let audio_frames = fixture.audio.wait_for_frames(start_time, 200);
    // Audio that misses its deadline is dropped, which a busy host causes now and then.
    assert!(
        audio_frames
            .iter()
            .filter(|frame| frame.follows_gap)
            .count()
            <= 2
    );
    fixture.transcoded.wait_for_frames(start_time, 2);
    fixture.show_screen("static", "640x360", PictureCodec::H264, 3);
    let [last_output, last_received] = [&fixture.transcoded, &fixture.received].map(|probe| {
        let frame = probe.wait_for_frames(read_time(), 1).remove(0);
        VideoDecoder::new().unwrap().decode(&frame.data).unwrap()
    });
    assert_eq!(last_output, last_received);
    assert!(fixture.count_transcoded_pictures() >= 2);
}
