//! Source lists, descriptions, the pointer and focus areas.

use lectern_types::limits::*;
use lectern_types::*;

use crate::network::Network;

pub fn build_areas(count: usize, label: &str) -> Vec<FocusArea> {
    let build_area = |index| FocusArea {
        rectangle: Rectangle {
            top_left: Point {
                x: index as u16,
                y: label.len() as u16,
            },
            bottom_right: Point {
                x: MAX_COORDINATE,
                y: 900,
            },
        },
        label: label.into(),
    };
    (0..count).map(build_area).collect()
}

pub fn build_pointer(x: usize) -> Option<Pointer> {
    Some(Pointer {
        position: Point {
            x: x as u16 % MAX_COORDINATE,
            y: 9,
        },
        scene: SceneId(3),
    })
}

#[test]
fn state_arrives_in_time_and_within_budget_under_a_1000_hz_pointer() {
    for (description_bytes, area_count, label_bytes) in [
        (1, 1, 0),
        (2000, 4, 40),
        (4000, 256, 0),
        (8000, 100, 80),
        (MAX_DESCRIPTION_BYTES, 1, 1),
        (MAX_DESCRIPTION_BYTES, 256, 30),
        (MAX_DESCRIPTION_BYTES, MAX_FOCUS_AREA_COUNT, MAX_LABEL_BYTES),
    ] {
        let mut network = Network::new(300);
        let description = "d".repeat(description_bytes);
        let label = "l".repeat(label_bytes);
        let areas = build_areas(area_count, &label);
        network.stations[0].set_sources(network.now, Some(MediaSet::ALL));
        network.stations[0]
            .set_description(network.now, description.clone())
            .unwrap();
        network.stations[0]
            .set_focus(network.now, areas.clone(), SceneId(3))
            .unwrap();

        let fade_allowance_ms = 400;
        let limit_ms = 3000 + (description_bytes + area_count * label_bytes) / 4;
        for step in 0..limit_ms - fade_allowance_ms {
            network.stations[0]
                .set_pointer(build_pointer(step))
                .unwrap();
            network.advance_ms(1);
        }

        for view in &network.views {
            let holder = view.holders[0].as_ref().unwrap();
            assert_eq!(holder.sources, MediaSet::ALL);
            assert!(
                *holder.description == description,
                "{description_bytes}-byte description"
            );
            assert!(
                view.focus
                    .rectangles
                    .iter()
                    .eq(areas.iter().map(|area| &area.rectangle))
            );
            assert!(
                *view.focus.labels == vec![label.clone(); area_count],
                "{area_count} labels"
            );
            assert_eq!(view.focus.scene, SceneId(3));
        }
        network.assert_within_budget();
    }
}

#[test]
fn frequent_focus_changes_neither_mix_labels_nor_starve_the_description() {
    let mut network = Network::new(50);
    network.stations[0]
        .set_description(network.now, "d".repeat(32_000))
        .unwrap();
    for step in 0..110 {
        let areas = build_areas(4, &"l".repeat(step % 40));
        network.stations[0]
            .set_focus(network.now, areas, SceneId(0))
            .unwrap();
        network.advance_ms(100);
        for focus in network.views.iter().map(|view| &view.focus) {
            for (rectangle, label) in focus.rectangles.iter().zip(&*focus.labels) {
                assert_eq!(usize::from(rectangle.top_left.y), label.len());
            }
        }
    }
    for view in &network.views {
        assert_eq!(view.holders[0].as_ref().unwrap().description.len(), 32_000);
    }
}

#[test]
fn reordering_never_moves_the_pointer_backwards() {
    let mut network = Network::new(2);
    let mut previous_x = 0;
    for step in 0..3000 {
        network.stations[0]
            .set_pointer(build_pointer(step.min(2000)))
            .unwrap();
        network.advance_ms(1);
        let x = network.views[1]
            .pointer
            .map_or(0, |pointer| pointer.position.x);
        assert!(x >= previous_x);
        previous_x = x;
    }
    assert_eq!(previous_x, 2000);
}

