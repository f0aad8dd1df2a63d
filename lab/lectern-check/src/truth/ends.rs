//! The ends of seminars that are beyond doubt, and for how long every presenter knew of each.
//!
//! A presenter that missed an end has the same disk and packets as one whose seminar went on.

use lectern_trace::{CommandSummary, Micros, SECOND};

use super::values::list_title_entries;
use super::{ProcessIndex, Role, RoleGrant, Truth, Value};
use crate::terms::{CONVERGENCE_LIMIT, SHORT_OUTAGE};
use crate::time_set::{FOREVER, Span, TimeSet, get_length, intersect_spans};

/// The time without a speaker after which every station has ended a seminar that a user left.
const END_TIMEOUT: Micros = 48 * SECOND;
/// The time without a presenter after which every station has, also one whose last write was 30 s early.
const PRESENTER_TIMEOUT: Micros = (15 * 60 + 45) * SECOND;
/// The time within which a station stores a change that nothing waits for.
const LAZY_STORE_LIMIT: Micros = 2 * SECOND;

/// The end of one seminar.
#[derive(Debug)]
pub struct SeminarEnd {
    /// From the end until a presenter that may have missed it takes the role.
    pub span: Span,
    /// The questions, replies and polls that its last presenter had shown.
    pub values: Vec<Value>,
    /// That presenter's title, and when a presenter next entered one.
    pub title: (Value, Micros),
    /// The processes that showed **End seminar**, and when. There are none after a timeout.
    pub witnesses: Vec<(ProcessIndex, Micros)>,
}

pub fn list_ends(truth: &Truth) -> Vec<SeminarEnd> {
    let vacancies = (truth.find_occupied_times(Role::Presenter)).complement_within(&(0..FOREVER));
    let held_times: TimeSet = (truth.role_grants.iter())
        .flat_map(|role_grant| role_grant.eligible.iter())
        .collect();
    let mut ends = Vec::new();
    for presenter in truth.iter_role_grants(Role::Presenter) {
        let grant = &truth.grants[presenter.grant];
        let (holder, span) = (
            truth.get_holder(grant),
            truth.find_presenting_span(presenter),
        );
        for entry in &holder.commands {
            let time = holder.find_store_deadline(entry);
            if entry.command == CommandSummary::SetSeminarEnded(true)
                && span.contains(&entry.submit_time)
                && span.contains(&time)
                && presenter.leases.contains(time)
            {
                let witnesses = list_witnesses(truth, presenter, entry.submit_time);
                let mut end = build_end(truth, presenter, (entry.submit_time, time), &witnesses);
                end.witnesses = witnesses;
                ends.push(end);
            }
        }
        let Some(vacancy) =
            (presenter.leases.iter().next_back()).and_then(|lease| vacancies.find_span(lease.end))
        else {
            continue;
        };
        if let Some(time) = truth.find_user_release_time(presenter)
            && let idle_times = held_times.complement_within(&vacancy)
            && let Some(idle) = idle_times.select_longer_than(END_TIMEOUT).iter().next()
        {
            // A listener must have heard the presenter, its release, and the last speaker's.
            let window = time - CONVERGENCE_LIMIT..idle.start + CONVERGENCE_LIMIT;
            let is_broadcast = (truth.grants.iter()).all(|grant| {
                intersect_spans(&grant.held, &window).is_empty()
                    || !grant
                        .outages
                        .overlaps(&intersect_spans(&window, &(0..grant.held.end + SECOND / 2)))
            });
            let listeners = (0..truth.senders.len()).filter(|&index| {
                let clear_times = find_clear_times(truth, index);
                is_broadcast
                    && span.start <= window.start
                    && (clear_times.find_span(window.start))
                        .is_some_and(|clear| clear.end >= window.end)
            });
            let listeners = Vec::from_iter(listeners.map(|index| (index, window.end)));
            let times = (time, idle.start + END_TIMEOUT);
            ends.push(build_end(truth, presenter, times, &listeners));
        }
        if get_length(&vacancy) > PRESENTER_TIMEOUT {
            let time = vacancy.start + PRESENTER_TIMEOUT;
            let indices = (0..truth.senders.len()).filter(|&index| {
                let process = &truth.run.processes[index];
                !has_uncertain_disk_age(truth, index)
                    && (truth.senders[index]
                        .presenting_grant
                        .get_value(time)
                        .is_none()
                        || process.lifetime.end <= time)
            });
            let listeners = Vec::from_iter(indices.map(|index| (index, vacancy.start)));
            let mut end = build_end(truth, presenter, (vacancy.start, time), &listeners);
            // No presenter names this end, so a campus whose clock is behind takes its seminar for running.
            for (index, process) in truth.run.processes.iter().enumerate() {
                if process.lifetime.end > time && has_uncertain_disk_age(truth, index) {
                    end.span.end = end.span.end.min(process.lifetime.start);
                }
            }
            ends.push(end);
        }
    }
    ends
}

