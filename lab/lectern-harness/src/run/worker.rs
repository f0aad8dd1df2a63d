//! One thread per station executes that station's steps in order, so a slow station delays no other.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use lectern_deck::Document;
use lectern_generator::resolve_deck_path;
use lectern_trace::scenario::{
    DeckCursor, PageTarget, Refusal, ScreenContent, ScreenSettings, StationSetup, Step, TimedStep,
    build_removal_command, find_video_file,
};
use lectern_trace::{
    CommandSummary, FileObserver, ProcessId, RunnerEvent, StationIndex, read_observer_clock,
};
use lectern_types::{Command, MediaKind, Slot};

use super::context::RunContext;
use super::provenance::record_provenance;
use super::station_process::StationProcess;
use super::station_studio::StationStudio;
use super::uploader::UploadThread;
use crate::seminar_client::build_seminar_view;
use crate::{Priority, Signal, StationClient};

/// Time between checks of a process's resource use and exit status.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// Time between readings of a files directory.
const FILE_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Time for the target of a hand-over to report its slot.
const TARGET_TIMEOUT: Duration = Duration::from_millis(200);
const TERMINATION_TIMEOUT: Duration = Duration::from_secs(5);

/// Work for a station's worker.
pub enum Job {
    /// Starts the station before time 0, and answers with [`Notice::Started`].
    StartInitial(StationSetup),
    Execute(TimedStep),
    /// Answers with [`Notice::Granted`] once the station holds a slot.
    WatchGrant,
    /// Gives the station a sender's priority until it releases its slot.
    RaisePriority,
}

impl Job {
    fn is_pointer_move(&self) -> bool {
        matches!(self, Self::Execute(timed) if matches!(timed.step, Step::SetPointer(_)))
    }
}

/// A message to the scheduler.
pub enum Notice {
    /// An initial station answers requests.
    Started,
    /// The run cannot continue.
    Failed(anyhow::Error),
    /// The station with this index holds a slot.
    Granted(usize),
}

/// Starts the worker of one station. It stops the station and ends when the result is dropped.
pub fn start_worker<'scope>(
    scope: &'scope Scope<'scope, '_>,
    context: &'scope RunContext,
    station_index: usize,
    notices: Sender<Notice>,
) -> Result<Sender<Job>> {
    let (job_sender, jobs) = mpsc::channel();
    let worker = Worker {
        scope,
        context,
        notices,
        station: station_index as StationIndex,
        start_count: 0,
        process: None,
        studio: None,
        uploads: Default::default(),
        file_observer: (context.config.scenario.has_files())
            .then(|| FileObserver::create(station_index as StationIndex))
            .transpose()?,
        refused_pointer_events: BTreeSet::new(),
    };
    let builder = thread::Builder::new().name(format!("worker-{station_index}"));
    builder
        .spawn_scoped(scope, move || worker.run_jobs(&jobs))
        .context("cannot start a worker thread")?;
    Ok(job_sender)
}

/// Returns the file or directory that a scenario's deck names, and its number of pages.
pub fn open_deck(path: &Path) -> Result<(PathBuf, usize)> {
    let path = resolve_deck_path(path)?;
    let page_count = Document::open(&path)?.get_page_count();
    Ok((path, page_count))
}

