//! One station process in virtual time: the state machine with a clock, sources, a socket and a log.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lectern_bus::model::Broadcast;
use lectern_lesson::EngineSettings;
use lectern_media::get_media_rates;
use lectern_proto::{Checkpoint, Station, StationConfig};
use lectern_station::{Clock, SourceAction, SourceLifecycle};
use lectern_trace::scenario::{
    GeneratedFile, PageTarget, Refusal, ScreenContent, ScreenSettings, SeminarView, StationSetup,
    build_removal_command, find_video_file,
};
use lectern_trace::{HEARTBEAT_INTERVAL, LogSource, Micros, ProcessId, SECOND, StationLogWriter};
use lectern_types::limits::DEFAULT_RECEIVE_BUFFER_BYTES;
use lectern_types::{
    Command, CommandError, Event, FloorStatus, GrantId, LocalTime, MediaKind, MediaRates,
    PictureCodec, PresenterStatus, StateView, Transmit,
};

use crate::clip::{ClipKey, get_available_media, load_clip};
use crate::deck::{DeckOutput, DeckPlayer};
use crate::disk::{Disk, DiskImage, HostClocks};
use crate::files::ProcessFiles;
use crate::lesson::{LessonDisk, ProcessLesson};
use crate::log_output::LogOutput;
use crate::player::{ClipPlayer, ReplayedCapture};

/// More consecutive expired timeouts than this would be a busy loop in a real process.
const MAX_EXPIRED_TIMEOUT_COUNT: u32 = 1000;
/// The time for which a holder that shuts down repeats its release.
const RELEASE_DURATION: Micros = SECOND;

/// The packets that arrived during a pause, with their arrival times.
#[derive(Default)]
struct SocketBuffer {
    packets: Vec<(Micros, Vec<u8>)>,
    byte_count: usize,
    /// The sum of the steps of the wall clock during the pause.
    clock_step_s: f64,
}

pub(crate) struct Process {
    pub id: ProcessId,
    /// The grant that the station holds, and when it won it.
    pub grant: Option<(GrantId, Micros)>,
    /// The packets sent since the simulation last collected them, with their send times.
    pub transmits: Vec<(Micros, Transmit)>,
    /// `Some` in a scenario with files.
    pub files: Option<ProcessFiles>,
    /// `Some` in a scenario with `is_recording`.
    pub lesson: Option<ProcessLesson>,
    pub disk: Disk,
    /// `Some` during a shutdown.
    pub exit_time: Option<Micros>,
    /// The memory that outlives the process.
    checkpoint: Option<Checkpoint>,
    station: Station,
    presenter_status: PresenterStatus,
    state_view: StateView,
    clock: Clock,
    log: StationLogWriter<LogOutput>,
    time: Micros,
    wake_time: Micros,
    heartbeat_time: Micros,
    expired_timeout_count: u32,
    /// `Some` while the process is paused.
    socket_buffer: Option<SocketBuffer>,
    local_drop_count: u64,
    packet_buffer: Vec<u8>,
    lifecycle: SourceLifecycle,
    screen: ScreenSettings,
    /// The video file that replaces the generated camera.
    camera: Option<PathBuf>,
    codec: PictureCodec,
    rates: MediaRates,
    /// The rates of the clips that are playing.
    encoder_rates: MediaRates,
    floor_status: FloorStatus,
    media_seed: u64,
    players: [Option<ClipPlayer>; MediaKind::ALL.len()],
    /// Replaces the screen's player.
    deck: Option<DeckPlayer>,
}

impl Process {
    pub fn new(
        id: ProcessId,
        config: StationConfig,
        setup: &StationSetup,
        codec: PictureCodec,
        seed: [u8; 32],
        log: LogOutput,
        (time, clock): (Micros, Clock),
    ) -> Self {
        Self {
            id,
            grant: None,
            transmits: Vec::new(),
            files: None,
            lesson: None,
            exit_time: None,
            checkpoint: None,
            disk: Disk::new(setup.name.clone(), setup.media_seed),
            rates: get_media_rates(config.media.slot_rate_kbps),
            encoder_rates: get_media_rates(config.media.slot_rate_kbps),
            floor_status: FloorStatus::Idle,
            station: Station::new(config, clock.to_local_time(time), seed),
            presenter_status: PresenterStatus::default(),
            state_view: StateView::default(),
            clock,
            log: StationLogWriter::new(log),
            time,
            wake_time: time,
            heartbeat_time: time,
            expired_timeout_count: 0,
            socket_buffer: None,
            local_drop_count: 0,
            packet_buffer: Vec::new(),
            lifecycle: SourceLifecycle::default(),
            screen: ScreenSettings::default(),
            camera: None,
            codec,
            media_seed: setup.media_seed,
            players: Default::default(),
            deck: None,
        }
    }

