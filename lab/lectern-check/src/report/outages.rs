//! The repair times of long outages, by cause and length.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::lesson::{OutageCause, OutageEntry};

/// An outage is grouped with the nearest of these lengths, on a logarithmic scale.
const GROUP_LENGTHS_S: [f64; 10] = [
    2.0, 5.0, 10.0, 30.0, 60.0, 120.0, 300.0, 600.0, 1200.0, 3600.0,
];

pub(super) const COLUMN_TITLES: [&str; 8] = [
    "Length, s",
    "Count",
    "Missed, kB",
    "Playable p50",
    "Playable p95",
    "Stored p50",
    "Stored p95",
    "Unrepaired",
];

/// The outages of one cause and of similar length.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct OutageGroup {
    /// Their cause.
    pub cause: OutageCause,
    /// Their mean length.
    pub length_s: f64,
    /// Their number.
    pub count: usize,
    /// The mean of [`OutageEntry::missed_bytes`].
    pub missed_bytes: f64,
    /// The median and the 95th percentile of [`OutageEntry::playable_s`]. `None` is never.
    pub playable_s: [Option<f64>; 2],
    /// The same of [`OutageEntry::stored_s`].
    pub stored_s: [Option<f64>; 2],
    /// The number of those whose records were never all stored.
    pub unrepaired_count: usize,
}

impl OutageGroup {
    fn new(cause: OutageCause, entries: &[&OutageEntry]) -> Self {
        let count = entries.len();
        let find_mean = |get_value: fn(&OutageEntry) -> f64| {
            entries.iter().map(|entry| get_value(entry)).sum::<f64>() / count as f64
        };
        let find_percentiles = |get_delay_s: fn(&OutageEntry) -> Option<f64>| {
            let mut delays_s =
                Vec::from_iter(entries.iter().filter_map(|entry| get_delay_s(entry)));
            delays_s.sort_by(f64::total_cmp);
            [50, 95].map(|percent| delays_s.get((count * percent).div_ceil(100) - 1).copied())
        };
        Self {
            cause,
            length_s: find_mean(|entry| entry.length_s),
            count,
            missed_bytes: find_mean(|entry| entry.missed_bytes as f64),
            playable_s: find_percentiles(|entry| entry.playable_s),
            stored_s: find_percentiles(|entry| entry.stored_s),
            unrepaired_count: entries
                .iter()
                .filter(|entry| entry.stored_s.is_none())
                .count(),
        }
    }

    /// Returns the values under [`COLUMN_TITLES`].
    pub(super) fn format_cells(&self) -> [String; COLUMN_TITLES.len()] {
        let format_delay = |delay_s: Option<f64>| {
            delay_s.map_or("never".into(), |delay_s| format!("{delay_s:.1} s"))
        };
        [
            format!("{:.1}", self.length_s),
            self.count.to_string(),
            format!("{:.0}", self.missed_bytes / 1000.0),
            format_delay(self.playable_s[0]),
            format_delay(self.playable_s[1]),
            format_delay(self.stored_s[0]),
            format_delay(self.stored_s[1]),
            self.unrepaired_count.to_string(),
        ]
    }
}

/// Groups `entries` by cause and length.
pub fn group_outages<'a>(entries: impl IntoIterator<Item = &'a OutageEntry>) -> Vec<OutageGroup> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for entry in entries {
        let bounds = GROUP_LENGTHS_S
            .windows(2)
            .map(|pair| (pair[0] * pair[1]).sqrt());
        let group_index = bounds.filter(|&bound| bound < entry.length_s).count();
        groups
            .entry((entry.cause, group_index))
            .or_default()
            .push(entry);
    }
    let groups = groups.into_iter();
    groups
        .map(|((cause, _), entries)| OutageGroup::new(cause, &entries))
        .collect()
}

pub(super) fn write_outage_table(
    formatter: &mut fmt::Formatter<'_>,
    groups: &[OutageGroup],
) -> fmt::Result {
    let heading = groups
        .first()
        .map(|_| ("Long outage".to_owned(), COLUMN_TITLES.map(String::from)));
    let rows = groups
        .iter()
        .map(|group| (format!("  {}", group.cause), group.format_cells()));
    for (label, cells) in heading.into_iter().chain(rows) {
        write!(formatter, "{label:<11}")?;
        cells
            .iter()
            .try_for_each(|cell| write!(formatter, "{cell:>14}"))?;
        writeln!(formatter)?;
    }
    Ok(())
}
