//! Stores the equations that cover a gap, and solves each column once it has enough of them.

mod column;
mod matching;
mod matrix;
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
use self::system::find_unknown_terms;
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
    solver: Option<Solver>,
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
        let unknown_terms = (!is_window_known || !is_growth_known)
            .then(|| find_unknown_terms(logs, round, id.index))
            .flatten();
        if unknown_terms.is_none() && !self.columns.contains_key(&id) {
            return;
        }
        let column = (self.columns.entry(id)).or_insert_with(|| Column::new(id, logs.fill_count));
        // A solver still reads the equations in the slots that a removal would free.
        let is_being_solved = (self.solver.as_ref()).is_some_and(|solver| solver.column_id == id);
        if !is_being_solved {
            column.remove_expired(now);
        }
        match unknown_terms {
            Some(_) if is_being_solved && column.is_full() => {}
            Some(terms) => column.store_equation(now, logs, (round, equation.symbol), terms),
            None => column.review_fills(logs.fill_count),
        }
        self.schedule_column(logs, id);
    }

    /// Does a bounded amount of work, for the base layer first. Returns whether there was any.
    pub fn run_step<S: LessonStorage>(&mut self, logs: &mut Logs<S>) -> bool {
        for layer in Layer::ALL {
            if self.solver.is_some() {
                break;
            } else if let Some(&id) = self.due_columns.first().filter(|id| id.layer == layer) {
                self.due_columns.remove(&id);
                let selection = self.columns.get_mut(&id).and_then(Column::take_selection);
                self.solver = selection.map(|selection| Solver::new(id, selection));
                return true;
            } else if self.verifier.run_step(logs, layer) {
                return true;
            }
        }
        let Some(solver) = self.solver.take() else {
            return false;
        };
        let id = solver.column_id;
        if let Some(column) = self.columns.get_mut(&id) {
            self.solver = solver.run_step(logs, column, &mut self.verifier);
            self.schedule_column(logs, id);
        }
        true
    }

    pub fn get_equation_count(&self) -> u64 {
        (self.columns.values().map(Column::get_equation_count)).sum::<usize>() as u64
    }

    /// Queues the column `id` if an analysis is due, or frees it if it is empty.
    fn schedule_column<S: LessonStorage>(&mut self, logs: &mut Logs<S>, id: ColumnId) {
        match self.columns.get(&id) {
            Some(column) if column.is_due() => {
                self.due_columns.insert(id);
            }
            Some(column) if column.get_equation_count() == 0 => {
                self.columns.remove(&id);
                if self.columns.is_empty() {
                    logs.storage.clear_equations();
                }
            }
            _ => {}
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
