//! A station transmits only while something of its user's is pending or a presenter lacks a confirmed entry,
//! and for 5 s after that.

use lectern_trace::{CommandSummary, Micros, SECOND};
use lectern_types::QuestionId;

use super::file_transfer::find_file_only_times;
use super::poll_tally::find_sending_times;
use super::questions::{find_dismissal_deadline, list_asked_questions};
use super::returns::{find_incomplete_tally_times, find_return_times};
use crate::findings::{Check, Findings, format_time};
use crate::time_set::{FOREVER, TimeSet};
use crate::truth::{ProcessIndex, Truth};

const RELEASE_LIMIT: Micros = 5 * SECOND;

pub fn check_run(truth: &Truth, findings: &mut Findings) {
    findings.add_checked(Check::SilentReceivers, truth.run.processes.len() as u64);
    let incomplete_tallies = find_incomplete_tally_times(truth);
    for (&sender, traffic) in &truth.channel.traffic {
        findings.add_checked(Check::SilentReceivers, traffic.packet_count);
        let send_times = traffic.send_times.clip(&(-FOREVER..truth.run.end));
        let Some(index) = sender else {
            findings.add_violations(Check::SilentReceivers, &send_times, |_| {
                "the bus received packets from an address that belongs to no spawned station."
                    .to_owned()
            });
            continue;
        };
        let process = &truth.run.processes[index];
        let requests = TimeSet::from_iter([
            process.find_floor_request_times(),
            find_question_times(truth, index),
            find_answer_times(truth, index),
            find_file_only_times(truth, index),
        ]);
        let unrequested_times = &send_times - &requests.offset_bounds(0, RELEASE_LIMIT);
        if unrequested_times.iter().next().is_none() {
            continue;
        }
        let return_times = find_return_times(truth, index, &incomplete_tallies);
        findings.add_violations(
            Check::SilentReceivers,
            &(&unrequested_times - &return_times.offset_bounds(0, RELEASE_LIMIT)),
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

/// An answer is a floor request while its station shows it as pending, which `poll_tally` bounds.
fn find_answer_times(truth: &Truth, index: ProcessIndex) -> TimeSet {
    let commands = truth.run.processes[index].commands.iter();
    commands
        .filter_map(|entry| match entry.command {
            CommandSummary::AnswerPoll(id, _) => Some(find_sending_times(
                truth,
                index,
                id,
                &(entry.submit_time..FOREVER),
            )),
            _ => None,
        })
        .collect()
}

/// A question is a floor request while the queue lacks it, and its withdrawal while the queue lists it.
fn find_question_times(truth: &Truth, index: ProcessIndex) -> TimeSet {
    let sender = &truth.senders[index];
    let queues = &sender.questions;
    let iter_dismissals = || {
        let commands = truth.run.processes[index].commands.iter();
        commands.filter_map(|entry| match entry.command {
            CommandSummary::DismissQuestion(id) => Some((entry.submit_time, id)),
            _ => None,
        })
    };
    let submissions = list_asked_questions(truth, index)
        .into_iter()
        .map(|question| {
            let is_listed = |list: &Vec<(QuestionId, _)>| {
                list.iter().any(|listed| Some(listed.0) == question.id)
            };
            let absences =
                queues.select_times(&(question.ask_time..FOREVER), |queue| !is_listed(queue));
            // An asker that is still submitting at the presenter's dismissal continues until it learns of that, or must have.
            let time = question.dismissal_time;
            let open_times = sender
                .open_own_questions
                .select_times(&(time..FOREVER), is_listed);
            let withdrawal = iter_dismissals().find(|&(_, id)| Some(id) == question.id);
            let end = (&absences & &open_times)
                .find_span(time)
                .map_or(time, |span| span.end)
                .min(withdrawal.map_or(FOREVER, |(time, _)| time))
                .min(find_dismissal_deadline(
                    truth,
                    &truth.run.processes[index],
                    time,
                ));
            // A question of another seminar than the shown one is not pending.
            let shown_times =
                (sender.open_own_questions).select_times(&(question.ask_time..FOREVER), is_listed);
            &absences.clip(&(question.ask_time..end)) & &shown_times
        });
    let withdrawals = iter_dismissals().map(|(time, id)| {
        queues.select_times(&(time..FOREVER), |queue| {
            queue.iter().any(|listed| listed.0.is_same_question(id))
        })
    });
    submissions.chain(withdrawals).collect()
}
