//! Checks that one encoder's audio is Opus, and derives its timestamps from the packets' durations.

use std::time::Duration;

use lectern_types::{InputFrame, LocalTime, MediaKind};

use crate::fault::FormatCheck;
use crate::opus::MIN_FRAME_TICKS;
use crate::{InputFault, RtpFrame, convert_to_duration, read_opus_duration};

/// A stream is valid after 40 ms of consistent packets, for which its first packet waits anyway.
const PROBATION_TICKS: u32 = 1920;
/// Opus has at most 1,275 bytes in 20 ms. PCM exceeds that.
const MAX_BYTES_PER_20_MS: u32 = 1280;
/// The packet before a DTX pause describes background noise, so it is no larger than this.
const MAX_COMFORT_NOISE_BYTES: usize = 120;
/// The period over which the durations of the packets are compared with their arrival times.
const RATE_WINDOW: Duration = Duration::from_millis(500);
/// The most by which an encoder delays one packet more than another.
const MAX_JITTER: Duration = Duration::from_millis(250);

struct PreviousFrame {
    input_timestamp: u32,
    output_timestamp: u32,
    arrival_time: LocalTime,
    duration_ticks: u32,
    byte_count: usize,
}

#[derive(Default)]
pub(crate) struct AudioStream {
    previous_frame: Option<PreviousFrame>,
    /// The duration of the consecutive consistent packets, up to [`PROBATION_TICKS`].
    probation_ticks: u32,
    /// The start of the current rate window, and the duration of its packets.
    rate_window: Option<(LocalTime, u32)>,
    /// Whether the durations filled the previous rate window.
    is_real_time: bool,
    /// When the input timestamps last made two packets overlap, as wall-clock timestamps do.
    overlap_time: Option<LocalTime>,
    /// Whether a packet was lost or invalid since the previous frame.
    has_loss: bool,
}

impl AudioStream {
    pub fn is_validated(&self) -> bool {
        self.probation_ticks >= PROBATION_TICKS
    }

    /// Returns `None` if `frame` is not an Opus packet.
    pub fn handle_frame(
        &mut self,
        frame: RtpFrame,
        format: &mut FormatCheck,
    ) -> Option<InputFrame> {
        let duration_ticks = match check_payload(&frame.data) {
            Ok(duration_ticks) => duration_ticks,
            Err(fault) => {
                self.record_result(Err(fault), format);
                self.has_loss = true;
                return None;
            }
        };
        self.measure_rate(frame.first_arrival_time, duration_ticks);
        let has_loss = std::mem::take(&mut self.has_loss) || frame.follows_gap;
        let mut lost_frame_count = 0;
        let output_timestamp = self
            .previous_frame
            .take()
            .map_or(frame.rtp_timestamp, |previous| {
                let step_ticks = frame.rtp_timestamp.wrapping_sub(previous.input_timestamp) as i32;
                if let Some(result) = self.check_timing(&previous, step_ticks, frame.follows_gap) {
                    self.record_result(result, format);
                }
                let gap_ticks = self.measure_gap(&previous, step_ticks, frame.first_arrival_time);
                if has_loss {
                    let count = gap_ticks.div_ceil(previous.duration_ticks);
                    lost_frame_count = count.try_into().unwrap_or(u16::MAX);
                }
                let output_step_ticks = previous.duration_ticks + gap_ticks;
                previous.output_timestamp.wrapping_add(output_step_ticks)
            });
        self.previous_frame = Some(PreviousFrame {
            input_timestamp: frame.rtp_timestamp,
            output_timestamp,
            arrival_time: frame.first_arrival_time,
            duration_ticks,
            byte_count: frame.data.len(),
        });
        Some(InputFrame {
            capture_time: frame.first_arrival_time,
            rtp_timestamp: output_timestamp,
            lost_frame_count,
            data: frame.data,
            ..InputFrame::default()
        })
    }