    /// Returns the checkpoint that the process leaves behind, and the virtual time of its deadline.
    pub fn take_checkpoint(&mut self) -> Option<(Checkpoint, Micros)> {
        let checkpoint = self.checkpoint.take()?;
        let deadline = self.clock.to_host_time(checkpoint.get_deadline());
        Some((checkpoint, deadline))
    }

    pub fn restore_checkpoint(&mut self, checkpoint: Checkpoint) {
        self.station.restore_checkpoint(checkpoint.clone());
        self.checkpoint = Some(checkpoint);
    }

    /// Starts the station with the state directory `image`.
    pub fn mount_disk(
        &mut self,
        image: DiskImage,
        host: HostClocks,
        setup: &StationSetup,
    ) -> Result<()> {
        let now = self.get_local_time();
        self.disk.image = image;
        self.disk.restore_station(
            (self.time, now),
            (host, setup.clock_offset_s),
            &mut self.station,
        )?;
        self.flush_output()
    }

    /// Starts to record the lesson on `disk`.
    pub fn open_lesson(&mut self, disk: LessonDisk, is_repairer: bool) {
        let unix_ms = self.disk.read_unix_ms(self.time);
        let origin_ms = unix_ms - self.get_local_time().as_micros() / 1000;
        let settings = EngineSettings {
            is_repairer,
            ..EngineSettings::new(self.media_seed, origin_ms)
        };
        self.station.enable_lesson();
        self.lesson = Some(ProcessLesson::open(
            self.time,
            disk,
            settings,
            &mut self.log,
        ));
    }

    /// A paused process notices the step when it resumes.
    pub fn step_wall_clock(&mut self, step_s: f64) -> Result<()> {
        if let Some(buffer) = &mut self.socket_buffer {
            buffer.clock_step_s += step_s;
            return Ok(());
        }
        let times = (self.time, self.get_local_time());
        self.disk
            .step_wall_clock(times, step_s, &mut self.station)?;
        self.flush_output()
    }

    /// Releases the slot as the daemon does at SIGTERM, and sets `exit_time`.
    pub fn begin_shutdown(&mut self) -> Result<()> {
        self.exit_time = Some(self.time + self.grant.map_or(0, |_| RELEASE_DURATION));
        self.station.mark_release_unattended();
        Ok(self.execute_command(Command::ReleaseFloor)??)
    }

    /// Completes every write, as the daemon does before its exit.
    pub fn flush_disk(&mut self) {
        let now = self.get_local_time();
        self.lesson.iter_mut().for_each(ProcessLesson::commit);
        self.station.request_write();
        self.disk.run_writes(self.time, now, &mut self.station);
        while self.disk.poll_timeout().is_some() {
            self.disk.finish_write(now, &mut self.station);
            self.disk.run_writes(self.time, now, &mut self.station);
        }
    }

    /// Runs until `end`, receiving `broadcasts`, which are in time order and not later than `end`.
    pub fn run_until(&mut self, end: Micros, broadcasts: &[Broadcast]) -> Result<()> {
        for broadcast in broadcasts {
            self.run_timers(broadcast.time)?;
            let mut is_received = false;
            broadcast.deliver_copies(self.id.station as usize, |packet| {
                is_received = true;
                self.receive_packet(self.time, packet);
            });
            if is_received && self.socket_buffer.is_none() {
                self.flush_output()?;
            }
        }
        self.run_timers(end)?;
        let now = self.get_local_time();
        match &mut self.files {
            Some(files) if self.socket_buffer.is_none() => {
                files.exchange_packets(now, &mut self.station)?;
                self.flush_output()
            }
            _ => Ok(()),
        }
    }

