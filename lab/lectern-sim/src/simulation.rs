//! Advances the channel, the hosts and the scenario's steps in windows of virtual time.
//!
//! No station can affect another within the channel delay. In a shorter window each process
//! therefore runs by itself, and the processes of a large scenario run in parallel.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use lectern_bus::model::Channel;
use lectern_trace::scenario::{Disk, Scenario, StationSetup, Step, TimedStep, Timeline};
use lectern_trace::{
    BUS_LOG_FILE_NAME, BusLogWriter, Evidence, KEY_FILE_NAME, LogSource, MILLISECOND, Micros,
    ProcessId, RUNNER_LOG_FILE_NAME, RunnerEvent, RunnerLogWriter, RunnerRecord, StationIndex,
};
use lectern_wire::NetworkKey;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::clip::preload_clips;
use crate::host::{Environment, Host, Peer};
use crate::log_output::LogOutput;
use crate::replay::{
    Script, UnexpectedTransmission, Window, replay_station, select_replayed_stations,
};

const MAX_WINDOW: Micros = 100 * MILLISECOND;
/// On a channel with a shorter delay, packets arrive up to this late.
const MIN_WINDOW: Micros = 100;
/// Time after the playout delay for which stations keep running once the scenario has ended.
const DRAIN_MARGIN: Duration = Duration::from_millis(200);
/// The fewest processes that are worth a task of the thread pool.
const MIN_PROCESSES_PER_TASK: usize = 12;
/// The stations that are replayed between two reports of progress.
const REPLAY_BATCH_SIZE: usize = 1024;

/// The parameters of [`simulate_scenario`].
#[derive(Clone, Copy, Debug, Default)]
pub struct SimulationConfig<'a> {
    /// The title of the report.
    pub title: &'a str,
    /// A prepared output directory for the evidence. `None` keeps the evidence in memory.
    pub output_directory: Option<&'a Path>,
}

/// Plays `scenario` on the current Rayon pool. It calls `report_progress` with the mean virtual time
/// of the stations.
pub fn simulate_scenario(
    scenario: &Scenario,
    config: SimulationConfig,
    mut report_progress: impl FnMut(Duration),
) -> Result<Evidence> {
    anyhow::ensure!(
        scenario.iter_outside_inputs().next().is_none(),
        "`input` starts real encoders, which cannot run in virtual time; use `lectern run`"
    );
    preload_clips(scenario)?;
    play_scenario(
        scenario,
        config,
        &select_replayed_stations(scenario),
        &mut report_progress,
    )
}

/// If a station of `is_replayed` transmits after all, the run starts again without a replay.
fn play_scenario(
    scenario: &Scenario,
    config: SimulationConfig,
    is_replayed: &[bool],
    report_progress: &mut dyn FnMut(Duration),
) -> Result<Evidence> {
    let environment = Environment {
        scenario,
        output_directory: config.output_directory,
        key: NetworkKey::from_bytes(ChaCha8Rng::seed_from_u64(scenario.seed).random()),
        empty_disks: Default::default(),
    };
    let mut simulation = Simulation::new(&environment, is_replayed)?;
    simulation.run_timeline(config.title, report_progress)?;
    match simulation.finish_evidence(report_progress) {
        Err(error) if error.is::<UnexpectedTransmission>() => play_scenario(
            scenario,
            config,
            &vec![false; is_replayed.len()],
            report_progress,
        ),
        result => result,
    }
}

struct Simulation<'a> {
    environment: &'a Environment<'a>,
    time: Micros,
    timeline: Timeline,
    channel: Channel,
    /// The stations that run now, and their indices in ascending order.
    hosts: Vec<Host<'a>>,
    host_indices: Vec<usize>,
    /// The stations that run afterwards, by index, and the record for them.
    scripts: BTreeMap<usize, Script>,
    windows: Vec<Window>,
    last_step_times: Vec<Option<Micros>>,
    bus_log: BusLogWriter<LogOutput>,
    runner_log: RunnerLogWriter<LogOutput>,
}

impl<'a> Simulation<'a> {
    fn new(environment: &'a Environment<'a>, is_replayed: &[bool]) -> Result<Self> {
        let scenario = environment.scenario;
        let create_log = |name| {
            LogOutput::create((environment.output_directory).map(|directory| directory.join(name)))
        };
        let (replayed_indices, host_indices): (Vec<_>, Vec<_>) =
            (0..scenario.station_count).partition(|&index| is_replayed[index]);
        Ok(Self {
            environment,
            time: 0,
            timeline: Timeline::new(scenario),
            channel: Channel::new(&scenario.channel, scenario.seed, scenario.station_count, 0),
            hosts: (host_indices.iter())
                .map(|&index| Host::new(environment, index as StationIndex))
                .collect::<Result<_>>()?,
            host_indices,
            scripts: (replayed_indices.into_iter())
                .map(|index| (index, Script::default()))
                .collect(),
            windows: Vec::new(),
            last_step_times: vec![None; scenario.station_count],
            bus_log: BusLogWriter::new(create_log(BUS_LOG_FILE_NAME)?),
            runner_log: RunnerLogWriter::new(create_log(RUNNER_LOG_FILE_NAME)?),
        })
    }

