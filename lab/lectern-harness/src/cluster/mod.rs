//! Coordinates the hosts that share one scenario, through the messages of the bus's hub.
//!
//! A host judges its own stations, for which it also needs the evidence of every station that
//! transmits. Hosts mirror the logs of slot holders to each other during the run. Of the many
//! stations that only ask or answer, they send a summary at the end.

mod clock;
mod import;
mod mirror;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use lectern_bus::{Bus, RelayStatus};
use lectern_trace::scenario::StationSet;
use lectern_trace::{
    KEY_FILE_NAME, Micros, RunnerEvent, SECOND, hash_content, read_observer_clock,
};
use serde::{Deserialize, Serialize};

use crate::RunConfig;
use crate::runner_log::RunnerLog;
use clock::{ClockSample, HostClock};
use mirror::{Chunk, LogTail};

/// Time within which all hosts must be started.
pub const JOIN_TIMEOUT: Duration = Duration::from_secs(300);
/// Time after the end within which a host that was cut off must be reachable again.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Time from the last host's readiness to time 0.
const START_DELAY: Micros = SECOND;

/// This host's part in a scenario that runs on several hosts.
#[derive(Clone, Debug)]
pub struct HostShare {
    /// The indices of the stations that run here.
    pub stations: Range<usize>,
    /// The address of the hub.
    pub hub_address: SocketAddr,
    /// Whether this host runs the hub.
    pub is_hub: bool,
}

#[derive(Serialize, Deserialize)]
struct Envelope {
    /// The stations of the sending host.
    stations: Range<usize>,
    clock: ClockSample,
    message: Message,
}

#[derive(Serialize, Deserialize)]
enum Message {
    Join {
        scenario_hash: u32,
        network_key: String,
    },
    Chunk(Chunk),
    Reach(Phase),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Phase {
    Joined,
    /// The initial stations run.
    Ready,
    /// All evidence has been sent.
    Sent,
    /// All evidence has been received.
    Complete,
}

struct Host {
    stations: Range<usize>,
    phase: Phase,
    clock: HostClock,
}

/// This host's view of all hosts, itself included.
pub struct Cluster<'a> {
    config: &'a RunConfig,
    share: &'a HostShare,
    bus: &'a Bus,
    transmitters: StationSet,
    slot_holders: StationSet,
    scenario_hash: u32,
    /// By first station index.
    hosts: BTreeMap<usize, Host>,
    /// When the last host became ready, on the hub's clock.
    ready_hub_time: Micros,
    tail: LogTail,
}

impl<'a> Cluster<'a> {
    /// Waits for all hosts, and replaces the network key with that of the host of station 0.
    pub fn join(config: &'a RunConfig, share: &'a HostShare, bus: &'a Bus) -> Result<Self> {
        let station_count = config.scenario.station_count;
        let scenario_hash = hash_content(config.scenario.to_toml().as_bytes());
        let mut cluster = Self {
            config,
            share,
            bus,
            transmitters: config.scenario.find_transmitters(),
            slot_holders: config.scenario.find_slot_holders(),
            scenario_hash,
            hosts: BTreeMap::new(),
            ready_hub_time: Micros::MIN,
            tail: LogTail::default(),
        };
        tracing::info!("waiting for the hosts of all {station_count} stations");
        let count_joined = |cluster: &Self| cluster.get_relay_status().joined_station_count;
        let is_joined = cluster.wait_until(JOIN_TIMEOUT, |cluster| {
            count_joined(cluster) >= station_count
        })?;
        ensure!(
            is_joined,
            "the hosts of only {} of {station_count} stations joined within {JOIN_TIMEOUT:?}",
            count_joined(&cluster)
        );
        let network_key = std::fs::read_to_string(config.output_directory.join(KEY_FILE_NAME))?;
        cluster.publish_message(Message::Join {
            scenario_hash,
            network_key,
        })?;
        cluster.wait_for_all_hosts(Phase::Joined)?;
        Ok(cluster)
    }

    /// Waits until the initial stations of all hosts run. Returns time 0 on the observer clock.
    pub fn agree_on_start_time(&mut self) -> Result<Micros> {
        self.publish_message(Message::Reach(Phase::Ready))?;
        self.wait_for_all_hosts(Phase::Ready)?;
        Ok(self.ready_hub_time + START_DELAY - self.get_relay_status().hub_clock_offset)
    }

    /// Sends the new evidence of the local slot holders and stores that of the others.
    pub fn exchange_evidence(&mut self) -> Result<()> {
        let mut stations = self.list_transmitters(&self.share.stations);
        if !stations.is_empty() {
            stations.retain(|index| self.slot_holders.contains(index));
            for chunk in (self.tail).read_chunks(&self.config.output_directory, &stations)? {
                self.publish_message(Message::Chunk(chunk))?;
            }
        }
        self.receive_messages()
    }

