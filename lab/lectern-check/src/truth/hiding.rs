//! When a process must take a seminar that goes on for ended, because it has heard the same as in one that has.

use lectern_trace::Micros;
use lectern_types::{FloorView, SlotState};

use super::entries::{END_TIMEOUT, PRESENTER_TIMEOUT};
use super::{ProcessIndex, Role, Truth, Value};
use crate::terms::EXPIRY_LIMIT;
use crate::time_set::{FOREVER, TimeSet};

impl Truth {
    /// Returns the instants at which the process `index` may hide `value`, which exists from `start_time`.
    /// They last from a timeout in one of its outages until a presenter makes it show the value again.
    pub fn find_hiding_times(
        &self,
        index: ProcessIndex,
        value: Value,
        start_time: Micros,
    ) -> TimeSet {
        let lifetime = &self.run.processes[index].lifetime;
        let shown_times = self.senders[index]
            .get_shown_state()
            .find_shown_times(value, lifetime);
        let floor = &self.senders[index].floor;
        let hiding_times = (self.list_timeouts(index, start_time).into_iter()).map(|time| {
            let mut spans = shown_times.iter();
            time..spans
                .find(|span| span.start > time && floor.get_value(span.start).presenter.is_some())
                .map_or(FOREVER, |span| span.start)
        });
        &(&TimeSet::from_iter(hiding_times) - &shown_times) | &self.run.find_misdated_times(index)
    }

    /// Lists when the process `index`, or a writer of its disk, has gone without a presenter or a speaker for a timeout.
    fn list_timeouts(&self, index: ProcessIndex, start_time: Micros) -> Vec<Micros> {
        let lifetime = self.run.processes[index].lifetime.clone();
        let window = start_time..lifetime.end;
        let find_heard_times = |predicate: fn(&FloorView) -> bool| -> TimeSet {
            (self
                .run
                .iter_disk_writers(index)
                .chain([(index, lifetime.clone())]))
            .map(|(index, span)| {
                &self.senders[index].floor.select_times(&span, predicate)
                    - &self.run.processes[index].pauses
            })
            .collect()
        };
        let vacancies =
            find_heard_times(|view| view.presenter.is_some()).complement_within(&window);
        let idle_times = find_heard_times(|view| {
            view.slots
                .iter()
                .any(|slot| matches!(slot, SlotState::Held(_)))
        })
        .complement_within(&window);
        let release_times = (self.iter_role_grants(Role::Presenter))
            .filter_map(|presenter| self.find_user_release_time(presenter));
        let released_vacancies: TimeSet = release_times
            .flat_map(|time| vacancies.find_overlapping(&(time..time + EXPIRY_LIMIT)))
            .collect();
        let timeouts = &vacancies.offset_bounds(PRESENTER_TIMEOUT, 0)
            | &(&idle_times & &released_vacancies).offset_bounds(END_TIMEOUT, 0);
        timeouts.iter().map(|span| span.start).collect()
    }
}
