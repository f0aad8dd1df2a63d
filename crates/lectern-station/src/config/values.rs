//! Parsers for option values.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::builder::{PathBufValueParser, TypedValueParser};
use lectern_ingest::Location;
use lectern_net::ReceiveAddress;
use lectern_rtp::OUTPUT_PORT_COUNT;
use lectern_types::limits::{MAX_NAME_BYTES, MIN_SLOT_RATE_KBPS, SLOT_COUNT};

const MAX_SLOT_RATE_KBPS: u32 = 100_000;

/// The origin of one of a station's media streams.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum InputSpec {
    /// RTP that arrives at the given address.
    Rtp(ReceiveAddress),
    /// Synthetic media.
    Generated,
    /// A screen's path: a directory of slide images, or a file.
    Directory(PathBuf),
    /// A stream, a capture device or a media file, which ffmpeg decodes.
    Media(Location),
}

pub(super) fn parse_host_name(text: &str) -> Result<String> {
    let is_label = |label: &str| {
        !label.is_empty()
            && label
                .bytes()
                .all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
    };
    ensure!(
        text.split('.').all(is_label) || text.parse::<std::net::IpAddr>().is_ok(),
        "expected a host name such as lectern.campus.example or an IP address, with no scheme or port"
    );
    Ok(text.to_owned())
}

pub(super) fn parse_slot_rate(text: &str) -> Result<u32> {
    let rate_kbps = text.parse()?;
    ensure!(
        rate_kbps >= MIN_SLOT_RATE_KBPS,
        "a slot needs at least {MIN_SLOT_RATE_KBPS} kbit/s; in a smaller one, questions and descriptions would be late"
    );
    ensure!(
        rate_kbps <= MAX_SLOT_RATE_KBPS,
        "a slot has at most {MAX_SLOT_RATE_KBPS} kbit/s"
    );
    Ok(rate_kbps)
}

pub(super) fn parse_name(text: &str) -> Result<String> {
    ensure!(!text.trim().is_empty(), "the name is empty");
    ensure!(
        !text.contains(char::is_control),
        "the name contains a control character"
    );
    lectern_types::check_text_length("the name", text, MAX_NAME_BYTES)?;
    Ok(text.to_owned())
}

/// Parses the first of `port_count` consecutive ports.
fn parse_port_range(text: &str, port_count: u16) -> Result<SocketAddr> {
    let address: SocketAddr = text
        .parse()
        .ok()
        .context("expected IP:PORT, such as 127.0.0.1:5004")?;
    let max_port = u16::MAX - (port_count - 1);
    ensure!(
        (1..=max_port).contains(&address.port()),
        "the port must be from 1 to {max_port}"
    );
    Ok(address)
}

pub(super) fn parse_uplink_address(text: &str) -> Result<SocketAddr> {
    parse_port_range(text, SLOT_COUNT as u16)
}

pub(super) fn parse_output_address(text: &str) -> Result<SocketAddr> {
    parse_port_range(text, OUTPUT_PORT_COUNT)
}

pub(super) fn parse_stream_input(text: &str) -> Result<InputSpec> {
    match text.strip_prefix("rtp://") {
        Some(address) => Ok(InputSpec::Rtp(address.parse()?)),
        None if text == "generated" => Ok(InputSpec::Generated),
        None => Ok(InputSpec::Media(match Location::parse(text)? {
            Some(location) => location,
            None => Location::File(expand_home(text.into())?),
        })),
    }
}

pub(super) fn parse_screen_input(text: &str) -> Result<InputSpec> {
    Ok(match parse_stream_input(text)? {
        InputSpec::Media(Location::File(path)) => InputSpec::Directory(path),
        spec => spec,
    })
}

pub(super) fn create_path_parser() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new().try_map(expand_home)
}

/// Expands a leading `~`, which no shell does in a file or after `--option=`. Other shell syntax
/// at the start is refused, so that it does not become the name of a new directory.
fn expand_home(path: PathBuf) -> Result<PathBuf> {
    // Joined to the configuration file's directory, an empty path would name that directory.
    ensure!(
        !path.to_string_lossy().trim().is_empty(),
        "the path is empty; remove the option to switch it off"
    );
    if let Ok(relative_path) = path.strip_prefix("~") {
        let home = std::env::home_dir().context("the home directory is unknown")?;
        return Ok(home.join(relative_path));
    }
    ensure!(
        !path.to_string_lossy().starts_with(['~', '$']),
        "only ~/ is expanded; write the full path, or start a literal name with ./"
    );
    Ok(path)
}

fn parse_bounded_number(text: &str, limit: f64) -> Result<f64> {
    let number = text
        .parse()
        .ok()
        .filter(|number: &f64| number.abs() <= limit);
    number.with_context(|| format!("expected a number from -{limit} to {limit}"))
}

pub(super) fn parse_drift(text: &str) -> Result<f64> {
    parse_bounded_number(text, 10_000.0)
}

pub(super) fn parse_offset(text: &str) -> Result<f64> {
    parse_bounded_number(text, 1e9)
}

pub(crate) fn require_option<'a, T>(value: &'a Option<T>, key: &str) -> Result<&'a T> {
    value.as_ref().with_context(|| {
        format!(
            "--{} is required, or the key {key} in the --config file",
            key.replace('_', "-")
        )
    })
}
