//! Plays scenarios on real processes: the bus, one process per station, and the observers.
//!
//! Stations are driven only through their command line, signals and the HTTP API.

mod address;
mod capacity;
mod client;
mod cluster;
mod host;
mod http;
mod launcher;
mod observer;
mod output_directory;
mod prefault;
mod process;
mod progress;
mod run;
mod run_config;
mod runner_log;
mod scheduling;
mod seminar_client;
mod station_trace;
mod stop;
pub mod studio;

pub use address::{PortAllocator, draw_loopback_address};
pub use capacity::HostRequirement;
pub use client::StationClient;
pub use cluster::HostShare;
pub use host::{Interrupt, raise_open_file_limit};
pub use http::{HttpClient, HttpResponse};
pub use launcher::{StationLauncher, StationPorts};
pub use output_directory::claim_output_directory;
pub use process::{ChildProcess, ProcessGroup, Signal};
pub use progress::Progress;
pub use run::{run_scenario, run_share};
pub use run_config::RunConfig;
pub use scheduling::{Priority, Scheduling};
pub use station_trace::build_station_extensions;
