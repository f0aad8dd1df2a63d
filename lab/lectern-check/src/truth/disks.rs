//! Which earlier processes wrote the state directory with which a process started.

use lectern_trace::{CommandSummary, Digest, MILLISECOND, Micros};

use super::run::TimedCommand;
use super::{Process, ProcessIndex, Run};
use crate::time_set::{FOREVER, Span, get_length};

/// The running time after a command's response within which its effect is stored and shown. A real
/// station responds only then. A simulated one responds at once, and takes up to two writes.
const STORE_LIMIT: Micros = 100 * MILLISECOND;

impl Run {
    /// Lists the processes that wrote the disk of the process `index`, newest first, each with the
    /// part of its lifetime that the disk reflects.
    pub fn iter_disk_writers(
        &self,
        index: ProcessIndex,
    ) -> impl Iterator<Item = (ProcessIndex, Span)> {
        let copies = std::iter::successors(self.processes[index].disk, |copy| {
            self.processes[copy.process_index].disk
        });
        // A station reads only what was stored under its name.
        let name = &self.processes[index].name;
        let copies = copies.filter(move |copy| self.processes[copy.process_index].name == *name);
        copies.map(|copy| {
            let lifetime = &self.processes[copy.process_index].lifetime;
            (
                copy.process_index,
                lifetime.start..lifetime.end.min(copy.time),
            )
        })
    }

    /// Returns whether the disk of the process `index` may say that its user reserves a slot.
    pub fn has_stored_reservation(&self, index: ProcessIndex) -> bool {
        let mut decisions = self
            .iter_disk_writers(index)
            .flat_map(|(writer_index, span)| {
                let writer = &self.processes[writer_index];
                writer
                    .commands
                    .iter()
                    .rev()
                    .filter_map(move |entry| match entry.command {
                        CommandSummary::ReserveSlot(true) => {
                            (entry.submit_time <= span.end).then_some(true)
                        }
                        CommandSummary::ReserveSlot(false)
                        | CommandSummary::SetSeminarEnded(true) => {
                            (writer.find_store_deadline(entry) <= span.end).then_some(false)
                        }
                        _ => None,
                    })
            });
        decisions.next() == Some(true)
    }

    /// Lists the descriptions that the disk of the process `index` may hold, newest first.
    pub fn list_stored_descriptions(&self, index: ProcessIndex) -> Vec<Digest> {
        let mut descriptions = Vec::new();
        for (writer_index, span) in self.iter_disk_writers(index) {
            let writer = &self.processes[writer_index];
            for entry in writer.commands.iter().rev() {
                if let CommandSummary::SetDescription(text) = entry.command
                    && entry.submit_time <= span.end
                {
                    descriptions.push(text);
                    if writer.find_store_deadline(entry) <= span.end {
                        return descriptions;
                    }
                }
            }
        }
        descriptions.push(Digest::default());
        descriptions
    }
}

impl Process {
    /// Returns the time by which the effect of `entry` is stored and shown.
    pub fn find_store_deadline(&self, entry: &TimedCommand) -> Micros {
        self.find_running_deadline(entry.response_time)
    }

    /// Returns the time by which a change at `time` is stored and shown.
    pub fn find_running_deadline(&self, time: Micros) -> Micros {
        let running_times = self.pauses.complement_within(&(time..FOREVER));
        let mut spans = running_times.iter();
        let span = spans.find(|span| get_length(span) >= STORE_LIMIT);
        span.map_or(FOREVER, |span| span.start + STORE_LIMIT)
    }
}
