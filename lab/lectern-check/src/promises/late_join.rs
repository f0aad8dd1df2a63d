//! A station outputs every active source within 3 s of its spawn, the source's start or a long outage.

use std::collections::BTreeMap;

use lectern_trace::Micros;
use lectern_types::MediaKind;

use crate::findings::{Check, Findings, describe_outages, format_time};
use crate::playback::{Playback, Receiver, Stream};
use crate::terms::{CONVERGENCE_LIMIT, SHORT_OUTAGE};
use crate::time_set::{FOREVER, Span};
use crate::timing::Timing;
use crate::truth::Truth;

/// An event that starts the timer.
struct Trigger {
    time: Micros,
    cause: &'static str,
    /// Audio and video captured earlier may have been in flight, and so prove no recovery.
    earliest_capture_time: Micros,
}

/// Returns one join time per trigger: that of the slowest source.
pub fn check_playback(truth: &Truth, playback: &Playback, findings: &mut Findings) -> Vec<Micros> {
    let receiver = &playback.receiver;
    let mut join_times = BTreeMap::new();
    for stream in &playback.streams {
        for span in stream.source.active.clip(&receiver.span).iter() {
            for trigger in list_triggers(receiver, stream, &span) {
                let timer = trigger.time..trigger.time + CONVERGENCE_LIMIT;
                let deadline = timer.end + stream.compute_airtime_allowance(&timer);
                let outages = stream.outages.clip(&(trigger.time..deadline));
                if outages.get_duration() > SHORT_OUTAGE || deadline > span.end {
                    findings.add_excused(Check::LateJoin, 1);
                    continue;
                }
                let output_time = find_output_time(stream, &trigger);
                findings.check_sample(
                    Check::LateJoin,
                    deadline,
                    output_time.is_some_and(|time| time <= deadline),
                    || {
                        let message = format!(
                            "{} did not output {} within 3 s of {} at {}. Next output: {}. {}",
                            receiver.process.id,
                            stream.describe_source(truth),
                            trigger.cause,
                            format_time(trigger.time),
                            output_time.map_or("none".to_owned(), format_time),
                            describe_outages(&stream.outages, deadline)
                        );
                        let path = stream.list_stages(truth, receiver);
                        let timing = output_time.map(|time| {
                            Timing::from_latency(
                                &path,
                                time,
                                time - trigger.time,
                                deadline - trigger.time,
                            )
                        });
                        (message, timing)
                    },
                );
                let slowest = join_times.entry(trigger.time).or_insert(0);
                *slowest =
                    (output_time.unwrap_or(FOREVER).min(span.end) - trigger.time).max(*slowest);
            }
        }
    }
    join_times.into_values().collect()
}

/// Lists the triggers whose 3 s lie in `span`, during which the source and the receiver both run.
fn list_triggers(receiver: &Receiver, stream: &Stream, span: &Span) -> Vec<Trigger> {
    let cause = if span.start == receiver.span.start {
        "its spawn"
    } else {
        "the start of the source"
    };
    let first = Trigger {
        time: span.start,
        cause,
        earliest_capture_time: -FOREVER,
    };
    let long_outages = stream.outages.select_longer_than(SHORT_OUTAGE);
    let recoveries = long_outages.find_overlapping(span).map(|outage| Trigger {
        time: outage.end,
        cause: "the end of an outage",
        earliest_capture_time: outage.start,
    });
    [first]
        .into_iter()
        .chain(recoveries)
        .filter(|trigger| trigger.time + CONVERGENCE_LIMIT <= span.end)
        .collect()
}

fn find_output_time(stream: &Stream, trigger: &Trigger) -> Option<Micros> {
    let (earlier, later) = stream.split_outputs(trigger.time);
    if stream.source.kind != MediaKind::Screen {
        let output = later
            .iter()
            .find(|output| output.frame.capture_time >= trigger.earliest_capture_time);
        return output.map(|output| output.time);
    }
    let is_current = earlier.last().is_some_and(|shown| {
        stream.source.find_replacement_time(shown.frame) > trigger.time
            && stream.find_displacement_time(shown) > trigger.time
    });
    if is_current {
        Some(trigger.time)
    } else {
        later.first().map(|output| output.time)
    }
}
