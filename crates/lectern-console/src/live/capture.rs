//! `/api/capture/KIND`: a browser's microphone, camera or screen, which replaces the configured input.
//!
//! Audio arrives encoded, and a camera either way. Screens arrive as pixels, because the station's
//! screen encoder can bound the size of a frame and a browser's encoder cannot.

use std::time::{Duration, Instant};

use axum::body::Bytes;
use axum::extract::ws::{CloseCode, CloseFrame, Message, WebSocket};
use axum::extract::{Path, Query, State, WebSocketUpgrade};
use axum::response::Response;
use lectern_station::{CaptureInput, StationHandle};
use lectern_types::MediaKind;
use serde_json::json;
use tokio::sync::Semaphore;

use super::capture_delay::CaptureDelay;
use super::raw_message::{RawMessage, is_sound_message, parse_raw_message};
use crate::error::ApiError;

/// Fits a 1920x1080 RGBA picture and its header.
const MAX_MESSAGE_BYTES: usize = 8 << 20;
const PING_INTERVAL: Duration = Duration::from_secs(1);
const MAX_UNANSWERED_PING_COUNT: u32 = 4;
/// The client's user chose the station's deck or input, which continues the source without a gap.
const KEEP_SOURCE_CLOSE_CODE: CloseCode = 4000;
/// Another capture or an uploaded deck has taken the source, so the client must not connect again.
const REPLACED_CLOSE_CODE: CloseCode = 4001;
/// How long a client may take to confirm the end of its connection.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);

/// The replaced connections that wait for a confirmation, each with the buffer of a message.
static CLOSING_CONNECTIONS: Semaphore = Semaphore::const_new(6);

#[derive(serde::Deserialize)]
pub(super) struct CaptureQuery {
    /// Whether a camera arrives as pixels.
    #[serde(default)]
    is_raw: bool,
    /// The same for each connection of one capture.
    #[serde(default)]
    capture_id: String,
    /// Whether the client connects again by itself, and not because its user chose the source.
    #[serde(default)]
    is_resumed: bool,
    /// Whether the client sends a heartbeat at once, so that its delay shows before its first picture arrives.
    #[serde(default)]
    has_heartbeats: bool,
}

pub(super) async fn upgrade_connection(
    State(station): State<StationHandle>,
    Path(kind): Path<MediaKind>,
    Query(query): Query<CaptureQuery>,
    upgrade: WebSocketUpgrade,
) -> Result<Response, ApiError> {
    let upgrade = upgrade.max_message_size(MAX_MESSAGE_BYTES);
    let Some(input) = station.open_capture(kind, &query.capture_id, query.is_resumed)? else {
        return Ok(upgrade.on_upgrade(close_replaced));
    };
    let mut capture = Capture {
        input,
        is_resumed: query.is_resumed,
        has_heartbeats: query.has_heartbeats,
        station,
        is_raw: kind == MediaKind::Screen || kind == MediaKind::Video && query.is_raw,
    };
    Ok(upgrade.on_upgrade(async move |mut socket| {
        match capture.receive_frames(&mut socket).await {
            Ok(Some(KEEP_SOURCE_CLOSE_CODE)) => capture.input.close_keeping_source(),
            Ok(Some(REPLACED_CLOSE_CODE)) => {
                drop(capture);
                close_replaced(socket).await;
            }
            Ok(_) => drop(capture),
            Err(error) => {
                drop(capture);
                tracing::debug!(%error, "a capture connection failed");
            }
        }
    }))
}

/// Reads until the client confirms, because unread frames would reset the connection before the code arrives.
async fn close_replaced(mut socket: WebSocket) {
    let permit = CLOSING_CONNECTIONS.try_acquire();
    let frame = CloseFrame {
        code: REPLACED_CLOSE_CODE,
        reason: "another client has taken over the input".into(),
    };
    let exchange = async {
        if permit.is_ok() && socket.send(Message::Close(Some(frame))).await.is_ok() {
            while let Some(Ok(_)) = socket.recv().await {}
        }
    };
    _ = tokio::time::timeout(CLOSE_TIMEOUT, exchange).await;
}

struct Capture {
    station: StationHandle,
    is_raw: bool,
    is_resumed: bool,
    has_heartbeats: bool,
    input: CaptureInput,
}

