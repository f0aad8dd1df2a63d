//! Repair in a free slot, and what becomes of a speaker's own outage.

use std::thread::sleep;
use std::time::Duration;

use lectern_export::Catalog;
use lectern_record::{Change, read_contents};
use lectern_station::StationStatus;
use lectern_trace::scenario::{Link, Profile};
use lectern_types::{MediaKind, RepairStatus};
use serde_json::json;

use crate::network::{TIMEOUT, TestNetwork, TestStation, run_to_success};
use crate::support::wait_until;

fn start_recorder(network: &mut TestNetwork, index: usize, options: &str) -> TestStation {
    network.start_station(
        index,
        &format!("--audio-input generated --record record-{index} {options}"),
    )
}

fn start_presenter(network: &mut TestNetwork) -> TestStation {
    start_presenter_with_options(network, "")
}

fn start_presenter_with_options(network: &mut TestNetwork, options: &str) -> TestStation {
    let presenter = start_recorder(network, 0, options);
    presenter.acquire_floor();
    presenter.send_command("POST", "/api/presenter", json!({}));
    wait_until("the role is granted", TIMEOUT, || {
        presenter.get_state().presenter
    });
    presenter
}

fn get_status(station: &TestStation) -> StationStatus {
    station.client.get_json("/api/status").unwrap()
}

fn wait_for_repair_status(
    station: &TestStation,
    description: &str,
    is_met: impl Fn(RepairStatus) -> bool,
) {
    wait_until(description, TIMEOUT * 2, || {
        is_met(get_status(station).recording?.lesson.repair).then_some(())
    });
}

fn assert_refused(station: &TestStation, method: &str, path: &str, message: &str) {
    let response = station.client.send_request(method, path, None).unwrap();
    assert!(
        !response.is_success() && format!("{response:?}").contains(message),
        "{response:?}"
    );
}

/// Returns the audio frames in the files of station `index`, sorted, once none of them is growing.
fn read_sound(network: &TestNetwork, index: usize, speaker: &str) -> Option<Vec<Vec<u8>>> {
    let listing = Catalog::new(network.get_path(&format!("record-{index}")))
        .list_seminars()
        .ok()?;
    let mut frames = Vec::new();
    for entry in listing.seminars.iter().flat_map(|seminar| &seminar.files) {
        if entry.path.to_string_lossy().contains(speaker) {
            let file = std::fs::File::open(&entry.path).ok()?;
            let contents = read_contents(&file).ok()?;
            for frame in &contents.frames[MediaKind::Audio as usize] {
                frames.push(frame.read_data(&file).ok()?);
            }
        }
    }
    frames.sort();
    Some(frames)
}

/// Returns the page numbers in the files of station `index`, in the order in which they are shown.
fn read_page_numbers(network: &TestNetwork, index: usize) -> Option<Vec<u32>> {
    let listing = Catalog::new(network.get_path(&format!("record-{index}")))
        .list_seminars()
        .ok()?;
    let mut page_numbers = Vec::new();
    for entry in listing.seminars.iter().flat_map(|seminar| &seminar.files) {
        let file = std::fs::File::open(&entry.path).ok()?;
        for event in read_contents(&file).ok()?.events {
            if let Change::Page(page_number) = event.change {
                page_numbers.extend(page_number);
            }
        }
    }
    page_numbers.dedup();
    Some(page_numbers)
}

/// Waits until both stations' files have the same sound of `speaker`, of at least `min_duration_s`, and returns its seconds.
fn wait_for_equal_sound(
    network: &TestNetwork,
    indices: [usize; 2],
    speaker: &str,
    min_duration_s: usize,
) -> usize {
    wait_until("the files have the same sound", TIMEOUT * 2, || {
        let [own, received] = indices.map(|index| read_sound(network, index, speaker));
        let frame_count = own.as_ref()?.len();
        (own == received && frame_count >= 100 * min_duration_s).then_some(frame_count / 100)
    })
}

#[test]
fn repairer_replays_a_lesson_to_a_station_that_was_off() {
    let mut network = TestNetwork::start(Profile::Lossy, 1);
    let repairer = start_recorder(&mut network, 1, "--repair");
    let mut presenter = start_presenter(&mut network);
    sleep(Duration::from_secs(5));
    presenter.send_command("DELETE", "/api/floor", json!({}));
    wait_for_repair_status(&presenter, "the repairer has everything", |status| {
        status.owed_s.is_none()
    });
    assert!(presenter.process.terminate(TIMEOUT).unwrap().success());
    assert_refused(&repairer, "DELETE", "/api/lesson/repair", "is a repairer");

    let _listener = start_recorder(&mut network, 2, "");
    wait_for_equal_sound(&network, [0, 2], "station-0", 5);
}

