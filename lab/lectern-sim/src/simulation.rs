//! Advances the channel, the processes and the scenario's steps in windows of virtual time.
//!
//! No station can affect another within the channel delay. In a shorter window each process
//! therefore runs by itself, and the processes of a large scenario run in parallel.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use lectern_bus::model::Channel;
use lectern_proto::{Checkpoint, StationConfig};
use lectern_station::Clock;
use lectern_trace::scenario::{Disk, Scenario, StationSetup, Step, TimedStep, Timeline};
use lectern_trace::{
    BUS_LOG_FILE_NAME, BusLogWriter, CommandSummary, Evidence, FileObserver, KEY_FILE_NAME,
    LogSource, MILLISECOND, Micros, ProcessId, RUNNER_LOG_FILE_NAME, RunnerEvent, RunnerLogWriter,
    RunnerRecord, SECOND, StationIndex, get_station_log_path,
};
use lectern_types::Command;
use lectern_wire::NetworkKey;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::clip::preload_clips;
use crate::disk::{HostClocks, StationDisks};
use crate::files::ProcessFiles;
use crate::lesson::{LessonDisk, ProcessLesson};
use crate::log_output::LogOutput;
use crate::process::Process;

const MAX_WINDOW: Micros = 100 * MILLISECOND;
/// On a channel with a shorter delay, packets arrive up to this late.
const MIN_WINDOW: Micros = 100;
/// Time after the playout delay for which stations keep running once the scenario has ended.
const DRAIN_MARGIN: Duration = Duration::from_millis(200);
/// The fewest processes that are worth a task of the thread pool.
const MIN_PROCESSES_PER_TASK: usize = 12;

/// The parameters of [`simulate_scenario`].
#[derive(Clone, Copy, Debug, Default)]
pub struct SimulationConfig<'a> {
    /// The title of the report.
    pub title: &'a str,
    /// A prepared output directory for the evidence. `None` keeps the evidence in memory.
    pub output_directory: Option<&'a Path>,
}

/// Plays `scenario` on the current Rayon pool, calling `report_progress` with the virtual time.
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
    let run_info = scenario.to_run_info(config.title.into(), true);
    let window = run_info.channel_delay.clamp(MIN_WINDOW, MAX_WINDOW);
    let mut simulation = Simulation::new(scenario, config.output_directory)?;
    for (index, setup) in simulation.timeline.initial_stations().to_vec() {
        simulation.start_process(index, &setup)?;
    }
    simulation.log_event(RunnerEvent::Start(run_info));
    while simulation.get_elapsed() < scenario.duration {
        while let Some(step) = simulation.timeline.poll_step(simulation.get_elapsed()) {
            simulation.execute_step(step)?;
        }
        let step_time = simulation
            .timeline
            .poll_timeout()
            .unwrap_or(scenario.duration);
        simulation.run_window(round_up_to_micros(step_time).min(simulation.time + window))?;
        report_progress(simulation.get_elapsed());
    }
    simulation.log_event(RunnerEvent::End);
    while simulation.get_elapsed()
        < scenario.duration + scenario.stations.playout_delay() + DRAIN_MARGIN
    {
        simulation.run_window(simulation.time + window)?;
    }
    simulation.finish_evidence()
}

struct Simulation<'a> {
    scenario: &'a Scenario,
    output_directory: Option<&'a Path>,
    time: Micros,
    key: NetworkKey,
    timeline: Timeline,
    channel: Channel,
    /// The running process of each station.
    processes: Vec<Option<Box<Process>>>,
    /// One for each station, in a scenario with files.
    file_observers: Vec<FileObserver>,
    empty_disks: StationDisks,
    /// What each station's last process left.
    disks: Vec<StationDisks>,
    /// What each station had at its last `save_disk`.
    saved_disks: Vec<StationDisks>,
    /// What the last process of each station index and name left in memory, and when that expires.
    checkpoints: BTreeMap<(usize, String), (Checkpoint, Micros)>,
    host_clocks: Vec<HostClocks>,
    /// Whether each station's next process is the first after a boot.
    reboot_flags: Vec<bool>,
    start_counts: Vec<u32>,
    last_step_times: Vec<Option<Micros>>,
    /// The event and station indices of the listed refusals, so that a movement is listed once.
    refusals: BTreeSet<(usize, usize)>,
    bus_log: BusLogWriter<LogOutput>,
    runner_log: RunnerLogWriter<LogOutput>,
    station_logs: BTreeMap<ProcessId, LogSource>,
    /// What each recording process left, which is read at the end, in parallel.
    ended_lessons: Vec<(ProcessId, LessonDisk)>,
}

