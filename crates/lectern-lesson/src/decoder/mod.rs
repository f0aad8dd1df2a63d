//! Stores the equations that cover a gap, and solves each column once it has enough of them.

mod column;
mod matching;
mod solver;
mod system;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lectern_types::{Layer, LocalTime};
use lectern_wire::lesson::repair::{Equation, RepairBody, Window, get_column_count};

use self::column::{Column, ColumnId};
use self::solver::Solver;
use self::system::count_unknown_terms;
use crate::LessonStorage;
use crate::code::Round;
use crate::logs::Logs;
use crate::turn::contains_range;
use crate::verifier::Verifier;

/// Four senders have at most 24 windows in use.
const MAX_WINDOW_COUNT: usize = 48;
/// Bounds the equations that wait in memory for their window. A sender repeats it far sooner.
const MAX_WAITING_COUNT: usize = 256;
const WAITING_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug)]
struct ReceivedWindow {
    id: u32,
    /// The round of the last equation, which the next one usually shares.
    round: Arc<Round>,
    /// The value of [`Logs::removal_count`] when every byte of the window was found known.
    complete_at_removal_count: Option<u64>,
}

#[derive(Debug, Default)]
pub(crate) struct Decoder {
    /// The most recently announced window comes first.
    windows: VecDeque<ReceivedWindow>,
    /// The arrival time, window ID and body of each equation whose window is unknown.
    waiting: VecDeque<(LocalTime, u32, Bytes)>,
    /// The columns that have equations.
    columns: BTreeMap<ColumnId, Column>,
    /// The columns that may be solvable.
    due_columns: BTreeSet<ColumnId>,
    solver: Option<(ColumnId, Solver)>,
    pub verifier: Verifier,
}

impl Decoder {
    pub fn handle_window<S: LessonStorage>(&mut self, logs: &mut Logs<S>, id: u32, window: Window) {
        let is_complete = window.logs.iter().all(|log| {
            let known = logs.get_known(log.turn.get_log(window.layer));
            known.is_some_and(|known| log.spans.iter().all(|span| contains_range(known, span)))
        });
        let index = self.windows.iter().position(|other| other.id == id);
        let previous = index.and_then(|index| self.windows.remove(index));
        let round = match previous {
            Some(previous) if *previous.round.window == window => previous.round,
            _ => Arc::new(Round {
                window: Arc::new(window),
                number: 0,
                growth_bytes: Default::default(),
            }),
        };
        self.windows.truncate(MAX_WINDOW_COUNT - 1);
        self.windows.push_front(ReceivedWindow {
            id,
            round,
            complete_at_removal_count: is_complete.then_some(logs.removal_count),
        });
        for (time, window_id, body) in std::mem::take(&mut self.waiting) {
            if window_id != id {
                self.waiting.push_back((time, window_id, body));
            } else if let Ok(RepairBody::Equation(equation)) = RepairBody::parse(&body) {
                self.handle_equation(time, logs, &equation, &body);
            }
        }
    }

    /// Stores `equation`, whose on-air form is `body`, if it has an unknown term.
    pub fn handle_equation<S: LessonStorage>(
        &mut self,
        now: LocalTime,
        logs: &mut Logs<S>,
        equation: &Equation<'_>,
        body: &Bytes,
    ) {
        let mut windows = self.windows.iter_mut();
        let Some(received) = windows.find(|window| window.id == equation.window_id) else {
            while self.waiting.len() >= MAX_WAITING_COUNT
                || (self.waiting.front()).is_some_and(|&(time, ..)| now - time > WAITING_TIMEOUT)
            {
                self.waiting.pop_front();
            }
            return (self.waiting).push_back((now, equation.window_id, body.clone()));
        };
        let round = &mut received.round;
        if equation.column >= get_column_count(round.window.layer) {
            return logs.statistics.invalid_packet_count += 1;
        }
        if (round.number, round.growth_bytes) != (equation.round, equation.growth_bytes) {
            let round = Arc::make_mut(round);
            (round.number, round.growth_bytes) = (equation.round, equation.growth_bytes);
        }
        let is_window_known = received.complete_at_removal_count == Some(logs.removal_count);
        let is_growth_known = note_growth(logs, round);
        let id = ColumnId {
            layer: round.window.layer,
            index: equation.column,
        };
        let unknown_count = match is_window_known && is_growth_known {
            true => 0,
            false => count_unknown_terms(logs, round, id.index).unwrap_or(0),
        };
        let is_due = if unknown_count == 0 {
            (self.columns.get_mut(&id)).is_some_and(|column| column.review_fills(logs.fill_count))
        } else {
            let is_being_solved = self.solver.as_ref().is_some_and(|solver| solver.0 == id);
            let column = self.columns.entry(id).or_insert_with(|| Column::new(id));
            // A solver still reads the equation that a full column would overwrite.
            !(column.is_full() && is_being_solved)
                && column.store_equation(logs, round, equation.symbol, unknown_count)
        };
        if is_due {
            self.due_columns.insert(id);
        }
    }

    /// Does a bounded amount of work, for the base layer first. Returns whether there was any.
    pub fn run_step<S: LessonStorage>(&mut self, logs: &mut Logs<S>) -> bool {
        if let Some((id, mut solver)) = self.solver.take() {
            match solver.run_step(logs, &mut self.verifier) {
                Some(spent_slots) => self.update_column(logs, id, |column, _| {
                    column.remove_equations(&spent_slots);
                }),
                None => self.solver = Some((id, solver)),
            }
            return true;
        }
        Layer::ALL.into_iter().any(|layer| {
            let Some(&id) = self.due_columns.first().filter(|id| id.layer == layer) else {
                return self.verifier.run_step(logs, layer);
            };
            self.due_columns.remove(&id);
            let mut solver = None;
            self.update_column(logs, id, |column, logs| solver = column.analyze(logs));
            self.solver = solver.map(|solver| (id, solver));
            true
        })
    }

    pub fn get_equation_count(&self) -> u64 {
        (self.columns.values().map(Column::get_equation_count)).sum::<usize>() as u64
    }

    /// Calls `update` on the column `id`, and frees the column if that empties it.
    fn update_column<S: LessonStorage>(
        &mut self,
        logs: &mut Logs<S>,
        id: ColumnId,
        update: impl FnOnce(&mut Column, &Logs<S>),
    ) {
        let Some(column) = self.columns.get_mut(&id) else {
            return;
        };
        update(column, logs);
        if column.get_equation_count() == 0 {
            self.columns.remove(&id);
            if self.columns.is_empty() {
                logs.storage.clear_equations();
            }
        }
    }
}

/// Notes the lengths that the growth in `round` implies. Returns whether those bytes are known.
fn note_growth<S: LessonStorage>(logs: &mut Logs<S>, round: &Round) -> bool {
    let mut is_known = true;
    for selection in round.iter_logs().take(round.growth_bytes.len()) {
        let (log, growth) = (selection.log, selection.get_growth());
        if !growth.is_empty()
            && !(logs.get_known(log)).is_some_and(|set| contains_range(set, &growth))
        {
            is_known = false;
            logs.update_turn(log.turn, |turn| {
                turn.logs[log.layer as usize].extend_length(growth.end)
            });
        }
    }
    is_known
}
