//! Stations that start from equal random state, as two copies of a virtual machine's memory do.

use std::fs;

use lectern_trace::scenario::Profile;

use crate::network::{TestNetwork, TestStation};

#[test]
fn copies_of_an_idle_station_draw_different_grants() {
    let nonces = [(); 2].map(|()| {
        let mut network = TestNetwork::start(Profile::Clear, 1);
        let flag_path = network.get_path("constant-random");
        fs::write(&flag_path, "").unwrap();
        let (mut command, console) = network.create_station_command(0, "");
        let shim = network.build_shim(include_str!("constant_random_shim.c"));
        command.env("LD_PRELOAD", shim);
        let station = TestStation::start(command, console, &network.get_path("0.log"));
        assert!(network.get_path("seed-drawn").exists());
        fs::remove_file(flag_path).unwrap();
        station.acquire_floor().nonce
    });
    assert_ne!(nonces[0], nonces[1]);
}
