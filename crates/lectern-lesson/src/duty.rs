//! What a station must still send when its user is not speaking, and which of its own bytes it may send.
//!
//! A repairer replays the last day. The last presenter finishes the lesson's repair unless a repairer
//! has it all. Any other speaker sends its turn only if no other station is known to have it all.

use std::collections::BTreeMap;

use lectern_types::{Clearance, Layer, LessonCommand, RepairStatus, TurnId};
use lectern_wire::lesson::repair::Catalog;
use serde::{Deserialize, Serialize};

use crate::logs::Logs;
use crate::sender::REPLAY_DURATION_MS;
use crate::{LessonStorage, RepairScope, TurnState};

/// Repair is owed for this long after a turn, plus half of its seminar's length.
const MAX_OWED_MS: i64 = 20 * 60 * 1000;
/// A guest sends its turn for this long, plus half of the turn's length. A free slot delivers any
/// turn in that time.
const MIN_OWN_TURN_MS: i64 = 30_000;
/// A gap in another station's copy of a turn is final this long after the turn's end, and is news
/// until the second time.
const GAP_REPORT_AGES_MS: std::ops::Range<i64> = 2000..60_000;
/// A repairer is taken to be at work for this long after its catalog. It outlasts a pause between turns.
const REPAIRER_TIMEOUT_MS: i64 = 60_000;
/// A new process takes no slot for this long, in which its user may resume the earlier grant.
const START_DELAY_MS: i64 = 10_000;

/// What a station owes for one of its own turns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Duty {
    /// Nothing so far.
    #[default]
    None,
    /// The turn, which had bytes that no other station received at this Unix time in milliseconds.
    OwnTurn(i64),
    /// The whole lesson, because this station presented.
    Lesson,
    /// Nothing any more: another station has taken over, or the user stopped the repair.
    Done,
}

#[derive(Debug, Default)]
pub(crate) struct Duties {
    /// The newest clearance of each own turn of this process that still has one due.
    clearances: BTreeMap<TurnId, Clearance>,
    /// When a repairer last listed each own turn as complete.
    repairer_times_ms: BTreeMap<TurnId, i64>,
    /// When the status was first read.
    start_unix_ms: Option<i64>,
}

impl Duties {
    pub fn handle_clearance<S: LessonStorage>(
        &mut self,
        unix_ms: i64,
        logs: &mut Logs<S>,
        clearance: &Clearance,
    ) {
        let id = clearance.turn;
        let previous = self.clearances.insert(id, clearance.clone());
        for (layer, range) in Layer::ALL.into_iter().zip(clearance.ranges.clone()) {
            if !range.is_empty() {
                logs.publish_range(id.get_log(layer), range);
            }
        }
        let is_outage_cleared = previous.is_some_and(|previous| previous.is_in_outage)
            && !clearance.is_in_outage
            && !clearance.needs_confirmation;
        logs.update_turn(id, |turn| {
            if is_outage_cleared {
                turn.owe_own_turn(unix_ms);
            }
            let previous =
                std::mem::replace(&mut turn.needs_confirmation, clearance.needs_confirmation);
            is_outage_cleared || previous != clearance.needs_confirmation
        });
    }

    /// Handles the catalog of another station.
    pub fn handle_catalog<S: LessonStorage>(
        &mut self,
        unix_ms: i64,
        logs: &mut Logs<S>,
        catalog: &Catalog,
    ) {
        for summary in &catalog.turns {
            let Some(turn) = logs.get_turn(summary.id).filter(|turn| turn.is_own) else {
                continue;
            };
            let has_all = summary.is_complete && summary.log_bytes[0] == turn.logs[0].length;
            let has_successor = || {
                (logs.iter_turns())
                    .any(|other| other.has_presenter && other.end_unix_ms > turn.end_unix_ms)
            };
            // A turn that an earlier process crashed in has no end record, and no clearance.
            // The same holds on a cloned disk, but the original's log is then longer.
            let has_ended = turn.logs[0].is_final
                || (!self.clearances.contains_key(&turn.id)
                    && summary.log_bytes[0] <= turn.logs[0].length);
            let duty = match turn.duty {
                Duty::Lesson if has_all && catalog.is_repairer => {
                    self.repairer_times_ms.insert(turn.id, unix_ms);
                    continue;
                }
                Duty::Lesson if has_all && has_successor() => Duty::Done,
                Duty::None | Duty::OwnTurn(_) if has_all && summary.is_final => Duty::Done,
                Duty::OwnTurn(_) if has_all && has_ended => Duty::Done,
                Duty::None
                    if !has_all
                        && has_ended
                        && GAP_REPORT_AGES_MS.contains(&(unix_ms - turn.end_unix_ms)) =>
                {
                    Duty::OwnTurn(unix_ms)
                }
                _ => continue,
            };
            logs.update_turn(summary.id, |turn| {
                std::mem::replace(&mut turn.duty, duty) != duty
            });
        }
    }

