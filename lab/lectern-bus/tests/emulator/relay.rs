use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use lectern_bus::{Delivery, Hub, HubConfig, RelayConfig, Repeater};
use lectern_trace::scenario::{ChannelSettings, Link, Profile};
use lectern_trace::{DeliveryOutcome, ImpairmentKind};
use rand::{Rng, SeedableRng};

use crate::proxy::Proxy;
use crate::support::{Host, TIMEOUT, get_any_port, wait_until};

/// Long enough that a busy test host misses no deadline of the hub.
const DELAY: Duration = Duration::from_secs(3);

fn create_channel() -> ChannelSettings {
    ChannelSettings {
        delay_ms: DELAY.as_millis() as f64,
        ..Profile::Clear.into()
    }
}

fn start_hub(channel: ChannelSettings) -> Hub {
    Hub::start(HubConfig {
        listen: get_any_port(),
        channel,
        seed: 1,
        station_count: 4,
    })
    .unwrap()
}

fn start_relay(
    channel: ChannelSettings,
    hub: SocketAddr,
    first_station: usize,
) -> std::io::Result<Host> {
    Host::start(
        channel,
        Delivery::Datagrams,
        Some(RelayConfig {
            hub,
            first_station,
            timeout: TIMEOUT,
        }),
    )
}

/// Returns two hosts, of which the second is behind a repeater and the proxy.
fn start_network(channel: ChannelSettings) -> ((Hub, Repeater), Proxy, [Host; 2]) {
    let hub = start_hub(channel);
    let config = RelayConfig {
        hub: hub.get_address(),
        first_station: 2,
        timeout: TIMEOUT,
    };
    let repeater = Repeater::start(get_any_port(), config, 2).unwrap();
    let proxy = Proxy::start(repeater.get_address());
    let hosts = [(hub.get_address(), 0), (proxy.address, 2)]
        .map(|(address, first)| start_relay(channel, address, first).unwrap());
    wait_until(|| {
        hosts
            .iter()
            .all(|host| host.bus.get_relay_status().unwrap().joined_station_count == 4)
    });
    ((hub, repeater), proxy, hosts)
}

/// Returns once every host has all that `sender` and the hub sent before the call.
fn exchange_message(hosts: &[Host], sender: usize, message: Vec<u8>) {
    hosts[sender].bus.publish_message(message.clone());
    for host in hosts {
        wait_until(|| host.bus.take_messages().contains(&message));
    }
}

#[test]
fn loss_between_hosts_is_repaired_and_the_logs_agree() {
    let (_hub, proxy, hosts) = start_network(create_channel());
    proxy.set_loss_percent(20);
    hosts[1].bus.set_loss(3, 100.0, Duration::from_secs(600));
    hosts[0].bus.cut(1, Link::Down, Duration::from_secs(600));
    hosts[1].send_packets(0, 1, 0..=29);
    let mut error_sum = 0;
    for host in &hosts {
        assert_eq!(host.receive_until(0, 29), Vec::from_iter(0..=29));
        let status = host.bus.get_relay_status().unwrap();
        error_sum += status.max_clock_error;
    }
    exchange_message(&hosts, 1, vec![7; 500_000]);
    let [first_log, second_log] = hosts.map(Host::stop_and_read_log);
    assert_eq!(
        (first_log.packets.len(), second_log.packets.len()),
        (30, 30)
    );
    for (first, second) in first_log.packets.iter().zip(&second_log.packets) {
        assert_eq!((first.sender, &first.lost_by[..]), (Some(2), &[1][..]));
        assert_eq!((second.sender, &second.lost_by[..]), (Some(2), &[3][..]));
        assert!((first.send_time - second.send_time).abs() <= error_sum);
    }
    for log in [first_log, second_log] {
        assert!(log.loss_rates.contains(&(0, 0.0)) && log.loss_rates.contains(&(3, 100.0)));
        assert_eq!(
            Vec::from_iter(log.impairments.iter().map(|cut| (cut.station, cut.kind))),
            [(1, ImpairmentKind::DownlinkCut)]
        );
    }
}

#[test]
fn packets_of_different_hosts_collide() {
    // At this rate a packet occupies its slot for more than a second.
    let (_hub, _proxy, hosts) = start_network(ChannelSettings {
        slot_rate_kbps: 10,
        ..create_channel()
    });
    hosts[0].send_packets(0, 0, [1]);
    hosts[1].send_packets(0, 0, [2]);
    hosts[1].send_packets(0, 1, [3]);
    for host in hosts {
        assert_eq!(host.receive_until(0, 3), [3]);
        let outcomes = Vec::from_iter(
            host.stop_and_read_log()
                .packets
                .iter()
                .map(|packet| packet.outcome),
        );
        assert_eq!(
            outcomes,
            [
                DeliveryOutcome::Collided,
                DeliveryOutcome::Collided,
                DeliveryOutcome::Broadcast
            ]
        );
    }
}

#[test]
fn partition_is_logged_as_a_cut_and_delivers_nothing_late() {
    let (_hub, proxy, hosts) = start_network(create_channel());
    proxy.set_loss_percent(100);
    hosts[0].send_packets(0, 0, [1]);
    hosts[1].send_packets(0, 1, [2]);
    assert_eq!(hosts[0].receive_until(0, 1), [1]);
    std::thread::sleep(DELAY / 3);
    proxy.set_loss_percent(0);
    exchange_message(&hosts, 1, vec![1]);
    hosts[1].send_packets(0, 1, [3]);
    for host in &hosts {
        assert_eq!(host.receive_until(0, 3), [3]);
    }
    let logs = hosts.map(Host::stop_and_read_log);
    assert_eq!(logs[1].packets[0].lost_by, [2, 3]);
    for log in logs {
        assert_eq!(log.packets[1].outcome, DeliveryOutcome::UplinkCut);
        assert!(log.impairments.iter().all(|cut| cut.station >= 2));
        for kind in [ImpairmentKind::UplinkCut, ImpairmentKind::DownlinkCut] {
            assert!(
                log.impairments
                    .iter()
                    .any(|cut| (cut.station, cut.kind) == (3, kind))
            );
        }
    }
}

#[test]
fn invalid_relay_is_refused_with_the_cause() {
    let hub = start_hub(create_channel());
    let _host = start_relay(create_channel(), hub.get_address(), 0).unwrap();
    for (channel, first_station, expected) in [
        (create_channel(), 1, "already serves stations"),
        (create_channel(), 3, "not within its stations 0..4"),
        (Profile::Rain.into(), 2, "different seed or channel"),
    ] {
        let message = start_relay(channel, hub.get_address(), first_station)
            .err()
            .unwrap()
            .to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn hub_survives_malformed_datagrams() {
    let hub = start_hub(create_channel());
    let host = start_relay(create_channel(), hub.get_address(), 0).unwrap();
    let socket = UdpSocket::bind(get_any_port()).unwrap();
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    for _ in 0..2000 {
        // Small values are mostly valid variant indices and lengths, so parsing gets far.
        let max_byte = if rng.random() { 5 } else { u8::MAX };
        let body = (0..rng.random_range(0..60)).map(|_| rng.random_range(0..=max_byte));
        let datagram = Vec::from_iter(b"LCTR\x01".iter().copied().chain(body));
        socket.send_to(&datagram, hub.get_address()).unwrap();
    }
    exchange_message(&[host], 0, b"still serving".to_vec());
}
