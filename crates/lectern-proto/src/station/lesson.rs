//! Connects a station to the lesson's logs: the bytes that it captures and receives, and the
//! repair packets that it sends.
//!
//! The driver stores and repairs the logs on another thread. The station only queues bytes.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use lectern_media::{LogEntry, MediaSender};
use lectern_types::{
    ChunkOrigin, GrantId, Layer, LessonCommand, LessonInput, LocalTime, LogChunk, PresenterStatus,
    RepairDemand, StateView,
};
use lectern_wire::lesson::literal::{LITERAL_BODY_TYPE, Literal};
use lectern_wire::lesson::record::{Record, RecordContent};
use lectern_wire::lesson::repair::RepairBody;
use lectern_wire::{MAX_BODY_BYTES, ParseError, Reader, SMALL_BODY_BYTES};

use super::Station;
use crate::lesson::{Chair, ClearanceTracker, EventWriter, RepairerMonitor};

/// The inputs that wait for the driver, about 4 s of a full channel. Later ones leave a gap.
const MAX_INPUT_COUNT: usize = 8192;
/// The repair bodies that wait for the slot: 50 ms of a whole one.
const MAX_REPAIR_BODY_COUNT: usize = 24;
/// How long after a repair packet its sender is taken to be recording.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(5);

/// A station's part in the lesson.
#[derive(Debug)]
pub(super) struct Lesson {
    pub events: EventWriter,
    /// It follows no turn unless the driver stores lessons.
    pub clearance: ClearanceTracker,
    /// `None` unless the driver stores lessons.
    inputs: Option<VecDeque<LessonInput>>,
    pub repair_bodies: VecDeque<Vec<u8>>,
    /// Whether the station holds a slot for repair while its user is not speaking.
    pub is_repair_pending: bool,
    pub repairers: RepairerMonitor,
    /// Whether the encoders have the rates for a speaker beside a repairer.
    pub has_repairer_rates: bool,
    /// When the newest repair packet arrived.
    repair_time: Option<LocalTime>,
}

impl Lesson {
    pub fn new(name: &str) -> Self {
        Self {
            events: EventWriter::new(name),
            clearance: ClearanceTracker::default(),
            inputs: None,
            repair_bodies: VecDeque::new(),
            is_repair_pending: false,
            repairers: RepairerMonitor::default(),
            has_repairer_rates: false,
            repair_time: None,
        }
    }

    pub fn is_stored(&self) -> bool {
        self.inputs.is_some()
    }

    pub fn handle_view(&mut self, now: LocalTime, view: &StateView) {
        self.events.handle_view(now, view);
        if let Some(countdown) = view.chair.own_countdown {
            self.clearance.record_request(now, countdown.id);
        }
    }

    fn push_input(&mut self, build_input: impl FnOnce() -> LessonInput) {
        if let Some(inputs) = &mut self.inputs
            && inputs.len() < MAX_INPUT_COUNT
        {
            inputs.push_back(build_input());
        }
    }

    fn push_entry(&mut self, grant: GrantId, entry: &LogEntry, origin: ChunkOrigin) {
        let (log, offset) = (entry.position.get_log(grant), entry.position.offset);
        self.push_input(|| {
            LessonInput::Chunk(LogChunk {
                log,
                offset,
                bytes: entry.record.encode(log, offset).into(),
                origin,
            })
        });
    }

    /// Passes on the records that the own `sender` has appended since the previous call.
    fn collect_captured_entries(&mut self, grant: GrantId, sender: &mut MediaSender) {
        for entry in sender.log.take_entries() {
            self.push_entry(grant, &entry, ChunkOrigin::Captured);
        }
    }

    /// Passes on the new records of the own turn before any clearance names them.
    fn collect_own_turn(
        &mut self,
        now: LocalTime,
        grant: GrantId,
        sender: &mut MediaSender,
        is_ended: bool,
        chair: Chair,
    ) {
        if self.is_stored() {
            self.collect_captured_entries(grant, sender);
            let turn = sender.log.get_end(Layer::Base).get_log(grant).turn;
            self.clearance
                .record_logs(now, turn, &sender.log, is_ended, chair);
        }
    }

    /// Passes on the record of a frame that arrived from `grant`.
    pub fn add_received_entry(&mut self, grant: GrantId, entry: &LogEntry) {
        let local_capture_time = Some(entry.capture_time);
        self.push_entry(grant, entry, ChunkOrigin::Received { local_capture_time });
    }

