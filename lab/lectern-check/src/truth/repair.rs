//! When a process may hold a slot for the lesson's repair, from the runner's log alone.

use lectern_trace::{CommandSummary, Micros, SECOND};

use super::run::Run;
use crate::time_set::{Span, TimeSet};

/// A speaker owes repair for at most this long after its turn, plus half of the seminar's length.
const MAX_OWED_DURATION: Micros = 20 * 60 * SECOND;

impl Run {
    /// Sets [`Process::repair_times`](super::Process::repair_times) of every process.
    pub(super) fn add_repair_times(&mut self) {
        if !self.info.is_recording {
            return;
        }
        let commands = self.processes.iter().flat_map(|process| &process.commands);
        let ends = commands.filter(|entry| entry.command == CommandSummary::SetSeminarEnded(true));
        let end_times = Vec::from_iter(ends.map(|entry| entry.submit_time));
        let find_owed_span = |turn: Span| {
            let earlier_ends = end_times.iter().copied().filter(|&time| time < turn.start);
            let seminar_start = earlier_ends.max().unwrap_or(0);
            turn.end..turn.end + MAX_OWED_DURATION + (turn.end - seminar_start) / 2
        };
        // A disk carries the turns of all its earlier processes.
        let mut owed_times: Vec<TimeSet> = Vec::new();
        for process in &mut self.processes {
            let inherited = (process.disk).and_then(|disk| owed_times.get(disk.process_index));
            let turns = process.find_floor_request_times();
            let own: TimeSet = turns.iter().map(find_owed_span).collect();
            let times = TimeSet::from_iter(inherited.cloned().into_iter().chain([own]));
            process.repair_times = match self.info.repairers.contains(&process.id.station) {
                true => process.lifetime.clone().into(),
                false => times.clip(&process.lifetime),
            };
            owed_times.push(times);
        }
    }
}
