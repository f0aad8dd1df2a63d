//! When a presenter lacks a reply, a title, a poll, a phase or a removal that another process has.

use super::returns::extend_until_known;
use crate::time_set::{FOREVER, TimeSet};
use crate::truth::{EntryHistory, ProcessIndex, Role, Truth, Value};

fn find_history(truth: &Truth, value: Value) -> Option<&EntryHistory> {
    match value {
        Value::Question(id) | Value::Reply(id) => truth.entries.questions.get(&id),
        Value::Poll(id, _) => truth.entries.polls.get(&id),
        Value::Title(_) => None,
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
            // Only the end of its seminar removes a reply.
            let removal_time = match value {
                Value::Reply(_) => truth.entries.find_end_time(history.start_time),
                _ => history.end_time,
            };
            let own_times = own.find_shown_times(value, &(span.start..FOREVER));
            let differences = &holder.find_shown_times(value, span) - &own_times;
            let differences = differences.clip(&(removal_time..FOREVER));
            times.push(&extend_until_known(truth, index, &differences) - &own_times);
        }
    }
    times.into_iter().collect()
}
