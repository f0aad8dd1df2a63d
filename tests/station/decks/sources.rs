//! Only the source that a user chose is on air.

use std::io::Write;
use std::net::{Shutdown, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use lectern_types::MediaSet;
use tungstenite::{Message, WebSocket};

use super::*;
use crate::network::run_to_success;

impl DeckStation {
    pub(super) fn open_capture(&self, kind: &str) -> WebSocket<TcpStream> {
        let stream = TcpStream::connect(self.console).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        let url = format!("ws://{}/api/capture/{kind}", self.console);
        tungstenite::client(url, stream).unwrap().0
    }

    /// Waits until the holder of `slot_index` announces exactly `expected`.
    #[track_caller]
    fn wait_for_sources(&self, slot_index: usize, expected: &[MediaKind]) {
        let expected = MediaSet::from_iter(expected.iter().copied());
        wait_until(&format!("the sources are {expected:?}"), TIMEOUT, || {
            (self.get_state().slots[slot_index].sources == Some(expected)).then_some(())
        });
    }
}

/// Sends one message, and returns the `error` of the station's answer.
fn send_frame(capture: &mut WebSocket<TcpStream>, message: Vec<u8>) -> Option<String> {
    capture.send(Message::binary(message)).unwrap();
    let text = std::iter::repeat_with(|| capture.read().unwrap()).find(Message::is_text);
    let reply: serde_json::Value = serde_json::from_slice(&text.unwrap().into_data()).unwrap();
    reply["error"].as_str().map(str::to_owned)
}

fn create_picture_message() -> Vec<u8> {
    [vec![0, 16, 0, 16, 0, 0, 0, 0], vec![200; 16 * 16 * 4]].concat()
}

#[test]
fn closed_deck_leaves_the_air_while_the_screen_input_has_no_picture() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let options = format!("--screen-input rtp://{}", network.allocate_address());
    let lecturer = DeckStation::start(&mut network, 0, &options);
    let viewer = DeckStation::start(&mut network, 1, "");
    let slot_index = lecturer.acquire_floor().slot.index();
    assert_eq!(lecturer.upload_deck(&create_blank_deck(2)).0, 200);
    viewer.wait_for_page(1);
    lecturer.send_command("DELETE", "/api/deck", json!({}));
    viewer.wait_for_sources(slot_index, &[]);
    let deck = viewer.get_state().shown_decks[slot_index].clone();
    assert_eq!(deck.unwrap().page, None);
    assert!(lecturer.get_state().own.screen.is_none());

    let mut capture = lecturer.open_capture("screen");
    assert_eq!(send_frame(&mut capture, create_picture_message()), None);
    viewer.wait_for_sources(slot_index, &[MediaKind::Screen]);
}

#[test]
fn room_deck_returns_at_its_page_and_does_not_advance_after_an_upload() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    fs::create_dir(network.get_path("images")).unwrap();
    let command_line = "ffmpeg -f lavfi -i testsrc2=s=64x48 -frames:v 4 images/%d.png";
    run_to_success(&mut network.create_command(command_line));
    let options = "--screen-input images";
    for has_restart in [false, true] {
        let mut lecturer = DeckStation::start(&mut network, 0, options);
        lecturer.turn_page(3);
        for _ in 0..2 {
            assert_eq!(lecturer.upload_deck(&create_blank_deck(2)).0, 200);
        }
        if has_restart {
            lecturer.turn_page(2);
            lecturer.kill_at_page(&network, 2);
            lecturer = DeckStation::start(&mut network, 0, options);
        }
        lecturer.send_command("DELETE", "/api/deck", json!({}));
        let deck = lecturer.get_deck();
        assert_eq!(
            (&*deck.name, deck.page, deck.is_advancing),
            ("images", 3, false)
        );
        lecturer.kill_at_page(&network, 3);
    }
}

#[test]
fn screen_size_alone_selects_no_content() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let lecturer = DeckStation::start(&mut network, 0, "--audio-input generated");
    lecturer.send_command("PUT", "/api/screen", json!({"size": "640x360"}));
    lecturer.send_command("POST", "/api/floor", json!({"media": ["audio", "screen"]}));
    let sources = wait_until("the station is heard", TIMEOUT, || {
        let mut slots = lecturer.get_state().slots.into_iter();
        slots.find_map(|slot| slot.sources.filter(|&media| media != MediaSet::default()))
    });
    assert_eq!(sources, MediaSet::from_iter([MediaKind::Audio]));
}

