//! One run: set-up, the threads that play the scenario, and tear-down.

mod context;
mod disks;
mod provenance;
mod scheduler;
mod sender_cores;
mod station_process;
mod station_studio;
mod uploader;
mod worker;

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::sync::{OnceLock, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lectern_bus::{Bus, BusConfig, Delivery, Hub, HubConfig, RelayConfig};
use lectern_codec::ScreenContent;
use lectern_generator::VideoFile;
use lectern_trace::scenario::{Action, Disk, Scenario, find_video_file};
use lectern_trace::{BUS_LOG_FILE_NAME, KEY_FILE_NAME, read_observer_clock};
use rayon::prelude::*;

use crate::cluster::{Cluster, JOIN_TIMEOUT};
use crate::host::{StealMeter, raise_open_file_limit};
use crate::observer::Observers;
use crate::prefault::PrefaultedMemory;
use crate::runner_log::RunnerLog;
use crate::stop::StopSignal;
use crate::studio::StudioConfig;
use crate::{
    HostRequirement, HostShare, Interrupt, PortAllocator, Priority, ProcessGroup, RunConfig,
    Scheduling, StationLauncher, StationPorts, claim_output_directory,
};
use context::RunContext;
use scheduler::Scheduler;
use sender_cores::SenderCores;
use worker::Notice;

const STEAL_WARNING_PERCENT: u64 = 5;
const FLUSH_INTERVAL: Duration = Duration::from_millis(250);

/// Plays the scenario and writes the evidence. No station outlives the call.
pub fn run_scenario(config: &RunConfig) -> Result<()> {
    run_share(config, None)
}

/// Like [`run_scenario`], but runs only the stations of `share`, if it is given.
pub fn run_share(config: &RunConfig, share: Option<&HostShare>) -> Result<()> {
    let RunConfig {
        scenario,
        output_directory,
        ..
    } = config;
    let stations = share.map_or(0..scenario.station_count, |share| share.stations.clone());
    validate_events(scenario)?;
    validate_disk_sources(scenario, &stations)?;
    let requirement = HostRequirement::estimate(scenario, stations.clone());
    requirement.check_host()?;
    raise_open_file_limit()?;
    let _lock = claim_output_directory(output_directory, &config.scenario_path, scenario)
        .with_context(|| format!("cannot use output directory {}", output_directory.display()))?;
    let key_file = output_directory.join(KEY_FILE_NAME);
    lectern_station::generate_key_file(&key_file)?;
    let _memory = PrefaultedMemory::new(requirement.memory_mib);

    let mut allocator = PortAllocator::default();
    let uplink = allocator.allocate_ports(lectern_types::limits::SLOT_COUNT as u16)?;
    let ports = stations
        .clone()
        .map(|index| Ok((index, StationPorts::allocate(&mut allocator)?)))
        .collect::<Result<_>>()?;
    let mut studios = BTreeMap::new();
    for index in stations.clone() {
        if let Some((input, media)) = scenario.find_outside_input(index) {
            studios.insert(index, StudioConfig::allocate(input, media, &mut allocator)?);
        }
    }
    let (mut video_keys, mut confined_stations) = (
        BTreeSet::new(),
        BTreeSet::from_iter(studios.keys().copied()),
    );
    for (kind, path, indices) in scenario.iter_video_files() {
        for &index in indices.iter().filter(|index| stations.contains(index)) {
            video_keys.insert((kind, path));
            confined_stations.insert(index);
        }
    }
    let video_files = (video_keys.into_par_iter())
        .map(|(kind, path)| {
            Ok((
                (kind, path.to_owned()),
                VideoFile::decode(path, kind)?.into(),
            ))
        })
        .collect::<Result<_>>()?;
    let scheduling = Scheduling::new(requirement).context("cannot list the available cores")?;
    let sender_cores =
        SenderCores::assign_cores(confined_stations.into_iter()).context("cannot assign cores")?;
    // The tick depends on all cores, not on those to which the bus is confined.
    let delivery = Delivery::for_station_count(stations.len());
    let (_hub, bus) = scheduling
        .run_function(Priority::Instrument, || {
            start_bus(config, share, uplink, delivery, &ports)
        })
        .context("cannot start the bus")?;
    let mut cluster = share
        .map(|share| Cluster::join(config, share, &bus))
        .transpose()?;
    let context = RunContext {
        config,
        launcher: StationLauncher {
            program: config.program.clone(),
            key_file,
            uplink: Some(uplink),
        },
        observers: Observers::start(config, scheduling, &ports, &mut allocator)?,
        disks: disks::Disks::create(
            (scenario.stations.is_recording).then(|| output_directory.clone()),
        )
        .context("cannot create the stations' directories")?,
        process_group: ProcessGroup::new()?,
        log: RunnerLog::create(output_directory)?,
        scheduling,
        ports,
        studios,
        video_files,
        sender_cores,
        source_error: OnceLock::new(),
        bus: &bus,
    };
    let result = play_timeline(&context, cluster.as_mut());
    let RunContext {
        log,
        observers,
        source_error,
        ..
    } = context;
    // Every log is completed even after a failure, so that `lectern check` can read it.
    result
        .and(source_error.into_inner().map_or(Ok(()), Err))
        .and_then(|()| cluster.map_or(Ok(()), |cluster| cluster.finish_exchange(&log)))
        .and(log.flush())
        .and(bus.stop().context("the bus failed"))
        .and(observers.finish().context("an observer failed"))
}

/// Fails on an unusable deck, in place of which a station would show generated slides.
fn validate_events(scenario: &Scenario) -> Result<()> {
    for event in &scenario.events {
        if let Some(screen @ ScreenContent::Directory(path)) = event.action.screen()
            && find_video_file(screen).is_none()
        {
            worker::open_deck(path)
                .with_context(|| format!("invalid `screen` at {:?}", event.time))?;
        }
    }
    for (input, index) in scenario.iter_outside_inputs() {
        ensure!(
            scenario
                .find_outside_input(index)
                .is_some_and(|first| first.0 == input),
            "station {index} has two different values of `input`"
        );
    }
    ensure!(
        !(scenario.events.iter()).any(|event| event.action.is_simulated_only()),
        "`shut_down`, `reboot` and `step_clock` need virtual time; use `lectern simulate`"
    );
    let late_count = scenario
        .events
        .iter()
        .filter(|event| event.time >= scenario.duration)
        .count();
    if late_count > 0 {
        tracing::warn!("{late_count} events will not run: their at_s is not below duration_s");
    }
    Ok(())
}

/// Fails if one of this host's `stations` copies the state directory of another host's station.
fn validate_disk_sources(scenario: &Scenario, stations: &Range<usize>) -> Result<()> {
    for event in &scenario.events {
        if let Action::Kill {
            disk: Disk::CopyOf(source_index),
            ..
        }
        | Action::Start {
            disk_of: Some(source_index),
            ..
        } = event.action
            && event.stations.iter().any(|index| stations.contains(index))
        {
            ensure!(
                stations.contains(&source_index),
                "`disk_of = {source_index}` names a station of another host"
            );
        }
    }
    Ok(())
}

fn start_bus(
    config: &RunConfig,
    share: Option<&HostShare>,
    uplink: SocketAddr,
    delivery: Delivery,
    ports: &BTreeMap<usize, StationPorts>,
) -> Result<(Option<Hub>, Bus)> {
    let Scenario {
        channel,
        seed,
        station_count,
        ..
    } = config.scenario;
    let bus_config = BusConfig {
        channel,
        seed,
        uplink,
        stations: ports.values().map(|ports| ports.link).collect(),
        delivery,
        log_file: Some(config.output_directory.join(BUS_LOG_FILE_NAME)),
    };
    let Some(share) = share else {
        return Ok((None, Bus::start(bus_config)?));
    };
    let hub_config = HubConfig {
        listen: share.hub_address,
        channel,
        seed,
        station_count,
    };
    let hub = share.is_hub.then(|| Hub::start(hub_config)).transpose()?;
    let mut relay_config = RelayConfig {
        hub: share.hub_address,
        first_station: share.stations.start,
        timeout: JOIN_TIMEOUT,
    };
    if relay_config.hub.ip().is_unspecified() {
        relay_config.hub.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    Ok((hub, Bus::start_relay(bus_config, relay_config)?))
}

/// Returns once every station has exited.
fn play_timeline(context: &RunContext, mut cluster: Option<&mut Cluster>) -> Result<()> {
    let interrupt = Interrupt::register()?;
    let (notice_sender, notices) = mpsc::channel();
    thread::scope(|scope| {
        let workers = context.ports.keys().map(|&index| {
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
        scheduler.start_initial_stations()?;
        let start_time = match &mut cluster {
            Some(cluster) => cluster.agree_on_start_time()?,
            None => read_observer_clock(),
        };
        let (_stop_sender, stop) = StopSignal::new();
        scope.spawn(move || {
            save_evidence(&context.log, cluster, &stop)
                .map_err(|error| notice_sender.send(Notice::Failed(error)))
        });
        let (_stop_sender, stop) = StopSignal::new();
        scope.spawn(move || report_steal(&stop));
        context
            .scheduling
            .run_function(Priority::Instrument, || scheduler.run_to_end(start_time))
    })
}

/// Names a cause of overload that no process on this machine shows.
fn report_steal(stop: &StopSignal) {
    let mut meter = StealMeter::default();
    while stop.wait_interval(Duration::from_secs(1)) {
        meter.take_sample();
    }
    if meter.max_percent >= STEAL_WARNING_PERCENT {
        tracing::warn!(
            "the hypervisor withheld up to {}% of this machine's CPU time",
            meter.max_percent
        );
    }
}

fn save_evidence(
    log: &RunnerLog,
    mut cluster: Option<&mut Cluster>,
    stop: &StopSignal,
) -> Result<()> {
    while stop.wait_interval(FLUSH_INTERVAL) {
        log.flush()?;
        if let Some(cluster) = &mut cluster {
            cluster.exchange_evidence()?;
        }
    }
    Ok(())
}
