//! The public face of the crate, which joins the logs, the decoder and the sender.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use lectern_types::{
    ChunkOrigin, Layer, LessonInput, LocalTime, LogChunk, LogId, RepairStatus, TurnId,
};
use lectern_wire::ParseError;
use lectern_wire::lesson::MAX_LOG_BYTES;
use lectern_wire::lesson::record::Record;
use lectern_wire::lesson::repair::{Catalog, RepairBody, Window, get_window_id};
use serde::Serialize;

use crate::decoder::Decoder;
use crate::duty::Duties;
use crate::logs::Logs;
use crate::scrubber::Scrubber;
use crate::sender::Sender;
use crate::turn::contains_range;
use crate::verifier::verify_live_parts;
use crate::{HeldChange, HeldSource, LessonStorage, RepairScope, TurnState};

/// The parameters of a [`LessonEngine`].
#[derive(Clone, Copy, Debug)]
pub struct EngineSettings {
    /// Random bits that differ for each station and start, so that their equations are independent.
    pub seed: u64,
    /// The Unix time at the origin of [`LocalTime`]. It dates turns across restarts.
    pub unix_ms_at_origin: i64,
    /// The last layer that this station stores. With [`Layer::Base`] it keeps only sound and slides.
    pub last_layer: Layer,
    /// The rows in an equation for each doubling of their age. A slow sender takes up to four times as
    /// many. `journal/lesson-code.md` compares values.
    pub density: u16,
    /// Whether this station replays the last day in a free slot.
    pub is_repairer: bool,
}

impl EngineSettings {
    /// Returns the default settings.
    pub fn new(seed: u64, unix_ms_at_origin: i64) -> Self {
        Self {
            seed,
            unix_ms_at_origin,
            last_layer: Layer::Camera,
            is_repairer: false,
            density: 4,
        }
    }

    pub(crate) fn get_unix_ms(&self, now: LocalTime) -> i64 {
        self.unix_ms_at_origin + now.as_micros() / 1000
    }
}

/// Counts since the engine was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct EngineStatistics {
    /// The bytes that became held by capture or from the live stream.
    pub live_bytes: u64,
    /// The bytes that became held by repair.
    pub repaired_bytes: u64,
    /// The solved or reread bytes that failed verification.
    pub rejected_bytes: u64,
    /// The equations that arrived.
    pub received_equation_count: u64,
    /// Those of them that covered a gap.
    pub stored_equation_count: u64,
    /// Those of them that still wait in storage.
    pub pending_equation_count: u64,
    /// The symbols that were solved.
    pub solved_symbol_count: u64,
    /// The bodies that were built.
    pub sent_packet_count: u64,
    /// The bodies and chunks that were malformed.
    pub invalid_packet_count: u64,
    /// The reads from storage.
    pub read_count: u64,
    /// Their size.
    pub read_bytes: u64,
    /// The storage operations that failed.
    pub storage_error_count: u64,
}

/// Stores the logs of every turn, solves its own gaps and builds the packets that repair others'.
///
/// After each input, call [`Self::run_step`] until it returns `false`, or between further inputs,
/// and drain [`Self::poll_change`]. Call [`Self::commit`] every few seconds.
#[derive(Debug)]
pub struct LessonEngine<S> {
    settings: EngineSettings,
    logs: Logs<S>,
    duties: Duties,
    decoder: Decoder,
    sender: Sender,
    scrubber: Scrubber,
}

impl<S: LessonStorage> LessonEngine<S> {
    /// Returns an engine that holds nothing.
    pub fn new(storage: S, settings: EngineSettings) -> Self {
        Self {
            settings,
            logs: Logs::new(storage),
            duties: Duties::default(),
            decoder: Decoder::default(),
            sender: Sender::new(settings.seed),
            scrubber: Scrubber::default(),
        }
    }

    /// Adds a turn that an earlier process committed. Call it before any input.
    pub fn restore_turn(&mut self, mut turn: TurnState) {
        // The earlier process stated that these bytes followed no request that it could have missed.
        if !turn.needs_confirmation {
            turn.logs.iter_mut().for_each(|log| log.withheld.clear());
        }
        self.logs.restore_turn(turn);
    }