    /// Completes the exchange after the local stations have exited, and imports the remote transmitters.
    pub fn finish_exchange(mut self, log: &RunnerLog) -> Result<()> {
        log.flush()?;
        self.exchange_evidence()?;
        for index in self.list_transmitters(&self.share.stations) {
            if !self.slot_holders.contains(&index) {
                for chunk in mirror::summarize_logs(&self.config.output_directory, index)? {
                    self.publish_message(Message::Chunk(chunk))?;
                }
            }
        }
        self.publish_message(Message::Reach(Phase::Sent))?;
        let is_received = self.wait_until(COMPLETION_TIMEOUT, |cluster| {
            cluster.hosts.values().all(|host| {
                host.phase >= Phase::Sent || cluster.list_transmitters(&host.stations).is_empty()
            })
        })?;
        self.publish_message(Message::Reach(Phase::Complete))?;
        // The hub serves the others until they are complete. Any other host waits for its own messages.
        self.wait_until(COMPLETION_TIMEOUT, |cluster| {
            let mut hosts = cluster
                .hosts
                .values()
                .filter(|host| cluster.share.is_hub || host.stations == cluster.share.stations);
            hosts.all(|host| host.phase == Phase::Complete)
        })?;
        std::thread::sleep(POLL_INTERVAL * 4);
        ensure!(
            is_received,
            "a host with a transmitting station was unreachable for {COMPLETION_TIMEOUT:?} after the end, so the evidence is incomplete"
        );
        self.import_transmitters(log)
    }

    fn import_transmitters(&self, log: &RunnerLog) -> Result<()> {
        let local_clock = &self.hosts[&self.share.stations.start].clock;
        let mut max_remote_error = 0;
        for host in self
            .hosts
            .values()
            .filter(|host| host.stations != self.share.stations)
        {
            let transmitters = self.list_transmitters(&host.stations);
            if !transmitters.is_empty() {
                let convert_time = |time| local_clock.to_local_time(host.clock.to_hub_time(time));
                let mirror_directory = self.get_mirror_directory(&host.stations);
                import::import_evidence(
                    &mirror_directory,
                    &self.config.output_directory,
                    &transmitters,
                    log,
                    &convert_time,
                )?;
                std::fs::remove_dir_all(mirror_directory)?;
                max_remote_error = max_remote_error.max(host.clock.max_error());
            }
        }
        log.record_event_at(
            local_clock.first_time(),
            RunnerEvent::ClockError(local_clock.max_error() + max_remote_error),
        );
        Ok(())
    }

    fn list_transmitters(&self, stations: &Range<usize>) -> Vec<usize> {
        self.transmitters
            .iter()
            .copied()
            .filter(|index| stations.contains(index))
            .collect()
    }

    fn get_mirror_directory(&self, stations: &Range<usize>) -> PathBuf {
        self.config
            .output_directory
            .join(lectern_trace::STATION_DIRECTORY_NAME)
            .join(format!("mirror-{}", stations.start))
    }

    fn get_relay_status(&self) -> RelayStatus {
        self.bus
            .get_relay_status()
            .expect("the bus of a share is a relay")
    }

    fn wait_for_all_hosts(&mut self, phase: Phase) -> Result<()> {
        let is_reached = self.wait_until(COMPLETION_TIMEOUT * 2, |cluster| {
            let hosts = cluster.hosts.values().filter(|host| host.phase >= phase);
            hosts.map(|host| host.stations.len()).sum::<usize>()
                >= cluster.config.scenario.station_count
        })?;
        ensure!(
            is_reached,
            "another host joined but did not start its stations"
        );
        Ok(())
    }

    /// Receives messages until `condition` holds, and returns whether it did within `timeout`.
    fn wait_until(&mut self, timeout: Duration, condition: impl Fn(&Self) -> bool) -> Result<bool> {
        let deadline = Instant::now() + timeout;
        while !condition(self) && Instant::now() < deadline {
            std::thread::sleep(POLL_INTERVAL);
            self.receive_messages()?;
        }
        Ok(condition(self))
    }

    fn publish_message(&self, message: Message) -> Result<()> {
        let status = self.get_relay_status();
        let clock = ClockSample {
            time: read_observer_clock(),
            hub_offset: status.hub_clock_offset,
            max_error: status.max_clock_error,
        };
        self.bus.publish_message(postcard::to_stdvec(&Envelope {
            stations: self.share.stations.clone(),
            clock,
            message,
        })?);
        Ok(())
    }

    fn receive_messages(&mut self) -> Result<()> {
        self.bus.take_messages().into_iter().try_for_each(|bytes| {
            self.handle_envelope(
                postcard::from_bytes(&bytes)
                    .context("another host runs a different release of lectern")?,
            )
        })
    }

    fn handle_envelope(
        &mut self,
        Envelope {
            stations,
            clock,
            message,
        }: Envelope,
    ) -> Result<()> {
        let host = self.hosts.entry(stations.start).or_insert_with(|| Host {
            stations: stations.clone(),
            phase: Phase::Joined,
            clock: HostClock::new(clock),
        });
        host.clock.add_sample(clock);
        match message {
            Message::Join {
                scenario_hash,
                network_key,
            } => {
                ensure!(
                    scenario_hash == self.scenario_hash,
                    "the host of station {} has a different scenario or seed",
                    stations.start
                );
                if stations.start == 0 {
                    std::fs::write(
                        self.config.output_directory.join(KEY_FILE_NAME),
                        network_key,
                    )?;
                }
            }
            Message::Chunk(_) if stations == self.share.stations => {}
            Message::Chunk(chunk) => {
                chunk.append_to_mirror(&self.get_mirror_directory(&stations))?
            }
            Message::Reach(phase) => {
                host.phase = phase;
                if phase == Phase::Ready {
                    self.ready_hub_time = self.ready_hub_time.max(clock.time + clock.hub_offset);
                }
            }
        }
        Ok(())
    }
}