struct Worker<'scope, 'env> {
    scope: &'scope Scope<'scope, 'env>,
    context: &'scope RunContext<'scope>,
    notices: Sender<Notice>,
    station: StationIndex,
    start_count: u32,
    process: Option<StationProcess>,
    studio: Option<StationStudio<'scope>>,
    /// The video files that the process is being fed, by `MediaKind`.
    uploads: [Option<UploadThread<'scope>>; MediaKind::ALL.len()],
    file_observer: Option<FileObserver>,
    /// The `move_pointer` events whose refusal has been listed.
    refused_pointer_events: BTreeSet<usize>,
}

impl Worker<'_, '_> {
    fn run_jobs(mut self, jobs: &Receiver<Job>) {
        self.context
            .scheduling
            .apply_to_thread(self.get_base_priority());
        self.set_delivery(false);
        let mut sample_time = Instant::now() + SAMPLE_INTERVAL;
        loop {
            let mut timeout = sample_time.saturating_duration_since(Instant::now());
            if let Some(observer) = &mut self.file_observer {
                let time = read_observer_clock();
                for event in observer.poll_events() {
                    self.context.log.record_event_at(time, event);
                }
                timeout = timeout.min(FILE_POLL_INTERVAL);
            }
            match jobs.recv_timeout(timeout) {
                Ok(job) => {
                    self.execute_backlog(std::iter::once(job).chain(jobs.try_iter()).collect())
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => break,
            }
            if Instant::now() >= sample_time {
                // The workers' intervals differ slightly, so that they do not all wake together.
                sample_time = Instant::now()
                    + SAMPLE_INTERVAL
                    + Duration::from_millis(u64::from(self.station % 500));
                self.inspect_process();
            }
        }
        self.inspect_process();
        if let Some(process) = &mut self.process {
            // A thousand processes that exit together stall the whole host for most of a second.
            thread::sleep(Duration::from_millis(u64::from(self.station % 1000) * 2));
            (self.context.bus).set_running(self.station as usize, false);
            process.child.terminate(TERMINATION_TIMEOUT);
            self.end_process();
        }
        if let Some(StationStudio { studio, .. }) = self.studio.take() {
            self.context
                .scheduling
                .apply_to_thread(Priority::Background);
            let result = studio.finish().and_then(|handovers| {
                record_provenance(self.context, self.station, self.start_count, &handovers)
            });
            if let Err(error) = result {
                let error = error.context(format!("the studio of station {} failed", self.station));
                _ = self.context.source_error.set(error);
            }
        }
    }

    /// Returns the station's priority while it holds no slot.
    fn get_base_priority(&self) -> Priority {
        match self
            .context
            .observers
            .get_rtp_address(self.station as usize)
        {
            Some(_) => Priority::Sender,
            // Its decoders and its studio start before its grant.
            None if self.context.studios.contains_key(&(self.station as usize)) => Priority::Sender,
            None => Priority::Receiver,
        }
    }

    fn set_process_priority(&self, priority: Priority) {
        if let Some(process) = &self.process {
            self.context
                .scheduling
                .apply_to_process(priority, process.child.id());
        }
    }

    fn set_delivery(&self, is_enabled: bool) {
        self.context
            .bus
            .set_running(self.station as usize, is_enabled);
    }

    /// Executes `backlog`, skipping each pointer position that the next job replaces.
    fn execute_backlog(&mut self, backlog: Vec<Job>) {
        let mut backlog = backlog.into_iter().peekable();
        while let Some(job) = backlog.next() {
            if !(job.is_pointer_move() && backlog.peek().is_some_and(Job::is_pointer_move)) {
                self.execute_job(job);
            }
        }
    }

    fn execute_job(&mut self, job: Job) {
        match job {
            Job::StartInitial(setup) => {
                let result = self
                    .start_process(&setup)
                    .and_then(|()| self.connect_client().map(drop));
                let _ = self
                    .notices
                    .send(result.map_or_else(Notice::Failed, |()| Notice::Started));
            }
            Job::Execute(TimedStep {
                step: Step::Start(setup),
                refusal: None,
                ..
            }) => {
                if let Err(error) = self.start_process(&setup) {
                    let _ = self.notices.send(Notice::Failed(error));
                }
            }
            Job::Execute(timed) => {
                let result = timed.refusal.map_or_else(
                    || self.execute_step(&timed.step),
                    |refusal| Err(refusal.into()),
                );
                if let Err(error) = result {
                    self.record_refusal(&timed, &error);
                }
            }
            Job::RaisePriority => self.set_process_priority(Priority::Sender),
            Job::WatchGrant => {
                let (notices, notice) =
                    (self.notices.clone(), Notice::Granted(self.station as usize));
                if let Ok(client) = self.connect_client().cloned() {
                    self.scope
                        .spawn(move || client.wait_for_grant().map(|()| notices.send(notice)));
                }
            }
        }
    }

    fn execute_step(&mut self, step: &Step) -> Result<()> {
        let station = self.station;
        match step {
            Step::Kill => {
                self.inspect_process();
                self.send_signal(Signal::SIGKILL, RunnerEvent::Kill(station))?;
                self.set_delivery(false);
                self.end_process();
                Ok(())
            }
            Step::SaveDisk => {
                self.context
                    .log
                    .record_event(RunnerEvent::SaveDisk(station));
                Ok(self.context.disks.save_state(station as usize)?)
            }
            Step::Pause => self.send_signal(Signal::SIGSTOP, RunnerEvent::Pause(station)),
            Step::Resume => self.send_signal(Signal::SIGCONT, RunnerEvent::Resume(station)),
            Step::SetScreen(settings) if let Some(studio) = &mut self.studio => {
                studio.set_screen(self.context, settings)
            }
            Step::SetCamera(path) if let Some(StationStudio { studio, .. }) = &self.studio => {
                studio.set_camera(self.context.get_video_file(MediaKind::Video, path).clone());
                Ok(())
            }
            Step::TurnPage(target) if let Some(studio) = &mut self.studio => {
                studio.turn_page(*target)
            }
            Step::SetScreen(settings) => self.set_screen(settings.clone()),
            Step::SetCamera(path) => {
                let camera = path.clone();
                self.context
                    .log
                    .record_event(RunnerEvent::SetCamera { station, camera });
                self.replace_upload(MediaKind::Video, Some(path))
            }
            Step::TurnPage(target) => self.turn_page(*target),
            Step::ReleaseFloor => {
                self.submit_command(&Command::ReleaseFloor)?;
                self.set_process_priority(self.get_base_priority());
                Ok(())
            }
            &Step::SendFile(file, repeat) => {
                self.set_process_priority(Priority::Sender);
                let summary = CommandSummary::SendFile(file, repeat);
                self.submit_request(summary, |client| client.send_file(file, repeat))
            }
            Step::HandOverPresenter(target_index) => {
                let slot = self.find_held_slot(*target_index)?;
                self.submit_command(&Command::HandOverPresenter(slot))
            }
            Step::RemoveQuestion => {
                let state = self.connect_client()?.get_state()?;
                self.submit_command(&build_removal_command(
                    state.own.presenter,
                    state.questions.iter().map(|question| question.id.0),
                    state.own.questions.iter().map(|own| (own.id.0, own.status)),
                )?)
            }
            Step::Seminar(action, seed) => {
                let view = build_seminar_view(&self.connect_client()?.get_state()?);
                let command = action.build_command(&view, *seed)?;
                command.map_or(Ok(()), |command| self.submit_command(&command))
            }
            _ => self.submit_command(
                &step
                    .to_command()
                    .expect("every other step of a worker is a command"),
            ),
        }
    }

    fn set_screen(&mut self, mut settings: ScreenSettings) -> Result<()> {
        let video_path = find_video_file(&settings.screen).map(Path::to_owned);
        let mut page_count = 0;
        if let (ScreenContent::Directory(path), None) = (&mut settings.screen, &video_path) {
            (*path, page_count) = open_deck(path)?;
        }
        let process = self.process.as_mut().ok_or(Refusal::NotRunning)?;
        let client = process.connect_client()?;
        let time = read_observer_clock();
        // A capture replaces the station's own screen, whose deck must not stay on air.
        client.set_screen(
            &video_path
                .as_ref()
                .map_or(settings.clone(), |_| ScreenSettings::default()),
        )?;
        process.deck_cursor = DeckCursor::new(page_count);
        self.replace_upload(MediaKind::Screen, video_path.as_deref())?;
        let event = RunnerEvent::from_screen_settings(self.station, &settings);
        self.context.log.record_event_at(time, event);
        Ok(())
    }

    /// Makes the video file at `path` the source of `kind`, or else the station's own source.
    fn replace_upload(&mut self, kind: MediaKind, path: Option<&Path>) -> Result<()> {
        self.connect_client()?;
        let time = read_observer_clock();
        let stopped_upload = self.uploads[kind as usize].take().map(UploadThread::stop);
        // The end of a capture withdraws its source, which the user then requests again.
        let interrupted_media =
            stopped_upload.and_then(|()| self.process.as_ref()?.requested_media);
        if let Some(media) = interrupted_media {
            let event = RunnerEvent::Command {
                station: self.station,
                command: CommandSummary::RequestFloor(
                    media.iter().filter(|&other| other != kind).collect(),
                ),
                latency: read_observer_clock() - time,
            };
            self.context.log.record_event_at(time, event);
        }
        if let Some(path) = path {
            let file = self.context.get_video_file(kind, path);
            self.uploads[kind as usize] = Some(UploadThread::start(
                self.scope,
                self.context,
                self.station,
                kind,
                file,
            )?);
        }
        interrupted_media.map_or(Ok(()), |media| {
            self.submit_command(&Command::RequestFloor(media))
        })
    }

    fn turn_page(&mut self, target: PageTarget) -> Result<()> {
        let process = self.process.as_mut().ok_or(Refusal::NotRunning)?;
        let Some(page_index) = process.deck_cursor.turn_page(target)? else {
            return Ok(());
        };
        let client = process.connect_client()?;
        let time = read_observer_clock();
        client.show_page(page_index)?;
        let event = RunnerEvent::PageTurn {
            station: self.station,
            latency: read_observer_clock() - time,
        };
        self.context.log.record_event_at(time, event);
        let event = RunnerEvent::PageTarget {
            station: self.station,
            page_index,
        };
        self.context.log.record_event_at(time, event);
        Ok(())
    }

    fn start_process(&mut self, setup: &StationSetup) -> Result<()> {
        let id = ProcessId {
            station: self.station,
            generation: self.start_count,
        };
        self.start_count += 1;
        self.set_delivery(true);
        let files_directory = self.file_observer.as_ref().map(FileObserver::get_path);
        self.process = Some(
            StationProcess::spawn(self.context, id, setup, files_directory)
                .with_context(|| format!("cannot start {id}"))?,
        );
        if let Some(&config) = self.context.studios.get(&(self.station as usize)) {
            let start_studio =
                || StationStudio::start(self.scope, self.context, config, setup.media_seed);
            self.studio.get_or_insert_with(start_studio);
        }
        Ok(())
    }

    fn connect_client(&mut self) -> Result<&StationClient> {
        self.process
            .as_mut()
            .ok_or(Refusal::NotRunning)?
            .connect_client()
    }

    fn send_signal(&mut self, signal: Signal, event: RunnerEvent) -> Result<()> {
        let process = self.process.as_mut().ok_or(Refusal::NotRunning)?;
        self.context.log.record_event(event);
        process.child.send_signal(signal);
        Ok(())
    }

    fn submit_command(&mut self, command: &Command) -> Result<()> {
        self.submit_request(command.into(), |client| client.submit_command(command))?;
        match (command, &mut self.process) {
            (Command::RequestFloor(media), Some(process)) => process.requested_media = Some(*media),
            (Command::ReleaseFloor, Some(process)) => process.requested_media = None,
            _ => {}
        }
        Ok(())
    }

    fn submit_request(
        &mut self,
        command: CommandSummary,
        send_request: impl FnOnce(&StationClient) -> Result<()>,
    ) -> Result<()> {
        let client = self.connect_client()?;
        let time = read_observer_clock();
        send_request(client)?;
        let event = RunnerEvent::Command {
            station: self.station,
            command,
            latency: read_observer_clock() - time,
        };
        self.context.log.record_event_at(time, event);
        Ok(())
    }

    /// Returns the slot of another station. A target that does not answer, being paused, dead or
    /// on another host, is looked up by name in this station's view, as its user would do.
    fn find_held_slot(&mut self, target_index: usize) -> Result<Slot> {
        let target_ports = self.context.ports.get(&target_index);
        let target =
            target_ports.map(|ports| StationClient::with_timeout(ports.console, TARGET_TIMEOUT));
        let grant = match target.and_then(|target| target.get_state().ok()) {
            Some(state) => state.own.grant,
            None => {
                let name = self
                    .context
                    .config
                    .scenario
                    .draw_station_setup(target_index, target_index, 0)
                    .name;
                let mut slots = self.connect_client()?.get_state()?.slots.into_iter();
                slots
                    .find(|slot| slot.holder.as_deref() == Some(&name))
                    .and_then(|slot| slot.grant)
            }
        };
        Ok(grant
            .with_context(|| format!("station {target_index} holds no slot"))?
            .0
            .slot)
    }

    fn record_refusal(&mut self, timed: &TimedStep, error: &anyhow::Error) {
        // A request without a response is no refusal, and must not let the run pass.
        if error.is::<ureq::Error>() {
            let reason = format!("station {} did not answer: {error:#}", self.station);
            self.context
                .log
                .record_event(RunnerEvent::HostOverload(reason));
        } else if !matches!(timed.step, Step::SetPointer(_))
            || self.refused_pointer_events.insert(timed.event_index)
        {
            self.context.log.record_event(RunnerEvent::Refusal {
                station: self.station,
                action: timed.step.action_name().into(),
                reason: format!("{error:#}"),
            });
        }
    }

    /// Waits for the exit of the process, and logs what it left of the lesson.
    fn end_process(&mut self) {
        let Some(id) = self.process.take().map(|process| process.id) else {
            return;
        };
        match self.context.disks.read_lesson(id.station as usize) {
            Some(Ok(ranges)) => {
                (self.context.log).record_event(RunnerEvent::StoredLesson(id, ranges))
            }
            Some(Err(error)) => {
                let error =
                    anyhow::Error::new(error).context(format!("cannot read the lesson of {id}"));
                _ = self.context.source_error.set(error);
            }
            None => {}
        }
    }

    /// Logs the process's resource use, or that it has exited.
    fn inspect_process(&mut self) {
        let Some(process) = &mut self.process else {
            return;
        };
        if let Some(exit) = process.poll_exit() {
            self.context.log.record_event(exit);
            self.end_process();
        } else if let Some(usage) = process.sample_usage() {
            self.context.log.record_event(usage);
        }
    }
}