    /// Passes on the series of literals in `reader`.
    pub fn add_literals(
        &mut self,
        now: LocalTime,
        grant: GrantId,
        mut reader: Reader<'_>,
    ) -> Result<(), ParseError> {
        while !reader.is_empty() {
            let literal = Literal::read(&mut reader)?;
            let (log, offset) = (literal.position.get_log(grant), literal.position.offset);
            if self.clearance.awaits_history()
                && let Ok((record, _)) = Record::parse(log, offset, &literal.bytes.to_vec().into())
                && let RecordContent::Requests(history) = record.content
            {
                self.clearance.handle_history(now, &history);
            }
            self.push_input(|| {
                LessonInput::Chunk(LogChunk {
                    log,
                    offset,
                    bytes: Bytes::copy_from_slice(literal.bytes),
                    origin: ChunkOrigin::Received {
                        local_capture_time: None,
                    },
                })
            });
        }
        Ok(())
    }

    fn handle_packet(
        &mut self,
        now: LocalTime,
        grant: GrantId,
        body: &[u8],
        is_echo: bool,
    ) -> Result<(), ParseError> {
        let mut reader = Reader::new(body);
        if reader.read_u8()? == LITERAL_BODY_TYPE {
            return self.add_literals(now, grant, reader);
        }
        self.repair_time = Some(now);
        if !is_echo {
            self.push_input(|| LessonInput::Packet {
                grant,
                body: Bytes::copy_from_slice(body),
            });
        }
        Ok(())
    }
}

impl Station {
    /// Makes the station keep the bytes of the lesson's logs for [`Self::poll_lesson_input`].
    /// Call it before any other input. It lowers the encoders' rates, to make room for repair.
    pub fn enable_lesson(&mut self) {
        self.lesson.inputs.get_or_insert_default();
        self.announce_media_rates();
    }

    /// Handles the body of a lesson packet of a followed `grant`.
    pub(super) fn handle_lesson_packet(
        &mut self,
        now: LocalTime,
        grant: GrantId,
        body: &[u8],
    ) -> Result<(), ParseError> {
        if let Some((own_grant, _)) = self.sender
            && let Ok(RepairBody::Catalog(catalog)) = RepairBody::parse(body)
        {
            self.lesson
                .repairers
                .handle_catalog(now, own_grant, &catalog);
        }
        let has_repairer = self.lesson.repairers.is_present(now);
        if std::mem::replace(&mut self.lesson.has_repairer_rates, has_repairer) != has_repairer {
            self.announce_media_rates();
        }
        let is_echo = self.uplink.is_own_grant(grant);
        self.lesson.handle_packet(now, grant, body, is_echo)
    }

    /// Sets the wall clock that dates the own turns in the lesson. It orders nothing.
    pub fn set_unix_time(&mut self, now: LocalTime, unix_time_ms: u64) {
        self.lesson.events.set_unix_time(now, unix_time_ms);
    }

    /// Returns the next bytes of a log or repair packet. The driver calls it after
    /// [`Self::update_checkpoint`], so that no later process uses the epoch of stored bytes.
    pub fn poll_lesson_input(&mut self) -> Option<LessonInput> {
        if let Some((grant, sender)) = self.sender.as_mut().or(self.kept_sender.as_mut()) {
            self.lesson.collect_captured_entries(*grant, sender);
        }
        self.lesson.inputs.as_mut()?.pop_front()
    }

    /// Sets whether the station has repair to send while its user is not speaking. It then takes a
    /// free slot under the rules of files.
    pub fn set_repair_pending(&mut self, now: LocalTime, is_pending: bool) {
        if std::mem::replace(&mut self.lesson.is_repair_pending, is_pending) != is_pending {
            self.create_file_sender();
            self.propagate_changes(now);
        }
    }

    /// Returns the room for repair packets, while this station holds a slot as a speaker or for repair.
    pub fn get_repair_demand(&self) -> Option<RepairDemand> {
        let is_due = self.requested_sources.is_some() || self.lesson.is_repair_pending;
        (self.sender.is_some() && is_due).then(|| RepairDemand {
            packet_count: MAX_REPAIR_BODY_COUNT - self.lesson.repair_bodies.len(),
            max_body_bytes: match self.uplink.controller.has_small_mtu() {
                true => SMALL_BODY_BYTES,
                false => MAX_BODY_BYTES,
            },
            is_presenter: self.floor_view.presenter_status == PresenterStatus::Presenting,
        })
    }

    /// Queues the body of a repair packet. One that exceeds [`Self::get_repair_demand`] is dropped.
    pub fn push_repair_packet(&mut self, body: Vec<u8>) {
        if (self.get_repair_demand())
            .is_some_and(|demand| demand.packet_count > 0 && body.len() <= demand.max_body_bytes)
        {
            self.lesson.repair_bodies.push_back(body);
            self.has_pending_media = true;
        }
    }

