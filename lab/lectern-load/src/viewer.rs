//! One connection of one viewer.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::StreamExt;
use lectern_trace::{Micros, read_observer_clock};
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};
use tokio_tungstenite::tungstenite::Message;

use crate::connection::Connector;
use crate::report::Arrival;

pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);
/// A slow viewer reads a third of a camera's frames per second.
const SLOW_READ_INTERVAL: Duration = Duration::from_millis(100);
/// The page's own delay before it reconnects.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(250);

/// One of the WebSockets of a page.
#[derive(Clone)]
pub(crate) enum Stream {
    Events,
    Audio,
    Picture {
        slot: u8,
        grant: String,
        kind: &'static str,
    },
}

impl Stream {
    pub fn format_path(&self) -> String {
        match self {
            Self::Events => "events".into(),
            Self::Audio => "audio".into(),
            Self::Picture { grant, kind, .. } => format!("streams/{grant}/{kind}?codec=received"),
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Fault {
    Stalled,
    Slow,
    Reconnecting,
}

/// What one viewer got of one stream.
#[derive(Default)]
pub(crate) struct Reception {
    pub arrivals: Vec<Arrival>,
    /// Why each connection was refused or ended.
    pub errors: Vec<String>,
}

/// Receives `stream` until `stop` changes, and reconnects as the page does. It drops `connecting` after the first attempt.
pub(crate) async fn run_measured_connection(
    connector: Connector,
    stream: Stream,
    delay: Duration,
    connecting: mpsc::Sender<()>,
    mut stop: watch::Receiver<()>,
) -> Reception {
    sleep(delay).await;
    let mut reception = Reception::default();
    let receive_repeatedly = async {
        let mut connecting = Some(connecting);
        loop {
            let Err(error) = receive_frames(
                &connector,
                &stream,
                connecting.take(),
                &mut reception.arrivals,
            )
            .await;
            reception.errors.push(format!(
                "/api/{}: {}",
                stream.format_path(),
                error.root_cause()
            ));
            sleep(RECONNECT_INTERVAL).await;
        }
    };
    tokio::select! {
        () = receive_repeatedly => {},
        _ = stop.changed() => {},
    }
    reception
}

async fn receive_frames(
    connector: &Connector,
    stream: &Stream,
    connecting: Option<mpsc::Sender<()>>,
    arrivals: &mut Vec<Arrival>,
) -> Result<std::convert::Infallible> {
    let socket = timeout(
        CONNECT_TIMEOUT,
        connector.open_socket(&stream.format_path()),
    )
    .await;
    let mut socket = socket
        .ok()
        .with_context(|| format!("no connection within {CONNECT_TIMEOUT:?}"))??;
    drop(connecting);
    loop {
        let message = socket
            .next()
            .await
            .context("the station closed the connection")??;
        if let Message::Binary(data) = message {
            arrivals.push(parse_arrival(&data, stream)?);
        }
    }
}

/// Reads the header that `docs/http-api.md` describes.
fn parse_arrival(message: &[u8], stream: &Stream) -> Result<Arrival> {
    // An audio message starts with its grant, whose first byte is the slot.
    let (slot, start) = match stream {
        Stream::Picture { slot, .. } => (Some(*slot), 0),
        _ => (None, 9),
    };
    ensure!(
        message.len() > start + 23,
        "a message of {} bytes has no frame",
        message.len()
    );
    let header = &message[start..];
    Ok(Arrival {
        slot: slot.unwrap_or(message[0]),
        time: read_observer_clock(),
        send_time: Micros::from_be_bytes(header[..8].try_into()?),
        capture_time: Micros::from_be_bytes(header[8..16].try_into()?),
        rtp_timestamp: u32::from_be_bytes(header[16..20].try_into()?),
        byte_count: message.len(),
    })
}

/// Connects again whenever the connection ends.
pub(crate) async fn run_faulty_connection(
    connector: Connector,
    path: String,
    delay: Duration,
    fault: Fault,
) {
    sleep(delay).await;
    loop {
        match (connector.open_socket(&path).await, fault) {
            (Ok(_socket), Fault::Stalled) => std::future::pending().await,
            (Ok(mut socket), Fault::Slow) => {
                while let Some(Ok(_)) = socket.next().await {
                    sleep(SLOW_READ_INTERVAL).await;
                }
            }
            (Ok(socket), Fault::Reconnecting) => {
                _ = timeout(RECONNECT_INTERVAL, socket.count()).await;
            }
            (Err(_), _) => sleep(RECONNECT_INTERVAL).await,
        }
    }
}