impl Capture {
    /// Answers each frame with one reply, which the client uses for flow control.
    ///
    /// Returns the close code: the client's, or [`REPLACED_CLOSE_CODE`].
    async fn receive_frames(
        &mut self,
        socket: &mut WebSocket,
    ) -> Result<Option<CloseCode>, axum::Error> {
        if self.is_resumed {
            let confirmation = json!({"is_resumed": true}).to_string();
            self.send_message(socket, Message::text(confirmation))
                .await?;
        }
        let mut close_code = None;
        let mut unanswered_ping_count = 0;
        let (mut delay, mut is_stalled) = (
            CaptureDelay::starting_at(Instant::now(), self.has_heartbeats),
            false,
        );
        while unanswered_ping_count <= MAX_UNANSWERED_PING_COUNT {
            let message = tokio::select! {
                biased;
                () = self.input.wait_for_replacement() => return Ok(Some(REPLACED_CLOSE_CODE)),
                message = tokio::time::timeout(PING_INTERVAL, socket.recv()) => message,
            };
            let now = Instant::now();
            match &message {
                Ok(Some(Ok(Message::Text(_)))) if delay.record_heartbeat(now) => {
                    let probe = Message::Ping(Bytes::from_static(CaptureDelay::PROBE));
                    self.send_message(socket, probe).await?;
                }
                Ok(Some(Ok(Message::Pong(payload)))) if payload == CaptureDelay::PROBE => {
                    delay.record_answer(now)
                }
                // A clip's sound goes on while its page cannot read its pictures.
                Ok(Some(Ok(Message::Binary(message)))) if !is_sound_message(message) => {
                    delay.record_picture(now)
                }
                _ => {}
            }
            if delay.is_stalled(now) != is_stalled {
                is_stalled = !is_stalled;
                self.input.set_stalled(is_stalled);
            }
            let Ok(message) = message else {
                unanswered_ping_count += 1;
                self.send_message(socket, Message::Ping(Bytes::new()))
                    .await?;
                continue;
            };
            unanswered_ping_count = 0;
            let result = match message.transpose()? {
                Some(Message::Binary(message)) if self.is_raw => self.push_raw(message).await,
                Some(Message::Binary(message)) => self.push_encoded(&message),
                Some(Message::Close(frame)) => {
                    close_code = frame.map(|frame| frame.code);
                    continue;
                }
                Some(_) => continue,
                None => break,
            };
            let reply = json!({
                "error": result.err().map(|error| error.message),
                "needs_keyframe": self.input.take_keyframe_request(),
                "has_motion": self.input.take_motion(),
            });
            self.send_message(socket, Message::text(reply.to_string()))
                .await?;
        }
        Ok(close_code)
    }

    /// Stops waiting for a client that does not read once its capture is replaced.
    async fn send_message(
        &self,
        socket: &mut WebSocket,
        message: Message,
    ) -> Result<(), axum::Error> {
        tokio::select! {
            biased;
            result = socket.send(message) => result,
            () = self.input.wait_for_replacement() => Ok(()),
        }
    }

    /// Accepts a 32-bit media timestamp followed by one Opus packet or one H.264 access unit.
    fn push_encoded(&mut self, message: &[u8]) -> Result<(), ApiError> {
        let (timestamp, data) = message
            .split_first_chunk()
            .ok_or_else(|| ApiError::bad_request("the frame has no timestamp"))?;
        let rtp_timestamp = u32::from_be_bytes(*timestamp);
        Ok(self.input.push_encoded(rtp_timestamp, data)?)
    }

    async fn push_raw(&mut self, message: Bytes) -> Result<(), ApiError> {
        let capture_time = self.station.get_time();
        // Color conversion takes milliseconds, and this thread also forwards audio.
        let conversion = tokio::task::spawn_blocking(move || parse_raw_message(&message));
        Ok(match conversion.await.map_err(ApiError::bad_request)?? {
            RawMessage::Picture {
                picture,
                is_scene_change,
            } => self
                .input
                .push_picture(capture_time, picture, is_scene_change),
            RawMessage::Sound {
                rtp_timestamp,
                samples,
            } => self.input.push_sound(rtp_timestamp, &samples),
        }?)
    }
}
