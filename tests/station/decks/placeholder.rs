//! Turns to pages that render slowly.

use std::fs;
use std::time::{Duration, Instant};

use lectern_trace::scenario::Profile;

use super::{DeckStation, OPTIONS, create_blank_deck};
use crate::network::{TIMEOUT, TestNetwork};
use crate::support::wait_until;

const FRESHNESS_LIMIT: Duration = Duration::from_secs(2);
const SLOW_RENDERER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/slow-pdftoppm");

#[test]
fn placeholder_replaces_the_old_page_in_time_until_the_new_one_is_ready() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let path = network.get_path("pdftoppm");
    std::os::unix::fs::symlink(SLOW_RENDERER, &path).unwrap();
    let (mut command, console) = network.create_station_command(0, OPTIONS);
    command.env("PATH", format!(".:{}", std::env::var("PATH").unwrap()));
    let lecturer = DeckStation::from_command(&network, 0, command, console);
    let viewer = DeckStation::start(&mut network, 1, "");
    assert_eq!(lecturer.upload_deck(&create_blank_deck(40)).0, 200);
    lecturer.acquire_floor();
    let slot_index = viewer.wait_for_page(1);

    // The renderer of pages ahead is held at page 3, so page 30 is not prepared either.
    for (page, expected_page) in [(3, None), (30, Some(30)), (3, None)] {
        let turn_time = Instant::now();
        lecturer.turn_page(page);
        wait_until("the screen changes", TIMEOUT, || {
            let deck = viewer.get_state().shown_decks[slot_index].take()?;
            (deck.page == expected_page).then_some(())
        });
        assert!(turn_time.elapsed() < FRESHNESS_LIMIT, "page {page}");
        let expected_placeholder = expected_page.is_none().then_some(page);
        assert_eq!(lecturer.get_deck().placeholder_page, expected_placeholder);
    }
    fs::remove_file(path).unwrap();
    viewer.wait_for_page(3);
    assert_eq!(lecturer.get_deck().placeholder_page, None);
}
