//! A station shows the current pointer, focus areas, source lists, descriptions and questions.

use std::collections::BTreeMap;

use lectern_trace::{Digest, Micros};
use lectern_types::QuestionId;

use super::agreement::find_released_times;
use crate::findings::{Check, Findings, describe_outages, format_time};
use crate::playback::Playback;
use crate::terms::{
    CONVERGENCE_LIMIT, MAX_RECORD_SKEW, find_freshness_exemptions, get_cold_extension,
};
use crate::time_set::{ALL_TIME, FOREVER, Span, TimeSet, intersect_spans};
use crate::timeline::Timeline;
use crate::truth::{ExpectedState, Grant, Role, RoleGrant, StateItem, Truth};

pub fn check_playback(truth: &Truth, playback: &Playback, findings: &mut Findings) {
    let receiver = &playback.receiver;
    let unclear_times = receiver.find_unclear_times();
    for (role_grant, expected) in truth.role_grants.iter().zip(&truth.expected_states) {
        let end = role_grant
            .period
            .release_time
            .map_or(receiver.span.end, |time| time.min(receiver.span.end));
        for span in role_grant.leases.clip(&(receiver.span.start..end)).iter() {
            let grant = &truth.grants[role_grant.grant];
            let outages = receiver.combine_outages(grant, &grant.outages);
            let start_up = TimeSet::from(span.start..span.start + CONVERGENCE_LIMIT);
            let exempt = &(&unclear_times | &grant.unclear_times) | &start_up;
            let checker = StateChecker {
                truth,
                playback,
                grant,
                span,
                outages,
                exempt,
                cold_sizes: find_cold_sizes(truth, role_grant),
            };
            for (item, values) in &expected.items {
                checker.check_item(*item, values, findings);
                checker.check_integrity(*item, findings);
            }
            if role_grant.role == Role::Presenter {
                checker.check_pointer(expected, findings);
                checker.check_each_question(findings);
            }
        }
    }
    check_authors(truth, playback, &unclear_times, findings);
}

/// Judges one receiver during one lease.
struct StateChecker<'a> {
    truth: &'a Truth,
    playback: &'a Playback<'a>,
    grant: &'a Grant,
    span: Span,
    outages: TimeSet,
    /// The 3 s after the start and after each outage.
    exempt: TimeSet,
    /// The bytes of cold state that the grant announces.
    cold_sizes: Timeline<i64>,
}

