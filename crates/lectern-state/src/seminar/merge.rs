//! The join of two copies of a seminar's state, which makes it a state-based CRDT.
//!
//! Each value is a maximum in a total order, and each map joins its values by key. The join is
//! therefore commutative, associative and idempotent: copies may arrive in any order and repeatedly.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use lectern_wire::state::{Lifecycle, PollState, QueueEntry, SeminarState};

/// Adds everything that `other` knows about the same seminar to `state`.
///
/// This is the only merge: `other` is a broadcast, a submission, a file or a user's command.
pub fn merge_state(state: &mut SeminarState, other: &SeminarState) {
    let (own, other_lifecycle) = (state.lifecycle, other.lifecycle);
    state.lifecycle = Lifecycle {
        is_confirmed: own.is_confirmed || other_lifecycle.is_confirmed,
        end: own.end.max(other_lifecycle.end),
        predecessor: own.predecessor.max(other_lifecycle.predecessor),
        origin: own.origin.max(other_lifecycle.origin),
    };
    state.title = select_greater(&state.title, &other.title);
    merge_map(&mut state.questions, &other.questions, join_entries);
    merge_map(&mut state.replies, &other.replies, select_greater);
    merge_map(&mut state.polls, &other.polls, join_polls);
}

/// Returns the join of two states of one poll.
pub(crate) fn join_polls(first: &PollState, second: &PollState) -> PollState {
    let mut answers = first.answers.clone();
    merge_map(&mut answers, &second.answers, select_greater);
    PollState {
        version: first.version.max(second.version),
        content: select_greater(&first.content, &second.content),
        phase: first.phase.max(second.phase),
        is_removed: first.is_removed || second.is_removed,
        result: select_greater(&first.result, &second.result),
        answers,
    }
}

/// An undo raises the ID, so the higher ID wins. Under one ID a removal wins, or else the first admission.
fn join_entries(first: &QueueEntry, second: &QueueEntry) -> QueueEntry {
    let greater = std::cmp::max_by_key(first, second, |entry| match *entry {
        QueueEntry::Open(question) => (question.value.id, Reverse(Some(question))),
        QueueEntry::Removed(id) => (*id, Reverse(None)),
    });
    greater.clone()
}

fn select_greater<T: Clone + Ord>(first: &T, second: &T) -> T {
    first.max(second).clone()
}

/// Joins the values of equal keys. `map` stays shared with its clones unless it changes.
fn merge_map<K: Copy + Ord, V: Clone + PartialEq>(
    map: &mut Arc<BTreeMap<K, V>>,
    other: &Arc<BTreeMap<K, V>>,
    join_values: fn(&V, &V) -> V,
) {
    if Arc::ptr_eq(map, other) {
        return;
    }
    for (&key, value) in other.iter() {
        let own = map.get(&key);
        let joined = own.map_or_else(|| value.clone(), |own| join_values(own, value));
        if own != Some(&joined) {
            Arc::make_mut(map).insert(key, joined);
        }
    }
}
