//! Many viewers of one station. Each opens the connections of the students' page, and decodes nothing.

mod connection;
mod report;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::StreamExt;
use futures_util::future::try_join_all;
use lectern_trace::{Micros, SECOND, read_observer_clock};
use serde::Serialize;
use serde_json::Value;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_tungstenite::tungstenite::Message;

use self::connection::Connector;
pub use self::report::StreamReport;
use self::report::{Arrival, estimate_clock_offset};

/// The time in which the viewers connect, one after another.
const JOIN_DURATION: Duration = Duration::from_secs(2);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);
/// Every viewer is connected before the first measured frame, and until the last one has arrived.
const MARGIN: Duration = Duration::from_secs(1);
/// A slow viewer reads a third of a camera's frames per second.
const SLOW_READ_INTERVAL: Duration = Duration::from_millis(100);
/// The page's own delay before it reconnects.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(250);

/// The viewers to connect.
#[derive(clap::Args)]
pub struct LoadOptions {
    /// The link of a classroom or of a console, with its token
    link: String,
    /// PEM file with the certificate to trust, for an https link
    #[arg(long, value_name = "FILE")]
    certificate_file: Option<PathBuf>,
    /// Name of the speaker whose screen and camera are watched [default: the first of each]
    #[arg(long, value_name = "NAME")]
    speaker: Option<String>,
    /// Viewers that are measured
    #[arg(long, value_name = "N", default_value_t = 500, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    viewer_count: u32,
    /// Further viewers of each of three types: stalled, slow and reconnecting
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=10_000))]
    faulty_count: u32,
    /// Length of the measurement
    #[arg(long, value_name = "N", default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..=120))]
    duration_s: u32,
}

/// What the measured viewers received.
#[derive(Debug, Serialize)]
pub struct LoadReport {
    /// The time until every viewer was connected. They start within two seconds.
    pub join_duration_ms: u64,
    /// The audio of every speaker.
    pub audio: StreamReport,
    /// The screen.
    pub screen: StreamReport,
    /// The camera.
    pub video: StreamReport,
}

impl LoadReport {
    /// Returns the report as indented JSON.
    pub fn format_json(&self) -> String {
        format!("{:#}", serde_json::json!(self))
    }
}

#[derive(Clone, Copy)]
enum Fault {
    Stalled,
    Slow,
    Reconnecting,
}

/// Watches the seminar with every viewer. It fails if a measured viewer is refused or disconnected.
pub fn run_load(options: &LoadOptions) -> Result<LoadReport> {
    lectern_harness::raise_open_file_limit()?;
    let connector = Connector::new(&options.link, options.certificate_file.as_deref())?;
    // Real viewers are separate computers, so one viewer's pictures must not delay another's audio.
    let (audio_runtime, picture_runtime) = (create_runtime(2)?, create_runtime(3)?);
    let [screen_path, video_path] =
        picture_runtime.block_on(find_picture_paths(&connector, options.speaker.as_deref()))?;

    let join_time = Instant::now();
    // Each connection holds a sender until it is open.
    let (connecting_sender, mut connecting) = mpsc::channel::<()>(1);
    let (stop_sender, stop) = watch::channel(());
    let streams = [
        (&audio_runtime, "audio"),
        (&picture_runtime, &screen_path),
        (&picture_runtime, &video_path),
        (&picture_runtime, "events"),
    ];
    let tasks = streams.map(|(runtime, path)| {
        let get_join_delay = |index, count| JOIN_DURATION * index / count;
        for fault in [Fault::Stalled, Fault::Slow, Fault::Reconnecting] {
            for index in 0..options.faulty_count {
                let delay = get_join_delay(index, options.faulty_count);
                picture_runtime.spawn(run_faulty_connection(
                    connector.clone(),
                    path.into(),
                    delay,
                    fault,
                ));
            }
        }
        let spawn_connection = |index| {
            let delay = get_join_delay(index, options.viewer_count);
            runtime.spawn(record_arrivals(
                connector.clone(),
                path.into(),
                delay,
                connecting_sender.clone(),
                stop.clone(),
            ))
        };
        (0..options.viewer_count).map(spawn_connection).collect()
    });
    drop(connecting_sender);
    connecting.blocking_recv();
    let join_duration_ms = join_time.elapsed().as_millis() as u64;
    let start_time = read_observer_clock() + MARGIN.as_micros() as Micros;
    let period = start_time..start_time + Micros::from(options.duration_s) * SECOND;
    std::thread::sleep(2 * MARGIN + Duration::from_secs(options.duration_s.into()));
    drop(stop_sender);

    let [audio, screen, video, events] =
        tasks.map(|tasks| picture_runtime.block_on(collect_results(tasks)));
    let (_, audio) = (events?, audio?);
    let clock_offset = estimate_clock_offset(&audio).context("no audio arrived")?;
    let summarize =
        |connections: Vec<_>| StreamReport::new(&connections, clock_offset, period.clone());
    Ok(LoadReport {
        join_duration_ms,
        audio: summarize(audio),
        screen: summarize(screen?),
        video: summarize(video?),
    })
}