impl<'a> Simulation<'a> {
    fn new(scenario: &'a Scenario, output_directory: Option<&'a Path>) -> Result<Self> {
        let create_log =
            |name| LogOutput::create(output_directory.map(|directory| directory.join(name)));
        let empty_disks = StationDisks::default();
        Ok(Self {
            scenario,
            output_directory,
            time: 0,
            key: NetworkKey::from_bytes(ChaCha8Rng::seed_from_u64(scenario.seed).random()),
            timeline: Timeline::new(scenario),
            channel: Channel::new(&scenario.channel, scenario.seed, scenario.station_count, 0),
            processes: (0..scenario.station_count).map(|_| None).collect(),
            file_observers: (0..scenario.station_count as StationIndex)
                .filter(|_| scenario.has_files())
                .map(FileObserver::create)
                .collect::<Result<_, _>>()?,
            disks: vec![empty_disks.clone(); scenario.station_count],
            saved_disks: vec![empty_disks.clone(); scenario.station_count],
            empty_disks,
            checkpoints: BTreeMap::new(),
            host_clocks: vec![HostClocks::default(); scenario.station_count],
            reboot_flags: vec![false; scenario.station_count],
            start_counts: vec![0; scenario.station_count],
            last_step_times: vec![None; scenario.station_count],
            refusals: BTreeSet::new(),
            bus_log: BusLogWriter::new(create_log(BUS_LOG_FILE_NAME)?),
            runner_log: RunnerLogWriter::new(create_log(RUNNER_LOG_FILE_NAME)?),
            station_logs: BTreeMap::new(),
            ended_lessons: Vec::new(),
        })
    }

    fn get_elapsed(&self) -> Duration {
        Duration::from_micros(self.time as u64)
    }

    fn log_event(&mut self, event: RunnerEvent) {
        self.runner_log.append(&RunnerRecord {
            time: self.time,
            event,
        });
    }

    fn run_window(&mut self, end: Micros) -> Result<()> {
        // A broadcast at `end` waits for the next window, so that a fault from `end` applies to it.
        let broadcasts = Vec::from_iter(std::iter::from_fn(|| {
            self.channel.poll_broadcast_ahead(self.time, end - 1)
        }));
        let processes = self
            .processes
            .par_iter_mut()
            .with_min_len(MIN_PROCESSES_PER_TASK);
        processes
            .flatten_iter()
            .try_for_each(|process| process.run_until(end, &broadcasts))?;

        let mut transmits = Vec::new();
        for process in self.processes.iter_mut().flatten() {
            let station = process.id.station;
            transmits.extend(
                process
                    .transmits
                    .drain(..)
                    .map(|(time, transmit)| (time, station, transmit)),
            );
            if let Some((_, grant_time)) = process.grant {
                let elapsed = Duration::from_micros(grant_time.max(self.time) as u64);
                self.timeline.handle_grant(station as usize, elapsed);
            }
        }
        transmits.sort_by_key(|&(time, ..)| time);
        for (time, station, transmit) in transmits {
            self.channel
                .send_packet(time, station, transmit.slot, transmit.datagram);
        }
        self.channel
            .drain_records()
            .for_each(|record| self.bus_log.append(&record));
        self.time = end;
        for index in 0..self.processes.len() {
            self.finish_shutdown(index, end)?;
        }
        let observers = self.file_observers.iter_mut();
        for event in Vec::from_iter(observers.flat_map(FileObserver::poll_events)) {
            self.log_event(event);
        }
        Ok(())
    }

    fn execute_step(&mut self, timed_step: TimedStep) -> Result<()> {
        let TimedStep {
            station_index,
            event_index,
            step,
            refusal,
            ..
        } = timed_step;
        // A packet can be sent between two steps of a station, so the evidence must tell their times apart.
        if self.last_step_times[station_index] == Some(self.time) {
            self.run_window(self.time + 1)?;
        }
        self.last_step_times[station_index] = Some(self.time);
        let action = step.action_name();
        let refusal = match refusal {
            Some(refusal) => Some(refusal.to_string()),
            None => self.apply_step(station_index, step)?,
        };
        if let Some(reason) = refusal.filter(|_| self.refusals.insert((event_index, station_index)))
        {
            let station = station_index as StationIndex;
            self.log_event(RunnerEvent::Refusal {
                station,
                action: action.into(),
                reason,
            });
        }
        Ok(())
    }

