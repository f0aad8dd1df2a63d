//! Maps the timestamps of successive senders onto one continuous RTP timeline.

use std::time::Duration;

use lectern_types::{GrantId, LocalTime, MediaKind};

use crate::{convert_to_ticks, get_clock_rate};

/// Disagreement between timestamps and capture times that marks an encoder restart.
const DISCONTINUITY_MICROS: i64 = 1_000_000;
/// Smallest advance of the timeline from one sender's last frame to the next sender's first.
const MIN_SPLICE_INTERVAL: Duration = Duration::from_millis(20);
/// Opus timestamps differ by multiples of this, which a decoder can conceal (RFC 7587, section 3.1.3).
const OPUS_STEP_MICROS: i64 = 2500;
/// In a backlog, one packet advances the timestamps by up to this much more than the capture times.
const MAX_OPUS_PACKET_MICROS: i64 = 120_000;
/// The reported time follows the capture times by at most 1/50 of the elapsed media time. Players
/// derive presentation times from sender reports, so arrival jitter must not move them backwards.
const SLEW_DIVISOR: i64 = 50;
/// Capture times that stay this far behind the timestamps show a stall, over which the encoder's
/// timestamps did not advance. It is below the 90 ms at which lip-sync errors are noticed.
const STALL_MICROS: i64 = 80_000;
/// The time for which that lag must persist. After a mere delay the encoder catches up instead.
const STALL_CONFIRMATION_TIME: Duration = Duration::from_millis(200);

/// An output timestamp and the time that it stands for.
#[derive(Clone, Copy, Default)]
pub struct Position {
    /// The smoothed capture time.
    pub time: LocalTime,
    /// The wrapping timestamp on the timeline.
    pub rtp_timestamp: u32,
}

/// One RTP timeline that continues across senders and encoder restarts.
pub struct Timeline {
    kind: MediaKind,
    position: Option<Position>,
    /// The sender of the frame at `position`, and that frame's own timestamp and capture time.
    source: Option<(GrantId, Position)>,
    /// The capture time and the lag in microseconds of the first frame after a possible stall.
    stall: Option<(LocalTime, i64)>,
}

impl Timeline {
    /// Creates an empty timeline with the clock rate of `kind`.
    pub fn new(kind: MediaKind) -> Self {
        Self {
            kind,
            position: None,
            source: None,
            stall: None,
        }
    }

    /// Appends a frame. Timestamp differences within one encoder's stream are preserved exactly,
    /// except that the duration of a stall is inserted.
    pub fn append_frame(
        &mut self,
        grant: GrantId,
        rtp_timestamp: u32,
        time: LocalTime,
    ) -> Position {
        let position = self
            .continue_source(grant, rtp_timestamp, time)
            .unwrap_or_else(|| self.splice_at(time));
        self.source = Some((
            grant,
            Position {
                time,
                rtp_timestamp,
            },
        ));
        *self.position.insert(position)
    }

    /// Advances to `time`, or just past the current position if that is later.
    pub fn splice_at(&mut self, time: LocalTime) -> Position {
        (self.source, self.stall) = (None, None);
        let previous = self.position.unwrap_or(Position {
            time: time - MIN_SPLICE_INTERVAL,
            rtp_timestamp: 0,
        });
        let interval = (time - previous.time).max(MIN_SPLICE_INTERVAL);
        let micros = interval.as_micros() as i64;
        let micros = match self.kind {
            MediaKind::Audio => {
                (micros + OPUS_STEP_MICROS / 2) / OPUS_STEP_MICROS * OPUS_STEP_MICROS
            }
            MediaKind::Video | MediaKind::Screen => micros,
        };
        let ticks = convert_to_ticks(self.kind, micros);
        *self.position.insert(Position {
            time: LocalTime::from_micros(previous.time.as_micros() + micros),
            rtp_timestamp: previous.rtp_timestamp.wrapping_add(ticks),
        })
    }

    fn continue_source(
        &mut self,
        grant: GrantId,
        rtp_timestamp: u32,
        time: LocalTime,
    ) -> Option<Position> {
        let (previous_grant, previous_input) = self.source?;
        let previous = self.position?;
        let ticks = rtp_timestamp.wrapping_sub(previous_input.rtp_timestamp);
        let elapsed_micros =
            i64::from(ticks as i32) * 1_000_000 / i64::from(get_clock_rate(self.kind));
        let step_error_micros = time.as_micros() - previous_input.time.as_micros() - elapsed_micros;
        if grant != previous_grant || ticks == 0 || step_error_micros.abs() >= DISCONTINUITY_MICROS
        {
            return None;
        }
        // Audio is never reordered, so these steps are a change of producer, as at a clip's start or end.
        if self.kind == MediaKind::Audio
            && (elapsed_micros < 0 || step_error_micros < -MAX_OPUS_PACKET_MICROS)
        {
            return None;
        }
        let predicted_micros = previous.time.as_micros() + elapsed_micros;
        let lag_micros = time.as_micros() - predicted_micros;
        if self.detect_stall(time, lag_micros) {
            return None;
        }
        let max_slew = elapsed_micros.abs() / SLEW_DIVISOR;
        Some(Position {
            time: LocalTime::from_micros(predicted_micros + lag_micros.clamp(-max_slew, max_slew)),
            rtp_timestamp: previous.rtp_timestamp.wrapping_add(ticks),
        })
    }

    /// Returns whether the lag has exceeded [`STALL_MICROS`], without falling, for long enough.
    fn detect_stall(&mut self, time: LocalTime, lag_micros: i64) -> bool {
        self.stall.take_if(|(_, first_lag_micros)| {
            lag_micros < STALL_MICROS.max(*first_lag_micros - STALL_MICROS / 2)
        });
        lag_micros >= STALL_MICROS
            && time - self.stall.get_or_insert((time, lag_micros)).0 >= STALL_CONFIRMATION_TIME
    }
}
