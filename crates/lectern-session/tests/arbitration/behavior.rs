//! What users and the other layers rely on, apart from the counterexamples.

use std::time::Duration;

use lectern_session::Floor;
use lectern_types::limits::MAX_NAME_BYTES;
use lectern_types::{
    CommandError, FloorStatus, GrantId, PresenterStatus, Slot, SlotState, SourceId, WaitReason,
};
use lectern_wire::control::{
    Announcement, Control, GrantDescription, HolderPhase, PresenterState, RelayedGrant, TableEntry,
};
use lectern_wire::{Header, PacketKind, ParseError, WireTime};
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

use crate::counterexamples::build_networks;
use crate::network::Network;
use crate::station::Fault;

#[test]
fn receivers_learn_the_channel_delay_from_the_holder() {
    for delay_ms in [0, 240, 300, 350, 600] {
        let mut network = Network::new(2, 1);
        network.delay_ms = delay_ms;
        let network = network.with_holders(1);
        let followed = network.stations[1]
            .floor
            .get_followed_grant(Slot::ALL[0])
            .unwrap();
        let error = followed
            .channel_delay
            .abs_diff(Duration::from_millis(delay_ms as u64));
        assert!(error < Duration::from_micros(20), "{error:?}");
    }
}

#[test]
fn new_station_follows_every_holder_within_25_ms() {
    let mut network = Network::new(5, 1).with_holders(4);
    network.start_fault(4, Fault::Crash, 0);
    assert_eq!(
        network.stations[4].view.slots,
        [const { SlotState::Unknown }; 4]
    );
    network.wait_until(25, Network::has_agreement);
}

#[test]
fn stations_are_silent_without_a_request_and_5_s_after_it_ends() {
    let mut network = Network::new(3, 1).with_holders(1);
    network.run_command(2, Floor::request_presenter);
    network.request_floors(1..2);
    network.run_for(500);
    (0..2).for_each(|index| network.run_command(index, Floor::release_floor));
    network.run_for(4600);
    let count_packets = |network: &Network| {
        network
            .stations
            .iter()
            .map(|station| station.sent_packet_count)
            .collect::<Vec<_>>()
    };
    let packet_counts = count_packets(&network);
    network.run_for(60_000);
    assert_eq!(count_packets(&network), packet_counts);
    assert!(packet_counts[1] > 0 && packet_counts[2] == 0);
}

#[test]
fn holders_with_the_longest_names_send_under_56_kbps() {
    let mut network = Network::new(4, 1);
    for (index, station) in network.stations.iter_mut().enumerate() {
        station.floor = Floor::new(
            "a".repeat(MAX_NAME_BYTES).into(),
            station.get_local_time(0),
            [index as u8; 32],
        );
    }
    let mut network = network.with_holders(4);
    network.run_command(0, Floor::request_presenter);
    for _ in 0..60 {
        network.stations[0].sent_control_bytes = 0;
        network.run_for(1000);
        assert!(network.stations[0].sent_control_bytes * 8 < 56_000);
    }
}

#[test]
fn status_names_the_reason_for_waiting() {
    let mut network = Network::new(6, 1).with_holders(3);
    network.start_fault(4, Fault::CutUplink, 60_000);
    network.start_fault(5, Fault::CutDownlink, 60_000);
    network.request_floors(4..6);
    network.run_for(5000);
    for station in &network.stations[4..] {
        assert_eq!(
            station.view.floor_status,
            FloorStatus::Waiting(WaitReason::NoEcho)
        );
    }
    network.request_floors(3..4);
    network.run_for(2000);
    assert_eq!(
        network.stations[4].view.floor_status,
        FloorStatus::Waiting(WaitReason::AllSlotsHeld)
    );
}

