//! A value that changes at instants.

use lectern_trace::Micros;

use crate::time_set::{FOREVER, Span, TimeSet, intersect_spans};

/// A step function that starts with the default value.
#[derive(Clone, Debug)]
pub struct Timeline<T>(Vec<(Micros, T)>);

impl<T: Default> Default for Timeline<T> {
    fn default() -> Self {
        Self(vec![(-FOREVER, T::default())])
    }
}

impl<T: PartialEq> Timeline<T> {
    /// Changes the value from `time` on. A `time` before the last change counts as that change's.
    pub fn set_value(&mut self, time: Micros, value: T) {
        let (last_time, last_value) = &self.0[self.0.len() - 1];
        if *last_value != value {
            self.0.push((time.max(*last_time), value));
        }
    }

    /// Returns the value at `time`.
    pub fn get_value(&self, time: Micros) -> &T {
        &self.0[self.find_index(time)].1
    }

    /// Iterates over the spans of constant value inside `window`.
    pub fn iter_segments(&self, window: &Span) -> impl Iterator<Item = (Span, &T)> + use<'_, T> {
        let window = window.clone();
        (self.find_index(window.start)..=self.find_index(window.end)).filter_map(move |index| {
            let (start, value) = &self.0[index];
            let end = self.0.get(index + 1).map_or(FOREVER, |(time, _)| *time);
            let span = intersect_spans(&(*start..end), &window);
            (!span.is_empty()).then_some((span, value))
        })
    }

    /// Returns the instants of `window` at which the value satisfies `predicate`.
    pub fn select_times(&self, window: &Span, predicate: impl Fn(&T) -> bool) -> TimeSet {
        self.iter_segments(window)
            .filter(|(_, value)| predicate(value))
            .map(|(span, _)| span)
            .collect()
    }

    /// Returns the timeline of a function of the value inside `window`.
    pub fn map_values<U: Default + PartialEq>(
        &self,
        window: &Span,
        convert: impl Fn(&T) -> U,
    ) -> Timeline<U> {
        self.iter_segments(window)
            .map(|(span, value)| (span.start, convert(value)))
            .collect()
    }

    fn find_index(&self, time: Micros) -> usize {
        self.0
            .partition_point(|(start, _)| *start <= time)
            .saturating_sub(1)
    }
}

impl<T: Default + PartialEq> FromIterator<(Micros, T)> for Timeline<T> {
    fn from_iter<I: IntoIterator<Item = (Micros, T)>>(changes: I) -> Self {
        let mut timeline = Self::default();
        changes
            .into_iter()
            .for_each(|(time, value)| timeline.set_value(time, value));
        timeline
    }
}
