//! Selects the job that gets the next packet. It knows nothing of what the jobs send.

use std::cmp::Reverse;
use std::time::Duration;

use lectern_types::LocalTime;

/// What is kept under overload, least important first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Priority {
    Idle,
    ExtraRepair,
    /// The camera in a slow slot.
    YieldingVideo,
    /// The screen, and the repeat of video that may delay it a little.
    Screen,
    Video,
    /// A screen, which becomes stale if it waits for video without a limit.
    OverdueScreen,
    /// The repair that keeps the promise of a fresh screen.
    Recovery,
    LateAudio,
}

/// Packets that are due.
#[derive(Clone, Copy, Debug)]
pub(super) struct Job<Work> {
    pub work: Work,
    /// When the last packet should have been sent. Without it, the job takes what the others leave.
    pub deadline: Option<LocalTime>,
    pub packet_count: usize,
    pub priority: Priority,
}

impl<Work> Job<Work> {
    /// Creates a job of one packet without a deadline.
    pub fn background(work: Work, priority: Priority) -> Self {
        Self {
            work,
            deadline: None,
            packet_count: 1,
            priority,
        }
    }
}

/// Returns the job with the earliest deadline. While that order would make a job of a higher
/// priority late, the first job's priority and all lower ones are left out.
pub(super) fn select_job<Work: Copy>(
    now: LocalTime,
    packet_interval: Duration,
    mut jobs: Vec<Job<Work>>,
) -> Option<Job<Work>> {
    jobs.sort_by_key(|job| (job.deadline.is_none(), job.deadline, Reverse(job.priority)));
    loop {
        let first = *jobs.first()?;
        let mut finish_time = now;
        let is_overloaded = jobs.iter().any(|job| {
            finish_time += packet_interval * job.packet_count as u32;
            job.priority > first.priority && job.deadline.is_some_and(|time| time < finish_time)
        });
        if !is_overloaded {
            return Some(first);
        }
        jobs.retain(|job| job.priority > first.priority);
    }
}

#[cfg(test)]
mod tests {
    use super::Priority::*;
    use super::*;

    /// Returns the index of the selected job, given each deadline in packet intervals.
    fn select_index(jobs: &[(Option<u32>, usize, Priority)]) -> Option<usize> {
        let (now, interval) = (LocalTime::default(), Duration::from_millis(2));
        let jobs = jobs
            .iter()
            .enumerate()
            .map(|(work, &(deadline, packet_count, priority))| Job {
                work,
                deadline: deadline.map(|count| now + interval * count),
                packet_count,
                priority,
            });
        select_job(now, interval, jobs.collect()).map(|job| job.work)
    }

    #[test]
    fn earliest_deadline_goes_first_while_no_higher_priority_becomes_late() {
        for (packet_count, expected_index) in [(40, 1), (41, 0)] {
            let jobs = [(Some(50), 10, Video), (Some(0), packet_count, Screen)];
            assert_eq!(select_index(&jobs), Some(expected_index));
        }
    }

    #[test]
    fn overload_leaves_out_only_as_many_priorities_as_it_must() {
        for (deadline, expected_index) in [(30, 0), (29, 1), (19, 2)] {
            let jobs = [
                (Some(10), 10, ExtraRepair),
                (Some(20), 10, Video),
                (Some(deadline), 10, Recovery),
            ];
            assert_eq!(select_index(&jobs), Some(expected_index));
        }
    }

    #[test]
    fn jobs_without_a_deadline_go_last_and_by_priority() {
        let jobs = [
            (None, 1, Idle),
            (None, 1, Video),
            (Some(900), 1, ExtraRepair),
        ];
        let indices = [3, 2, 1, 0].map(|count| select_index(&jobs[..count]));
        assert_eq!(indices, [Some(2), Some(1), Some(0), None]);
    }
}
