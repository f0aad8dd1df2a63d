//! `lectern demo`.

use std::net::SocketAddr;
use std::process::ExitCode;

use crate::output::QueuedStream;

#[derive(clap::Args)]
pub struct Arguments {
    /// Loopback address of the demo page. Ports in use are skipped, and the stations take the next ones
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:8700")]
    address: SocketAddr,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let output = QueuedStream::open(std::io::stdout());
    lectern_demo::run_demo(std::env::current_exe()?, arguments.address, |text| {
        output.print_line(text)
    })?;
    Ok(ExitCode::SUCCESS)
}