    /// Returns the reason if the station refuses the step.
    fn apply_step(&mut self, index: usize, step: Step) -> Result<Option<String>> {
        let (time, station) = (self.time, index as StationIndex);
        match step {
            Step::LinkFault(fault, duration) => {
                self.log_event(RunnerEvent::from_link_fault(station, fault, duration));
                self.channel.apply_fault(time, station, fault, duration);
            }
            Step::Start(setup) => self.start_process(index, &setup)?,
            Step::Kill => {
                self.log_event(RunnerEvent::Kill(station));
                self.end_process(index)?;
            }
            Step::ShutDown => {
                self.log_event(RunnerEvent::ShutDown(station));
                self.get_process(index)?.begin_shutdown()?;
            }
            Step::Reboot => {
                self.log_event(RunnerEvent::Reboot(station));
                self.reboot_flags[index] = true;
            }
            Step::StepClock(step_s) => {
                let step = (step_s * SECOND as f64) as Micros;
                self.log_event(RunnerEvent::ClockStep(station, step));
                self.host_clocks[index].step_sum_s += step_s;
                if let Some(process) = &mut self.processes[index] {
                    process.step_wall_clock(step_s)?;
                }
            }
            Step::SaveDisk => {
                self.log_event(RunnerEvent::SaveDisk(station));
                self.saved_disks[index] = self.copy_disk(index);
            }
            Step::Pause => {
                self.log_event(RunnerEvent::Pause(station));
                self.get_process(index)?.pause();
            }
            Step::Resume => {
                self.log_event(RunnerEvent::Resume(station));
                self.get_process(index)?.resume()?;
            }
            Step::SetScreen(settings) => {
                self.log_event(RunnerEvent::from_screen_settings(station, &settings));
                self.get_process(index)?.set_screen(settings)?;
            }
            Step::SetCamera(camera) => {
                self.get_process(index)?.set_camera(camera.clone())?;
                self.log_event(RunnerEvent::SetCamera { station, camera });
            }
            Step::TurnPage(target) => match self.get_process(index)?.turn_page(target)? {
                // The conversion to the station's clock and back can lose 1 µs.
                Ok(true) => self.runner_log.append(&RunnerRecord {
                    time: time - 1,
                    event: RunnerEvent::PageTurn {
                        station,
                        latency: 1,
                    },
                }),
                Ok(false) => {}
                Err(refusal) => return Ok(Some(refusal.to_string())),
            },
            Step::SendFile(file, repeat) => {
                self.log_event(RunnerEvent::Command {
                    station,
                    command: CommandSummary::SendFile(file, repeat),
                    latency: 0,
                });
                self.get_process(index)?.send_file(file, repeat)?;
            }
            Step::HandOverPresenter(target) => {
                return match self.processes[target]
                    .as_ref()
                    .and_then(|process| process.grant)
                {
                    Some((grant, _)) => {
                        self.submit_command(index, Command::HandOverPresenter(grant.slot))
                    }
                    None => Ok(Some(format!("station {target} holds no slot"))),
                };
            }
            Step::RemoveQuestion => {
                return match self.get_process(index)?.build_removal_command() {
                    Ok(command) => self.submit_command(index, command),
                    Err(refusal) => Ok(Some(refusal.to_string())),
                };
            }
            Step::Seminar(action, seed) => {
                let view = self.get_process(index)?.build_seminar_view();
                return match action.build_command(&view, seed) {
                    Ok(command) => {
                        command.map_or(Ok(None), |command| self.submit_command(index, command))
                    }
                    Err(refusal) => Ok(Some(refusal.to_string())),
                };
            }
            step => {
                return self
                    .submit_command(index, step.to_command().context("the step has no command")?);
            }
        }
        Ok(None)
    }

    fn submit_command(&mut self, index: usize, command: Command) -> Result<Option<String>> {
        let event = RunnerEvent::Command {
            station: index as StationIndex,
            command: (&command).into(),
            latency: 0,
        };
        let answer = self.get_process(index)?.execute_command(command)?;
        Ok(answer
            .map(|()| self.log_event(event))
            .err()
            .map(|error| error.to_string()))
    }

    fn get_process(&mut self, index: usize) -> Result<&mut Process> {
        self.processes[index]
            .as_deref_mut()
            .with_context(|| format!("station {index} has no process"))
    }

