//! Indexes the runner log: processes, their faults and their users' commands.

use std::collections::{BTreeMap, BTreeSet};

use lectern_trace::scenario::{Disk, GeneratedFile, ScreenContent, ScreenSettings};
use lectern_trace::{
    CommandSummary, LinkFault, LogSource, Micros, ProcessId, RunInfo, RunnerEvent, RunnerRecord,
    SECOND, StationIndex, StoredRange,
};
use lectern_types::{MediaKind, MediaSet};
use serde::{Deserialize, Serialize};

use super::placeholder::PageTurn;
use super::studio::{FrameSources, StudioStream};
use super::uploads::Uploads;
use crate::CheckError;
use crate::findings::to_seconds;
use crate::time_set::{FOREVER, Span, TimeSet};
use crate::timeline::Timeline;

/// The age from which a record is in its file, whichever log it belongs to.
const MAX_FLUSH_DELAY: Micros = 3 * SECOND;

/// The index of a process in [`Run::processes`].
pub type ProcessIndex = usize;

/// What the runner did.
#[derive(Debug, Default)]
pub struct Run {
    pub info: RunInfo,
    /// Time 0 on the observer clock. Every other time in the checker is relative to it.
    pub origin: Micros,
    pub end: Micros,
    /// Whether the run ended before its scenario did.
    pub is_interrupted: bool,
    /// The scripted faults of each station's link.
    pub link_faults: BTreeMap<StationIndex, Vec<(Span, LinkFault)>>,
    /// When each station's host was marked for a reboot.
    pub reboots: Vec<(StationIndex, Micros)>,
    /// The time and the size of each step of a station's wall clock.
    pub clock_steps: Vec<(StationIndex, Micros, Micros)>,
    /// The processes in spawn order.
    pub processes: Vec<Process>,
    pub refused_actions: Vec<RefusedAction>,
    pub overloads: Vec<(Micros, String)>,
    /// Each time at which the runner woke too late, with its lateness.
    pub late_wake_ups: Vec<(Micros, Micros)>,
    /// The stations whose RTP output transcodes AV1.
    pub transcoding_stations: BTreeSet<StationIndex>,
    pub stored_files: Vec<StoredFile>,
    /// What the disk of each recording process held at its end.
    pub stored_lessons: BTreeMap<ProcessId, Vec<StoredRange>>,
    /// The largest error of a time measured across hosts, in a run on several.
    pub clock_error: Option<Micros>,
    handover_times: BTreeMap<(StationIndex, MediaKind), Vec<Micros>>,
    frame_sources: BTreeMap<(ProcessId, MediaKind), FrameSources>,
    remote_stations: BTreeSet<StationIndex>,
    saved_disks: BTreeMap<StationIndex, DiskCopy>,
    process_indices: BTreeMap<StationIndex, Vec<ProcessIndex>>,
}

/// One process of a station.
#[derive(Debug)]
pub struct Process {
    pub id: ProcessId,
    pub name: String,
    /// From the spawn until the kill, the exit or the end of the run.
    pub lifetime: Span,
    /// The state directory with which it started, unless that was empty.
    pub disk: Option<DiskCopy>,
    /// When it began to shut down, which `commands` lists as a release.
    pub shutdown_time: Option<Micros>,
    pub pauses: TimeSet,
    /// Whether it is a repairer, or records and may have an own turn on its disk.
    pub may_repair: bool,
    pub commands: Vec<TimedCommand>,
    pub screen_settings: Timeline<ScreenSettings>,
    pub page_turns: Vec<PageTurn>,
    /// The video files that the runner fed it.
    pub uploads: Uploads,
    pub usage: Vec<Usage>,
    pub unexpected_exit: Option<String>,
}

/// The state directory of a process at one instant.
#[derive(Clone, Copy, Debug)]
pub struct DiskCopy {
    pub process_index: ProcessIndex,
    pub time: Micros,
}

/// An accepted command, which took effect between its two times.
#[derive(Clone, Copy, Debug)]
pub struct TimedCommand {
    pub submit_time: Micros,
    pub response_time: Micros,
    pub command: CommandSummary,
}

