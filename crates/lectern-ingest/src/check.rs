//! Refuses a location that cannot work, before it is used.

use std::net::{TcpListener, UdpSocket};
use std::path::Path;
use std::process::Stdio;

use lectern_types::MediaKind;

use crate::error::IngestError;
use crate::ffmpeg::arguments::{build_input_arguments, get_stream_specifier, split_arguments};
use crate::ffmpeg::log::LogParser;
use crate::ffmpeg::process::Process;
use crate::location::Location;
use crate::source::open_file;
use crate::track::Track;

/// Checks that ffmpeg is installed, that a port is free, and that a file or a device can supply
/// `kind`. It waits for ffmpeg, which takes about 0.1 s. A device need not be plugged in yet.
pub fn check_location(location: &Location, kind: MediaKind) -> Result<(), IngestError> {
    if !location.can_supply(kind) {
        let name = Track::from(kind).get_name();
        return Err(IngestError::MissingMedium(location.to_string(), name));
    }
    let binding = match location {
        Location::File(path) => return check_file(location, path, kind),
        Location::Srt(address) => UdpSocket::bind(address).map(drop),
        Location::Rtmp(address, _) => TcpListener::bind(address).map(drop),
        _ => Ok(()),
    };
    binding.map_err(|error| IngestError::Bind(location.to_string(), error))?;
    Process::spawn(&["-version".into()], Stdio::null(), Vec::new()).map(drop)
}

fn check_file(location: &Location, path: &Path, kind: MediaKind) -> Result<(), IngestError> {
    let mut arguments = build_input_arguments(location, kind, "");
    let stream = get_stream_specifier(kind.into());
    arguments.extend(split_arguments(&format!(
        "-map {stream} -frames 1 -abort_on empty_output -f null -"
    )));
    let mut process = Process::spawn(&arguments, open_file(path)?.into(), Vec::new())?;
    let mut log = LogParser::default();
    process
        .take_log()
        .for_each(|line| _ = log.parse_line(&line));
    let status = process.0.wait()?;
    let cause = match log.refused_format {
        _ if status.success() => return Ok(()),
        Some(format) => format!(
            "its format is {format}, which is not played because it may refer to other files or \
             addresses, as a playlist does; use a file that holds the media, such as MP4"
        ),
        None if log.lacks_track => format!("it has no {}", Track::from(kind).get_name()),
        None => log
            .last_error
            .unwrap_or_else(|| format!("ffmpeg ended with {status}")),
    };
    Err(IngestError::InvalidFile(path.into(), cause))
}
