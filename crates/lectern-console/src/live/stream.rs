//! `/api/streams/GRANT/KIND`: the encoded frames of one source.

use axum::extract::ws::{Message, WebSocket};
use axum::extract::{Path, State, WebSocketUpgrade};
use axum::response::Response;
use lectern_station::{StationHandle, Subscription};
use lectern_types::{Event, GrantId, LocalTime, MediaKind, OutputFrame};

use crate::api::GrantText;

const KEYFRAME_FLAG: u8 = 1;
/// The frame is needed only as a reference: a newer one follows at once.
const SUPERSEDED_FLAG: u8 = 2;

pub(super) async fn upgrade_connection(
    State(station): State<StationHandle>,
    Path((grant, kind)): Path<(GrantText, MediaKind)>,
    upgrade: WebSocketUpgrade,
) -> Response {
    super::limit_input(upgrade).on_upgrade(async move |socket| {
        if let Err(error) = send_frames(socket, &station, grant.0, kind).await {
            tracing::debug!(%error, "a stream connection failed");
        }
    })
}

/// Sends the current reference chain and then every new frame.
///
/// A client that falls behind the subscription is disconnected, never sent a chain with a gap.
async fn send_frames(
    mut socket: WebSocket,
    station: &StationHandle,
    grant: GrantId,
    kind: MediaKind,
) -> Result<(), axum::Error> {
    let is_selected = |frame: &OutputFrame| frame.grant == grant && frame.kind == kind;
    let Subscription {
        mut frames,
        mut events,
        ..
    } = station.subscribe();
    frames.retain(is_selected);
    let chain_length = frames.len();
    for (index, frame) in frames.into_iter().enumerate() {
        socket
            .send(encode_frame(
                &frame,
                station.get_time(),
                index + 1 < chain_length,
            ))
            .await?;
    }
    loop {
        tokio::select! {
            message = socket.recv() => if message.transpose()?.is_none() {
                return Ok(());
            },
            event = events.recv() => if let Event::Frame(frame) = event.map_err(axum::Error::new)? && is_selected(&frame) {
                socket.send(encode_frame(&frame, station.get_time(), false)).await?;
            },
        }
    }
}

/// Writes the format that `client/media/frame-socket.js` reads.
fn encode_frame(frame: &OutputFrame, now: LocalTime, is_superseded: bool) -> Message {
    let flags = (u8::from(frame.reference_distance == 0) * KEYFRAME_FLAG)
        | (u8::from(is_superseded) * SUPERSEDED_FLAG);
    let fields: [&[u8]; 6] = [
        &now.as_micros().to_be_bytes(),
        &frame.capture_time.as_micros().to_be_bytes(),
        &frame.rtp_timestamp.to_be_bytes(),
        &frame.scene.0.to_be_bytes(),
        &[flags],
        &frame.data,
    ];
    Message::binary(fields.concat())
}