/// Lists the processes that showed the end which the user of `presenter` commanded at `time`.
fn list_witnesses(
    truth: &Truth,
    presenter: &RoleGrant,
    time: Micros,
) -> Vec<(ProcessIndex, Micros)> {
    let grant = &truth.grants[presenter.grant];
    let window = time..truth.find_presenting_span(presenter).end + SECOND;
    let ended_times =
        (truth.senders[grant.holder].seminar).select_times(&window, |seminar| seminar.is_ended);
    let end_time = (ended_times.iter().next()).map_or(time, |span| span.end + SECOND);
    let senders = truth.senders.iter().enumerate();
    let witnesses = senders.filter_map(|(index, sender)| {
        let ended_times =
            (sender.seminar).select_times(&(time - 1..end_time), |seminar| seminar.is_ended);
        let start_time = ended_times.iter().next()?.start;
        let lifetime = &truth.run.processes[index].lifetime;
        (start_time >= time && start_time > lifetime.start).then_some((index, start_time))
    });
    witnesses.collect()
}

/// Returns the end, at `end_time`, of what `presenter` had shown by `last_time`. Each of `listeners`
/// knows of it from its time on.
fn build_end(
    truth: &Truth,
    presenter: &RoleGrant,
    (last_time, end_time): (Micros, Micros),
    listeners: &[(ProcessIndex, Micros)],
) -> SeminarEnd {
    let mut knowledge_times = vec![FOREVER; truth.senders.len()];
    for &(index, time) in listeners {
        knowledge_times[index] = time;
    }
    let mut successors = Vec::from_iter(
        (truth.iter_role_grants(Role::Presenter))
            .map(|successor| (truth.find_presenting_span(successor), successor))
            .filter(|(span, _)| span.end > end_time),
    );
    successors.sort_by_key(|(span, _)| span.start);
    let uninformed_successor = successors.into_iter().find(|(span, successor)| {
        let grant = &truth.grants[successor.grant];
        if !has_knowledge(
            truth,
            &knowledge_times,
            grant.holder,
            span.start.max(end_time),
        ) {
            return true;
        }
        // Whoever hears an informed presenter learns of the end.
        let audible_times = &successor.leases.clip(&(end_time..span.end)) - &grant.outages;
        for (index, time) in knowledge_times.iter_mut().enumerate() {
            let heard_times = &audible_times & &find_clear_times(truth, index);
            let first_span = heard_times
                .select_longer_than(CONVERGENCE_LIMIT)
                .iter()
                .next();
            *time = first_span.map_or(*time, |span| (span.start + CONVERGENCE_LIMIT).min(*time));
        }
        false
    });
    let sender = &truth.senders[truth.grants[presenter.grant].holder];
    let span = truth.find_presenting_span(presenter);
    let window = span.start..span.end.min(last_time);
    let mut values = sender.get_shown_state().list_values(&window);
    values.retain(|value| !matches!(value, Value::Title(_)));
    let entry_times = list_title_entries(truth).into_iter().map(|entry| entry.0);
    SeminarEnd {
        span: end_time..uninformed_successor.map_or(FOREVER, |(span, _)| span.start),
        values,
        title: (
            Value::Title(sender.replies.get_value(window.end - 1).title),
            (entry_times.filter(|&time| time >= window.end)).fold(FOREVER, Micros::min),
        ),
        witnesses: Vec::new(),
    }
}

/// Returns whether the process `index` knows of an end at `time`, by itself or from its disk.
fn has_knowledge(
    truth: &Truth,
    knowledge_times: &[Micros],
    index: ProcessIndex,
    time: Micros,
) -> bool {
    knowledge_times[index] <= time
        || !has_uncertain_disk_age(truth, index)
            && (truth.run.iter_disk_writers(index).next()).is_some_and(|(writer_index, span)| {
                let writer = &truth.run.processes[writer_index];
                let pause_start =
                    (writer.pauses.find_span(span.end - 1)).map_or(span.end, |pause| pause.start);
                let store_time = pause_start - LAZY_STORE_LIMIT;
                is_storing(truth, writer_index, store_time)
                    && has_knowledge(truth, knowledge_times, writer_index, store_time)
            })
}

/// Returns whether the process `index` writes its disk at `time`. One that only listens does not.
fn is_storing(truth: &Truth, index: ProcessIndex, time: Micros) -> bool {
    let mut commands = truth.run.processes[index].commands.iter();
    let presenting_times =
        (truth.senders[index].presenting_grant).select_times(&(0..time), Option::is_some);
    presenting_times.get_duration() > 0
        || commands.any(|entry| {
            entry.submit_time < time
                && matches!(
                    entry.command,
                    CommandSummary::AskQuestion(_) | CommandSummary::AnswerPoll(..)
                )
        })
        || (truth.run.iter_disk_writers(index).next()).is_some_and(|(writer_index, span)| {
            is_storing(truth, writer_index, span.end - LAZY_STORE_LIMIT)
        })
}

/// Returns whether a wall clock that has stepped dated the disk of the process `index`, or of one of its writers.
pub fn has_uncertain_disk_age(truth: &Truth, index: ProcessIndex) -> bool {
    let (run, process) = (&truth.run, &truth.run.processes[index]);
    let station = process.id.station;
    process.disk.is_some()
        && (run.reboots.iter())
            .any(|reboot| reboot.0 == station && reboot.1 <= process.lifetime.start)
        && (run.clock_steps.iter()).any(|step| step.0 == station && step.1 < process.lifetime.end)
}

/// Returns the instants at which the process `index` runs and has no long outage of its downlink.
pub(super) fn find_clear_times(truth: &Truth, index: ProcessIndex) -> TimeSet {
    let process = &truth.run.processes[index];
    let outages = &truth.get_link(process.id.station).downlink_outages | &process.pauses;
    (outages.select_longer_than(SHORT_OUTAGE)).complement_within(&process.lifetime)
}
