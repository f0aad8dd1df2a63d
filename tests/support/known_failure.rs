//! The recorded way in which a run on real processes fails while its bug is open.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

/// The time over which the hypervisor's share is averaged.
const STEAL_INTERVAL: Duration = Duration::from_secs(5);

/// The checks that have failed together. Any other failed check is a new bug.
pub struct KnownFailure {
    /// The check that fails in every such run.
    pub required_check: &'static str,
    /// The checks that may fail with it.
    pub other_checks: &'static [&'static str],
    /// The checks that may also fail if the hypervisor takes over `min_steal_percent` of the CPU time.
    pub steal_checks: &'static [&'static str],
    pub min_steal_percent: f64,
}

impl KnownFailure {
    /// Returns whether a run with `failed_checks` and a peak of `steal_percent` failed in this way only.
    pub fn includes(&self, failed_checks: &[&str], steal_percent: f64) -> bool {
        failed_checks.contains(&self.required_check)
            && failed_checks.iter().all(|check| {
                *check == self.required_check
                    || self.other_checks.contains(check)
                    || (steal_percent > self.min_steal_percent && self.steal_checks.contains(check))
            })
    }
}

/// Returns the result of `function`, and the highest percentage of CPU time that the hypervisor took meanwhile.
pub fn measure_peak_steal<T>(function: impl FnOnce() -> T) -> (T, f64) {
    std::thread::scope(|scope| {
        let (stop_sender, stop_receiver) = mpsc::channel::<()>();
        let sampler = scope.spawn(move || {
            let (mut previous, mut peak_percent) = (read_cpu_ticks(), 0.0_f64);
            while stop_receiver.recv_timeout(STEAL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let (steal, total) = read_cpu_ticks();
                let percent = 100.0 * (steal - previous.0) / (total - previous.1);
                (previous, peak_percent) = ((steal, total), peak_percent.max(percent));
            }
            peak_percent
        });
        let result = function();
        drop(stop_sender);
        (result, sampler.join().unwrap())
    })
}

/// Returns the stolen and the total ticks of all cores. Steal is the eighth column of `/proc/stat`.
fn read_cpu_ticks() -> (f64, f64) {
    let text = std::fs::read_to_string("/proc/stat").unwrap();
    let columns = text.split_whitespace().skip(1).take(8);
    let ticks = Vec::from_iter(columns.map(|column| column.parse::<f64>().unwrap()));
    (ticks[7], ticks.iter().sum())
}
