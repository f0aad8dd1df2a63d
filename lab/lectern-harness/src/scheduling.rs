//! The priorities and cores of a run's threads and processes.

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

use crate::HostRequirement;

/// The estimated load above which the cores are partitioned. Below it, receivers do not starve,
/// and a slide is encoded sooner on all cores.
const MIN_BUSY_FRACTION: f64 = 0.75;
/// Reserved cores per busy core. On a slow host receivers wake less often, but encoders skip frames.
const RESERVED_CORE_MARGIN: f64 = 1.25;
/// The largest share of requesters with which the cores are partitioned.
const MAX_REQUESTER_FRACTION: f64 = 0.25;

/// A nice value relative to that of the process's main thread.
#[derive(Clone, Copy, Debug)]
pub enum Priority {
    /// The bus and the observers, whose lateness would distort every measurement.
    Instrument = -20,
    /// A station that encodes or has an RTP output. It must outweigh the receivers on its core.
    Sender = -16,
    /// A station that only receives.
    Receiver = -2,
    /// Work without a deadline.
    Background = 10,
}

/// Disjoint cores for the receivers and for the threads that outweigh them.
///
/// On a shared core, one busy thread of such weight can starve a receiver for over 200 ms, although
/// other cores are idle at times. See `journal/process-runner.md`.
#[derive(Clone, Copy, Debug)]
struct CorePartition {
    reserved_cores: CpuSet,
    receiver_cores: CpuSet,
}

/// Applies a [`Priority`]. The default only sets nice values.
///
/// A setting for which the process has no permission has no effect.
#[derive(Clone, Copy, Debug, Default)]
pub struct Scheduling {
    partition: Option<CorePartition>,
}

impl Scheduling {
    /// Partitions this process's cores if the receivers of `requirement` keep most of them busy.
    pub(crate) fn new(requirement: HostRequirement) -> nix::Result<Self> {
        let allowed_cores = sched_getaffinity(Pid::this())?;
        let cores = list_cores(allowed_cores);
        let Some(reserved_count) = count_reserved_cores(requirement, cores.len()) else {
            return Ok(Self::default());
        };
        let (mut reserved_cores, mut receiver_cores) = (CpuSet::new(), allowed_cores);
        for &core in &cores[..reserved_count] {
            reserved_cores.set(core)?;
            receiver_cores.unset(core)?;
        }
        let partition = Some(CorePartition {
            reserved_cores,
            receiver_cores,
        });
        Ok(Self { partition })
    }

    /// Applies to the calling thread and to the threads and processes that it starts later.
    pub fn apply_to_thread(self, priority: Priority) {
        self.apply_to_task(priority, 0);
    }

    /// Applies to every thread of the child process `pid`.
    pub fn apply_to_process(self, priority: Priority, pid: u32) {
        // The second pass covers threads that were started during the first.
        for _ in 0..2 {
            let entries = std::fs::read_dir(format!("/proc/{pid}/task"))
                .into_iter()
                .flatten();
            let thread_ids =
                entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
            thread_ids.for_each(|thread_id| self.apply_to_task(priority, thread_id));
        }
    }

    /// Calls `function` on a new thread of `priority`, and returns its result.
    pub fn run_function<T: Send>(
        self,
        priority: Priority,
        function: impl FnOnce() -> T + Send,
    ) -> T {
        std::thread::scope(|scope| {
            let thread = scope.spawn(|| {
                self.apply_to_thread(priority);
                function()
            });
            thread
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }

    fn apply_to_task(self, priority: Priority, thread_id: libc::pid_t) {
        // SAFETY: Both calls take only integers.
        unsafe {
            let nice = libc::getpriority(libc::PRIO_PROCESS, std::process::id()) + priority as i32;
            libc::setpriority(libc::PRIO_PROCESS, thread_id as libc::id_t, nice);
        }
        let Some(partition) = self.partition else {
            return;
        };
        let cores = match priority {
            Priority::Instrument => {
                // The reserved cores are rarely idle, so the bus must preempt the encoders.
                let parameters = libc::sched_param { sched_priority: 1 };
                // SAFETY: `parameters` is a valid `sched_param`.
                unsafe { libc::sched_setscheduler(thread_id, libc::SCHED_RR, &parameters) };
                partition.reserved_cores
            }
            Priority::Sender => partition.reserved_cores,
            Priority::Receiver => partition.receiver_cores,
            Priority::Background => return,
        };
        _ = sched_setaffinity(Pid::from_raw(thread_id), &cores);
    }
}

pub(crate) fn list_cores(cores: CpuSet) -> Vec<usize> {
    (0..CpuSet::count())
        .filter(|&core| cores.is_set(core) == Ok(true))
        .collect()
}

fn is_host_busy(requirement: HostRequirement, core_count: usize) -> bool {
    requirement.core_count > MIN_BUSY_FRACTION * core_count as f64
}

/// Returns `None` if the host has idle cores to spare, or if the receivers are not its main load.
fn count_reserved_cores(requirement: HostRequirement, core_count: usize) -> Option<usize> {
    // A requester wakes for every datagram, so a crowd of them needs all cores.
    if requirement.requester_fraction > MAX_REQUESTER_FRACTION {
        return None;
    }
    let reserved_count = (RESERVED_CORE_MARGIN * requirement.priority_core_count).ceil() as usize;
    (is_host_busy(requirement, core_count) && 5 * reserved_count <= 2 * core_count)
        .then_some(reserved_count)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cores_are_reserved_only_on_a_host_that_receivers_keep_busy() {
        let count_cores = |core_count, priority_core_count, host_core_count| {
            let requirement = HostRequirement {
                core_count,
                priority_core_count,
                requester_fraction: 0.01,
                memory_mib: 0,
            };
            count_reserved_cores(requirement, host_core_count)
        };
        assert_eq!(count_cores(25.7, 8.6, 32), Some(11));
        assert_eq!(count_cores(22.7, 5.6, 32), None);
        assert_eq!(count_cores(22.7, 5.6, 28), Some(7));
        assert_eq!(count_cores(25.7, 8.6, 64), None);
        assert_eq!(count_cores(5.7, 3.1, 8), None);
        assert_eq!(count_cores(1.5, 0.3, 2), None);
        let rush = HostRequirement {
            core_count: 22.7,
            priority_core_count: 5.6,
            requester_fraction: 1.0,
            memory_mib: 0,
        };
        assert_eq!(count_reserved_cores(rush, 28), None);
    }
}
