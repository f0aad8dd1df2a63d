//! The identity of a seminar whose presenter is of release 0.4.0.

use lectern_state::SoftState;
use lectern_types::ChairCommand;

use crate::network::Network;

const OLD_PRESENTER: usize = 1;
const CAMPUS: usize = 3;

/// Station 0 ends a seminar, and the old presenter starts the next.
fn start_second_seminar() -> Network {
    let mut network = Network::new(4);
    network.old_release_index = Some(OLD_PRESENTER);
    network.advance_ms(5000);
    network.run_chair_command(0, ChairCommand::SetSeminarEnded(true));
    network.set_floor(&[OLD_PRESENTER], Some(OLD_PRESENTER));
    network.advance_ms(2000);
    network
}

fn restart_campus(network: &mut Network) {
    network.stations[CAMPUS] = SoftState::new("campus".into(), network.now, 77);
    network.set_floor(&[OLD_PRESENTER], Some(OLD_PRESENTER));
    network.advance_ms(2000);
}

#[test]
fn restarted_campus_derives_the_same_id() {
    let mut network = start_second_seminar();
    let id = network.views[CAMPUS].seminar.id.unwrap();
    restart_campus(&mut network);
    assert!(network.views[CAMPUS].seminar.is_running(id));
}

#[test]
fn seminar_continues_under_an_upgraded_successor() {
    let mut network = start_second_seminar();
    restart_campus(&mut network);
    let id = network.views[CAMPUS].seminar.id.unwrap();
    network.set_floor(&[0], Some(0));
    network.advance_ms(2000);
    assert!(network.views[CAMPUS].seminar.is_running(id));
}
