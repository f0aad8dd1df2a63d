//! IP multicast between network namespaces. Each test runs again inside a namespace of its own.

mod memberships;

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::path::Path;
use std::time::Duration;
use std::{env, fs, thread};

use lectern_bus::{Bus, BusConfig, Delivery, StationAddress};
use lectern_picture::identify_codec;
use lectern_rtp::get_port_offset;
use lectern_station::{DatagramReceiver, Interface, ProblemKind, generate_key_file};
use lectern_trace::scenario::Profile;
use lectern_types::{MediaKind, PictureCodec};
use serde_json::json;

use crate::media::{RtpProbe, read_time};
use crate::network::{TIMEOUT, TOKEN, TestStation, parse_command, run_to_success};
use crate::support::{LECTERN_PATH, get_core_count, reserve_cores, wait_until};

const NAMESPACE_VARIABLE: &str = "LECTERN_TEST_NAMESPACE";
const GROUP: &str = "239.1.1.1:5000";
const OTHER_GROUP: &str = "239.1.1.2:5000";

/// Runs `test` in a child process with private network and mount namespaces, in an empty directory.
fn run_in_namespace(core_count: usize, test: impl FnOnce()) {
    if env::var_os(NAMESPACE_VARIABLE).is_some() {
        // `ip netns` keeps its names under /run.
        run_to_success(&mut parse_command("mount -n -t tmpfs none /run"));
        generate_key_file(Path::new("network.key")).unwrap();
        fs::write("token", TOKEN).unwrap();
        return test();
    }
    let create_command = || parse_command("unshare --map-root-user --net --mount");
    let search_path = format!("{}:/usr/sbin", env::var("PATH").unwrap());
    let probe = create_command()
        .args("ip link add type veth".split(' '))
        .env("PATH", &search_path)
        .output();
    assert!(
        probe.as_ref().is_ok_and(|output| output.status.success()),
        "this host cannot create network namespaces with veth; pass `--skip multicast::` to leave these tests out: {probe:?}"
    );
    let _cores = reserve_cores(core_count);
    let directory = tempfile::tempdir().unwrap();
    let mut command = create_command();
    command.arg(env::current_exe().unwrap()).args([
        "--exact",
        "--nocapture",
        thread::current().name().unwrap(),
    ]);
    command
        .env(NAMESPACE_VARIABLE, "1")
        .env("PATH", search_path)
        .current_dir(&directory);
    let output = run_to_success(&mut command);
    assert!(output.contains("1 passed"), "{output}");
}

/// One veth pair between the test's namespace and a host's namespace.
#[derive(Clone, Copy)]
struct Link {
    index: u8,
    gateway_ip: Ipv4Addr,
    host_ip: Ipv4Addr,
}

impl Link {
    /// Connects `gatewayINDEX` here to `linkINDEX` in the namespace `host`, which it creates if needed.
    fn create(index: u8, host: &str) -> Self {
        let [gateway_ip, host_ip] = [1, 2].map(|suffix| Ipv4Addr::new(10, 0, index, suffix));
        if !Path::new("/run/netns").join(host).exists() {
            run_ip(&format!("netns add {host}"));
        }
        run_ip(&format!(
            "link add gateway{index} up type veth peer link{index} netns {host}"
        ));
        run_ip(&format!("address add {gateway_ip}/24 dev gateway{index}"));
        run_ip(&format!(
            "-n {host} address add {host_ip}/24 dev link{index}"
        ));
        run_ip(&format!("-n {host} link set link{index} up"));
        Self {
            index,
            gateway_ip,
            host_ip,
        }
    }

    /// Starts a station in the namespace `host` with this link as its `--interface`.
    fn start_station(self, host: &str, station_index: u16, options: &str) -> TestStation {
        let options = format!("--interface link{} {options}", self.index);
        self.start_routed_station(host, station_index, &options)
    }

    /// Starts a station in the namespace `host` whose routing table selects the interface.
    fn start_routed_station(self, host: &str, station_index: u16, options: &str) -> TestStation {
        let console = SocketAddr::from((self.host_ip, 8000 + station_index));
        let mut command = parse_command(&format!("nsenter --net=/run/netns/{host}"));
        let arguments = format!(
            "station --name station-{station_index} --key-file network.key \
             --console {console} --console-token-file token {options}"
        );
        command.arg(LECTERN_PATH).args(arguments.split_whitespace());
        TestStation::start(command, console, Path::new(&format!("{station_index}.log")))
    }
}

