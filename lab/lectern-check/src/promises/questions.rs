//! The part of `state_sync` that follows a question from its asker through the presenter's queue.

use lectern_trace::{CommandSummary, Digest, Micros, SeminarSummary};
use lectern_types::QuestionId;
use lectern_types::limits::MAX_QUESTION_COUNT;

use super::askers::Asker;
use crate::findings::{Check, Findings, describe_outages, format_time};
use crate::playback::Playback;
use crate::terms::{CONVERGENCE_LIMIT, find_transfer_exemptions, get_cold_extension};
use crate::time_set::{ALL_TIME, FOREVER, Span, TimeSet};
use crate::truth::{Process, ProcessIndex, Role, RoleGrant, Truth};

/// A question that a user asked.
#[derive(Debug)]
pub struct AskedQuestion {
    pub ask_time: Micros,
    pub text: Digest,
    /// The ID that its station gave it, unless the station's log ends first.
    pub id: Option<QuestionId>,
    /// When its asker withdrew it or a presenter removed it, or [`FOREVER`].
    pub dismissal_time: Micros,
}

/// The way of one question, or of its withdrawal, from its asker's slot through one presenter's queue.
#[derive(Debug)]
pub struct Delivery {
    entry: (QuestionId, Digest),
    is_withdrawal: bool,
    /// From the first instant at which it could be submitted until it is undone or the role ends.
    span: Span,
    /// When the presenter's queue applied it.
    queue_time: Micros,
    /// The time allowed for both hops together.
    limit: Micros,
    /// The outages of the presenter, and those that delayed the submission.
    outages: TimeSet,
}

impl Delivery {
    /// The submission is possible from `start`, and the presenter's queue reflects it during `applied`.
    fn new(
        truth: &Truth,
        entry: (QuestionId, Digest),
        is_withdrawal: bool,
        start: Micros,
        applied: &Span,
        asker: &Asker,
        presenter: &RoleGrant,
    ) -> Self {
        let relayed_byte_count =
            count_announced_bytes(truth, presenter) - i64::from(entry.1.byte_count);
        let wait = start..applied.start + CONVERGENCE_LIMIT;
        let extension = find_asker_extension(truth, asker, &wait)
            + find_extension(truth, presenter, relayed_byte_count, &wait);
        Self {
            entry,
            is_withdrawal,
            span: start..applied.end,
            queue_time: applied.start,
            limit: CONVERGENCE_LIMIT + extension,
            outages: &asker.outages.clip(&(-FOREVER..applied.start))
                | &truth.grants[presenter.grant].outages,
        }
    }
}

/// Lists the questions of the process `index`. A presenter's undo asks a question again.
pub fn list_asked_questions(truth: &Truth, index: ProcessIndex) -> Vec<AskedQuestion> {
    let sender = &truth.senders[index];
    let mut unmatched = sender.own_questions.clone();
    let entries = truth.run.processes[index].commands.iter();
    let asked = entries.filter_map(|entry| {
        let CommandSummary::AskQuestion(text) = entry.command else {
            return None;
        };
        let own = unmatched.extract_if(.., |own| own.1 == text).next();
        Some((entry.submit_time, own.map(|own| own.0), text))
    });
    let restored = sender.restored_questions.iter();
    let restored = restored
        .filter(|&&(time, _)| find_command_time(truth, CommandSummary::UndoDismissal) <= time)
        // A station that knows an end shows nothing from before it, even if a presenter restores it.
        .filter(|&&(time, _)| {
            let turn = truth.seminars.find_turn(index, time);
            turn.is_none_or(|turn| time < truth.seminars.get_end_time(turn.id))
        })
        .map(|&(time, (id, text))| (time, Some(id), text));
    asked
        .chain(restored)
        .map(|(ask_time, id, text)| AskedQuestion {
            ask_time,
            text,
            id,
            dismissal_time: id.map_or(FOREVER, |id| find_dismissal_time(truth, id)),
        })
        .collect()
}

/// Returns when a user removed the question `id`, or ended the seminar that had admitted it.
fn find_dismissal_time(truth: &Truth, id: QuestionId) -> Micros {
    let history = truth.entries.questions.get(&id);
    let end_time = (history.map(|history| {
        (
            history.start_time,
            truth.seminars.get_end_time(history.seminar_id),
        )
    }))
    .filter(|(start_time, end_time)| start_time <= end_time)
    .map_or(FOREVER, |(_, end_time)| end_time);
    find_command_time(truth, CommandSummary::DismissQuestion(id)).min(end_time)
}

