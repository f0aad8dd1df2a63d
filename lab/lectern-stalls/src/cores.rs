//! Measures the time that the hypervisor takes from each core.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::thread;
use std::time::Duration;

use lectern_test_runner::list_allowed_cores;
use lectern_trace::{MILLISECOND, Micros, read_observer_clock};
use nix::sched::{CpuSet, sched_setaffinity};
use nix::unistd::Pid;

use crate::procfs;

/// The name of the monitor's threads.
pub const THREAD_NAME: &str = "stall-monitor";
const TIMER_INTERVAL: Micros = 5 * MILLISECOND;
/// A timer's interrupt can be this late on a core that is not stolen.
const MAX_TIMER_LATENCY: Micros = 2 * MILLISECOND;

/// Two measures of the same time, of which the larger counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StolenTime {
    /// What the hypervisor reports, in units of 10 ms.
    pub steal: Micros,
    /// The lateness of timer interrupts. It also covers a paused machine and the hypervisor's page faults.
    pub timer_lateness: Micros,
}

impl StolenTime {
    pub fn combine(self, other: Self, operation: impl Fn(Micros, Micros) -> Micros) -> Self {
        Self {
            steal: operation(self.steal, other.steal),
            timer_lateness: operation(self.timer_lateness, other.timer_lateness),
        }
    }
}

/// Measures the cores of this process's affinity mask.
pub struct CoreMeter {
    timer_latenesses: BTreeMap<usize, Arc<AtomicI64>>,
    steal_totals: BTreeMap<usize, Micros>,
}

impl CoreMeter {
    pub fn start() -> Self {
        let timer_latenesses = list_allowed_cores().into_iter().map(|core| {
            let lateness = Arc::<AtomicI64>::default();
            let thread_lateness = lateness.clone();
            let builder = thread::Builder::new().name(THREAD_NAME.into());
            (builder.spawn(move || measure_timers(core, &thread_lateness))).unwrap();
            (core, lateness)
        });
        Self {
            timer_latenesses: timer_latenesses.collect(),
            steal_totals: BTreeMap::from_iter(procfs::read_steal_times()),
        }
    }

    /// Returns the stolen time of each core since the previous call.
    pub fn take_stolen_times(&mut self) -> BTreeMap<usize, StolenTime> {
        let totals = procfs::read_steal_times().into_iter();
        BTreeMap::from_iter(totals.filter_map(|(core, total)| {
            let stolen_time = StolenTime {
                steal: total - self.steal_totals.insert(core, total)?,
                timer_lateness: self.timer_latenesses.get(&core)?.swap(0, Ordering::Relaxed),
            };
            Some((core, stolen_time))
        }))
    }
}

/// Sleeps on `core`, and adds to `total_lateness` what the run queue does not explain of each late wake-up.
fn measure_timers(core: usize, total_lateness: &AtomicI64) {
    let mut mask = CpuSet::new();
    mask.set(core).unwrap();
    sched_setaffinity(Pid::from_raw(0), &mask).unwrap();
    let read_wait_time = || (procfs::read_thread_times("/proc/thread-self")).map(|t| t.wait_time);
    // The two readings of the wait time enclose those of the clock, so no wait is taken for lateness.
    while let Some(previous_wait_time) = read_wait_time() {
        let due_time = read_observer_clock() + TIMER_INTERVAL;
        thread::sleep(Duration::from_micros(TIMER_INTERVAL as u64));
        let time = read_observer_clock();
        let Some(wait_time) = read_wait_time() else {
            return;
        };
        let lateness = time - due_time - (wait_time - previous_wait_time);
        if lateness > MAX_TIMER_LATENCY {
            total_lateness.fetch_add(lateness, Ordering::Relaxed);
        }
    }
}
