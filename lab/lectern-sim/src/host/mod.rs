//! The computer of one station: its current process, and what outlasts its processes.

mod steps;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::Result;
use lectern_bus::model::Broadcast;
use lectern_proto::{Checkpoint, StationConfig};
use lectern_station::Clock;
use lectern_trace::scenario::{Disk, Scenario, StationSetup};
use lectern_trace::{
    FileObserver, LogSource, Micros, ProcessId, RunnerEvent, RunnerRecord, StationIndex,
    get_station_log_path,
};
use lectern_types::Slot;
use lectern_wire::NetworkKey;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::disk::{HostClocks, StationDisks};
use crate::files::ProcessFiles;
use crate::lesson::ProcessLesson;
use crate::log_output::LogOutput;
use crate::process::Process;

/// What all hosts of a simulation share.
pub(crate) struct Environment<'a> {
    pub scenario: &'a Scenario,
    pub output_directory: Option<&'a Path>,
    pub key: NetworkKey,
    pub empty_disks: StationDisks,
}

/// What a step needs of the other station that it names.
#[derive(Default)]
pub(crate) struct Peer {
    pub slot: Option<Slot>,
    pub disks: Option<StationDisks>,
}

pub(crate) struct Host<'a> {
    pub process: Option<Box<Process>>,
    /// The entries for the runner log since the simulation last collected them.
    pub records: Vec<RunnerRecord>,
    /// The logs of the ended processes.
    pub station_logs: Vec<(ProcessId, LogSource)>,
    environment: &'a Environment<'a>,
    station: StationIndex,
    time: Micros,
    /// `Some` in a scenario with files.
    file_observer: Option<FileObserver>,
    /// What the last process left.
    disks: StationDisks,
    /// What the station had at its last `save_disk`.
    saved_disks: StationDisks,
    /// What the last process of each name left in memory, and when that expires.
    checkpoints: BTreeMap<String, (Checkpoint, Micros)>,
    clocks: HostClocks,
    /// Whether the next process is the first after a boot.
    is_rebooting: bool,
    start_count: u32,
    /// The indices of the events whose refusal is listed, so that a movement is listed once.
    refused_events: BTreeSet<usize>,
}

impl<'a> Host<'a> {
    pub fn new(environment: &'a Environment<'a>, station: StationIndex) -> Result<Self> {
        Ok(Self {
            process: None,
            records: Vec::new(),
            station_logs: Vec::new(),
            environment,
            station,
            time: 0,
            file_observer: (environment.scenario.has_files())
                .then(|| FileObserver::create(station))
                .transpose()?,
            disks: environment.empty_disks.clone(),
            saved_disks: environment.empty_disks.clone(),
            checkpoints: BTreeMap::new(),
            clocks: HostClocks::default(),
            is_rebooting: false,
            start_count: 0,
            refused_events: BTreeSet::new(),
        })
    }

    /// Runs the process until `end`. The caller then takes its packets and calls [`Self::end_window`].
    pub fn run_window(&mut self, end: Micros, broadcasts: &[Broadcast]) -> Result<()> {
        self.time = end;
        (self.process.as_mut()).map_or(Ok(()), |process| process.run_until(end, broadcasts))
    }

    /// Ends a process whose shutdown is complete, and logs the new files.
    pub fn end_window(&mut self) -> Result<()> {
        self.finish_shutdown(self.time)?;
        let events = self
            .file_observer
            .iter_mut()
            .flat_map(FileObserver::poll_events);
        let time = self.time;
        (self.records).extend(events.map(|event| RunnerRecord { time, event }));
        Ok(())
    }

    /// Stops the process at the end of the run. Unlike a kill, that loses nothing of the lesson.
    pub fn finish_run(&mut self) -> Result<()> {
        if let Some(process) = &mut self.process {
            process.lesson.iter_mut().for_each(ProcessLesson::commit);
        }
        self.end_process()
    }

    pub fn get_held_slot(&self) -> Option<Slot> {
        Some(self.process.as_ref()?.grant?.0.slot)
    }

    pub fn copy_disks(&self) -> StationDisks {
        let Some(process) = &self.process else {
            return self.disks.clone();
        };
        let empty_lesson = || self.environment.empty_disks.lesson.clone();
        StationDisks {
            state: process.disk.image.clone(),
            lesson: (process.lesson.as_ref()).map_or_else(empty_lesson, ProcessLesson::copy_disk),
        }
    }