#[test]
fn last_presenter_repairs_until_its_user_stops_it() {
    let mut network = TestNetwork::start(Profile::Lossy, 1);
    let presenter = start_presenter(&mut network);
    sleep(Duration::from_secs(3));
    assert_refused(
        &presenter,
        "DELETE",
        "/api/lesson/repair",
        "release the floor first",
    );
    presenter.send_command("DELETE", "/api/floor", json!({}));
    let listener = start_recorder(&mut network, 1, "");
    wait_for_equal_sound(&network, [0, 1], "station-0", 3);

    presenter.send_command("DELETE", "/api/lesson/repair", json!({}));
    wait_until("the slot is released", TIMEOUT, || {
        listener.find_grant("station-0").is_none().then_some(())
    });
    sleep(Duration::from_secs(5));
    let sent_count = get_status(&presenter).link.sent_packet_count;
    sleep(Duration::from_secs(4));
    assert_eq!(get_status(&presenter).link.sent_packet_count, sent_count);
    assert_refused(&presenter, "DELETE", "/api/lesson/repair", "owes no repair");
}

#[test]
fn presenters_uplink_outage_is_delivered_when_it_returns() {
    let mut network = TestNetwork::start(Profile::Lossy, 1);
    let _listener = start_recorder(&mut network, 1, "");
    let presenter = start_presenter(&mut network);
    deliver_uplink_outage(&mut network, &presenter, [0, 1], 8);
}

#[test]
fn guest_keeps_its_turn_after_an_uplink_outage_has_cost_its_grant() {
    let mut network = TestNetwork::start(Profile::Lossy, 1);
    let _presenter = start_presenter(&mut network);
    let guest = start_recorder(&mut network, 1, "");
    guest.acquire_floor();
    sleep(Duration::from_secs(1));
    deliver_uplink_outage(&mut network, &guest, [1, 0], 20);
}

/// `indices` are those of `speaker` and of a station that must get all of its sound.
fn deliver_uplink_outage(
    network: &mut TestNetwork,
    speaker: &TestStation,
    indices: [usize; 2],
    duration_s: usize,
) {
    assert_refused(speaker, "DELETE", "/api/lesson/kept", "kept nothing");
    network.bus.cut(
        indices[0] as _,
        Link::Up,
        Duration::from_secs(duration_s as u64),
    );
    wait_for_repair_status(speaker, "the outage is kept", |status| status.is_keeping);
    wait_for_repair_status(speaker, "the uplink returns", |status| !status.is_keeping);
    speaker.send_command("DELETE", "/api/floor", json!({}));
    wait_for_equal_sound(
        network,
        indices,
        &format!("station-{}", indices[0]),
        duration_s,
    );
}

/// Cuts a guest's `link` for 10 s and asks it to mute. Returns the presenter and the guest once that needs a confirmation.
fn request_mute_in_outage(network: &mut TestNetwork, link: Link) -> [TestStation; 2] {
    let presenter = start_presenter(network);
    let guest = start_recorder(network, 1, "");
    let slot = guest.acquire_floor().slot;
    sleep(Duration::from_secs(2));
    network.bus.cut(1, link, Duration::from_secs(10));
    sleep(Duration::from_millis(500));
    presenter.send_command(
        "PUT",
        &format!("/api/slots/{slot}/request"),
        json!({"action": "mute"}),
    );
    wait_for_repair_status(&guest, "a confirmation is needed", |status| {
        status.needs_confirmation
    });
    [presenter, guest]
}