#[test]
fn hand_over_reaches_its_target_ahead_of_a_waiting_holder() {
    for mut network in build_networks(4, 3) {
        network.run_command(0, Floor::request_presenter);
        network.run_for(2000);
        network.run_command(2, Floor::request_presenter);
        network.run_for(2000);
        assert!(network.hand_over_presenter(0, 1));
        network.wait_until(1500, |network| network.is_presenting(1));
        assert_eq!(
            network.stations[0].view.presenter_status,
            PresenterStatus::Idle
        );
        network.run_command(1, Floor::release_presenter);
        network.wait_until(2000, |network| {
            network.is_presenting(2) && network.has_agreement()
        });
    }
}

#[test]
fn hand_over_is_pending_and_then_accepted_or_refused() {
    use lectern_types::HandOverStatus::{Accepted, Pending, Refused};
    for mut network in build_networks(3, 2) {
        network.run_command(0, Floor::request_presenter);
        network.run_for(2000);
        for (cut_ms, expected_status, presenter_index) in [(3000, Refused, 0), (0, Accepted, 1)] {
            let get_status =
                |network: &Network| Some(network.stations[0].floor.get_hand_over()?.status);
            network.start_fault(1, Fault::CutDownlink, cut_ms);
            assert!(network.hand_over_presenter(0, 1));
            assert_eq!(get_status(&network), Some(Pending));
            network.wait_until(2100, |network| get_status(network) != Some(Pending));
            network.run_for(8000);
            assert_eq!(get_status(&network), Some(expected_status));
            assert!(network.is_presenting(presenter_index));
        }
    }
}

#[test]
fn hand_over_requires_the_role_and_another_holder() {
    let mut network = Network::new(2, 1).with_holders(2);
    let offer_role = |network: &mut Network, slot| {
        network.run_command(0, |floor, now| floor.hand_over_presenter(now, slot))
    };
    assert_eq!(
        offer_role(&mut network, Slot::ALL[1]),
        Err(CommandError::NotPresenter)
    );
    network.run_command(0, Floor::request_presenter);
    network.run_for(1000);
    for slot in [Slot::ALL[0], Slot::ALL[2]] {
        assert_eq!(
            offer_role(&mut network, slot),
            Err(CommandError::NoSuchHolder(slot))
        );
    }
}

#[test]
fn holder_that_lost_its_slot_regains_slot_and_role_under_a_new_grant() {
    for fault in [Fault::Pause, Fault::CutUplink] {
        let mut network = Network::new(2, 1).with_holders(2);
        network.run_command(0, Floor::request_presenter);
        // A presenter outlasts a cut uplink, so that cut comes before the election.
        network.run_for(if fault == Fault::Pause { 1000 } else { 0 });
        let first_grant = network.stations[0].get_grant();
        network.start_fault(0, fault, 9000);
        network.run_for(13_000);
        assert!(network.is_presenting(0) && network.has_agreement());
        assert_ne!(network.stations[0].get_grant(), first_grant);
    }
}

#[test]
fn holder_that_hears_only_media_does_not_infer_a_cut_uplink() {
    // At 99% loss, media keeps arriving while seconds pass without an announcement or an echo.
    let mut network = Network::new(2, 1).with_holders(2);
    let [own_grant, grant] = [0, 1].map(|index| network.stations[index].get_grant().unwrap());
    let header = Header {
        kind: PacketKind::Video,
        grant,
        source_id: SourceId(0),
        sequence: 0,
        send_time: WireTime(0),
    };
    network.start_fault(0, Fault::CutDownlink, 10_000);
    for _ in 0..100 {
        network
            .run_command(0, |floor, now| floor.handle_packet(now, now, &header, &[]))
            .unwrap();
        network.run_for(100);
    }
    assert_eq!(network.stations[0].get_grant(), Some(own_grant));
}

