//! A station transmits only from its user's floor request until 5 s after the release.

use lectern_trace::{CommandSummary, Micros, SECOND};

use crate::findings::{Check, Findings, format_time};
use crate::time_set::{FOREVER, TimeSet};
use crate::truth::{Process, Sender, Truth};

const RELEASE_LIMIT: Micros = 5 * SECOND;

pub fn check_run(truth: &Truth, findings: &mut Findings) {
    findings.add_checked(Check::SilentReceivers, truth.run.processes.len() as u64);
    for (&sender, traffic) in &truth.channel.traffic {
        findings.add_checked(Check::SilentReceivers, traffic.packet_count);
        let send_times = traffic.send_times.clip(&(-FOREVER..truth.run.end));
        let Some(index) = sender else {
            findings.add_breaches(Check::SilentReceivers, &send_times, |_| {
                "the bus received packets from an address that belongs to no spawned station."
                    .to_owned()
            });
            continue;
        };
        let process = &truth.run.processes[index];
        let requests = &process.find_floor_request_times()
            | &find_question_times(process, &truth.senders[index]);
        findings.add_breaches(
            Check::SilentReceivers,
            &(&send_times - &requests.offset_bounds(0, RELEASE_LIMIT)),
            |time| match requests.iter().rfind(|request| request.end <= time) {
                Some(request) => format!(
                    "{} transmitted, over 5 s after its release at {}.",
                    process.id,
                    format_time(request.end)
                ),
                None => format!(
                    "{} transmitted, although its user had not asked for the floor.",
                    process.id
                ),
            },
        );
    }
}

/// A question is a floor request that lasts until the queue lists it.
fn find_question_times(process: &Process, sender: &Sender) -> TimeSet {
    let spans = process.commands.iter().filter_map(|entry| {
        let CommandSummary::AskQuestion(text) = entry.command else {
            return None;
        };
        let earlier_queue = sender.questions.get_value(entry.submit_time - 1);
        let mut segments = sender
            .questions
            .iter_segments(&(entry.submit_time..FOREVER));
        let listing = segments.find(|(_, queue)| {
            queue
                .iter()
                .any(|question| question.1 == text && !earlier_queue.contains(question))
        });
        Some(entry.submit_time..listing.map_or(FOREVER, |(span, _)| span.start))
    });
    spans.collect()
}
