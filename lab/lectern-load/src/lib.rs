//! Many viewers of one station. Each opens the connections of the students' page, and decodes nothing.

mod connection;
mod report;
mod viewer;

use std::collections::BTreeMap;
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
use tokio::time::timeout;

use self::connection::Connector;
pub use self::report::StreamReport;
use self::report::estimate_clock_offset;
use self::viewer::{
    CONNECT_TIMEOUT, Fault, Reception, Stream, run_faulty_connection, run_measured_connection,
};

/// The time in which the viewers connect, one after another.
const JOIN_DURATION: Duration = Duration::from_secs(2);
/// Every viewer is connected before the first measured frame, and until the last one has arrived.
const MARGIN: Duration = Duration::from_secs(1);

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
    /// The time until every viewer had connected or failed to. They start within two seconds.
    pub join_duration_ms: u64,
    /// How often each error refused or ended a connection, which the viewer then opened again.
    pub failure_counts: BTreeMap<String, usize>,
    /// The audio of every speaker.
    pub audio: StreamReport,
    /// The screen, if one is on air.
    pub screen: Option<StreamReport>,
    /// The camera, if one is on air.
    pub video: Option<StreamReport>,
}

impl LoadReport {
    /// Returns the report as indented JSON.
    pub fn format_json(&self) -> String {
        format!("{:#}", serde_json::json!(self))
    }
}

/// Watches the seminar with every viewer. It fails if the station cannot be reached at first, or nothing is on air.
pub fn run_load(options: &LoadOptions) -> Result<LoadReport> {
    lectern_harness::raise_open_file_limit()?;
    let connector = Connector::new(&options.link, options.certificate_file.as_deref())?;
    // Real viewers are separate computers, so one viewer's pictures must not delay another's audio.
    let (audio_runtime, picture_runtime) = (create_runtime(2)?, create_runtime(3)?);
    let state = picture_runtime.block_on(read_state(&connector))?;
    let [screen, video] = find_picture_streams(&state, options.speaker.as_deref())?;

    let join_time = Instant::now();
    // Each connection holds a sender until its first attempt has ended.
    let (connecting_sender, mut connecting) = mpsc::channel::<()>(1);
    let (stop_sender, stop) = watch::channel(());
    let start_connections = |stream: Stream| {
        for fault in [Fault::Stalled, Fault::Slow, Fault::Reconnecting] {
            for index in 0..options.faulty_count {
                let delay = JOIN_DURATION * index / options.faulty_count;
                picture_runtime.spawn(run_faulty_connection(
                    connector.clone(),
                    stream.format_path(),
                    delay,
                    fault,
                ));
            }
        }
        let runtime = match stream {
            Stream::Audio => &audio_runtime,
            _ => &picture_runtime,
        };
        try_join_all((0..options.viewer_count).map(|index| {
            runtime.spawn(run_measured_connection(
                connector.clone(),
                stream.clone(),
                JOIN_DURATION * index / options.viewer_count,
                connecting_sender.clone(),
                stop.clone(),
            ))
        }))
    };
    let tasks = [Some(Stream::Audio), screen, video, Some(Stream::Events)]
        .map(|stream| stream.map(start_connections));
    drop(connecting_sender);
    connecting.blocking_recv();
    let join_duration_ms = join_time.elapsed().as_millis() as u64;
    let start_time = read_observer_clock() + MARGIN.as_micros() as Micros;
    let period = start_time..start_time + Micros::from(options.duration_s) * SECOND;
    std::thread::sleep(2 * MARGIN + Duration::from_secs(options.duration_s.into()));
    drop(stop_sender);

    let [audio, screen, video, events] = tasks.map(|tasks| {
        tasks
            .map(|tasks| picture_runtime.block_on(tasks))
            .transpose()
    });
    let streams: [Option<Vec<Reception>>; 4] = [audio?, screen?, video?, events?];
    let list_receptions = || streams.iter().flatten().flatten();
    let mut failure_counts = BTreeMap::new();
    for error in list_receptions().flat_map(|reception| &reception.errors) {
        *failure_counts.entry(error.clone()).or_default() += 1;
    }
    let clock_offset =
        estimate_clock_offset(list_receptions().flat_map(|reception| &reception.arrivals));
    let summarize =
        |receptions: &[Reception]| StreamReport::new(receptions, clock_offset, period.clone());
    Ok(LoadReport {
        join_duration_ms,
        failure_counts,
        audio: summarize(streams[0].as_deref().unwrap_or_default()),
        screen: streams[1].as_deref().map(summarize),
        video: streams[2].as_deref().map(summarize),
    })
}

fn create_runtime(thread_count: usize) -> Result<Runtime> {
    Ok(Builder::new_multi_thread()
        .worker_threads(thread_count)
        .enable_all()
        .build()?)
}

async fn read_state(connector: &Connector) -> Result<Value> {
    let read_message = async { anyhow::Ok(connector.open_socket("events").await?.next().await) };
    let message = timeout(CONNECT_TIMEOUT, read_message)
        .await
        .context("the station did not answer")??;
    Ok(serde_json::from_slice(
        &message.context("the station sent no state")??.into_data(),
    )?)
}

/// Returns the first screen and the first camera on air, of `speaker` if there is one.
fn find_picture_streams(state: &Value, speaker: Option<&str>) -> Result<[Option<Stream>; 2]> {
    let slots = state["slots"]
        .as_array()
        .context("the station's state has no slots")?;
    let sources: Vec<_> = (slots.iter().zip(0..))
        .filter(|(slot, _)| speaker.is_none_or(|name| slot["holder"] == name))
        .filter_map(|(slot, index)| {
            Some((index, slot["grant"].as_str()?, slot["sources"].as_array()?))
        })
        .filter(|(_, _, kinds)| !kinds.is_empty())
        .collect();
    ensure!(
        !sources.is_empty(),
        "no sound or picture of {} is on air",
        speaker.unwrap_or("any speaker")
    );
    Ok(["screen", "video"].map(|kind| {
        let &(slot, grant, _) = sources
            .iter()
            .find(|(_, _, kinds)| kinds.contains(&kind.into()))?;
        Some(Stream::Picture {
            slot,
            grant: grant.into(),
            kind,
        })
    }))
}
