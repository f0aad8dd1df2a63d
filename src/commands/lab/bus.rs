//! `lectern bus`.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use lectern_bus::terminal::{Terminal, USAGE};
use lectern_bus::{Bus, BusConfig, Delivery, Hub, HubConfig, StationAddress};
use lectern_trace::scenario::{
    ChannelSettings, MAX_STATION_COUNT, RainOutage, RainOutages, Scenario,
};

use crate::output::{Log, QueuedStream};

/// A station's uplink source is its downlink address with this added to the port.
const UPLINK_SOURCE_PORT_OFFSET: u16 = 1000;
const DEFAULT_DOWNLINK: &str = "127.0.0.1:7100";
const DEFAULT_STATION_COUNT: u16 = 4;
const MAX_LISTED_STATION_COUNT: usize = 8;
/// The options that have no meaning in a process with no stations of its own.
pub const LOCAL_STATION_OPTIONS: [&str; 5] =
    ["uplink", "downlink", "interface", "tick_ms", "trace_file"];

#[derive(clap::Args)]
#[command(after_help = USAGE)]
pub struct Arguments {
    #[command(flatten)]
    host: HostArguments,
    /// Serve no stations here: be the hub of --station-count stations behind `lectern relay` processes
    #[arg(long, value_name = "IP:PORT", requires = "station_count")]
    #[arg(conflicts_with_all = LOCAL_STATION_OPTIONS)]
    listen: Option<SocketAddr>,
    /// Weather
    #[arg(long, default_value = "rain", value_parser = ["clear", "lossy", "rain", "storm", "monsoon"])]
    profile: String,
    /// Override a key of a scenario's `[channel]` table, such as delay_ms=240. Repeatable
    #[arg(long, value_name = "KEY=VALUE")]
    channel: Vec<String>,
    /// Seed of the losses and fades
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// The options that describe the stations of this host.
#[derive(clap::Args)]
pub struct HostArguments {
    /// Where slot 0 is received. Slot s uses PORT + s, and port 0 selects free ports
    #[arg(long, default_value = "127.0.0.1:7000", value_name = "IP:PORT")]
    uplink: SocketAddr,
    /// Where a station receives. Repeat it for each station [default: 4 stations from 127.0.0.1:7100]
    #[arg(long, value_name = "IP:PORT")]
    downlink: Vec<SocketAddr>,
    /// Serve this many stations on consecutive ports from one --downlink
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=MAX_STATION_COUNT as i64))]
    pub station_count: Option<u16>,
    /// Address of the local interface on which to send to a multicast --downlink
    #[arg(long, value_name = "IP", conflicts_with = "tick_ms")]
    interface: Option<Ipv4Addr>,
    /// Send each station one bundle per tick and not one datagram per packet. Use it above about 100 stations
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u64).range(1..=100))]
    tick_ms: Option<u64>,
    /// Log every packet, loss and fade to this new file
    #[arg(long, value_name = "FILE")]
    trace_file: Option<PathBuf>,
}

impl HostArguments {
    pub fn build_config(&self, channel: ChannelSettings, seed: u64) -> anyhow::Result<BusConfig> {
        let stations = self.list_stations()?;
        Ok(BusConfig {
            channel,
            seed,
            uplink: self.uplink,
            delivery: self.select_delivery(stations.len()),
            stations,
            log_file: self.trace_file.clone(),
        })
    }

    fn list_stations(&self) -> anyhow::Result<Vec<StationAddress>> {
        let expand_ports = |first, count: u16| -> anyhow::Result<Vec<_>> {
            (0..count)
                .map(|offset| add_to_port(first, offset))
                .collect()
        };
        let downlinks = match (&self.downlink[..], self.station_count) {
            ([], count) => expand_ports(
                DEFAULT_DOWNLINK.parse()?,
                count.unwrap_or(DEFAULT_STATION_COUNT),
            )?,
            (&[first], Some(count)) => expand_ports(first, count)?,
            (downlinks, None) => downlinks.to_vec(),
            (_, Some(_)) => bail!("--station-count requires at most one --downlink"),
        };
        let source_offset = (downlinks.len() as u16).next_multiple_of(UPLINK_SOURCE_PORT_OFFSET);
        let create_address = |downlink: SocketAddr| {
            ensure!(downlink.port() != 0, "--downlink {downlink} has port 0");
            ensure!(
                downlink.ip().is_multicast() == self.interface.is_some(),
                "--interface is required for, and only valid with, a multicast --downlink; found {downlink}"
            );
            Ok(StationAddress {
                downlink,
                uplink_source: add_to_port(downlink, source_offset)?,
            })
        };
        downlinks.into_iter().map(create_address).collect()
    }

