//! `lectern station`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use lectern_console::{
    CertificateSource, Classroom, ClassroomConfig, ClassroomError, Console, ConsoleConfig,
    ConsoleError, start_classroom, start_console,
};
use lectern_export::Archive;
#[cfg(feature = "lab")]
use lectern_harness::build_station_extensions;
use lectern_station::{Daemon, OptionSources, StationHandle, StationOptions};

use crate::output::{Log, QueuedStream};

const GENERATED_CERTIFICATE_FILE_NAME: &str = "classroom-certificate.pem";
/// Names the running program even after an upgrade has replaced its file.
const PROGRAM_PATH: &str = "/proc/self/exe";

pub type Arguments = OptionSources;

pub fn run_command(arguments: Arguments, log: &Log) -> Result<ExitCode> {
    let options = arguments.load_options()?;
    log.install_subscriber(options.log_level);
    let mut extensions = build_station_extensions(&options)?;
    extensions.deck_isolation = lectern_deck::Isolation::Process(PROGRAM_PATH.into());
    extensions.supervisor_program = Some(PROGRAM_PATH.into());
    Daemon::start(&options, extensions)?.run_until_signal(|handle| {
        let classroom = open_classroom(&options, handle.clone())?;
        let console = open_console(&options, handle, classroom.clone())?;
        let output = QueuedStream::open(std::io::stdout());
        if let Some(console) = &console {
            output.print_line(&format!("console: http://{}", console.local_address()));
        }
        for origin in classroom
            .iter()
            .flat_map(|classroom| classroom.list_origins())
        {
            output.print_line(&format!("classroom: {origin}"));
        }
        Ok((console, classroom))
    })?;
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

fn open_classroom(
    options: &StationOptions,
    handle: StationHandle,
) -> Result<Option<Arc<Classroom>>> {
    let Some(address) = options.classroom else {
        return Ok(None);
    };
    let token_file = options.classroom_token_file.as_deref().ok_or_else(|| {
        options.locate_error(
            &["classroom"],
            anyhow!("--classroom requires a token (--classroom-token-file)"),
        )
    })?;
    let config = ClassroomConfig {
        address,
        token: read_token_file("--classroom-token-file", token_file)
            .map_err(|error| options.locate_error(&["classroom_token_file"], error))?,
        host_name: options.classroom_host.clone(),
        certificate: select_certificate(options, token_file)?,
    };
    start_classroom(handle, config).map(Some).map_err(|error| {
        let key = match error {
            ClassroomError::Listen { .. } => "classroom",
            ClassroomError::InvalidToken => "classroom_token_file",
            ClassroomError::Certificate(_) => "classroom_certificate_file",
        };
        options.locate_error(&[key], error)
    })
}

fn select_certificate(options: &StationOptions, token_file: &Path) -> Result<CertificateSource> {
    let refuse_option =
        |key, message: &'static str| Err(options.locate_error(&[key], anyhow!(message)));
    match (
        &options.classroom_certificate_file,
        &options.classroom_private_key_file,
    ) {
        (Some(_), _) if options.classroom_host.is_none() => refuse_option(
            "classroom_certificate_file",
            "--classroom-certificate-file requires the name that it certifies (--classroom-host)",
        ),
        (Some(chain_file), key_file) => Ok(CertificateSource::Campus {
            chain_file: chain_file.clone(),
            key_file: key_file.as_ref().unwrap_or(chain_file).clone(),
        }),
        (None, Some(_)) => refuse_option(
            "classroom_private_key_file",
            "--classroom-private-key-file requires --classroom-certificate-file",
        ),
        // systemd sets the variable, and lets the service write nowhere else.
        (None, None) => Ok(CertificateSource::Generated(
            std::env::var_os("STATE_DIRECTORY").map_or_else(
                || token_file.with_file_name(GENERATED_CERTIFICATE_FILE_NAME),
                |directory| PathBuf::from(directory).join(GENERATED_CERTIFICATE_FILE_NAME),
            ),
        )),
    }
}

fn open_console(
    options: &StationOptions,
    handle: StationHandle,
    classroom: Option<Arc<Classroom>>,
) -> Result<Option<Console>> {
    let Some(address) = options.console else {
        return Ok(None);
    };
    let config = ConsoleConfig {
        address,
        token: options
            .console_token_file
            .as_deref()
            .map(|path| read_token_file("--console-token-file", path))
            .transpose()
            .map_err(|error| options.locate_error(&["console_token_file"], error))?,
        frame_ancestor: options.console_frame_ancestor.clone(),
        classroom,
        archive: (options.record.as_deref())
            .map(|path| Archive::new(path, PROGRAM_PATH.into(), options.record_quota_mib)),
    };
    let console = start_console(handle, config).map_err(|error| {
        let key = match error {
            ConsoleError::TokenRequired(_) | ConsoleError::Listen { .. } => "console",
            ConsoleError::InvalidToken | ConsoleError::SharedToken => "console_token_file",
            ConsoleError::InvalidFrameAncestor(_) => "console_frame_ancestor",
        };
        options.locate_error(&[key], error)
    })?;
    Ok(Some(console))
}

pub(super) fn read_token_file(option: &str, path: &Path) -> Result<String> {
    let text = std::fs::read_to_string(path)
        .with_context(|| format!("cannot read {option} {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').trim().to_owned())
}
