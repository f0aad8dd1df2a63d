//! Which processes held each grant. A restarted station may resume its own, so there can be several.

use lectern_trace::{CommandSummary, Digest, Micros, SECOND};
use lectern_types::{FrameIndex, GrantId, MediaKind};

use super::implied::insert_command;
use super::{Grant, GrantIndex, ProcessIndex, Run, Sender, Truth};
use crate::time_set::{ALL_TIME, Span, get_length};

/// The least time for which a resumed presenter role waits for its user's request.
const ROLE_REQUEST_WAIT: Micros = SECOND;

/// The time for which one process reported one grant.
#[derive(Clone, Debug)]
pub struct ReportedGrant {
    pub id: GrantId,
    pub holder: ProcessIndex,
    /// From the first report to the last, or until the next process resumed the grant.
    pub span: Span,
}

/// Returns the reports sorted by ID and time, and apart from them those that are no resumption.
///
/// Two processes count as one sender only if they belong to one station and never ran at once.
pub fn list_reported_grants(run: &Run, senders: &[Sender]) -> [Vec<ReportedGrant>; 2] {
    let mut reports = Vec::<ReportedGrant>::new();
    for (holder, sender) in senders.iter().enumerate() {
        let first_index = reports.len();
        for (span, status) in sender.floor_status.iter_segments(&ALL_TIME) {
            let Some(id) = status.grant() else { continue };
            match reports[first_index..]
                .iter_mut()
                .rfind(|report| report.id == id)
            {
                Some(report) => report.span.end = span.end,
                None => reports.push(ReportedGrant { id, holder, span }),
            }
        }
    }
    reports.sort_by_key(|report| (report.id, report.holder));
    let [mut valid, mut duplicates]: [Vec<ReportedGrant>; 2] = Default::default();
    for report in reports {
        if let Some(previous) = valid.last_mut().filter(|previous| previous.id == report.id) {
            let [old, new] = [previous.holder, report.holder].map(|index| &run.processes[index]);
            if old.id.station != new.id.station || new.lifetime.start < old.lifetime.end {
                duplicates.push(report);
                continue;
            }
            previous.span.end = previous.span.end.min(report.span.start);
        }
        valid.push(report);
    }
    [valid, duplicates]
}

/// Repeats the last call of each process at the start of the next one that resumes its grant.
pub fn add_resumed_calls(run: &mut Run, reports: &[ReportedGrant]) {
    for (previous, report) in reports.iter().zip(reports.iter().skip(1)) {
        let commands = run.processes[previous.holder].commands.iter();
        let call = commands
            .map(|entry| entry.command)
            .rfind(|command| matches!(command, CommandSummary::CallOn(_)));
        if let Some(call) = call.filter(|_| previous.id == report.id) {
            insert_command(&mut run.processes[report.holder], report.span.start, call);
        }
    }
}

/// Adds what a resumed role implies: the stored focus areas, and a release if its user did not ask for it.
pub fn add_resumed_commands(run: &mut Run, senders: &[Sender], reports: &[ReportedGrant]) {
    for chain in reports.chunk_by(|left, right| left.id == right.id) {
        for (index, report) in chain.iter().enumerate().skip(1) {
            let (sender, time) = (&senders[report.holder], report.span.start);
            let Some(period) = find_presenter_period(sender, report, time) else {
                continue;
            };
            let mut candidates = list_stored_focus(run, senders, &chain[..index], report);
            // Focus areas that the grant has replaced since the disk was written do not return.
            let previous_commands = run.processes[chain[index - 1].holder].commands.iter();
            let last_focus = previous_commands
                .rev()
                .find_map(|entry| match entry.command {
                    CommandSummary::SetFocus { rectangles, labels } => Some((rectangles, labels)),
                    _ => None,
                });
            for focus in &mut candidates {
                if Some(*focus) != last_focus {
                    *focus = Default::default();
                }
            }
            let shown = sender
                .first_focus
                .filter(|focus| candidates.contains(focus));
            let (rectangles, labels) = shown.unwrap_or(candidates[0]);
            let process = &mut run.processes[report.holder];
            insert_command(
                process,
                time,
                CommandSummary::SetFocus { rectangles, labels },
            );
            let is_requested = process.commands.iter().any(|entry| {
                entry.command == CommandSummary::RequestPresenter
                    && entry.response_time < period.end
            });
            if !is_requested
                && get_length(&period) >= ROLE_REQUEST_WAIT
                && period.end < process.lifetime.end
            {
                insert_command(process, period.end, CommandSummary::ReleasePresenter);
            }
        }
    }
}

fn find_presenter_period(sender: &Sender, report: &ReportedGrant, time: Micros) -> Option<Span> {
    let times = (sender.presenting_grant).select_times(&report.span, |&id| id == Some(report.id));
    times.find_span(time)
}

/// Lists the focus areas of this grant that the disk of `report` may hold, newest first.
fn list_stored_focus(
    run: &Run,
    senders: &[Sender],
    earlier_reports: &[ReportedGrant],
    report: &ReportedGrant,
) -> Vec<(Digest, Digest)> {
    let mut candidates = Vec::new();
    for (writer_index, span) in run.iter_disk_writers(report.holder) {
        let earlier = earlier_reports
            .iter()
            .find(|earlier| earlier.holder == writer_index);
        let period = earlier.and_then(|earlier| {
            find_presenter_period(&senders[writer_index], earlier, span.end - 1)
        });
        let writer = &run.processes[writer_index];
        for entry in writer.commands.iter().rev().filter(|_| earlier.is_some()) {
            if let CommandSummary::SetFocus { rectangles, labels } = entry.command
                && entry.submit_time <= span.end
            {
                // The end of an earlier presenter period cleared the areas, unless its write was lost.
                if period
                    .as_ref()
                    .is_none_or(|period| entry.response_time < period.start)
                {
                    candidates.push(Default::default());
                }
                candidates.push((rectangles, labels));
                if writer.find_store_deadline(entry) <= span.end {
                    return candidates;
                }
            }
        }
    }
    candidates.push(Default::default());
    candidates
}

impl Truth {
    /// Returns the entries of [`Self::grants`] for `id`, one for each process that held it, in order.
    pub fn find_grants(&self, id: GrantId) -> std::ops::Range<GrantIndex> {
        let grants = &self.grants;
        grants.partition_point(|grant| grant.id < id)
            ..grants.partition_point(|grant| grant.id <= id)
    }

    /// Returns the entry for `id` of the last process whose stream of `kind` starts at or before `index`.
    #[inline]
    pub fn find_frame_sender(
        &self,
        id: GrantId,
        kind: MediaKind,
        index: FrameIndex,
    ) -> Option<GrantIndex> {
        let mut indices = self.find_grants(id);
        let first_index = indices.next()?;
        let has_frame = |&grant_index: &GrantIndex| {
            let first_frame = self.grants[grant_index].sources[kind as usize]
                .frames
                .first();
            first_frame.is_some_and(|frame| index.0.wrapping_sub(frame.index.0) as i32 >= 0)
        };
        Some(indices.rfind(has_frame).unwrap_or(first_index))
    }

    /// Iterates over the resumptions, each as the index of its entry and the two processes' entries.
    pub fn iter_resumptions(&self) -> impl Iterator<Item = (GrantIndex, &Grant, &Grant)> {
        let pairs = (1..).zip(self.grants.windows(2));
        pairs
            .map(|(index, pair)| (index, &pair[0], &pair[1]))
            .filter(|(_, previous, resumed)| previous.id == resumed.id)
    }
}
