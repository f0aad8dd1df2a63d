//! Connects the protocol state machine to the sockets, the clock, the inputs and the outputs.

mod batching;
mod link;
mod setup;

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Weak;
use std::time::Duration;

use lectern_proto::Station;
use lectern_record::Recorder;
use lectern_trace::{HEARTBEAT_INTERVAL, StationLogWriter, read_observer_clock};
use lectern_types::limits::LIP_SYNC_LIMIT;
use lectern_types::{Command, Event, FloorStatus, FloorView, LocalTime, MediaKind, OutputFrame};
use lectern_wire::Header;
use lectern_wire::bundle::split_datagram;

use batching::{BATCH_INTERVAL, MediaArrivals, UNATTENDED_BATCH_INTERVAL};
pub(crate) use setup::build_driver;

use crate::clock::Clock;
use crate::diagnosis::{Diagnosis, LinkSample};
use crate::input::Inputs;
use crate::net::{DatagramReceiver, DatagramSender, Interface};
use crate::rtp_output::RtpOutput;
use crate::shared::Shared;
use crate::trace_file::TraceFile;
use crate::views::Views;
use crate::{ProblemKind, StationError, StationOptions, StationStatus};

const HEALTH_CHECK_INTERVAL: Duration = Duration::from_micros(HEARTBEAT_INTERVAL as u64);

pub(crate) struct Driver {
    pub shared: Weak<Shared>,
    pub clock: Clock,
    pub station: Station,
    pub inputs: Inputs,
    pub views: Views,
    pub diagnosis: Diagnosis,
    pub rtp_output: Option<RtpOutput>,
    pub recorder: Option<Recorder>,
    pub trace: Option<StationLogWriter<TraceFile>>,
    options: StationOptions,
    interface: Option<Interface>,
    downlink: DatagramReceiver,
    uplink: Option<DatagramSender>,
    /// Whether the result of [`Self::clone_receive_sockets`] is out of date.
    pub has_new_downlink: bool,
    /// Downlink datagrams that were dropped because their arrival time is unknown.
    discarded_datagram_count: u64,
    /// The drop count that came with the newest downlink datagram.
    socket_drop_count: u32,
    last_arrival_time: LocalTime,
    media_arrivals: MediaArrivals,
    playout_delay: Duration,
    next_health_check_time: LocalTime,
    /// The time until which the protocol thread waits.
    pub wake_time: LocalTime,
    pub last_send_time: Option<LocalTime>,
    /// Whether commands are refused because the station is releasing the floor before it exits.
    pub is_stopping: bool,
    pub is_stopped: bool,
}

