//! The playout delay that a process's user had chosen, from the runner's log.

use lectern_trace::{CommandSummary, Micros};
use lectern_types::MediaKind;
use lectern_types::limits::LIP_SYNC_LIMIT;

use super::Process;
use crate::time_set::{FOREVER, Span};
use crate::timeline::Timeline;

/// The playout delay of one process over time.
#[derive(Debug)]
pub struct PlayoutDelay(Timeline<Micros>);

/// The frames that are due under one playout delay.
pub struct PlayoutPeriod {
    /// Their capture times.
    pub captures: Span,
    /// The longest time from the capture of one of them to its output.
    pub limit: Micros,
}

impl PlayoutDelay {
    /// While a command is being handled, the longer of its two delays applies.
    pub fn new(process: &Process, initial_delay: Micros) -> Self {
        let mut delays = Timeline::from_iter([(-FOREVER, initial_delay)]);
        for entry in &process.commands {
            if let CommandSummary::SetPlayoutDelay(delay) = entry.command {
                let delay = delay.as_micros() as Micros;
                let is_longer = delay > *delays.get_value(FOREVER);
                delays.set_value(
                    if is_longer {
                        entry.submit_time
                    } else {
                        entry.response_time + 1
                    },
                    delay,
                );
            }
        }
        Self(delays)
    }

    pub fn get_delay(&self, time: Micros) -> Micros {
        *self.0.get_value(time)
    }

    /// Lists the audio or video frames whose deadlines are in `window`. The frames that are skipped
    /// to shorten the delay are in no period.
    pub fn list_periods(&self, kind: MediaKind, window: &Span) -> Vec<PlayoutPeriod> {
        let margin = match kind {
            MediaKind::Audio => 0,
            _ => LIP_SYNC_LIMIT.as_micros() as Micros,
        };
        let mut previous_end = -FOREVER;
        let segments = self.0.iter_segments(&(-FOREVER..window.end));
        let periods = segments.map(|(span, delay)| {
            let limit = delay + margin;
            let captures =
                (span.start.max(window.start) - limit).max(previous_end)..span.end - limit;
            previous_end = previous_end.max(captures.end);
            PlayoutPeriod { captures, limit }
        });
        periods
            .filter(|period| !period.captures.is_empty())
            .collect()
    }
}