    pub fn send_file(&mut self, file: GeneratedFile, repeat: Option<Duration>) -> Result<()> {
        let now = self.get_local_time();
        let files = self.files.as_mut().context("the scenario has no files")?;
        files.send_file(now, &mut self.station, file, repeat)?;
        self.flush_output()
    }

    pub fn pause(&mut self) {
        self.socket_buffer = Some(SocketBuffer::default());
    }

    /// Reads the whole socket buffer before any timer expires, as the daemon does.
    pub fn resume(&mut self) -> Result<()> {
        let buffer = self.socket_buffer.take().unwrap_or_default();
        for (arrival_time, packet) in buffer.packets {
            self.receive_packet(arrival_time, &packet);
        }
        let now = self.get_local_time();
        self.players
            .iter_mut()
            .flatten()
            .for_each(|player| player.skip_until(now));
        self.handle_wake_up()?;
        if buffer.clock_step_s != 0.0 {
            self.step_wall_clock(buffer.clock_step_s)?;
        }
        Ok(())
    }

    /// The inner result is the station's answer to its user.
    pub fn execute_command(&mut self, command: Command) -> Result<Result<(), CommandError>> {
        let answer = match self.lifecycle.handle_command(command) {
            Some(command) => self.station.handle_command(self.get_local_time(), command),
            None => Ok(()),
        };
        self.station
            .update_checkpoint(self.get_local_time(), &mut self.checkpoint);
        self.reconcile_players()?;
        self.flush_output().map(|()| answer)
    }

    pub fn build_removal_command(&self) -> Result<Command, Refusal> {
        let view = &self.state_view;
        build_removal_command(
            self.presenter_status,
            view.questions.iter().map(|question| question.id),
            view.own_questions
                .iter()
                .map(|own| (own.question.id, own.status)),
        )
    }

    pub fn build_seminar_view(&self) -> SeminarView {
        let view = &self.state_view;
        let (questions, countdown) = (view.questions.iter(), view.chair.own_countdown);
        let mut grants = view
            .chair
            .speakers
            .iter()
            .flatten()
            .map(|speaker| speaker.grant);
        SeminarView {
            questions: Vec::from_iter(questions.map(|entry| (entry.id, entry.text.is_empty()))),
            poll: view.poll.as_ref().map(|poll| (poll.id, poll.options.len())),
            is_called: view.chair.floor_policy.is_called,
            countdown,
            speaker_slot: grants
                .find(|&grant| Some(grant) != self.grant.map(|(own_grant, _)| own_grant))
                .map(|grant| grant.slot),
        }
    }

    pub fn set_screen(&mut self, screen: ScreenSettings) -> Result<()> {
        self.station.set_deck(0);
        self.deck = match &screen.screen {
            ScreenContent::Directory(path) if find_video_file(&screen.screen).is_none() => Some(
                DeckPlayer::open(path, &screen, self.rates, &mut self.station)?,
            ),
            _ => None,
        };
        self.screen = screen;
        self.restart_source(MediaKind::Screen)
    }

    pub fn set_camera(&mut self, path: PathBuf) -> Result<()> {
        self.camera = Some(path);
        self.restart_source(MediaKind::Video)
    }

    fn restart_source(&mut self, kind: MediaKind) -> Result<()> {
        self.players[kind as usize] = None;
        self.lifecycle.reset_source(kind);
        self.reconcile_players()?;
        self.flush_output()
    }

    /// The inner result is whether another page is shown now.
    pub fn turn_page(&mut self, target: PageTarget) -> Result<Result<bool, Refusal>> {
        let now = self.get_local_time();
        let Some(deck) = &mut self.deck else {
            return Ok(Err(Refusal::NoDeck));
        };
        let answer = deck.cursor.turn_page(target);
        if let Ok(Some(page_index)) = answer {
            deck.show_page(now, page_index)?;
            self.flush_output()?;
        }
        Ok(answer.map(|page_index| page_index.is_some()))
    }

    pub fn finish_log(self) -> Result<LogSource> {
        Ok(self.log.finish()?.into_source()?)
    }

    fn get_local_time(&self) -> LocalTime {
        self.clock.to_local_time(self.time)
    }

    fn run_timers(&mut self, end: Micros) -> Result<()> {
        while self.wake_time <= end && self.socket_buffer.is_none() {
            self.time = self.time.max(self.wake_time);
            self.handle_wake_up()?;
        }
        self.time = self.time.max(end);
        Ok(())
    }