/// An entry that appeared in a station's files directory.
#[derive(Debug)]
pub struct StoredFile {
    pub time: Micros,
    pub station: StationIndex,
    pub name: String,
    /// `None` if its name or its content is wrong.
    pub file: Option<GeneratedFile>,
}

/// An action that did not fit the state of its station.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RefusedAction {
    /// When it was first refused.
    pub time_s: f64,
    /// The station.
    pub station: StationIndex,
    /// The name of the scenario action.
    pub action: String,
    /// The error message.
    pub reason: String,
    /// The number of consecutive identical refusals by the station.
    pub count: u64,
}

/// A sample of resource use.
#[derive(Clone, Copy, Debug)]
pub struct Usage {
    pub time: Micros,
    pub cpu_time: Micros,
    pub rss_kib: u64,
    pub peak_rss_kib: u64,
}

impl Run {
    pub fn read(log: &LogSource) -> Result<Self, CheckError> {
        let mut records: Vec<RunnerRecord> = log
            .read_records()
            .and_then(Iterator::collect)
            .map_err(CheckError::in_log("the runner"))?;
        records.sort_by_key(|record| record.time);
        let find_time = |predicate: fn(&RunnerEvent) -> bool| {
            records
                .iter()
                .rfind(|record| predicate(&record.event))
                .map(|record| record.time)
        };
        let origin = find_time(|event| matches!(event, RunnerEvent::Start(_)))
            .ok_or(CheckError::NotStarted)?;
        let logged_end = find_time(|event| matches!(event, RunnerEvent::End));
        let flushed_end = records.last().map(|record| record.time - MAX_FLUSH_DELAY);
        let end = logged_end
            .or(flushed_end)
            .map_or(origin, |end| end.max(origin));
        let mut run = Self {
            origin,
            end: end - origin,
            is_interrupted: logged_end.is_none(),
            ..Self::default()
        };
        for record in records {
            if record.time <= end || matches!(record.event, RunnerEvent::StoredLesson(..)) {
                run.apply_event(record.time - origin, record.event);
            }
        }
        run.mark_repairing_processes();
        Ok(run)
    }

    /// Returns the last process of `station` that was spawned by `time`.
    pub fn find_process(&self, station: StationIndex, time: Micros) -> Option<ProcessIndex> {
        let mut indices = self.process_indices.get(&station)?.iter().copied();
        indices.rfind(|&index| self.processes[index].lifetime.start <= time)
    }

    /// Iterates over the processes of this host, which are checked as receivers.
    pub fn iter_local_processes(&self) -> impl Iterator<Item = &Process> {
        self.processes
            .iter()
            .filter(|process| !self.is_remote(process))
    }

    /// Returns whether `process` ran on another host.
    pub fn is_remote(&self, process: &Process) -> bool {
        self.remote_stations.contains(&process.id.station)
    }

    /// Returns the pictures that the outside encoders of `process` were fed, by `MediaKind`.
    pub fn build_studio_streams(
        &self,
        process: ProcessId,
    ) -> [Option<StudioStream>; MediaKind::ALL.len()] {
        MediaKind::ALL.map(|kind| {
            Some(StudioStream {
                handover_times: self.handover_times.get(&(process.station, kind))?.clone(),
                frame_sources: self
                    .frame_sources
                    .get(&(process, kind))
                    .cloned()
                    .unwrap_or_default(),
                frame_count: 0,
            })
        })
    }

    fn get_current_process(&mut self, station: StationIndex) -> Option<&mut Process> {
        self.find_process(station, FOREVER)
            .map(|index| &mut self.processes[index])
    }

