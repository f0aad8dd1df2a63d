//! Decks on real stations: uploads, restarts, changed files, and files that exceed the limits.

mod disks;
mod handout;
mod placeholder;
mod restarts;
mod revisions;
mod sources;

use std::fs;
use std::net::SocketAddr;
use std::process::Command;
use std::time::{Duration, Instant};

use lectern_codec::{PictureSize, VideoDecoder, compute_psnr};
use lectern_deck::Document;
use lectern_generator::{DeckKind, create_deck, write_pdf};
use lectern_station::{DeckView, ProblemKind};
use lectern_trace::scenario::Profile;
use lectern_types::MediaKind;
use serde_json::json;

use crate::network::{TIMEOUT, TestNetwork, TestStation};
use crate::support::wait_until;

const OPTIONS: &str = "--state-directory state";
const PAGE_BOX: &str = "/MediaBox[0 0 960 540]";
/// Each filter makes its input 64 times as long. The second word unpacks to their end markers.
const EXPANDING_PAGE: (&str, &str, &str) = (
    PAGE_BOX,
    "/Filter[/AHx/RL/RL/RL/RL/RL/RL]",
    "8181 0806040200808080808080>",
);
const DAMAGED_PAGE: (&str, &str, &str) = (PAGE_BOX, "/Filter/FlateDecode", "damaged");

fn create_blank_deck(page_count: usize) -> Vec<u8> {
    write_pdf(&vec![(PAGE_BOX, "", ""); page_count], &[])
}

struct DeckStation {
    station: TestStation,
    console: SocketAddr,
}

impl std::ops::Deref for DeckStation {
    type Target = TestStation;

    fn deref(&self) -> &TestStation {
        &self.station
    }
}

impl DeckStation {
    fn start(network: &mut TestNetwork, index: usize, options: &str) -> Self {
        let (command, console) =
            network.create_station_command(index, &format!("{OPTIONS} {options}"));
        Self::from_command(network, index, command, console)
    }

    fn from_command(
        network: &TestNetwork,
        index: usize,
        command: Command,
        console: SocketAddr,
    ) -> Self {
        let log_path = network.get_path(&format!("station-{index}.log"));
        let station = TestStation::start(command, console, &log_path);
        Self { station, console }
    }

    /// Returns the status and the body of the response.
    fn upload_deck(&self, data: &[u8]) -> (u16, String) {
        let request = ureq::put(format!("http://{}/api/deck", self.console)).config();
        let mut response = request
            .proxy(None)
            .http_status_as_error(false)
            .build()
            .send(data)
            .unwrap();
        (
            response.status().into(),
            response.body_mut().read_to_string().unwrap(),
        )
    }

    fn turn_page(&self, page: usize) {
        self.send_command("PUT", "/api/deck/page", json!({"page": page}));
    }

    fn get_deck(&self) -> DeckView {
        self.get_state().deck.expect("a deck is open")
    }

    /// Waits until this station outputs `page` of any speaker, and returns that speaker's slot.
    #[track_caller]
    fn wait_for_page(&self, page: usize) -> usize {
        wait_until(&format!("page {page} is output"), TIMEOUT, || {
            let mut decks = self.get_state().shown_decks.into_iter();
            decks.position(|deck| deck.is_some_and(|deck| deck.page == Some(page)))
        })
    }

    /// Waits until the state directory holds `page`, and kills the station.
    fn kill_at_page(mut self, network: &TestNetwork, page: usize) {
        wait_for_saved_page(network, page);
        self.station.process.send_signal(nix::sys::signal::SIGKILL);
        self.station.process.wait_for_exit(TIMEOUT).unwrap();
    }
}

fn wait_for_saved_page(network: &TestNetwork, page: usize) {
    wait_until("the position is saved", TIMEOUT, || {
        let mut directories = fs::read_dir(network.get_path("state")).ok()?.flatten();
        directories.find(|directory| {
            let text = fs::read_to_string(directory.path().join("position.json"));
            text.is_ok_and(|text| text.contains(&format!("\"page_index\":{},", page - 1)))
        })
    });
}

/// Removes the files of the only saved deck, which is what a failed disk leaves of them.
fn remove_uploaded_files(network: &TestNetwork) {
    let entries = network.get_path("state").read_dir().unwrap();
    let mut paths = entries.map(|entry| entry.unwrap().path().join("files"));
    fs::remove_dir_all(paths.find(|path| path.exists()).unwrap()).unwrap();
}

