//! Runs jobs side by side on disjoint cores.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};

use crate::estimates::Estimate;
use crate::job::Job;
use crate::process::{JobProcess, JobResult};
use crate::schedule::{Demand, select_job};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Assumed for a job without an estimate. Nearly all of those are short, but a new long test must not start last.
const UNKNOWN_DURATION: Duration = Duration::from_secs(120);

/// The order in which jobs start, before their durations decide.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    /// A job that needs every core idles none if it runs first.
    WholePool,
    Predecessor,
    Shared,
    /// A job that has turned out to need every core waits until they become free anyway.
    LateWholePool,
}

struct Entry {
    job: Job,
    demand: Demand,
    phase: Phase,
}

impl Entry {
    fn get_order(&self) -> impl Ord + use<> {
        (self.phase, Reverse(self.demand.duration))
    }
}

pub struct Pool {
    size: usize,
    free_cores: Vec<usize>,
    queue: Vec<Entry>,
    running: Vec<(Entry, JobProcess)>,
}

impl Pool {
    pub fn new(cores: Vec<usize>, jobs: Vec<Job>, estimates: &BTreeMap<String, Estimate>) -> Self {
        let size = cores.len();
        let predecessors = Vec::from_iter(jobs.iter().flat_map(|job| job.predecessor.clone()));
        let mut queue = Vec::from_iter(jobs.into_iter().map(|job| {
            let estimate = estimates.get(&job.name);
            let core_count = estimate.map_or(job.core_count, |estimate| estimate.core_count);
            let demand = Demand {
                core_count: core_count.min(size),
                duration: estimate.map_or(UNKNOWN_DURATION, |estimate| estimate.duration),
            };
            let phase = if demand.core_count == size {
                Phase::WholePool
            } else if predecessors.contains(&job.name) {
                Phase::Predecessor
            } else {
                Phase::Shared
            };
            Entry { job, demand, phase }
        }));
        queue.sort_by_key(Entry::get_order);
        Self {
            size,
            free_cores: cores,
            queue,
            running: Vec::new(),
        }
    }

    /// Runs all jobs, and passes each result to `handle_result`. Fails as soon as `is_interrupted` is set.
    pub fn run_jobs(
        mut self,
        output_directory: &Path,
        is_interrupted: &AtomicBool,
        mut handle_result: impl FnMut(JobResult),
    ) -> Result<()> {
        while !self.queue.is_empty() || !self.running.is_empty() {
            while let Some(index) = self.select_entry() {
                let entry = self.queue.remove(index);
                self.free_cores.sort();
                let cores = Vec::from_iter(self.free_cores.drain(..entry.demand.core_count));
                let process = JobProcess::spawn(&entry.job, cores, self.size, output_directory)?;
                self.running.push((entry, process));
            }
            let (entry, result) = self.wait_for_job(is_interrupted)?;
            let required_count = result.requested_core_count.min(self.size);
            if required_count > result.core_count {
                self.requeue_entry(entry, required_count);
            } else {
                handle_result(result);
            }
        }
        Ok(())
    }

    fn select_entry(&self) -> Option<usize> {
        let is_unfinished = |name: &String| {
            let running_entries = self.running.iter().map(|(entry, _)| entry);
            (running_entries.chain(&self.queue)).any(|entry| entry.job.name == *name)
        };
        let (indices, demands): (Vec<_>, Vec<_>) = (self.queue.iter().enumerate())
            .filter(|(_, entry)| !entry.job.predecessor.as_ref().is_some_and(is_unfinished))
            .map(|(index, entry)| (index, entry.demand))
            .unzip();
        let running = Vec::from_iter(self.running.iter().map(|(entry, process)| Demand {
            duration: estimate_remaining_time(entry.demand.duration, process.start_time.elapsed()),
            ..entry.demand
        }));
        select_job(&demands, &running, self.free_cores.len()).map(|index| indices[index])
    }

    fn wait_for_job(&mut self, is_interrupted: &AtomicBool) -> Result<(Entry, JobResult)> {
        loop {
            ensure!(!is_interrupted.load(Ordering::Relaxed), "interrupted");
            for (index, (entry, process)) in self.running.iter_mut().enumerate() {
                if let Some(result) = process.poll_result(&entry.job)? {
                    let (entry, process) = self.running.swap_remove(index);
                    self.free_cores.extend(&process.cores);
                    return Ok((entry, result));
                }
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Queues a job that exited in `reserve_cores`.
    fn requeue_entry(&mut self, mut entry: Entry, core_count: usize) {
        entry.demand.core_count = core_count;
        if core_count == self.size {
            entry.phase = Phase::LateWholePool;
        }
        self.queue.push(entry);
        self.queue.sort_by_key(Entry::get_order);
    }
}

/// Returns how much longer a job is expected to run. One that has exceeded its `estimate` may exceed it by as much again.
fn estimate_remaining_time(estimate: Duration, elapsed: Duration) -> Duration {
    estimate.abs_diff(elapsed)
}