    /// Handles any input from the protocol.
    pub fn handle_input(&mut self, now: LocalTime, input: &LessonInput) {
        match input {
            LessonInput::Chunk(chunk) => self.handle_chunk(now, chunk),
            LessonInput::Packet { body, .. } => self.handle_packet(now, body),
            LessonInput::Clearance(clearance) => (self.duties).handle_clearance(
                self.settings.get_unix_ms(now),
                &mut self.logs,
                clearance,
            ),
            LessonInput::Command(command) => (self.duties).handle_command(
                self.settings.get_unix_ms(now),
                &mut self.logs,
                *command,
            ),
        }
    }

    /// Stores bytes that this station captured or received live.
    pub fn handle_chunk(&mut self, now: LocalTime, chunk: &LogChunk) {
        let log = chunk.log;
        if chunk.bytes.is_empty()
            || chunk.offset.saturating_add(chunk.bytes.len() as u64) >= MAX_LOG_BYTES
        {
            return self.logs.statistics.invalid_packet_count += 1;
        }
        let unix_ms = self.settings.get_unix_ms(now);
        if !self.logs.add_turn(log.turn, unix_ms) {
            return;
        }
        self.logs.date_turn(log.turn, unix_ms);
        let range = chunk.get_range();
        let is_captured = chunk.origin == ChunkOrigin::Captured;
        let (mut is_held, mut is_new, mut is_own) = (false, false, false);
        self.logs.update_turn(log.turn, |turn| {
            let state = &mut turn.logs[log.layer as usize];
            is_held = contains_range(&state.held, &range);
            is_new = state.extend_length(range.end);
            if is_captured && !is_held {
                state.withheld.insert(range.clone());
                turn.is_own = true;
            }
            if is_new {
                (turn.start_unix_ms, turn.end_unix_ms) = (turn.start_unix_ms.min(unix_ms), unix_ms);
            }
            is_own = turn.is_own;
            !is_held
        });
        if !is_held && log.layer <= self.settings.last_layer {
            (self.sender).count_source_bytes(now, log.layer, is_own, chunk.bytes.len());
            self.store_chunk(chunk);
        }
        if is_own && !is_captured {
            self.logs.publish_range(log, range);
        }
    }

    fn store_chunk(&mut self, chunk: &LogChunk) {
        let (log, range) = (chunk.log, chunk.get_range());
        let source = match chunk.origin {
            ChunkOrigin::Captured => HeldSource::Captured,
            ChunkOrigin::Received { .. } => HeldSource::Live,
        };
        let overlaps_held = (self.logs.get_log(log)).is_some_and(|log| log.held.overlaps(&range));
        if !self.logs.write(log, range.start, &chunk.bytes) {
            return;
        }
        if overlaps_held {
            // The stored bytes are then not all the chunk's, so they are read back.
            return verify_live_parts(&mut self.logs, log, range, source);
        }
        let mut offset = range.start;
        while offset < range.end {
            let bytes = chunk.bytes.slice((offset - range.start) as usize..);
            let Ok(length) = Record::verify(log, offset, &bytes) else {
                return verify_live_parts(&mut self.logs, log, offset..range.end, source);
            };
            self.logs
                .hold_record(log, offset, &bytes.slice(..length), source);
            offset += length as u64;
        }
    }

    /// Handles the `body` of another station's repair packet.
    pub fn handle_packet(&mut self, now: LocalTime, body: &Bytes) {
        self.decoder.verifier.review_fragments(now, &mut self.logs);
        let unix_ms = self.settings.get_unix_ms(now);
        match RepairBody::parse(body) {
            Ok(RepairBody::Equation(equation)) => {
                self.logs.statistics.received_equation_count += 1;
                (self.decoder).handle_equation(now, &mut self.logs, &equation, body);
            }
            Ok(RepairBody::Window(window)) => {
                (self.scrubber).handle_window(now, &window, self.logs.statistics.rejected_bytes);
                self.handle_window(unix_ms, get_window_id(body), window);
            }
            Ok(RepairBody::Catalog(catalog)) => self.handle_catalog(unix_ms, &catalog),
            Err(ParseError::Unsupported(_)) => {}
            Err(_) => self.logs.statistics.invalid_packet_count += 1,
        }
    }

    fn handle_window(&mut self, unix_ms: i64, id: u32, mut window: Window) {
        if window.layer > self.settings.last_layer {
            // Its equations then have no terms, and do not wait for their window.
            window.logs.clear();
        }
        for window_log in &window.logs {
            let log = window_log.turn.get_log(window.layer);
            self.logs.add_turn(log.turn, unix_ms);
            self.logs.update_turn(log.turn, |turn| {
                turn.logs[log.layer as usize].extend_length(window_log.get_extent().end)
            });
            // Another station has these bytes, so they were on air.
            for span in &window_log.spans {
                self.logs.publish_range(log, span.clone());
            }
        }
        self.decoder.handle_window(&mut self.logs, id, window);
    }

