//! Gives each station with an outside encoder or a video file the four cores of a campus's host.

use std::collections::BTreeMap;

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

use crate::scheduling::list_cores;

const SENDER_CORE_COUNT: usize = 4;
const CALLING_THREAD: Pid = Pid::from_raw(0);

/// The cores of those stations, by index.
pub struct SenderCores(BTreeMap<usize, CpuSet>);

impl SenderCores {
    /// Assigns cores to the stations of `indices`. If as many are left, the calling thread and all
    /// that it starts later keep off them.
    pub fn assign_cores(indices: impl ExactSizeIterator<Item = usize>) -> nix::Result<Self> {
        let mut other_cores = sched_getaffinity(CALLING_THREAD)?;
        let cores = list_cores(other_cores);
        let is_exclusive = cores.len() >= 2 * SENDER_CORE_COUNT * indices.len();
        let groups = cores.rchunks_exact(SENDER_CORE_COUNT.min(cores.len()));
        let mut assignments = BTreeMap::new();
        for (index, group) in indices.zip(groups.cycle()) {
            let sender_cores = assignments.entry(index).or_insert_with(CpuSet::new);
            for &core in group {
                sender_cores.set(core)?;
                other_cores.unset(core)?;
            }
        }
        if is_exclusive {
            sched_setaffinity(CALLING_THREAD, &other_cores)?;
        }
        Ok(Self(assignments))
    }

    /// Calls `start_process`, whose child gets the cores of the station, if it has any.
    pub fn confine_process<T>(
        &self,
        station_index: usize,
        start_process: impl FnOnce() -> T,
    ) -> nix::Result<T> {
        let Some(cores) = self.0.get(&station_index) else {
            return Ok(start_process());
        };
        let own_cores = sched_getaffinity(CALLING_THREAD)?;
        sched_setaffinity(CALLING_THREAD, cores)?;
        let result = start_process();
        sched_setaffinity(CALLING_THREAD, &own_cores)?;
        Ok(result)
    }
}