#[test]
fn replaced_capture_is_closed_with_its_code() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let lecturer = DeckStation::start(&mut network, 0, "");
    let captures = [(); 2].map(|()| lecturer.open_capture("screen"));
    assert_eq!(lecturer.upload_deck(&create_blank_deck(1)).0, 200);
    for mut capture in captures {
        let message = std::iter::repeat_with(|| capture.read().unwrap())
            .take(3)
            .find(Message::is_close);
        assert!(
            matches!(message, Some(Message::Close(Some(frame))) if u16::from(frame.code) == 4001)
        );
    }
}

#[test]
#[should_panic(expected = "a replaced capture resumed")]
fn known_issue_replaced_capture_resumes_after_a_restart_without_the_state_directory() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let lecturer = DeckStation::start(&mut network, 0, "");
    let _captures =
        ["laptop", "hall"].map(|id| lecturer.open_capture(&format!("screen?capture_id={id}")));
    drop(lecturer);
    _ = fs::remove_dir_all(network.get_path("state"));
    let lecturer = DeckStation::start(&mut network, 0, "");
    let mut capture = lecturer.open_capture("screen?capture_id=laptop&is_resumed=true");
    assert!(
        capture.read().unwrap().is_close(),
        "a replaced capture resumed"
    );
}

#[test]
fn capture_that_fails_in_its_handshake_leaves_the_room_microphone_off() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let lecturer = DeckStation::start(&mut network, 0, "--audio-input generated");
    lecturer.send_command("POST", "/api/floor", json!({"media": []}));
    let handshake = "GET /api/capture/audio HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\n\
        Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";
    for delay_us in 0..300 {
        let capture = lecturer.open_capture("audio");
        lecturer.send_command("PATCH", "/api/floor", json!({"add": ["audio"]}));
        let mut stream = TcpStream::connect(lecturer.console).unwrap();
        // The station has admitted the connection once it has answered a request.
        stream
            .write_all(b"HEAD /api/deck HTTP/1.1\r\nHost: localhost\r\n\r\n")
            .unwrap();
        stream.peek(&mut [0]).unwrap();
        stream.write_all(handshake.as_bytes()).unwrap();
        let reset_time = Instant::now() + Duration::from_micros(delay_us);
        while Instant::now() < reset_time {}
        // The unread answer makes this a reset.
        drop(stream);
        lecturer.get_state();
        drop(capture);
        wait_until("the audio leaves the request", TIMEOUT, || {
            (lecturer.get_state().own.requested_media == Some(MediaSet::default())).then_some(())
        });
    }
}

#[test]
fn captured_camera_above_its_rate_is_refused() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let mut command = network.create_command(
        "ffmpeg -v error -f lavfi -i color=s=320x240,noise=alls=99 -frames:v 1 -c:v libx264 -qp 10 frame.h264",
    );
    crate::network::run_to_success(&mut command);
    let frame = fs::read(network.get_path("frame.h264")).unwrap();
    let lecturer = DeckStation::start(&mut network, 0, "");
    let mut capture = lecturer.open_capture("video");
    let error = (0..200_u32).find_map(|index| {
        send_frame(
            &mut capture,
            [&(index * 3000).to_be_bytes()[..], &frame].concat(),
        )
    });
    assert!(
        error
            .expect("no frame is refused")
            .contains("exceeds 1500 kbit/s")
    );
}

