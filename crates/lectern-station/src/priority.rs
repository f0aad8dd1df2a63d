//! The scheduling policy of a station's threads.

use std::io;
use std::time::Duration;

/// A little more than one step of the driver takes.
const PROTOCOL_TIME_SLICE: Duration = Duration::from_micros(300);
/// Selects the kernel's own time slice.
const DEFAULT_TIME_SLICE: Duration = Duration::ZERO;

/// Makes the calling thread run soon after it wakes on a busy core, since Linux 6.12 runs threads
/// with shorter time slices first. It needs no privilege.
pub(crate) fn request_short_time_slice() {
    set_thread_policy(libc::SCHED_OTHER, PROTOCOL_TIME_SLICE);
}

/// Keeps ordinary threads from preempting the calling one while it sends audio near its deadline.
pub(crate) fn request_real_time_priority() {
    // `SCHED_RESET_ON_FORK` would also reset the nice value of the threads that this one starts.
    set_thread_policy(libc::SCHED_FIFO, DEFAULT_TIME_SLICE);
}

/// Undoes what the calling thread has inherited from the protocol thread.
pub(crate) fn reset_thread_policy() {
    set_thread_policy(libc::SCHED_OTHER, DEFAULT_TIME_SLICE);
}

fn set_thread_policy(policy: libc::c_int, time_slice: Duration) {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: policy as u32,
        sched_flags: 0,
        // SAFETY: The call takes only integers, and process ID 0 selects the calling thread.
        sched_nice: unsafe { libc::getpriority(libc::PRIO_PROCESS, 0) },
        sched_priority: (policy == libc::SCHED_FIFO).into(),
        sched_runtime: time_slice.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: `attributes` is a valid `sched_attr` that states its size.
    if unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) } != 0 {
        let error = io::Error::last_os_error();
        tracing::debug!("cannot set scheduling policy {policy}: {error}");
    }
}

/// Gives the calling thread the normal policy, and adds `nice_increment` to its nice value.
pub(crate) fn lower_priority(nice_increment: libc::c_int) {
    reset_thread_policy();
    // SAFETY: The call has no preconditions, and a positive increment needs no privilege.
    unsafe { libc::nice(nice_increment) };
}