#[test]
fn presenter_request_that_falls_silent_at_once_does_not_block_the_role() {
    let mut network = Network::new(2, 1).with_holders(2);
    network.run_command(1, Floor::request_presenter);
    network.run_for(100);
    network.start_fault(1, Fault::Pause, 4000);
    network.run_command(0, Floor::request_presenter);
    network.wait_until(1500, |network| network.is_presenting(0));
    network.run_for(5000);
    assert!(network.is_presenting(0) && network.has_agreement());
}

/// Stations ask again at once after each 3 s turn, so only priority prevents starvation.
#[test]
fn each_continuous_requester_gets_3_turns_when_the_mean_is_4() {
    const STATION_COUNT: usize = 150;
    const TURN_STEP_COUNT: usize = 30;
    let mut network = build_networks(STATION_COUNT, 0).next().unwrap();
    network.request_floors(0..STATION_COUNT);
    let mut held_step_counts = [0; STATION_COUNT];
    for _ in 0..6000 {
        network.run_for(100);
        for (index, step_count) in held_step_counts.iter_mut().enumerate() {
            if network.stations[index].get_grant().is_some() {
                *step_count += 1;
                if *step_count % TURN_STEP_COUNT == 0 {
                    network.run_command(index, Floor::release_floor);
                    network.run_command(index, Floor::request_floor);
                }
            }
        }
    }
    let turn_counts = held_step_counts.map(|step_count| step_count / TURN_STEP_COUNT);
    assert!(
        turn_counts.iter().all(|&count| count >= 3),
        "{turn_counts:?}"
    );
}

fn build_valid_bodies() -> [(PacketKind, Vec<u8>); 4] {
    let description = GrantDescription {
        seminar_id: None,
        verified_age: Duration::ZERO,
        channel_delay: Duration::from_millis(270),
        presenter_version: 0,
        presenter_state: PresenterState::Requesting { priority: 0 },
        name: "a",
    };
    let grant = RelayedGrant {
        nonce: 1,
        last_packet_age: Duration::ZERO,
        verified_silence: Duration::ZERO,
        description,
    };
    let entry = TableEntry {
        silent_presenter: None,
        slot: Slot::ALL[0],
        is_certain: true,
        has_possible_winner: false,
        has_silent_reserver: false,
        reserver_nonce: None,
        released_nonce: Some(2),
        grant: Some(grant),
    };
    let announcement = Announcement {
        phase: HolderPhase::OnAir,
        description,
        request_age: None,
        table: vec![entry],
    };
    [
        (PacketKind::Claim, vec![2, 0, 1, 0, 0]),
        (PacketKind::Control, Control::Release.to_bytes()),
        (
            PacketKind::Control,
            Control::Announcement(announcement).to_bytes(),
        ),
        (PacketKind::Audio, vec![0]),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn stations_recover_from_mutated_packets(packets: Vec<(Index, Index, u8, u32, Option<(Index, u8)>)>) {
        let mut network = Network::new(2, 1).with_holders(1);
        network.request_floors(1..2);
        let bodies = build_valid_bodies();
        for (packet_index, (body_index, byte_index, value, send_time, sender)) in packets.into_iter().enumerate() {
            let station_index = packet_index % 2;
            let (kind, mut body) = body_index.get(&bodies).clone();
            *byte_index.get_mut(&mut body) = value;
            let other_grant = sender.map(|(slot_index, nonce)| GrantId { slot: *slot_index.get(&Slot::ALL), nonce: nonce.into() });
            let Some(grant) = other_grant.or(network.stations[station_index].get_grant()) else {
                continue;
            };
            let header = Header { kind, grant, source_id: SourceId(0), sequence: 0, send_time: WireTime(send_time) };
            network.run_command(station_index, |floor, now| {
                let previous_floor = floor.clone();
                let result = floor.handle_packet(now, now, &header, &body);
                assert!(matches!(result, Ok(()) | Err(ParseError::Unsupported(_))) || *floor == previous_floor);
            });
            network.run_until(50, |_| false);
        }
        prop_assert!(network.run_until(30_000, crate::random_faults::has_converged));
    }
}
