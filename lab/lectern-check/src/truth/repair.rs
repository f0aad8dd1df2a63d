//! When a process may hold a slot for the lesson's repair.

use lectern_trace::{CommandSummary, Micros, SECOND};

use super::run::Run;
use super::{GrantIndex, ProcessIndex, Role, Truth};
use crate::terms::select_long_outages;
use crate::time_set::{Span, TimeSet};

/// A speaker owes repair for at most this long after its turn, plus half of the seminar's length.
const MAX_OWED_DURATION: Micros = 20 * 60 * SECOND;
/// A guest learns of a gap within 60 s of its turn, and then sends for 30 s plus half of the turn's length.
const MAX_GUEST_DURATION: Micros = 90 * SECOND;
/// An outage this close to a turn's end can keep its last bytes withheld for as long as it lasts.
const END_OUTAGE_MARGIN: Micros = 10 * SECOND;

impl Run {
    /// Sets [`Process::may_repair`](super::Process::may_repair) of every process.
    pub(super) fn mark_repairing_processes(&mut self) {
        for index in 0..self.processes.len() {
            let process = &self.processes[index];
            let has_spoken = process.find_floor_request_times().iter().next().is_some()
                || (process.disk).is_some_and(|disk| self.processes[disk.process_index].may_repair);
            self.processes[index].may_repair = self.info.repairers.contains(&process.id.station)
                || self.info.is_recording && has_spoken;
        }
    }
}

impl Truth {
    /// Returns the instants at which the process may send repair: always as a repairer, and otherwise
    /// after the turns that it or an earlier writer of its disk had on air.
    pub fn find_repair_times(&self, index: ProcessIndex) -> TimeSet {
        let processes = &self.run.processes;
        let process = &processes[index];
        if !process.may_repair {
            return TimeSet::default();
        } else if self.run.info.repairers.contains(&process.id.station) {
            return process.lifetime.clone().into();
        }
        let writers = std::iter::successors(Some(index), |&index| {
            Some(processes[index].disk?.process_index)
        });
        let writers = Vec::from_iter(writers);
        let grants =
            (0..self.grants.len()).filter(|&grant| writers.contains(&self.grants[grant].holder));
        let times: TimeSet = grants
            .filter_map(|grant| {
                let span = self.find_owed_span(grant)?;
                // A turn that is still on air when its disk is cloned has ended for the clone.
                let start_time = process.lifetime.start;
                Some(match self.grants[grant].held.start < start_time {
                    true => span.start.min(start_time)..span.end,
                    false => span,
                })
            })
            .collect();
        times.clip(&process.lifetime)
    }

    /// Returns nothing for a grant that served only files or repair.
    fn find_owed_span(&self, grant_index: GrantIndex) -> Option<Span> {
        let grant = &self.grants[grant_index];
        let holder = self.get_holder(grant);
        let request = holder
            .find_floor_request_times()
            .find_overlapping(&grant.held)
            .next()?;
        let turn = request.start.max(grant.held.start)..request.end;
        let commands = (self.run.processes.iter()).flat_map(|process| &process.commands);
        let seminar_ends = commands.filter(|entry| {
            entry.command == CommandSummary::SetSeminarEnded(true) && entry.submit_time < turn.start
        });
        let seminar_start = seminar_ends
            .map(|entry| entry.submit_time)
            .max()
            .unwrap_or(0);
        let link = self.get_link(holder.id.station);
        let outages = [&link.downlink_outages, &link.uplink_outages, &holder.pauses];
        let ends_in_outage = select_long_outages(&outages.into_iter().cloned().collect())
            .overlaps(&(turn.end - END_OUTAGE_MARGIN..turn.end + END_OUTAGE_MARGIN));
        let has_presented =
            (self.iter_role_grants(Role::Presenter)).any(|role| role.grant == grant_index);
        let duration = match has_presented || ends_in_outage {
            true => MAX_OWED_DURATION + (turn.end - seminar_start) / 2,
            false => MAX_GUEST_DURATION + (turn.end - turn.start) / 2,
        };
        Some(turn.end..turn.end + duration)
    }
}
