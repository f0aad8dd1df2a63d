//! One run: set-up, the threads that play the scenario, and tear-down.

mod context;
mod scheduler;
mod station_process;
mod worker;

use std::path::PathBuf;
use std::sync::mpsc;
use std::thread;

use anyhow::{Context, Result};
use lectern_bus::{Bus, BusConfig, Delivery};
use lectern_trace::scenario::{Scenario, StationSet};
use lectern_trace::{BUS_LOG_FILE_NAME, KEY_FILE_NAME};

use crate::observer::Observers;
use crate::output_directory::claim_output_directory;
use crate::{
    HostRequirement, Interrupt, PortAllocator, Priority, ProcessGroup, StationLauncher,
    StationPorts,
};
use context::{RunContext, RunnerLog};
use scheduler::Scheduler;

/// The parameters of [`run_scenario`].
#[derive(Clone, Debug)]
pub struct RunConfig {
    /// The `lectern` binary that runs the stations.
    pub program: PathBuf,
    /// The file from which `scenario` was read.
    pub scenario_path: PathBuf,
    /// The scenario, with the seed in effect.
    pub scenario: Scenario,
    /// Where the evidence is written.
    pub output_directory: PathBuf,
}

/// Plays the scenario and writes the evidence. No station outlives the call.
pub fn run_scenario(config: &RunConfig) -> Result<()> {
    let RunConfig {
        scenario,
        output_directory,
        ..
    } = config;
    let local_stations = StationSet::from_iter(0..scenario.station_count);
    HostRequirement::estimate(scenario, local_stations.iter().copied()).check_host()?;
    crate::host::raise_open_file_limit()?;
    let _lock = claim_output_directory(output_directory, &config.scenario_path, scenario)
        .with_context(|| format!("cannot use output directory {}", output_directory.display()))?;
    let key_file = output_directory.join(KEY_FILE_NAME);
    lectern_station::generate_key_file(&key_file)?;

    let mut allocator = PortAllocator::default();
    let ports = (0..scenario.station_count)
        .map(|_| StationPorts::allocate(&mut allocator))
        .collect::<Result<Vec<_>>>()?;
    let observers = Observers::start(config, &local_stations, &ports, &mut allocator)?;
    let bus_config = BusConfig {
        channel: scenario.channel,
        seed: scenario.seed,
        uplink: (ports[0].console.ip(), 0).into(),
        stations: ports.iter().map(|ports| ports.link).collect(),
        delivery: Delivery::for_station_count(scenario.station_count),
        log_file: Some(output_directory.join(BUS_LOG_FILE_NAME)),
    };
    let bus = Priority::Instrument
        .run_function(|| Bus::start(bus_config))
        .context("cannot start the bus")?;
    let context = RunContext {
        config,
        launcher: StationLauncher {
            program: config.program.clone(),
            key_file,
            uplink: bus.get_uplink_address(),
        },
        process_group: ProcessGroup::new()?,
        log: RunnerLog::create(output_directory)?,
        local_stations,
        ports,
        observers,
        bus,
    };
    let result = play_timeline(&context);
    result.and(context.finish_run())
}

/// Returns once every station has exited.
fn play_timeline(context: &RunContext) -> Result<()> {
    let interrupt = Interrupt::register()?;
    let (notice_sender, notices) = mpsc::channel();
    thread::scope(|scope| {
        let workers = context.local_stations.iter().map(|&index| {
            Ok((
                index,
                worker::start_worker(scope, context, index, notice_sender.clone())?,
            ))
        });
        // Dropping the scheduler closes the workers' queues, which makes them stop their stations.
        let scheduler = Scheduler::new(
            context,
            workers.collect::<Result<_>>()?,
            notices,
            &interrupt,
        );
        Priority::Instrument.run_function(|| scheduler.run_to_end())
    })
}