    fn select_delivery(&self, station_count: usize) -> Delivery {
        match (self.interface, self.tick_ms) {
            (Some(interface), _) => Delivery::Multicast {
                interfaces: vec![interface; station_count],
            },
            (None, Some(tick_ms)) => Delivery::Bundles {
                tick: Duration::from_millis(tick_ms),
            },
            (None, None) => Delivery::Datagrams,
        }
    }
}

pub fn run_command(arguments: Arguments, log: &Log) -> anyhow::Result<ExitCode> {
    let (channel, seed) = (
        parse_channel(&arguments.profile, &arguments.channel)?,
        arguments.seed,
    );
    ensure!(
        channel.power_uptime_s == 0.0,
        "power_uptime_s kills stations, which a bus cannot do; use `lectern run`"
    );
    ensure!(
        channel.monsoon_gap_s == 0.0 || arguments.listen.is_none(),
        "a hub cannot apply the storms of monsoon_gap_s to the stations of relays; use `lectern run`"
    );
    let terminal = Terminal::open()?;
    if let Some((listen, station_count)) = arguments.listen.zip(arguments.host.station_count) {
        let hub = Hub::start(HubConfig {
            listen,
            channel,
            seed,
            station_count: station_count.into(),
        })?;
        let output = QueuedStream::open(std::io::stdout());
        output.print_line(&format!(
            "Hub: {}\nCtrl-C stops the hub.",
            hub.get_address()
        ));
        terminal.wait_for_termination();
        return Ok(ExitCode::SUCCESS);
    }
    let config = arguments.host.build_config(channel, seed)?;
    serve_terminal(
        terminal,
        log,
        Bus::start(config.clone())?,
        &config.stations,
        0,
        RainOutages::new(&channel, seed, config.stations.len()),
    )
}

/// Prints how to connect `stations`, executes commands until a signal arrives, and prints the totals.
pub fn serve_terminal(
    terminal: Terminal,
    log: &Log,
    bus: Bus,
    stations: &[StationAddress],
    first_index: usize,
    outages: impl Iterator<Item = RainOutage>,
) -> anyhow::Result<ExitCode> {
    let uplink = bus.get_uplink_address();
    let output = QueuedStream::open(std::io::stdout());
    output.print_line(&format!(
        "Uplink: {uplink}\nOptions for `lectern station --name NAME --key-file FILE`:"
    ));
    for (station, index) in stations
        .iter()
        .zip(first_index..)
        .take(MAX_LISTED_STATION_COUNT)
    {
        let source_option = if station.downlink.ip().is_multicast() {
            "--interface IP".to_owned()
        } else {
            format!("--uplink-source {}", station.uplink_source)
        };
        output.print_line(&format!(
            "  station {index}: --uplink {uplink} --downlink {} {source_option}",
            station.downlink
        ));
    }
    if stations.len() > MAX_LISTED_STATION_COUNT {
        output.print_line(&format!(
            "  and {} more",
            stations.len() - MAX_LISTED_STATION_COUNT
        ));
    }
    output.print_line(&format!("{USAGE}\nCtrl-C stops the bus."));
    let indices = first_index..first_index + stations.len();
    terminal.serve_commands(&bus, indices, outages, |reply| match reply {
        Ok(text) => output.print_line(&text),
        Err(message) => log.print_error(&anyhow::anyhow!(message)),
    });
    output.print_line(&bus.stop()?.to_string());
    Ok(ExitCode::SUCCESS)
}

fn add_to_port(address: SocketAddr, offset: u16) -> anyhow::Result<SocketAddr> {
    let port = address.port().checked_add(offset);
    let port =
        port.with_context(|| format!("the port of {address} plus {offset} exceeds 65535"))?;
    Ok(SocketAddr::new(address.ip(), port))
}

/// Builds a `[channel]` table, so that the keys and limits are those of a scenario.
fn parse_channel(profile: &str, overrides: &[String]) -> anyhow::Result<ChannelSettings> {
    let mut text = format!("duration_s = 1\nstation_count = 1\n[channel]\nprofile = {profile:?}\n");
    for assignment in overrides {
        let describe_error = || format!("invalid --channel {assignment}");
        let (key, value) = assignment
            .split_once('=')
            .context("expected KEY=VALUE")
            .with_context(describe_error)?;
        let quote = if value.starts_with(char::is_alphabetic) && value.parse::<bool>().is_err() {
            "\""
        } else {
            ""
        };
        text += &format!("{key} = {quote}{value}{quote}\n");
        Scenario::parse(&text)
            .map_err(|error| anyhow::anyhow!(error.message))
            .with_context(describe_error)?;
    }
    Ok(Scenario::parse(&text)?.channel)
}
