//! When a presenter lacks a reply, a title, a poll, a phase, a removal, a seminar or its end that another process has.

use lectern_trace::SECOND;

use super::returns::extend_until_known;
use crate::time_set::{FOREVER, TimeSet};
use crate::truth::{EntryHistory, ProcessIndex, Role, Truth, Value};

fn find_history(truth: &Truth, value: Value) -> Option<&EntryHistory> {
    match value {
        Value::Question(id) => truth.entries.questions.get(&id),
        Value::Poll(id, _) => truth.entries.polls.get(&id),
        Value::Title(_) | Value::Reply(_) => None,
    }
}

/// Returns the instants at which the process `index` shows a reply, a title or a poll that the
/// presenter has yet to show, or hides a removed entry that the presenter has inherited. Each difference lasts
/// until the process must know of the presenter's correction, or until it adopts the presenter's state.
pub fn find_stale_presenter_times(truth: &Truth, index: ProcessIndex) -> TimeSet {
    let mut times = Vec::new();
    for presenter in truth.iter_role_grants(Role::Presenter) {
        let holder_index = truth.grants[presenter.grant].holder;
        let (own, holder) = (
            truth.senders[index].get_shown_state(),
            truth.senders[holder_index].get_shown_state(),
        );
        let span = &truth.find_presenting_span(presenter);
        for value in own.list_values(span) {
            let shown_times = holder.find_shown_times(value, span);
            let end_time = shown_times
                .iter()
                .next()
                .map_or(span.end, |shown| shown.start);
            if !matches!(value, Value::Question(_)) {
                let own_times = own.find_shown_times(value, &(span.start..FOREVER));
                let differences = own_times.clip(&(span.start..end_time));
                times.push(&extend_until_known(truth, index, &differences) & &own_times);
            }
        }
        for value in holder.list_values(span) {
            let Some(history) = find_history(truth, value).filter(|history| {
                history.start_time < span.start || history.process_index != holder_index
            }) else {
                continue;
            };
            let own_times = own.find_shown_times(value, &(span.start..FOREVER));
            let differences = &holder.find_shown_times(value, span) - &own_times;
            let differences = differences.clip(&(history.end_time..FOREVER));
            times.push(&extend_until_known(truth, index, &differences) - &own_times);
        }
    }
    times
        .into_iter()
        .chain([find_seminar_return_times(truth, index)])
        .collect()
}

/// Returns the instants at which a presenter has yet to settle on a seminar while the process `index` knows an
/// earlier one, or goes on with one whose end that process or its disk knows.
fn find_seminar_return_times(truth: &Truth, index: ProcessIndex) -> TimeSet {
    let seminars = &truth.seminars;
    let times = seminars.turns.iter().flat_map(|turn| {
        let has_earlier_seminar = truth.iter_disk_users(index).any(|(_, span)| {
            let mut turns = seminars.turns.iter();
            turns.any(|other| {
                other.span.start < turn.span.start.min(span.end)
                    && other.span.end + SECOND > span.start
            })
        }) || (truth.senders[index]
            .seminar
            .select_times(&(0..turn.span.start), |shown| shown.id.is_some()))
        .get_duration()
            > 0;
        let end_time = seminars.get_end_time(turn.id);
        let running_times = (truth.senders[turn.holder].seminar)
            .select_times(&(turn.span.start.max(end_time)..turn.span.end), |shown| {
                !shown.is_ended
            });
        let draft = turn.draft.clone();
        Vec::from_iter(
            running_times
                .iter()
                .chain(has_earlier_seminar.then_some(draft)),
        )
    });
    let times = TimeSet::from_iter(times.filter(|span| !span.is_empty()));
    // It shows no seminar for as long as it does either, or the one that the presenter takes for a draft.
    let own_times =
        (truth.senders[index].seminar).select_times(&(0..FOREVER), |shown| shown.id.is_none());
    &(&extend_until_known(truth, index, &times) & &own_times) | &times
}
