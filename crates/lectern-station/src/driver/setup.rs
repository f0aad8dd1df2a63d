//! Builds a driver from the options: reads the keys, opens the files and binds the sockets.

use std::net::SocketAddr;
use std::sync::Weak;
use std::time::Duration;

use anyhow::{Context, Result};
use lectern_proto::{Station, StationConfig, get_media_rates};
use lectern_record::Recorder;
use lectern_trace::{StationLogWriter, read_observer_clock};

use super::link::{open_downlink, open_uplink};
use super::{Driver, MediaArrivals};
use crate::clock::Clock;
use crate::config::read_key_file;
use crate::diagnosis::Diagnosis;
use crate::input::Inputs;
use crate::net::Interface;
use crate::rtp_output::RtpOutput;
use crate::trace_file::TraceFile;
use crate::views::Views;
use crate::{StationInfo, StationOptions, draw_random_bytes};

pub(crate) fn build_driver(options: &StationOptions) -> Result<(StationInfo, Driver)> {
    let config = build_protocol_config(options)?;
    let clock = Clock::starting_at(
        read_observer_clock(),
        options.clock_drift_ppm.unwrap_or(0.0),
        options.clock_offset_s.unwrap_or(0.0),
    );
    let interface = options
        .interface
        .as_deref()
        .map(Interface::find)
        .transpose()
        .map_err(|error| options.locate_error(&["interface"], error))?;
    let media_rates = get_media_rates(config.media.slot_rate_kbps);
    let inputs = Inputs::open(options, media_rates)?;
    let downlink = open_downlink(options, interface.as_ref())
        .map_err(|error| options.locate_error(&["downlink"], error))?;
    let downlink_address = *require_option(&options.downlink, "downlink")?;
    let diagnosis = Diagnosis::new(
        describe_downlink(downlink_address, interface.as_ref()),
        downlink.get_buffer_bytes(),
    );
    let now = clock.read_time();
    let info = StationInfo {
        name: config.name.clone(),
        can_transmit: options.uplink.is_some(),
        configured_inputs: inputs.get_available_media(),
        media_rates,
        playout_delay: config.media.playout_delay,
    };
    let uplink = options.uplink.map(|address| {
        open_uplink(address, options.uplink_source, interface.as_ref())
            .map_err(|error| options.locate_error(&["uplink", "uplink_source"], error))
    });
    let rtp_output = options.rtp_output.map(|address| {
        RtpOutput::open(address, clock, info.playout_delay)
            .with_context(|| format!("cannot open --rtp-output {address}"))
            .map_err(|error| options.locate_error(&["rtp_output"], error))
    });
    let trace_file = options.trace_file.as_ref().map(|path| {
        TraceFile::create(path)
            .with_context(|| format!("cannot create --trace-file {}", path.display()))
            .map_err(|error| options.locate_error(&["trace_file"], error))
    });
    let recorder = options.record.as_deref().map(|directory| {
        Recorder::start(directory).map_err(|error| options.locate_error(&["record"], error))
    });
    let driver = Driver {
        shared: Weak::new(),
        clock,
        station: Station::new(config, now, draw_random_bytes()?),
        inputs,
        views: Views::default(),
        diagnosis,
        rtp_output: rtp_output.transpose()?,
        recorder: recorder.transpose()?,
        trace: trace_file.transpose()?.map(StationLogWriter::new),
        options: options.clone(),
        interface,
        downlink,
        uplink: uplink.transpose()?,
        has_new_downlink: false,
        discarded_datagram_count: 0,
        socket_drop_count: 0,
        last_arrival_time: now,
        media_arrivals: MediaArrivals::default(),
        playout_delay: info.playout_delay,
        next_health_check_time: now,
        wake_time: now,
        last_send_time: None,
        is_stopping: false,
        is_stopped: false,
    };
    Ok((info, driver))
}

pub(super) fn require_option<'a, T>(value: &'a Option<T>, key: &str) -> Result<&'a T> {
    value.as_ref().with_context(|| {
        format!(
            "--{} is required, or the key {key} in the --config file",
            key.replace('_', "-")
        )
    })
}

fn build_protocol_config(options: &StationOptions) -> Result<StationConfig> {
    let name = require_option(&options.name, "name")?;
    let keys = read_key_file(require_option(&options.key_file, "key_file")?)
        .map_err(|error| options.locate_error(&["key_file"], error))?;
    let mut config = StationConfig::new(name.as_str(), keys);
    let media = &mut config.media;
    media.slot_rate_kbps = options.slot_rate_kbps.unwrap_or(media.slot_rate_kbps);
    media.playout_delay = options
        .playout_delay_ms
        .map_or(media.playout_delay, Duration::from_millis);
    config.source_id_bits = options.source_id_bits.unwrap_or(config.source_id_bits);
    config.source_id_seed = options.source_id_seed;
    Ok(config)
}

fn describe_downlink(address: SocketAddr, interface: Option<&Interface>) -> String {
    match interface {
        Some(interface) => format!("{address} on interface {}", interface.description),
        None if address.ip().is_multicast() => {
            format!("{address} on the default route's interface (set --interface)")
        }
        None => address.to_string(),
    }
}
