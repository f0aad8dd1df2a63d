//! Chooses the next job: longest first, with EASY backfilling.
//!
//! If the first job needs more cores than are free, a later one starts only if that should not delay the first.

use std::time::Duration;

/// The cores of a job, and the time for which it is expected to hold them from now.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    pub core_count: usize,
    pub duration: Duration,
}

/// Returns the index of the job of `queue` to start on some of `free_count` cores, beside the `running` jobs.
pub fn select_job(queue: &[Demand], running: &[Demand], free_count: usize) -> Option<usize> {
    let first = queue.first()?;
    if first.core_count <= free_count {
        return Some(0);
    }
    let mut running = running.to_vec();
    running.sort_by_key(|job| job.duration);
    let mut later_free_count = free_count;
    let last_awaited = running.iter().find(|job| {
        later_free_count += job.core_count;
        later_free_count >= first.core_count
    })?;
    let spare_count = later_free_count - first.core_count;
    queue.iter().position(|job| {
        job.core_count <= free_count
            && (job.duration <= last_awaited.duration || job.core_count <= spare_count)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_demands(jobs: &[(usize, u64)]) -> Vec<Demand> {
        Vec::from_iter(jobs.iter().map(|&(core_count, duration_s)| Demand {
            core_count,
            duration: Duration::from_secs(duration_s),
        }))
    }

    #[test]
    fn later_job_starts_only_if_it_does_not_delay_the_first() {
        let running = create_demands(&[(4, 100), (3, 10)]);
        for (queue, expected_index) in [
            (&[(2, 90), (1, 5)][..], Some(0)),
            (&[(5, 90), (1, 11)], None),
            (&[(5, 90), (1, 11), (3, 5), (2, 10)], Some(3)),
            (&[(4, 90), (2, 50), (1, 50)], Some(2)),
            (&[], None),
        ] {
            let index = select_job(&create_demands(queue), &running, 2);
            assert_eq!(index, expected_index, "{queue:?}");
        }
    }
}
