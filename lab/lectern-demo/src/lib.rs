//! A small seminar on one host, with a page for watching its stations and causing faults.

mod script;
mod server;
mod supervisor;

use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use lectern_bus::{Bus, BusConfig, Delivery};
use lectern_harness::{
    Interrupt, PortAllocator, Priority, ProcessGroup, Scheduling, StationLauncher, StationPorts,
};
use lectern_trace::scenario::Profile;

use script::CAMPUSES;
use server::Site;
use supervisor::{Network, StationControl, Supervisor};

/// Wakes each station rarely enough for two cores.
const BUNDLE_TICK: Duration = Duration::from_millis(3);
const START_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Runs the demo until SIGINT or SIGTERM. `program` is the `lectern` binary. The page and the
/// stations use the free ports from `first_address` upwards. `print_line` receives the instructions.
pub fn run_demo(
    program: PathBuf,
    first_address: SocketAddr,
    print_line: impl Fn(&str),
) -> Result<()> {
    ensure!(
        first_address.ip().is_loopback(),
        "--address {first_address} is not a loopback address"
    );
    ensure!(
        first_address.port() > 0,
        "--address {first_address} needs a port above 0"
    );
    let interrupt = Interrupt::register()?;
    let mut allocator = PortAllocator::new(first_address);
    let page_address = allocator.allocate_ports(1)?;
    let listener = TcpListener::bind(page_address)
        .with_context(|| format!("cannot listen on {page_address}"))?;
    let ports = (0..=CAMPUSES.len())
        .map(|_| StationPorts::allocate(&mut allocator))
        .collect::<Result<Vec<_>>>()?;
    let guest_ports = ports[CAMPUSES.len()];

    let temporary_directory = tempfile::TempDir::with_prefix("lectern-demo-")?;
    let key_file = temporary_directory.path().join("network.key");
    lectern_station::generate_key_file(&key_file)?;
    let bus = start_bus(&ports)?;
    let network = Network {
        launcher: StationLauncher {
            program,
            key_file,
            uplink: Some(bus.get_uplink_address()),
        },
        process_group: ProcessGroup::new()?,
        deck: script::write_deck(temporary_directory.path())?,
        directory: temporary_directory.path().into(),
        page_address,
        ports,
        bus,
    };
    let join_command = format_command(&network.launcher.build_base_command("Guest", guest_ports))?;

    thread::scope(|scope| {
        let mut stations = Vec::new();
        for station_index in 0..CAMPUSES.len() {
            let (supervisor, control) = Supervisor::start(&network, station_index)?;
            scope.spawn(|| supervisor.supervise_station());
            stations.push(control);
        }
        tracing::info!("Starting the seminar. Winning a slot on a silent channel takes about 6 s.");
        wait_for_presenter(&stations, &interrupt)?;
        if interrupt.is_requested() {
            return Ok(());
        }
        print_line(&format_instructions(&network, &join_command, guest_ports));
        // Dropping the controls ends the supervisors, which stop their stations.
        server::serve_site(
            listener,
            Site {
                stations,
                join_command,
            },
            &interrupt,
        )
    })
}

/// Waits until every station names a presenter, or until `interrupt` is requested.
fn wait_for_presenter(stations: &[StationControl], interrupt: &Interrupt) -> Result<()> {
    let start_time = Instant::now();
    let has_presenter = |station: &StationControl| station.status.borrow().presenter.is_some();
    while !stations.iter().all(has_presenter) && !interrupt.is_requested() {
        ensure!(
            start_time.elapsed() < START_TIMEOUT,
            "the lecturer was not on air within {START_TIMEOUT:?}; this host may be overloaded"
        );
        thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

fn start_bus(ports: &[StationPorts]) -> Result<Bus> {
    let config = BusConfig {
        channel: Profile::Rain.into(),
        seed: 1,
        uplink: (ports[0].console.ip(), 0).into(),
        stations: ports.iter().map(|ports| ports.link).collect(),
        delivery: Delivery::Bundles { tick: BUNDLE_TICK },
        log_file: None,
    };
    Scheduling::default()
        .run_function(Priority::Instrument, || Bus::start(config))
        .context("cannot start the bus")
}

fn format_command(command: &Command) -> Result<String> {
    let words: Vec<_> = std::iter::once(command.get_program())
        .chain(command.get_args())
        .map(|word| word.to_string_lossy())
        .collect();
    Ok(shlex::try_join(words.iter().map(|word| &**word))?)
}

fn format_instructions(network: &Network, join_command: &str, guest_ports: StationPorts) -> String {
    let consoles: String = (CAMPUSES.iter().zip(&network.ports))
        .map(|(campus, ports)| format!("  {:<8} http://{}\n", campus.name, ports.console))
        .collect();
    format!(
        "A seminar is running on an emulated satellite channel, in rain.\n\n\
         Watch, speak and cause faults:  http://{}\n\n\
         The consoles of its stations:\n{consoles}\n\
         Join with your own station, then open http://{}\n  {join_command}\n\n\
         Press Ctrl-C to stop.",
        network.page_address, guest_ports.console
    )
}
