//! Finds the descendants of a process and their threads, and reads their counters.

use std::collections::BTreeMap;

use lectern_trace::{Micros, SECOND, read_observer_clock};

use crate::cores::{StolenTime, THREAD_NAME};
use crate::history::{Process, Sample, Thread};
use crate::procfs::{self, ThreadTimes};

/// A process's command line and a thread's name are read again for this long, since both are inherited at first.
const NAMING_TIME: Micros = SECOND;
/// The prefixes of the threads of a station that carry or encode media. Sampling all of 1,000 stations would take too long.
const STATION_THREAD_PREFIXES: [&str; 10] = [
    "protocol",
    "audio",
    "video",
    "screen",
    "console-",
    "class-",
    "ingest-",
    "rtp-",
    "transcoder",
    "psnr-meter",
];
/// The monitor's own threads, and the thread that `lectern run` has for each station.
const IGNORED_THREAD_PREFIXES: [&str; 2] = [THREAD_NAME, "worker-"];

type StolenTimes = BTreeMap<usize, StolenTime>;

struct ThreadCursor {
    directory: String,
    discovery_time: Micros,
    /// The index in [`Process::threads`], if the thread is sampled.
    index: Option<usize>,
    times: ThreadTimes,
    core: Option<usize>,
    /// The stolen time of its core in the previous interval, if the thread did not run in that.
    pending_stolen_time: StolenTime,
}

struct ProcessCursor {
    /// The index in [`Sampler::processes`].
    index: usize,
    discovery_time: Micros,
    sample_time: Micros,
    cpu_time: Micros,
    threads: BTreeMap<u32, ThreadCursor>,
}

pub struct Sampler {
    /// Every process that was seen, also after its exit.
    pub processes: Vec<Process>,
    root_id: u32,
    /// The parent of every running process of the host.
    parent_ids: BTreeMap<u32, u32>,
    cursors: BTreeMap<u32, ProcessCursor>,
    discovery_time: Micros,
}

impl Sampler {
    pub fn new(root_id: u32) -> Self {
        Self {
            processes: Vec::new(),
            root_id,
            parent_ids: BTreeMap::new(),
            cursors: BTreeMap::new(),
            discovery_time: read_observer_clock(),
        }
    }

    pub fn discover_threads(&mut self) {
        let time = read_observer_clock();
        let ids = procfs::list_ids("/proc").into_iter();
        self.parent_ids = BTreeMap::from_iter(ids.filter_map(|id| {
            let known_id = self.parent_ids.get(&id).copied();
            Some((id, known_id.or_else(|| procfs::read_parent_id(id))?))
        }));
        let parent_ids = &self.parent_ids;
        self.cursors.retain(|id, _| parent_ids.contains_key(id));
        for (&id, &parent_id) in parent_ids {
            let ancestors = std::iter::successors(Some(id), |id| parent_ids.get(id).copied());
            if !(ancestors.take(parent_ids.len())).any(|id| id == self.root_id) {
                continue;
            }
            let cursor = self.cursors.entry(id).or_insert_with(|| {
                self.processes.push(Process {
                    id,
                    parent_id,
                    ..Process::default()
                });
                ProcessCursor {
                    index: self.processes.len() - 1,
                    discovery_time: time,
                    sample_time: self.discovery_time,
                    cpu_time: 0,
                    threads: BTreeMap::new(),
                }
            });
            cursor.discover_threads(&mut self.processes[cursor.index], time);
        }
        self.discovery_time = time;
    }

    /// `stolen_times` are those of the cores since the previous call.
    pub fn take_samples(&mut self, stolen_times: &StolenTimes) {
        for cursor in self.cursors.values_mut() {
            cursor.take_samples(&mut self.processes[cursor.index], stolen_times);
        }
    }
}

impl ProcessCursor {
    fn discover_threads(&mut self, process: &mut Process, time: Micros) {
        if time < self.discovery_time + NAMING_TIME
            && let Some(arguments) = procfs::read_arguments(process.id)
        {
            process.arguments = arguments;
        }
        let directory = format!("/proc/{}/task", process.id);
        let ids = procfs::list_ids(&directory);
        self.threads.retain(|id, _| ids.contains(id));
        for id in ids {
            let cursor = self.threads.entry(id).or_insert_with(|| ThreadCursor {
                directory: format!("{directory}/{id}"),
                discovery_time: time,
                index: None,
                times: ThreadTimes::default(),
                core: None,
                pending_stolen_time: StolenTime::default(),
            });
            if time < cursor.discovery_time + NAMING_TIME {
                cursor.read_name(process);
            }
        }
    }

