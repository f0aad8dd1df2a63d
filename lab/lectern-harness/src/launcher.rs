//! The addresses and the command line of a station on this host.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::Result;
use lectern_bus::StationAddress;
use lectern_types::MediaKind;

use crate::PortAllocator;

/// The socket addresses of one station, which stay the same across restarts.
#[derive(Clone, Copy, Debug)]
pub struct StationPorts {
    /// The UDP addresses that the bus knows.
    pub link: StationAddress,
    /// The TCP address of the HTTP API.
    pub console: SocketAddr,
}

impl StationPorts {
    /// Takes two port numbers. The console has the downlink's.
    pub fn allocate(allocator: &mut PortAllocator) -> Result<Self> {
        let downlink = allocator.allocate_ports(1)?;
        let uplink_source = allocator.allocate_ports(1)?;
        Ok(Self {
            link: StationAddress {
                downlink,
                uplink_source,
            },
            console: downlink,
        })
    }
}

/// The options that all stations of one network share.
#[derive(Clone, Debug)]
pub struct StationLauncher {
    /// The `lectern` binary.
    pub program: PathBuf,
    /// The network key.
    pub key_file: PathBuf,
    /// The bus's address for slot 0. Without it, stations are receive-only.
    pub uplink: Option<SocketAddr>,
}

impl StationLauncher {
    /// Returns the command of a station with no media input.
    pub fn build_base_command(&self, name: &str, ports: StationPorts) -> Command {
        let mut command = Command::new(&self.program);
        command
            .args(["station", "--name", name, "--key-file"])
            .arg(&self.key_file);
        for (option, address) in [
            ("--downlink", Some(ports.link.downlink)),
            ("--uplink", self.uplink),
            (
                "--uplink-source",
                self.uplink.and(Some(ports.link.uplink_source)),
            ),
            ("--console", Some(ports.console)),
        ] {
            if let Some(address) = address {
                command.arg(option).arg(address.to_string());
            }
        }
        command
    }

    /// Returns the command of a station with generated media and no standard output.
    pub fn build_command(&self, name: &str, ports: StationPorts, media_seed: u64) -> Command {
        let mut command = self.build_base_command(name, ports);
        command
            .args(MediaKind::ALL.map(|kind| format!("--{}-input=generated", kind.as_str())))
            .arg(format!("--media-seed={media_seed}"))
            .stdout(Stdio::null());
        command
    }
}
