//! `merge_state` is the join of a semilattice. The values come from small sets, so that they often collide.

use std::sync::Arc;

use lectern_state::merge_state;
use lectern_types::*;
use lectern_wire::Reader;
use lectern_wire::state::*;
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

fn draw_version() -> impl Strategy<Value = Version> {
    (0..3u64).prop_map(Version)
}

fn draw_register<S: Strategy>(value: S) -> impl Strategy<Value = Register<S::Value>> {
    (draw_version(), value).prop_map(|(version, value)| Register { version, value })
}

fn draw_point() -> impl Strategy<Value = SeminarPoint> {
    ((1..3u64).prop_map(SeminarId), draw_version())
        .prop_map(|(id, version)| SeminarPoint { id, version })
}

fn draw_lifecycle() -> impl Strategy<Value = Lifecycle> {
    let origin = option::of(draw_register(draw_point()));
    (
        any::<bool>(),
        option::of(draw_version()),
        option::of(draw_point()),
        origin,
    )
        .prop_map(|(is_confirmed, end, predecessor, origin)| Lifecycle {
            is_confirmed,
            end,
            predecessor,
            origin,
        })
}

/// Draws one of three questions under its first ID, after an undo, or withdrawn.
fn draw_question_id() -> impl Strategy<Value = QuestionId> {
    (0..3u64, 0..3usize).prop_map(|(bits, index)| {
        let id = QuestionId::from_random_bits(bits);
        [id, id.get_restored_id(), id.get_withdrawn_id()][index]
    })
}

fn draw_question() -> impl Strategy<Value = Question> {
    (draw_question_id(), "[ab]").prop_map(|(id, text)| Question {
        id,
        asker: "Mons".into(),
        text,
    })
}

fn draw_entry() -> impl Strategy<Value = (QuestionKey, QueueEntry)> {
    let entry = prop_oneof![
        draw_register(draw_question().prop_map(Arc::new)).prop_map(QueueEntry::Open),
        draw_question_id().prop_map(QueueEntry::Removed),
    ];
    entry.prop_map(|entry| (entry.get_id().get_key(), entry))
}

fn draw_reply() -> impl Strategy<Value = (QuestionKey, Register<Arc<Reply>>)> {
    let reply =
        (draw_question(), "[ab]").prop_map(|(question, text)| Arc::new(Reply { question, text }));
    draw_register(reply).prop_map(|reply| (reply.value.question.id.get_key(), reply))
}

fn draw_answer() -> impl Strategy<Value = (StationId, Answer)> {
    (0..3u64, 0..2u16, 0..2u32, option::of(0..2u32), 0..2u16).prop_map(
        |(id, revision, process_id, replaced_process_id, count)| {
            let version = AnswerVersion {
                revision,
                process_id,
                replaced_process_id,
            };
            let (name, counts) = ("Mons".into(), [count, 1, 0, 0, 0, 0, 0, 0]);
            (
                StationId(id),
                Answer {
                    version,
                    name,
                    counts,
                },
            )
        },
    )
}

fn draw_poll() -> impl Strategy<Value = (PollId, PollState)> {
    let content = option::of("[ab]".prop_map(|question| {
        let (kind, options) = (PollKind::RollCall, Vec::new());
        Arc::new(PollContent {
            kind,
            question,
            options,
        })
    }));
    let phase =
        proptest::sample::select(&[PollPhase::Open, PollPhase::Closed, PollPhase::Published]);
    let result = option::of((0..2u32, draw_version(), vec(0..2u32, 1)).prop_map(
        |(station_count, version, counts)| PollResult {
            station_count,
            version,
            counts,
        },
    ));
    let poll = (
        draw_version(),
        content,
        phase,
        any::<bool>(),
        result,
        vec(draw_answer(), 0..3),
    )
        .prop_map(
            |(version, content, phase, is_removed, result, answers)| PollState {
                version,
                content,
                phase,
                is_removed,
                result,
                answers: Arc::new(answers.into_iter().collect()),
            },
        );
    ((0..2u64).prop_map(PollId), poll)
}

fn draw_state() -> impl Strategy<Value = SeminarState> {
    let title = option::of(draw_register("[ab]?".prop_map(Arc::<str>::from)));
    (
        draw_lifecycle(),
        title,
        vec(draw_entry(), 0..4),
        vec(draw_reply(), 0..3),
        vec(draw_poll(), 0..3),
    )
        .prop_map(
            |(lifecycle, title, questions, replies, polls)| SeminarState {
                lifecycle,
                title,
                questions: Arc::new(questions.into_iter().collect()),
                replies: Arc::new(replies.into_iter().collect()),
                polls: Arc::new(polls.into_iter().collect()),
            },
        )
}

fn join_states(first: &SeminarState, second: &SeminarState) -> SeminarState {
    let mut state = first.clone();
    merge_state(&mut state, second);
    state
}

/// Returns an equal state that shares no map with `state`.
fn copy_through_encoding(state: &SeminarState) -> SeminarState {
    let mut bytes = Vec::new();
    state.write(&mut bytes);
    SeminarState::read(&mut Reader::new(&bytes)).unwrap()
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 4000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Default::default()
    })]

    #[test]
    fn merge_is_commutative(first in draw_state(), second in draw_state()) {
        prop_assert_eq!(join_states(&first, &second), join_states(&second, &first));
    }

    #[test]
    fn merge_is_associative(first in draw_state(), second in draw_state(), third in draw_state()) {
        prop_assert_eq!(
            join_states(&join_states(&first, &second), &third),
            join_states(&first, &join_states(&second, &third))
        );
    }

    #[test]
    fn merge_is_idempotent_and_the_empty_state_is_its_identity(state in draw_state()) {
        prop_assert_eq!(&join_states(&state, &copy_through_encoding(&state)), &state);
        prop_assert_eq!(&join_states(&SeminarState::default(), &state), &state);
    }

    #[test]
    fn end_and_withdrawal_are_final(state in draw_state(), other in draw_state()) {
        let joined = join_states(&state, &other);
        prop_assert!(joined.lifecycle.end >= state.lifecycle.end);
        for (key, entry) in state.questions.iter() {
            if *entry == QueueEntry::Removed(entry.get_id().get_withdrawn_id()) {
                prop_assert_eq!(&joined.questions[key], entry);
            }
        }
    }
}
