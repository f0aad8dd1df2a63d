//! Sets of instants. Promises are checked at every instant by set algebra, not by sampling.

use std::ops::{BitAnd, BitOr, Range, Sub};

use lectern_trace::Micros;

/// A half-open interval, relative to time 0 of the scenario.
pub type Span = Range<Micros>;

/// An instant after every run. Sums with it do not overflow.
pub const FOREVER: Micros = 1 << 60;
/// Every instant.
pub const ALL_TIME: Span = -FOREVER..FOREVER;

/// Returns the length of `span`.
pub fn get_length(span: &Span) -> Micros {
    (span.end - span.start).max(0)
}

/// Returns the common part of two spans, which may be empty.
pub fn intersect_spans(left: &Span, right: &Span) -> Span {
    left.start.max(right.start)..left.end.min(right.end)
}

/// A set of instants, stored as sorted spans that neither overlap nor touch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TimeSet(Vec<Span>);

impl TimeSet {
    /// Iterates over the maximal spans.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Span> + '_ {
        self.0.iter().cloned()
    }

    /// Adds `span`, merging it with the last span if the gap is at most `max_gap`.
    /// Any part before the start of the last span is ignored.
    pub fn push_span(&mut self, span: Span, max_gap: Micros) {
        match self.0.last_mut() {
            _ if span.is_empty() => {}
            Some(last) if span.start <= last.end + max_gap => last.end = last.end.max(span.end),
            _ => self.0.push(span),
        }
    }

    /// Iterates over the whole spans that overlap `window`.
    pub fn find_overlapping(&self, window: &Span) -> impl Iterator<Item = Span> + use<'_> {
        let first_index = self.0.partition_point(|span| span.end <= window.start);
        let end = if window.is_empty() {
            Micros::MIN
        } else {
            window.end
        };
        self.0[first_index..]
            .iter()
            .take_while(move |span| span.start < end)
            .cloned()
    }

    /// Returns the span that contains `time`.
    pub fn find_span(&self, time: Micros) -> Option<Span> {
        self.find_overlapping(&(time..time + 1)).next()
    }

    /// Returns whether `time` is a member.
    pub fn contains(&self, time: Micros) -> bool {
        self.find_span(time).is_some()
    }

    /// Returns whether any instant of `window` is a member.
    pub fn overlaps(&self, window: &Span) -> bool {
        self.find_overlapping(window).next().is_some()
    }

    /// Returns the members inside `window`.
    pub fn clip(&self, window: &Span) -> Self {
        Self(
            self.find_overlapping(window)
                .map(|span| intersect_spans(&span, window))
                .collect(),
        )
    }

    /// Returns the total length.
    pub fn get_duration(&self) -> Micros {
        self.0.iter().map(get_length).sum()
    }

    /// Returns the spans longer than `length`.
    pub fn select_longer_than(&self, length: Micros) -> Self {
        Self(
            self.iter()
                .filter(|span| get_length(span) > length)
                .collect(),
        )
    }

    /// Adds `start_offset` to the start and `end_offset` to the end of each span.
    pub fn offset_bounds(&self, start_offset: Micros, end_offset: Micros) -> Self {
        self.iter()
            .map(|span| span.start + start_offset..span.end + end_offset)
            .collect()
    }

    /// Returns the instants of `window` that are not members.
    pub fn complement_within(&self, window: &Span) -> Self {
        let mut gaps = Self::default();
        let mut start = window.start;
        for span in self.find_overlapping(window) {
            gaps.push_span(start..span.start, 0);
            start = span.end;
        }
        gaps.push_span(start..window.end, 0);
        gaps
    }
}

impl From<Span> for TimeSet {
    fn from(span: Span) -> Self {
        std::iter::once(span).collect()
    }
}

impl FromIterator<Span> for TimeSet {
    fn from_iter<I: IntoIterator<Item = Span>>(spans: I) -> Self {
        let mut spans = Vec::from_iter(spans);
        spans.sort_by_key(|span| span.start);
        let mut set = Self::default();
        spans.into_iter().for_each(|span| set.push_span(span, 0));
        set
    }
}

impl FromIterator<TimeSet> for TimeSet {
    fn from_iter<I: IntoIterator<Item = TimeSet>>(sets: I) -> Self {
        sets.into_iter().flat_map(|set| set.0).collect()
    }
}

impl BitOr for &TimeSet {
    type Output = TimeSet;

    fn bitor(self, other: Self) -> TimeSet {
        self.iter().chain(other.iter()).collect()
    }
}

impl BitAnd for &TimeSet {
    type Output = TimeSet;

    fn bitand(self, other: Self) -> TimeSet {
        self.0.iter().map(|span| other.clip(span)).collect()
    }
}

impl Sub for &TimeSet {
    type Output = TimeSet;

    fn sub(self, other: Self) -> TimeSet {
        self.0
            .iter()
            .map(|span| other.complement_within(span))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn generate_spans() -> impl Strategy<Value = Vec<Span>> {
        prop::collection::vec(
            (0..60i64, -2..12i64).prop_map(|(start, length)| start..start + length),
            0..8,
        )
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn operators_match_pointwise_logic(left_spans in generate_spans(), right_spans in generate_spans()) {
            let left = TimeSet::from_iter(left_spans.clone());
            let right = TimeSet::from_iter(right_spans.clone());
            let build_expected = |operator: fn(bool, bool) -> bool| -> TimeSet {
                let contains = |spans: &[Span], time| spans.iter().any(|span| span.contains(&time));
                (0..80)
                    .filter(|&time| operator(contains(&left_spans, time), contains(&right_spans, time)))
                    .map(|time| time..time + 1)
                    .collect()
            };
            prop_assert_eq!(&left | &right, build_expected(|left, right| left || right));
            prop_assert_eq!(&left & &right, build_expected(|left, right| left && right));
            prop_assert_eq!(&left - &right, build_expected(|left, right| left && !right));
        }
    }
}
