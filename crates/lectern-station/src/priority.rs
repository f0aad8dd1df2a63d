//! The scheduling policy of a station's threads.

use std::io;

/// Keeps ordinary threads from preempting the calling one while it sends audio near its deadline.
pub(crate) fn request_real_time_priority() {
    // `SCHED_RESET_ON_FORK` would also reset the nice value of the threads that this one starts.
    set_thread_policy(libc::SCHED_FIFO, 1);
}

/// Returns the calling thread to the normal policy if it inherited real-time priority.
pub(crate) fn drop_real_time_priority() {
    // SAFETY: The call has no preconditions.
    if unsafe { libc::sched_getscheduler(0) } == libc::SCHED_FIFO {
        set_thread_policy(libc::SCHED_OTHER, 0);
    }
}

fn set_thread_policy(policy: libc::c_int, sched_priority: libc::c_int) {
    let parameters = libc::sched_param { sched_priority };
    // SAFETY: `parameters` is a valid `sched_param`, and process ID 0 selects the calling thread.
    if unsafe { libc::sched_setscheduler(0, policy, &parameters) } != 0 {
        let error = io::Error::last_os_error();
        tracing::debug!("cannot set scheduling policy {policy}: {error}");
    }
}

/// Gives the calling thread the normal policy, and adds `nice_increment` to its nice value.
pub(crate) fn lower_priority(nice_increment: libc::c_int) {
    drop_real_time_priority();
    // SAFETY: The call has no preconditions, and a positive increment needs no privilege.
    unsafe { libc::nice(nice_increment) };
}