    fn receive_packet(&mut self, arrival_time: Micros, packet: &[u8]) {
        match &mut self.socket_buffer {
            Some(buffer) if buffer.byte_count >= DEFAULT_RECEIVE_BUFFER_BYTES as usize => {
                self.local_drop_count += 1
            }
            Some(buffer) => {
                buffer.byte_count += packet.len();
                buffer.packets.push((arrival_time, packet.to_vec()));
            }
            None => {
                packet.clone_into(&mut self.packet_buffer);
                let (now, arrival_time) = (
                    self.get_local_time(),
                    self.clock.to_local_time(arrival_time),
                );
                self.station
                    .handle_datagram(now, arrival_time, &mut self.packet_buffer);
            }
        }
    }

    fn handle_wake_up(&mut self) -> Result<()> {
        let now = self.get_local_time();
        if self
            .station
            .poll_timeout()
            .is_some_and(|timeout| timeout <= now)
        {
            self.station.handle_timeout(now);
        }
        for kind in MediaKind::ALL {
            while let Some(capture) = self.players[kind as usize]
                .as_mut()
                .and_then(|player| player.poll_capture(now))
            {
                self.handle_capture(kind, capture);
            }
        }
        if self.heartbeat_time <= self.time {
            self.heartbeat_time = self.time + HEARTBEAT_INTERVAL;
            self.log
                .record_heartbeat(self.time, self.local_drop_count)?;
        }
        self.flush_output()
    }

    fn handle_capture(&mut self, kind: MediaKind, capture: ReplayedCapture) {
        let capture_time = self.clock.to_host_time(capture.time);
        if let Some(descriptor) = capture.change {
            self.log
                .record_screen_change(self.time, capture_time, &descriptor);
        }
        let Some(frame) = capture.frame else {
            if kind == MediaKind::Video {
                self.log
                    .record_skipped_capture(self.time, kind, capture_time);
            }
            return;
        };
        let result = self
            .station
            .handle_frame(self.get_local_time(), kind, frame.clone());
        self.log
            .record_input(self.time, kind, capture_time, &frame, result.ok().flatten());
        if let Some(psnr) = capture.psnr {
            self.log
                .record_psnr(self.time, kind, frame.rtp_timestamp, psnr);
        }
    }

    fn run_deck(&mut self) -> Result<()> {
        let (now, kind) = (self.get_local_time(), MediaKind::Screen);
        while let Some(deck) = &mut self.deck
            && let Some(output) = deck.poll_output(now, &mut self.station)?
        {
            match output {
                DeckOutput::Change(time, content_id) => {
                    let capture_time = self.clock.to_host_time(time);
                    self.log
                        .record_screen_change(self.time, capture_time, &content_id);
                }
                DeckOutput::Capture(capture) => self.handle_capture(kind, capture),
                DeckOutput::Page(frames) => {
                    for ((frame, assignment), psnr) in frames {
                        let capture_time = self.clock.to_host_time(frame.capture_time);
                        self.log.record_input(
                            self.time,
                            kind,
                            capture_time,
                            &frame,
                            Some(assignment),
                        );
                        self.log
                            .record_psnr(self.time, kind, frame.rtp_timestamp, psnr);
                    }
                }
            }
        }
        Ok(())
    }

