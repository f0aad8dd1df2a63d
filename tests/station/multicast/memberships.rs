//! What the downlink and the multicast inputs receive, also after interfaces and routes change.

use std::fs;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::Duration;

use lectern_station::{Interface, ProblemKind};
use serde_json::json;
use socket2::{Domain, Protocol, Socket, Type};

use super::{GROUP, Link, run_in_namespace, run_ip};
use crate::network::{TIMEOUT, TestStation, parse_command, run_to_success};
use crate::support::{create_command, spawn_process, wait_until};

/// The consoles are reached through this link, which no test changes.
const CONSOLE_LINK_INDEX: u8 = 9;
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(10);
const LINK_LOCAL_GROUP: &str = "[ff02::4c]:5000";

/// Creates a link whose gateway also has the addresses `10.0.INDEX.3`, `fd00::1` and `fd00::3`.
fn create_link(index: u8) -> Link {
    let link = Link::create(index, "host");
    run_ip(&format!("address add 10.0.{index}.3/24 dev gateway{index}"));
    for ip in ["fd00::1", "fd00::3"] {
        run_ip(&format!("address add {ip}/64 dev gateway{index} nodad"));
    }
    link
}

fn route_groups(index: u8) {
    run_ip(&format!(
        "-n host route replace 224.0.0.0/4 dev link{index}"
    ));
}

fn read_scope_id(index: u8) -> u32 {
    let command_line = format!("ip -n host -oneline link show link{index}");
    let line = run_to_success(&mut parse_command(&command_line));
    line.split(':').next().unwrap().parse().unwrap()
}

/// Sends one byte to `destination` through the gateway of `link`.
fn send_datagram(link: Link, source_ip: &str, destination: &str) {
    let source = SocketAddr::new(source_ip.parse().unwrap(), 0);
    let socket = Socket::new(Domain::for_address(source), Type::DGRAM, None).unwrap();
    let interface = Interface::find(&format!("gateway{}", link.index)).unwrap();
    interface.bind_socket(&socket).unwrap();
    socket.bind(&source.into()).unwrap();
    // A link has no IPv6 route until it has a carrier, and each caller sends again.
    _ = UdpSocket::from(socket).send_to(&[0x80], destination);
}

fn count_datagrams(station: &TestStation) -> u64 {
    station.get_state().link.rejected.truncated
}

#[track_caller]
fn wait_for_downlink(station: &TestStation, link: Link, group: &str, description: &str) {
    let source_ip = match group.parse::<SocketAddr>().unwrap().ip() {
        IpAddr::V4(_) => link.gateway_ip.to_string(),
        IpAddr::V6(_) => "fd00::1".into(),
    };
    let previous_count = count_datagrams(station);
    let description = format!("{} receives {description}", station.get_state().name);
    wait_until(&description, RECOVERY_TIMEOUT, || {
        send_datagram(link, &source_ip, group);
        (count_datagrams(station) > previous_count).then_some(())
    });
}

/// Each way in which `link0` leaves and returns.
const INTERFACE_CHANGES: [(&str, fn()); 6] = [
    ("after down and up", || {
        run_ip("-n host link set link0 down");
        run_ip("-n host link set link0 up");
    }),
    ("on a new device", recreate_link),
    ("after a move to another namespace and back", || {
        run_ip("netns add other");
        run_ip("-n host link set link0 netns other");
        run_ip("-n other link set link0 netns host");
        run_ip("netns delete other");
        run_ip("-n host address add 10.0.0.2/24 dev link0");
        run_ip("-n host link set link0 up");
    }),
    ("after an MTU too small for IPv6", || {
        run_ip("-n host link set link0 mtu 1000");
        run_ip("-n host link set link0 mtu 1500");
    }),
    ("on a new device that takes the name", || {
        run_ip("-n host link set link0 down name old0");
        run_ip("-n host address flush dev old0");
        run_ip("link set gateway0 down name old0");
        run_ip("address flush dev old0");
        create_link(0);
    }),
    ("on another new device", recreate_link),
];

fn recreate_link() {
    run_ip("link delete gateway0");
    create_link(0);
}

