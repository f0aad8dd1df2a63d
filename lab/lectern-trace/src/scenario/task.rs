//! The queue entries and the per-station state of a timeline.

use std::time::Duration;

use super::{Action, Disk, ScreenSettings};

/// When a queued action still applies.
#[derive(Clone, Copy)]
pub enum Trigger {
    /// Always.
    Scripted,
    /// The `screen` or `camera` key of a floor request, which is not listed as refused by itself.
    FloorRequest,
    /// The given repetition, after the first, of a pointer movement or an open console.
    Sample(u64),
    /// The end of `slide_s`, if no other turn has followed the one with the given number.
    PageEnd(u64),
    /// The end of the given incarnation's pause.
    PauseEnd(u32),
    /// The end of `hold_s` of the floor request with the given number.
    HoldEnd(u64),
}

#[derive(Clone)]
pub struct Task {
    pub station_index: usize,
    pub event_index: usize,
    pub content_seed: u64,
    pub action: Action,
    pub trigger: Trigger,
}

impl Task {
    pub fn sample_index(&self) -> u64 {
        match self.trigger {
            Trigger::Sample(index) => index,
            _ => 0,
        }
    }
}

#[derive(Default)]
pub struct StationState {
    pub is_running: bool,
    /// Number of processes started so far.
    pub start_count: u32,
    pub original_index: usize,
    /// The state directory of the next process.
    pub disk: Disk,
    pub resume_time: Option<Duration>,
    pub screen: ScreenSettings,
    /// Incremented by every step that changes the screen or turns its page.
    pub turn_number: u64,
    /// Incremented by every step that ends or replaces a floor request.
    pub request_number: u64,
    /// The hold time and the release that wait for a grant.
    pub pending_release: Option<(Duration, Task)>,
}

impl StationState {
    pub fn start_process(&mut self) {
        self.is_running = true;
        self.start_count += 1;
    }

    pub fn end_process(&mut self) {
        self.is_running = false;
        self.resume_time = None;
        self.screen = ScreenSettings::default();
        self.turn_number += 1;
        self.end_request();
    }

    pub fn end_request(&mut self) {
        self.request_number += 1;
        self.pending_release = None;
    }
}