fn run_ip(arguments: &str) {
    run_to_success(&mut parse_command(&format!("ip {arguments}")));
}

fn start_multicast_bus(links: &[Link]) -> Bus {
    let get_addresses = |link: &Link| StationAddress {
        downlink: GROUP.parse().unwrap(),
        uplink_source: (link.host_ip, 4000).into(),
    };
    let config = BusConfig {
        channel: Profile::Rain.into(),
        seed: 1,
        uplink: (Ipv4Addr::UNSPECIFIED, 6000).into(),
        stations: links.iter().map(get_addresses).collect(),
        delivery: Delivery::Multicast {
            interfaces: links.iter().map(|link| link.gateway_ip).collect(),
        },
        log_file: None,
    };
    Bus::start(config).unwrap()
}

/// Captures the downlink of `link` and returns tshark's total of RTP packets and of lost packets.
fn analyze_capture(link: Link) -> (u32, u32) {
    let mut capture = parse_command(&format!(
        "dumpcap -q -i gateway{} -c 2000 -w downlink.pcapng",
        link.index
    ));
    run_to_success(capture.args(["-f", "udp dst port 5000"]));
    let table = run_to_success(&mut parse_command(
        "tshark -n -r downlink.pcapng -d udp.port==5000,rtp -q -z rtp,streams",
    ));
    let rows = table.lines().filter(|row| row.contains("239.1.1.1"));
    rows.fold((0, 0), |(packet_count, lost_count), row| {
        let mut counts = row
            .split('(')
            .next()
            .unwrap()
            .split_whitespace()
            .rev()
            .map(|word| word.parse::<u32>().unwrap());
        let row_lost_count = counts.next().unwrap();
        (
            packet_count + counts.next().unwrap(),
            lost_count + row_lost_count,
        )
    })
}

#[test]
fn stations_in_150_namespaces_play_one_group_that_tshark_reads_as_rtp() {
    let station_count = (5 * get_core_count()).min(150) as u8;
    run_in_namespace(16, || {
        let links: Vec<_> = (0..station_count)
            .map(|index| Link::create(index, &format!("host{index}")))
            .collect();
        let _bus = start_multicast_bus(&links);
        // The default output in every station would start more transcoders than the host has cores.
        let has_default_output = |link: &Link| link.index % 40 == 1;
        let start_station = |link: &Link| {
            let codec_option = match has_default_output(link) {
                true => "",
                false => "--rtp-output-codec received",
            };
            let options = format!(
                "--downlink {GROUP} --uplink {0}:6000 --uplink-source {1}:4000 --rtp-output {0}:7000 \
                 {codec_option} \
                 --audio-input generated --video-input generated --screen-input generated",
                link.gateway_ip, link.host_ip
            );
            link.start_station(&format!("host{}", link.index), link.index.into(), &options)
        };
        let stations: Vec<_> = links.iter().map(start_station).collect();
        let grant = stations[0].acquire_floor();

        let (packet_count, lost_count) = analyze_capture(links[1]);
        assert!(
            packet_count == 2000 && (1..1000).contains(&lost_count),
            "{packet_count} {lost_count}"
        );
        for kind in MediaKind::ALL {
            let (port, start_time) = (7000 + get_port_offset(grant.slot, kind), read_time());
            let probes: Vec<_> = links
                .iter()
                .map(|link| RtpProbe::start((link.gateway_ip, port).into(), kind))
                .collect();
            for (link, probe) in links.iter().zip(probes) {
                let frames = probe.wait_for_frames(start_time, 3);
                if kind != MediaKind::Audio && has_default_output(link) {
                    assert_eq!(identify_codec(&frames[2].data), PictureCodec::H264);
                }
            }
        }
        for station in &stations {
            assert_eq!(station.find_grant("station-0"), Some(grant));
            let state = station.get_state();
            assert!(state.link.slots[grant.slot.index()].lost_packet_count > 0);
            assert_eq!(
                (state.local_drop_count, state.link.rejected),
                (0, Default::default())
            );
        }
    });
}

