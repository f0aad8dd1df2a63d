//! Which turns a sender repairs, and their division into windows.

use std::cmp::Reverse;
use std::ops::Range;

use lectern_types::Layer;
use lectern_wire::SMALL_BODY_BYTES;
use lectern_wire::lesson::repair::{MAX_WINDOW_ROW_COUNT, Window, WindowLog, get_row_bytes};

use super::RepairScope;
use crate::{SYMBOL_BYTES, TurnState};

/// Bounds a live window, and so the matrix that a listener solves. It is 47 minutes of a camera at
/// 650 kbit/s, and 94 minutes of the base layer at 80 kbit/s.
const LIVE_ROW_COUNT: u64 = 1536;
/// A live window may have more rows if it needs them for this long, as with several cameras.
const MIN_LIVE_DURATION_MS: i64 = 35 * 60 * 1000;
/// Bounds an archive window. Solving takes a time that is proportional to this for each byte.
const ARCHIVE_ROW_COUNT: u64 = 512;
/// A turn of another seminar, or of none, counts as part of a lesson that follows within this time.
const LESSON_BREAK_MS: i64 = 20 * 60 * 1000;
/// A repairer replays the turns that ended within this time.
pub(crate) const REPLAY_DURATION_MS: i64 = 24 * 3600 * 1000;

/// The turns that a sender repairs, the one that ended last first.
pub(super) struct Coverage<'a> {
    pub turns: Vec<&'a TurnState>,
    /// The turns that ended from this time on are the latest lesson.
    lesson_start_unix_ms: i64,
}

impl<'a> Coverage<'a> {
    pub fn new(
        turns: impl Iterator<Item = &'a TurnState>,
        scope: RepairScope,
        unix_ms: i64,
    ) -> Self {
        let oldest_end_ms = unix_ms - REPLAY_DURATION_MS;
        let mut turns: Vec<_> = turns
            .filter(|turn| turn.end_unix_ms >= oldest_end_ms && !turn.is_in_future(unix_ms))
            .collect();
        // Running turns keep their order, so that their window stays valid.
        turns.sort_by_key(|turn| Reverse(turn.end_unix_ms.min(unix_ms - 15_000)));
        let seminar_id = turns.iter().find_map(|turn| turn.seminar_id);
        let lesson_turns = (turns.iter().enumerate()).filter(|(index, turn)| {
            *index == 0 || seminar_id.is_some() && turn.seminar_id == seminar_id
        });
        let mut lesson_start_unix_ms = (lesson_turns.map(|(_, turn)| turn.start_unix_ms))
            .min()
            .unwrap_or(unix_ms);
        for turn in &turns {
            let is_recent = turn.end_unix_ms >= unix_ms - LESSON_BREAK_MS;
            let is_adjacent =
                turn.end_unix_ms >= lesson_start_unix_ms.saturating_sub(LESSON_BREAK_MS);
            if is_recent || is_adjacent && turn.seminar_id.is_none() {
                lesson_start_unix_ms = lesson_start_unix_ms.min(turn.start_unix_ms);
            }
        }
        turns.retain(|turn| match scope {
            RepairScope::OwnTurns => turn.is_own && turn.end_unix_ms >= lesson_start_unix_ms,
            RepairScope::Seminar => turn.end_unix_ms >= lesson_start_unix_ms,
            RepairScope::LastDay => true,
        });
        Self {
            turns,
            lesson_start_unix_ms,
        }
    }