/// Returns the seconds of sound that are left of a guest that was cut off for 10 s and missed a
/// request to mute, after its user's request with `method`, and the base bytes that the presenter reports as missing.
fn decide_guests_outage(method: &str, min_duration_s: usize) -> (usize, u64) {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let [presenter, guest] = request_mute_in_outage(&mut network, Link::Both);
    // A release during the reduced-rate stream would leave its last burst unsent.
    sleep(Duration::from_secs(2));
    guest.send_command("DELETE", "/api/floor", json!({}));
    sleep(Duration::from_secs(6));
    let [received, own] =
        [0, 1].map(|index| read_sound(&network, index, "station-1").unwrap().len());
    assert!(received + 900 < own, "{received} of {own} frames");

    guest.send_command(method, "/api/lesson/kept", json!({}));
    assert!(
        !get_status(&guest)
            .recording
            .unwrap()
            .lesson
            .repair
            .needs_confirmation
    );
    let duration_s = wait_for_equal_sound(&network, [1, 0], "station-1", min_duration_s);
    let lesson = get_status(&presenter).recording.unwrap().lesson;
    (duration_s, lesson.missing_bytes.base)
}

#[test]
fn outage_after_a_missed_request_is_delivered_once_the_user_confirms() {
    decide_guests_outage("PUT", 12);
}

#[test]
fn request_that_arrives_in_an_uplink_outage_needs_a_confirmation() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let [_presenter, guest] = request_mute_in_outage(&mut network, Link::Up);
    guest.send_command("PUT", "/api/lesson/kept", json!({}));
    guest.send_command("DELETE", "/api/floor", json!({}));
    wait_for_equal_sound(&network, [1, 0], "station-1", 12);
}

#[test]
fn known_issue_guest_that_missed_the_end_is_recorded_after_it() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let presenter = start_presenter(&mut network);
    let guest = start_recorder(&mut network, 1, "");
    guest.acquire_floor();
    sleep(Duration::from_secs(10));
    network.bus.cut(1, Link::Both, Duration::from_secs(20));
    presenter.send_command("PUT", "/api/seminar/end", json!({}));
    sleep(Duration::from_secs(2));
    presenter.send_command("DELETE", "/api/floor", json!({}));
    sleep(Duration::from_secs(16));
    let count_frames = || read_sound(&network, 0, "station-1").map(|frames| frames.len());
    let final_count = wait_until("the file is readable", TIMEOUT, count_frames);
    wait_until("3 s after the end are recorded", TIMEOUT * 2, || {
        count_frames().filter(|&frame_count| frame_count > final_count + 300)
    });
}

#[test]
fn discarded_outage_is_in_no_stations_files() {
    assert!(decide_guests_outage("DELETE", 1).0 < 9);
}

#[test]
fn page_on_screen_at_a_discard_is_kept_again() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    std::fs::create_dir(network.get_path("deck")).unwrap();
    let command_line = "ffmpeg -f lavfi -i testsrc2=s=640x360:r=1:d=4 deck/%d.png";
    run_to_success(&mut network.create_command(command_line));
    let _listener = start_recorder(&mut network, 1, "");
    let presenter = start_presenter_with_options(&mut network, "--screen-input deck");
    let wait_for_pages = |network: &TestNetwork, index: usize, expected: &[u32]| {
        let description = format!("station {index} has recorded pages {expected:?}");
        wait_until(&description, TIMEOUT * 2, || {
            (read_page_numbers(network, index)? == expected).then_some(())
        });
    };
    let turn_page =
        |page: u32| presenter.send_command("PUT", "/api/deck/page", json!({"page": page}));
    wait_for_pages(&network, 1, &[1]);
    // The clearance of page 1 takes up to 1 s.
    sleep(Duration::from_secs(2));

    network.bus.cut(0, Link::Up, Duration::from_secs(14));
    wait_for_repair_status(&presenter, "the outage is kept", |status| status.is_keeping);
    turn_page(2);
    wait_for_pages(&network, 0, &[1, 2]);
    turn_page(3);
    wait_for_pages(&network, 0, &[1, 2, 3]);
    presenter.send_command("DELETE", "/api/lesson/kept", json!({}));
    sleep(Duration::from_secs(1));
    turn_page(4);
    wait_for_repair_status(&presenter, "page 4 is kept", |status| status.is_keeping);
    wait_for_repair_status(&presenter, "the uplink returns", |status| {
        !status.is_keeping
    });
    presenter.send_command("DELETE", "/api/floor", json!({}));
    for index in [0, 1] {
        wait_for_pages(&network, index, &[1, 3, 4]);
    }
}

#[test]
fn known_issue_discarded_outage_counts_as_awaiting_repair() {
    // 10 s of sound at 64 kbit/s are 80 kB.
    assert!(decide_guests_outage("DELETE", 1).1 > 60_000);
}
