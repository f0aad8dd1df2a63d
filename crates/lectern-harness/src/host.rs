//! Scheduling priority, termination signals and resource accounting.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::Result;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::time::ClockId;
use nix::unistd::Pid;
use signal_hook::consts::{SIGINT, SIGTERM};

/// A nice value relative to that of the process's main thread.
#[derive(Clone, Copy, Debug)]
pub enum Priority {
    /// The bus and the observers, whose lateness would distort every measurement.
    Instrument = -20,
    /// A station that encodes or has an RTP output. It must outweigh the 30 receivers on its core.
    Sender = -16,
    /// A station that only receives.
    Receiver = -2,
    /// Work without a deadline.
    Background = 10,
}

impl Priority {
    /// Applies to the calling thread and to the threads and processes that it starts later.
    /// Without permission to raise the priority, the call has no effect.
    pub fn apply_to_thread(self) {
        self.set_nice_value(0);
    }

    /// Applies to every thread of the child process `pid`.
    pub fn apply_to_process(self, pid: u32) {
        // The second pass covers threads that were started during the first.
        for _ in 0..2 {
            let entries = std::fs::read_dir(format!("/proc/{pid}/task"))
                .into_iter()
                .flatten();
            let thread_ids =
                entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
            thread_ids.for_each(|thread_id| self.set_nice_value(thread_id));
        }
    }

    fn set_nice_value(self, thread_id: libc::id_t) {
        // SAFETY: Both calls take only integers.
        unsafe {
            let main_nice = libc::getpriority(libc::PRIO_PROCESS, std::process::id());
            libc::setpriority(libc::PRIO_PROCESS, thread_id, main_nice + self as i32);
        }
    }

    /// Calls `function` on a new thread of this priority, and returns its result.
    pub fn run_function<T: Send>(self, function: impl FnOnce() -> T + Send) -> T {
        std::thread::scope(|scope| {
            let thread = scope.spawn(|| {
                self.apply_to_thread();
                function()
            });
            thread
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }
}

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
