//! The screen frame that a station shows was on the sender's screen within the last 2 s.
//!
//! A slow slot adds the airtime of the next picture.

use lectern_trace::Micros;

use crate::findings::{Check, Findings, describe_outages, format_time};
use crate::playback::{Receiver, Stream};
use crate::terms::{CONVERGENCE_LIMIT, FRESHNESS_LIMIT, find_freshness_exemptions};
use crate::time_set::{FOREVER, TimeSet};
use crate::timing::Timing;
use crate::truth::Truth;

pub fn check_stream(truth: &Truth, receiver: &Receiver, stream: &Stream, findings: &mut Findings) {
    let active = stream.source.active.clip(&receiver.span);
    let scope = active.offset_bounds(CONVERGENCE_LIMIT, 0);
    let startup = &active - &scope;
    // The timers that start with the source or the station, or after an outage, include the airtime.
    let exemptions = &find_freshness_exemptions(&stream.outages) | &startup;
    let exemptions = exemptions.iter().map(|span| {
        let timer = span.end - FRESHNESS_LIMIT..span.end;
        span.start..span.end + stream.compute_airtime_allowance(&timer)
    });
    let checked = findings.count_time(Check::ScreenFreshness, &scope, &exemptions.collect());
    let stale = &checked - &find_fresh_times(stream);
    findings.add_violations(Check::ScreenFreshness, &stale, |time| {
        let message = format!(
            "{} was stale at {}, which showed {}. {}",
            stream.describe_source(truth),
            receiver.process.id,
            describe_shown_frame(stream, time),
            describe_outages(&stream.outages, time)
        );
        let end = stale.find_span(time).map_or(time, |span| span.end);
        let (path, age) = (
            stream.list_stages(truth, receiver),
            end - time + FRESHNESS_LIMIT,
        );
        (
            message,
            Timing::from_latency(&path, end, age, FRESHNESS_LIMIT),
        )
    });
}

fn find_fresh_times(stream: &Stream) -> TimeSet {
    let next_times = stream
        .outputs
        .iter()
        .skip(1)
        .map(|output| output.time)
        .chain([FOREVER]);
    let spans = stream
        .outputs
        .iter()
        .zip(next_times)
        .map(|(output, next_time)| {
            let replacement_time = stream.source.find_replacement_time(output.frame);
            let window = replacement_time..replacement_time + FRESHNESS_LIMIT;
            let next_frame = stream.source.find_frame_from(replacement_time);
            let expiry_time = window.end
                + next_frame.map_or(0, |frame| {
                    stream
                        .grant
                        .compute_airtime_allowance(frame, Some(output.frame), &window)
                });
            output.time
                ..next_time
                    .min(expiry_time)
                    .min(stream.find_displacement_time(output))
        });
    spans.collect()
}

fn describe_shown_frame(stream: &Stream, time: Micros) -> String {
    let Some(output) = stream.split_outputs(time + 1).0.last() else {
        return "nothing".to_owned();
    };
    if stream.find_displacement_time(output) <= time {
        return "another sender's screen".to_owned();
    }
    format!(
        "frame {} (captured at {}, replaced at the sender at {}, output at {})",
        output.frame.index.0,
        format_time(output.frame.capture_time),
        format_time(stream.source.find_replacement_time(output.frame)),
        format_time(output.time)
    )
}
