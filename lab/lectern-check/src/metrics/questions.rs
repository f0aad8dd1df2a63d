//! The time from asking a question, or answering a poll, until the presenter shows it.

use std::collections::HashMap;

use lectern_trace::{CommandSummary, Digest, Micros};
use lectern_types::QuestionId;

use super::Histogram;
use crate::promises::poll_tally::find_sending_times;
use crate::promises::questions::list_asked_questions;
use crate::truth::{Role, Truth};

/// A question that never arrives counts with its age at its withdrawal or at the end of the run.
pub fn measure_delays(truth: &Truth) -> Histogram {
    let arrival_times = find_arrival_times(truth);
    let questions =
        (0..truth.run.processes.len()).flat_map(|index| list_asked_questions(truth, index));
    let mut delays = Histogram::default();
    delays.extend(questions.map(|question| {
        let arrival = question.id.and_then(|id| arrival_times.get(&id));
        let end = arrival
            .filter(|(text, _)| *text == question.text)
            .map_or(question.dismissal_time.min(truth.run.end), |&(_, time)| {
                time
            });
        end - question.ask_time
    }));
    delays
}

/// An answer that is never counted counts with its age when its user changes it, or at the end of the run.
pub fn measure_answer_delays(truth: &Truth) -> Histogram {
    let mut count_times = HashMap::<_, Vec<Micros>>::new();
    for (time, summary) in truth.senders.iter().flat_map(|sender| &sender.answers) {
        for (name, votes) in &summary.answers {
            let key = (summary.poll_id, name.hash, *votes);
            count_times.entry(key).or_default().push(*time);
        }
    }
    let mut delays = Histogram::default();
    for process in &truth.run.processes {
        let (name, mut end_times) = (Digest::from_text(&process.name), HashMap::new());
        for entry in process.commands.iter().rev() {
            if let CommandSummary::AnswerPoll(id, votes) = entry.command {
                let end = end_times
                    .insert(id, entry.submit_time)
                    .unwrap_or(truth.run.end);
                let times = count_times
                    .get(&(id, name.hash, votes))
                    .into_iter()
                    .flatten();
                let later_times = times.copied().filter(|&time| time >= entry.submit_time);
                delays.add_samples(later_times.fold(end, Micros::min) - entry.submit_time, 1);
            }
        }
    }
    delays
}

/// Returns the text of each question that a presenter showed, and when one first did.
fn find_arrival_times(truth: &Truth) -> HashMap<QuestionId, (Digest, Micros)> {
    let mut arrivals = HashMap::<_, (Digest, Micros)>::new();
    for presenter in truth.iter_role_grants(Role::Presenter) {
        let queues = &truth.senders[truth.grants[presenter.grant].holder].questions;
        let leases = presenter.leases.iter();
        for (span, queue) in leases.flat_map(|lease| queues.iter_segments(&lease)) {
            for &(id, text) in queue {
                let (_, time) = arrivals.entry(id).or_insert((text, span.start));
                *time = span.start.min(*time);
            }
        }
    }
    arrivals
}

/// Measures how long each station shows its user's answer as being sent, up to the end of its process or of the run.
pub fn measure_acknowledgement_delays(truth: &Truth) -> Histogram {
    let mut delays = Histogram::default();
    for (index, process) in truth.run.processes.iter().enumerate() {
        for entry in &process.commands {
            if let CommandSummary::AnswerPoll(id, _) = entry.command {
                let window = entry.submit_time..process.lifetime.end.min(truth.run.end);
                let times = find_sending_times(truth, index, id, &window);
                let end_time = times.iter().next().map_or(window.start, |span| span.end);
                delays.add_samples(end_time - window.start, 1);
            }
        }
    }
    delays
}
