//! Accepts SRT and RTMP connections. An ffmpeg process speaks the protocol and passes on the bytes.

use std::io::{self, Read};
use std::net::TcpListener;
use std::process::{ChildStdout, Stdio};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use lectern_types::MediaKind;
use nix::poll::PollFlags;

use super::splitter::Splitter;
use crate::error::IngestError;
use crate::ffmpeg::arguments::{RELAY_OPTIONS, build_input_arguments, split_arguments};
use crate::ffmpeg::decoder::Outcome;
use crate::ffmpeg::log::LogParser;
use crate::ffmpeg::process::{Process, enlarge_pipe, wait_for_pipe};
use crate::location::Location;
use crate::shared::{POLL_INTERVAL, Shared, spawn_thread};
use crate::track::Track;

const READ_BYTES: usize = 1 << 16;
/// A silent RTMP connection can be replaced after twice this time.
const PORT_CHECK_INTERVAL: Duration = Duration::from_secs(6);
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

/// One process, which listens until an encoder connects and then passes on that encoder's bytes.
struct Relay {
    process: Process,
    pipe: ChildStdout,
    log_thread: JoinHandle<LogParser>,
    is_connected: bool,
}

impl Relay {
    fn spawn(shared: &Arc<Shared>) -> Result<Self, IngestError> {
        let mut arguments = build_input_arguments(&shared.location, MediaKind::Video, "");
        arguments.extend(split_arguments(RELAY_OPTIONS));
        let mut process = Process::spawn(&arguments, Stdio::null(), Vec::new())?;
        let (lines, log_shared) = (process.take_log(), shared.clone());
        let pipe = process.0.stdout.take().expect("the output is a pipe");
        enlarge_pipe(&pipe);
        Ok(Self {
            process,
            pipe,
            log_thread: spawn_thread("log", move || read_log(&log_shared, lines))?,
            is_connected: false,
        })
    }

    /// Returns the number of bytes that arrived within `timeout`, or why the process has ended.
    fn read_bytes(
        &mut self,
        buffer: &mut [u8],
        timeout: Duration,
    ) -> io::Result<Result<usize, Outcome>> {
        Ok(
            match wait_for_pipe(&self.pipe, PollFlags::POLLIN, timeout) {
                true => match self.pipe.read(buffer)? {
                    0 => Err(Outcome::Exited(self.process.0.wait()?)),
                    length => Ok(length),
                },
                false if self.process.is_suspended() => Err(Outcome::Hung),
                false => Ok(0),
            },
        )
    }
}

/// RTMP does not tell an encoder that rests from one whose computer has failed. So a silent connection
/// stays, while a second process listens for an encoder that replaces it.
fn relay_connection(
    shared: &Arc<Shared>,
    splitter: &mut Splitter,
) -> Result<(Outcome, LogParser), IngestError> {
    let (mut relay, mut successor) = (Relay::spawn(shared)?, None::<Relay>);
    let mut buffer = vec![0; READ_BYTES];
    let (mut check_time, mut was_port_free) = (shared.sink.read_time(), false);
    let outcome = loop {
        if !shared.is_running() {
            break Outcome::Stopped;
        }
        let mut length = match relay.read_bytes(&mut buffer, POLL_INTERVAL)? {
            Ok(length) => length,
            Err(_) if let Some(successor) = successor.take() => {
                relay = successor;
                continue;
            }
            Err(outcome) => break outcome,
        };
        if length == 0
            && let Some(candidate) = &mut successor
        {
            match candidate.read_bytes(&mut buffer, Duration::ZERO)? {
                Ok(0) => {}
                Ok(first_length) => {
                    std::mem::swap(&mut relay, candidate);
                    length = first_length;
                }
                Err(_) => successor = None,
            }
        }
        let now = shared.sink.read_time();
        if length > 0 {
            (successor, check_time, was_port_free) = (None, now, false);
            if !std::mem::replace(&mut relay.is_connected, true) {
                splitter.restart_stream();
            }
        } else if let Location::Rtmp(address, _) = shared.location
            && now - check_time > PORT_CHECK_INTERVAL
        {
            // A process stops listening when it accepts. One check later it has had time for its handshake.
            let is_port_free = TcpListener::bind(address).is_ok();
            if is_port_free && was_port_free {
                successor = Some(Relay::spawn(shared)?);
            }
            (check_time, was_port_free) = (now, is_port_free && !was_port_free);
        }
        splitter.push_bytes(&buffer[..length]);
    };
    drop(relay.process);
    Ok((outcome, relay.log_thread.join().unwrap_or_default()))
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
