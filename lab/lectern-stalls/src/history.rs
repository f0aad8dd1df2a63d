//! The samples of each thread, and the stall that they prove.

use std::ops::Range;

use lectern_trace::Micros;

use crate::cores::StolenTime;

/// A process that the monitor has seen.
#[derive(Clone, Debug, Default)]
pub struct Process {
    /// The process ID.
    pub id: u32,
    /// The parent's process ID.
    pub parent_id: u32,
    /// The command line.
    pub arguments: Vec<String>,
    pub(crate) threads: Vec<Thread>,
    /// The CPU time of the threads that are not sampled, whose cores are unknown.
    pub(crate) other_samples: Vec<Sample>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Thread {
    pub name: String,
    pub samples: Vec<Sample>,
}

/// The growth of a thread's counters between two readings. There is none for an interval in which it did not run.
#[derive(Clone, Debug, Default)]
pub(crate) struct Sample {
    pub span: Range<Micros>,
    pub run_time: Micros,
    pub wait_time: Micros,
    pub stolen_time: StolenTime,
    /// The thread's core at each end of `span`.
    pub cores: [u16; 2],
}

/// The time for which the host kept one thread from running.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stall {
    /// The total within the span that was measured.
    pub duration: Micros,
    /// The thread's name.
    pub thread_name: String,
    /// The ID of the thread's process.
    pub process_id: u32,
}

impl Process {
    /// Returns whether this is a `lectern station`.
    pub fn is_station(&self) -> bool {
        (self.arguments.get(1)).is_some_and(|argument| argument == "station")
    }
}

fn select_samples<'a>(samples: &'a [Sample], span: &Range<Micros>) -> &'a [Sample] {
    let samples = &samples[samples.partition_point(|sample| sample.span.end <= span.start)..];
    &samples[..samples.partition_point(|sample| sample.span.start < span.end)]
}

/// Returns the longest stall within `span` of a thread of `processes` for which `is_on_path` holds.
pub(crate) fn find_longest_stall(
    processes: &[&Process],
    span: &Range<Micros>,
    is_on_path: impl Fn(&Process, &str) -> bool,
) -> Stall {
    let mut longest = Stall::default();
    for process in processes {
        for thread in (process.threads.iter()).filter(|thread| is_on_path(process, &thread.name)) {
            let duration = measure_stall(processes, process, thread, span);
            if duration > longest.duration {
                longest = Stall {
                    duration,
                    thread_name: thread.name.clone(),
                    process_id: process.id,
                };
            }
        }
    }
    longest
}

fn measure_stall(
    processes: &[&Process],
    process: &Process,
    thread: &Thread,
    span: &Range<Micros>,
) -> Micros {
    let (mut run_time, mut wait_time, mut stolen_time) = (0, 0, StolenTime::default());
    for sample in select_samples(&thread.samples, span) {
        run_time += sample.run_time;
        wait_time +=
            (sample.wait_time - measure_own_load(processes, process, thread, sample)).max(0);
        stolen_time = stolen_time.combine(sample.stolen_time, |first, second| first + second);
    }
    let samples = select_samples(&thread.samples, span);
    let start = (samples.first()).map_or(span.start, |first| first.span.start.min(span.start));
    let end = (samples.last()).map_or(span.end, |last| last.span.end.max(span.end));
    // A thread can wait in the queue of a stolen core, which must not count twice.
    (wait_time + stolen_time.steal.max(stolen_time.timer_lateness)).min(end - start - run_time)
}

/// Returns the most that the other threads of `processes` can have run on the core of `thread` during the waits of `sample`.
fn measure_own_load(
    processes: &[&Process],
    process: &Process,
    thread: &Thread,
    sample: &Sample,
) -> Micros {
    let span = sample.span.start - sample.wait_time..sample.span.end;
    let other_threads = (processes.iter().flat_map(|process| &process.threads))
        .filter(|&other| !std::ptr::eq(other, thread));
    let own_processes =
        (processes.iter()).filter(|other| other.is_station() || other.id == process.id);
    other_threads
        .flat_map(|other| select_samples(&other.samples, &span))
        .filter(|other| other.cores.iter().any(|core| sample.cores.contains(core)))
        .chain(own_processes.flat_map(|own| select_samples(&own.other_samples, &span)))
        .map(|other| other.run_time)
        .sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a process with one thread, whose one sample is from 1,000 to 1,100.
    fn create_process(name: &str, core: u16, [run_time, wait_time, steal]: [Micros; 3]) -> Process {
        let sample = Sample {
            span: 1000..1100,
            run_time,
            wait_time,
            stolen_time: StolenTime {
                steal,
                timer_lateness: steal / 2,
            },
            cores: [core; 2],
        };
        let thread = Thread {
            name: name.to_owned(),
            samples: vec![sample],
        };
        Process {
            threads: vec![thread],
            ..Process::default()
        }
    }

    fn measure(processes: &[&Process], span: Range<Micros>) -> Micros {
        find_longest_stall(processes, &span, |_, name| name == "protocol").duration
    }

    #[test]
    fn steal_and_waiting_add_up_to_the_time_without_running() {
        for (times, expected) in [
            ([100, 0, 0], 0),
            ([1, 0, 0], 0),
            ([1, 0, 60], 60),
            ([1, 30, 0], 30),
            ([1, 30, 60], 90),
            ([20, 70, 60], 80),
        ] {
            let process = create_process("protocol", 0, times);
            assert_eq!(measure(&[&process], 1000..1100), expected, "{times:?}");
        }
    }

    #[test]
    fn stall_counts_only_at_its_time_and_on_the_path() {
        let process = create_process("protocol", 0, [1, 0, 60]);
        assert_eq!(measure(&[&process], 0..1000), 0);
        assert_eq!(measure(&[&process], 1100..2000), 0);
        assert_eq!(
            measure(&[&create_process("disk", 0, [1, 0, 60])], 0..2000),
            0
        );
    }

    #[test]
    fn stalls_of_two_threads_do_not_add_up() {
        let [first, second] = [0, 1].map(|core| create_process("protocol", core, [1, 0, 40]));
        assert_eq!(measure(&[&first, &second], 0..2000), 40);
    }

    #[test]
    fn waiting_behind_the_path_counts_only_if_that_ran_on_another_core() {
        let mut process = create_process("protocol", 0, [1, 90, 0]);
        for (core, expected) in [(0, 10), (1, 90)] {
            let encoder = create_process("video", core, [80, 0, 0]);
            assert_eq!(measure(&[&process, &encoder], 0..2000), expected);
        }
        process.other_samples = create_process("", 1, [80, 0, 0]).threads.remove(0).samples;
        assert_eq!(measure(&[&process], 0..2000), 10);
    }
}
