//! The items and summary fields of chairing survive a round trip, and damage never breaks a parser.

use std::sync::Arc;

use lectern_types::*;
use lectern_wire::state::*;

fn build_answers(names: &[&str]) -> AnswerList {
    let answers = Vec::from_iter(names.iter().map(|&name| Answer {
        name: name.into(),
        is_name_shared: true,
        process_id: 3,
        revision: 4,
        replaced_process_id: Some(5),
        counts: [0, 1, 0, 0, 0, 0, 0, 9999],
    }));
    let mut list = AnswerList::new(PollId(1));
    list.merge_answers(&answers);
    list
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
fn every_accepted_item_has_exactly_one_encoding() {
    let poll = Arc::new(Poll {
        id: PollId(1),
        previous_id: Some(PollId(2)),
        kind: PollKind::Poll,
        question: "Où?".into(),
        options: vec!["A".into(), "B".into()],
        phase: PollPhase::Published,
        result: Some(Tally {
            counts: vec![1, 2],
            station_count: 3,
        }),
    });
    let answers = build_answers(&["Mons", "Liège"]);
    let question = Question {
        id: QuestionId(1),
        asker: "Mons".into(),
        text: "Why?".into(),
    };
    let text = "Because.".into();
    let replies = [Reply { question, text }];
    for item in [
        Item::Poll(Some(poll.clone())),
        Item::Answers(Some(answers.clone())),
        Item::PollSubmission(Some(PollSubmission {
            answer: answers.answers().first().cloned(),
            counted_answers: answers,
        })),
        Item::Replies(replies.clone().into()),
        Item::ReplyChanges(ReplyChanges {
            replies: replies.into(),
            next_id: Some(QuestionId(2)),
            removed_ids: vec![QuestionId(3)],
        }),
        Item::TitleOffer(Some(TitleOffer {
            title: "Optics".into(),
            replaced_checksum: 4,
            rank: 5,
            has_seen_replacement: true,
        })),
    ] {
        let (kind, bytes) = (item.kind(), item.to_bytes());
        assert_eq!(Item::parse(kind, &bytes), Ok(item));
        for copy in list_damaged_copies(&bytes) {
            if let Ok(damaged_item) = Item::parse(kind, &copy) {
                assert_eq!(damaged_item.to_bytes(), copy);
            }
        }
    }
}

#[test]
fn update_adds_only_the_new_answers() {
    let [old, new] =
        [&["Mons"][..], &["Liège", "Mons"]].map(|names| Item::Answers(Some(build_answers(names))));
    let update = old.encode_update(&new).unwrap();
    assert!(update.len() < new.to_bytes().len());
    let bytes = [old.to_bytes(), vec![0; 5], update].concat();
    assert_eq!(
        Item::parse_with_updates(ItemKind::Answers, &bytes),
        Ok(new.clone())
    );
    assert_eq!(new.encode_update(&old), None);
}

#[test]
fn summary_with_every_field_survives_a_round_trip() {
    let (id, action) = (CountdownId(7), SpeakerAction::Release);
    let body = StateBody::Summary(Summary {
        seminar_id: Some(SeminarId(4)),
        directives: Directives {
            order: Some(SeminarOrder {
                poll: Some(PollOrder {
                    id_bits: 7,
                    rank: u32::MAX,
                    is_opened_by_presenter: true,
                    answer_checksum: Some(9),
                }),
            }),
            seminar: Some(SeminarTag {
                id: SeminarId(4),
                continued_id: Some(SeminarId(5)),
            }),
            lineage: Some(SeminarLineage {
                rank: 6,
                predecessor: Some(Predecessor {
                    is_timed_out: true,
                    id: SeminarId(3),
                    rank: 2,
                    is_ended: true,
                }),
            }),
            end_time: Some(lectern_wire::WireTime(8)),
            is_title_new: true,
            poll_opening_time: Some(lectern_wire::WireTime(12)),
            continued_rank: Some(13),
            title_order: Some(TitleOrder {
                rank: 11,
                checksum_bits: 12,
                is_cleared: true,
            }),
            is_end_repeated: true,
            is_slot_reserved: true,
            is_ended: true,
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
            released_nonce_bits: Some(10),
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
