//! A child process that ends a hung station, and ignores a stall of the whole machine.
//!
//! A service manager compares clocks, so it cannot tell the two apart. The supervisor counts its own
//! timeouts instead, and a stall of any length is one of them.

use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::getppid;

/// The subcommand of the station's program that calls [`run_supervisor`].
pub const SUPERVISOR_SUBCOMMAND: &str = "supervise";
const TICK_INTERVAL: Duration = Duration::from_millis(250);

/// The station's end of the connection. Dropping it ends the process.
pub(crate) struct Supervisor {
    socket: UnixStream,
    process: Child,
}

impl Supervisor {
    pub fn spawn(program: &Path) -> io::Result<Self> {
        let (socket, child_socket) = UnixStream::pair()?;
        socket.set_nonblocking(true)?;
        let process = Command::new(program)
            .arg(SUPERVISOR_SUBCOMMAND)
            .stdin(OwnedFd::from(child_socket))
            .stdout(Stdio::null())
            .spawn()?;
        Ok(Self { socket, process })
    }

    /// Has the station killed if no ping follows within `timeout`. Fails if the supervisor has ended.
    pub fn send_ping(&self, timeout: Option<Duration>) -> io::Result<()> {
        let tick_count = timeout.map_or(0.0, |timeout| timeout.div_duration_f64(TICK_INTERVAL));
        (&self.socket).write_all(&[tick_count.ceil() as u8])
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

/// Runs until the parent has ended. Each byte of the standard input is its timeout in ticks, or 0 for none.
pub fn run_supervisor() -> io::Result<()> {
    let station_id = getppid();
    let mut socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    socket.set_read_timeout(Some(TICK_INTERVAL))?;
    let (mut pings, mut remaining_count) = ([0; 64], 0);
    loop {
        match socket.read(&mut pings) {
            Ok(0) => return Ok(()),
            Ok(length) => remaining_count = pings[length - 1],
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error),
            Err(_) if remaining_count == 1 && getppid() == station_id => {
                tracing::error!("ending the station, which has hung while on air");
                return Ok(kill(station_id, Signal::SIGKILL)?);
            }
            Err(_) => remaining_count = remaining_count.saturating_sub(1),
        }
    }
}