    /// Returns whether a station has recently sent repair, which shows that it records the lesson.
    pub fn is_lesson_repaired(&self, now: LocalTime) -> bool {
        (self.lesson.repair_time).is_some_and(|time| now - time < REPAIR_TIMEOUT)
    }

    /// Returns the length of the next repair body. A slot that only repairs pauses without echoes, as for files.
    pub(super) fn get_repair_body_bytes(&self, now: LocalTime) -> Option<usize> {
        let body = self.lesson.repair_bodies.front()?;
        let is_speaker = self.requested_sources.is_some();
        (is_speaker || (self.lesson.is_repair_pending && !self.is_echo_overdue(now)))
            .then_some(body.len())
    }

    /// Passes on a user's decision, which a full queue does not drop.
    pub fn handle_lesson_command(&mut self, command: LessonCommand) {
        if command != LessonCommand::StopRepair {
            self.lesson.clearance.record_user_decision();
        }
        // The queued equations may be of bytes that are no longer to be sent.
        self.lesson.repair_bodies.clear();
        if let Some(inputs) = &mut self.lesson.inputs {
            inputs.push_back(LessonInput::Command(command));
        }
    }

    /// Notes that a packet of this station has come back.
    pub(super) fn record_lesson_echo(&mut self, now: LocalTime) {
        self.lesson.clearance.record_echo(now, self.get_chair());
    }

    /// Appends the events that are due to the own log, and states what may be delivered.
    pub(super) fn update_own_turn(&mut self, now: LocalTime) {
        self.write_events(now);
        let chair = self.get_chair();
        let lesson = &mut self.lesson;
        if let Some((grant, sender)) = self.sender.as_mut().or(self.kept_sender.as_mut())
            && lesson.events.is_turn_open()
        {
            lesson.collect_own_turn(now, *grant, sender, false, chair);
        }
        if let Some(inputs) = &mut lesson.inputs {
            lesson.clearance.poll_clearances(now, |clearance| {
                if inputs.len() < MAX_INPUT_COUNT {
                    inputs.push_back(LessonInput::Clearance(clearance));
                }
            });
        }
    }

    fn get_chair(&self) -> Chair {
        match (self.floor_view.presenter_status, &self.floor_view.presenter) {
            (PresenterStatus::Presenting, _) => Chair::ThisStation,
            (_, Some(_)) => Chair::OtherStation,
            (_, None) => Chair::Nobody,
        }
    }

    fn write_events(&mut self, now: LocalTime) {
        let sender = self.sender.as_mut().or(self.kept_sender.as_mut());
        if let (Some((grant, sender)), Some(sources)) = (sender, self.requested_sources) {
            let is_presenter = self.floor_view.presenter_status == PresenterStatus::Presenting;
            let sample_clocks = || {
                let receivers = self.receivers.iter();
                let samples = receivers.flat_map(|receiver| receiver.sample_clocks(now));
                samples.filter(|sample| sample.grant != *grant).collect()
            };
            let events = &mut self.lesson.events;
            events.write_changes(
                now,
                *grant,
                &mut sender.log,
                sources,
                is_presenter,
                sample_clocks,
            );
        }
    }

    /// Returns the lost grant whose turn goes on in the lesson's log alone. The driver runs the
    /// sources for it as for a held one. [`lectern_types::Event::FloorChanged`] follows each change.
    pub fn get_kept_grant(&self) -> Option<GrantId> {
        self.kept_sender.as_ref().map(|(grant, _)| *grant)
    }

    /// Ends the logs of the turn that has no slot any more, if there is one.
    pub(super) fn end_kept_turn(&mut self, now: LocalTime) {
        if let Some((grant, mut sender)) = self.kept_sender.take() {
            let (is_released, chair) = (self.requested_sources.is_none(), self.get_chair());
            (self.lesson.events).write_end(now, grant, &mut sender.log, is_released);
            (self.lesson).collect_own_turn(now, grant, &mut sender, true, chair);
        }
    }

    /// Replaces the sender by that of `grant`. A recording speaker's turn outlasts a grant that it
    /// did not release.
    pub(super) fn replace_sender(&mut self, now: LocalTime, grant: Option<GrantId>) {
        if let Some((ended_grant, mut sender)) = self.sender.take() {
            sender.is_log_only = true;
            self.kept_sender = self
                .lesson
                .events
                .is_turn_open()
                .then_some((ended_grant, sender));
            self.lesson.repair_bodies.clear();
        }
        if grant.is_some() || self.requested_sources.is_none() || !self.lesson.is_stored() {
            self.end_kept_turn(now);
        }
        self.sender = grant.map(|grant| {
            let mut sender = self.create_sender(now, grant);
            sender.log.set_entries_kept(self.lesson.is_stored());
            (grant, sender)
        });
    }
}
