//! `lectern station`.

use std::process::ExitCode;

use anyhow::{Context, Result};
use lectern_console::{Console, ConsoleConfig, ConsoleError, start_console};
#[cfg(feature = "lab")]
use lectern_harness::build_station_extensions;
use lectern_station::{Daemon, OptionSources, StationHandle, StationOptions};

use crate::output::{Log, QueuedStream};

pub type Arguments = OptionSources;

pub fn run_command(arguments: Arguments, log: &Log) -> Result<ExitCode> {
    let options = arguments.load_options()?;
    log.install_subscriber(options.log_level);
    Daemon::start(&options, build_station_extensions(&options)?)?
        .run_until_signal(|handle| open_console(&options, handle))?;
    Ok(ExitCode::SUCCESS)
}

#[cfg(not(feature = "lab"))]
fn build_station_extensions(options: &StationOptions) -> Result<lectern_station::Extensions> {
    anyhow::ensure!(
        options.trace_file.is_none(),
        "this build has no --trace-file, which needs the feature `lab`"
    );
    Ok(Default::default())
}

fn open_console(options: &StationOptions, handle: StationHandle) -> Result<Option<Console>> {
    let Some(address) = options.console else {
        return Ok(None);
    };
    let config = ConsoleConfig {
        address,
        token: options
            .console_token_file
            .as_deref()
            .map(read_token_file)
            .transpose()
            .map_err(|error| options.locate_error(&["console_token_file"], error))?,
        frame_ancestor: options.console_frame_ancestor.clone(),
        classroom: None,
    };
    let console = start_console(handle, config).map_err(|error| {
        let key = match error {
            ConsoleError::TokenRequired(_) | ConsoleError::Listen { .. } => "console",
            ConsoleError::InvalidToken | ConsoleError::SharedToken => "console_token_file",
            ConsoleError::InvalidFrameAncestor(_) => "console_frame_ancestor",
        };
        options.locate_error(&[key], error)
    })?;
    let line = format!("console: http://{}", console.local_address());
    QueuedStream::open(std::io::stdout()).print_line(&line);
    Ok(Some(console))
}

pub(super) fn read_token_file(path: &std::path::Path) -> Result<String> {
    let text = std::fs::read_to_string(path)
        .with_context(|| format!("cannot read --console-token-file {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').trim().to_owned())
}
