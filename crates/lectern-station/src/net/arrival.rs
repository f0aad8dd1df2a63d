//! Converts the kernel's receive timestamps, which are on the wall clock, to host time.

use crate::clock::{MILLISECOND, Micros, read_host_clock, read_wall_clock};

/// Time that a datagram may take from the kernel's timestamp to the socket's queue.
pub(super) const QUEUEING_TOLERANCE: Micros = 5 * MILLISECOND;
/// Timestamps that are further out of order than this show a step of the wall clock.
const ORDER_TOLERANCE: Micros = 20 * MILLISECOND;
/// The smallest change in the wall clock's offset that counts as a step.
const MIN_STEP: Micros = MILLISECOND;
/// An arrival time with a greater uncertainty is unknown. A busy socket is read every 20 ms.
const MAX_UNCERTAINTY: Micros = 100 * MILLISECOND;
/// Bounds the datagrams that are held back. It is twice what the default receive buffer can hold.
const MAX_HELD_BYTES: usize = 8 << 20;
const MAX_READING_ATTEMPT_COUNT: usize = 8;

/// What the kernel attaches to a datagram when it queues it.
#[derive(Clone, Copy, Default)]
pub(super) struct KernelMetadata {
    pub wall_time: i64,
    pub drop_count: u32,
}

/// The arrival of one datagram, in host time.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Arrival {
    pub read_time: Micros,
    /// Exact, unless there is an `earliest_time`.
    pub time: Micros,
    /// The start of the period in which the datagram arrived, if the wall clock stepped in it.
    pub earliest_time: Option<Micros>,
    /// The datagrams that the socket had dropped before this one. The count wraps.
    pub socket_drop_count: u32,
}

impl Arrival {
    /// Returns whether the datagram may be of any age, as after a step during a pause.
    pub fn is_time_unknown(&self) -> bool {
        self.earliest_time
            .is_some_and(|time| self.read_time - time > MAX_UNCERTAINTY)
    }
}

#[derive(Clone, Copy)]
pub(super) struct ClockReading {
    pub host_time: Micros,
    /// Wall clock minus host time.
    wall_offset: i64,
}

impl ClockReading {
    /// Reads both clocks, and again after a preemption, which would look like a step.
    pub fn read() -> Self {
        let mut attempt_count = 0;
        loop {
            let start_time = read_host_clock();
            let wall_time = read_wall_clock();
            let host_time = read_host_clock();
            attempt_count += 1;
            if host_time - start_time < MIN_STEP / 2 || attempt_count == MAX_READING_ATTEMPT_COUNT {
                return Self {
                    host_time,
                    wall_offset: wall_time - host_time,
                };
            }
        }
    }
}

/// The datagrams that were queued since a socket was last empty.
pub(super) struct Backlog {
    start: ClockReading,
    /// The host time that the previous timestamp has if there was no step.
    previous_time: Micros,
    has_step: bool,
    /// Datagrams after a pause. A later timestamp can still show that theirs are wrong.
    held_datagrams: Vec<(Arrival, Vec<u8>)>,
    held_bytes: usize,
}

impl Backlog {
    pub fn starting_at(start: ClockReading) -> Self {
        Self {
            start,
            previous_time: start.host_time,
            has_step: false,
            held_datagrams: Vec::new(),
            held_bytes: 0,
        }
    }

    /// Passes the next datagram to `handle_datagram`, or holds it back if it follows a pause.
    pub fn push_datagram(
        &mut self,
        metadata: KernelMetadata,
        now: ClockReading,
        datagram: &mut [u8],
        handle_datagram: &mut impl FnMut(Arrival, &mut [u8]),
    ) {
        let arrival = self.convert_next(metadata, now);
        if now.host_time - self.start.host_time <= MAX_UNCERTAINTY {
            return handle_datagram(arrival, datagram);
        }
        self.held_bytes += datagram.len();
        self.held_datagrams.push((arrival, datagram.to_vec()));
        if self.held_bytes > MAX_HELD_BYTES {
            self.flush_datagrams(handle_datagram);
        }
    }

    /// Passes on the datagrams that were held back.
    pub fn flush_datagrams(&mut self, handle_datagram: &mut impl FnMut(Arrival, &mut [u8])) {
        self.held_bytes = 0;
        for (mut arrival, mut datagram) in std::mem::take(&mut self.held_datagrams) {
            arrival.earliest_time = self.get_earliest_time();
            handle_datagram(arrival, &mut datagram);
        }
    }

    fn get_earliest_time(&self) -> Option<Micros> {
        self.has_step.then_some(self.start.host_time)
    }

