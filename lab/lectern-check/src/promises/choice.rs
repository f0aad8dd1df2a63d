//! The part of `poll_tally` by which a new presenter continues the previous seminar, or starts the next one.

use lectern_trace::{CommandSummary, MILLISECOND, Micros, SECOND};

use super::floor_progress::find_exempt_times;
use super::isolation::list_end_keepers;
use super::poll_tally::find_free_slot_times;
use crate::findings::{Check, Findings};
use crate::terms::CONVERGENCE_LIMIT;
use crate::time_set::{Span, TimeSet, get_length};
use crate::truth::{ProcessIndex, Role, RoleGrant, Truth, Turn};

/// The times without a speaker after a user's release, and without a presenter, from which a station starts
/// a seminar by default. Each range covers the delay with which it notices that and stores it.
const SPEAKER_TIMEOUTS: Span = 43 * SECOND..48 * SECOND;
const PRESENTER_TIMEOUTS: Span = (15 * 60 - 12) * SECOND..(15 * 60 + 3) * SECOND;
/// The longest time that a presenter may take to settle on a seminar.
const DRAFT_LIMIT: Micros = 8250 * MILLISECOND;

pub fn check_run(truth: &Truth, findings: &mut Findings) {
    let turns = &truth.seminars.turns;
    for (index, turn) in turns.iter().enumerate() {
        let presenter = truth.describe_grant(&truth.grants[turn.grant]);
        let draft_times = truth.run.processes[turn.holder]
            .pauses
            .complement_within(&turn.draft);
        findings.check_sample(
            Check::PollTally,
            turn.draft.end,
            draft_times.get_duration() <= DRAFT_LIMIT,
            || format!("the presenter {presenter} took over 8 s to settle on a seminar."),
        );
        findings.check_sample(
            Check::PollTally,
            turn.span.end,
            is_end_by_user(truth, turn),
            || format!("the presenter {presenter} ended its seminar without a user's command."),
        );
        let Some(previous) = index
            .checked_sub(1)
            .map(|index| &turns[index])
            .filter(|previous| {
                let is_last = turns[..index]
                    .iter()
                    .all(|other| other.span.end <= previous.span.end);
                is_last
                    && previous.span.end <= turn.span.start
                    && previous.id.is_some()
                    && turn.id.is_some()
                    && truth.seminars.get_end_time(previous.id) >= turn.span.start
                    && (previous.grant != turn.grant || previous.span.end < turn.span.start)
            })
        else {
            continue;
        };
        if let Some(is_expected) = must_continue(truth, previous, turn) {
            findings.check_sample(
                Check::PollTally,
                turn.draft.end,
                is_expected == (turn.id == previous.id),
                || match is_expected {
                    true => {
                        format!("the presenter {presenter} did not continue the running seminar.")
                    }
                    false => {
                        format!("the presenter {presenter} continued a seminar that had timed out.")
                    }
                },
            );
        }
    }
}

/// Returns false if the seminar of `turn` ended in it, although no user ended it or took the role.
fn is_end_by_user(truth: &Truth, turn: &Turn) -> bool {
    let end_time = truth.seminars.get_end_time(turn.id);
    let mut commands = truth.run.processes[turn.holder].commands.iter();
    let mut turns = truth.seminars.turns.iter();
    !(turn.span.start + 1..=turn.span.end).contains(&end_time)
        || commands.any(|entry| {
            entry.command == CommandSummary::SetSeminarEnded(true) && entry.submit_time == end_time
        })
        || turns.any(|other| other.grant != turn.grant && other.span.contains(&end_time))
        // A presenter that ends its draft at once never shows the end of the predecessor.
        || (turn.id.iter()).any(|&id| list_end_keepers(truth, id).iter().any(|keeper| keeper.time < end_time))
}