#[test]
fn mute_countdown_silences_the_screen_and_no_concurrent_change_undoes_it() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let presenter = DeckStation::start(&mut network, 0, "--audio-input generated");
    let speaker = DeckStation::start(&mut network, 1, "--audio-input generated");
    presenter.acquire_floor();
    presenter.send_command("POST", "/api/presenter", json!({}));
    let slot_index = speaker.acquire_floor().slot.index();
    let mut capture = speaker.open_capture("screen");
    let sound_message = [vec![0, 0, 0, 0, 0, 3, 0, 0], vec![0; 4 * 480]].concat();
    assert_eq!(send_frame(&mut capture, sound_message.clone()), None);
    speaker.send_command("PATCH", "/api/floor", json!({"add": ["screen"]}));
    let all_sources = [MediaKind::Audio, MediaKind::Screen];
    presenter.wait_for_sources(slot_index, &all_sources);
    wait_until("the request to mute is accepted", TIMEOUT, || {
        let (path, body) = (
            format!("/api/slots/{slot_index}/request"),
            json!({"action": "mute"}),
        );
        let response = presenter.client.send_request("PUT", &path, Some(&body));
        (response.unwrap().status == 200).then_some(())
    });
    let deadline = Instant::now() + Duration::from_secs(15) + TIMEOUT;
    loop {
        assert!(Instant::now() < deadline, "the countdown has not ended");
        assert_eq!(send_frame(&mut capture, sound_message.clone()), None);
        let countdown = serde_json::to_value(speaker.get_state().own.countdown).unwrap();
        if countdown["status"] == "complied" {
            break;
        }
        let path = format!("/api/countdowns/{}/shown", countdown["id"]);
        _ = speaker.client.send_request("PUT", &path, Some(&json!({})));
        for _ in 0..100 {
            speaker.send_command("PATCH", "/api/floor", json!({"remove": ["video"]}));
        }
    }
    presenter.wait_for_sources(slot_index, &[MediaKind::Screen]);
    speaker.send_command("PATCH", "/api/floor", json!({"add": ["audio"]}));
    assert!(!speaker.get_state().own.screen_sound_muted);
}

/// Each new encoder leaves a gap, whose length depends on the host's load.
#[test]
fn switching_clips_keeps_the_encoder_of_the_voice() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let command = "ffmpeg -f lavfi -i testsrc2=s=64x48 -f lavfi -i sine -t 1 clip.mkv";
    crate::network::run_to_success(&mut network.create_command(command));
    let speaker = DeckStation::start(
        &mut network,
        0,
        "--audio-input generated --screen-input clip.mkv",
    );
    let slot_index = speaker.acquire_floor().slot.index();
    speaker.wait_for_sources(slot_index, &[MediaKind::Audio, MediaKind::Screen]);
    let find_encoder = || {
        let tasks = fs::read_dir(format!("/proc/{}/task", speaker.station.process.id())).unwrap();
        let is_encoder =
            |path: &PathBuf| fs::read(path.join("comm")).is_ok_and(|name| name == b"audio\n");
        let paths = Vec::from_iter(tasks.flatten().map(|task| task.path()).filter(is_encoder));
        <[_; 1]>::try_from(paths).ok()
    };
    let expected = wait_until("one audio encoder runs", TIMEOUT, find_encoder);
    for screen in ["./clip.mkv", "./clip.mkv", "off", "./clip.mkv"] {
        speaker.send_command("PUT", "/api/screen", json!({"screen": screen}));
    }
    assert_eq!(
        wait_until("one audio encoder runs", TIMEOUT, find_encoder),
        expected
    );
}

#[test]
fn capture_that_announces_heartbeats_is_marked_before_the_first_arrives() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let speaker = DeckStation::start(&mut network, 0, "");
    let slot_index = speaker.acquire_floor().slot.index();
    let mut capture = speaker.open_capture("screen?has_heartbeats=true");
    speaker.send_command("PATCH", "/api/floor", json!({"add": ["screen"]}));
    wait_until("the screen is marked as stopped", TIMEOUT, || {
        capture.send(Message::Pong(Default::default())).unwrap();
        speaker.get_state().slots[slot_index]
            .screen_stalled
            .then_some(())
    });
}

#[test]
fn page_that_was_browsed_off_air_is_not_broadcast_in_place_of_one_that_fails() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let lecturer = DeckStation::start(&mut network, 0, "");
    let pages = [
        (PAGE_BOX, "", ""),
        (PAGE_BOX, "", "0 0 99 99 re f"),
        DAMAGED_PAGE,
    ];
    assert_eq!(lecturer.upload_deck(&write_pdf(&pages, &[])).0, 200);
    wait_until("every page is prepared", TIMEOUT, || {
        (lecturer.get_deck().prepared_page_count == 3).then_some(())
    });
    lecturer.turn_page(2);
    lecturer.turn_page(3);
    let slot_index = lecturer.acquire_floor().slot.index();
    wait_until("a picture is output", TIMEOUT, || {
        lecturer.get_state().link.slots[slot_index].screen_age_ms
    });
    assert_eq!(lecturer.get_state().shown_decks[slot_index], None);
    assert_eq!(lecturer.get_deck().placeholder_page, Some(3));
}

