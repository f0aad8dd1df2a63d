//! Connects the protocol state machine to the sockets, the clock, the inputs and the outputs.

mod batching;
mod choice_file;
mod deck;
mod health;
mod ingest;
mod inputs;
mod pages;
mod placeholder;
mod rtp;
mod seminar_file;
mod sent_pictures;
mod setup;
mod transcoding;

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Weak;
use std::time::Duration;

use lectern_proto::Station;
use lectern_types::limits::LIP_SYNC_LIMIT;
use lectern_types::{
    Command, Event, FloorStatus, FloorView, LocalTime, MediaKind, OutputFrame, SpeakerAction,
};

use batching::{BATCH_INTERVAL, DECK_BATCH_INTERVAL, MediaArrivals, UNPACED_BATCH_INTERVAL};
pub(crate) use sent_pictures::SentPicture;
pub(crate) use setup::build_driver;

use crate::audio_loss::AudioLossCounter;
use crate::checkpoint::CheckpointMemory;
use crate::clock::{Clock, read_host_clock};
use crate::diagnosis::Diagnosis;
use crate::disk::StateDirectory;
use crate::input::{CaptureSink, Inputs};
use crate::lesson::LessonService;
use crate::link::Link;
use crate::presenter_loss::PresenterLoss;
use crate::rtp_output::RtpOutput;
use crate::shown_pages::ShownPages;
use crate::transcoding::Transcoders;
use crate::views::Views;
use crate::{EventSink, StationError};

const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Covers a stall of this host or the jitter of a wireless network. Browsers play by capture time, so it changes no delay.
const BROWSER_AUDIO_LOOKAHEAD: Duration = Duration::from_millis(80);

pub(crate) struct Driver {
    /// Where encoder threads deliver their frames: the lock around this driver.
    pub capture_sink: Option<Weak<dyn CaptureSink>>,
    pub clock: Clock,
    pub station: Station,
    pub inputs: Inputs,
    pub views: Views,
    pub shown_pages: ShownPages,
    pub presenter_loss: PresenterLoss,
    pub audio_loss: AudioLossCounter,
    pub diagnosis: Diagnosis,
    pub state_directory: StateDirectory,
    pub seminar_file: seminar_file::SeminarFile,
    pub choice_file: choice_file::ChoiceFile,
    checkpoint_memory: CheckpointMemory,
    pub rtp_output: Option<RtpOutput>,
    pub transcoders: Transcoders,
    /// Present if the station records.
    pub lesson: Option<LessonService>,
    pub event_sink: Option<Box<dyn EventSink>>,
    pub link: Link,
    /// Whether a receive socket was replaced since this was last cleared.
    pub has_new_socket: bool,
    media_arrivals: MediaArrivals,
    /// The playout delay for which this station sends.
    configured_playout_delay: Duration,
    next_health_check_time: LocalTime,
    /// The time until which the protocol thread waits.
    pub wake_time: LocalTime,
    /// Whether commands are refused because the station is releasing the floor before it exits.
    pub is_stopping: bool,
    pub is_stopped: bool,
}

impl Driver {
    /// Reads the sockets, expires the timers and sends whatever is due.
    pub fn run_step(&mut self) {
        self.station.set_audio_lookahead(self.get_audio_lookahead());
        // Timers expire as of a time up to which all packets have been read, even if the process
        // is paused in between. Otherwise a pause would look like silence on the channel.
        let start_time = self.clock.read_time();
        let now = self
            .link
            .receive_packets(self.clock, &mut self.station, |slot, time| {
                self.media_arrivals.record_arrival(slot, time)
            })
            .unwrap_or(start_time);
        if self
            .station
            .poll_timeout()
            .is_some_and(|timeout| timeout <= now)
        {
            self.station.handle_timeout(now);
        }
        self.receive_rtp_inputs();
        self.flush_output();
        if self.next_health_check_time <= now {
            self.next_health_check_time = now + HEALTH_CHECK_INTERVAL;
            self.update_unix_time();
            self.check_health(now);
        }
    }

    fn update_unix_time(&mut self) {
        let unix_time_ms = crate::clock::read_wall_clock() as u64 / 1000;
        self.station
            .set_unix_time(self.clock.read_time(), unix_time_ms);
    }

