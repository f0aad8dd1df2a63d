//! Termination signals and resource accounting.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::Result;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::time::ClockId;
use nix::unistd::Pid;
use signal_hook::consts::{SIGINT, SIGTERM};

/// Defers the first SIGINT or SIGTERM while it exists. A second signal ends the process at once.
pub struct Interrupt(Arc<AtomicBool>);

impl Interrupt {
    /// Starts to defer the signals. The first call installs the handlers.
    pub fn register() -> Result<Self> {
        static FLAG: LazyLock<std::io::Result<Arc<AtomicBool>>> = LazyLock::new(|| {
            let flag = Arc::new(AtomicBool::new(true));
            for signal in [SIGINT, SIGTERM] {
                signal_hook::flag::register_conditional_default(signal, flag.clone())?;
                signal_hook::flag::register(signal, flag.clone())?;
            }
            Ok(flag)
        });
        let flag = FLAG.as_ref()?.clone();
        flag.store(false, Ordering::Relaxed);
        Ok(Self(flag))
    }

    /// Returns whether a signal has arrived.
    pub fn is_requested(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

impl Drop for Interrupt {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Raises the soft limit of open files, often 1,024, to the hard limit.
pub fn raise_open_file_limit() -> Result<()> {
    let (_, hard_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    Ok(setrlimit(Resource::RLIMIT_NOFILE, hard_limit, hard_limit)?)
}

/// Returns the CPU time of all threads of a process.
pub fn read_cpu_time(pid: u32) -> Option<Duration> {
    let clock = ClockId::pid_cpu_clock_id(Pid::from_raw(pid as i32)).ok()?;
    clock.now().ok().map(Duration::from)
}

/// Returns the CPU time of those running threads of a process that are named `thread_name`.
pub fn read_thread_cpu_time(pid: u32, thread_name: &str) -> Duration {
    let entries = std::fs::read_dir(format!("/proc/{pid}/task"))
        .into_iter()
        .flatten()
        .flatten();
    let read_time = |entry: std::fs::DirEntry| {
        let read_file = |name| std::fs::read_to_string(entry.path().join(name)).ok();
        read_file("comm").filter(|name| name.trim_end() == thread_name)?;
        let nanoseconds = read_file("schedstat")?.split(' ').next()?.parse().ok()?;
        Some(Duration::from_nanos(nanoseconds))
    };
    entries.filter_map(read_time).sum()
}

/// Returns the value of a line such as `VmRSS: 100 kB` in the text of a file in `/proc`.
pub fn parse_kib_field(text: &str, name: &str) -> Option<u64> {
    let value = text
        .lines()
        .find_map(|line| line.strip_prefix(name)?.strip_prefix(':'))?;
    value.split_whitespace().next()?.parse().ok()
}

/// Measures the CPU time that a hypervisor withholds from this machine.
#[derive(Default)]
pub struct StealMeter {
    /// The stolen and the total ticks of all cores at the previous sample.
    previous_ticks: Option<(u64, u64)>,
    /// The largest stolen share between two samples.
    pub max_percent: u64,
}

impl StealMeter {
    pub fn take_sample(&mut self) {
        let text = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        let ticks: Vec<u64> = text
            .split_whitespace()
            .skip(1)
            .take(8)
            .flat_map(str::parse)
            .collect();
        let (stolen, total) = (ticks.last().copied().unwrap_or(0), ticks.iter().sum());
        if let Some((previous_stolen, previous_total)) =
            self.previous_ticks.replace((stolen, total))
        {
            let percent = 100 * stolen.saturating_sub(previous_stolen)
                / total.saturating_sub(previous_total).max(1);
            self.max_percent = self.max_percent.max(percent);
        }
    }
}