    /// Returns `None` for an event of a station that was never spawned, which has no effect.
    fn apply_event(&mut self, time: Micros, event: RunnerEvent) -> Option<()> {
        match event {
            RunnerEvent::Start(info) => self.info = info,
            RunnerEvent::End => {}
            RunnerEvent::Spawn { process, name } => {
                self.process_indices
                    .entry(process.station)
                    .or_default()
                    .push(self.processes.len());
                self.processes
                    .push(Process::new(process, name, time..self.end));
            }
            RunnerEvent::SaveDisk(station) => {
                let process_index = self.find_process(station, FOREVER)?;
                self.saved_disks.insert(
                    station,
                    DiskCopy {
                        process_index,
                        time,
                    },
                );
            }
            RunnerEvent::MountDisk(station, disk) => {
                let time = self.get_current_process(station)?.lifetime.start;
                let process_index = match disk {
                    Disk::Own => self.process_indices[&station].iter().copied().nth_back(1),
                    Disk::CopyOf(source) => self.find_process(source as StationIndex, time - 1),
                    Disk::Empty | Disk::Saved => None,
                };
                let saved_disk = self
                    .saved_disks
                    .get(&station)
                    .filter(|_| disk == Disk::Saved);
                let copy = process_index.map(|process_index| DiskCopy {
                    process_index,
                    time,
                });
                self.get_current_process(station)?.disk = copy.or(saved_disk.copied());
            }
            RunnerEvent::Kill(station) => self.get_current_process(station)?.end_lifetime(time),
            RunnerEvent::ShutDown(station) => {
                let process = self.get_current_process(station)?;
                process.shutdown_time = Some(time);
                process.commands.push(TimedCommand {
                    submit_time: time,
                    response_time: time,
                    command: CommandSummary::ReleaseFloor,
                });
            }
            RunnerEvent::Reboot(station) => self.reboots.push((station, time)),
            RunnerEvent::ClockStep(station, step) => self.clock_steps.push((station, time, step)),
            RunnerEvent::Pause(station) => self
                .get_current_process(station)?
                .pauses
                .push_span(time..FOREVER, 0),
            RunnerEvent::Resume(station) => {
                let pauses = &mut self.get_current_process(station)?.pauses;
                *pauses = pauses.clip(&(-FOREVER..time));
            }
            RunnerEvent::UnexpectedExit { station, status } => {
                let process = self.get_current_process(station)?;
                process.end_lifetime(time);
                process.unexpected_exit = Some(status);
            }
            RunnerEvent::Command {
                station,
                command,
                latency,
            } => {
                let command = TimedCommand {
                    submit_time: time,
                    response_time: time + latency,
                    command,
                };
                self.get_current_process(station)?.commands.push(command);
            }
            RunnerEvent::Refusal {
                station,
                action,
                reason,
            } => {
                self.add_refusal(RefusedAction {
                    time_s: to_seconds(time),
                    station,
                    action,
                    reason,
                    count: 1,
                });
            }
            RunnerEvent::SetScreen {
                station,
                screen,
                slide_s,
            } => {
                let settings = ScreenSettings {
                    screen: screen.into(),
                    slide_s,
                    ..ScreenSettings::default()
                };
                self.get_current_process(station)?
                    .screen_settings
                    .set_value(time, settings);
            }
            RunnerEvent::PageTurn { station, latency } => {
                let turns = &mut self.get_current_process(station)?.page_turns;
                turns.push(PageTurn {
                    span: time..time + latency,
                    page_index: None,
                });
            }
            RunnerEvent::PageTarget {
                station,
                page_index,
            } => {
                if let Some(turn) = self.get_current_process(station)?.page_turns.last_mut() {
                    turn.page_index = Some(page_index);
                }
            }
            RunnerEvent::SetCamera { station, camera } => self
                .get_current_process(station)?
                .uploads
                .camera
                .set_value(time, Some(camera)),
            RunnerEvent::ScreenChange(station) => self
                .get_current_process(station)?
                .uploads
                .screen_changes
                .push(time),
            RunnerEvent::SkippedCameraPicture(station) => self
                .get_current_process(station)?
                .uploads
                .skipped_camera_times
                .push(time),
            RunnerEvent::Usage {
                station,
                cpu_time,
                rss_kib,
                peak_rss_kib,
            } => {
                self.get_current_process(station)?.usage.push(Usage {
                    time,
                    cpu_time,
                    rss_kib,
                    peak_rss_kib,
                });
            }
            RunnerEvent::LinkFault {
                station,
                fault,
                duration,
            } => {
                let faults = self.link_faults.entry(station).or_default();
                faults.push((time..time + duration, fault));
            }
            RunnerEvent::Handover { station, kind } => {
                self.handover_times
                    .entry((station, kind))
                    .or_default()
                    .push(time);
            }
            RunnerEvent::FrameSource {
                process,
                kind,
                index,
                psnr_db,
            } => {
                let sources = self.frame_sources.entry((process, kind)).or_default();
                sources.insert(index, (time, psnr_db));
            }
            RunnerEvent::FileStored {
                station,
                name,
                file,
            } => self.stored_files.push(StoredFile {
                time,
                station,
                name,
                file,
            }),
            RunnerEvent::StoredLesson(process, ranges) => {
                self.stored_lessons.insert(process, ranges);
            }
            RunnerEvent::TranscodingOutput(station) => {
                self.transcoding_stations.insert(station);
            }
            RunnerEvent::Interruption => self.is_interrupted = true,
            RunnerEvent::HostOverload(reason) => self.overloads.push((time, reason)),
            RunnerEvent::LateWakeUp(lateness) => self.late_wake_ups.push((time, lateness)),
            RunnerEvent::RemoteStation(station) => {
                self.remote_stations.insert(station);
            }
            RunnerEvent::ClockError(error) => self.clock_error = self.clock_error.max(Some(error)),
        }
        Some(())
    }

