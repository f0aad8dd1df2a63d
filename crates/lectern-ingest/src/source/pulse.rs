//! Notices that a named PulseAudio source has gone. The server then moves ffmpeg's stream to another
//! source, of which ffmpeg says nothing.

use std::ffi::CString;
use std::io::{self, BufReader};
use std::os::unix::net::UnixStream;
use std::process::Stdio;
use std::time::Duration;

use pulseaudio::protocol::{
    AuthParams, AuthReply, Command, CommandReply, LookupReply, MAX_VERSION, Props, ProtocolError,
    SetClientNameReply, read_reply_message, write_command_message,
};

use crate::error::IngestError;
use crate::ffmpeg::arguments::split_arguments;
use crate::ffmpeg::process::Process;
use crate::location::Location;
use crate::shared::{POLL_INTERVAL, Shared};

const REPLY_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct SourceMonitor {
    socket: BufReader<UnixStream>,
    version: u16,
    name: CString,
    /// A source that returns under the same name has another index. `None` once it has gone.
    index: Option<u32>,
}

impl SourceMonitor {
    /// Returns `None` unless the location names a source of the server at the user's socket.
    pub fn start(shared: &Shared) -> Result<Option<Self>, IngestError> {
        let name = match &shared.location {
            Location::Pulse(name) if name != "default" => name,
            _ => return Ok(None),
        };
        let Some(mut monitor) = Self::connect(name) else {
            return Ok(None);
        };
        if monitor.find_index().is_none() && !is_listed_by_ffmpeg(shared, name)? {
            return Err(IngestError::MissingDevice(shared.location.to_string()));
        }
        monitor.index = monitor.find_index();
        Ok(monitor.index.map(|_| monitor))
    }

    /// Returns whether the source still exists, so that all sound until now came from it.
    pub fn check_source(&mut self) -> bool {
        self.index = self.index.filter(|&index| self.find_index() == Some(index));
        self.index.is_some()
    }

    fn connect(name: &str) -> Option<Self> {
        let socket = UnixStream::connect(pulseaudio::socket_path_from_env()?).ok()?;
        socket.set_read_timeout(Some(REPLY_TIMEOUT)).ok()?;
        let mut monitor = Self {
            socket: BufReader::new(socket),
            version: MAX_VERSION,
            name: CString::new(name).ok()?,
            index: None,
        };
        let cookie = pulseaudio::cookie_path_from_env().and_then(|path| std::fs::read(path).ok());
        let command = Command::Auth(AuthParams {
            version: MAX_VERSION,
            supports_shm: false,
            supports_memfd: false,
            // A server that trusts the user accepts any cookie of the right length.
            cookie: cookie.unwrap_or(vec![0; 256]),
        });
        let reply: AuthReply = monitor.send_command(&command).ok()?;
        monitor.version = reply.version.min(MAX_VERSION);
        let command = Command::SetClientName(Props::new());
        monitor.send_command::<SetClientNameReply>(&command).ok()?;
        Some(monitor)
    }

    fn find_index(&mut self) -> Option<u32> {
        let reply = self.send_command(&Command::LookupSource(self.name.clone()));
        reply.ok().map(|LookupReply(index)| index)
    }

    fn send_command<T: CommandReply>(&mut self, command: &Command) -> Result<T, ProtocolError> {
        write_command_message(self.socket.get_mut(), 0, command, self.version)?;
        Ok(read_reply_message(&mut self.socket, self.version)?.1)
    }
}

/// Returns whether the server that ffmpeg selects has the source `name`. `PULSE_SERVER` and client.conf
/// can select another server than the one at the user's socket.
fn is_listed_by_ffmpeg(shared: &Shared, name: &str) -> Result<bool, IngestError> {
    let arguments = Vec::from_iter(split_arguments("-loglevel quiet -sources pulse"));
    let mut process = Process::spawn(&arguments, Stdio::null(), Vec::new())?;
    while process.0.try_wait()?.is_none() {
        if !shared.is_running() {
            return Ok(false);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    let output = io::read_to_string(process.0.stdout.take().expect("the output is a pipe"))?;
    Ok(output.contains(&format!(" {name} [")))
}