    fn convert_next(&mut self, metadata: KernelMetadata, now: ClockReading) -> Arrival {
        let wall_time = metadata.wall_time;
        let time = wall_time - self.start.wall_offset;
        // Steps that cancel out leave the offset unchanged, but one of them goes backwards.
        let ordered_times = self.previous_time - ORDER_TOLERANCE..=now.host_time + ORDER_TOLERANCE;
        self.has_step |= (now.wall_offset - self.start.wall_offset).abs() >= MIN_STEP
            || !ordered_times.contains(&time);
        self.previous_time = time;
        Arrival {
            read_time: now.host_time,
            time: convert_timestamp(wall_time, self.start, now),
            earliest_time: self.get_earliest_time(),
            socket_drop_count: metadata.drop_count,
        }
    }
}

/// Converts the wall-clock timestamp of a datagram that arrived between two readings to host time.
///
/// If the wall clock stepped in between, either offset may apply. The later plausible result is
/// chosen: an arrival that looks late is mere jitter, but an early one would corrupt clock tracking.
fn convert_timestamp(wall_time: i64, before: ClockReading, after: ClockReading) -> Micros {
    let plausible_times = before.host_time - QUEUEING_TOLERANCE..=after.host_time;
    let candidates = [before, after].map(|reading| wall_time - reading.wall_offset);
    let latest_time = candidates
        .into_iter()
        .filter(|time| plausible_times.contains(time))
        .max();
    latest_time.unwrap_or(after.host_time)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::SECOND;

    /// Returns the true time and the arrival of a datagram every 10 ms of a pause, with
    /// `steps_ms` as pairs of a time and a size.
    fn read_after_pause(pause_ms: i64, steps_ms: &[(i64, i64)]) -> Vec<(Micros, Arrival)> {
        let read_clocks = |time_ms| {
            let past_steps = steps_ms.iter().filter(|step| step.0 <= time_ms);
            ClockReading {
                host_time: time_ms * MILLISECOND,
                wall_offset: past_steps.map(|step| step.1 * MILLISECOND).sum(),
            }
        };
        let mut backlog = Backlog::starting_at(read_clocks(0));
        let mut arrivals = Vec::new();
        let mut collect_arrival = |arrival, _: &mut [u8]| arrivals.push(arrival);
        let readings = (5..pause_ms).step_by(10).map(read_clocks);
        for clocks in readings.clone() {
            let metadata = KernelMetadata {
                wall_time: clocks.host_time + clocks.wall_offset,
                drop_count: 0,
            };
            backlog.push_datagram(
                metadata,
                read_clocks(pause_ms),
                &mut [],
                &mut collect_arrival,
            );
        }
        backlog.flush_datagrams(&mut collect_arrival);
        assert_eq!(arrivals.len(), readings.clone().count());
        readings
            .map(|clocks| clocks.host_time)
            .zip(arrivals)
            .collect()
    }

    #[test]
    fn pause_without_a_step_keeps_exact_times() {
        for (true_time, arrival) in read_after_pause(3000, &[]) {
            assert_eq!((arrival.time, arrival.earliest_time), (true_time, None));
        }
    }

    #[test]
    fn changed_offset_makes_times_unknown_only_after_a_pause() {
        for step_ms in [-10_000, -130, -3, 3, 130, 10_000] {
            for (pause_ms, is_unknown) in [(20, false), (1000, true)] {
                for (_, arrival) in read_after_pause(pause_ms, &[(10, step_ms)]) {
                    assert_eq!(arrival.earliest_time, Some(0));
                    assert_eq!(arrival.is_time_unknown(), is_unknown);
                }
            }
        }
    }

    #[test]
    fn steps_that_cancel_out_make_all_times_unknown() {
        for step_ms in [-10_000, -500, -50, 50, 500, 10_000] {
            let arrivals = read_after_pause(3000, &[(1000, step_ms), (2000, -step_ms)]);
            assert!(
                arrivals
                    .iter()
                    .all(|(_, arrival)| arrival.is_time_unknown())
            );
        }
    }

    #[test]
    fn wall_clock_step_during_a_pause_keeps_arrival_times() {
        let before = ClockReading {
            host_time: 100 * SECOND,
            wall_offset: 5000 * SECOND,
        };
        for step in [-10 * SECOND, 0, 10 * SECOND] {
            let after = ClockReading {
                host_time: 103 * SECOND,
                wall_offset: before.wall_offset + step,
            };
            for (arrival_time, reading) in [(101 * SECOND, before), (102 * SECOND, after)] {
                let wall_time = arrival_time + reading.wall_offset;
                assert_eq!(convert_timestamp(wall_time, before, after), arrival_time);
            }
        }
    }

    #[test]
    fn ambiguous_or_missing_timestamp_is_never_early() {
        let before = ClockReading {
            host_time: 0,
            wall_offset: 5000 * SECOND,
        };
        let after = ClockReading {
            host_time: 60 * SECOND,
            wall_offset: 5010 * SECOND,
        };
        assert_eq!(convert_timestamp(5030 * SECOND, before, after), 30 * SECOND);
        assert_eq!(convert_timestamp(0, before, after), after.host_time);
    }
}
