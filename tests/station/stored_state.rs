//! The stored state on a disk that works, is damaged, arrives late or cannot be written.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::time::Duration;

use lectern_station::ProblemKind;
use lectern_trace::scenario::Profile;
use serde_json::{Value, json};

use crate::network::{TestNetwork, TestStation, run_to_success};
use crate::support::{create_command, wait_until};

const OPTIONS: &str = "--state-directory state";
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(20);

fn enter_state(station: &TestStation) {
    station.send_command("PUT", "/api/description", json!({"text": "Optics"}));
    station.send_command("POST", "/api/questions", json!({"text": "Why?"}));
}

fn has_entered_state(station: &TestStation) -> bool {
    let own = station.get_state().own;
    &*own.description == "Optics" && own.questions.len() == 1
}

fn find_seminar_file(network: &TestNetwork) -> Option<PathBuf> {
    let directories = fs::read_dir(network.get_path("state")).ok()?;
    directories
        .map(|entry| entry.unwrap().path().join("seminar"))
        .find(|path| path.exists())
}

fn wait_for_recovery(station: &TestStation, kind: ProblemKind) {
    wait_until("the problem ends", RECOVERY_TIMEOUT, || {
        station.find_problem(kind).is_none().then_some(())
    });
}

#[test]
fn state_outlasts_a_kill_and_a_damaged_file_is_a_problem() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    enter_state(&network.start_station(0, OPTIONS));
    assert!(has_entered_state(&network.start_station(0, OPTIONS)));

    let path = find_seminar_file(&network).unwrap();
    let content = fs::read(&path).unwrap();
    for length in [content.len() - 1, 0] {
        fs::write(&path, &content[..length]).unwrap();
        let station = network.start_station(0, OPTIONS);
        station.wait_for_problem(ProblemKind::DamagedState);
        assert!(!has_entered_state(&station));
        enter_state(&station);
        let mut entries = fs::read_dir(path.parent().unwrap()).unwrap();
        let is_copy = |path| fs::read(path).is_ok_and(|copy| copy == content[..length]);
        assert!(entries.any(|entry| is_copy(entry.unwrap().path())));
    }
}

#[test]
fn state_of_a_disk_that_appears_after_the_start_is_merged() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let (link_path, new_link_path) = (network.get_path("state"), network.get_path("link"));
    let disk_paths = ["disk", "mount-point"].map(|name| network.get_path(name));
    let select_disk = |index: usize| {
        fs::create_dir_all(&disk_paths[index]).unwrap();
        symlink(&disk_paths[index], &new_link_path).unwrap();
        fs::rename(&new_link_path, &link_path).unwrap();
    };
    select_disk(0);
    enter_state(&network.start_station(0, OPTIONS));
    select_disk(1);
    let station = network.start_station(0, OPTIONS);
    station.send_command(
        "POST",
        "/api/questions",
        json!({"text": "Before the mount?"}),
    );
    select_disk(0);
    let question = json!({"text": "After the mount?"});
    station.send_command("POST", "/api/questions", question);
    drop(station);
    let own = network.start_station(0, OPTIONS).get_state().own;
    assert_eq!((&*own.description, own.questions.len()), ("Optics", 3));
}

#[test]
fn state_outlasts_a_move_and_a_replacement_of_the_key_file_but_is_not_another_networks() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let key_path = network.get_path("network.key");
    enter_state(&network.start_station(0, OPTIONS));
    fs::rename(&key_path, network.get_path("moved.key")).unwrap();
    for name in ["other.key", "next.key"] {
        run_to_success(create_command("keygen").arg(network.get_path(name)));
    }
    symlink("next.key", &key_path).unwrap();
    for (name, is_restored) in [("moved", true), ("network", true), ("other", false)] {
        let station = network.start_station(0, &format!("{OPTIONS} --key-file {name}.key"));
        assert_eq!(has_entered_state(&station), is_restored, "{name}");
    }
}