#[test]
fn path_of_one_transparent_image_opens_as_a_deck() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let mut command = network.create_command(
        "ffmpeg -v error -f lavfi -i color=red@0:s=64x64,format=rgba -frames:v 1 slide.png",
    );
    crate::network::run_to_success(&mut command);
    let lecturer = DeckStation::start(&mut network, 0, "--screen-input slide.png");
    assert_eq!(lecturer.get_deck().page_count, 1);
    let document = Document::open(&network.get_path("slide.png")).unwrap();
    let page = document.render_page(0, PictureSize::FULL_HD).unwrap();
    assert!(page.picture.to_rgb().iter().all(|&value| value > 250));

    // Only ffmpeg decodes a TIFF file with a palette.
    let mut command =
        network.create_command("ffmpeg -v error -i slide.png -pix_fmt pal8 slide.tif");
    crate::network::run_to_success(&mut command);
    lecturer.send_command("PUT", "/api/screen", json!({"screen": "./slide.tif"}));
    assert_eq!(lecturer.get_state().deck, None);
}

#[test]
fn path_of_a_jpeg_with_an_appended_preview_or_of_a_rotated_image_opens_as_a_deck() {
    /// An `eXIf` chunk that turns the image by 180 degrees.
    const ROTATION_CHUNK: &[u8] = b"\0\0\0\x1aeXIfMM\0\x2a\0\0\0\x08\0\x01\x01\x12\0\x03\0\0\0\x01\0\x03\0\0\0\0\0\0\x84\x5fd\xce";
    const PNG_HEADER_BYTES: usize = 33;
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let [photo, preview, mut slide] = [
        ("64x64", "photo.jpg"),
        ("16x16", "preview.jpg"),
        ("64x64", "slide.png"),
    ]
    .map(|(size, name)| {
        let command = format!("ffmpeg -v error -f lavfi -i color=s={size} -frames:v 1 {name}");
        crate::network::run_to_success(&mut network.create_command(&command));
        fs::read(network.get_path(name)).unwrap()
    });
    slide.splice(PNG_HEADER_BYTES..PNG_HEADER_BYTES, ROTATION_CHUNK.to_vec());
    let lecturer = DeckStation::start(&mut network, 0, "");
    for (name, data) in [
        ("photo.jpg", [photo, preview].concat()),
        ("slide.png", slide),
    ] {
        fs::write(network.get_path(name), data).unwrap();
        lecturer.send_command("PUT", "/api/screen", json!({"screen": format!("./{name}")}));
        assert_eq!(lecturer.get_deck().name, name);
    }
}

#[test]
fn upload_whose_client_has_left_does_not_go_on_air() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    // This renderer creates `started`, and waits while that exists.
    let script = "#!/bin/sh\ntouch started; while [ -e started ]; do sleep 0.05; done\nPATH=${PATH#*:} exec pdftoppm \"$@\"";
    fs::write(network.get_path("pdftoppm"), script).unwrap();
    fs::set_permissions(
        network.get_path("pdftoppm"),
        fs::Permissions::from_mode(0o755),
    )
    .unwrap();
    let (mut command, console) = network.create_station_command(0, OPTIONS);
    command.env("PATH", format!(".:{}", std::env::var("PATH").unwrap()));
    let lecturer = DeckStation::from_command(&network, 0, command, console);
    lecturer.send_command("POST", "/api/floor", json!({"media": []}));
    let data = create_blank_deck(1);
    let header = format!(
        "PUT /api/deck HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n",
        data.len()
    );
    let mut stream = TcpStream::connect(lecturer.console).unwrap();
    stream
        .write_all(&[header.as_bytes(), &data].concat())
        .unwrap();
    let list_uploads = || {
        let directories = fs::read_dir(network.get_path("state"))
            .into_iter()
            .flatten()
            .flatten();
        directories.filter_map(|entry| fs::metadata(entry.path().join("files/deck.pdf")).ok())
    };
    let marker_path = network.get_path("started");
    wait_until("the deck is being checked", TIMEOUT, || {
        marker_path.exists().then_some(())
    });
    stream.shutdown(Shutdown::Write).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    assert_eq!(
        stream.peek(&mut [0]).unwrap(),
        0,
        "the station closes the connection"
    );
    fs::remove_file(marker_path).unwrap();
    wait_until("the upload is discarded", TIMEOUT, || {
        (list_uploads().count() == 0).then_some(())
    });
    assert_eq!(
        lecturer.get_state().own.requested_media,
        Some(MediaSet::default())
    );
}
