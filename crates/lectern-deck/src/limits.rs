//! The limits that the worker process puts on itself before it reads a deck.

use std::io;
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, ExitStatus};
use std::time::Duration;

use nix::sys::resource::{Resource, getrlimit, setrlimit};

use crate::DeckError;
use crate::quotas::{MAX_CPU_TIME, MAX_MEMORY_BYTES, MAX_WALL_TIME};

/// Holds the largest picture, and ends a child that logs without end.
const MAX_CHILD_OUTPUT_BYTES: u64 = 64 << 20;

/// Limits the CPU time and the output of `child`, which inherits any limit on memory.
pub(crate) fn limit_child(child: &Child) {
    for (resource, limit) in [
        (libc::RLIMIT_CPU, MAX_CPU_TIME.as_secs()),
        (libc::RLIMIT_FSIZE, MAX_CHILD_OUTPUT_BYTES),
    ] {
        // Only a soft limit below the hard one causes a signal that names the resource.
        let limits = libc::rlimit {
            rlim_cur: limit,
            rlim_max: limit + 1,
        };
        // SAFETY: `limits` is a valid `rlimit`, and the old value may be null. The call fails only
        // if a lower limit is already in force.
        unsafe { libc::prlimit(child.id() as _, resource, &limits, std::ptr::null_mut()) };
    }
}

/// Limits this process's memory and lowers its priority. Call it before starting a thread.
pub(crate) fn limit_process(nice_increment: u8) -> io::Result<()> {
    let (_, hard_limit) = getrlimit(Resource::RLIMIT_DATA)?;
    let max_bytes = MAX_MEMORY_BYTES.min(hard_limit);
    setrlimit(Resource::RLIMIT_DATA, max_bytes, max_bytes)?;
    setrlimit(Resource::RLIMIT_CORE, 0, 0)?;
    // SAFETY: The parameters are a valid `sched_param`, and process ID 0 selects this thread.
    unsafe {
        // A batch thread never preempts another, and loses any inherited real-time priority.
        libc::sched_setscheduler(
            0,
            libc::SCHED_BATCH,
            &libc::sched_param { sched_priority: 0 },
        );
        libc::nice(nice_increment.into());
    }
    // If the host runs out of memory, the kernel ends this process and not the station.
    _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    Ok(())
}

/// If this value outlives a time limit, the timer's signal ends the process.
pub(crate) struct TimeLimits;

impl TimeLimits {
    pub fn start() -> Self {
        set_timer(libc::ITIMER_PROF, MAX_CPU_TIME);
        set_timer(libc::ITIMER_REAL, MAX_WALL_TIME);
        Self
    }
}

impl Drop for TimeLimits {
    fn drop(&mut self) {
        set_timer(libc::ITIMER_PROF, Duration::ZERO);
        set_timer(libc::ITIMER_REAL, Duration::ZERO);
    }
}

fn set_timer(timer: libc::c_int, timeout: Duration) {
    let convert_duration = |duration: Duration| libc::timeval {
        tv_sec: duration.as_secs() as _,
        tv_usec: 0,
    };
    let value = libc::itimerval {
        it_interval: convert_duration(Duration::ZERO),
        it_value: convert_duration(timeout),
    };
    // SAFETY: `value` is a valid `itimerval`, and the old value may be null.
    let result = unsafe {
        libc::syscall(
            libc::SYS_setitimer,
            timer,
            &value,
            std::ptr::null_mut::<libc::itimerval>(),
        )
    };
    assert_eq!(result, 0, "setitimer failed for timer {timer}");
}

/// Returns the error for a worker that ended with `status` during a request.
pub(crate) fn explain_exit(status: ExitStatus) -> DeckError {
    match status.signal() {
        Some(libc::SIGPROF | libc::SIGXCPU) => DeckError::CpuTimeLimit,
        Some(libc::SIGALRM) => DeckError::Timeout,
        // Rust and poppler abort when an allocation fails or the stack overflows.
        Some(libc::SIGABRT) => DeckError::MemoryLimit,
        Some(libc::SIGKILL | libc::SIGTERM) => DeckError::Interrupted(status.to_string()),
        _ => DeckError::Other(format!(
            "it is damaged: the renderer failed on it ({status})"
        )),
    }
}