    /// Delivers the due events and sends the due packets.
    pub fn flush_output(&mut self) {
        self.checkpoint_memory.expire_checkpoint(&self.station);
        self.seminar_file.exchange_state(
            self.clock.read_time(),
            &mut self.station,
            &mut self.diagnosis,
        );
        self.choice_file.exchange_record(
            self.clock.read_time(),
            &mut self.inputs.capture_claims.record,
            &mut self.diagnosis,
        );
        self.deliver_events();
        if let Some(lesson) = &self.lesson {
            lesson.supply_repair_packets(
                self.clock.read_time(),
                &mut self.station,
                self.is_stopping,
            );
        }
        if self
            .link
            .send_packets(self.clock, &mut self.station, &mut self.checkpoint_memory)
        {
            self.deliver_events();
        }
        if let Some(lesson) = &self.lesson {
            lesson.exchange_data(&mut self.station, &mut self.event_sink);
        }
    }

    fn deliver_events(&mut self) {
        // `StationHandle::get_views` takes the lock, so a floor and its state change at one time.
        let mut floor_change_time = None;
        loop {
            // Each audio frame is checked against its deadline immediately before its hand-over.
            let host_time = read_host_clock();
            let now = self.clock.to_local_time(host_time);
            let Some(event) = self.station.poll_event(now) else {
                self.views
                    .discard_pictures(|slot, kind| self.station.is_picture_withdrawn(slot, kind));
                self.update_transcoders(now);
                if let Some(output) = &mut self.rtp_output {
                    output.handle_timeout(now, &self.views);
                }
                return;
            };
            if let (Some(output), Event::Frame(frame)) = (&mut self.rtp_output, &event)
                && !output.send_frame(now, frame, self.views.has_subscribers())
            {
                continue;
            }
            if let Some(sink) = &mut self.event_sink {
                let time = floor_change_time.filter(|_| matches!(event, Event::StateChanged(_)));
                sink.record_event(time.unwrap_or(host_time), &event);
                floor_change_time = matches!(event, Event::FloorChanged(_)).then_some(host_time);
            }
            self.apply_event(now, event);
        }
    }

    fn apply_event(&mut self, now: LocalTime, event: Event) {
        match &event {
            Event::KeyframeRequired(kind) => self.request_keyframe(*kind),
            Event::MediaRatesChanged(rates) => self.set_media_rates(*rates),
            Event::CountdownExpired(action) => {
                self.inputs.lifecycle.is_screen_sound_muted |= *action == SpeakerAction::Mute;
                if let Some(command) = self.inputs.lifecycle.build_countdown_command(*action) {
                    let result = self.execute_command(command);
                    tracing::info!(?action, ?result, "complying with a countdown that ran out");
                }
            }
            Event::FloorChanged(floor) => {
                log_floor_change(&self.views.floor, floor);
                self.shown_pages.handle_floor_change(now, floor);
            }
            Event::Frame(frame) => {
                self.record_frame(frame);
                if self
                    .station
                    .is_picture_withdrawn(frame.grant.slot, frame.kind)
                {
                    return;
                }
            }
            Event::LateFrame(frame) => {
                if self.views.floor.floor_status.grant() != Some(frame.grant) {
                    self.audio_loss.counts.late_frame_count += 1;
                }
            }
            Event::StateChanged(_) => {}
        }
        let is_floor_change = matches!(event, Event::FloorChanged(_));
        let picture_stream = match &event {
            Event::Frame(frame) if frame.kind != MediaKind::Audio => {
                Some((frame.grant.slot, frame.kind))
            }
            _ => None,
        };
        self.views.handle_event(event);
        if let Some((slot, kind)) = picture_stream {
            self.update_transcoder(now, slot, kind);
        }
        if is_floor_change {
            self.apply_encoder_rates();
            self.reconcile_inputs();
        }
    }

    fn record_frame(&mut self, frame: &OutputFrame) {
        if frame.kind == MediaKind::Screen {
            let position = self.station.get_page_position(frame.grant.slot);
            self.shown_pages.record_frame(frame, position);
        }
        if frame.kind == MediaKind::Audio
            && self.views.floor.floor_status.grant() != Some(frame.grant)
        {
            self.audio_loss
                .record_frame(frame.grant, frame.index, frame.capture_time);
        }
        if frame.kind == MediaKind::Video {
            let deadline = frame.capture_time + self.station.get_playout_delay() + LIP_SYNC_LIMIT;
            self.media_arrivals
                .record_video_output(frame.grant.slot, deadline);
        }
    }

    /// Refuses a command that would need the uplink now or later.
    pub fn check_can_transmit(&self) -> Result<(), StationError> {
        match self.link.uplink {
            None => Err(StationError::ReceiveOnly),
            Some(_) if self.is_stopping => Err(StationError::Stopping),
            Some(_) => Ok(()),
        }
    }

