//! `/api/capture/KIND`: a browser's microphone, camera or screen, which replaces the configured input.
//!
//! Audio and camera frames arrive encoded. Screens arrive as pixels, because the station's screen
//! encoder can bound the size of a frame and a browser's encoder cannot.

use std::time::Duration;

use axum::body::Bytes;
use axum::extract::ws::{Message, WebSocket};
use axum::extract::{Path, State, WebSocketUpgrade};
use axum::response::Response;
use lectern_codec::{Picture, PictureSize};
use lectern_station::{CaptureInput, StationHandle};
use lectern_types::{Command, MediaKind};
use serde_json::json;

use crate::error::ApiError;

/// Fits a 1920x1080 RGBA picture and its header.
const MAX_MESSAGE_BYTES: usize = 8 << 20;
const PING_INTERVAL: Duration = Duration::from_secs(1);
const MAX_UNANSWERED_PING_COUNT: u32 = 4;

pub(super) async fn upgrade_connection(
    State(station): State<StationHandle>,
    Path(kind): Path<MediaKind>,
    upgrade: WebSocketUpgrade,
) -> Result<Response, ApiError> {
    let mut capture = Capture {
        input: station.open_capture(kind)?,
        station,
        kind,
    };
    Ok(upgrade
        .max_message_size(MAX_MESSAGE_BYTES)
        .on_upgrade(async move |mut socket| {
            if let Err(error) = capture.receive_frames(&mut socket).await {
                tracing::debug!(%error, "a capture connection failed");
            }
            capture.withdraw_source();
        }))
}

struct Capture {
    station: StationHandle,
    kind: MediaKind,
    input: CaptureInput,
}

impl Capture {
    /// Answers each frame with one reply, which the client uses for flow control.
    async fn receive_frames(&mut self, socket: &mut WebSocket) -> Result<(), axum::Error> {
        let mut unanswered_ping_count = 0;
        while unanswered_ping_count <= MAX_UNANSWERED_PING_COUNT {
            let Ok(message) = tokio::time::timeout(PING_INTERVAL, socket.recv()).await else {
                unanswered_ping_count += 1;
                socket.send(Message::Ping(Bytes::new())).await?;
                continue;
            };
            unanswered_ping_count = 0;
            let result = match message.transpose()? {
                Some(Message::Binary(message)) if self.kind == MediaKind::Screen => {
                    self.push_picture(message).await
                }
                Some(Message::Binary(message)) => self.push_encoded(&message),
                Some(_) => continue,
                None => break,
            };
            let reply = json!({
                "error": result.err().map(|error| error.message),
                "needs_keyframe": self.input.take_keyframe_request(),
            });
            socket.send(Message::text(reply.to_string())).await?;
        }
        Ok(())
    }

    /// Accepts a 32-bit media timestamp followed by one Opus packet or one H.264 access unit.
    fn push_encoded(&mut self, message: &[u8]) -> Result<(), ApiError> {
        let (timestamp, data) = message
            .split_first_chunk()
            .ok_or_else(|| ApiError::bad_request("the frame has no timestamp"))?;
        let rtp_timestamp = u32::from_be_bytes(*timestamp);
        Ok(self.input.push_encoded(rtp_timestamp, data)?)
    }

    async fn push_picture(&mut self, message: Bytes) -> Result<(), ApiError> {
        let capture_time = self.station.get_time();
        // Color conversion takes milliseconds, and this thread also forwards audio.
        let conversion = tokio::task::spawn_blocking(move || parse_picture(&message));
        let (picture, is_scene_change) = conversion.await.map_err(ApiError::bad_request)??;
        Ok(self
            .input
            .push_picture(capture_time, picture, is_scene_change)?)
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

/// Parses a 16-bit width and height, a scene change flag, three bytes of padding and RGBA pixels.
fn parse_picture(message: &[u8]) -> Result<(Picture, bool), ApiError> {
    let (header, pixels) = message
        .split_first_chunk::<8>()
        .ok_or_else(|| ApiError::bad_request("the picture has no header"))?;
    let read_side = |offset: usize| u16::from_be_bytes([header[offset], header[offset + 1]]).into();
    let picture = Picture::try_from_rgba(PictureSize::new(read_side(0), read_side(2)), pixels);
    Ok((picture.map_err(ApiError::bad_request)?, header[4] != 0))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn picture_is_accepted_only_with_a_valid_size_and_length(width in 0..40_u8, height in 0..40_u8, missing_byte_count in 0..2_usize) {
            let mut message = vec![0, width, 0, height, 1, 0, 0, 0];
            message.resize(8 + usize::from(width) * usize::from(height) * 4 - missing_byte_count, 200);
            let result = parse_picture(&message);
            if missing_byte_count > 0 || width.min(height) == 0 {
                prop_assert!(result.is_err());
            } else if width.min(height) >= 16 && (width | height) % 2 == 0 {
                let (picture, is_scene_change) = result.unwrap();
                prop_assert_eq!(picture.get_size(), PictureSize::new(width.into(), height.into()));
                prop_assert!(is_scene_change);
            }
        }
    }
}
