//! Runs the stations that never transmit after the others, against a record of the channel.
//!
//! Such a station cannot affect another. Only one for each thread is then in memory, and its buffers
//! stay in that core's cache. The record takes 3 kB a second for each station, against 4 MB for a process.

use std::time::Duration;

use anyhow::{Result, ensure};
use lectern_bus::model::Broadcast;
use lectern_trace::Micros;
use lectern_trace::scenario::{Action, Disk, Scenario, StationSetup, TimedStep};

use crate::host::{Host, Peer};

/// With fewer stations, all processes fit in memory anyway.
const MIN_STATION_COUNT: usize = 200;
/// In a longer run, the record would take more memory than half of the processes.
const MAX_DURATION: Duration = Duration::from_secs(600);

/// A station that was to be replayed has transmitted, so the record is wrong.
#[derive(Debug, thiserror::Error)]
#[error("a station transmitted without a request")]
pub(crate) struct UnexpectedTransmission;

/// What a station has yet to run.
#[derive(Default)]
pub(crate) struct Script {
    pub initial_setup: Option<StationSetup>,
    /// Each step, with the number of windows before it.
    pub steps: Vec<(usize, TimedStep)>,
}

/// The end of a window, and the packets that were due in it.
pub(crate) type Window = (Micros, Vec<Broadcast>);

/// Returns, by station index, whether to run the station after the others.
pub(crate) fn select_replayed_stations(scenario: &Scenario) -> Vec<bool> {
    let is_worthwhile =
        scenario.station_count >= MIN_STATION_COUNT && scenario.duration <= MAX_DURATION;
    let mut is_replayed = vec![is_worthwhile; scenario.station_count];
    let mut excluded = scenario.find_transmitters().to_vec();
    for event in &scenario.events {
        if let Action::Kill {
            disk: Disk::CopyOf(source),
            ..
        }
        | Action::Start {
            disk_of: Some(source),
            ..
        } = event.action
        {
            excluded.extend(event.stations.iter().chain([&source]));
        }
    }
    excluded
        .into_iter()
        .for_each(|index| is_replayed[index] = false);
    is_replayed
}

/// Runs `host` from time 0 to the end.
pub(crate) fn replay_station(host: &mut Host, script: Script, windows: &[Window]) -> Result<()> {
    if let Some(setup) = &script.initial_setup {
        host.start_process(setup, None)?;
    }
    let mut steps = script.steps.into_iter().peekable();
    for (window_index, (end, broadcasts)) in windows.iter().enumerate() {
        while let Some((_, step)) = steps.next_if(|&(index, _)| index == window_index) {
            host.execute_step(step, Peer::default())?;
        }
        host.run_window(*end, broadcasts)?;
        let is_silent = (host.process.as_ref()).is_none_or(|process| process.transmits.is_empty());
        ensure!(is_silent, UnexpectedTransmission);
        host.end_window()?;
    }
    host.finish_run()
}