#[test]
fn only_the_chosen_interface_and_group_are_used() {
    run_in_namespace(1, || {
        let [satellite, campus] = [0, 1].map(|index| Link::create(index, "host"));
        run_ip(&format!(
            "-n host route add default via {}",
            campus.gateway_ip
        ));
        let networks = [
            (satellite, GROUP, 0),
            (campus, GROUP, 1),
            (satellite, OTHER_GROUP, 2),
        ];
        let stations = networks.map(|(link, group, index)| {
            link.start_station(
                "host",
                index,
                &format!("--downlink {group} --uplink 239.2.2.2:6000"),
            )
        });
        assert!(
            stations[0]
                .wait_for_problem(ProblemKind::NothingArriving)
                .contains("interface link0")
        );

        let get_datagram_count =
            |station: &TestStation| station.get_state().link.rejected.truncated;
        for ((link, group, _), station) in networks.into_iter().zip(&stations) {
            UdpSocket::bind((link.gateway_ip, 0))
                .unwrap()
                .send_to(&[0x80], group)
                .unwrap();
            wait_until("the datagram arrives", TIMEOUT, || {
                (get_datagram_count(station) > 0).then_some(())
            });
        }
        assert_eq!(stations.each_ref().map(get_datagram_count), [1; 3]);

        let interface = Interface::find("gateway0").unwrap();
        let mut uplink_sockets = [6000, 6001, 6002, 6003].map(|port| {
            DatagramReceiver::bind(([239, 2, 2, 2], port).into(), Some(&interface), 65_536).unwrap()
        });
        stations[0].send_command("POST", "/api/floor", json!({}));
        wait_until("a claim leaves on the chosen interface", TIMEOUT, || {
            let mut claim = None;
            for socket in &mut uplink_sockets {
                socket.drain_queue(|_, _, _| claim = Some(()));
            }
            claim
        });
    });
}

#[test]
fn stations_resume_after_their_interface_is_replaced() {
    run_in_namespace(1, || {
        let create_link = || {
            let link = Link::create(0, "host");
            run_ip("-n host route add default dev link0");
            link
        };
        let link = create_link();
        let options = format!(
            "--downlink {GROUP} --uplink {}:6000 --uplink-source {}:4000 --audio-input generated",
            link.gateway_ip, link.host_ip
        );
        let sender = link.start_station("host", 0, &options);
        let listener = link.start_routed_station("host", 1, &format!("--downlink {OTHER_GROUP}"));

        run_ip("link delete gateway0");
        thread::sleep(Duration::from_secs(1));
        let _bus = start_multicast_bus(&[create_link()]);
        sender.acquire_floor();
        let socket = UdpSocket::bind((link.gateway_ip, 0)).unwrap();
        wait_until("a datagram arrives", TIMEOUT, || {
            socket.send_to(&[0x80], OTHER_GROUP).unwrap();
            (listener.get_state().link.rejected.truncated > 0).then_some(())
        });
    });
}

#[test]
fn multicast_uplink_and_rtp_output_have_a_ttl_and_a_dscp() {
    run_in_namespace(1, || {
        let link = Link::create(0, "host");
        run_ip("-n host route add default dev link0");
        for (index, options, output_ttl, uplink_ttl, dscp) in [
            (0, "", 1, 16, 34),
            (1, "--multicast-ttl 3 --dscp 46", 3, 3, 46),
        ] {
            let _bus = start_multicast_bus(&[link]);
            let common_options = format!("--downlink {GROUP} --audio-input generated {options}");
            let output_options = format!(
                "{common_options} --uplink {}:6000 --uplink-source {}:4000 --rtp-output 239.2.2.2:7000",
                link.gateway_ip, link.host_ip
            );
            let speaker = link.start_station("host", 2 * index, &output_options);
            speaker.acquire_floor();
            let uplink_options = format!("{common_options} --uplink 239.3.3.3:8000");
            let requester = link.start_station("host", 2 * index + 1, &uplink_options);
            requester.send_command("POST", "/api/floor", json!({}));
            for (group, ttl) in [("239.2.2.2", output_ttl), ("239.3.3.3", uplink_ttl)] {
                let mut capture =
                    parse_command("dumpcap -q -i gateway0 -c 1 -a duration:30 -w sent.pcapng");
                run_to_success(capture.args(["-f", &format!("udp and dst {group}")]));
                let fields = run_to_success(&mut parse_command(
                    "tshark -n -r sent.pcapng -T fields -e ip.ttl -e ip.dsfield.dscp",
                ));
                assert_eq!(fields.trim(), format!("{ttl}\t{dscp}"), "{group}");
            }
            let sdp = speaker
                .client
                .get_text(&format!("/api/slots/0/sdp?token={TOKEN}"))
                .unwrap();
            assert!(
                sdp.contains(&format!("c=IN IP4 239.2.2.2/{output_ttl}\r\n")),
                "{sdp}"
            );
        }
    });
}
