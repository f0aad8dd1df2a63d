//! The stored state on a disk that works, is damaged or cannot be written.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use lectern_station::ProblemKind;
use lectern_trace::scenario::Profile;
use serde_json::json;

use crate::network::{TestNetwork, TestStation};
use crate::support::wait_until;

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
    fs::write(&path, &content[..content.len() - 1]).unwrap();
    let station = network.start_station(0, OPTIONS);
    station.wait_for_problem(ProblemKind::DamagedState);
    assert!(!has_entered_state(&station));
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
