//! When a process takes a seminar that goes on for ended, because it has heard the same as in one that has.

use lectern_trace::Micros;
use lectern_types::{FloorView, SlotState};

use super::entries::{END_TIMEOUT, PRESENTER_TIMEOUT};
use super::{ProcessIndex, Role, Truth, Value};
use crate::terms::{CONVERGENCE_LIMIT, EXPIRY_LIMIT};
use crate::time_set::{FOREVER, Span, TimeSet};

impl Truth {
    /// Returns the instants at which the process `index` may hide `value`, which exists from `start_time`.
    /// They last from a timeout in one of its outages until a presenter shows that the seminar went on.
    pub fn find_hiding_times(
        &self,
        index: ProcessIndex,
        value: Value,
        start_time: Micros,
    ) -> TimeSet {
        let (sender, lifetime) = (&self.senders[index], &self.run.processes[index].lifetime);
        let shown = sender.get_shown_state();
        let hiding_times = (self.list_timeouts(index, start_time).into_iter()).map(|timeout| {
            let mut earlier_values =
                shown.list_values(&(start_time.max(lifetime.start)..timeout.start));
            earlier_values.retain(|earlier| !matches!(earlier, Value::Title(_)));
            let return_times = (earlier_values.into_iter().chain([value]))
                .flat_map(|value| Vec::from_iter(shown.find_shown_times(value, lifetime).iter()))
                .map(|span| span.start)
                .filter(|&time| {
                    time > timeout.start && sender.floor.get_value(time).presenter.is_some()
                });
            timeout.start
                ..return_times.fold(timeout.end, |end, time| end.min(time + CONVERGENCE_LIMIT))
        });
        &TimeSet::from_iter(hiding_times) - &shown.find_shown_times(value, lifetime)
    }

    /// Lists when the process `index`, or a writer of its disk, has gone without a presenter or a speaker for a
    /// timeout. One that only a wall clock shows ends with that clock's correction.
    fn list_timeouts(&self, index: ProcessIndex, start_time: Micros) -> Vec<Span> {
        let lifetime = self.run.processes[index].lifetime.clone();
        let window = start_time..lifetime.end;
        let processes =
            Vec::from_iter(self.run.iter_disk_writers(index).chain([(index, lifetime)]));
        let find_unheard_times = |predicate: fn(&FloorView) -> bool| {
            let heard_times = processes.iter().map(|(index, span)| {
                &self.senders[*index].floor.select_times(span, predicate)
                    - &self.run.processes[*index].pauses
            });
            TimeSet::from_iter(heard_times).complement_within(&window)
        };
        let vacancies = find_unheard_times(|view| view.presenter.is_some());
        let idle_times = find_unheard_times(|view| {
            view.slots
                .iter()
                .any(|slot| matches!(slot, SlotState::Held(_)))
        });
        let released_vacancies: TimeSet = (self.iter_role_grants(Role::Presenter))
            .filter_map(|presenter| self.find_user_release_time(presenter))
            .flat_map(|time| {
                let spans = vacancies.find_overlapping(&(time..time + EXPIRY_LIMIT));
                spans.map(move |span| span.start.max(time)..span.end)
            })
            .collect();
        let released_idle_times = &idle_times & &released_vacancies;
        let mut timeouts = Vec::new();
        for (gaps, timeout) in [
            (&vacancies, PRESENTER_TIMEOUT),
            (&released_idle_times, END_TIMEOUT),
        ] {
            timeouts
                .extend((gaps.offset_bounds(timeout, 0).iter()).map(|span| span.start..FOREVER));
            for (index, span) in &processes {
                let Some(gap) = gaps.find_span(span.start - 1) else {
                    continue;
                };
                let errors = self.run.build_disk_age_errors(*index);
                for (part, &error) in errors.iter_segments(span).filter(|(_, error)| **error > 0) {
                    let time = (gap.start + timeout - error).max(part.start);
                    let end_time = if part.end < span.end {
                        part.end
                    } else {
                        FOREVER
                    };
                    timeouts.extend((time < part.end && time <= gap.end).then_some(time..end_time));
                }
            }
        }
        timeouts
    }
}
