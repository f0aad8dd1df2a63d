//! A deck keeps its position and its shown pages while it is the same deck, and only then.

use super::*;

fn export_images(network: &TestNetwork, source: &str, count: usize) {
    let command_line =
        format!("ffmpeg -v error -y -f lavfi -i {source} -frames:v {count} slides/%d.png");
    crate::network::run_to_success(&mut network.create_command(&command_line));
}

#[test]
fn unfinished_export_does_not_turn_the_deck() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    fs::create_dir(network.get_path("slides")).unwrap();
    export_images(&network, "testsrc2=s=320x240", 4);
    let lecturer = DeckStation::start(&mut network, 0, "--screen-input slides");
    lecturer.turn_page(3);
    lecturer.acquire_floor();
    lecturer.wait_for_page(3);
    for number in 2..=4 {
        fs::remove_file(network.get_path(&format!("slides/{number}.png"))).unwrap();
    }
    // The station opens files that have not changed between two checks, which are 1 s apart.
    std::thread::sleep(Duration::from_secs(3));
    assert_eq!(lecturer.get_deck().page, 3);
    export_images(&network, "testsrc=s=320x240", 5);
    wait_until("the new files are on air at the same page", TIMEOUT, || {
        let mut decks = lecturer.get_state().shown_decks.into_iter().flatten();
        decks.find(|deck| (deck.page, deck.page_count) == (Some(3), 5))
    });
}

#[test]
fn shown_pages_outlast_a_restart_on_the_first_page_but_not_a_revised_deck() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let lecturer = DeckStation::start(&mut network, 0, "");
    let viewer = DeckStation::start(&mut network, 1, "");
    assert_eq!(lecturer.upload_deck(&create_blank_deck(3)).0, 200);
    lecturer.acquire_floor();
    for page in [2, 3, 1] {
        lecturer.turn_page(page);
        viewer.wait_for_page(page);
    }
    let get_shown_deck = |page| {
        let slot_index = viewer.wait_for_page(page);
        viewer.get_state().shown_decks[slot_index].clone().unwrap()
    };
    let old_deck = get_shown_deck(1);
    lecturer.kill_at_page(&network, 1);
    let lecturer = DeckStation::start(&mut network, 0, "");
    lecturer.acquire_floor();
    lecturer.wait_for_page(1);
    lecturer.turn_page(2);
    let deck = get_shown_deck(2);
    assert_eq!((deck.id, deck.shown_pages), (old_deck.id, vec![1, 2, 3]));

    assert_eq!(lecturer.upload_deck(&create_blank_deck(3)).0, 200);
    assert_eq!(get_shown_deck(1).shown_pages, [1]);
}

#[test]
fn restart_at_a_page_that_fails_shows_the_page_that_was_on_air() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let lecturer = DeckStation::start(&mut network, 0, "");
    let pages = [(PAGE_BOX, "", ""), (PAGE_BOX, "", ""), DAMAGED_PAGE];
    assert_eq!(lecturer.upload_deck(&write_pdf(&pages, &[])).0, 200);
    lecturer.turn_page(2);
    lecturer.acquire_floor();
    lecturer.wait_for_page(2);
    lecturer.turn_page(3);
    lecturer.kill_at_page(&network, 3);
    let lecturer = DeckStation::start(&mut network, 0, "");
    lecturer.acquire_floor();
    wait_until("page 2 is sent", TIMEOUT, || {
        lecturer
            .get_state()
            .own
            .screen
            .filter(|screen| screen.page == Some(2))
    });
    lecturer.wait_for_page(2);
    assert_eq!(lecturer.get_deck().page, 3);
}