    fn run_timeline(
        &mut self,
        title: &str,
        report_progress: &mut dyn FnMut(Duration),
    ) -> Result<()> {
        let scenario = self.environment.scenario;
        let run_info = scenario.to_run_info(title.into(), true);
        let window = run_info.channel_delay.clamp(MIN_WINDOW, MAX_WINDOW);
        for (index, setup) in self.timeline.initial_stations().to_vec() {
            self.start_initial_process(index, setup)?;
        }
        self.log_event(RunnerEvent::Start(run_info));
        while self.get_elapsed() < scenario.duration {
            while let Some(step) = self.timeline.poll_step(self.get_elapsed()) {
                self.execute_step(step)?;
            }
            let step_time = self.timeline.poll_timeout().unwrap_or(scenario.duration);
            self.run_window(round_up_to_micros(step_time).min(self.time + window))?;
            report_progress(
                self.get_elapsed() * self.hosts.len() as u32 / scenario.station_count as u32,
            );
        }
        self.log_event(RunnerEvent::End);
        while self.get_elapsed()
            < scenario.duration + scenario.stations.playout_delay() + DRAIN_MARGIN
        {
            self.run_window(self.time + window)?;
        }
        Ok(())
    }

    fn get_elapsed(&self) -> Duration {
        Duration::from_micros(self.time as u64)
    }

    fn log_event(&mut self, event: RunnerEvent) {
        let time = self.time;
        self.runner_log.append(&RunnerRecord { time, event });
    }

    fn find_host(&self, station_index: usize) -> Option<&Host<'a>> {
        Some(&self.hosts[self.host_indices.binary_search(&station_index).ok()?])
    }

    /// Calls `run` with the host of a station that runs now, and logs what it did.
    fn run_on_host(
        &mut self,
        station_index: usize,
        run: impl FnOnce(&mut Host) -> Result<()>,
    ) -> Result<()> {
        let host = &mut self.hosts[self
            .host_indices
            .partition_point(|&index| index < station_index)];
        run(host)?;
        (host.records.drain(..)).for_each(|record| self.runner_log.append(&record));
        Ok(())
    }

    fn start_initial_process(&mut self, index: usize, setup: StationSetup) -> Result<()> {
        match self.scripts.get_mut(&index) {
            Some(script) => script.initial_setup = Some(setup),
            None => self.run_on_host(index, |host| host.start_process(&setup, None))?,
        }
        Ok(())
    }

    fn run_window(&mut self, end: Micros) -> Result<()> {
        // A broadcast at `end` waits for the next window, so that a fault from `end` applies to it.
        let broadcasts = Vec::from_iter(std::iter::from_fn(|| {
            self.channel.poll_broadcast_ahead(self.time, end - 1)
        }));
        (self
            .hosts
            .par_iter_mut()
            .with_min_len(MIN_PROCESSES_PER_TASK))
        .try_for_each(|host| host.run_window(end, &broadcasts))?;
        if !self.scripts.is_empty() {
            self.windows.push((end, broadcasts));
        }

        let mut transmits = Vec::new();
        for host in &mut self.hosts {
            if let Some(process) = &mut host.process {
                let station = process.id.station;
                let own_transmits = process.transmits.drain(..);
                transmits.extend(own_transmits.map(|(time, transmit)| (time, station, transmit)));
                if let Some((_, grant_time)) = process.grant {
                    let elapsed = Duration::from_micros(grant_time.max(self.time) as u64);
                    self.timeline.handle_grant(station as usize, elapsed);
                }
            }
            host.end_window()?;
            (host.records.drain(..)).for_each(|record| self.runner_log.append(&record));
        }
        transmits.sort_by_key(|&(time, ..)| time);
        for (time, station, transmit) in transmits {
            self.channel
                .send_packet(time, station, transmit.slot, transmit.datagram);
        }
        (self.channel.drain_records()).for_each(|record| self.bus_log.append(&record));
        self.time = end;
        Ok(())
    }

    fn execute_step(&mut self, timed_step: TimedStep) -> Result<()> {
        let index = timed_step.station_index;
        // A packet can be sent between two steps of a station, so the evidence must tell their times apart.
        if self.last_step_times[index] == Some(self.time) {
            self.run_window(self.time + 1)?;
        }
        self.last_step_times[index] = Some(self.time);
        let mut peer = Peer::default();
        match timed_step.step {
            Step::LinkFault(fault, duration) => {
                (self.channel).apply_fault(self.time, index as StationIndex, fault, duration)
            }
            Step::HandOverPresenter(target) => {
                peer.slot = self.find_host(target).and_then(Host::get_held_slot)
            }
            Step::Start(StationSetup {
                disk: Disk::CopyOf(source),
                ..
            }) if source != index => peer.disks = self.find_host(source).map(Host::copy_disks),
            _ => {}
        }
        match self.scripts.get_mut(&index) {
            Some(script) => script.steps.push((self.windows.len(), timed_step)),
            None => self.run_on_host(index, |host| host.execute_step(timed_step, peer))?,
        }
        Ok(())
    }

    fn finish_evidence(mut self, report_progress: &mut dyn FnMut(Duration)) -> Result<Evidence> {
        let station_logs = self.finish_stations(report_progress)?;
        while let Some(time) = self.channel.poll_timeout() {
            self.channel.poll_broadcast(time);
        }
        (self.channel.drain_records()).for_each(|record| self.bus_log.append(&record));
        let network_key = self.environment.key.to_hex();
        if let Some(directory) = self.environment.output_directory {
            std::fs::write(directory.join(KEY_FILE_NAME), &network_key)?;
        }
        Ok(Evidence {
            network_key,
            bus_log: self.bus_log.finish()?.into_source()?,
            runner_log: self.runner_log.finish()?.into_source()?,
            station_logs,
            observer_logs: Vec::new(),
            recordings: Default::default(),
        })
    }

    /// Ends the running stations and replays the others. Returns the logs of all processes.
    fn finish_stations(
        &mut self,
        report_progress: &mut dyn FnMut(Duration),
    ) -> Result<BTreeMap<ProcessId, LogSource>> {
        let (environment, mut hosts) = (self.environment, std::mem::take(&mut self.hosts));
        hosts.par_iter_mut().try_for_each(Host::finish_run)?;
        let mut scripts = std::mem::take(&mut self.scripts).into_iter();
        while scripts.len() > 0 {
            let batch = Vec::from_iter(scripts.by_ref().take(REPLAY_BATCH_SIZE));
            let replayed_hosts = batch
                .into_par_iter()
                .with_max_len(1)
                .map(|(index, script)| {
                    let mut host = Host::new(environment, index as StationIndex)?;
                    replay_station(&mut host, script, &self.windows).map(|()| host)
                });
            hosts.extend(replayed_hosts.collect::<Result<Vec<_>>>()?);
            let scenario = environment.scenario;
            report_progress(scenario.duration * hosts.len() as u32 / scenario.station_count as u32);
        }
        let mut station_logs = BTreeMap::new();
        for host in hosts {
            (host.records.iter()).for_each(|record| self.runner_log.append(record));
            station_logs.extend(host.station_logs);
        }
        Ok(station_logs)
    }
}

