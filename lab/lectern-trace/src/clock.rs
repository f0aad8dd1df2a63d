//! The observer clock.

/// An instant or a duration on the observer clock, in microseconds.
///
/// The observer clock is the host's `CLOCK_BOOTTIME`, or virtual time in the simulator.
pub type Micros = i64;

/// One millisecond.
pub const MILLISECOND: Micros = 1000;
/// One second.
pub const SECOND: Micros = 1_000_000;

/// Returns the host's `CLOCK_BOOTTIME`, which all of its processes share.
pub fn read_observer_clock() -> Micros {
    let mut time = libc::timespec {
        tv_sec: 0,
        tv_nsec: 0,
    };
    // SAFETY: `time` is a valid, writable `timespec`, and `CLOCK_BOOTTIME` always exists.
    unsafe { libc::clock_gettime(libc::CLOCK_BOOTTIME, &mut time) };
    time.tv_sec as Micros * SECOND + time.tv_nsec as Micros / 1000
}
