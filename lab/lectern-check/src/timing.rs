//! States when and where time was lost in a violation that a stall of the host could cause.
//!
//! The checker does not measure stalls, and excuses nothing for them. The tests compare these statements with the kernel's accounting.

use lectern_trace::{Micros, ProcessId};
use lectern_types::MediaKind;
use serde::{Deserialize, Serialize};

use crate::time_set::Span;

/// A part of the path of a frame or an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// The input and the encoder of one medium of a station.
    Encoder(ProcessId, MediaKind),
    /// A station's protocol thread, which sends, receives and plays.
    Protocol(ProcessId),
    /// The channel emulator.
    Bus,
    /// The runner's reception of a station's RTP output.
    Observer,
    /// The runner's thread that plays the scenario.
    Runner,
}

/// One occasion on which frames or events were late or lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delay {
    /// The scenario times, in microseconds, in which its cause must lie.
    pub span: Span,
    /// The shortest stall that explains it, in microseconds.
    pub duration: Micros,
    /// The number of frames or events.
    pub count: u64,
}

/// The delays that make up a violation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timing {
    /// The stages that can have caused them.
    pub path: Vec<Stage>,
    /// The delays.
    pub delays: Vec<Delay>,
    /// The total count of delayed frames or events that the check allows.
    pub allowed_count: u64,
}

impl Timing {
    /// Describes one event at `time` that took `latency`, which exceeds `limit`.
    ///
    /// A healthy station needs at most half of a limit, so a stall must explain all the rest.
    pub(crate) fn from_latency(
        path: &[Stage],
        time: Micros,
        latency: Micros,
        limit: Micros,
    ) -> Self {
        let delay = Delay {
            span: time - latency..time,
            duration: latency - limit / 2,
            count: 1,
        };
        Self {
            path: path.to_vec(),
            delays: vec![delay],
            allowed_count: 0,
        }
    }

    /// Returns whether the check would pass without the delays for which `is_explained` holds.
    pub fn is_explained(&self, mut is_explained: impl FnMut(&Delay) -> bool) -> bool {
        let (explained, others): (Vec<_>, Vec<_>) =
            self.delays.iter().partition(|delay| is_explained(delay));
        let other_count: u64 = others.iter().map(|delay| delay.count).sum();
        !explained.is_empty() && other_count <= self.allowed_count
    }
}

/// Returns one delay for each run of lost frames. `frames` has each capture time, and whether that frame was lost.
///
/// A frame can be delayed for `max_age` after its capture. A stall must last until the frame after the run is captured.
pub(crate) fn list_loss_delays(frames: &[(Micros, bool)], max_age: Micros) -> Vec<Delay> {
    let (mut delays, mut end_index) = (Vec::new(), 0);
    for run in frames.chunk_by(|first, second| first.1 == second.1) {
        end_index += run.len();
        let [(first_time, is_lost), (last_time, _)] = [run[0], run[run.len() - 1]];
        let next_time = frames.get(end_index).map_or(last_time, |frame| frame.0);
        if is_lost {
            delays.push(Delay {
                span: first_time..last_time + max_age,
                duration: (next_time - first_time).max(1),
                count: run.len() as u64,
            });
        }
    }
    delays
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn violation_is_explained_if_the_other_losses_are_within_its_limit() {
        let is_lost = |index| (1..4).contains(&index) || index == 6;
        let frames = Vec::from_iter((0..9).map(|index| (10 * index, is_lost(index))));
        let delays = list_loss_delays(&frames, 400);
        let summaries = delays.iter().map(|d| (d.span.clone(), d.duration, d.count));
        assert!(summaries.eq([(10..430, 30, 3), (60..460, 10, 1)]));
        let timing = Timing {
            path: Vec::new(),
            delays,
            allowed_count: 1,
        };
        assert!(timing.is_explained(|delay| delay.count == 3));
        assert!(!timing.is_explained(|delay| delay.count == 1));
    }
}
