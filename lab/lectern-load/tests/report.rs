//! The report on a mock station that has no camera and drops connections.

use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use clap::Parser;
use lectern_load::{LoadOptions, run_load};
use serde_json::{Value, json};
use tokio_tungstenite::tungstenite::handshake::server::Request;
use tokio_tungstenite::tungstenite::{Message, accept_hdr};

const FRAME_INTERVAL_US: u64 = 50_000;
const SLOT_INDEX: u8 = 2;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: LoadOptions,
}

/// Sends the state or frames. A screen's connection ends without a close frame after `screen_frame_limit` frames.
fn serve_connection(
    stream: TcpStream,
    start_time: Instant,
    sources: &Value,
    screen_frame_limit: usize,
) -> anyhow::Result<()> {
    let mut path = String::new();
    let record_path = |request: &Request, response| {
        path = request.uri().path().into();
        Ok(response)
    };
    let mut socket = accept_hdr(stream, record_path).map_err(|error| anyhow::anyhow!("{error}"))?;
    if path == "/api/events" {
        let state =
            json!({"slots": [{}, {}, {"holder": "Namur", "grant": "2-1", "sources": sources}, {}]});
        socket.send(Message::text(state.to_string()))?;
        return Ok(socket.read().map(drop)?);
    }
    let (grant, frame_limit) = match path == "/api/audio" {
        true => (vec![SLOT_INDEX; 9], usize::MAX),
        false => (vec![], screen_frame_limit),
    };
    for _ in 0..frame_limit {
        let time_us = start_time.elapsed().as_micros() as u64;
        let capture_time_us = time_us - time_us % FRAME_INTERVAL_US;
        let parts = [
            &grant[..],
            &time_us.to_be_bytes(),
            &capture_time_us.to_be_bytes(),
            &[0; 20],
        ];
        socket.send(Message::binary(parts.concat()))?;
        std::thread::sleep(Duration::from_micros(FRAME_INTERVAL_US));
    }
    Ok(())
}

fn run_against_mock(sources: Value, screen_frame_limit: usize) -> anyhow::Result<Value> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let (link, start_time) = (
        format!("http://{}/", listener.local_addr()?),
        Instant::now(),
    );
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let sources = sources.clone();
            std::thread::spawn(move || {
                serve_connection(stream, start_time, &sources, screen_frame_limit)
            });
        }
    });
    let arguments = Arguments::parse_from(["load", &link, "--viewer-count=1", "--duration-s=1"]);
    Ok(json!(run_load(&arguments.options)?))
}

#[test]
fn lecture_without_a_camera_is_measured() {
    let report = run_against_mock(json!(["audio", "screen"]), usize::MAX).unwrap();
    assert_eq!(
        (&report["video"], &report["failure_counts"]),
        (&Value::Null, &json!({}))
    );
    assert!(report["screen"]["frame_count"].as_u64() > Some(0));
}

#[test]
fn pictures_are_counted_in_their_slot() {
    let report = run_against_mock(json!(["audio", "video", "screen"]), usize::MAX).unwrap();
    for stream in ["audio", "screen", "video"].map(|name| &report[name]) {
        assert!(stream["frame_count"].as_u64() > Some(0));
        assert_eq!(
            stream["frame_counts_by_slot"],
            json!([0, 0, stream["frame_count"], 0])
        );
    }
}

#[test]
fn dropped_connections_are_counted_beside_the_figures() {
    let report = run_against_mock(json!(["audio", "video", "screen"]), 4).unwrap();
    assert!(report["screen"]["age_p50_ms"].is_number());
    let errors: Vec<_> = report["failure_counts"]
        .as_object()
        .unwrap()
        .keys()
        .collect();
    assert!(
        !errors.is_empty()
            && errors
                .iter()
                .all(|error| error.starts_with("/api/streams/2-1/")),
        "{errors:?}"
    );
}

#[test]
fn silent_channel_is_refused() {
    let error = run_against_mock(json!([]), 0).unwrap_err();
    assert_eq!(
        error.to_string(),
        "no sound or picture of any speaker is on air"
    );
}
