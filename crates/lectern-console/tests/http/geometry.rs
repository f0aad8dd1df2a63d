//! Coordinates and identifiers survive a round trip through JSON.

use lectern_console::api::{Area, GrantText, Position, QuestionIdText};
use lectern_types::{GrantId, MAX_COORDINATE, Point, QuestionId, Rectangle, Slot};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

fn round_trip<T: serde::Serialize + serde::de::DeserializeOwned>(value: &T) -> T {
    serde_json::from_str(&serde_json::to_string(value).unwrap()).unwrap()
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn coordinates_are_unchanged([x1, y1, x2, y2] in proptest::array::uniform4(0..=MAX_COORDINATE)) {
        let top_left = Point { x: x1.min(x2), y: y1.min(y2) };
        let rectangle = Rectangle { top_left, bottom_right: Point { x: x1.max(x2), y: y1.max(y2) } };
        prop_assert_eq!(round_trip(&Position::new(top_left, None)).to_point()?, top_left);
        prop_assert_eq!(round_trip(&Area::new(rectangle, None)).to_focus_area()?.rectangle, rectangle);
    }

    #[test]
    fn identifiers_are_unchanged(slot_index in 0..4_usize, nonce: u64) {
        let identifiers = (GrantText(GrantId { slot: Slot::ALL[slot_index], nonce }), QuestionIdText(QuestionId(nonce)));
        prop_assert_eq!(round_trip(&identifiers), identifiers);
    }
}