/// Returns when any user first submitted `command`, or [`FOREVER`].
fn find_command_time(truth: &Truth, command: CommandSummary) -> Micros {
    let entries = truth
        .run
        .processes
        .iter()
        .flat_map(|process| &process.commands);
    entries
        .filter(|entry| entry.command == command)
        .map(|entry| entry.submit_time)
        .fold(FOREVER, Micros::min)
}

/// Checks that each question in the receiver's queue is the whole text of one that a user had asked.
pub fn check_playback(truth: &Truth, playback: &Playback, findings: &mut Findings) {
    let mut previous_queue: &[_] = &[];
    for (span, state) in playback.state.iter_segments(&playback.receiver.span) {
        for &(_, text) in state
            .questions
            .iter()
            .filter(|listed| !previous_queue.contains(*listed))
        {
            let ask_time = find_command_time(truth, CommandSummary::AskQuestion(text));
            findings.check_sample(Check::StateSync, span.start, ask_time <= span.start, || {
                format!(
                    "{} showed a question of {} bytes that no user had asked.",
                    playback.receiver.process.id, text.byte_count
                )
            });
        }
        previous_queue = &state.questions;
    }
}

/// Checks that the receiver applies each of `deliveries` within one timer from its asker's slot grant.
pub fn check_deliveries(deliveries: &[Delivery], playback: &Playback, findings: &mut Findings) {
    let receiver = &playback.receiver;
    for delivery in deliveries {
        let start = delivery.span.start.max(receiver.span.start) + delivery.limit;
        let scope = start.max(delivery.queue_time)..delivery.span.end.min(receiver.span.end);
        if scope.is_empty() {
            continue;
        }
        let omissions = playback.state.select_times(&scope, |state| {
            state.questions.contains(&delivery.entry) == delivery.is_withdrawal
        });
        let outages = &receiver.outages | &delivery.outages;
        let exempt = find_transfer_exemptions(&outages, delivery.limit);
        let checked = findings.count_time(Check::StateSync, &scope.into(), &exempt);
        findings.add_violations(Check::StateSync, &(&checked & &omissions), |time| {
            format!(
                "{} lacked {} that could be submitted from {} and reached the queue at {}. {}",
                receiver.process.id,
                if delivery.is_withdrawal {
                    "a withdrawal"
                } else {
                    "a question"
                },
                format_time(delivery.span.start),
                format_time(delivery.queue_time),
                describe_outages(&outages, time)
            )
        });
    }
}

/// Checks that each question and withdrawal reaches the presenter's queue in time once its asker
/// has won a slot, as a speaker or for a short grant. Returns those that reached it.
pub fn check_submissions(truth: &Truth, findings: &mut Findings) -> Vec<Delivery> {
    let mut deliveries = Vec::new();
    for index in 0..truth.run.processes.len() {
        let slot_grants = truth.role_grants.iter().filter(|role_grant| {
            role_grant.role != Role::Presenter && truth.grants[role_grant.grant].holder == index
        });
        for question in &list_asked_questions(truth, index) {
            for presenter in truth.iter_role_grants(Role::Presenter) {
                let list_askers = |window| {
                    let speakers = slot_grants.clone();
                    speakers
                        .map(|role_grant| Asker::from_grant(truth, role_grant, presenter))
                        .chain(question.id.and_then(|id| {
                            Asker::from_time_slots(truth, index, id, &window, presenter)
                        }))
                };
                for asker in list_askers(question.ask_time..question.dismissal_time) {
                    check_submission(truth, question, &asker, presenter, findings);
                    deliveries.extend(find_delivery(truth, question, &asker, presenter));
                }
                for asker in list_askers(question.dismissal_time..FOREVER) {
                    deliveries.extend(check_withdrawal(
                        truth, question, &asker, presenter, findings,
                    ));
                }
            }
        }
    }
    deliveries
}