#[test]
fn earlier_presenters_state_is_never_shown() {
    let mut network = Network::new(4);
    network.stations[0].set_pointer(build_pointer(5)).unwrap();
    network.stations[0]
        .set_focus(network.now, build_areas(2, "a"), SceneId(0))
        .unwrap();
    network.advance_ms(1000);
    assert_eq!(network.views[3].pointer, build_pointer(5));
    for presenter_index in [1, 0] {
        network.set_floor(&[0, 1], Some(presenter_index));
        for _ in 0..1000 {
            assert!(
                network
                    .views
                    .iter()
                    .all(|view| view.pointer.is_none() && view.focus == Focus::default())
            );
            network.advance_ms(1);
        }
    }
}

#[test]
fn cleared_description_disappears() {
    let mut network = Network::new(2);
    for text in ["Title", ""] {
        network.stations[0]
            .set_description(network.now, text.into())
            .unwrap();
        network.advance_ms(1000);
        assert_eq!(
            &*network.views[1].holders[0].as_ref().unwrap().description,
            text
        );
    }
}

#[test]
fn invalid_input_is_refused_and_changes_nothing() {
    let mut network = Network::new(2);
    let (now, scene) = (network.now, SceneId(0));
    assert_eq!(
        network.stations[1].set_pointer(build_pointer(1)),
        Err(CommandError::NotPresenter)
    );
    let presenter = &mut network.stations[0];
    let mut inverted_areas = build_areas(2, "");
    inverted_areas[1].rectangle.bottom_right.x = 0;
    assert_eq!(
        presenter.set_focus(now, inverted_areas, scene),
        Err(CommandError::InvertedRectangle(1))
    );
    let results = [
        presenter.set_description(now, "d".repeat(MAX_DESCRIPTION_BYTES + 1)),
        presenter.set_focus(now, build_areas(MAX_FOCUS_AREA_COUNT + 1, ""), scene),
        presenter.set_focus(now, build_areas(1, &"l".repeat(MAX_LABEL_BYTES + 1)), scene),
        presenter.set_pointer(Some(Pointer {
            position: Point {
                x: 0,
                y: MAX_COORDINATE + 1,
            },
            scene,
        })),
        presenter.ask_question(now, "q".repeat(MAX_QUESTION_BYTES + 1)),
        presenter.ask_question(now, "語".repeat(MAX_QUESTION_BYTES / 3 + 10)),
    ];
    assert_eq!(
        results.map(|result| result.unwrap_err().to_string()),
        [
            "the description is 1 character too long for the limit of 65536 bytes",
            "257 focus areas are too many: the limit is 256",
            "the label of focus area 1 is 1 character too long for the limit of 256 bytes",
            "a point is outside the screen",
            "the question is 1 character too long for the limit of 500 bytes",
            "the question is 10 characters too long for the limit of 500 bytes",
        ]
    );
    assert_eq!(presenter.poll_view(), None);
}

#[test]
fn title_survives_a_hand_over_but_does_not_enter_the_next_seminar() {
    let mut network = Network::new(4);
    let assert_title = |network: &mut Network, expected_title: &str| {
        network.advance_ms(2000);
        for view in &network.views {
            assert_eq!(&*view.title, expected_title);
        }
    };
    let description = "é".repeat(MAX_TITLE_BYTES) + "\nDetails";
    network.stations[0]
        .set_description(network.now, description)
        .unwrap();
    let title = "é".repeat(MAX_TITLE_BYTES / 2);
    assert_title(&mut network, &title);

    network.set_floor(&[0, 1], Some(1));
    network.set_floor(&[1], Some(1));
    network.stations[3] = lectern_state::SoftState::new("late".into(), network.now, 0);
    network.views[3] = StateView::default();
    network.set_floor(&[1], Some(1));
    assert_title(&mut network, &title);

    network.release_floor(1);
    network.advance_ms(45_000);
    network.set_floor(&[2], Some(2));
    assert_title(&mut network, "");
}
