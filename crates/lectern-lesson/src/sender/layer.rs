//! The two streams of one layer: the live window, and a carousel of archive windows.

use std::time::Duration;

use lectern_types::{Layer, LocalTime};
use lectern_wire::lesson::repair::{Window, get_column_count, get_row_bytes};

use super::coverage::Coverage;
use super::stream::{Stream, measure_growth};
use crate::LessonStorage;
use crate::code::mix_bits;
use crate::logs::Logs;
use crate::turn::count_bytes;

/// A live window that only grows is replaced after this time, which moves its start.
const WINDOW_LIFETIME: Duration = Duration::from_secs(20);
/// A layer is idle once its live window has not grown for this long.
const IDLE_TIME: Duration = Duration::from_secs(15);
/// The live window has the latest lesson, so it keeps a share beside any archive.
const MAX_ARCHIVE_FRACTION: f64 = 0.75;

#[derive(Debug)]
pub(super) struct LayerSender {
    pub layer: Layer,
    pub live: Stream,
    pub archive: Stream,
    window_time: LocalTime,
    /// When the live stream last added bytes to the layer.
    growth_time: Option<LocalTime>,
    /// The number of live packets since then.
    pub drain_packet_count: u64,
    /// The result of [`Self::is_drained`] at the last update.
    was_drained: bool,
    /// The number of archive windows that were sent since the newest.
    archive_index: usize,
    /// Whether some archive window has not been sent since the live window was drained.
    is_first_cycle: bool,
    /// The size of all archive windows.
    archive_bytes: u64,
}

impl LayerSender {
    pub fn new(layer: Layer, seed: u64) -> Self {
        let round_numbers = mix_bits(mix_bits(seed) ^ layer as u64);
        Self {
            layer,
            live: Stream::new(round_numbers as u32),
            archive: Stream::new((round_numbers >> 32) as u32),
            window_time: LocalTime::default(),
            growth_time: None,
            drain_packet_count: 0,
            was_drained: false,
            archive_index: 0,
            is_first_cycle: true,
            archive_bytes: 0,
        }
    }

    /// Notes that the live stream has added bytes to the layer.
    pub fn handle_growth(&mut self, now: LocalTime) {
        self.growth_time = Some(now);
        self.drain_packet_count = 0;
    }

    pub fn is_idle(&self, now: LocalTime) -> bool {
        self.growth_time.is_none_or(|time| now - time > IDLE_TIME)
    }

    /// Returns the size of all windows.
    pub fn get_covered_bytes(&self) -> u64 {
        self.live.get_window().map_or(0, count_window_bytes) + self.archive_bytes
    }

    /// Returns whether the live window has stopped growing, and has been sent in full since.
    pub fn is_drained(&self, now: LocalTime) -> bool {
        let round_count = self.drain_packet_count / u64::from(get_column_count(self.layer));
        (self.live.get_window())
            .is_none_or(|window| self.is_idle(now) && round_count >= get_cycle_round_count(window))
    }

    /// Returns the fraction of the layer's share that its archive takes.
    pub fn get_archive_fraction(&self, now: LocalTime) -> f64 {
        let size_fraction = self.archive_bytes as f64 / self.get_covered_bytes() as f64;
        match self.live.get_window() {
            None => 1.0,
            Some(_) if !self.is_drained(now) => 0.0,
            Some(_) if self.is_first_cycle && self.archive_bytes > 0 => MAX_ARCHIVE_FRACTION,
            Some(_) => size_fraction.min(MAX_ARCHIVE_FRACTION),
        }
    }

    /// Updates both windows for `coverage`.
    pub fn update_windows<S: LessonStorage>(
        &mut self,
        now: LocalTime,
        logs: &Logs<S>,
        coverage: &Coverage<'_>,
        density: u16,
    ) {
        let window = coverage.build_live_window(self.layer, density);
        let is_drained = self.is_drained(now);
        if !std::mem::replace(&mut self.was_drained, is_drained) && is_drained {
            // What has just left the live window comes first.
            self.archive.set_window(None);
            (self.archive_index, self.is_first_cycle) = (0, true);
        }
        let archive_window = self.archive.get_window();
        if archive_window
            .is_none_or(|old| self.archive.get_round_count() >= get_cycle_round_count(old))
        {
            self.advance_archive(coverage.build_archive_windows(&window));
        }
        let is_current =
            |old| now - self.window_time < WINDOW_LIFETIME && covers(logs, old, &window);
        if !self.live.get_window().is_some_and(is_current) {
            self.live.set_window(Some(window));
            self.window_time = now;
        }
    }

    /// Selects the next older of `windows`, or the newest after the oldest.
    fn advance_archive(&mut self, windows: Vec<Window>) {
        self.archive_bytes = windows.iter().map(count_window_bytes).sum();
        self.archive_index += usize::from(self.archive.get_window().is_some());
        if self.archive_index >= windows.len() {
            (self.archive_index, self.is_first_cycle) = (0, false);
        }
        (self.archive).set_window(windows.into_iter().nth_back(self.archive_index));
    }
}

/// Returns the rounds after which a station in rain has decoded all of `window`.
fn get_cycle_round_count(window: &Window) -> u64 {
    count_window_bytes(window) / get_row_bytes(window.layer) * 9 / 8 + 24
}

fn count_window_bytes(window: &Window) -> u64 {
    count_bytes(window.logs.iter().flat_map(|log| log.spans.iter().cloned()))
}

/// Returns whether `old`, with its growth, has every byte of `new`.
fn covers<S: LessonStorage>(logs: &Logs<S>, old: &Window, new: &Window) -> bool {
    let growth_bytes = measure_growth(logs, old);
    new.logs.iter().all(|new_log| {
        let Some(index) = old.logs.iter().position(|log| log.turn == new_log.turn) else {
            return false;
        };
        let mut spans = old.logs[index].spans.clone();
        if let (Some(last), Some(&bytes)) = (spans.last_mut(), growth_bytes.get(index)) {
            last.end += u64::from(bytes);
        }
        (new_log.spans.iter()).all(|new| {
            spans
                .iter()
                .any(|old| old.start <= new.start && new.end <= old.end)
        })
    })
}
