//! The stored equations of one column, and the decision when to examine them.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use lectern_types::{Layer, LocalTime, LogId};
use lectern_wire::lesson::repair::{MAX_WINDOW_ROW_COUNT, get_column_count};

use crate::code::Round;
use crate::logs::Logs;
use crate::{LessonStorage, Symbol};

/// Enough for the largest window. It bounds the matrix at 23 MB and the stored equations at 1.4 GB.
const MAX_EQUATION_COUNT: usize = MAX_WINDOW_ROW_COUNT as usize + 128;
/// Further clusters are merged with the one that has waited longest.
const MAX_CLUSTER_COUNT: usize = 16;
/// No sender repeats a turn for longer, so older equations can never be completed.
const CLUSTER_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
/// This many consecutive slots of a column are adjacent in storage, so one disk read serves them.
const EXTENT_SLOT_COUNT: u32 = 16;
/// A quick analysis takes this many of a cluster's newest equations. It finds a small gap that is
/// solvable inside a large one that is not.
const QUICK_EQUATION_COUNT: usize = 12;
/// An equation with more unknown terms does not cause a quick analysis.
const QUICK_UNKNOWN_COUNT: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ColumnId {
    pub layer: Layer,
    pub index: u8,
}

impl ColumnId {
    /// Returns the index in storage of this column's equation in `slot`.
    pub fn get_storage_index(self, slot: u16) -> u32 {
        let count_columns = |layers: &[Layer]| -> u32 {
            (layers
                .iter()
                .map(|&layer| u32::from(get_column_count(layer))))
            .sum()
        };
        let column = count_columns(&Layer::ALL[..self.layer as usize]) + u32::from(self.index);
        let extent = u32::from(slot) / EXTENT_SLOT_COUNT * count_columns(&Layer::ALL) + column;
        extent * EXTENT_SLOT_COUNT + u32::from(slot) % EXTENT_SLOT_COUNT
    }
}

/// An equation whose value is in storage.
#[derive(Clone, Debug)]
pub(super) struct StoredEquation {
    pub round: Arc<Round>,
    pub slot: u16,
}

/// For each log with unknowns, the offsets from the first to the last.
#[derive(Clone, Debug, Default)]
pub(super) struct Extents(Vec<(LogId, Range<u64>)>);

impl Extents {
    pub fn include(&mut self, log: LogId, range: &Range<u64>) {
        match self.0.iter_mut().rfind(|(other, _)| *other == log) {
            Some((_, extent)) => *extent = extent.start.min(range.start)..extent.end.max(range.end),
            None => self.0.push((log, range.clone())),
        }
    }