    fn start_process(&mut self, index: usize, setup: &StationSetup) -> Result<()> {
        self.finish_shutdown(index, Micros::MAX)?;
        if std::mem::take(&mut self.reboot_flags[index]) {
            self.host_clocks[index].boot_time = self.time;
            self.checkpoints.retain(|key, _| key.0 != index);
        }
        let id = ProcessId {
            station: index as StationIndex,
            generation: self.start_counts[index],
        };
        self.start_counts[index] += 1;
        let mut config = StationConfig::new(setup.name.as_str(), self.key.clone().into());
        config.media.slot_rate_kbps = self.scenario.channel.slot_rate_kbps;
        config.media.playout_delay = self.scenario.stations.playout_delay();
        config.source_id_bits = self.scenario.stations.source_id_bits.into();
        config.source_id_seed = Some(setup.source_id_seed);
        // `media_seed` differs between all processes, clones included, like a seed from the operating system.
        let seed = ChaCha8Rng::seed_from_u64(setup.media_seed).random();
        let log = LogOutput::create(
            self.output_directory
                .map(|directory| get_station_log_path(directory, id)),
        )?;
        self.log_event(RunnerEvent::Spawn {
            process: id,
            name: setup.name.clone(),
        });
        // A simulated sender is never too slow for its preferred codec.
        let codec = self.scenario.stations.codec.get_preferred_codec();
        let checkpoint = (self.checkpoints.remove(&(index, setup.name.clone())))
            .filter(|&(_, deadline)| self.time < deadline);
        let mut clock = Clock::starting_at(self.time, setup.clock_drift_ppm, setup.clock_offset_s);
        if let Some((checkpoint, deadline)) = &checkpoint {
            clock = clock.with_reading(*deadline, checkpoint.get_deadline());
        }
        let mut process = Process::new(id, config, setup, codec, seed, log, (self.time, clock));
        if let Some((checkpoint, _)) = checkpoint {
            process.restore_checkpoint(checkpoint);
        }
        let disks = match setup.disk {
            Disk::Empty => self.empty_disks.clone(),
            Disk::Own => self.copy_disk(index),
            Disk::Saved => self.saved_disks[index].clone(),
            Disk::CopyOf(source_index) => self.copy_disk(source_index),
        };
        self.log_event(RunnerEvent::MountDisk(id.station, setup.disk));
        process.mount_disk(disks.state, self.host_clocks[index], setup)?;
        if self.scenario.stations.is_recording {
            let is_repairer = self.scenario.stations.repairer.contains(&index);
            process.open_lesson(disks.lesson, is_repairer);
        }
        process.files = (self.file_observers.get(index))
            .map(|observer| ProcessFiles::open(&observer.get_path(), setup.media_seed))
            .transpose()?;
        self.processes[index] = Some(Box::new(process));
        Ok(())
    }

    fn copy_disk(&self, index: usize) -> StationDisks {
        let Some(process) = &self.processes[index] else {
            return self.disks[index].clone();
        };
        StationDisks {
            state: process.disk.image.clone(),
            lesson: (process.lesson.as_ref())
                .map_or_else(|| self.empty_disks.lesson.clone(), ProcessLesson::copy_disk),
        }
    }

    /// Ends the process of the station `index` if it is shutting down, with an `exit_time` up to `deadline`.
    fn finish_shutdown(&mut self, index: usize, deadline: Micros) -> Result<()> {
        if let Some(process) = &mut self.processes[index]
            && process.exit_time.is_some_and(|time| time <= deadline)
        {
            process.flush_disk();
            self.log_event(RunnerEvent::Kill(index as StationIndex));
            self.end_process(index)?;
        }
        Ok(())
    }

    fn end_process(&mut self, index: usize) -> Result<()> {
        self.disks[index] = self.copy_disk(index);
        if let Some(mut process) = self.processes[index].take() {
            if process.lesson.is_some() {
                (self.ended_lessons).push((process.id, self.disks[index].lesson.clone()));
            }
            self.checkpoints.extend(
                process
                    .take_checkpoint()
                    .map(|entry| ((index, process.disk.station_name.clone()), entry)),
            );
            self.station_logs.insert(process.id, process.finish_log()?);
        }
        Ok(())
    }

    fn finish_evidence(mut self) -> Result<Evidence> {
        for process in self.processes.iter_mut().flatten() {
            process.lesson.iter_mut().for_each(ProcessLesson::commit);
        }
        (0..self.processes.len()).try_for_each(|index| self.end_process(index))?;
        let events: Vec<_> = (self.ended_lessons.par_iter())
            .map(|(id, disk)| RunnerEvent::StoredLesson(*id, disk.list_stored_ranges()))
            .collect();
        events.into_iter().for_each(|event| self.log_event(event));
        while let Some(time) = self.channel.poll_timeout() {
            self.channel.poll_broadcast(time);
        }
        self.channel
            .drain_records()
            .for_each(|record| self.bus_log.append(&record));
        let network_key = self.key.to_hex();
        if let Some(directory) = self.output_directory {
            std::fs::write(directory.join(KEY_FILE_NAME), &network_key)?;
        }
        Ok(Evidence {
            network_key,
            bus_log: self.bus_log.finish()?.into_source()?,
            runner_log: self.runner_log.finish()?.into_source()?,
            station_logs: self.station_logs,
            observer_logs: Vec::new(),
            recordings: Default::default(),
        })
    }
}

fn round_up_to_micros(time: Duration) -> Micros {
    time.as_nanos().div_ceil(1000) as Micros
}