    /// Iterates over the turns of the latest lesson.
    pub fn iter_lesson(&self) -> impl Iterator<Item = &'a TurnState> + Clone {
        (self.turns.iter().copied()).filter(|turn| turn.end_unix_ms >= self.lesson_start_unix_ms)
    }

    /// Returns the window with the newest bytes of the latest lesson. It may have no log.
    pub fn build_live_window(&self, layer: Layer, density: u16) -> Window {
        let latest_end_ms = self
            .iter_lesson()
            .map(|turn| turn.end_unix_ms)
            .max()
            .unwrap_or(0);
        let build_from = |start_unix_ms: i64| {
            let window = self.build_window_since(layer, density, start_unix_ms);
            let max_row_count = match latest_end_ms.saturating_sub(start_unix_ms) {
                ..=MIN_LIVE_DURATION_MS => MAX_WINDOW_ROW_COUNT,
                _ => LIVE_ROW_COUNT,
            };
            is_within_limits(&window, max_row_count).then_some(window)
        };
        let mut too_early_ms =
            (self.iter_lesson().map(|turn| turn.start_unix_ms).min()).unwrap_or(0);
        if let Some(window) = build_from(too_early_ms) {
            return window;
        }
        let mut start_ms = latest_end_ms.saturating_add(1);
        let mut best = create_window(layer, density);
        while start_ms.abs_diff(too_early_ms) > 1000 {
            let middle_ms = too_early_ms.midpoint(start_ms);
            match build_from(middle_ms) {
                Some(window) => (best, start_ms) = (window, middle_ms),
                None => too_early_ms = middle_ms,
            }
        }
        best
    }

    fn build_window_since(&self, layer: Layer, density: u16, start_unix_ms: i64) -> Window {
        let mut window = create_window(layer, density);
        // A body has no room for more logs, so this bounds the quadratic sum below.
        let turns = self
            .iter_lesson()
            .filter(|turn| turn.end_unix_ms >= start_unix_ms);
        let turns: Vec<_> = (turns.filter(|turn| !turn.get_log(layer).held.is_empty()))
            .take(SMALL_BODY_BYTES / 12)
            .collect();
        for turn in &turns {
            let log = turn.get_log(layer);
            let offset = estimate_offset(turn, layer, start_unix_ms);
            let spans: Vec<_> = log
                .iter_public(offset - offset % SYMBOL_BYTES as u64..log.length)
                .collect();
            let later_bytes = (turns.iter().filter(|other| other.id != turn.id)).map(|other| {
                other.get_log(layer).length - estimate_offset(other, layer, turn.end_unix_ms)
            });
            if !spans.is_empty() {
                let age_row_count = later_bytes.sum::<u64>() / get_row_bytes(layer);
                window.logs.push(WindowLog {
                    turn: turn.id,
                    age_row_count: age_row_count.min(MAX_WINDOW_ROW_COUNT) as u16,
                    spans,
                });
            }
        }
        window
    }

    /// Divides the bytes before `live_window` into windows, the oldest first. The division starts at
    /// the oldest byte, so it is the same in each cycle, and their equations add up.
    pub fn build_archive_windows(&self, live_window: &Window) -> Vec<Window> {
        let (layer, density) = (live_window.layer, live_window.density);
        let mut windows = Vec::new();
        let mut window = create_window(layer, density);
        let mut turns = self.turns.clone();
        turns.sort_by_key(|turn| turn.start_unix_ms);
        for turn in turns {
            let log = turn.get_log(layer);
            let live_log = live_window.logs.iter().find(|log| log.turn == turn.id);
            let end = live_log.map_or(log.length, |log| log.get_extent().start);
            let piece_bytes = 16 * get_row_bytes(layer);
            for span in log.iter_public(0..end) {
                for index in span.start / piece_bytes..span.end.div_ceil(piece_bytes) {
                    let piece = span.start.max(index * piece_bytes)
                        ..span.end.min((index + 1) * piece_bytes);
                    let mut extended = window.clone();
                    append_span(&mut extended, turn, piece.clone());
                    if is_within_limits(&extended, ARCHIVE_ROW_COUNT) {
                        window = extended;
                    } else {
                        windows.push(std::mem::replace(
                            &mut window,
                            create_window(layer, density),
                        ));
                        append_span(&mut window, turn, piece);
                    }
                }
            }
        }
        windows.extend((!window.logs.is_empty()).then_some(window));
        for window in &mut windows {
            // Every row is equally likely to be missing, so all get about the same frequency.
            let age_row_count = (window.get_row_count() / 4) as u16;
            (window.logs.iter_mut()).for_each(|log| log.age_row_count = age_row_count);
        }
        windows
    }
}

fn create_window(layer: Layer, density: u16) -> Window {
    Window {
        layer,
        density,
        logs: Vec::new(),
    }
}

fn is_within_limits(window: &Window, max_row_count: u64) -> bool {
    window.get_row_count() <= max_row_count && window.to_bytes().len() <= SMALL_BODY_BYTES
}

fn append_span(window: &mut Window, turn: &TurnState, span: Range<u64>) {
    let Some(log) = window.logs.last_mut().filter(|log| log.turn == turn.id) else {
        return window.logs.push(WindowLog {
            turn: turn.id,
            // The final age takes no more bytes.
            age_row_count: ARCHIVE_ROW_COUNT as u16,
            spans: vec![span],
        });
    };
    match log.spans.last_mut() {
        Some(last) if last.end == span.start => last.end = span.end,
        _ => log.spans.push(span),
    }
}

/// Returns the length that the turn's log of `layer` had at `unix_ms` if its rate was constant.
fn estimate_offset(turn: &TurnState, layer: Layer, unix_ms: i64) -> u64 {
    let duration_ms = turn.end_unix_ms.saturating_sub(turn.start_unix_ms).max(1);
    let elapsed_ms = unix_ms
        .saturating_sub(turn.start_unix_ms)
        .clamp(0, duration_ms);
    (u128::from(turn.get_log(layer).length) * elapsed_ms as u128 / duration_ms as u128) as u64
}
