//! Watches stations from outside, through their RTP output and HTTP API.

mod decoder;
mod frame;
mod quality;
mod rtp;
mod selection;
mod state;
mod transcoding;

use std::collections::BTreeMap;
use std::fs::File;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::mpsc::{self, Sender};
use std::thread::{self, JoinHandle};

use anyhow::{Result, anyhow};
use lectern_rtp::OUTPUT_PORT_COUNT;
use lectern_trace::{ObserverLogWriter, StationIndex, get_observer_log_path};
use lectern_types::Slot;

use crate::stop::StopSignal;
use crate::{PortAllocator, Priority, RunConfig, Scheduling, StationPorts};

type ObserverLog = ObserverLogWriter<File>;

fn create_log(output_directory: &Path, station_index: usize, label: &str) -> Result<ObserverLog> {
    let path = get_observer_log_path(output_directory, station_index as StationIndex, label);
    Ok(ObserverLog::new(File::create(path)?))
}

/// The observer threads of a run.
#[derive(Default)]
pub struct Observers {
    scheduling: Scheduling,
    rtp_addresses: BTreeMap<usize, SocketAddr>,
    stop_senders: Vec<Sender<()>>,
    threads: Vec<JoinHandle<Result<()>>>,
}

impl Observers {
    /// Selects the observed stations among those in `ports` and starts to watch their addresses.
    pub fn start(
        config: &RunConfig,
        scheduling: Scheduling,
        ports: &BTreeMap<usize, StationPorts>,
        allocator: &mut PortAllocator,
    ) -> Result<Self> {
        let directory = &config.output_directory;
        let mut observers = Self {
            scheduling,
            ..Self::default()
        };
        let mut outputs = Vec::new();
        for index in
            selection::select_stations(&config.scenario, &Vec::from_iter(ports.keys().copied()))
        {
            let address = allocator.allocate_ports(OUTPUT_PORT_COUNT)?;
            observers.rtp_addresses.insert(index, address);
            outputs.push(rtp::OutputObserver::bind(
                index,
                address,
                create_log(directory, index, "rtp")?,
                config.scenario.stations.transcoding_station == Some(index),
            )?);
            let (console, log) = (ports[&index].console, create_log(directory, index, "http")?);
            let stop = observers.create_stop_signal();
            observers.start_thread("observe-http", Priority::Instrument, move || {
                state::poll_states(console, log, &stop)
            })?;
        }
        let mut screen_queues = Vec::new();
        for slot in Slot::ALL {
            let (sender, frames) = mpsc::channel();
            screen_queues.push(rtp::ScreenQueue::new(sender));
            let directory = directory.clone();
            observers.start_thread("observe-screen", Priority::Background, move || {
                let sample = decoder::decode_frames(&directory, slot, frames)?;
                sample.measure_quality(&directory, slot)
            })?;
        }
        let stop = observers.create_stop_signal();
        let directory = directory.clone();
        observers.start_thread("observe-rtp", Priority::Instrument, move || {
            rtp::receive_frames(&directory, outputs, screen_queues, &stop)
        })?;
        Ok(observers)
    }

    /// Returns the value of `--rtp-output` for a station that is observed.
    pub fn get_rtp_address(&self, station_index: usize) -> Option<SocketAddr> {
        self.rtp_addresses.get(&station_index).copied()
    }

    /// Completes the logs. The stations must have exited, because the senders' logs are read.
    pub fn finish(self) -> Result<()> {
        drop(self.stop_senders);
        self.threads
            .into_iter()
            .try_for_each(|thread| thread.join().map_err(|_| anyhow!("its thread panicked"))?)
    }

    fn create_stop_signal(&mut self) -> StopSignal {
        let (sender, stop) = StopSignal::new();
        self.stop_senders.push(sender);
        stop
    }

    fn start_thread(
        &mut self,
        name: &str,
        priority: Priority,
        function: impl FnOnce() -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let scheduling = self.scheduling;
        self.threads
            .push(thread::Builder::new().name(name.into()).spawn(move || {
                scheduling.apply_to_thread(priority);
                function()
            })?);
        Ok(())
    }
}
