//! `lectern send`.

use std::fs::{File, Metadata};
use std::io::{self, IsTerminal, Read, Seek};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use lectern_station::{FilesView, OutgoingFile, OutgoingState};
use ureq::SendBody;

use super::client::{Client, ConnectionArguments, escape_controls};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A station that does not answer for this long is not merely restarting.
const RESTART_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Arguments {
    /// The file to send
    #[arg(required_unless_present = "cancel")]
    file: Option<PathBuf>,
    /// The name under which stations store it [default: the file's own]
    #[arg(long)]
    name: Option<String>,
    /// Time on air after the first pass, for stations that missed a part [default: as long again, and at least 30]
    #[arg(long, value_name = "SECONDS")]
    repeat_s: Option<f64>,
    /// Return as soon as the station has its copy
    #[arg(long)]
    no_wait: bool,
    /// Stop the transfer with this ID, which `lectern status` shows
    #[arg(long, value_name = "ID", conflicts_with = "file")]
    cancel: Option<String>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let options = arguments.connection.format_options()?;
    let client = Client::new(arguments.connection)?;
    let Some(path) = arguments.file else {
        let id = u64::from_str_radix(&arguments.cancel.unwrap_or_default(), 16)
            .context("--cancel requires an ID of 16 hexadecimal digits")?;
        client.delete_resource(&format!("/api/files/outgoing/{id:016x}"))?;
        return Ok(ExitCode::SUCCESS);
    };
    let OutgoingFile { id, name, .. } =
        upload_file(&client, &path, arguments.name, arguments.repeat_s)
            .with_context(|| format!("cannot send {path:?}"))?;
    println!(
        "The station sends {name:?} as transfer {id}. To stop it: lectern send --cancel {id} {options}"
    );
    if !arguments.no_wait {
        follow_transfer(&client, &id)?;
    }
    Ok(ExitCode::SUCCESS)
}

fn upload_file(
    client: &Client,
    path: &Path,
    name: Option<String>,
    repeat_s: Option<f64>,
) -> Result<OutgoingFile> {
    let file = File::open(path)?;
    let metadata = file.metadata()?;
    ensure!(
        metadata.is_file(),
        "it is not a regular file; put a directory into a ZIP file first"
    );
    let own_name = path.file_name().unwrap_or_default().to_string_lossy();
    let request = (client.start_upload("/api/files"))
        .header("content-length", metadata.len())
        .query("name", name.unwrap_or(own_name.into()))
        .query_pairs(repeat_s.map(|seconds| ("repeat_s", seconds.to_string())));
    let mut reader = UnchangedFile {
        file,
        metadata,
        has_changed: false,
    };
    let result = request.send(SendBody::from_reader(&mut reader));
    ensure!(
        !reader.has_changed,
        "it changed while it was read; send it again when it is complete"
    );
    client.parse_response(result)
}

/// Fails once the file differs from `metadata`, so that the station never gets all of the request.
struct UnchangedFile {
    file: File,
    metadata: Metadata,
    has_changed: bool,
}

impl Read for UnchangedFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.file.read(buffer)?;
        let metadata = self.file.metadata()?;
        // A change after the last byte was read does not affect the copy.
        if (byte_count > 0 || self.file.stream_position()? < self.metadata.len())
            && (metadata.len(), metadata.modified()?)
                != (self.metadata.len(), self.metadata.modified()?)
        {
            self.has_changed = true;
            return Err(io::Error::other("the file has changed"));
        }
        Ok(byte_count)
    }
}

/// Shows the progress until the transfer ends. Without a terminal, it prints each phase once.
fn follow_transfer(client: &Client, id: &str) -> Result<()> {
    let is_terminal = io::stderr().is_terminal();
    let (mut previous_state, mut reply_time) = (None, Instant::now());
    loop {
        let files: FilesView = match client.get_json("/api/files") {
            Err(_) if reply_time.elapsed() < RESTART_TIMEOUT => {
                std::thread::sleep(POLL_INTERVAL);
                continue;
            }
            result => result.context("the station continues the transfer when it starts again")?,
        };
        let file = files.outgoing.iter().find(|file| file.id == id);
        let file = file.context("the transfer was cancelled, or the station has lost it")?;
        reply_time = Instant::now();
        if is_terminal {
            // This replaces the previous line of progress.
            let erasure = previous_state.map_or("", |_| "\x1b[A\x1b[K");
            eprintln!("{erasure}{}", describe_progress(file));
        } else if previous_state != Some(file.state) {
            eprintln!("{}", describe_progress(file));
        }
        match *previous_state.insert(file.state) {
            OutgoingState::Finished => return Ok(()),
            OutgoingState::Failed => bail!("the transfer failed"),
            _ => std::thread::sleep(POLL_INTERVAL),
        }
    }
}

pub fn describe_progress(file: &OutgoingFile) -> String {
    let share = format_share(file.sent_bytes, file.size_bytes);
    match file.state {
        OutgoingState::Waiting => format!("waiting for a slot or spare capacity, {share}"),
        OutgoingState::Sending => format!("sending, {share}"),
        OutgoingState::Repeating => format!("repeating for {} s", file.repeat_left_s.unwrap_or(0)),
        OutgoingState::Finished => "finished".into(),
        OutgoingState::Failed => escape_controls(file.error.as_deref().unwrap_or_default()),
    }
}

pub fn format_share(byte_count: u64, size_bytes: u64) -> String {
    let size_mib = size_bytes as f64 / f64::from(1 << 20);
    format!(
        "{}% of {size_mib:.1} MiB",
        100 * byte_count / size_bytes.max(1)
    )
}