#[test]
fn downlink_recovers_from_each_change_of_its_interface() {
    run_in_namespace(1, || {
        let (console_link, link) = (Link::create(CONSOLE_LINK_INDEX, "host"), create_link(0));
        route_groups(0);
        // Stale memberships reach this limit sooner than the default of 20.
        let mut command = parse_command("ip netns exec host sh -c");
        run_to_success(command.arg("echo 2 > /proc/sys/net/ipv4/igmp_max_memberships"));
        let scoped_group = format!("[ff02::4c%{}]:5000", read_scope_id(0));
        let downlinks = [
            ("239.1.1.1:5000", "239.1.1.1:5000"),
            ("239.1.1.2:5000", "239.1.1.2:5000 --interface link0"),
            ("239.1.1.3:5000", "239.1.1.3:5000 --interface 10.0.0.2"),
            ("232.1.1.4:5000", "10.0.0.1@232.1.1.4:5000"),
            ("10.0.0.2:5001", "10.0.0.2:5001 --interface link0"),
            (LINK_LOCAL_GROUP, &scoped_group),
        ];
        let stations = Vec::from_iter((0..).zip(downlinks).map(|(index, (group, options))| {
            let options = format!("--downlink {options}");
            (
                console_link.start_routed_station("host", index, &options),
                group,
            )
        }));
        for (description, apply_change) in INTERFACE_CHANGES {
            apply_change();
            route_groups(0);
            for (station, group) in &stations {
                wait_for_downlink(station, link, group, description);
            }
        }
    });
}

#[test]
fn downlink_follows_its_route_or_its_address_and_reports_a_missing_interface() {
    run_in_namespace(1, || {
        let console_link = Link::create(CONSOLE_LINK_INDEX, "host");
        let [first_link, second_link] = [0, 1].map(create_link);
        route_groups(0);
        let routed = console_link.start_routed_station("host", 0, &format!("--downlink {GROUP}"));
        route_groups(1);
        wait_for_downlink(&routed, second_link, GROUP, "on the new route");
        wait_for_downlink(&routed, first_link, GROUP, "on the previous route");

        let options = format!("--downlink {GROUP} --interface 10.0.0.2");
        let addressed = console_link.start_routed_station("host", 1, &options);
        run_ip("-n host address flush dev link0");
        run_ip("-n host address add 10.0.0.2/24 dev link1");
        wait_for_downlink(&addressed, second_link, GROUP, "where its address is");

        run_ip("link delete gateway1");
        for (station, expected) in [
            (addressed, "link1 (10.0.0.2) was removed"),
            (routed, "no interface has a route"),
        ] {
            wait_until(expected, TIMEOUT, || {
                station.find_problem(ProblemKind::Interface)?.find(expected)
            });
        }
    });
}

#[test]
fn multicast_inputs_recover_from_a_new_interface_and_a_new_route() {
    run_in_namespace(1, || {
        let console_link = Link::create(CONSOLE_LINK_INDEX, "host");
        let links = [0, 1].map(create_link);
        for link in links {
            route_groups(0);
            let options = "--downlink 10.0.9.2:5000 --audio-input udp://239.5.5.5:7000 \
                --screen-input rtp://239.6.6.6:7000";
            let station = console_link.start_routed_station("host", link.index.into(), options);
            if link.index == 0 {
                recreate_link();
            }
            route_groups(link.index);
            let inputs = [
                (ProblemKind::AudioInput, "239.5.5.5:7000", "not MPEG-TS"),
                (ProblemKind::ScreenInput, "239.6.6.6:7000", "not RTP"),
            ];
            for (kind, group, expected) in inputs {
                wait_until(&format!("{kind} receives"), RECOVERY_TIMEOUT, || {
                    send_datagram(link, &link.gateway_ip.to_string(), group);
                    station.find_problem(kind)?.find(expected)
                });
            }
            run_ip("-n host route delete 224.0.0.0/4");
            for (kind, ..) in inputs {
                wait_until(&format!("{kind} names the membership"), TIMEOUT, || {
                    station
                        .find_problem(kind)?
                        .find("cannot join the multicast group")
                });
            }
        }
    });
}

#[test]
fn scope_id_selects_the_interface_of_the_membership() {
    run_in_namespace(1, || {
        let console_link = Link::create(CONSOLE_LINK_INDEX, "host");
        for link in [0, 1].map(create_link) {
            let options = format!("--downlink [ff02::4c%{}]:5000", read_scope_id(link.index));
            let station = console_link.start_routed_station("host", link.index.into(), &options);
            wait_for_downlink(&station, link, LINK_LOCAL_GROUP, "on its scope ID");
        }
    });
}