/// Returns `None` unless the queue of `presenter` gained the question during a lease of `asker`.
fn find_delivery(
    truth: &Truth,
    question: &AskedQuestion,
    asker: &Asker,
    presenter: &RoleGrant,
) -> Option<Delivery> {
    let (entry, grant) = (
        (question.id?, question.text),
        &truth.grants[presenter.grant],
    );
    let queues = &truth.senders[grant.holder].questions;
    let release_time = presenter.period.release_time.unwrap_or(FOREVER);
    let open = question.ask_time..question.dismissal_time.min(release_time);
    let listings = &queues.select_times(&open, |queue| queue.contains(&entry)) & &presenter.leases;
    let listing = listings
        .iter()
        .find(|listing| asker.leases.contains(listing.start))?;
    // A move to another seminar starts a new transfer.
    let turn = truth.seminars.find_turn(grant.holder, listing.start);
    let listing = listing.start..listing.end.min(turn.map_or(FOREVER, |turn| turn.span.end));
    let vacancies = queues.select_times(&(open.start..listing.end), |queue| {
        queue.len() < MAX_QUESTION_COUNT || queue.contains(&entry)
    });
    let vacancies =
        &vacancies - &(&find_other_seminar_times(truth, asker.index, question) - &listings);
    let start = (&(&asker.leases & &presenter.leases) & &vacancies)
        .find_span(listing.start)?
        .start
        .max(turn.map_or(0, |turn| turn.span.start));
    Some(Delivery::new(
        truth, entry, false, start, &listing, asker, presenter,
    ))
}

/// Checks that the presenter drops a withdrawn question while its asker holds a slot and shows it.
/// Returns `None` unless the presenter dropped it at such a time.
fn check_withdrawal(
    truth: &Truth,
    question: &AskedQuestion,
    asker: &Asker,
    presenter: &RoleGrant,
    findings: &mut Findings,
) -> Option<Delivery> {
    let entry = (question.id?, question.text);
    let (process, presenter_grant) = (
        &truth.run.processes[asker.index],
        &truth.grants[presenter.grant],
    );
    let mut commands = process.commands.iter();
    let withdrawal =
        commands.find(|other| other.command == CommandSummary::DismissQuestion(entry.0))?;
    let window = withdrawal.submit_time..presenter.period.release_time.unwrap_or(truth.run.end);
    let find_listings = |index: ProcessIndex| {
        let queues = &truth.senders[index].questions;
        queues.select_times(&window, |queue| queue.contains(&entry))
    };
    let submissions = &(&asker.leases & &presenter.leases) & &find_listings(asker.index);
    let listings = find_listings(presenter_grant.holder);
    let checked = find_checked_times(truth, &submissions, asker, presenter, findings);
    findings.add_violations(Check::StateSync, &(&checked & &listings), |_| {
        format!(
            "the queue of the presenter {} listed the question that {} withdrew at {}.",
            truth.describe_grant(presenter_grant),
            process.id,
            format_time(window.start)
        )
    });
    let absence = (&presenter.leases.clip(&window) - &listings)
        .iter()
        .find(|absence| listings.contains(absence.start - 1))?;
    let start = submissions.find_span(absence.start - 1)?.start;
    Some(Delivery::new(
        truth, entry, true, start, &absence, asker, presenter,
    ))
}

/// Counts and returns the instants of `submissions` by which the presenter must have applied them.
fn find_checked_times(
    truth: &Truth,
    submissions: &TimeSet,
    asker: &Asker,
    presenter: &RoleGrant,
    findings: &mut Findings,
) -> TimeSet {
    let outages = &asker.outages | &truth.grants[presenter.grant].outages;
    let window = asker.grant.map_or(ALL_TIME, |grant| grant.held.clone());
    let limit = CONVERGENCE_LIMIT + find_asker_extension(truth, asker, &window);
    findings.count_time(
        Check::StateSync,
        &submissions.offset_bounds(limit, 0),
        &find_transfer_exemptions(&outages, limit),
    )
}

/// Returns when `state_sync` requires `asker` to know of a presenter's dismissal at `time`.
pub fn find_dismissal_deadline(truth: &Truth, asker: &Process, time: Micros) -> Micros {
    let deadlines = truth
        .iter_role_grants(Role::Presenter)
        .filter(|presenter| presenter.period.span.contains(&time))
        .map(|presenter| {
            let limit = CONVERGENCE_LIMIT
                + find_extension(
                    truth,
                    presenter,
                    count_announced_bytes(truth, presenter),
                    &(time..time + CONVERGENCE_LIMIT),
                );
            let outages = TimeSet::from_iter([
                &truth.get_link(asker.id.station).downlink_outages | &asker.pauses,
                &truth.grants[presenter.grant].outages
                    | &(presenter.period.span.end..truth.run.end).into(),
            ]);
            let timers = &find_transfer_exemptions(&outages, limit) | &(time..time + limit).into();
            timers.find_span(time).map_or(time, |timer| timer.end)
        });
    deadlines.fold(time, Micros::max)
}