impl StateChecker<'_> {
    fn check_item(&self, item: StateItem, values: &Timeline<Digest>, findings: &mut Findings) {
        let changes = values
            .iter_segments(&self.span)
            .map(|(span, _)| span.start..span.start + CONVERGENCE_LIMIT);
        let mut exempt: TimeSet = changes.chain(self.exempt.iter()).collect();
        if item == StateItem::Questions {
            let queues = &self.truth.senders[self.grant.holder].questions;
            for (id, listed) in find_listing_times(queues.iter_segments(&self.span)) {
                exempt = &exempt | &listed.clip(&self.find_stale_span(QuestionId(id)));
            }
        }
        if item.is_cold() {
            exempt = self.extend_for_cold_state(&exempt);
        }
        let checked = findings.count_time(Check::StateSync, &self.span.clone().into(), &exempt);
        let state = &self.playback.state;
        for (span, expected) in values.iter_segments(&self.span) {
            let mismatches = state.select_times(&span, |state| {
                item.get_shown_value(state, self.grant.id) != *expected
            });
            findings.add_violations(Check::StateSync, &(&mismatches & &checked), |time| {
                format!(
                    "{} showed the {item} of {} as {}, but the value since {} was {}. {}",
                    self.playback.receiver.process.id,
                    self.truth.describe_grant(self.grant),
                    item.describe_value(item.get_shown_value(state.get_value(time), self.grant.id)),
                    format_time(span.start),
                    item.describe_value(*expected),
                    describe_outages(&self.outages, time)
                )
            });
        }
    }

    /// Returns the time in which a receiver may omit the question `id`, because it knows of a removal
    /// that this presenter missed.
    fn find_stale_span(&self, id: QuestionId) -> Span {
        let Some(history) = self.truth.entries.questions.get(&id) else {
            return 0..0;
        };
        let rival_removals = history.removals.iter().filter(|&&(time, index)| {
            index != self.grant.holder
                && self.truth.senders[index]
                    .presenting_grant
                    .get_value(time)
                    .is_some()
        });
        let earlier_end = Some(history.end_time).filter(|&time| time < self.span.start);
        rival_removals
            .map(|&(time, _)| time)
            .chain(earlier_end)
            .fold(FOREVER, Micros::min)..FOREVER
    }

    /// Gives each question a timer of its own, which other changes of the queue do not restart.
    fn check_each_question(&self, findings: &mut Findings) {
        let queues = &self.truth.senders[self.grant.holder].questions;
        let mut expected = find_listing_times(queues.iter_segments(&self.span));
        let states = self.playback.state.iter_segments(&self.span);
        let mut shown = find_listing_times(states.map(|(span, state)| (span, &state.questions)));
        for &id in shown.keys() {
            expected.entry(id).or_default();
        }
        for (id, listed) in expected {
            let shown = shown.remove(&id).unwrap_or_default();
            let changes = listed.iter().flat_map(|span| [span.start, span.end]);
            // A move to another seminar starts a new transfer.
            let turns = self
                .truth
                .seminars
                .turns
                .iter()
                .filter(|turn| self.truth.grants[turn.grant].id == self.grant.id);
            let moves = turns.filter(|turn| {
                self.truth
                    .seminars
                    .find_turn(turn.holder, turn.span.start - 1)
                    .is_some()
            });
            let timers = changes
                .chain(moves.map(|turn| turn.span.start))
                .map(|time| time..time + CONVERGENCE_LIMIT);
            let exempt = self.extend_for_cold_state(&timers.chain(self.exempt.iter()).collect());
            let omissions = &(&listed - &shown) - &self.find_stale_span(QuestionId(id)).into();
            let mismatches = &omissions | &(&shown - &listed);
            findings.add_violations(Check::StateSync, &(&mismatches - &exempt), |time| {
                format!(
                    "{} {} the question {id:016x}, unlike the queue of {}. {}",
                    self.playback.receiver.process.id,
                    if shown.contains(time) {
                        "showed"
                    } else {
                        "lacked"
                    },
                    self.truth.describe_grant(self.grant),
                    describe_outages(&self.outages, time)
                )
            });
        }
    }

    /// Checks that even while a timer runs, a shown value is empty or one that the user had entered.
    fn check_integrity(&self, item: StateItem, findings: &mut Findings) {
        let (state, grant) = (&self.playback.state, self.grant.id);
        let shown_values = state.map_values(&self.span, |state| match item {
            StateItem::Description => item.get_shown_value(state, grant),
            StateItem::Rectangles | StateItem::Labels if state.presenter == Some(grant) => {
                item.get_shown_value(state, grant)
            }
            _ => Digest::default(),
        });
        let holders = &self.truth.grants[self.truth.find_grants(grant)];
        let commands = holders
            .iter()
            .flat_map(|grant| &self.truth.get_holder(grant).commands);
        for (span, &shown) in shown_values
            .iter_segments(&self.span)
            .filter(|(_, shown)| shown.byte_count > 0)
        {
            let mut earlier_commands = commands
                .clone()
                .take_while(|entry| entry.submit_time <= span.start);
            let is_entered =
                earlier_commands.any(|entry| item.get_entered_value(entry.command) == Some(shown));
            findings.check_sample(Check::StateSync, span.start, is_entered, || {
                format!(
                    "{} showed the {item} of {} as {}, which its user had not entered.",
                    self.playback.receiver.process.id,
                    self.truth.describe_grant(self.grant),
                    item.describe_value(shown)
                )
            });
        }
    }

    /// Extends each timer by 1 s per 4 kB of the most cold state that the grant announces while it runs.
    fn extend_for_cold_state(&self, timers: &TimeSet) -> TimeSet {
        let extended = timers.iter().map(|timer| {
            let mut end = timer.end;
            for (span, byte_count) in self.cold_sizes.iter_segments(&(timer.start..self.span.end)) {
                if span.start >= end {
                    break;
                }
                let base_end = timer.end.min(span.end + CONVERGENCE_LIMIT);
                let rate_kbps = self.grant.find_min_slot_rate_kbps(&(timer.start..end));
                end = end.max(base_end + get_cold_extension(*byte_count, rate_kbps));
            }
            timer.start..end
        });
        extended.collect()
    }

    /// The pointer is checked wherever the timing of `agreement` or of `screen_freshness` applies.
    fn check_pointer(&self, expected: &ExpectedState, findings: &mut Findings) {
        let scope = TimeSet::from(self.span.start + CONVERGENCE_LIMIT..self.span.end);
        let exempt = &self.exempt & &find_freshness_exemptions(&self.outages);
        let checked = findings.count_time(Check::StateSync, &scope, &exempt);
        let mut fresh = TimeSet::default();
        for (shown, position) in self.playback.pointer.iter_segments(&self.span) {
            for span in expected
                .fresh_pointers
                .get(position)
                .iter()
                .flat_map(|times| times.find_overlapping(&shown))
            {
                fresh.push_span(intersect_spans(&span, &shown), 0);
            }
        }
        findings.add_violations(Check::StateSync, &(&checked - &fresh), |time| {
            let position = self.playback.pointer.get_value(time);
            format!(
                "{} showed {}, which was not the pointer state of {} within the last 2 s. {}",
                self.playback.receiver.process.id,
                position.map_or("no pointer".to_owned(), |point| format!(
                    "the pointer at ({}, {})",
                    point.x, point.y
                )),
                self.truth.describe_grant(self.grant),
                describe_outages(&self.outages, time)
            )
        });
    }
}

