//! `/api/capture/KIND`: a browser's microphone, camera or screen, which replaces the configured input.
//!
//! Audio arrives encoded, and a camera either way. Screens arrive as pixels, because the station's
//! screen encoder can bound the size of a frame and a browser's encoder cannot.

use std::time::Duration;

use axum::body::Bytes;
use axum::extract::ws::{CloseCode, Message, WebSocket};
use axum::extract::{Path, Query, State, WebSocketUpgrade};
use axum::response::Response;
use lectern_station::{CaptureInput, StationHandle};
use lectern_types::{Command, MediaKind};
use serde_json::json;

use super::raw_message::{RawMessage, parse_raw_message};
use crate::error::ApiError;

/// Fits a 1920x1080 RGBA picture and its header.
const MAX_MESSAGE_BYTES: usize = 8 << 20;
const PING_INTERVAL: Duration = Duration::from_secs(1);
const MAX_UNANSWERED_PING_COUNT: u32 = 4;
/// The client's user chose the station's deck or input, which continues the source without a gap.
const KEEP_SOURCE_CLOSE_CODE: CloseCode = 4000;

#[derive(serde::Deserialize)]
pub(super) struct CaptureQuery {
    /// Whether a camera arrives as pixels.
    #[serde(default)]
    is_raw: bool,
}

pub(super) async fn upgrade_connection(
    State(station): State<StationHandle>,
    Path(kind): Path<MediaKind>,
    Query(query): Query<CaptureQuery>,
    upgrade: WebSocketUpgrade,
) -> Result<Response, ApiError> {
    let mut capture = Capture {
        input: station.open_capture(kind)?,
        station,
        kind,
        is_raw: kind == MediaKind::Screen || kind == MediaKind::Video && query.is_raw,
    };
    Ok(upgrade
        .max_message_size(MAX_MESSAGE_BYTES)
        .on_upgrade(async move |mut socket| {
            match capture.receive_frames(&mut socket).await {
                Ok(Some(KEEP_SOURCE_CLOSE_CODE)) => return drop(capture),
                Ok(_) => {}
                Err(error) => tracing::debug!(%error, "a capture connection failed"),
            }
            capture.withdraw_source();
        }))
}

struct Capture {
    station: StationHandle,
    kind: MediaKind,
    is_raw: bool,
    input: CaptureInput,
}

impl Capture {
    /// Answers each frame with one reply, which the client uses for flow control.
    ///
    /// Returns the client's close code.
    async fn receive_frames(
        &mut self,
        socket: &mut WebSocket,
    ) -> Result<Option<CloseCode>, axum::Error> {
        let mut close_code = None;
        let mut unanswered_ping_count = 0;
        while unanswered_ping_count <= MAX_UNANSWERED_PING_COUNT {
            let Ok(message) = tokio::time::timeout(PING_INTERVAL, socket.recv()).await else {
                unanswered_ping_count += 1;
                socket.send(Message::Ping(Bytes::new())).await?;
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
            socket.send(Message::text(reply.to_string())).await?;
        }
        Ok(close_code)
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

    /// Removes the source from the floor request, so that closing a tab cannot put the room's
    /// configured microphone or camera on air in place of the browser's.
    fn withdraw_source(self) {
        if self.input.is_current()
            && let Some(media) = self.station.get_requested_media()
        {
            let media = media.iter().filter(|&kind| kind != self.kind).collect();
            if let Err(error) = self.station.execute_command(Command::RequestFloor(media)) {
                tracing::debug!(%error, "cannot withdraw a captured source");
            }
        }
    }
}
