//! The server side of a WebSocket that only sends.
//!
//! A general WebSocket copies each message into a buffer per connection, which stays as large as
//! the largest keyframe. This one writes messages that were framed once for all connections.

use std::io::{self, Cursor, IoSlice};
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use hyper::upgrade::{OnUpgrade, Upgraded};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::broadcast;
use tokio::time::{Instant, timeout};
use tungstenite::handshake::derive_accept_key;
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Control, OpCode};

use crate::error::ApiError;

/// A client that takes longer to accept one batch is disconnected.
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_INPUT_PAYLOAD_BYTES: u64 = 1024;
const READ_BUFFER_BYTES: usize = 256;
/// A client has nothing to send but pings and pongs, so one that sends more frames is disconnected.
const MAX_INPUT_FRAMES_PER_SECOND: u32 = 200;

/// A request to open a WebSocket (RFC 6455, section 4.2).
pub(super) struct Handshake {
    accept_key: String,
    upgrade: OnUpgrade,
}

impl<S: Sync> FromRequestParts<S> for Handshake {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let key = parts.headers.get(header::SEC_WEBSOCKET_KEY);
        match (key, parts.extensions.remove()) {
            (Some(key), Some(upgrade)) => Ok(Self {
                accept_key: derive_accept_key(key.as_bytes()),
                upgrade,
            }),
            _ => Err(ApiError::bad_request(
                "this path accepts only WebSocket connections",
            )),
        }
    }
}

impl Handshake {
    /// Returns the response, and the socket that opens once the response has been sent.
    pub fn accept(self) -> (Response, impl Future<Output = io::Result<ViewerSocket>>) {
        let headers = [
            (header::CONNECTION, "upgrade"),
            (header::UPGRADE, "websocket"),
            (header::SEC_WEBSOCKET_ACCEPT, &self.accept_key),
        ];
        let response = (StatusCode::SWITCHING_PROTOCOLS, headers).into_response();
        (response, async {
            Ok(ViewerSocket {
                stream: TokioIo::new(self.upgrade.await.map_err(io::Error::other)?),
                input: Vec::new(),
                input_window: (Instant::now(), 0),
                output: Vec::new(),
            })
        })
    }
}

pub(super) struct ViewerSocket {
    stream: TokioIo<Upgraded>,
    /// The start of a frame from the client.
    input: Vec<u8>,
    /// The start of the current second, and the number of frames received in it.
    input_window: (Instant, u32),
    /// Framed messages, or their parts.
    output: Vec<Bytes>,
}

/// Appends the header of a message with `payload_length` bytes to `buffer`.
pub(super) fn write_header(buffer: &mut Vec<u8>, opcode: OpCode, payload_length: usize) {
    let header = FrameHeader {
        opcode,
        ..FrameHeader::default()
    };
    header
        .format(payload_length as u64, buffer)
        .expect("writing to a Vec cannot fail");
}

/// Returns a whole message.
pub(super) fn encode_message(opcode: OpCode, payload: &[u8]) -> Vec<u8> {
    let mut message = Vec::new();
    write_header(&mut message, opcode, payload.len());
    message.extend_from_slice(payload);
    message
}

impl ViewerSocket {
    /// Sends `first_items` and then `items`, which hold framed messages, until the connection ends.
    ///
    /// A client that misses an item is disconnected. `on_input` is called whenever the client sends data.
    pub async fn forward_items(
        mut self,
        first_items: Vec<Bytes>,
        mut items: broadcast::Receiver<Bytes>,
        on_input: impl Fn(),
    ) -> io::Result<()> {
        self.output = first_items;
        let mut buffer = [0; READ_BUFFER_BYTES];
        loop {
            self.flush_messages().await?;
            tokio::select! {
                biased;
                item = items.recv() => {
                    self.output.push(item.map_err(io::Error::other)?);
                    for _ in 0..items.len() {
                        self.output.push(items.try_recv().map_err(io::Error::other)?);
                    }
                }
                length = self.stream.read(&mut buffer) => {
                    let data = &buffer[..length?];
                    if data.is_empty() || self.handle_input(data)? {
                        return self.flush_messages().await;
                    }
                    on_input();
                }
            }
        }
    }

    /// Queues the replies to the client's control frames, and returns whether it closed the WebSocket.
    fn handle_input(&mut self, data: &[u8]) -> io::Result<bool> {
        self.input.extend_from_slice(data);
        while let Some((opcode, payload)) = take_frame(&mut self.input)? {
            if self.input_window.0.elapsed() >= Duration::from_secs(1) {
                self.input_window = (Instant::now(), 0);
            }
            self.input_window.1 += 1;
            match opcode {
                _ if self.input_window.1 > MAX_INPUT_FRAMES_PER_SECOND => {
                    return Err(io::Error::other("the client exceeded the input frame rate"));
                }
                OpCode::Control(Control::Ping) => self
                    .output
                    .push(encode_message(OpCode::Control(Control::Pong), &payload).into()),
                OpCode::Control(Control::Close) => {
                    self.output.push(encode_message(opcode, &payload).into());
                    return Ok(true);
                }
                _ => {}
            }
        }
        Ok(false)
    }

    async fn flush_messages(&mut self) -> io::Result<()> {
        if self.output.is_empty() {
            return Ok(());
        }
        let mut slices: Vec<_> = self.output.iter().map(|data| IoSlice::new(data)).collect();
        let write = async {
            let mut unsent = &mut slices[..];
            while !unsent.is_empty() {
                match self.stream.write_vectored(unsent).await? {
                    0 => return Err(io::ErrorKind::WriteZero.into()),
                    length => IoSlice::advance_slices(&mut unsent, length),
                }
            }
            self.stream.flush().await
        };
        timeout(WRITE_TIMEOUT, write).await??;
        self.output.clear();
        Ok(())
    }
}

/// Removes the first frame from `input` if it is complete, and returns its opcode and unmasked payload.
fn take_frame(input: &mut Vec<u8>) -> io::Result<Option<(OpCode, Bytes)>> {
    let mut cursor = Cursor::new(&input);
    let Some((header, length)) = FrameHeader::parse(&mut cursor).map_err(io::Error::other)? else {
        return Ok(None);
    };
    if length > MAX_INPUT_PAYLOAD_BYTES {
        return Err(io::Error::other(format!(
            "the client sent a frame of {length} bytes"
        )));
    }
    let start = cursor.position() as usize;
    let end = start + length as usize;
    if input.len() < end {
        return Ok(None);
    }
    let mask = header.mask.unwrap_or_default().into_iter().cycle();
    let payload = input
        .drain(..end)
        .skip(start)
        .zip(mask)
        .map(|(byte, mask)| byte ^ mask);
    Ok(Some((header.opcode, payload.collect())))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    #[test]
    fn masked_ping_is_returned_once_its_last_byte_has_arrived() {
        let mut input = vec![0x89, 0x82, 1, 2, 3, 4, b'h' ^ 1];
        assert_eq!(take_frame(&mut input).unwrap(), None);
        input.extend([b'i' ^ 2, 0x88]);
        assert_eq!(
            take_frame(&mut input).unwrap(),
            Some((OpCode::Control(Control::Ping), "hi".into()))
        );
        assert_eq!(input, [0x88]);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn arbitrary_input_is_consumed_or_refused(mut input in prop::collection::vec(any::<u8>(), 0..4096)) {
            let result = std::iter::repeat_with(|| take_frame(&mut input)).find(|result| !matches!(result, Ok(Some(_))));
            prop_assert!(result.unwrap().is_err() || input.len() < MAX_INPUT_PAYLOAD_BYTES as usize + 14);
        }
    }
}