fn create_runtime(thread_count: usize) -> Result<Runtime> {
    Ok(Builder::new_multi_thread()
        .worker_threads(thread_count)
        .enable_all()
        .build()?)
}

async fn collect_results(
    tasks: Vec<JoinHandle<Result<Vec<Arrival>>>>,
) -> Result<Vec<Vec<Arrival>>> {
    try_join_all(tasks).await?.into_iter().collect()
}

/// Returns the paths of the first screen and the first camera on air, of `speaker` if there is one.
async fn find_picture_paths(connector: &Connector, speaker: Option<&str>) -> Result<[String; 2]> {
    let message = connector.open_socket("events").await?.next().await;
    let state: Value =
        serde_json::from_slice(&message.context("the station sent no state")??.into_data())?;
    let [screen, video] = ["screen", "video"].map(|kind| {
        let has_source = |slot: &&Value| {
            speaker.is_none_or(|name| slot["holder"] == name)
                && slot["sources"]
                    .as_array()
                    .is_some_and(|kinds| kinds.contains(&kind.into()))
        };
        let grant = state["slots"].as_array()?.iter().find(has_source)?["grant"].as_str()?;
        Some(format!("streams/{grant}/{kind}?codec=received"))
    });
    Ok([
        screen.context("no screen is on air")?,
        video.context("no camera is on air")?,
    ])
}

async fn record_arrivals(
    connector: Connector,
    path: String,
    delay: Duration,
    connecting: mpsc::Sender<()>,
    mut stop: watch::Receiver<()>,
) -> Result<Vec<Arrival>> {
    sleep(delay).await;
    let mut socket = timeout(CONNECT_TIMEOUT, connector.open_socket(&path)).await??;
    drop(connecting);
    let mut arrivals = Vec::new();
    let receive_frames = async {
        loop {
            let message = socket
                .next()
                .await
                .context("the station closed the connection")??;
            if let Message::Binary(data) = message {
                arrivals.push(parse_arrival(&data, path == "audio")?);
            }
        }
    };
    let result: Result<()> = tokio::select! {
        result = receive_frames => result,
        _ = stop.changed() => Ok(()),
    };
    result.with_context(|| format!("/api/{path} failed"))?;
    Ok(arrivals)
}

/// Reads the header that `docs/http-api.md` describes.
fn parse_arrival(message: &[u8], has_grant: bool) -> Result<Arrival> {
    let start = if has_grant { 9 } else { 0 };
    ensure!(
        message.len() > start + 23,
        "a message of {} bytes has no frame",
        message.len()
    );
    let header = &message[start..];
    Ok(Arrival {
        slot: has_grant.then(|| message[0]),
        time: read_observer_clock(),
        send_time: Micros::from_be_bytes(header[..8].try_into()?),
        capture_time: Micros::from_be_bytes(header[8..16].try_into()?),
        rtp_timestamp: u32::from_be_bytes(header[16..20].try_into()?),
        byte_count: message.len(),
    })
}

/// Connects again whenever the connection ends.
async fn run_faulty_connection(connector: Connector, path: String, delay: Duration, fault: Fault) {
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
