//! Updates that are appended to an encoded question list.

use std::ops::Range;

use lectern_types::{Question, QuestionId};
use lectern_wire::state::{Item, ItemKind, Queue, Register, Version};

fn build_queue(open_ids: Range<u64>, dismissed_ids: Range<u64>) -> Item {
    let build_question = |id| Register {
        version: Version(id),
        value: Question {
            id: QuestionId(id),
            asker: "asker".into(),
            text: format!("question {id}"),
        }
        .into(),
    };
    Item::Queue(Queue {
        questions: open_ids.map(build_question).collect(),
        removed_ids: dismissed_ids.map(QuestionId).collect(),
    })
}

#[test]
fn updates_add_and_dismiss_questions_after_any_padding() {
    let mut item = build_queue(149..152, 0..149);
    let mut bytes = item.to_bytes();
    for (padding_bytes, newer) in [
        (0, build_queue(149..154, 0..149)),
        (1, build_queue(152..154, 2..152)),
        (999, build_queue(155..157, 5..155)),
    ] {
        bytes.resize(bytes.len() + padding_bytes, 0);
        bytes.extend(item.encode_update(&newer).unwrap());
        item = Item::parse(ItemKind::Queue, &bytes).unwrap();
        assert_eq!(item, newer);
    }
}

#[test]
fn removal_without_a_dismissal_has_no_update() {
    let update = build_queue(0..3, 0..0).encode_update(&build_queue(1..3, 0..0));
    assert_eq!(update, None);
}

#[test]
fn invalid_update_is_refused() {
    let excess_question = build_queue(0..0, 0..0).encode_update(&build_queue(150..151, 0..0));
    for suffix in [
        vec![0],
        vec![1],
        vec![2, 0, 0, 0, 0],
        excess_question.unwrap(),
    ] {
        let bytes = [build_queue(0..150, 0..0).to_bytes(), suffix].concat();
        assert!(Item::parse(ItemKind::Queue, &bytes).is_err());
    }
}
