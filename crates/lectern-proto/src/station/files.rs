//! A station's own files, and the file packets that it has received.
//!
//! The driver encodes and stores files on other threads. The station only queues packet bodies.

use std::time::Duration;

use lectern_types::{Event, FloorStatus, LocalTime, PresenterStatus, Slot, SlotState};
use lectern_wire::file::FileBody;
use lectern_wire::media::{SMALL_SYMBOL_BYTES, SYMBOL_BYTES};
use lectern_wire::{ParseError, SMALL_BODY_BYTES};
use rand::Rng;

use super::Station;
use crate::files::{Backlog, FileProgress, Outbox, SlotRequest, TransferCheckpoint, TransferId};

/// The received bodies that wait for the disk, about 9 s of one slot. Later ones are lost.
const MAX_RECEIVED_PACKET_COUNT: usize = 4096;

/// The time without an echo after which files pause. It outlasts a fade.
const MAX_ECHO_SILENCE_MS: u32 = 1000;

/// The state of a station that has sent a file, or repair in a slot of its own.
#[derive(Debug)]
pub(super) struct FileSender {
    pub outbox: Outbox,
    pub request: SlotRequest,
    /// Whether the user's presenter request waits for the user's floor request.
    pub is_presenter_deferred: bool,
}

impl Station {
    /// Starts to send a file, in spare capacity or in a slot of its own. `repeat` is the time on air
    /// after the first pass; `None` selects that pass's own time, and at least 30 s.
    pub fn add_file(
        &mut self,
        now: LocalTime,
        size_bytes: u64,
        repeat: Option<Duration>,
    ) -> TransferId {
        self.create_file_sender();
        let id = TransferId(self.key_rng.random());
        if let Some(sender) = &mut self.file_sender {
            sender.outbox.add_transfer(id, size_bytes, repeat);
        }
        self.propagate_changes(now);
        id
    }

    /// Continues the transfer `id` of an earlier process from its `checkpoint`.
    pub fn resume_file(
        &mut self,
        now: LocalTime,
        id: TransferId,
        size_bytes: u64,
        checkpoint: TransferCheckpoint,
    ) {
        self.create_file_sender();
        if let Some(sender) = &mut self.file_sender {
            sender.outbox.resume_transfer(id, size_bytes, checkpoint);
        }
        self.propagate_changes(now);
    }

    /// Lets the station hold a slot while its user is not speaking.
    pub(super) fn create_file_sender(&mut self) {
        self.file_sender.get_or_insert_with(|| {
            Box::new(FileSender {
                outbox: Outbox::default(),
                request: SlotRequest::new(self.key_rng.random()),
                is_presenter_deferred: false,
            })
        });
    }

    /// Stops sending a file.
    pub fn remove_file(&mut self, now: LocalTime, id: TransferId) {
        if let Some(sender) = &mut self.file_sender {
            sender.outbox.remove_transfer(id);
        }
        self.propagate_changes(now);
    }

    /// Returns `None` once the transfer has ended or been removed.
    pub fn get_file_progress(&self, now: LocalTime, id: TransferId) -> Option<FileProgress> {
        let packets_per_second = self.media_config.slot_rate_kbps as usize * 125 / SYMBOL_BYTES;
        self.file_sender
            .as_ref()?
            .outbox
            .get_progress(now, id, packets_per_second)
    }

    /// Returns whether the transfer ended with too few echoes for a station to decode the file.
    /// That stays true until [`Self::remove_file`].
    pub fn is_file_unconfirmed(&self, id: TransferId) -> bool {
        (self.file_sender.as_ref()).is_some_and(|sender| sender.outbox.is_unconfirmed(id))
    }

    /// Returns the symbol size that this station's path carries.
    pub fn get_file_symbol_bytes(&self) -> usize {
        match self.uplink.controller.has_small_mtu() {
            true => SMALL_SYMBOL_BYTES,
            false => SYMBOL_BYTES,
        }
    }

    /// Queues the next packet bodies of a file.
    pub fn add_file_packets(&mut self, id: TransferId, bodies: Vec<Vec<u8>>) {
        if let Some(sender) = &mut self.file_sender {
            sender.outbox.add_packets(id, bodies);
            self.has_pending_media = true;
        }
    }

    /// Returns whether the floor is requested or held only for files or the lesson's repair.
    pub fn is_file_only(&self) -> bool {
        (self.file_sender.as_ref()).is_some_and(|sender| sender.request.is_active)
    }

