//! ffmpeg and GStreamer at both ends.

use std::fs;
use std::time::Duration;

use lectern_trace::scenario::Profile;
use lectern_types::{MediaKind, Slot};
use serde_json::json;

use crate::media::read_time;
use crate::network::{JOIN_LIMIT, TIMEOUT, TestNetwork, TestStation, run_to_success};
use crate::support::{spawn_process, wait_until};

/// Writes one hash per decoded picture, with none dropped or duplicated.
const HASH_OUTPUT: &str = "-fps_mode passthrough -enc_time_base 1:90000 -f framemd5";

fn read_picture_hashes(network: &TestNetwork, file_name: &str) -> Vec<String> {
    let text = fs::read_to_string(network.get_path(file_name)).unwrap();
    let rows = text.lines().filter(|line| !line.starts_with('#'));
    rows.map(|row| row.rsplit(' ').next().unwrap().to_owned())
        .collect()
}

/// Saves the SDP file as `slot.sdp` once `receiver` knows the sources of `slot`.
fn save_sdp(network: &TestNetwork, receiver: &TestStation, slot: Slot) -> String {
    wait_until("the source list arrives", TIMEOUT, || {
        receiver.get_state().slots[slot.index()].sources
    });
    let sdp = receiver
        .client
        .get_text(&format!("/api/slots/{slot}/sdp"))
        .unwrap();
    fs::write(network.get_path("slot.sdp"), &sdp).unwrap();
    sdp
}

#[track_caller]
fn run_player(network: &TestNetwork, command_line: &str, timeout: Duration) {
    let exit_status =
        spawn_process(&mut network.create_command(command_line)).wait_for_exit(timeout);
    assert!(
        exit_status.is_some_and(|status| status.success()),
        "{command_line}: {exit_status:?}"
    );
}

/// Asserts that 16-bit, 48 kHz `audio.pcm` holds at least `duration_s` of a 440 Hz tone.
fn assert_tone(network: &TestNetwork, duration_s: usize) {
    let bytes = fs::read(network.get_path("audio.pcm")).unwrap();
    let is_negative: Vec<bool> = bytes
        .chunks_exact(2)
        .map(|sample| sample[1] >= 0x80)
        .collect();
    let is_tone = |window: &&[bool]| {
        (43..=45).contains(
            &window
                .windows(2)
                .filter(|pair| pair == &[true, false])
                .count(),
        )
    };
    let window_count = is_negative.chunks_exact(4800).filter(is_tone).count();
    assert!(
        window_count >= 10 * duration_s,
        "{window_count} windows of 100 ms hold the tone"
    );
}

#[test]
fn ffmpeg_plays_a_file_from_ffmpeg_at_a_late_receiver_in_rain() {
    let mut network = TestNetwork::start(Profile::Rain, 2);
    run_to_success(&mut network.create_command(
        "ffmpeg -f lavfi -i sine=440:r=48000 -f lavfi -i testsrc2=s=1280x720:r=30 -f lavfi -i testsrc=s=1920x1080:r=10 \
         -t 12 -map 0 -map 1 -map 2 -c:a libopus -b:a 64k -c:v libx264 -threads 2 -preset superfast -pix_fmt yuv420p -bf 0 \
         -g:v:0 30 -g:v:1 10 -b:v 1400k -maxrate 1500k -bufsize 750k -x264-params repeat-headers=1 talk.mp4",
    ));
    let create_hash_outputs = |prefix| {
        format!(
            "-map 0:1 -t 12 {HASH_OUTPUT} {prefix}-video -map 0:2 -t 12 {HASH_OUTPUT} {prefix}-screen"
        )
    };
    run_to_success(&mut network.create_command(&format!(
        "ffmpeg -i talk.mp4 {}",
        create_hash_outputs("source")
    )));

    let [audio, video, screen] = [(); 3].map(|()| format!("rtp://{}", network.allocate_address()));
    let sender = network.start_station(
        0,
        &format!("--audio-input {audio} --video-input {video} --screen-input {screen}"),
    );
    let _encoder = spawn_process(&mut network.create_command(&format!(
        "ffmpeg -v error -re -stream_loop -1 -i talk.mp4 -sdp_file sent.sdp -map 0:0 -c copy -f rtp {audio} \
         -map 0:1 -c copy -f rtp {video} -map 0:2 -c copy -f rtp {screen}"
    )));
    let slot = sender.acquire_floor().slot;
    std::thread::sleep(Duration::from_millis(2500));

    let probes = MediaKind::ALL.map(|kind| network.start_probe(slot, kind));
    let uplink_sockets = network.bind_uplink_sockets();
    let uplink = uplink_sockets[0].local_addr().unwrap();
    let spawn_time = read_time();
    let receiver = network.start_station(
        1,
        &format!("--rtp-output {} --uplink {uplink}", network.rtp_output),
    );
    for probe in probes {
        let join_time = probe.wait_for_frames(spawn_time, 1)[0].last_arrival_time - spawn_time;
        assert!(join_time <= JOIN_LIMIT, "{join_time:?}");
    }
    save_sdp(&network, &receiver, slot);
    let player = format!(
        "ffmpeg -v fatal -protocol_whitelist file,udp,rtp -i slot.sdp -map 0:0 -t 12 -ac 1 -f s16le audio.pcm {}",
        create_hash_outputs("played")
    );
    run_player(&network, &player, TIMEOUT);

    assert_tone(&network, 8);
    for (stream, frame_rate) in [("video", 30), ("screen", 10)] {
        let source = read_picture_hashes(&network, &format!("source-{stream}"));
        let played = read_picture_hashes(&network, &format!("played-{stream}"));
        assert!(
            played.len() >= 8 * frame_rate,
            "{} {stream} frames",
            played.len()
        );
        let find_index = |hash| {
            source
                .iter()
                .position(|expected| expected == hash)
                .expect("the picture is in the source")
        };
        let indices: Vec<usize> = played.iter().map(find_index).collect();
        let is_in_order = |pair: &[usize]| {
            (1..3 * frame_rate).contains(&((pair[1] + source.len() - pair[0]) % source.len()))
        };
        assert!(indices.windows(2).all(is_in_order), "{stream}: {indices:?}");
    }
    assert!(
        uplink_sockets
            .iter()
            .all(|socket| socket.recv(&mut [0]).is_err()),
        "the receiver transmitted"
    );
}