/// Returns whether `turn` must continue the unended seminar of the `previous` one, or `None` if it may do either.
fn must_continue(truth: &Truth, previous: &Turn, turn: &Turn) -> Option<bool> {
    let presenter = find_role_grant(truth, previous)?;
    // The last seconds in which the channel carried the previous presenter.
    let audible_times = &presenter.leases.clip(&previous.span)
        - &truth.grants[previous.grant]
            .outages
            .select_longer_than(SECOND);
    let last_span = audible_times.iter().next_back()?;
    let last_span = last_span.end - CONVERGENCE_LIMIT..last_span.end;
    if audible_times
        .find_span(last_span.start)
        .is_none_or(|span| span.end != last_span.end)
    {
        return None;
    }
    let gap = last_span.end..turn.span.start;
    let speaking_times: TimeSet = (truth.role_grants.iter())
        .flat_map(|role_grant| role_grant.leases.iter())
        .collect();
    let is_released = truth.find_user_release_time(presenter).is_some();
    let find_idle_duration = |speaking_times: &TimeSet| {
        let idle_times = speaking_times.complement_within(&gap);
        let durations = idle_times.iter().map(|span| get_length(&span));
        durations.max().filter(|_| is_released).unwrap_or(0)
    };
    let idle_duration = find_idle_duration(&speaking_times);
    let process = &truth.run.processes[turn.holder];
    let has_witnessed =
        |index: ProcessIndex| has_witnessed(truth, index, previous, &last_span, turn.span.start);
    if idle_duration < SPEAKER_TIMEOUTS.start && get_length(&gap) < PRESENTER_TIMEOUTS.start {
        // An outage or a downtime hides the speakers that followed a release.
        let audible_times: TimeSet = (truth.role_grants.iter())
            .flat_map(|role_grant| {
                let outages = truth.grants[role_grant.grant]
                    .outages
                    .select_longer_than(SECOND);
                Vec::from_iter((&role_grant.leases - &outages).iter())
            })
            .collect();
        let heard_times =
            &audible_times.clip(&process.lifetime) - &find_exempt_times(truth, process);
        let is_heard = find_idle_duration(&heard_times) < SPEAKER_TIMEOUTS.start;
        return (is_heard && has_witnessed(turn.holder)
            || find_idle_duration(&audible_times) < SPEAKER_TIMEOUTS.start
                && is_offered(truth, previous, turn, has_witnessed))
        .then_some(true);
    }
    // A station that heard everything has timed out too, unless a speaker has kept the seminar on air.
    let window = last_span.start..gap.end;
    let is_heard = process.lifetime.start < window.start
        && !find_exempt_times(truth, process).overlaps(&window)
        && !truth.grants[previous.grant]
            .outages
            .overlaps(&(last_span.start..last_span.end + SECOND));
    let is_on_air = truth
        .grants
        .iter()
        .any(|grant| grant.held.start < gap.start + SECOND && grant.held.end > gap.start + SECOND);
    let is_timed_out =
        idle_duration > SPEAKER_TIMEOUTS.end || get_length(&gap) > PRESENTER_TIMEOUTS.end;
    // After a reboot its seminar clock may lag, so that an offer seems to tell of a later presenter.
    let has_rebooted = (truth.run.reboots.iter()).any(|reboot| reboot.1 < gap.start);
    (is_heard && is_timed_out && !is_on_air && !has_rebooted && has_witnessed(turn.holder))
        .then_some(false)
}

fn find_role_grant<'a>(truth: &'a Truth, turn: &Turn) -> Option<&'a RoleGrant> {
    (truth.iter_role_grants(Role::Presenter)).find(|presenter| {
        presenter.grant == turn.grant && presenter.period.span.contains(&turn.span.start)
    })
}

/// Returns whether the process `index` showed the seminar of `previous` throughout `last_span`, its last seconds,
/// or is that presenter with its own disk and a wall clock that has not stepped by `time`.
fn has_witnessed(
    truth: &Truth,
    index: ProcessIndex,
    previous: &Turn,
    last_span: &Span,
    time: Micros,
) -> bool {
    let station = truth.run.processes[index].id.station;
    let has_stepped =
        (truth.run.clock_steps.iter()).any(|step| step.0 == station && step.1 <= time);
    truth.iter_disk_users(index).any(|(user_index, span)| {
        let process = &truth.run.processes[user_index];
        let shown_times = truth.senders[user_index]
            .seminar
            .select_times(last_span, |shown| {
                shown.id.or(shown.draft_id) == previous.id
            });
        let is_heard = match user_index == previous.holder {
            true => {
                span.end >= previous.span.end.min(process.lifetime.end)
                    && (user_index == index || !has_stepped)
            }
            false => user_index == index && !find_exempt_times(truth, process).overlaps(last_span),
        };
        is_heard && shown_times.get_duration() == get_length(last_span)
    })
}

/// Returns whether the presenter of `turn` knew no seminar and waited in vain, although a station without an outage
/// could offer it that of the previous turn.
fn is_offered(
    truth: &Truth,
    previous: &Turn,
    turn: &Turn,
    has_witnessed: impl Fn(ProcessIndex) -> bool,
) -> bool {
    let window = turn.span.start..turn.span.start + DRAFT_LIMIT;
    let holder = &truth.run.processes[turn.holder];
    let is_empty = holder.disk.is_none() && holder.lifetime.start > previous.span.end;
    let is_reachable = !find_exempt_times(truth, holder).overlaps(&window)
        && find_free_slot_times(truth).clip(&window).get_duration() == DRAFT_LIMIT
        && get_length(&turn.draft) > DRAFT_LIMIT - SECOND;
    let mut offerers = (truth.run.processes.iter().enumerate()).filter(|(index, process)| {
        *index != turn.holder
            && process.lifetime.end > window.start
            && process
                .find_first_use_time()
                .is_some_and(|time| time < window.end)
    });
    is_empty
        && is_reachable
        && offerers.any(|(index, process)| {
            has_witnessed(index)
                && process.lifetime.end > window.end
                && process.find_first_use_time() < Some(window.start)
                && !find_exempt_times(truth, process).overlaps(&window)
        })
}