    /// Returns the bodies of the file packets since the previous call. Before the first call, file
    /// packets are dropped.
    pub fn take_file_packets(&mut self) -> Vec<Vec<u8>> {
        self.received_file_packets
            .replace(Vec::new())
            .unwrap_or_default()
    }

    pub(super) fn handle_file_packet(&mut self, body: &[u8]) -> Result<(), ParseError> {
        if let Some(sender) = &mut self.file_sender
            && let FileBody::Symbol(symbol) = FileBody::parse(body)?
        {
            sender.outbox.record_echo(symbol.file_id, body.len());
        }
        if let Some(bodies) = &mut self.received_file_packets
            && bodies.len() < MAX_RECEIVED_PACKET_COUNT
        {
            FileBody::parse(body)?;
            bodies.push(body.to_vec());
        }
        Ok(())
    }

    /// Returns whether the holder of `slot` only sends files.
    pub(super) fn is_file_slot(&self, slot: Slot) -> bool {
        matches!(self.floor_view.slots[slot.index()], SlotState::Held(_))
            && self.state.find_speaker(slot).is_none()
    }

    /// Returns whether the own grant has had no echo for longer than a fade.
    pub(super) fn is_echo_overdue(&self, now: LocalTime) -> bool {
        (self.sender.as_ref()).is_some_and(|(grant, _)| {
            self.floor.get_silence_ms(now)[grant.slot.index()] >= MAX_ECHO_SILENCE_MS
        })
    }

    /// Returns whether a file packet is ready.
    pub(super) fn prepare_file_packet(&mut self, now: LocalTime) -> bool {
        if self.file_sender.is_none() || self.is_echo_overdue(now) {
            return false;
        }
        self.file_sender.as_mut().is_some_and(|sender| {
            if self.uplink.controller.has_small_mtu() {
                sender.outbox.limit_body_size(SMALL_BODY_BYTES);
            }
            sender.outbox.has_packet()
        })
    }

    /// Requests or releases the floor for the files and the lesson's repair.
    pub(super) fn update_file_request(&mut self, now: LocalTime) {
        let Some(sender) = &mut self.file_sender else {
            return;
        };
        let is_sending = matches!(self.floor_view.floor_status, FloorStatus::OnAir(grant)
            if self.floor_view.silence_ms[grant.slot.index()] < MAX_ECHO_SILENCE_MS);
        if !is_sending {
            sender.outbox.end_echoed_transfers();
        }
        let backlog = match (sender.outbox.is_empty(), self.lesson.is_repair_pending) {
            (false, _) => Backlog::Files,
            (true, true) => Backlog::RepairOnly,
            (true, false) => Backlog::Empty,
        };
        let is_reserved = self.state.is_slot_reserved() || self.floor.get_kept_slot(now).is_some();
        if self.requested_sources.is_some()
            || !(sender.request).update_state(now, backlog, &self.floor_view, is_reserved)
        {
            return;
        }
        if sender.request.is_active {
            sender.is_presenter_deferred |=
                self.floor_view.presenter_status == PresenterStatus::Waiting;
            self.floor.release_presenter(now);
            self.floor.request_floor(now);
            self.state.set_file_only(now, true);
            self.apply_floor_view(now);
        } else {
            self.floor.release_floor(now);
            sender.outbox.end_spent_transfers();
            // In the other order the grant would count as a speaker's for one update.
            self.apply_floor_view(now);
            self.state.set_file_only(now, false);
        }
    }

    /// Leaves the files' request or grant to the user's floor command.
    pub(super) fn end_file_request(&mut self, now: LocalTime) {
        if let Some(sender) = &mut self.file_sender {
            sender.request.deactivate();
            self.state.set_file_only(now, false);
        }
    }

    /// Keeps a presenter request from arbitration, for which a file's slot would qualify, or stops
    /// doing so. Returns the previous value.
    pub(super) fn defer_presenter_request(&mut self, now: LocalTime, is_deferred: bool) -> bool {
        let Some(sender) = &mut self.file_sender else {
            return false;
        };
        let was_deferred = std::mem::replace(&mut sender.is_presenter_deferred, is_deferred);
        if was_deferred != is_deferred {
            self.report_floor_view(now);
        }
        was_deferred
    }

    pub(super) fn report_floor_view(&mut self, now: LocalTime) {
        let mut view = Box::new(self.floor_view.clone());
        view.silence_ms = self.floor.get_silence_ms(now);
        if (self.file_sender.as_ref()).is_some_and(|sender| sender.is_presenter_deferred) {
            view.presenter_status = PresenterStatus::Waiting;
        }
        self.view_events.push_back(Event::FloorChanged(view));
    }
}