    /// Sends the due packets, logs the due events and sets the next wake-up.
    fn flush_output(&mut self) -> Result<()> {
        let now = self.get_local_time();
        self.disk.run_writes(self.time, now, &mut self.station);
        self.run_deck()?;
        self.station.expire_checkpoint(now, &mut self.checkpoint);
        while let Some(transmit) = self.station.poll_transmit(now) {
            self.station.update_checkpoint(now, &mut self.checkpoint);
            self.transmits.push((self.time, transmit));
        }
        while let Some(event) = self.station.poll_event(now) {
            self.log.record_event(self.time, &event);
            self.apply_event(now, event)?;
        }
        self.run_deck()?;
        self.disk.run_writes(self.time, now, &mut self.station);
        if let Some(lesson) = &mut self.lesson {
            lesson.exchange_packets((self.time, now), &mut self.station, &mut self.log)?;
        }
        let deck_time = self.deck.as_ref().and_then(DeckPlayer::poll_timeout);
        let capture_times = self
            .players
            .iter()
            .flatten()
            .filter_map(ClipPlayer::poll_timeout);
        let timeout = capture_times
            .chain(deck_time)
            .chain(self.station.poll_timeout())
            .min();
        // Adding 1 makes up for the truncation of both clock conversions.
        let wake_time = timeout.map(|timeout| self.clock.to_host_time(timeout) + 1);
        self.wake_time = (wake_time.into_iter().chain(self.disk.poll_timeout()))
            .fold(self.heartbeat_time, Micros::min);
        self.expired_timeout_count = if self.wake_time <= self.time {
            self.expired_timeout_count + 1
        } else {
            0
        };
        self.wake_time = self.wake_time.max(self.time + 1);
        ensure!(
            self.expired_timeout_count <= MAX_EXPIRED_TIMEOUT_COUNT,
            "{} is in a busy loop at {:?}: its timeout stays in the past",
            self.id,
            Duration::from_micros(self.time as u64)
        );
        Ok(())
    }

    fn apply_event(&mut self, now: LocalTime, event: Event) -> Result<()> {
        match event {
            Event::FloorChanged(view) => {
                self.presenter_status = view.presenter_status;
                self.floor_status = view.floor_status;
                if view.floor_status.grant() != self.grant.map(|(grant, _)| grant) {
                    self.grant = view.floor_status.grant().map(|grant| (grant, self.time));
                }
                self.reconcile_players()?;
                self.apply_encoder_rates()?;
            }
            Event::StateChanged(view) => self.state_view = *view,
            Event::CountdownExpired(action) => {
                if let Some(command) = self.lifecycle.build_countdown_command(action) {
                    self.execute_command(command)??;
                }
            }
            Event::KeyframeRequired(kind) => {
                if let Some(player) = &mut self.players[kind as usize] {
                    player.request_keyframe(now);
                } else if let (MediaKind::Screen, Some(deck)) = (kind, &mut self.deck) {
                    deck.request_keyframe(now);
                }
            }
            Event::MediaRatesChanged(rates) => {
                self.rates = rates;
                if let Some(deck) = &mut self.deck {
                    deck.set_rates(now, rates, &mut self.station)?;
                }
                self.apply_encoder_rates()?;
            }
            _ => {}
        }
        Ok(())
    }

    fn apply_encoder_rates(&mut self) -> Result<()> {
        let rates = self.rates.limit_to_status(self.floor_status);
        if std::mem::replace(&mut self.encoder_rates, rates) == rates {
            return Ok(());
        }
        if let Some(deck) = &mut self.deck {
            deck.set_encoder_rates(rates);
        }
        for kind in MediaKind::ALL {
            let key = self.get_clip_key(kind);
            if let Some(player) = &mut self.players[kind as usize] {
                player.replace_clip(load_clip(&key, self.codec)?);
            }
        }
        Ok(())
    }

    fn get_clip_key(&self, kind: MediaKind) -> ClipKey {
        ClipKey::new(
            kind,
            self.encoder_rates,
            &self.screen,
            self.camera.as_deref(),
            self.id.station as usize,
        )
    }

    fn reconcile_players(&mut self) -> Result<()> {
        let (now, media) = (self.get_local_time(), get_available_media(&self.screen));
        let grant = (self.grant.map(|(grant, _)| grant)).or(self.station.get_kept_grant());
        while let Some(action) = self.lifecycle.poll_action(media, grant) {
            let deck = self.deck.as_mut();
            match (action, deck) {
                (SourceAction::Start(MediaKind::Screen), Some(deck)) => {
                    deck.start_source(now, self.encoder_rates, self.codec)?
                }
                (SourceAction::Stop(MediaKind::Screen), Some(deck)) => deck.stop_source(),
                (SourceAction::Announce(media), _) => self
                    .station
                    .handle_command(now, Command::RequestFloor(media))?,
                (SourceAction::Start(kind), _) => {
                    let key = self.get_clip_key(kind);
                    self.players[kind as usize] = Some(ClipPlayer::new(
                        kind,
                        load_clip(&key, self.codec)?,
                        now,
                        self.media_seed,
                    ));
                }
                (SourceAction::Stop(kind), _) => self.players[kind as usize] = None,
            }
        }
        Ok(())
    }
}