    pub fn handle_command<S: LessonStorage>(
        &mut self,
        unix_ms: i64,
        logs: &mut Logs<S>,
        command: LessonCommand,
    ) {
        let own_turns = logs.iter_turns().filter(|turn| turn.is_own);
        for turn in own_turns.cloned().collect::<Vec<_>>() {
            let clearance = self.clearances.get(&turn.id);
            let is_in_outage = self.is_in_outage(&turn);
            if command == LessonCommand::StopRepair {
                if turn.logs[0].is_final || clearance.is_none() {
                    logs.update_turn(turn.id, |turn| {
                        std::mem::replace(&mut turn.duty, Duty::Done) != Duty::Done
                    });
                }
                continue;
            }
            if !turn.needs_confirmation && !is_in_outage {
                continue;
            }
            for layer in Layer::ALL {
                // Outside an outage, the bytes from the clearance's start on only await their echoes.
                let end = (clearance.filter(|_| !is_in_outage))
                    .map_or(u64::MAX, |clearance| clearance.ranges[layer as usize].start);
                let log = turn.id.get_log(layer);
                for range in turn
                    .get_log(layer)
                    .withheld
                    .iter()
                    .filter(|range| range.start < end)
                {
                    let range = range.start..range.end.min(end);
                    if command == LessonCommand::DiscardKept {
                        logs.erase_range(log, range.clone());
                    }
                    logs.publish_range(log, range);
                }
            }
            logs.update_turn(turn.id, |turn| {
                turn.needs_confirmation = false;
                if command == LessonCommand::DeliverKept {
                    turn.owe_own_turn(unix_ms);
                } else {
                    turn.discard_count += 1;
                }
                true
            });
        }
    }

    pub fn update_status<S: LessonStorage>(
        &mut self,
        unix_ms: i64,
        logs: &mut Logs<S>,
        is_repairer: bool,
    ) -> RepairStatus {
        if self.start_unix_ms.is_none() {
            // A turn that ends in the future shows that the clock was set back, so its age is unknown.
            let turns = logs
                .iter_turns()
                .filter(|turn| turn.is_own && turn.end_unix_ms > unix_ms + START_DELAY_MS);
            for id in Vec::from_iter(turns.map(|turn| turn.id)) {
                logs.update_turn(id, |turn| {
                    std::mem::replace(&mut turn.duty, Duty::Done) != Duty::Done
                });
            }
        }
        let is_starting = unix_ms < *self.start_unix_ms.get_or_insert(unix_ms) + START_DELAY_MS;
        let mut status = RepairStatus {
            is_repairer,
            ..Default::default()
        };
        for turn in logs.iter_turns() {
            status.is_pending |=
                is_repairer && !turn.is_empty() && turn.end_unix_ms >= unix_ms - REPLAY_DURATION_MS;
            if !turn.is_own {
                continue;
            }
            let is_in_outage = self.is_in_outage(turn);
            let has_withheld_bytes = turn.logs.iter().any(|log| !log.withheld.is_empty());
            status.is_keeping |= is_in_outage && has_withheld_bytes;
            status.needs_confirmation |=
                turn.needs_confirmation && has_withheld_bytes && !is_in_outage;
            // Only an echo ends an outage, and only a slot gives echoes.
            let is_waiting = is_in_outage && has_withheld_bytes && turn.duty != Duty::Done;
            if let Some(end_ms) = self.get_owed_end_ms(unix_ms, logs, turn, is_waiting) {
                let owed_s = ((end_ms - unix_ms) / 1000) as u32;
                (status.is_pending, status.owed_s) = (true, status.owed_s.max(Some(owed_s)));
            }
        }
        status.is_pending &= !is_starting;
        status
    }

    /// Returns what a station that is not a repairer repairs in any slot that it holds.
    pub fn get_scope<S: LessonStorage>(&self, unix_ms: i64, logs: &Logs<S>) -> RepairScope {
        let owes_lesson = |turn: &TurnState| {
            turn.duty == Duty::Lesson && self.get_owed_end_ms(unix_ms, logs, turn, false).is_some()
        };
        match logs.iter_turns().any(owes_lesson) {
            true => RepairScope::Seminar,
            false => RepairScope::OwnTurns,
        }
    }

    fn is_in_outage(&self, turn: &TurnState) -> bool {
        (self.clearances.get(&turn.id)).is_some_and(|clearance| clearance.is_in_outage)
    }

    /// Returns until when repair is owed for the own `turn`, if it is now.
    fn get_owed_end_ms<S: LessonStorage>(
        &self,
        unix_ms: i64,
        logs: &Logs<S>,
        turn: &TurnState,
        is_waiting: bool,
    ) -> Option<i64> {
        let has_repairer = (self.repairer_times_ms.get(&turn.id))
            .is_some_and(|time_ms| unix_ms < time_ms + REPAIRER_TIMEOUT_MS);
        let end_ms = match turn.duty {
            _ if is_waiting => i64::MAX,
            Duty::Lesson if !has_repairer => i64::MAX,
            Duty::OwnTurn(start_ms) => {
                start_ms.max(turn.end_unix_ms)
                    + MIN_OWN_TURN_MS
                    + (turn.end_unix_ms - turn.start_unix_ms) / 2
            }
            _ => return None,
        };
        if unix_ms > turn.end_unix_ms + REPLAY_DURATION_MS {
            return None;
        }
        let seminar_turns = (logs.iter_turns())
            .filter(|other| turn.seminar_id.is_some() && other.seminar_id == turn.seminar_id);
        let start_ms = seminar_turns.fold(turn.start_unix_ms, |start_ms, other| {
            start_ms.min(other.start_unix_ms)
        });
        let limit_ms = turn.end_unix_ms + MAX_OWED_MS + (turn.end_unix_ms - start_ms) / 2;
        Some(end_ms.min(limit_ms)).filter(|&end_ms| unix_ms < end_ms)
    }
}

impl TurnState {
    fn owe_own_turn(&mut self, unix_ms: i64) {
        if self.duty != Duty::Lesson {
            self.duty = Duty::OwnTurn(unix_ms);
        }
    }
}