#[test]
fn ffmpeg_attached_late_shows_a_static_slide_that_is_the_only_source() {
    let mut network = TestNetwork::start(Profile::Lossy, 2);
    let sender = network.start_station(0, "--screen-input generated");
    let receiver = network.start_receiver(1);
    sender.send_command("PUT", "/api/screen", json!({"screen": "static"}));
    let sdp = save_sdp(&network, &receiver, sender.acquire_floor().slot);
    assert_eq!(sdp.matches("m=").count(), 1, "{sdp}");
    // The slide's last frame is its sharp keyframe, 3 s after the first.
    std::thread::sleep(Duration::from_secs(6));

    let player = format!(
        "ffmpeg -v fatal -protocol_whitelist file,udp,rtp -analyzeduration 500k -flags low_delay -i slot.sdp -frames:v 2 {HASH_OUTPUT} played"
    );
    run_player(&network, &player, TIMEOUT);
    let hashes = read_picture_hashes(&network, "played");
    assert!(hashes.len() == 2 && hashes[0] == hashes[1], "{hashes:?}");
}

#[test]
fn gstreamer_plays_a_stream_from_gstreamer() {
    let mut network = TestNetwork::start(Profile::Lossy, 2);
    let [audio, video] = [(); 2].map(|()| network.allocate_address());
    let sender = network.start_station(
        0,
        &format!("--audio-input rtp://{audio} --video-input rtp://{video}"),
    );
    let receiver = network.start_receiver(1);
    let _encoder = spawn_process(&mut network.create_command(&format!(
        "gst-launch-1.0 -q audiotestsrc is-live=true freq=440 ! opusenc bitrate=64000 frame-size=10 ! rtpopuspay pt=120 ! multiudpsink clients={audio} \
         videotestsrc is-live=true pattern=white ! video/x-raw,format=I420,width=320,height=240,framerate=30/1 \
         ! x264enc tune=zerolatency key-int-max=30 bitrate=1400 ! rtph264pay pt=127 aggregate-mode=zero-latency config-interval=-1 ! multiudpsink clients={video}"
    )));
    save_sdp(&network, &receiver, sender.acquire_floor().slot);

    let _player = spawn_process(&mut network.create_command(
        "gst-launch-1.0 -q filesrc location=slot.sdp ! sdpdemux name=slot \
         slot. ! rtpopusdepay ! opusdec ! audioconvert ! audio/x-raw,channels=1,format=S16LE ! filesink async=false location=audio.pcm \
         slot. ! rtph264depay ! avdec_h264 ! filesink async=false location=video.yuv",
    ));
    let get_size = |file_name| {
        fs::metadata(network.get_path(file_name)).map_or(0, |metadata| metadata.len() as usize)
    };
    let (luma_bytes, picture_bytes) = (320 * 240, 320 * 240 * 3 / 2);
    wait_until("4 s of audio and video are decoded", TIMEOUT, || {
        (get_size("audio.pcm") > 4 * 96_000 && get_size("video.yuv") > 120 * picture_bytes)
            .then_some(())
    });
    assert_tone(&network, 3);
    let pictures = fs::read(network.get_path("video.yuv")).unwrap();
    assert!(
        pictures
            .chunks_exact(picture_bytes)
            .all(|picture| picture[..luma_bytes].iter().all(|&luma| luma > 230))
    );
}
