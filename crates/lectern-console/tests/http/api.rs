//! Requests as scripts send them.

use std::sync::mpsc::{self, TryRecvError};
use std::thread;
use std::time::Duration;

use lectern_console::api::StateResponse;
use lectern_station::InputSpec;
use lectern_types::{MediaKind, MediaSet};
use serde_json::json;

use crate::support::TestStation;

#[test]
fn new_station_reports_unknown_slots_and_no_presenter() {
    let state = TestStation::start(|_, _| {})
        .send_request("GET /api/state", "")
        .parse_json();
    for slot in state["slots"].as_array().unwrap() {
        assert_eq!(
            (&slot["state"], slot.get("holder")),
            (&json!("unknown"), Some(&json!(null)))
        );
    }
    assert_eq!(state.get("presenter"), Some(&json!(null)));
    assert_eq!(
        &*serde_json::from_value::<StateResponse>(state).unwrap().name,
        "Namur"
    );
}

#[test]
fn floor_request_without_media_selects_the_configured_inputs() {
    let station = TestStation::start(|options, _| options.audio_input = Some(InputSpec::Generated));
    let get_media =
        || station.send_request("GET /api/floor", "").parse_json()["requested_media"].take();
    let curl_headers = [
        "Host: localhost",
        "Content-Type: application/x-www-form-urlencoded",
    ];
    for body in ["", "{}", "\u{feff}{}\r\n"] {
        assert_eq!(
            station
                .send_with_headers("POST /api/floor", &curl_headers, body)
                .status,
            200
        );
        assert_eq!(get_media(), json!(["audio"]));
        assert_eq!(
            station
                .send_request("PATCH /api/floor", r#"{"media": []}"#)
                .status,
            200
        );
        assert_eq!(get_media(), json!([]));
        for (change, expected_media) in [
            (r#"{"add": ["screen"]}"#, json!(["screen"])),
            (r#"{"add": ["audio"]}"#, json!(["audio", "screen"])),
            (r#"{"remove": ["screen", "video"]}"#, json!(["audio"])),
        ] {
            assert_eq!(station.send_request("PATCH /api/floor", change).status, 200);
            assert_eq!(get_media(), expected_media);
        }
        assert_eq!(station.send_request("DELETE /api/floor", body).status, 200);
        assert_eq!(get_media(), json!(null));
    }
}

#[test]
fn refusals_name_their_cause() {
    let station = TestStation::start(|_, _| {});
    let long_text = json!({"text": "a".repeat(65_537)}).to_string();
    for (request, body, expected_status, expected_text) in [
        ("POST /api/floor", "{", 400, "invalid JSON"),
        ("POST /api/floor", r#"{"medium": []}"#, 400, "medium"),
        ("POST /api/floor", r#"{"media": ["text"]}"#, 400, "text"),
        ("DELETE /api/floor", r#"{"to_slot": 2}"#, 400, "to_slot"),
        ("PATCH /api/floor", "", 409, "not requested"),
        ("GET /api/floor?wait=1", "", 400, "grant"),
        ("PUT /api/floor", "", 405, "method"),
        ("DELETE /api/presenter", r#"{"to_slot": 4}"#, 400, "0 to 3"),
        (
            "PUT /api/pointer",
            r#"{"x": 0.5, "y": 1.5}"#,
            400,
            "y is 1.5",
        ),
        (
            "PUT /api/pointer",
            r#"{"x": 0.5, "y": 0.5}"#,
            409,
            "not the presenter",
        ),
        (
            "PUT /api/focus",
            r#"{"areas": [{"x": 1, "y": 0, "width": 1, "height": 0}]}"#,
            400,
            "x + width",
        ),
        (
            "PATCH /api/floor",
            r#"{"mute_screen_sound": null}"#,
            400,
            "null",
        ),
        ("PATCH /api/floor", r#"{"captured": null}"#, 400, "null"),
        ("PUT /api/description", &long_text, 400, "65536"),
        ("POST /api/questions", &long_text, 400, "500"),
        ("DELETE /api/questions/xyz", "", 400, "hexadecimal"),
        (
            "DELETE /api/questions/00000000000000ff",
            "",
            404,
            "no question",
        ),
        ("PUT /api/screen", r#"{"size": "large"}"#, 400, "large"),
        ("GET /api/slots/4/sdp", "", 404, "0 to 3"),
        ("GET /api/slots/0/sdp?media=text", "", 400, "text"),
        ("GET /api/slots/0/sdp", "", 409, "--rtp-output"),
        ("GET /../Cargo.toml", "", 404, "no route"),
    ] {
        let response = station.send_request(request, body);
        let message = response.parse_json()["error"].take();
        assert_eq!(response.status, expected_status, "{request}: {message}");
        assert!(
            message.as_str().unwrap().contains(expected_text),
            "{request}: {message}"
        );
    }
}

#[test]
fn largest_description_fits_the_body_limit_when_every_byte_is_escaped() {
    let body = format!(r#"{{"text": "{}"}}"#, r"\u0041".repeat(65_536));
    assert_eq!(
        TestStation::start(|_, _| {})
            .send_request("PUT /api/description", &body)
            .status,
        200
    );
}

#[test]
fn receive_only_station_refuses_to_transmit() {
    let station = TestStation::start(|options, _| options.uplink = None);
    for request in [
        "POST /api/floor",
        "POST /api/presenter",
        "POST /api/questions",
    ] {
        let response = station.send_request(request, "");
        assert!(
            response.status == 409 && response.body.contains("receive-only"),
            "{request}: {}",
            response.body
        );
    }
}

#[test]
fn sdp_file_lists_the_selected_media_on_the_ports_of_its_slot() {
    let station =
        TestStation::start(|options, _| options.rtp_output = "127.0.0.1:5000".parse().ok());
    let sdp = station
        .send_request("GET /api/slots/2/sdp?media=audio,screen", "")
        .body;
    let media_lines: Vec<_> = sdp.lines().filter(|line| line.starts_with("m=")).collect();
    assert_eq!(
        media_lines,
        ["m=audio 5012 RTP/AVP 111", "m=video 5016 RTP/AVP 96"]
    );
}

#[test]
fn invalid_path_and_query_parameters_are_refused_in_json() {
    let station = TestStation::start(|_, _| {});
    for path in [
        "/api/deck/pages/first",
        "/api/slots/x/pages/1",
        "/api/streams/0-01/smell",
        "/api/streams/0-01/video?codec=none",
        "/api/capture/audio",
    ] {
        let response = station.send_request(&format!("GET {path}"), "");
        assert_eq!(response.status, 400, "{path}");
        assert!(response.parse_json()["error"].is_string(), "{path}");
    }
}

/// The handle stands for a countdown, which changes the request on another thread than the console's.
#[test]
fn change_of_sources_undoes_no_concurrent_mute() {
    let station = TestStation::start(|_, _| ());
    let handle = station.daemon.get_handle();
    let response = station.send_request("POST /api/floor", r#"{"media": []}"#);
    assert_eq!(response.status, 200);
    let (stop_sender, stop_receiver) = mpsc::channel::<()>();
    let switch_thread = thread::spawn(move || {
        let mut expected = MediaSet::default();
        while stop_receiver.try_recv() == Err(TryRecvError::Empty) {
            let (previous, mut actual) = (expected, None);
            let is_muted = !previous.contains(MediaKind::Audio);
            expected = MediaSet::from_iter(is_muted.then_some(MediaKind::Audio));
            let switch_microphone = |current| {
                actual = current;
                Some(expected)
            };
            let result = handle.update_floor_request(false, MediaSet::default(), switch_microphone);
            assert!(result.unwrap());
            assert_eq!(actual, Some(previous), "a change was undone");
            thread::sleep(Duration::from_micros(20));
        }
    });
    for _ in 0..2000 {
        station.send_request("PATCH /api/floor", r#"{"remove": ["video"]}"#);
    }
    drop(stop_sender);
    switch_thread.join().unwrap();
}

#[test]
fn two_clients_that_repeat_one_request_keep_each_others_sources() {
    let station = TestStation::start(|options, _| options.audio_input = Some(InputSpec::Generated));
    for body in [r#"{"add": ["video"]}"#, r#"{"add": ["screen"]}"#] {
        station.send_request("POST /api/floor", body);
    }
    let own = station.send_request("GET /api/floor", "").parse_json();
    assert_eq!(own["requested_media"], json!(["video", "screen"]));
}

#[test]
fn mute_of_the_screens_sound_switches_no_input_on() {
    let station = TestStation::start(|options, _| options.audio_input = Some(InputSpec::Generated));
    station.send_request("POST /api/floor", r#"{"media": []}"#);
    for body in [
        r#"{"mute_screen_sound": false}"#,
        r#"{"captured": []}"#,
        r#"{"mute_screen_sound": true}"#,
    ] {
        station.send_request("PATCH /api/floor", body);
    }
    let own = station.send_request("GET /api/floor", "").parse_json();
    assert_eq!(own["requested_media"], json!([]));
    assert_eq!(own["screen_sound_muted"], true);
}
