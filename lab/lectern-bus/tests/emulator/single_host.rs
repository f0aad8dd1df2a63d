use std::time::{Duration, Instant};

use lectern_bus::Delivery;
use lectern_trace::DeliveryOutcome;
use lectern_trace::scenario::{ChannelSettings, Link, Profile};

use crate::support::Host;

#[test]
fn every_station_receives_every_packet_after_the_delay() {
    for delivery in [
        Delivery::Datagrams,
        Delivery::for_station_count(2),
        Delivery::Bundles {
            tick: Duration::from_millis(100),
        },
    ] {
        let host = Host::start(Profile::Clear.into(), delivery, None).unwrap();
        let start_time = Instant::now();
        host.send_packets(0, 3, 0..=19);
        for station in 0..2 {
            assert_eq!(host.receive_until(station, 19), Vec::from_iter(0..=19));
        }
        assert!(start_time.elapsed() >= Duration::from_millis(270 + 47));
        let log = host.stop_and_read_log();
        assert_eq!((log.packets.len(), log.delivery_count), (20, 40));
        assert!(
            log.packets
                .iter()
                .all(|packet| packet.sender == Some(0) && packet.slot.index() == 3)
        );
    }
}

#[test]
fn channel_without_delay_delivers() {
    let host = Host::start(
        ChannelSettings {
            delay_ms: 0.0,
            ..Profile::Clear.into()
        },
        Delivery::Datagrams,
        None,
    )
    .unwrap();
    host.send_packets(0, 0, [1, 2]);
    assert_eq!(host.receive_until(1, 2), [1, 2]);
}

#[test]
fn cut_drops_both_directions_of_one_station() {
    let host = Host::start(Profile::Clear.into(), Delivery::Datagrams, None).unwrap();
    host.bus.cut(1, Link::Both, Duration::from_secs(600));
    host.send_packets(1, 0, [1]);
    host.send_packets(0, 0, [2]);
    assert_eq!(host.receive_until(0, 2), [2]);
    let log = host.stop_and_read_log();
    assert_eq!(log.packets[0].outcome, DeliveryOutcome::UplinkCut);
    assert_eq!(log.packets[1].lost_by, [1]);
    assert_eq!((log.impairments.len(), log.delivery_count), (2, 1));
}

#[test]
fn packets_in_flight_are_logged_when_the_bus_stops() {
    let host = Host::start(Profile::Clear.into(), Delivery::Datagrams, None).unwrap();
    host.send_packets(0, 0, 0..10);
    assert_eq!(host.stop_and_read_log().packets.len(), 10);
}