/// Returns the time that `byte_count` bytes add to a transfer from `sender` during `window`.
fn find_extension(truth: &Truth, sender: &RoleGrant, byte_count: i64, window: &Span) -> Micros {
    get_cold_extension(
        byte_count,
        truth.grants[sender.grant].find_min_slot_rate_kbps(window),
    )
}

/// Returns the sum of the largest sizes of the cold items that the grant of `role_grant` announces.
fn count_announced_bytes(truth: &Truth, role_grant: &RoleGrant) -> i64 {
    let states = truth.role_grants.iter().zip(&truth.expected_states);
    states
        .filter(|(other, _)| other.grant == role_grant.grant)
        .flat_map(|(_, state)| &state.items)
        .filter(|(item, _)| item.is_cold())
        .filter_map(|(_, values)| {
            let segments = values.iter_segments(&role_grant.period.span);
            segments.map(|(_, value)| i64::from(value.byte_count)).max()
        })
        .sum()
}

fn check_submission(
    truth: &Truth,
    question: &AskedQuestion,
    asker: &Asker,
    presenter: &RoleGrant,
    findings: &mut Findings,
) {
    let (process, presenter_grant) = (
        &truth.run.processes[asker.index],
        &truth.grants[presenter.grant],
    );
    let open = question.ask_time..question.dismissal_time.min(truth.run.end);
    let seminar = &truth.senders[presenter_grant.holder].seminar;
    let submissions = &(&asker.leases & &presenter.leases)
        & &seminar.select_times(&open, |seminar| !seminar.is_ended);
    let mut submissions = &submissions - &find_other_seminar_times(truth, asker.index, question);
    // An asker learns of the next seminar one channel delay after its presenter has started it.
    let asker_seminar = &truth.senders[asker.index].seminar;
    for (span, id) in seminar
        .map_values(&open, |shown| shown.id)
        .iter_segments(&open)
    {
        let is_other =
            |shown: &SeminarSummary| shown.id.is_some() && id.is_some() && shown.id != *id;
        submissions = &submissions - &asker_seminar.select_times(&span, is_other);
    }
    let checked = find_checked_times(truth, &submissions, asker, presenter, findings);
    let omissions = truth.senders[presenter_grant.holder]
        .questions
        .select_times(&open, |queue| {
            queue.len() < MAX_QUESTION_COUNT
                && !queue.iter().any(|&(id, text)| {
                    text == question.text && question.id.is_none_or(|own_id| own_id == id)
                })
        });
    findings.add_violations(Check::StateSync, &(&checked & &omissions), |_| {
        format!(
            "the queue of the presenter {} lacked the question that {} asked at {}.",
            truth.describe_grant(presenter_grant),
            process.id,
            format_time(question.ask_time)
        )
    });
}

/// Returns the instants at which the process `index` hides its `question`, having left the seminar in which it asked.
fn find_other_seminar_times(
    truth: &Truth,
    index: ProcessIndex,
    question: &AskedQuestion,
) -> TimeSet {
    let (sender, window) = (&truth.senders[index], question.ask_time..FOREVER);
    let id = sender.seminar.get_value(question.ask_time).id;
    let other_times = (sender.seminar).select_times(&window, |shown| {
        shown.id != id || shown.is_ended || id.is_none()
    });
    let start_time = other_times.iter().next().map_or(FOREVER, |span| span.start);
    sender
        .open_own_questions
        .select_times(&(start_time..FOREVER), |list| {
            list.iter().all(|own| Some(own.0) != question.id)
        })
}

/// Returns the time that the asker's questions, and a speaker's largest description, add during `window`.
fn find_asker_extension(truth: &Truth, asker: &Asker, window: &Span) -> Micros {
    let (mut question_bytes, mut description_bytes) = (0, 0);
    for entry in &truth.run.processes[asker.index].commands {
        match entry.command {
            CommandSummary::AskQuestion(text) => question_bytes += text.byte_count,
            CommandSummary::SetDescription(text) => {
                description_bytes = text.byte_count.max(description_bytes)
            }
            _ => {}
        }
    }
    match asker.grant {
        Some(grant) => get_cold_extension(
            (question_bytes + description_bytes).into(),
            grant.find_min_slot_rate_kbps(window),
        ),
        None => get_cold_extension(question_bytes.into(), truth.run.info.slot_rate_kbps),
    }
}