    fn handle_catalog(&mut self, unix_ms: i64, catalog: &Catalog) {
        for summary in &catalog.turns {
            self.logs.add_turn(summary.id, unix_ms);
            (self.logs).date_turn(summary.id, unix_ms - 1000 * i64::from(summary.end_age_s));
            (self.logs).update_turn(summary.id, |turn| {
                !turn.is_own && turn.apply_summary(unix_ms, summary)
            });
        }
        self.duties.handle_catalog(unix_ms, &mut self.logs, catalog);
    }

    /// Returns this station's part in the repair. Call it about twice a second, from the start on.
    pub fn update_repair_status(&mut self, now: LocalTime) -> RepairStatus {
        self.decoder.verifier.review_fragments(now, &mut self.logs);
        let unix_ms = self.settings.get_unix_ms(now);
        (self.duties).update_status(unix_ms, &mut self.logs, self.settings.is_repairer)
    }

    /// Returns the turns that this station repairs in a slot that it holds.
    pub fn get_scope(&self, now: LocalTime, is_presenter: bool) -> RepairScope {
        match (self.settings.is_repairer, is_presenter) {
            (true, _) => RepairScope::LastDay,
            (_, true) => RepairScope::Seminar,
            _ => (self.duties).get_scope(self.settings.get_unix_ms(now), &self.logs),
        }
    }

    /// Decodes or verifies for a few milliseconds, with at most 64 small storage operations or
    /// 1.5 MiB of reads.
    /// Returns `false` if there was nothing to do.
    pub fn run_step(&mut self) -> bool {
        self.decoder.run_step(&mut self.logs) || self.scrubber.run_step(&mut self.logs)
    }

    /// Returns the next records that became held.
    pub fn poll_change(&mut self) -> Option<HeldChange> {
        self.logs.changes.pop_front()
    }

    /// Returns the next body to send, of at most [`lectern_wire::SMALL_BODY_BYTES`], or `None` if
    /// this station can send nothing of the turns in `scope` at the moment.
    pub fn build_packet(&mut self, now: LocalTime, scope: RepairScope) -> Option<Vec<u8>> {
        let body = (self.sender).build_packet(now, &mut self.logs, scope, &self.settings)?;
        self.logs.statistics.sent_packet_count += 1;
        (self.scrubber).handle_sent_bytes(body.len(), self.sender.iter_windows());
        Some(body)
    }

    /// Calls [`LessonStorage::commit_turn`] for each turn that has changed. If that fails, what became
    /// held since the turn's last commit is a gap again.
    pub fn commit(&mut self) {
        self.logs.commit();
    }

    /// Returns what this station holds and lacks of the turn `id`.
    pub fn get_turn(&self, id: TurnId) -> Option<&TurnState> {
        self.logs.get_turn(id)
    }

    /// Iterates over every turn that this station has heard of, in the order of their IDs.
    pub fn iter_turns(&self) -> impl Iterator<Item = &TurnState> {
        self.logs.iter_turns()
    }

    /// Makes whole records that were found damaged a gap, so that they are repaired.
    pub fn discard_range(&mut self, log: LogId, range: Range<u64>) {
        if !range.is_empty() {
            self.logs.discard_range(log, range);
        }
    }

    /// Forgets the turn `id`, whose files are deleted. This engine neither stores nor sends it again.
    pub fn remove_turn(&mut self, id: TurnId) {
        self.logs.remove_turn(id);
    }

    /// Returns the counts since the engine was created.
    pub fn get_statistics(&self) -> EngineStatistics {
        EngineStatistics {
            pending_equation_count: self.decoder.get_equation_count(),
            ..self.logs.statistics
        }
    }

    /// Returns the latest error of the storage since the last call.
    pub fn take_storage_error(&mut self) -> Option<io::Error> {
        self.logs.storage_error.take()
    }

    /// Returns the storage.
    pub fn get_storage(&self) -> &S {
        &self.logs.storage
    }

    /// Returns the storage, from which the caller may read held bytes.
    pub fn get_storage_mut(&mut self) -> &mut S {
        &mut self.logs.storage
    }

    /// Ends the engine without a commit, as a crash does.
    pub fn into_storage(self) -> S {
        self.logs.storage
    }
}