#[test]
fn uploaded_deck_is_the_screen_and_keeps_its_page_through_a_restart() {
    let mut network = TestNetwork::start(Profile::Lossy, 2);
    let data = create_deck(DeckKind::Ordinary, 5, 8);
    let lecturer = DeckStation::start(&mut network, 0, "");
    let viewer = DeckStation::start(&mut network, 1, "");
    let send_turn = |page| {
        let response =
            lecturer
                .client
                .send_request("PUT", "/api/deck/page", Some(&json!({"page": page})));
        response.unwrap().status
    };
    assert_eq!(send_turn(1), 409);
    assert_eq!(lecturer.upload_deck(&data).0, 200);
    lecturer.acquire_floor();
    viewer.wait_for_page(1);
    assert_eq!([0, 9, 7].map(send_turn), [400, 400, 200]);
    let slot_index = viewer.wait_for_page(7);
    assert_eq!(
        viewer.get_state().shown_decks[slot_index]
            .as_ref()
            .unwrap()
            .shown_pages,
        [1, 7]
    );

    fs::write(network.get_path("deck.pdf"), data).unwrap();
    let document = Document::open(&network.get_path("deck.pdf")).unwrap();
    let expected = document
        .render_page(6, PictureSize::FULL_HD)
        .unwrap()
        .picture;
    wait_until("the viewer has page 7 at full quality", TIMEOUT, || {
        let url = format!("http://{}/api/slots/{slot_index}/pages/7", viewer.console);
        let response = ureq::get(url).config().proxy(None).build().call();
        let keyframe = response.unwrap().body_mut().read_to_vec().unwrap();
        let picture = VideoDecoder::new().unwrap().decode(&keyframe).unwrap();
        (compute_psnr(&expected, &picture) >= 46.0).then_some(())
    });

    lecturer.kill_at_page(&network, 7);
    let lecturer = DeckStation::start(&mut network, 0, "");
    assert_eq!(
        (lecturer.get_deck().page, lecturer.get_deck().page_count),
        (7, 8)
    );
    assert_eq!(lecturer.get_state().own.requested_media, None);
    assert_eq!(
        DeckStation::start(&mut network, 2, "").get_state().deck,
        None
    );

    lecturer.send_command("DELETE", "/api/deck", json!({}));
    assert_eq!(lecturer.get_state().deck, None);
    wait_until("the deck's files are removed", TIMEOUT, || {
        (fs::read_dir(network.get_path("state")).unwrap().count() == 0).then_some(())
    });
}

#[test]
fn closing_a_deck_returns_to_the_screen_input_only_if_that_was_on_air() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    fs::write(network.get_path("exam.pdf"), create_blank_deck(1)).unwrap();
    let lecturer = DeckStation::start(&mut network, 0, "--screen-input exam.pdf");
    let request_floor =
        |media| lecturer.send_command("POST", "/api/floor", json!({"media": [media]}));
    for (media, is_released, expected) in [
        ("audio", false, false),
        ("screen", false, true),
        ("screen", true, false),
    ] {
        request_floor(media);
        for page_count in [2, 3] {
            assert_eq!(lecturer.upload_deck(&create_blank_deck(page_count)).0, 200);
        }
        if is_released {
            lecturer.send_command("DELETE", "/api/floor", json!({}));
            request_floor("screen");
        }
        lecturer.send_command("DELETE", "/api/deck", json!({}));
        let requested_media = lecturer.get_state().own.requested_media.unwrap();
        assert_eq!(
            requested_media.contains(MediaKind::Screen),
            expected,
            "{media} {is_released}"
        );
        assert_eq!(lecturer.get_deck().name, "exam.pdf");
    }
}

#[test]
fn configured_pdf_keeps_its_page_through_a_restart_and_a_new_export() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let path = network.get_path("talk.pdf");
    fs::write(&path, create_deck(DeckKind::Ordinary, 1, 4)).unwrap();
    let lecturer = DeckStation::start(&mut network, 0, "--screen-input talk.pdf");
    assert!(!lecturer.get_deck().is_advancing);
    lecturer.turn_page(3);
    lecturer.kill_at_page(&network, 3);

    let lecturer = DeckStation::start(&mut network, 0, "--screen-input talk.pdf");
    lecturer.acquire_floor();
    lecturer.wait_for_page(3);
    let data = create_deck(DeckKind::Ordinary, 2, 6);
    fs::write(&path, &data[..data.len() / 2]).unwrap();
    assert!(
        lecturer
            .wait_for_problem(ProblemKind::ScreenInput)
            .contains("damaged")
    );
    fs::write(&path, data).unwrap();
    wait_until("the new file is on air at the same page", TIMEOUT, || {
        let mut decks = lecturer.get_state().shown_decks.into_iter().flatten();
        decks.find(|deck| (deck.page, deck.page_count) == (Some(3), 6))
    });
}