    /// `peer_disks` are those of the station that [`Disk::CopyOf`] names, if that is another one.
    pub fn start_process(
        &mut self,
        setup: &StationSetup,
        peer_disks: Option<StationDisks>,
    ) -> Result<()> {
        self.finish_shutdown(Micros::MAX)?;
        if std::mem::take(&mut self.is_rebooting) {
            self.clocks.boot_time = self.time;
            self.checkpoints.clear();
        }
        let mut process = self.create_process(setup)?;
        let disks = match setup.disk {
            Disk::Empty => self.environment.empty_disks.clone(),
            Disk::Saved => self.saved_disks.clone(),
            Disk::Own | Disk::CopyOf(_) => peer_disks.unwrap_or_else(|| self.copy_disks()),
        };
        self.log_event(RunnerEvent::MountDisk(self.station, setup.disk));
        process.mount_disk(disks.state, self.clocks, setup)?;
        let settings = &self.environment.scenario.stations;
        if settings.is_recording {
            let is_repairer = settings.repairer.contains(&(self.station as usize));
            process.open_lesson(disks.lesson, is_repairer);
        }
        process.files = (self.file_observer.as_ref())
            .map(|observer| ProcessFiles::open(&observer.get_path(), setup.media_seed))
            .transpose()?;
        self.process = Some(Box::new(process));
        Ok(())
    }

    fn create_process(&mut self, setup: &StationSetup) -> Result<Process> {
        let Environment {
            scenario,
            output_directory,
            key,
            ..
        } = self.environment;
        let id = ProcessId {
            station: self.station,
            generation: self.start_count,
        };
        self.start_count += 1;
        let mut config = StationConfig::new(setup.name.as_str(), key.clone().into());
        config.media.slot_rate_kbps = scenario.channel.slot_rate_kbps;
        config.media.playout_delay = scenario.stations.playout_delay();
        config.source_id_bits = scenario.stations.source_id_bits.into();
        config.source_id_seed = Some(setup.source_id_seed);
        // `media_seed` differs between all processes, clones included, like a seed from the operating system.
        let seed = ChaCha8Rng::seed_from_u64(setup.media_seed).random();
        let log = LogOutput::create(
            output_directory.map(|directory| get_station_log_path(directory, id)),
        )?;
        self.log_event(RunnerEvent::Spawn {
            process: id,
            name: setup.name.clone(),
        });
        // A simulated sender is never too slow for its preferred codec.
        let codec = scenario.stations.codec.get_preferred_codec();
        let checkpoint =
            (self.checkpoints.remove(&setup.name)).filter(|&(_, deadline)| self.time < deadline);
        let mut clock = Clock::starting_at(self.time, setup.clock_drift_ppm, setup.clock_offset_s);
        if let Some((checkpoint, deadline)) = &checkpoint {
            clock = clock.with_reading(*deadline, checkpoint.get_deadline());
        }
        let mut process = Process::new(id, config, setup, codec, seed, log, (self.time, clock));
        if let Some((checkpoint, _)) = checkpoint {
            process.restore_checkpoint(checkpoint);
        }
        Ok(process)
    }

    fn log_event(&mut self, event: RunnerEvent) {
        let time = self.time;
        self.records.push(RunnerRecord { time, event });
    }

    /// Ends the process if it is shutting down, with an `exit_time` up to `deadline`.
    fn finish_shutdown(&mut self, deadline: Micros) -> Result<()> {
        if let Some(process) = &mut self.process
            && process.exit_time.is_some_and(|time| time <= deadline)
        {
            process.flush_disk();
            self.log_event(RunnerEvent::Kill(self.station));
            self.end_process()?;
        }
        Ok(())
    }

    fn end_process(&mut self) -> Result<()> {
        self.disks = self.copy_disks();
        if let Some(mut process) = self.process.take() {
            if process.lesson.is_some() {
                let ranges = self.disks.lesson.list_stored_ranges();
                self.log_event(RunnerEvent::StoredLesson(process.id, ranges));
            }
            let checkpoint = process.take_checkpoint();
            (self.checkpoints)
                .extend(checkpoint.map(|entry| (process.disk.station_name.clone(), entry)));
            self.station_logs.push((process.id, process.finish_log()?));
        }
        Ok(())
    }
}