    fn overlaps(&self, other: &Self) -> bool {
        self.0.iter().any(|(log, range)| {
            (other.0.iter()).any(|(other_log, other)| {
                log == other_log && range.start < other.end && other.start < range.end
            })
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Analysis {
    Quick,
    Full,
}

/// Equations that share no unknown with those of other clusters. A gap that no sender repairs any
/// more thus neither delays later gaps nor adds to their cost.
#[derive(Debug)]
struct Cluster {
    /// The oldest comes first.
    equations: VecDeque<StoredEquation>,
    extents: Extents,
    arrival_time: LocalTime,
    /// The number of equations that must arrive before the next full analysis.
    awaited_count: usize,
    due_analysis: Option<Analysis>,
}

impl Cluster {
    fn merge(&mut self, mut later: Self) {
        self.equations.append(&mut later.equations);
        for (log, range) in &later.extents.0 {
            self.extents.include(*log, range);
        }
        self.arrival_time = self.arrival_time.max(later.arrival_time);
        self.awaited_count = self.awaited_count.max(later.awaited_count);
        self.due_analysis = self.due_analysis.max(later.due_analysis);
    }
}

/// The equations that one analysis examines.
#[derive(Debug)]
pub(super) struct Selection {
    /// The oldest comes first.
    pub equations: Vec<StoredEquation>,
    /// If they are a whole cluster, the slot of its newest equation and the column's arrival count.
    pub cluster_mark: Option<(u16, u64)>,
}

#[derive(Debug)]
pub(super) struct Column {
    id: ColumnId,
    /// The cluster with the latest arrival comes last.
    clusters: Vec<Cluster>,
    free_slots: Vec<u16>,
    arrival_count: u64,
    /// The value of [`Logs::fill_count`] at the last review.
    fill_count: u64,
}

impl Column {
    pub fn new(id: ColumnId, fill_count: u64) -> Self {
        Self {
            id,
            clusters: Vec::new(),
            free_slots: Vec::new(),
            arrival_count: 0,
            fill_count,
        }
    }

    pub fn get_equation_count(&self) -> usize {
        (self.clusters.iter().map(|cluster| cluster.equations.len())).sum()
    }

    pub fn is_full(&self) -> bool {
        self.get_equation_count() >= MAX_EQUATION_COUNT
    }

    pub fn is_due(&self) -> bool {
        (self.clusters.iter()).any(|cluster| cluster.due_analysis.is_some())
    }

    /// Stores an equation that has `unknown_count` unknown terms within `extents`. In a full column
    /// it replaces the oldest.
    pub fn store_equation<S: LessonStorage>(
        &mut self,
        now: LocalTime,
        logs: &mut Logs<S>,
        (round, symbol): (&Arc<Round>, &Symbol),
        (unknown_count, extents): (usize, Extents),
    ) {
        if self.is_full() {
            self.remove_equations(&[self.clusters[0].equations[0].slot]);
        }
        let slot = (self.free_slots.pop()).unwrap_or(self.get_equation_count() as u16);
        let result = (logs.storage).write_equation(self.id.get_storage_index(slot), symbol);
        if logs.check_result(result).is_none() {
            return self.free_slots.push(slot);
        }
        logs.statistics.stored_equation_count += 1;
        self.arrival_count += 1;
        let round = Arc::clone(round);
        let new = Cluster {
            equations: [StoredEquation { round, slot }].into(),
            extents: extents.clone(),
            arrival_time: now,
            awaited_count: 0,
            due_analysis: (unknown_count <= QUICK_UNKNOWN_COUNT).then_some(Analysis::Quick),
        };
        let connected = (self.clusters).extract_if(.., |other| other.extents.overlaps(&extents));
        let merged = connected.chain([new]).reduce(|mut cluster, later| {
            cluster.merge(later);
            cluster
        });
        self.clusters.extend(merged.map(|mut cluster| {
            cluster.awaited_count = cluster.awaited_count.saturating_sub(1);
            if cluster.awaited_count == 0 {
                cluster.due_analysis = Some(Analysis::Full);
            }
            cluster
        }));
        if self.clusters.len() > MAX_CLUSTER_COUNT {
            let second = self.clusters.remove(1);
            self.clusters[0].merge(second);
        }
    }

    /// Schedules the small clusters if gaps were filled by other means since the last call.
    pub fn review_fills(&mut self, fill_count: u64) {
        if std::mem::replace(&mut self.fill_count, fill_count) != fill_count {
            let clusters = self.clusters.iter_mut();
            for cluster in
                clusters.filter(|cluster| cluster.equations.len() <= QUICK_EQUATION_COUNT)
            {
                cluster.due_analysis = Some(Analysis::Full);
            }
        }
    }

    /// Returns the equations of an analysis that is due, if one is.
    pub fn take_selection(&mut self) -> Option<Selection> {
        let cluster = (self.clusters.iter_mut()).rfind(|cluster| cluster.due_analysis.is_some())?;
        let first_index = match cluster.due_analysis.take()? {
            Analysis::Quick => cluster.equations.len().saturating_sub(QUICK_EQUATION_COUNT),
            Analysis::Full => 0,
        };
        let newest_slot = cluster.equations.back()?.slot;
        Some(Selection {
            equations: cluster.equations.range(first_index..).cloned().collect(),
            cluster_mark: (first_index == 0).then_some((newest_slot, self.arrival_count)),
        })
    }

    /// Applies the analysis of the cluster with `cluster_mark`. Its open unknowns are within
    /// `extents`, and it needs at least `awaited_count` more equations.
    pub fn postpone_cluster(
        &mut self,
        cluster_mark: (u16, u64),
        extents: Extents,
        awaited_count: usize,
    ) {
        let (newest_slot, arrival_count) = cluster_mark;
        let later_count = (self.arrival_count - arrival_count) as usize;
        let has_slot = |cluster: &&mut Cluster| {
            (cluster.equations.iter().rev()).any(|equation| equation.slot == newest_slot)
        };
        let Some(cluster) = self.clusters.iter_mut().find(has_slot) else {
            return;
        };
        cluster.awaited_count = awaited_count.saturating_sub(later_count);
        if later_count == 0 {
            cluster.extents = extents;
        } else if cluster.awaited_count > 0 {
            cluster.due_analysis = cluster.due_analysis.min(Some(Analysis::Quick));
        }
    }

    /// Removes the equations in the ascending `slots`.
    pub fn remove_equations(&mut self, slots: &[u16]) {
        self.remove_matching(|_, slot| slots.binary_search(&slot).is_ok());
    }

    /// Removes the clusters that no sender will add to.
    pub fn remove_expired(&mut self, now: LocalTime) {
        let is_expired = |arrival_time| now - arrival_time > CLUSTER_TIMEOUT;
        if (self.clusters.first()).is_some_and(|cluster| is_expired(cluster.arrival_time)) {
            self.remove_matching(|arrival_time, _| is_expired(arrival_time));
        }
    }

    /// Removes the equations whose cluster's arrival time and own slot match `is_removed`.
    fn remove_matching(&mut self, is_removed: impl Fn(LocalTime, u16) -> bool) {
        self.clusters.retain_mut(|cluster| {
            cluster.equations.retain(|equation| {
                let is_removed = is_removed(cluster.arrival_time, equation.slot);
                self.free_slots.extend(is_removed.then_some(equation.slot));
                !is_removed
            });
            !cluster.equations.is_empty()
        });
    }
}
