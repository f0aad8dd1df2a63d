//! Accepts SRT and RTMP connections. An ffmpeg process speaks the protocol and passes on the bytes.

use std::io::Read;
use std::process::Stdio;
use std::sync::Arc;

use lectern_types::MediaKind;
use nix::poll::PollFlags;

use super::splitter::Splitter;
use crate::error::IngestError;
use crate::ffmpeg::arguments::{RELAY_OPTIONS, build_input_arguments, split_arguments};
use crate::ffmpeg::decoder::Outcome;
use crate::ffmpeg::log::LogParser;
use crate::ffmpeg::process::{Process, enlarge_pipe, wait_for_pipe};
use crate::shared::{POLL_INTERVAL, Shared, spawn_thread};
use crate::track::Track;

const READ_BYTES: usize = 1 << 16;
/// libsrt's names of `SRT_REJ_UNSECURE`. It rejects such a caller without telling ffmpeg.
const PASSPHRASE_REJECTIONS: [&str; 2] = ["ERROR:UNSECURE", "Password required or unexpected"];

/// Passes the stream of one connection after another to `splitter`, until the ingest is stopped.
pub(super) fn accept_connections(shared: &Arc<Shared>, mut splitter: Splitter) {
    while shared.is_running() {
        shared.retry_until_success(&Track::ALL, || {
            let (outcome, log) = relay_connection(shared, &mut splitter)?;
            match outcome.is_success() {
                true => Ok(()),
                false => Err(outcome.describe_failure(log.last_error)),
            }
        });
    }
}

fn relay_connection(
    shared: &Arc<Shared>,
    splitter: &mut Splitter,
) -> Result<(Outcome, LogParser), IngestError> {
    let mut arguments = build_input_arguments(&shared.location, MediaKind::Video, "");
    arguments.extend(split_arguments(RELAY_OPTIONS));
    let mut process = Process::spawn(&arguments, Stdio::null(), Vec::new())?;
    let (lines, log_shared) = (process.take_log(), shared.clone());
    let log_thread = spawn_thread("log", move || read_log(&log_shared, lines))?;
    let mut pipe = process.0.stdout.take().expect("the output is a pipe");
    enlarge_pipe(&pipe);
    let (mut buffer, mut is_connected) = (vec![0; READ_BYTES], false);
    let outcome = loop {
        if !shared.is_running() {
            break Outcome::Stopped;
        }
        let mut length = 0;
        if wait_for_pipe(&pipe, PollFlags::POLLIN, POLL_INTERVAL) {
            length = pipe.read(&mut buffer)?;
            if length == 0 {
                break Outcome::Exited(process.0.wait()?);
            }
            if !std::mem::replace(&mut is_connected, true) {
                splitter.restart_stream();
            }
        } else if process.is_suspended() {
            break Outcome::Hung;
        }
        splitter.push_bytes(&buffer[..length]);
    };
    drop(process);
    Ok((outcome, log_thread.join().unwrap_or_default()))
}

fn read_log(shared: &Shared, lines: impl Iterator<Item = String>) -> LogParser {
    let mut log = LogParser::default();
    for line in lines {
        if PASSPHRASE_REJECTIONS.iter().any(|text| line.contains(text)) {
            let message = "an encoder was refused because it has a passphrase; \
                           remove it, since this input has no encryption";
            shared.report_failure(&Track::ALL, message);
        }
        log.parse_line(&line);
    }
    log
}
