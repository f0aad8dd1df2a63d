//! A requester beside a lecturer whose packets it cannot decrypt.

use super::*;

fn list_slots(packets: &[Vec<u8>]) -> Vec<Slot> {
    Vec::from_iter(
        packets
            .iter()
            .map(|packet| Header::parse(packet).unwrap().grant.slot),
    )
}

#[test]
fn station_with_another_key_sends_nothing_in_the_lecturers_slot() {
    let mut network = Network::start_lecture();
    let slot = network.send_slide();
    for seed in 2..10 {
        let config = StationConfig::new("Huy", NetworkKey::from_bytes([2; 32]).into());
        network.stations[LISTENER] = Station::new(config, network.now, [seed; 32]);
        network.advance_ms(500);
        network.run_command(LISTENER, Command::RequestFloor(MediaSet::ALL));
        network.advance_ms(7000);
        let view = network.outputs[LISTENER].floor_views.last().unwrap();
        assert_ne!(view.floor_status.grant().unwrap().slot, slot);
        assert_eq!(view.slots[slot.index()], SlotState::Unknown);
        assert!(!list_slots(&network.outputs[LISTENER].packets).contains(&slot));
        assert_eq!(
            network.get_stats(LISTENER).has_foreign_sender,
            Slot::ALL.map(|other| other == slot)
        );
    }
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.advance_ms(11_000);
    let view = network.outputs[LISTENER].floor_views.last().unwrap();
    assert_eq!(view.slots[slot.index()], SlotState::Free);
}

#[test]
fn corrupt_packets_are_no_sender_with_another_key() {
    let mut network = Network::start_lecture();
    let config = StationConfig::new("Huy", KEY.into());
    network.stations[LISTENER] = Station::new(config, network.now, [2; 32]);
    for (index, mut packet) in network.outputs[LECTURER]
        .packets
        .clone()
        .into_iter()
        .enumerate()
    {
        *packet.last_mut().unwrap() ^= u8::from(index % 4 != 0);
        network.deliver_packet(LISTENER, &packet);
    }
    let stats = network.get_stats(LISTENER);
    assert!(stats.rejected.unauthenticated > 100);
    assert_eq!(stats.has_foreign_sender, [false; 4]);
}
