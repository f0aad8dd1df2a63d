//! The items and summary fields of chairing survive a round trip, and damage never breaks a parser.

use std::sync::Arc;

use lectern_types::*;
use lectern_wire::state::*;

const POINT: SeminarPoint = SeminarPoint {
    id: SeminarId(3),
    version: Version(70_000),
};
const LIFECYCLE: Lifecycle = Lifecycle {
    is_confirmed: true,
    end: Some(Version(8)),
    predecessor: Some(POINT),
    origin: Some(Register {
        version: Version(6),
        value: POINT,
    }),
};
const ANSWER_VERSION: AnswerVersion = AnswerVersion {
    revision: 1,
    process_id: 3,
    replaced_process_id: None,
};

fn build_register<T>(value: T) -> Register<T> {
    let version = Version(300);
    Register { version, value }
}

fn build_acknowledgements(station_count: u64) -> Item {
    let versions = (0..station_count).map(|index| (StationId(1 << 40 | index), ANSWER_VERSION));
    Item::Acknowledgements(Some(Acknowledgements {
        poll_id: PollId(1),
        is_closed: false,
        versions: Arc::new(versions.collect()),
    }))
}

/// Returns a submission in which every optional value is present.
fn build_submission() -> Submission {
    let question = Question {
        id: QuestionId(1),
        asker: "Mons".into(),
        text: "Why?".into(),
    };
    let ballot = Ballot {
        poll_id: PollId(1),
        station_id: StationId(1 << 47),
        answer: Answer {
            version: AnswerVersion {
                replaced_process_id: Some(5),
                ..ANSWER_VERSION
            },
            name: "Liège".into(),
            counts: [0, 1, 0, 0, 0, 0, 0, 9999],
        },
    };
    let poll = PollState {
        version: Version(9),
        content: Some(Arc::new(PollContent {
            kind: PollKind::Poll,
            question: "Où?".into(),
            options: vec!["A".into(), "B".into()],
        })),
        phase: PollPhase::Published,
        is_removed: true,
        result: Some(PollResult {
            station_count: 3,
            version: Version(10),
            counts: vec![1, 2],
        }),
        answers: Arc::new([(ballot.station_id, ballot.answer.clone())].into()),
    };
    let admitted = build_register(Arc::new(question.clone()));
    let entries = [
        QueueEntry::Open(admitted.clone()),
        QueueEntry::Removed(QuestionId(2)),
    ];
    let (key, text) = (question.id.get_key(), "Because.".into());
    Submission {
        questions: vec![admitted],
        state: SeminarState {
            lifecycle: LIFECYCLE,
            title: Some(build_register("Optics".into())),
            questions: Arc::new(
                entries
                    .map(|entry| (entry.get_id().get_key(), entry))
                    .into(),
            ),
            replies: Arc::new([(key, build_register(Reply { question, text }.into()))].into()),
            polls: Arc::new([(ballot.poll_id, poll)].into()),
        },
        ballot: Some(ballot),
        offer: Some(Offer {
            point: POINT,
            last_version: Version(11),
            is_ended: true,
        }),
    }
}

/// Returns every prefix of `bytes`, and `bytes` with each bit flipped in turn.
fn list_damaged_copies(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let flipped_copies = (0..8 * bytes.len()).map(|bit_index| {
        let mut copy = bytes.to_vec();
        copy[bit_index / 8] ^= 1 << (bit_index % 8);
        copy
    });
    flipped_copies.chain((0..bytes.len()).map(|length| bytes[..length].to_vec()))
}

#[test]
fn every_accepted_item_survives_a_round_trip() {
    let submission = build_submission();
    for item in [
        Item::Queue(Queue {
            questions: submission.questions.clone().into(),
            removed_ids: [QuestionId(3)].into(),
        }),
        Item::TitleAndPoll(submission.state.clone()),
        build_acknowledgements(2),
        Item::Submission(submission.into()),
    ] {
        let (kind, bytes) = (item.kind(), item.to_bytes());
        assert_eq!(Item::parse(kind, &bytes), Ok(item));
        for copy in list_damaged_copies(&bytes) {
            if let Ok(damaged_item) = Item::parse(kind, &copy) {
                assert_eq!(
                    Item::parse(kind, &damaged_item.to_bytes()),
                    Ok(damaged_item)
                );
            }
        }
    }
}

#[test]
fn body_of_a_short_grant_survives_a_round_trip_and_skips_unknown_fields() {
    let mut body = build_submission().to_body(POINT);
    lectern_wire::field::write_field(&mut body, 99, |value| value.push(1));
    assert_eq!(
        Submission::parse_body(&body),
        Ok((POINT, build_submission()))
    );
}

#[test]
fn update_adds_only_the_new_acknowledgements() {
    let [old, new] = [9999, 10_000].map(build_acknowledgements);
    let update = old.encode_update(&new).unwrap();
    assert_eq!(update.len(), 11 + 11);
    let bytes = [old.to_bytes(), vec![0; 5], update].concat();
    assert!(bytes.len() <= MAX_ITEM_BYTES);
    assert_eq!(
        Item::parse(ItemKind::Acknowledgements, &bytes),
        Ok(new.clone())
    );
    assert_eq!(new.encode_update(&old), None);
}

#[test]
fn summary_with_every_field_survives_a_round_trip() {
    let (id, action) = (CountdownId(7), SpeakerAction::Release);
    let body = StateBody::Summary(Summary {
        seminar_id: Some(SeminarId(4)),
        clock: Version(5),
        lifecycle: LIFECYCLE,
        directives: Directives {
            is_slot_reserved: true,
            exclusive_title_version: Some(Version(11)),
            exclusive_poll_id: Some(PollId(12)),
            candidate_id: Some(SeminarId(13)),
            called_id: Some(QuestionId(1)),
            requests: [
                None,
                None,
                None,
                Some(SpeakerRequest {
                    nonce: 2,
                    id,
                    action,
                }),
            ],
        },
        report: SpeakerReport {
            is_role_released: true,
            is_idle: true,
            has_ended_seminar: true,
            is_file_only: false,
            accepted_call_id: Some(QuestionId(3)),
            countdown: Some(Countdown {
                id,
                action,
                cause: CountdownCause::Idle,
                status: CountdownStatus::Complied,
            }),
        },
        ..Default::default()
    });
    let bytes = body.to_bytes();
    assert_eq!(StateBody::parse(&bytes), Ok(body));
    for copy in list_damaged_copies(&bytes) {
        if let Ok(damaged_body) = StateBody::parse(&copy) {
            assert_eq!(StateBody::parse(&damaged_body.to_bytes()), Ok(damaged_body));
        }
    }
}
