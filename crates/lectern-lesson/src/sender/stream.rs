//! The packets of one window: its equations, column after column, and repeats of the window.

use std::collections::VecDeque;
use std::sync::Arc;

use lectern_wire::lesson::repair::{
    Equation, GROWING_LOG_COUNT, MAX_GROWTH_BYTES, Window, get_column_count, get_window_id,
};
use rlnc_simdx::kernel::axpy;

use crate::code::{Round, get_symbol_positions, split_symbols};
use crate::logs::Logs;
use crate::{LessonStorage, SYMBOL_BYTES};

/// Equations are computed for this many adjacent columns at once, so each row takes one read.
const BATCH_COLUMN_COUNT: u8 = 16;
/// A window is repeated after this many equations, and a new one also twice before that.
const WINDOW_INTERVAL_COUNT: u64 = 32;
const EARLY_REPEAT_COUNTS: [u64; 2] = [4, 12];

#[derive(Debug)]
pub(super) struct Stream {
    window: Option<Arc<Window>>,
    window_body: Vec<u8>,
    /// The number of equations that were computed for `window`.
    equation_count: u64,
    round_number: u32,
    next_column: u8,
    bodies: VecDeque<Vec<u8>>,
}

impl Stream {
    pub fn new(first_round_number: u32) -> Self {
        Self {
            window: None,
            window_body: Vec::new(),
            equation_count: 0,
            round_number: first_round_number,
            next_column: 0,
            bodies: VecDeque::new(),
        }
    }

    pub fn get_window(&self) -> Option<&Window> {
        self.window.as_deref()
    }

    /// Returns the number of rounds since the window was set.
    pub fn get_round_count(&self) -> u64 {
        let column_count = self
            .get_window()
            .map_or(1, |window| get_column_count(window.layer));
        self.equation_count / u64::from(column_count)
    }

    /// Replaces the window. Equations that are already computed are still sent.
    pub fn set_window(&mut self, window: Option<Window>) {
        self.window = window
            .filter(|window| !window.logs.is_empty())
            .map(Arc::new);
        self.window_body = self.get_window().map(Window::to_bytes).unwrap_or_default();
        self.equation_count = 0;
    }

    /// Drops the window and the equations that are already computed.
    pub fn clear(&mut self) {
        self.set_window(None);
        self.bodies.clear();
    }

    /// Returns the next body. With `is_growing`, it includes what was appended to the window's logs.
    pub fn build_packet<S: LessonStorage>(
        &mut self,
        logs: &mut Logs<S>,
        is_growing: bool,
    ) -> Option<Vec<u8>> {
        let window = self.window.clone()?;
        // A small window leaves columns empty, and a failed read leaves a batch out.
        for _ in 0..get_column_count(window.layer) / BATCH_COLUMN_COUNT {
            if !self.bodies.is_empty() {
                break;
            }
            let round = Round {
                growth_bytes: match is_growing {
                    true => measure_growth(logs, &window),
                    false => Default::default(),
                },
                window: Arc::clone(&window),
                number: self.round_number,
            };
            self.compute_batch(logs, &round);
            self.next_column += BATCH_COLUMN_COUNT;
            if self.next_column == get_column_count(window.layer) {
                (self.next_column, self.round_number) = (0, self.round_number.wrapping_add(1));
            }
        }
        self.bodies.pop_front()
    }

    fn compute_batch<S: LessonStorage>(&mut self, logs: &mut Logs<S>, round: &Round) {
        let columns = self.next_column..self.next_column + BATCH_COLUMN_COUNT;
        let mut symbols = vec![None; columns.len()];
        let mut buffer = vec![0; columns.len() * SYMBOL_BYTES];
        for selection in round.iter_logs() {
            for range in selection.iter_ranges(columns.clone()) {
                let mut bytes = &mut buffer[..(range.end - range.start) as usize];
                if !logs.read(selection.log, range.start, bytes) {
                    return;
                }
                for part in split_symbols(range) {
                    let positions = get_symbol_positions(&part);
                    let source;
                    (source, bytes) = bytes.split_at_mut(positions.len());
                    let index = usize::from(selection.get_column(part.start) - columns.start);
                    let symbol = symbols[index].get_or_insert([0; SYMBOL_BYTES]);
                    axpy(
                        selection.get_coefficient(part.start),
                        source,
                        &mut symbol[positions],
                    );
                }
            }
        }
        let window_id = get_window_id(&self.window_body);
        for (column, symbol) in columns.zip(&symbols) {
            let Some(symbol) = symbol else {
                continue;
            };
            if self.equation_count.is_multiple_of(WINDOW_INTERVAL_COUNT)
                || EARLY_REPEAT_COUNTS.contains(&self.equation_count)
            {
                self.bodies.push_back(self.window_body.clone());
            }
            let equation = Equation {
                window_id,
                round: round.number,
                column,
                growth_bytes: round.growth_bytes,
                symbol,
            };
            self.bodies.push_back(equation.to_bytes());
            self.equation_count += 1;
        }
    }
}

/// Returns the number of public bytes that directly follow each of the first logs of `window`.
pub(super) fn measure_growth<S: LessonStorage>(
    logs: &Logs<S>,
    window: &Window,
) -> [u32; GROWING_LOG_COUNT] {
    std::array::from_fn(|index| {
        let measure = || {
            let window_log = window.logs.get(index)?;
            let end = window_log.get_extent().end;
            let log = logs.get_log(window_log.turn.get_log(window.layer))?;
            let range = log
                .iter_public(end..end + u64::from(MAX_GROWTH_BYTES))
                .next()?;
            (range.start == end).then_some((range.end - end) as u32)
        };
        measure().unwrap_or(0)
    })
}

#[cfg(test)]
mod tests {
    use lectern_types::Layer;
    use lectern_wire::lesson::repair::RepairBody;

    use super::*;
    use crate::{MemoryStorage, TurnState};

    fn read_vector(introduction: &str) -> Vec<u8> {
        let page = include_str!("../../../../docs/protocol-lesson.md");
        let (_, text) = page
            .split_once(&format!("Test vector: {introduction}"))
            .unwrap();
        let block = text.split("```").nth(1).unwrap();
        hex::decode(block.split_whitespace().collect::<String>()).unwrap()
    }

    /// The page's bytes were computed from its text with Python.
    #[test]
    fn equation_matches_its_vector() {
        let window_body = read_vector("a window");
        let Ok(RepairBody::Window(window)) = RepairBody::parse(&window_body) else {
            panic!("the vector is not a window");
        };
        let mut turn = TurnState::new(window.logs[0].turn, 0);
        turn.logs[0].held.extend([100..925_000, 925_100..1_020_000]);
        let mut logs = Logs::new(MemoryStorage::default());
        let bytes: Vec<u8> = (0..1_020_000).map(|offset| (offset % 251) as u8).collect();
        (logs
            .storage
            .write_log(turn.id.get_log(Layer::Base), 0, &bytes))
        .unwrap();
        logs.restore_turn(turn);
        let mut stream = Stream::new(1000);
        stream.set_window(Some(window));
        let bodies = std::iter::from_fn(|| stream.build_packet(&mut logs, true));
        let mut body = bodies.filter(|body| *body != window_body).nth(28).unwrap();
        body.drain(18..10 + SYMBOL_BYTES - 8);
        assert_eq!(body, read_vector("round 1,000"));
    }
}