impl Driver {
    /// Reads the sockets, expires the timers and sends whatever is due.
    pub fn run_step(&mut self) {
        // Without pacing, a batch includes the audio that would otherwise wait for the next one.
        self.station.set_audio_lookahead(if self.is_attended() {
            Duration::ZERO
        } else {
            UNATTENDED_BATCH_INTERVAL
        });
        // Timers expire as of a time up to which all packets have been read, even if the process
        // is paused in between. Otherwise a pause would look like silence on the channel.
        let start_time = self.clock.read_time();
        let now = self.receive_downlink().unwrap_or(start_time);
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
            self.check_health(now);
        }
    }

    /// Returns the time at which the last datagram was handled.
    fn receive_downlink(&mut self) -> Option<LocalTime> {
        let mut last_read_time = None;
        let previous_discard_count = self.discarded_datagram_count;
        self.downlink.read_arrivals(|arrival, datagram| {
            let now = *last_read_time.insert(self.clock.to_local_time(arrival.read_time));
            let arrival_time = self.clock.to_local_time(arrival.time);
            self.last_arrival_time = arrival_time;
            // A guess would corrupt the mapping of the sender's clock, or revive stale media.
            if arrival.is_time_unknown() {
                self.discarded_datagram_count += 1;
                return self.station.record_local_drop();
            }
            if arrival.socket_drop_count != self.socket_drop_count {
                self.socket_drop_count = arrival.socket_drop_count;
                self.station.record_local_drop();
            }
            for packet in split_datagram(datagram) {
                if let Ok(header) = Header::parse(packet)
                    && !header.kind.is_control()
                {
                    self.media_arrivals
                        .record_arrival(header.grant.slot, arrival_time);
                }
                self.station.handle_datagram(now, arrival_time, packet);
            }
        });
        if let count @ 1.. = self.discarded_datagram_count - previous_discard_count {
            tracing::warn!(
                "dropped {count} queued datagram(s) of unknown age: the wall clock stepped"
            );
        }
        last_read_time
    }

    /// Delivers the due events and sends the due packets.
    pub fn flush_output(&mut self) {
        self.deliver_events();
        let Some(uplink) = &mut self.uplink else {
            return;
        };
        // The lease is checked against a fresh clock reading for every packet.
        let mut now = self.clock.read_time();
        let previous_send_time = self.last_send_time;
        while let Some(transmit) = self.station.poll_transmit(now) {
            uplink.send_datagram(u8::from(transmit.slot).into(), &transmit.datagram);
            now = self.clock.read_time();
            self.last_send_time = Some(now);
        }
        if self.last_send_time != previous_send_time {
            self.deliver_events();
        }
    }

    fn deliver_events(&mut self) {
        loop {
            // Each audio frame is checked against its deadline immediately before its hand-over.
            let host_time = read_observer_clock();
            let now = self.clock.to_local_time(host_time);
            let Some(event) = self.station.poll_event(now) else {
                self.views
                    .discard_pictures(|slot, kind| self.station.is_picture_withdrawn(slot, kind));
                if let Some(output) = &mut self.rtp_output {
                    output.handle_timeout(now, &self.views);
                }
                return;
            };
            if let (Some(output), Event::Frame(frame)) = (&mut self.rtp_output, &event)
                && !output.send_frame(now, frame)
            {
                continue;
            }
            if let Some(trace) = &mut self.trace {
                trace.record_event(host_time, &event);
            }
            self.apply_event(now, event);
        }
    }

    fn apply_event(&mut self, now: LocalTime, event: Event) {
        match &event {
            Event::KeyframeRequired(kind) => self.request_keyframe(*kind),
            Event::FloorChanged(floor) => log_floor_change(&self.views.floor, floor),
            Event::Frame(frame) => {
                self.record_frame(now, frame);
                if self
                    .station
                    .is_picture_withdrawn(frame.grant.slot, frame.kind)
                {
                    return;
                }
            }
            Event::StateChanged(_) => {}
        }
        let is_floor_change = matches!(event, Event::FloorChanged(_));
        let is_view_change = is_floor_change || matches!(event, Event::StateChanged(_));
        self.views.handle_event(event);
        if is_view_change && let Some(recorder) = &self.recorder {
            recorder.record_views(now, &self.views.floor, &self.views.state);
        }
        if is_floor_change {
            self.reconcile_inputs();
        }
    }

    fn record_frame(&mut self, now: LocalTime, frame: &OutputFrame) {
        if frame.kind == MediaKind::Video {
            let deadline = frame.capture_time + self.playout_delay + LIP_SYNC_LIMIT;
            self.media_arrivals
                .record_video_output(frame.grant.slot, deadline);
        }
        if let Some(recorder) = &self.recorder
            && let Some(holder) = self.views.find_holder(frame.grant)
        {
            recorder.record_frame(now, &holder.name, frame);
        }
    }

    pub fn execute_command(&mut self, command: Command) -> Result<(), StationError> {
        let is_release = matches!(command, Command::ReleaseFloor | Command::ReleasePresenter);
        if !is_release && self.uplink.is_none() {
            return Err(StationError::ReceiveOnly);
        }
        if !is_release && self.is_stopping {
            return Err(StationError::Stopping);
        }
        match command {
            Command::RequestFloor(media) => self.inputs.requested_media = Some(media),
            command => {
                if command == Command::ReleaseFloor {
                    self.inputs.requested_media = None;
                }
                self.station
                    .handle_command(self.clock.read_time(), command)?;
            }
        }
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

    /// Returns the time until which the downlink and the timers can wait, unless something is urgent.
    pub fn get_next_batch_time(&self, now: LocalTime) -> Option<LocalTime> {
        let can_wait = self.media_arrivals.is_steady(now)
            && self.views.floor.floor_status == FloorStatus::Idle
            && !self.station.is_packet_urgent();
        let interval = if self.is_attended() {
            BATCH_INTERVAL
        } else {
            UNATTENDED_BATCH_INTERVAL
        };
        can_wait.then(|| now + interval)
    }

    /// Returns whether an RTP output or a browser depends on the pacing of the output.
    fn is_attended(&self) -> bool {
        self.rtp_output.is_some() || self.views.has_subscribers()
    }

    /// Returns the sockets to wait for. The downlink is last.
    pub fn clone_receive_sockets(&self) -> io::Result<Vec<OwnedFd>> {
        self.inputs
            .get_sockets()
            .chain([&self.downlink])
            .map(|socket| socket.as_fd().try_clone_to_owned())
            .collect()
    }

    pub fn get_status(&mut self) -> StationStatus {
        StationStatus {
            link: self.station.get_stats(self.clock.read_time()),
            local_drop_count: self.downlink.get_drop_count() + self.discarded_datagram_count,
            recording: self
                .recorder
                .as_ref()
                .map(|recorder| recorder.get_status().into()),
            problems: self.diagnosis.get_problems(),
        }
    }

    pub fn check_health(&mut self, now: LocalTime) {
        let sample = LinkSample {
            stats: self.station.get_stats(now),
            floor_status: self.views.floor.floor_status,
            silence: now - self.last_arrival_time,
            local_drop_count: self.downlink.get_drop_count(),
        };
        let link_error = self.restore_link(sample.silence).err();
        let heartbeat = self
            .trace
            .as_mut()
            .map(|trace| trace.record_heartbeat(read_observer_clock(), sample.local_drop_count));
        let output_socket = self.rtp_output.as_mut().map(|output| &mut output.socket);
        let failures = [
            (
                ProblemKind::Interface,
                link_error.map(|error| format!("{error:#}")),
            ),
            (
                ProblemKind::Uplink,
                self.uplink.as_mut().and_then(DatagramSender::take_failure),
            ),
            (
                ProblemKind::RtpOutput,
                output_socket.and_then(DatagramSender::take_failure),
            ),
            (
                ProblemKind::TraceFile,
                heartbeat
                    .and_then(Result::err)
                    .map(|error| error.to_string()),
            ),
        ];
        for (kind, message) in failures {
            if let Some(message) = message {
                self.diagnosis.report_incident(now, kind, message);
            }
        }
        if let Some(recorder) = &self.recorder {
            recorder.confirm_screens(now, &self.views.floor, &sample.stats);
            self.diagnosis.check_recording(now, recorder.get_status());
        }
        self.check_inputs(now);
        self.diagnosis.check_link(now, sample);
        if let Some(channel_delay) = self.station.get_channel_delay() {
            self.diagnosis
                .check_playout_delay(now, self.playout_delay, channel_delay);
        }
        self.diagnosis.expire_problems(now);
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