    /// `result` holds the duration of a consistent packet.
    fn record_result(&mut self, result: Result<u32, InputFault>, format: &mut FormatCheck) {
        if !self.is_validated() {
            self.probation_ticks = result.map_or(0, |ticks| self.probation_ticks + ticks);
        }
        format.add_result(result.map(drop));
    }

    fn measure_rate(&mut self, arrival_time: LocalTime, duration_ticks: u32) {
        let (start_time, ticks) = self.rate_window.get_or_insert((arrival_time, 0));
        let elapsed = arrival_time - *start_time;
        if elapsed >= RATE_WINDOW {
            let duration = convert_to_duration(MediaKind::Audio, *ticks);
            self.is_real_time = duration.abs_diff(elapsed) < elapsed / 5;
            (*start_time, *ticks) = (arrival_time, 0);
        }
        *ticks = ticks.saturating_add(duration_ticks);
    }

    /// Almost any bytes are a valid Opus packet, so the test of the codec is whether the duration
    /// that a packet declares matches its timestamps or its rate. Returns `None` after loss or DTX.
    fn check_timing(
        &self,
        previous: &PreviousFrame,
        step_ticks: i32,
        follows_gap: bool,
    ) -> Option<Result<u32, InputFault>> {
        let duration_ticks = previous.duration_ticks;
        let is_exact = step_ticks.abs_diff(duration_ticks as i32) <= duration_ticks / 16;
        let is_dtx =
            step_ticks > duration_ticks as i32 && previous.byte_count <= MAX_COMFORT_NOISE_BYTES;
        if is_exact || (self.is_real_time && step_ticks > 0) {
            Some(Ok(duration_ticks))
        } else if follows_gap || is_dtx || self.is_real_time || self.is_validated() {
            None
        } else {
            Some(Err(InputFault::NotOpus))
        }
    }

    /// Returns the duration of the loss or the DTX pause after `previous`. Rounding errors, jitter
    /// and jumps that the arrival times do not confirm are no gaps.
    fn measure_gap(
        &mut self,
        previous: &PreviousFrame,
        step_ticks: i32,
        arrival_time: LocalTime,
    ) -> u32 {
        let gap_ticks = step_ticks.saturating_sub(previous.duration_ticks as i32);
        if gap_ticks < -(previous.duration_ticks as i32) / 4 {
            self.overlap_time = Some(arrival_time);
        }
        let gap_ticks = gap_ticks.max(0) as u32;
        let is_gap = gap_ticks >= previous.duration_ticks.min(4 * MIN_FRAME_TICKS) * 3 / 4
            && self.overlap_time < Some(arrival_time - MAX_JITTER)
            && convert_to_duration(MediaKind::Audio, gap_ticks)
                <= arrival_time - previous.arrival_time + MAX_JITTER;
        u32::from(is_gap) * (gap_ticks + MIN_FRAME_TICKS / 2) / MIN_FRAME_TICKS * MIN_FRAME_TICKS
    }
}

/// Returns the duration of an Opus payload in ticks.
fn check_payload(payload: &[u8]) -> Result<u32, InputFault> {
    if is_aac(payload) {
        return Err(InputFault::Aac);
    }
    read_opus_duration(payload)
        .filter(|ticks| payload.len() as u32 * 960 <= MAX_BYTES_PER_20_MS * ticks)
        .ok_or(InputFault::NotOpus)
}

/// Returns whether `payload` has the AU headers of RFC 3640, section 3.3.6, with matching sizes.
fn is_aac(payload: &[u8]) -> bool {
    let Some((bit_count, remainder)) = payload.split_first_chunk() else {
        return false;
    };
    let bit_count = usize::from(u16::from_be_bytes(*bit_count));
    remainder
        .split_at_checked(bit_count / 8)
        .is_some_and(|(headers, data)| {
            let headers = headers.as_chunks().0.iter();
            let sizes = headers.map(|header| usize::from(u16::from_be_bytes(*header) >> 3));
            bit_count.is_multiple_of(16) && !data.is_empty() && sizes.sum::<usize>() == data.len()
        })
}