fn round_up_to_micros(time: Duration) -> Micros {
    time.as_nanos().div_ceil(1000) as Micros
}

#[cfg(test)]
mod tests {
    use super::*;

    const SCENARIO: &str = r#"
        duration_s = 20
        station_count = 6
        stations.is_recording = true
        event = [
          { at_s = 0, stations = 0, action = "request_floor", media = ["audio"] },
          { at_s = 0, stations = 0, action = "request_presenter" },
          { at_s = 7, stations = 1, action = "ask_question", bytes = 20 },
          { at_s = 8, stations = "2-3", action = "kill", restart_after_s = 2, keep_disk = true },
          { at_s = 9, stations = 3, action = "pause", duration_s = 1 },
          { at_s = 11, stations = "2,4", spread_s = 2, action = "pause", duration_s = 1 },
          { at_s = 12, stations = 4, action = "cut", duration_s = 3 },
          { at_s = 12, stations = 5, action = "start" },
          { at_s = 15, stations = 3, action = "shut_down", restart_after_s = 1 },
        ]"#;

    #[test]
    fn replay_changes_no_log_of_a_station_even_if_it_transmits() {
        let scenario = Scenario::parse(SCENARIO).unwrap();
        let [expected, replayed, restarted] = [6, 2, 1].map(|first_replayed_index| {
            let is_replayed = Vec::from_iter((0..6).map(|index| index >= first_replayed_index));
            play_scenario(
                &scenario,
                SimulationConfig::default(),
                &is_replayed,
                &mut drop,
            )
            .unwrap()
        });
        assert!(restarted == expected);
        assert!(
            replayed.station_logs == expected.station_logs && replayed.bus_log == expected.bus_log
        );
        let [expected, replayed] =
            [expected, replayed].map(|evidence| lectern_check::check_evidence(&evidence).unwrap());
        assert_eq!(
            (replayed.promises, replayed.metrics),
            (expected.promises, expected.metrics)
        );
        assert_eq!(replayed.refused_actions, expected.refused_actions);
    }
}
