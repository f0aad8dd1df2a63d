//! Which seminar each presenter presented, and when each seminar ended.

use std::collections::{BTreeMap, BTreeSet};

use lectern_trace::{CommandSummary, MILLISECOND, Micros};
use lectern_types::SeminarId;

use super::{GrantIndex, ProcessIndex, Role, RoleGrant, Truth};
use crate::time_set::{ALL_TIME, FOREVER, Span, TimeSet, get_length};

/// The time for which a presenter that knows its seminar may wait to hear of that one's end.
const CANDIDATE_LIMIT: Micros = 2700 * MILLISECOND;

/// A time in which one presenter presented one seminar.
#[derive(Debug)]
pub struct Turn {
    pub grant: GrantIndex,
    pub holder: ProcessIndex,
    pub span: Span,
    /// `None` if the role ended before the presenter had settled on a seminar.
    pub id: Option<SeminarId>,
    /// The start of `span`, in which it had yet to settle on one.
    pub draft: Span,
}

impl Turn {
    /// Returns whether the role ended in the draft, so that other presenters may continue that in any seminar.
    pub fn is_unsettled(&self) -> bool {
        self.draft.end >= self.span.end
    }
}

#[derive(Debug, Default)]
pub struct Seminars {
    /// In the order of their starts.
    pub turns: Vec<Turn>,
    /// When a user ended each seminar, or started its successor.
    end_times: BTreeMap<SeminarId, Micros>,
}

impl Seminars {
    pub fn new(truth: &Truth) -> Self {
        let mut seminars = Self::default();
        let statuses =
            (truth.senders.iter()).flat_map(|sender| sender.seminar.iter_segments(&ALL_TIME));
        let confirmed_ids = statuses
            .flat_map(|(_, shown)| [shown.id, shown.ended_id])
            .flatten()
            .collect();
        for presenter in truth.iter_role_grants(Role::Presenter) {
            seminars.add_turns(truth, presenter, &confirmed_ids);
        }
        seminars.turns.sort_by_key(|turn| turn.span.start);
        for turn in &seminars.turns {
            let commands = truth.run.processes[turn.holder].commands.iter();
            let own_ends = commands
                .filter(|entry| entry.command == CommandSummary::SetSeminarEnded(true))
                .filter(|entry| (turn.span.start..=turn.span.end).contains(&entry.submit_time))
                .filter_map(|entry| Some((turn.id?, entry.submit_time)));
            let shown_ends = (truth.senders[turn.holder].seminar.iter_segments(&turn.span))
                .filter_map(|(span, shown)| {
                    let time = if shown.is_ended {
                        span.start
                    } else {
                        turn.span.start
                    };
                    Some((shown.ended_id?, time))
                });
            for (id, time) in own_ends.chain(shown_ends) {
                let end_time = seminars.end_times.entry(id).or_insert(time);
                *end_time = time.min(*end_time);
            }
        }
        seminars
    }

    /// Returns when the seminar `id` ended, or [`FOREVER`].
    pub fn get_end_time(&self, id: Option<SeminarId>) -> Micros {
        (id.and_then(|id| self.end_times.get(&id).copied())).unwrap_or(FOREVER)
    }

    /// Returns the turn in which the process `index` presented at `time`.
    pub fn find_turn(&self, index: ProcessIndex, time: Micros) -> Option<&Turn> {
        (self.turns.iter()).find(|turn| turn.holder == index && turn.span.contains(&time))
    }

    /// Returns the instants at which `presenter` answers for the entries of the seminar `id`.
    pub fn find_duty_times(&self, presenter: &RoleGrant, id: Option<SeminarId>) -> TimeSet {
        let turns = (self.turns.iter())
            .filter(|turn| turn.grant == presenter.grant && id.is_some() && turn.id == id);
        // A presenter that waits longer knows nothing of that seminar, or took it for over.
        turns
            .map(|turn| match get_length(&turn.draft) > CANDIDATE_LIMIT {
                true => turn.draft.end..turn.span.end,
                false => turn.span.clone(),
            })
            .collect()
    }

    /// A draft is a turn of the seminar that it becomes anywhere, or else part of the turn that follows it.
    fn add_turns(
        &mut self,
        truth: &Truth,
        presenter: &RoleGrant,
        confirmed_ids: &BTreeSet<SeminarId>,
    ) {
        let holder = truth.grants[presenter.grant].holder;
        let (window, first_index) = (truth.find_presenting_span(presenter), self.turns.len());
        for (span, shown) in truth.senders[holder].seminar.iter_segments(&window) {
            let id = shown
                .id
                .or(shown.draft_id.filter(|id| confirmed_ids.contains(id)));
            let draft_end = if shown.id.is_none() {
                span.end
            } else {
                span.start
            };
            match self.turns[first_index..].last_mut() {
                Some(turn) if turn.id == id || turn.id.is_none() => {
                    if turn.draft.end == span.start {
                        turn.draft.end = draft_end;
                    }
                    (turn.id, turn.span.end) = (id, span.end);
                }
                _ => self.turns.push(Turn {
                    grant: presenter.grant,
                    holder,
                    id,
                    draft: span.start..draft_end,
                    span,
                }),
            }
        }
    }
}

impl Truth {
    /// Iterates over the writers of the disk of the process `index` and that process, each with the time that counts.
    pub fn iter_disk_users(
        &self,
        index: ProcessIndex,
    ) -> impl Iterator<Item = (ProcessIndex, Span)> {
        let lifetime = self.run.processes[index].lifetime.clone();
        self.run.iter_disk_writers(index).chain([(index, lifetime)])
    }
}
