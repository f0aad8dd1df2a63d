//! Builds a driver from the options: reads the keys, opens the files and binds the sockets.

use std::time::Duration;

use anyhow::{Context, Result};
use lectern_proto::{Station, StationConfig, get_media_rates};

use super::choice_file::ChoiceFile;
use super::seminar_file::SeminarFile;
use super::{Driver, MediaArrivals};
use crate::checkpoint::CheckpointMemory;
use crate::clock::{Clock, read_host_clock};
use crate::config::{read_key_file, require_option};
use crate::diagnosis::Diagnosis;
use crate::disk::StateDirectory;
use crate::input::Inputs;
use crate::lesson::LessonService;
use crate::link::Link;
use crate::net::IpHeader;
use crate::rtp_output::RtpOutput;
use crate::transcoding::Transcoders;
use crate::views::Views;
use crate::{Extensions, OutputCodec, StationInfo, StationOptions, draw_random_bytes};

pub(crate) fn build_driver(
    options: &StationOptions,
    extensions: Extensions,
) -> Result<(StationInfo, Driver)> {
    let config = build_protocol_config(options)?;
    let is_repairer = options.repair == Some(true);
    if is_repairer && (options.record.is_none() || options.uplink.is_none()) {
        let error = anyhow::anyhow!("--repair requires --record and --uplink");
        return Err(options.locate_error(&["repair"], error));
    }
    let clock = Clock::starting_at(
        read_host_clock(),
        options.clock_drift_ppm.unwrap_or(0.0),
        options.clock_offset_s.unwrap_or(0.0),
    );
    let state_directory = StateDirectory::new(options);
    state_directory.add_key_aliases(&config.keys);
    let (checkpoint_memory, checkpoint) =
        CheckpointMemory::open(options, state_directory.get_station_id(), clock);
    let clock = checkpoint_memory.clock;
    let now = clock.read_time();
    let media_rates = get_media_rates(config.media.slot_rate_kbps);
    let inputs = Inputs::open(options, media_rates, extensions.generator, clock)?;
    let link = Link::open(options, now)?;
    let diagnosis = Diagnosis::new(link.describe_downlink(), link.downlink.get_buffer_bytes());
    let info = StationInfo {
        name: config.name.clone(),
        can_transmit: options.uplink.is_some(),
        configured_inputs: inputs.get_available_media(),
    };
    let configured_playout_delay = config.media.playout_delay;
    let rtp_output_codec = options.rtp_output_codec.unwrap_or_default();
    let rtp_output = options.rtp_output.map(|address| {
        RtpOutput::open(
            address,
            IpHeader::for_rtp_output(options),
            rtp_output_codec,
            clock,
            configured_playout_delay,
        )
        .with_context(|| format!("cannot open --rtp-output {address}"))
        .map_err(|error| options.locate_error(&["rtp_output"], error))
    });
    let transcoders =
        Transcoders::new(rtp_output.is_some() && rtp_output_codec == OutputCodec::H264)?;
    let lesson = options.record.as_deref().map(|directory| {
        let (waker, is_traced) = (
            transcoders.requests.waker.clone(),
            extensions.event_sink.is_some(),
        );
        LessonService::start(
            directory,
            clock,
            waker,
            is_traced,
            options,
            &state_directory,
        )
        .map_err(|error| options.locate_error(&["record"], error))
    });
    let mut station = Station::new(config, now, draw_random_bytes()?);
    if lesson.is_some() {
        station.enable_lesson();
    }
    if let Some(checkpoint) = checkpoint {
        station.restore_checkpoint(checkpoint);
    }
    let seminar_file = SeminarFile::open(&state_directory, &mut station, now);
    let driver = Driver {
        capture_sink: None,
        clock,
        station,
        seminar_file,
        choice_file: ChoiceFile::open(&state_directory),
        checkpoint_memory,
        inputs,
        views: Views::default(),
        shown_pages: Default::default(),
        presenter_loss: Default::default(),
        audio_loss: Default::default(),
        diagnosis,
        state_directory,
        transcoders,
        rtp_output: rtp_output.transpose()?,
        lesson: lesson.transpose()?,
        event_sink: extensions.event_sink,
        link,
        has_new_socket: false,
        media_arrivals: MediaArrivals::default(),
        configured_playout_delay,
        next_health_check_time: now,
        wake_time: now,
        is_stopping: false,
        is_stopped: false,
    };
    Ok((info, driver))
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
    if let Some(delay_ms) = options.replaced_playout_delay_ms {
        tracing::warn!(
            "playout_delay_ms is {delay_ms} in the configuration file; using the maximum, {}",
            media.playout_delay.as_millis()
        );
    }
    for (ignored_number, line_number) in &options.overridden_line_numbers {
        tracing::warn!(
            "ignoring line {ignored_number} of the configuration file, because line {line_number} has the same key; remove one"
        );
    }
    config.source_id_bits = options.source_id_bits.unwrap_or(config.source_id_bits);
    config.source_id_seed = options.source_id_seed;
    Ok(config)
}
