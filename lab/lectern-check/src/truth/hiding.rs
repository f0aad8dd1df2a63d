//! When a process takes a seminar that goes on for ended, because it has heard the same as in one that has.

use lectern_trace::Micros;
use lectern_types::{FloorView, SlotState};

use super::ends::find_clear_times;
use super::entries::{END_TIMEOUT, PRESENTER_TIMEOUT};
use super::{ProcessIndex, Role, Truth, Value};
use crate::terms::{CONVERGENCE_LIMIT, EXPIRY_LIMIT};
use crate::time_set::{FOREVER, Span, TimeSet, intersect_spans};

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
            let earlier_window = start_time..timeout.start;
            let earlier_values = (self.iter_disk_users(index))
                .flat_map(|(index, span)| {
                    let shown = self.senders[index].get_shown_state();
                    shown.list_values(&intersect_spans(&span, &earlier_window))
                })
                .filter(|earlier| !matches!(earlier, Value::Title(_)));
            let return_times = (earlier_values.chain([value]))
                .flat_map(|value| Vec::from_iter(shown.find_shown_times(value, lifetime).iter()))
                .map(|span| span.start)
                .filter(|&time| {
                    time > timeout.start && sender.floor.get_value(time).presenter.is_some()
                })
                .chain(self.find_continuation_time(index, &earlier_window));
            timeout.start
                ..return_times.fold(timeout.end, |end, time| end.min(time + CONVERGENCE_LIMIT))
        });
        &TimeSet::from_iter(hiding_times) - &shown.find_shown_times(value, lifetime)
    }

    /// Iterates over the process `index` and the writers of its disk, each with the time that the disk covers.
    fn iter_disk_users(&self, index: ProcessIndex) -> impl Iterator<Item = (ProcessIndex, Span)> {
        let lifetime = self.run.processes[index].lifetime.clone();
        self.run.iter_disk_writers(index).chain([(index, lifetime)])
    }

    /// Returns the instants at which the floor view of the process `index`, or of a writer of its disk, meets `predicate`.
    fn find_heard_times(
        &self,
        index: ProcessIndex,
        predicate: impl Fn(&FloorView) -> bool,
    ) -> TimeSet {
        let times = self.iter_disk_users(index).map(|(index, span)| {
            &self.senders[index].floor.select_times(&span, &predicate)
                - &self.run.processes[index].pauses
        });
        times.collect()
    }

    /// Returns when, after `window`, the process `index` starts to hear a presenter that announces the seminar
    /// of `window`: one that followed the same presenter then, and has had no timeout since.
    fn find_continuation_time(&self, index: ProcessIndex, window: &Span) -> Option<Micros> {
        let heard_times = self.find_heard_times(index, |view| view.presenter.is_some());
        let last_time = heard_times.clip(window).iter().next_back()?.end - 1;
        let (user_index, _) =
            (self.iter_disk_users(index)).find(|(_, span)| span.contains(&last_time))?;
        let view = self.senders[user_index].floor.get_value(last_time);
        let last_grant = view.presenter.as_ref()?.grant;
        let times = self
            .iter_role_grants(Role::Presenter)
            .filter_map(|presenter| {
                let grant = &self.grants[presenter.grant];
                let shared_times =
                    (self.senders[grant.holder].floor).select_times(window, |view| {
                        (view.presenter.as_ref()).is_some_and(|holder| holder.grant == last_grant)
                    });
                let shared_times = &shared_times & &find_clear_times(self, grant.holder);
                let shared_span = shared_times
                    .select_longer_than(CONVERGENCE_LIMIT)
                    .iter()
                    .next()?;
                let timeouts = self.list_timeouts(grant.holder, shared_span.start);
                let end_time = (timeouts.iter().map(|span| span.start)).fold(FOREVER, Micros::min);
                let audible_times = &(&presenter.leases.clip(&(window.end..end_time))
                    - &grant.outages)
                    & &find_clear_times(self, index);
                Some(
                    audible_times
                        .select_longer_than(CONVERGENCE_LIMIT)
                        .iter()
                        .next()?
                        .start,
                )
            });
        times.min()
    }

    /// Lists when the process `index`, or a writer of its disk, has gone without a presenter or a speaker for a
    /// timeout, after it heard a presenter at or after `start_time`. One that only a wall clock shows ends with
    /// that clock's correction.
    fn list_timeouts(&self, index: ProcessIndex, start_time: Micros) -> Vec<Span> {
        let presenter_times = self.find_heard_times(index, |view| view.presenter.is_some());
        let Some(first_span) = presenter_times
            .find_overlapping(&(start_time..FOREVER))
            .next()
        else {
            return Vec::new();
        };
        let window = first_span.start.max(start_time)..self.run.processes[index].lifetime.end;
        let vacancies = presenter_times.complement_within(&window);
        let speaker_times = self.find_heard_times(index, |view| {
            view.slots
                .iter()
                .any(|slot| matches!(slot, SlotState::Held(_)))
        });
        let clear_times: TimeSet = (self.iter_disk_users(index))
            .map(|(index, span)| find_clear_times(self, index).clip(&span))
            .collect();
        let mut released_vacancies = Vec::new();
        for presenter in self.iter_role_grants(Role::Presenter) {
            let Some(time) = self.find_user_release_time(presenter) else {
                continue;
            };
            let holder_index = self.grants[presenter.grant].holder;
            let is_own = (self.iter_disk_users(index)).any(|(index, _)| index == holder_index);
            // The 45 s start only at a station that can have heard of the release, from its copies or from a speaker.
            let release_window = time..time + EXPIRY_LIMIT;
            for vacancy in vacancies.find_overlapping(&release_window) {
                let vacancy = vacancy.start.max(time)..vacancy.end;
                let report = (&speaker_times & &clear_times).clip(&vacancy).iter().next();
                match is_own || clear_times.overlaps(&release_window) {
                    true => released_vacancies.push(vacancy),
                    false => released_vacancies.extend(report.map(|span| span.start..vacancy.end)),
                }
            }
        }
        let released_idle_times = &TimeSet::from_iter(released_vacancies) - &speaker_times;
        let mut timeouts = Vec::new();
        for (gaps, timeout) in [
            (&vacancies, PRESENTER_TIMEOUT),
            (&released_idle_times, END_TIMEOUT),
        ] {
            timeouts
                .extend((gaps.offset_bounds(timeout, 0).iter()).map(|span| span.start..FOREVER));
            for (index, span) in self.iter_disk_users(index) {
                let Some(gap) = gaps.find_span(span.start - 1) else {
                    continue;
                };
                let errors = self.run.build_disk_age_errors(index);
                for (part, &error) in errors.iter_segments(&span).filter(|(_, error)| **error > 0) {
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