/// Returns the bytes of descriptions, labels and questions that the grant of `role_grant` announces.
fn find_cold_sizes(truth: &Truth, role_grant: &RoleGrant) -> Timeline<i64> {
    let mut size_changes: Vec<(Micros, i64)> = Vec::new();
    let states = truth.role_grants.iter().zip(&truth.expected_states);
    for (role_grant, state) in states.filter(|(other, _)| other.grant == role_grant.grant) {
        let cold_items = state.items.iter().filter(|(item, _)| item.is_cold());
        for (span, value) in
            cold_items.flat_map(|(_, values)| values.iter_segments(&role_grant.period.span))
        {
            size_changes.extend([
                (span.start, value.byte_count.into()),
                (span.end, -i64::from(value.byte_count)),
            ]);
        }
    }
    size_changes.sort();
    Timeline::from_iter(
        size_changes
            .into_iter()
            .scan(0, |byte_count, (time, change)| {
                *byte_count += change;
                Some((time, *byte_count))
            }),
    )
}

/// Returns the instants at which each question is in one of `queues`, which are in time order.
fn find_listing_times<'a>(
    queues: impl Iterator<Item = (Span, &'a Vec<(QuestionId, Digest)>)>,
) -> BTreeMap<u64, TimeSet> {
    let mut listings = BTreeMap::<_, TimeSet>::new();
    for (span, queue) in queues {
        for (id, _) in queue {
            listings.entry(id.0).or_default().push_span(span.clone(), 0);
        }
    }
    listings
}

/// Checks that pointer and focus areas come only from the presenter that the station names, and
/// that they end with that presenter's role.
fn check_authors(
    truth: &Truth,
    playback: &Playback,
    unclear_times: &TimeSet,
    findings: &mut Findings,
) {
    let receiver = &playback.receiver;
    let authors = playback
        .state
        .map_values(&ALL_TIME, |state| state.presenter);
    for (span, &author) in authors.iter_segments(&receiver.span) {
        let shown = &playback.pointer.select_times(&span, Option::is_some)
            | &playback
                .state
                .select_times(&span, |state| state.rectangles != Digest::default());
        let unnamed = receiver.floor.select_times(&span, |view| {
            author.is_none() || view.presenter.as_ref().map(|holder| holder.grant) != author
        });
        let released = author
            .and_then(|id| truth.find_grant(id))
            .map(|index| {
                find_released_times(truth, receiver, Role::Presenter, &truth.grants[index])
            })
            .unwrap_or_default();
        let max_skew = if truth.run.info.is_simulated {
            0
        } else {
            MAX_RECORD_SKEW
        };
        let violations = [
            (
                &(&shown & &unnamed).select_longer_than(max_skew) - &receiver.process.pauses,
                "it did not name as the presenter",
            ),
            (
                &(&shown & &released) - unclear_times,
                "did not hold the presenter role",
            ),
        ];
        for (times, defect) in violations {
            findings.add_violations(Check::StateSync, &times, |time| {
                format!(
                    "{} showed a pointer or focus areas from {}, which {defect}. {}",
                    receiver.process.id,
                    author.map_or("an unnamed grant".to_owned(), |grant| format!(
                        "grant {grant}"
                    )),
                    describe_outages(&receiver.outages, time)
                )
            });
        }
    }
}