#[test]
fn shutdown_stores_a_removal_that_the_station_has_just_shown() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let presenter = network.start_station(1, &format!("{OPTIONS} --audio-input generated"));
    let mut campus = network.start_station(0, OPTIONS);
    enter_state(&campus);
    presenter.acquire_floor();
    presenter.send_command("POST", "/api/presenter", json!({}));
    for text in ["First?", "Second?"] {
        presenter.send_command("POST", "/api/questions", json!({"text": text}));
    }
    for count in [3, 2, 1] {
        let questions = wait_until("the campus shows the queue", RECOVERY_TIMEOUT, || {
            Some(campus.get_state().questions).filter(|questions| questions.len() == count)
        });
        let questions = json!(questions);
        let mut questions = questions.as_array().unwrap().iter();
        if let Some(question) = questions.find(|question| question["text"] != "Why?") {
            let path = format!("/api/questions/{}", question["id"].as_str().unwrap());
            presenter.send_command("DELETE", &path, json!({}));
        }
    }
    assert!(
        campus
            .process
            .terminate(RECOVERY_TIMEOUT)
            .unwrap()
            .success()
    );
    drop(presenter);
    let campus = network.start_station(0, &format!("{OPTIONS} --audio-input generated"));
    campus.acquire_floor();
    campus.send_command("POST", "/api/presenter", json!({}));
    let questions = wait_until("the campus presents its queue", RECOVERY_TIMEOUT, || {
        Some(campus.get_state().questions).filter(|questions| !questions.is_empty())
    });
    assert_eq!(questions.len(), 1);
}

#[test]
fn command_that_the_disk_did_not_store_is_not_confirmed_as_stored() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    fs::write(network.get_path("state"), "not a directory").unwrap();
    let station = network.start_station(0, OPTIONS);
    let describe = |text: &str| {
        let body = json!({"text": text});
        let response = (station.client).send_request("PUT", "/api/description", Some(&body));
        let response = response.unwrap();
        (response.status, response.parse_json::<Value>().unwrap())
    };
    assert_eq!(describe("Optics"), (200, json!({"is_stored": false})));
    assert_eq!(&*station.get_state().own.description, "Optics");
    station.wait_for_problem(ProblemKind::StateDirectory);
    fs::remove_file(network.get_path("state")).unwrap();
    wait_for_recovery(&station, ProblemKind::StateDirectory);
    assert_eq!(describe("Lenses"), (200, json!({})));
}

#[test]
fn state_that_a_failed_disk_missed_is_stored_when_it_recovers() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    fs::write(network.get_path("state"), "not a directory").unwrap();
    let station = network.start_station(0, OPTIONS);
    enter_state(&station);
    assert!(has_entered_state(&station));
    station.wait_for_problem(ProblemKind::StateDirectory);
    fs::remove_file(network.get_path("state")).unwrap();
    wait_for_recovery(&station, ProblemKind::StateDirectory);
    wait_until("the state is stored", RECOVERY_TIMEOUT, || {
        find_seminar_file(&network)
    });
    drop(station);
    assert!(has_entered_state(&network.start_station(0, OPTIONS)));
}

#[test]
fn classroom_starts_without_its_certificate_file_and_stores_it_later() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let path = network.get_path("classroom-certificate.pem");
    fs::create_dir(&path).unwrap();
    fs::write(network.get_path("token"), "token-of-the-students").unwrap();
    let address = network.allocate_address();
    let station = network.start_station(
        0,
        &format!("{OPTIONS} --classroom {address} --classroom-token-file token"),
    );
    station.wait_for_problem(ProblemKind::Classroom);
    fs::remove_dir(&path).unwrap();
    wait_for_recovery(&station, ProblemKind::Classroom);
    assert!(
        fs::read_to_string(path)
            .unwrap()
            .contains("BEGIN CERTIFICATE")
    );
}

#[test]
fn damaged_generated_certificate_is_reported_and_replaced() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let path = network.get_path("classroom-certificate.pem");
    fs::write(&path, [0; 800]).unwrap();
    fs::write(network.get_path("token"), "token-of-the-students").unwrap();
    let address = network.allocate_address();
    let station = network.start_station(
        0,
        &format!("{OPTIONS} --classroom {address} --classroom-token-file token"),
    );
    station.wait_for_problem(ProblemKind::Classroom);
    wait_until("the certificate is replaced", RECOVERY_TIMEOUT, || {
        let text = fs::read_to_string(&path).ok()?;
        text.contains("BEGIN CERTIFICATE").then_some(())
    });
    let damaged_path = path.with_added_extension("damaged");
    assert_eq!(fs::read(damaged_path).unwrap(), [0; 800]);
}
