//! In any 3 s without an outage, a station outputs 95% of a source's audio and half of its video.

use lectern_trace::{Micros, SECOND};
use lectern_types::MediaKind;

use crate::findings::{Check, Findings, describe_outages};
use crate::playback::{Receiver, Stream};
use crate::time_set::{Span, TimeSet, get_length};
use crate::timing::{Timing, list_loss_delays};
use crate::truth::{Source, Truth};

const WINDOW: Micros = 3 * SECOND;
/// The time after an outage, or the start of a station, before the first window.
const RECOVERY_LIMIT: Micros = 2 * SECOND;
/// The longest time between two captures of a running audio or video source.
const MAX_CAPTURE_GAP: Micros = SECOND;
const MIN_AUDIO_PERCENT: usize = 95;
const MIN_VIDEO_PERCENT: usize = 50;

/// A frame belongs to the windows that contain its deadline.
struct DueFrame {
    deadline: Micros,
    capture_time: Micros,
    /// The number of earlier frames that were output on time.
    previous_output_count: usize,
    is_output: bool,
}

/// Checks an audio or a video stream.
pub fn check_stream(truth: &Truth, receiver: &Receiver, stream: &Stream, findings: &mut Findings) {
    let scope = stream.source.active.clip(&receiver.span);
    let running = find_running_times(stream.source)
        .clip(&(receiver.span.start + RECOVERY_LIMIT..receiver.span.end));
    let clear = &running - &stream.outages.offset_bounds(0, RECOVERY_LIMIT);
    let exempt = &scope - &clear.select_longer_than(WINDOW - 1);
    let checked = findings.count_time(Check::MediaContinuity, &scope, &exempt);
    let min_percent = match stream.source.kind {
        MediaKind::Audio => MIN_AUDIO_PERCENT,
        MediaKind::Video | MediaKind::Screen => MIN_VIDEO_PERCENT,
    };
    for span in checked.iter() {
        let (frames, end) = list_due_frames(receiver, stream, &span);
        let failed: TimeSet = frames
            .iter()
            .filter(|frame| !frame.is_output)
            .map(|frame| frame.deadline.min(end - WINDOW))
            .filter(|&start| start >= span.start)
            .filter(|&start| {
                let (output_count, due_count) = count_frames(&frames, start);
                100 * output_count < min_percent * due_count
            })
            .map(|start| start..start + WINDOW)
            .collect();
        findings.add_violations(Check::MediaContinuity, &failed, |time| {
            let (output_count, due_count) = count_frames(&frames, time);
            let message = format!(
                "{} output under {min_percent}% of {}: {output_count} of the {due_count} frames due in the first 3 s. {}",
                receiver.process.id,
                stream.describe_source(truth),
                describe_outages(&stream.outages, time)
            );
            let violation = failed.find_span(time).unwrap_or(time..time);
            let due = (frames.iter()).filter(|frame| violation.contains(&frame.deadline));
            let losses = Vec::from_iter(due.map(|frame| (frame.capture_time, !frame.is_output)));
            let timing = Timing {
                path: stream.list_stages(truth, receiver),
                delays: list_loss_delays(&losses, receiver.playout_delay.get_delay(time)),
                allowed_count: ((100 - min_percent) * due_count / 100) as u64,
            };
            (message, timing)
        });
        findings.add_violations(
            Check::MediaContinuity,
            &find_capture_gaps(stream, &span),
            |_| {
                format!(
                    "{} had no frame of {}, because its sender took none from its input.",
                    receiver.process.id,
                    stream.describe_source(truth)
                )
            },
        );
    }
}

/// Returns the active times of `source`, each from its first capture, or after 2 s without one.
fn find_running_times(source: &Source) -> TimeSet {
    let spans = source.active.iter().map(|span| {
        let max_start = span.start + RECOVERY_LIMIT;
        let captures = source.find_captures(&(span.start..max_start));
        captures.first().copied().unwrap_or(max_start)..span.end
    });
    spans.filter(|span| !span.is_empty()).collect()
}

/// Lists the frames whose deadlines are in `span`, except video for which the slot had no room, and
/// returns the end of their deadlines.
///
/// Deadlines continue evenly across a change of the playout delay, so every window has 3 s of frames.
fn list_due_frames(receiver: &Receiver, stream: &Stream, span: &Span) -> (Vec<DueFrame>, Micros) {
    let source = stream.source;
    let (mut frames, mut output_count, mut end) = (Vec::new(), 0, span.start);
    for period in receiver.playout_delay.list_periods(source.kind, span) {
        for (capture_time, is_output) in stream.iter_deliveries(&period.captures, period.limit) {
            if is_output || !source.is_over_capacity(capture_time) {
                frames.push(DueFrame {
                    deadline: end + capture_time - period.captures.start,
                    capture_time,
                    previous_output_count: output_count,
                    is_output,
                });
                output_count += usize::from(is_output);
            }
        }
        end += get_length(&period.captures);
    }
    (frames, end)
}

/// Returns the numbers of frames that were output and that were due in the window from `start`.
fn count_frames(frames: &[DueFrame], start: Micros) -> (usize, usize) {
    let find_index = |time| frames.partition_point(|frame| frame.deadline < time);
    let due = &frames[find_index(start)..find_index(start + WINDOW)];
    let output_count = due.first().zip(due.last()).map_or(0, |(first, last)| {
        last.previous_output_count + usize::from(last.is_output) - first.previous_output_count
    });
    (output_count, due.len())
}

fn find_capture_gaps(stream: &Stream, span: &Span) -> TimeSet {
    let mut capturing = TimeSet::default();
    for &time in stream.source.find_captures(span) {
        capturing.push_span(time..time + 1, MAX_CAPTURE_GAP);
    }
    capturing
        .complement_within(span)
        .select_longer_than(MAX_CAPTURE_GAP)
}
