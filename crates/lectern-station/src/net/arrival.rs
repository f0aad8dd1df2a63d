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

/// What the kernel reports about a datagram when it queues it.
#[derive(Clone, Copy, Default)]
pub(super) struct KernelMetadata {
    pub wall_time: i64,
    pub follows_overflow: bool,
}

/// The arrival of one datagram, in host time.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Arrival {
    pub read_time: Micros,
    /// Exact, unless there is an `earliest_time`.
    pub time: Micros,
    /// The earliest time at which the datagram can have arrived, if a step leaves that open.
    pub earliest_time: Option<Micros>,
    /// Whether the receive buffer overflowed directly before this datagram.
    pub follows_overflow: bool,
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
    /// The offset that last converted a timestamp. A step that only this process sees, as under
    /// libfaketime, does not reach the kernel's timestamps.
    timestamp_offset: i64,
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
            timestamp_offset: start.wall_offset,
            previous_time: start.host_time,
            has_step: false,
            held_datagrams: Vec::new(),
            held_bytes: 0,
        }
    }

    /// Starts again from `now`, at which the socket is empty.
    pub fn restart_at(&mut self, now: ClockReading) {
        *self = Self {
            timestamp_offset: self.timestamp_offset,
            ..Self::starting_at(now)
        };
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
            arrival.earliest_time = self.has_step.then_some(self.start.host_time);
            handle_datagram(arrival, &mut datagram);
        }
    }

    /// Between two close readings there is at most one step, so one of their two offsets applies.
    /// If both are plausible, the later time is chosen: an arrival that looks late is mere jitter,
    /// but an early one would corrupt clock tracking.
    fn convert_next(&mut self, metadata: KernelMetadata, now: ClockReading) -> Arrival {
        let (start, wall_time) = (self.start, metadata.wall_time);
        let plausible_times = start.host_time - QUEUEING_TOLERANCE..=now.host_time;
        let [start_result, now_result, previous_result] =
            [start.wall_offset, now.wall_offset, self.timestamp_offset].map(|offset| {
                Some(wall_time - offset).filter(|time| plausible_times.contains(time))
            });
        let results = [start_result, now_result].into_iter().flatten();
        let (earliest_time, time) =
            match (results.clone().min().zip(results.max()), previous_result) {
                (None, Some(time)) => (time, time),
                (times, _) => {
                    self.detect_step(wall_time, now);
                    if let Some((_, time)) = times {
                        self.timestamp_offset = wall_time - time;
                    }
                    times.unwrap_or((start.host_time, now.host_time))
                }
            };
        Arrival {
            read_time: now.host_time,
            time,
            earliest_time: (time - earliest_time >= MIN_STEP).then_some(earliest_time),
            follows_overflow: metadata.follows_overflow,
        }
    }

    fn detect_step(&mut self, wall_time: i64, now: ClockReading) {
        let time = wall_time - self.start.wall_offset;
        // Steps that cancel out leave the offset unchanged, but one of them goes backwards.
        let ordered_times = self.previous_time - ORDER_TOLERANCE..=now.host_time + ORDER_TOLERANCE;
        self.has_step |= (now.wall_offset - self.start.wall_offset).abs() >= MIN_STEP
            || !ordered_times.contains(&time);
        self.previous_time = time;
    }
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
                follows_overflow: false,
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

    fn convert_in_backlog(backlog: &mut Backlog, wall_time: i64, now: ClockReading) -> Arrival {
        let metadata = KernelMetadata {
            wall_time,
            follows_overflow: false,
        };
        backlog.convert_next(metadata, now)
    }

    fn convert_timestamp(wall_time: i64, before: ClockReading, after: ClockReading) -> Micros {
        convert_in_backlog(&mut Backlog::starting_at(before), wall_time, after).time
    }

    #[test]
    fn step_that_does_not_reach_the_timestamps_keeps_exact_times() {
        let read_clocks = |time_ms: i64| ClockReading {
            host_time: time_ms * MILLISECOND,
            wall_offset: time_ms / 200 * 10 * SECOND,
        };
        let mut backlog = Backlog::starting_at(read_clocks(0));
        for time_ms in (40..1000).step_by(40) {
            let true_time = (time_ms - 30) * MILLISECOND;
            let arrival = convert_in_backlog(&mut backlog, true_time, read_clocks(time_ms));
            assert_eq!((arrival.time, arrival.earliest_time), (true_time, None));
            backlog.restart_at(read_clocks(time_ms));
        }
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
            for (true_time, arrival) in read_after_pause(90, &[(10, step_ms)]) {
                let earliest_time = arrival.earliest_time.unwrap_or(arrival.time);
                assert!((earliest_time..=arrival.time).contains(&true_time));
                assert!(arrival.time - earliest_time <= 3 * MILLISECOND);
                assert!(!arrival.is_time_unknown());
            }
            for (_, arrival) in read_after_pause(1000, &[(10, step_ms)]) {
                assert_eq!(arrival.earliest_time, Some(0));
                assert!(arrival.is_time_unknown());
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