    /// Counts a repetition of the station's previous refusal, such as a pointer move, in that entry.
    fn add_refusal(&mut self, refusal: RefusedAction) {
        match self
            .refused_actions
            .iter_mut()
            .rfind(|previous| previous.station == refusal.station)
        {
            Some(previous)
                if previous.action == refusal.action && previous.reason == refusal.reason =>
            {
                previous.count += 1
            }
            _ => self.refused_actions.push(refusal),
        }
    }
}

impl Process {
    fn new(id: ProcessId, name: String, lifetime: Span) -> Self {
        Self {
            id,
            name,
            lifetime,
            disk: None,
            shutdown_time: None,
            pauses: TimeSet::default(),
            may_repair: false,
            commands: Vec::new(),
            screen_settings: Timeline::default(),
            page_turns: Vec::new(),
            uploads: Uploads::default(),
            usage: Vec::new(),
            unexpected_exit: None,
        }
    }

    fn end_lifetime(&mut self, time: Micros) {
        self.lifetime.end = self.lifetime.end.min(time);
    }

    /// Returns whether its user ever asked it to transmit, or it may send repair.
    pub fn is_sender(&self) -> bool {
        self.find_first_use_time().is_some() || self.may_repair
    }

    /// Returns when its user first used the channel.
    pub fn find_first_use_time(&self) -> Option<Micros> {
        let entry = self.commands.iter().find(|entry| {
            matches!(
                entry.command,
                CommandSummary::RequestFloor(_)
                    | CommandSummary::AskQuestion(_)
                    | CommandSummary::DismissQuestion(_)
                    | CommandSummary::AnswerPoll(..)
                    | CommandSummary::SendFile(..)
            )
        });
        entry.map(|entry| entry.submit_time)
    }

    /// Returns whether its user has sent a file by `time`, or it may send repair.
    pub fn has_sent_file_or_repair(&self, time: Micros) -> bool {
        let mut commands = self.commands.iter();
        self.may_repair
            || commands.any(|entry| {
                matches!(entry.command, CommandSummary::SendFile(..)) && entry.submit_time <= time
            })
    }

    /// Returns the sources of the user's floor request, which lasts until the user releases it.
    pub fn build_floor_requests(&self) -> Timeline<Option<MediaSet>> {
        let changes = self
            .commands
            .iter()
            .filter_map(|entry| match entry.command {
                CommandSummary::RequestFloor(media) => Some((entry.submit_time, Some(media))),
                CommandSummary::ReleaseFloor => Some((entry.response_time, None)),
                _ => None,
            });
        changes.collect()
    }

    /// Returns the instants between a floor request and its release.
    pub fn find_floor_request_times(&self) -> TimeSet {
        self.build_floor_requests()
            .select_times(&self.lifetime, Option::is_some)
    }

    /// Returns the instants of `window` at which the user had requested a source of `kind`.
    pub fn find_source_request_times(&self, kind: MediaKind, window: &Span) -> TimeSet {
        let requests = self.build_floor_requests();
        let requested = requests.select_times(window, |media| {
            media.is_some_and(|media| media.contains(kind))
        });
        let disabled = self.screen_settings.select_times(window, |settings| {
            kind == MediaKind::Screen && settings.screen == ScreenContent::Off
        });
        (&requested - &disabled).clip(&self.lifetime)
    }
}