#[test]
fn screen_follows_turns_that_are_faster_than_the_renderer() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let lecturer = DeckStation::start(&mut network, 0, "");
    // A busy host takes longer for a full-size page than a turn waits for it.
    lecturer.send_command("PUT", "/api/screen", json!({"size": "320x180"}));
    let pages = [(PAGE_BOX, "", "0 0 99 99 re f"); 2000];
    assert_eq!(lecturer.upload_deck(&write_pdf(&pages, &[])).0, 200);
    let slot_index = lecturer.acquire_floor().slot.index();
    lecturer.wait_for_page(1);

    // A stall of the renderer leaves the rest of a series of turns to placeholders, so there are several.
    let (mut turned_pages, mut passed_pages) = (Vec::new(), Vec::new());
    for last_page in (1001..2000).step_by(100).rev() {
        // These pages are too far from the earlier ones to have been prepared.
        for page in (last_page..last_page + 60).step_by(2).rev() {
            lecturer.turn_page(page);
            turned_pages.push(page);
            std::thread::sleep(Duration::from_millis(4));
        }
        lecturer.wait_for_page(last_page);
        let deck = lecturer.get_state().shown_decks[slot_index].clone();
        passed_pages = deck.unwrap().shown_pages.split_off(1);
        assert!(passed_pages.iter().all(|page| turned_pages.contains(page)));
        passed_pages.retain(|page| page % 100 != 1);
        if passed_pages.len() >= 3 {
            break;
        }
    }
    assert!(passed_pages.len() >= 3, "{passed_pages:?}");
}

#[test]
fn files_beyond_the_limits_are_refused_while_pages_keep_turning() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let lecturer = DeckStation::start(&mut network, 0, "");
    let pages = [
        (PAGE_BOX, "", "0 0 99 99 re f"),
        EXPANDING_PAGE,
        (PAGE_BOX, "", ""),
    ];
    assert_eq!(lecturer.upload_deck(&write_pdf(&pages, &[])).0, 200);
    let grant = lecturer.acquire_floor();
    lecturer.wait_for_page(1);
    assert!(
        lecturer
            .wait_for_problem(ProblemKind::ScreenInput)
            .starts_with("page 2 cannot be shown")
    );
    lecturer.turn_page(2);
    lecturer.wait_for_page(1);

    // Each form draws the next one 30 times, and the last is empty.
    let describe_resources = |number: usize| format!("/Resources<</XObject<</X {number} 0 R>>>>");
    let create_form = |index: usize| {
        let entries = format!(
            "/Subtype/Form/BBox[0 0 9 9]{}",
            describe_resources(index + 4)
        );
        (entries, "/X Do ".repeat(if index < 9 { 30 } else { 0 }))
    };
    let endless_entries = format!("{PAGE_BOX}{}", describe_resources(3));
    let endless_pdf = write_pdf(
        &[(&endless_entries, "", "/X Do")],
        &Vec::from_iter((0..10).map(create_form)),
    );
    for data in [write_pdf(&[EXPANDING_PAGE], &[]), endless_pdf] {
        let (status, message) = std::thread::scope(|scope| {
            let upload = scope.spawn(|| lecturer.upload_deck(&data));
            for page in [3, 1]
                .into_iter()
                .cycle()
                .take_while(|_| !upload.is_finished())
            {
                let turn_time = Instant::now();
                lecturer.turn_page(page);
                lecturer.wait_for_page(page);
                assert!(turn_time.elapsed() < Duration::from_secs(2));
            }
            upload.join().unwrap()
        });
        assert!(
            status == 400 && message.contains("too complex"),
            "{status} {message}"
        );
    }
    assert_eq!(lecturer.get_deck().page_count, 3);
    assert_eq!(lecturer.find_grant("station-0"), Some(grant));
}

#[test]
fn directory_advances_by_itself_until_a_page_is_turned() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    fs::create_dir(network.get_path("slides")).unwrap();
    let mut command = network
        .create_command("ffmpeg -v error -f lavfi -i testsrc2=s=320x240 -frames:v 3 slides/%d.png");
    crate::network::run_to_success(&mut command);
    let lecturer = DeckStation::start(&mut network, 0, "--screen-input slides");
    lecturer.send_command("PUT", "/api/screen", json!({"slide_s": 0.5}));
    lecturer.acquire_floor();
    for page in [2, 3, 1] {
        lecturer.wait_for_page(page);
    }
    lecturer.turn_page(3);
    std::thread::sleep(Duration::from_millis(700));
    assert_eq!(
        (lecturer.get_deck().page, lecturer.get_deck().is_advancing),
        (3, false)
    );
}