    /// Keeps a virtual machine that was copied or rolled back from drawing its original's grants.
    pub fn reseed_station(&mut self) {
        match crate::draw_random_bytes() {
            Ok(seed) => self.station.reseed_generators(seed),
            Err(error) => tracing::warn!("cannot draw a new random seed: {error:#}"),
        }
    }

    pub fn execute_command(&mut self, command: Command) -> Result<(), StationError> {
        self.reseed_station();
        self.update_unix_time();
        if let Command::SetPlayoutDelay(playout_delay) = command {
            self.station
                .handle_command(self.clock.read_time(), command)?;
            if let Some(output) = &mut self.rtp_output {
                output.set_playout_delay(playout_delay);
            }
            return Ok(());
        }
        if !matches!(command, Command::ReleaseFloor | Command::ReleasePresenter) {
            self.check_can_transmit()?;
        }
        if let Some(command) = self.inputs.lifecycle.handle_command(command) {
            self.station
                .handle_command(self.clock.read_time(), command)?;
        }
        self.station
            .update_checkpoint(self.clock.read_time(), &mut self.checkpoint_memory);
        self.reconcile_inputs();
        Ok(())
    }

    /// Returns when [`Self::run_step`] must run even if no datagram arrives.
    pub fn poll_timeout(&mut self) -> LocalTime {
        let output_timeout = self.rtp_output.as_ref().and_then(RtpOutput::poll_timeout);
        [
            self.station.poll_timeout(),
            self.inputs.poll_timeout(),
            output_timeout,
        ]
        .into_iter()
        .flatten()
        .fold(self.next_health_check_time, LocalTime::min)
    }

    /// Sets `wake_time`, and returns whether the downlink's datagrams can wait until then.
    pub fn plan_wake_up(&mut self, now: LocalTime) -> bool {
        let batch_time = self.get_next_batch_time(now);
        self.wake_time = batch_time.unwrap_or_else(|| self.poll_timeout());
        let is_paced = self.has_realtime_consumer();
        batch_time.is_some() && !self.media_arrivals.is_audio_recovering(now, is_paced)
    }

    /// Returns the time until which the timers can wait, unless something is urgent.
    fn get_next_batch_time(&self, now: LocalTime) -> Option<LocalTime> {
        let is_paced = self.has_realtime_consumer();
        let is_screen_changing = self.station.is_any_screen_changing(now);
        let can_wait = self.media_arrivals.is_media_arriving(now)
            && self.views.floor.floor_status == FloorStatus::Idle
            && !(is_paced && is_screen_changing);
        let interval =
            if is_paced || is_screen_changing || self.media_arrivals.is_video_recovering(now) {
                BATCH_INTERVAL
            } else if self.station.is_any_page_shown() {
                DECK_BATCH_INTERVAL
            } else {
                UNPACED_BATCH_INTERVAL
            };
        let urgency_times = self.station.get_urgency_time(now).into_iter();
        let batch_time = urgency_times.fold(now + interval, LocalTime::min);
        (can_wait && now < batch_time).then_some(batch_time)
    }

    /// Returns how much earlier than its nominal time audio is output.
    fn get_audio_lookahead(&self) -> Duration {
        match self.has_realtime_consumer() {
            // Without pacing, a batch includes the audio that would otherwise wait for the next one.
            false => UNPACED_BATCH_INTERVAL,
            true if self.views.has_subscribers() => BROWSER_AUDIO_LOOKAHEAD,
            true => Duration::ZERO,
        }
    }

    /// Returns whether an RTP output or a browser depends on the pacing of the output.
    pub fn has_realtime_consumer(&self) -> bool {
        self.rtp_output.is_some() || self.views.has_subscribers()
    }

    /// Returns the sockets to wait for. The downlink is last.
    pub fn clone_receive_sockets(&self) -> io::Result<Vec<OwnedFd>> {
        self.inputs
            .get_sockets()
            .chain([&self.link.downlink])
            .map(|socket| socket.as_fd().try_clone_to_owned())
            .collect()
    }
}

fn log_floor_change(old: &FloorView, new: &FloorView) {
    match (old.floor_status.grant(), new.floor_status.grant()) {
        (old_grant, Some(grant)) if old_grant != Some(grant) => {
            tracing::info!("holding slot {}", grant.slot)
        }
        (Some(grant), None) => tracing::info!("no longer holding slot {}", grant.slot),
        _ => {}
    }
}