    fn take_samples(&mut self, process: &mut Process, stolen_times: &StolenTimes) {
        let Some(cpu_time) = procfs::read_process_time(process.id) else {
            return;
        };
        let span = self.sample_time..read_observer_clock();
        let mut other_time = cpu_time - self.cpu_time;
        (self.sample_time, self.cpu_time) = (span.end, cpu_time);
        for cursor in self.threads.values_mut() {
            if let Some(index) = cursor.index
                && let Some(mut sample) = cursor.take_sample(stolen_times)
            {
                other_time -= sample.run_time;
                sample.span = span.clone();
                process.threads[index].samples.push(sample);
            }
        }
        // The threads were read after the process, so they can be ahead of it.
        self.cpu_time -= other_time.min(0);
        if other_time > 0 {
            process.other_samples.push(Sample {
                span,
                run_time: other_time,
                ..Sample::default()
            });
        }
    }
}

impl ThreadCursor {
    fn read_name(&mut self, process: &mut Process) {
        let Some(name) = procfs::read_thread_name(&self.directory) else {
            return;
        };
        let has_prefix = |prefix: &&str| name.starts_with(prefix);
        let is_sampled = if process.is_station() {
            STATION_THREAD_PREFIXES.iter().any(has_prefix)
        } else {
            !IGNORED_THREAD_PREFIXES.iter().any(has_prefix)
        };
        self.index = is_sampled.then(|| {
            let index = self.index.unwrap_or_else(|| {
                process.threads.push(Thread::default());
                process.threads.len() - 1
            });
            process.threads[index].name = name;
            index
        });
    }

    fn take_sample(&mut self, stolen_times: &StolenTimes) -> Option<Sample> {
        let times = procfs::read_thread_times(&self.directory)?;
        let core = if times == self.times {
            self.core?
        } else {
            procfs::read_thread_core(&self.directory)?
        };
        self.apply_reading(times, core, stolen_times)
    }

    /// A thread that sleeps on a stolen core loses nothing, so stolen time counts only if the thread runs as it ends.
    fn apply_reading(
        &mut self,
        times: ThreadTimes,
        core: usize,
        stolen_times: &StolenTimes,
    ) -> Option<Sample> {
        let cores = [self.core.replace(core).unwrap_or(core), core];
        let [first, second] =
            cores.map(|core| stolen_times.get(&core).copied().unwrap_or_default());
        let stolen_time = first.combine(second, Micros::max);
        let previous_times = std::mem::replace(&mut self.times, times);
        if times == previous_times {
            self.pending_stolen_time = stolen_time;
            return None;
        }
        let pending_stolen_time = std::mem::take(&mut self.pending_stolen_time);
        Some(Sample {
            span: 0..0,
            run_time: times.run_time - previous_times.run_time,
            wait_time: times.wait_time - previous_times.wait_time,
            stolen_time: stolen_time.combine(pending_stolen_time, |first, second| first + second),
            cores: cores.map(|core| core as u16),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steal_counts_for_a_thread_that_runs_on_that_core_as_it_ends() {
        let mut cursor = ThreadCursor {
            directory: String::new(),
            discovery_time: 0,
            index: None,
            times: ThreadTimes::default(),
            core: None,
            pending_stolen_time: StolenTime::default(),
        };
        // Each row has the thread's total run time and core, a stolen core and its steal, and the steal that counts.
        for (run_time, core, stolen_core, steal, expected) in [
            (1, 0, 1, 50, Some(0)),
            (2, 0, 0, 50, Some(50)),
            (3, 1, 0, 40, Some(40)),
            (3, 1, 1, 30, None),
            (3, 1, 1, 20, None),
            (4, 1, 1, 10, Some(30)),
            (5, 1, 0, 10, Some(0)),
        ] {
            let times = ThreadTimes {
                run_time,
                wait_time: 0,
            };
            let stolen_time = StolenTime {
                steal,
                timer_lateness: 0,
            };
            let sample = cursor.apply_reading(times, core, &[(stolen_core, stolen_time)].into());
            assert_eq!(sample.map(|sample| sample.stolen_time.steal), expected);
        }
    }
}
