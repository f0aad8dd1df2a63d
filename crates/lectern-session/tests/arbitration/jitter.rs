//! Modems that deliver in bursts, or with a variable delay.

use lectern_session::Floor;

use crate::counterexamples::build_networks;
use crate::network::Network;
use crate::station::Fault::Crash;

fn build_modem_networks(station_count: usize) -> impl Iterator<Item = Network> {
    let modems = [(100, 0), (125, 0), (0, 100)].into_iter();
    modems.flat_map(move |(burst_ms, jitter_ms)| {
        build_networks(station_count, 0).map(move |mut network| {
            (network.burst_ms, network.jitter_ms) = (burst_ms, jitter_ms);
            network
        })
    })
}

#[test]
fn first_speaker_wins_slot_and_role_and_keeps_its_lease() {
    for mut network in build_modem_networks(2) {
        network.request_floors(0..1);
        network.run_command(0, Floor::request_presenter);
        network.wait_until(8000, |network| network.is_on_air(0));
        network.wait_until(2500, |network| {
            network.is_presenting(0) && network.has_agreement()
        });
        assert!(!network.run_until(10_000, |network| {
            !network.stations[0].has_lease(network.now) || !network.has_agreement()
        }));
    }
}

#[test]
fn relays_do_not_delay_the_takeover_of_a_dead_holder() {
    for mut network in build_modem_networks(6) {
        network.request_floors(0..4);
        network.wait_until(10_000, |network| network.count_senders() == 4);
        network.run_for(2000);
        network.request_floors(4..6);
        network.start_fault(0, Crash, 100);
        let takeover_ms = network.wait_until(7000, |network| network.count_senders() == 4);
        assert!(takeover_ms >= 5200, "{takeover_ms}");
        network.wait_until(1000, Network::has_agreement);
    }
}