#[test]
fn source_specific_groups_receive_only_their_sources() {
    run_in_namespace(1, || {
        let link = create_link(0);
        route_groups(0);
        for (index, source_ip, other_ip, group, input_group) in [
            (
                0,
                "10.0.0.1",
                "10.0.0.3",
                "232.1.1.1:5000",
                "232.1.1.2:5000",
            ),
            (1, "fd00::1", "fd00::3", "[ff3e::1]:5000", "[ff3e::2]:5000"),
        ] {
            let options = format!(
                "--downlink {source_ip}@{group} --audio-input udp://{source_ip}@{input_group}"
            );
            let station = link.start_station("host", index, &options);
            // The input's problem names the source of the newest datagram that it received.
            let mut round_count = 0;
            let message = wait_until("the input receives", TIMEOUT, || {
                round_count += 1;
                for ip in [source_ip, other_ip, other_ip] {
                    send_datagram(link, ip, group);
                    send_datagram(link, ip, input_group);
                }
                let message = station.find_problem(ProblemKind::AudioInput);
                message.filter(|_| round_count >= 10 && count_datagrams(&station) > 0)
            });
            assert!(message.contains(&format!("{source_ip} sends")), "{message}");
            assert!(count_datagrams(&station) <= round_count);
        }
    });
}

#[test]
fn kernel_copy_of_the_uplink_is_no_echo() {
    run_in_namespace(1, || {
        let link = Link::create(0, "host");
        run_ip("-n host address add fd00::2/64 dev link0 nodad");
        let stations = [(0, "239.1.1.1"), (1, "[ff05::4c]")].map(|(index, group)| {
            let options = format!("--downlink {group}:5000 --uplink {group}:5000");
            let station = link.start_station("host", index, &options);
            station.send_command("POST", "/api/floor", json!({}));
            station
        });
        for station in stations {
            station.wait_for_problem(ProblemKind::NoEcho);
            let stats = station.get_state().link;
            assert_eq!(stats.echo_count, 0, "{stats:?}");
            assert!(stats.sent_packet_count > 0);
        }
    });
}

#[test]
fn uplink_that_leads_to_the_own_downlink_is_refused() {
    run_in_namespace(1, || {
        run_ip("link set lo up");
        for (options, expected) in [
            ("127.0.0.1:5003 --uplink 127.0.0.1:5000", "own --downlink"),
            ("0.0.0.0:5000 --uplink 127.0.0.2:5000", "own --downlink"),
            ("[::]:5001 --uplink 127.0.0.1:5000", "own --downlink"),
            (
                "239.1.1.1:5000 --uplink 239.1.1.1:5000 --interface lo",
                "as echoes",
            ),
        ] {
            let mut command = create_command("station");
            let options = format!("--name a --key-file network.key --downlink {options}");
            command.args(options.split(' '));
            command.stderr(fs::File::create("error.log").unwrap());
            let mut process = spawn_process(&mut command);
            let status = wait_until("the station exits", TIMEOUT, || process.poll_exit_status());
            let log = fs::read_to_string("error.log").unwrap();
            assert!(status.code() == Some(2) && log.contains(expected), "{log}");
        }
    });
}

#[test]
fn bad_checksums_are_no_local_drops() {
    run_in_namespace(1, || {
        let link = create_link(0);
        let station = link.start_station("host", 0, "--downlink 10.0.0.2:5000");
        let raw_socket = Socket::new(Domain::IPV4, Type::RAW, Some(Protocol::UDP)).unwrap();
        // The ports, the length and a wrong checksum. The kernel checks a long datagram on reading.
        let mut datagram = [4000u16, 5000, 1008, 1].map(u16::to_be_bytes).concat();
        datagram.resize(1008, 0);
        let address = SocketAddr::from((link.host_ip, 0)).into();
        for _ in 0..20 {
            raw_socket.send_to(&datagram, &address).unwrap();
            wait_for_downlink(&station, link, "10.0.0.2:5000", "between corrupt datagrams");
        }
        let table = run_to_success(&mut parse_command("ip netns exec host cat /proc/net/udp"));
        assert_eq!(table.split_whitespace().last(), Some("20"), "{table}");
        assert_eq!(station.get_state().local_drop_count, 0);
        assert_eq!(station.find_problem(ProblemKind::LocalDrops), None);
    });
}
