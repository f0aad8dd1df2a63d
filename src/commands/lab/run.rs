//! `lectern run`.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, anyhow, ensure};
use lectern_harness::{HostShare, RunConfig, run_share};
use lectern_trace::scenario::{Scenario, StationSet};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    scenario_arguments: ScenarioArguments,
    #[command(flatten, next_help_heading = "Several hosts")]
    share_arguments: ShareArguments,
}

#[derive(clap::Args)]
pub struct ScenarioArguments {
    /// The scenario file
    scenario: PathBuf,
    /// Directory for the evidence and the report. An earlier run in it is moved to previous-N
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// Overrides the scenario's seed
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
}

#[derive(clap::Args)]
struct ShareArguments {
    /// Run and check only these stations. Other hosts run the rest
    #[arg(long, value_name = "FIRST-LAST", requires = "role")]
    stations: Option<String>,
    /// Run the hub on this UDP address, on a trusted network. Exactly one host does
    #[arg(long, value_name = "IP:PORT", group = "role", requires = "stations", value_parser = resolve_address)]
    listen: Option<SocketAddr>,
    /// Join the hub of another host
    #[arg(long, value_name = "HOST:PORT", group = "role", requires = "stations", value_parser = resolve_address)]
    hub: Option<SocketAddr>,
}

impl ScenarioArguments {
    pub fn load_config(self) -> anyhow::Result<RunConfig> {
        let mut scenario = Scenario::load(&self.scenario)?;
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        Ok(RunConfig {
            program: std::env::current_exe()?,
            scenario_path: self.scenario,
            scenario,
            output_directory: self.output,
        })
    }
}

impl ShareArguments {
    fn build_share(self, station_count: usize) -> anyhow::Result<Option<HostShare>> {
        let Some((text, hub_address)) = self.stations.zip(self.listen.or(self.hub)) else {
            return Ok(None);
        };
        let indices = StationSet::parse(&text, station_count)
            .map_err(|message| anyhow!("--stations: {message}"))?;
        let stations = indices[0]..indices[indices.len() - 1] + 1;
        ensure!(
            stations.len() == indices.len(),
            "--stations {text} is not one range"
        );
        Ok(Some(HostShare {
            stations,
            hub_address,
            is_hub: self.listen.is_some(),
        }))
    }
}

fn resolve_address(text: &str) -> anyhow::Result<SocketAddr> {
    let address = text.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6);
    address
        .filter(|address| address.port() > 0)
        .context("expected a host and a port above 0")
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let config = arguments.scenario_arguments.load_config()?;
    let share = arguments
        .share_arguments
        .build_share(config.scenario.station_count)?;
    run_share(&config, share.as_ref())?;
    tracing::info!(
        "checking the evidence in {}",
        config.output_directory.display()
    );
    let report = lectern_check::check_directory(&config.output_directory)?;
    Ok(super::check::print_report(&report))
}
