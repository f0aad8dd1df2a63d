//! `lectern relay`.

use std::net::{SocketAddr, ToSocketAddrs};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use lectern_bus::terminal::{Terminal, USAGE};
use lectern_bus::{Bus, RelayConfig, Repeater, query_hub};

use super::bus::{HostArguments, LOCAL_STATION_OPTIONS, serve_terminal};
use crate::output::{Log, QueuedStream};

#[derive(clap::Args)]
#[command(after_help = USAGE)]
pub struct Arguments {
    /// The address of `lectern bus --listen`, which supplies the channel and the seed
    #[arg(long, value_name = "HOST:PORT")]
    hub: String,
    /// The index, among the stations of all hosts, of this host's first station
    #[arg(long, value_name = "N", default_value_t = 0)]
    first_station: u16,
    /// How long to wait for the hub to start
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    timeout_s: u64,
    /// Serve no stations here: repeat the hub's stream to the relays of --station-count stations
    #[arg(long, value_name = "IP:PORT", requires = "station_count", conflicts_with_all = LOCAL_STATION_OPTIONS)]
    listen: Option<SocketAddr>,
    #[command(flatten)]
    host: HostArguments,
}

pub fn run_command(arguments: Arguments, log: &Log) -> anyhow::Result<ExitCode> {
    let describe_error = || format!("cannot resolve --hub {}", arguments.hub);
    let addresses = arguments
        .hub
        .to_socket_addrs()
        .with_context(describe_error)?;
    let relay = RelayConfig {
        hub: addresses.min().with_context(describe_error)?,
        first_station: arguments.first_station.into(),
        timeout: Duration::from_secs(arguments.timeout_s),
    };
    let mut config = arguments.host.build_config(Default::default(), 0)?;
    tracing::info!("waiting for hub {}", relay.hub);
    (config.channel, config.seed) = query_hub(&relay)?;
    let terminal = Terminal::open()?;
    if let Some(listen) = arguments.listen {
        let repeater = Repeater::start(listen, relay, config.stations.len())?;
        let output = QueuedStream::open(std::io::stdout());
        output.print_line(&format!(
            "Repeater: {}\nCtrl-C stops the repeater.",
            repeater.get_address()
        ));
        terminal.wait_for_termination();
        return Ok(ExitCode::SUCCESS);
    }
    serve_terminal(
        terminal,
        log,
        Bus::start_relay(config.clone(), relay)?,
        &config.stations,
        relay.first_station,
        std::iter::empty(),
    )
}
