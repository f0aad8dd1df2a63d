//! One process of a station in a run.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Result, anyhow};
use lectern_trace::scenario::{DeckCursor, StationSetup};
use lectern_trace::{Micros, ProcessId, RunnerEvent, get_station_log_path};
use lectern_types::{MediaKind, MediaSet};

use super::context::RunContext;
use crate::host::{parse_kib_field, read_cpu_time, read_thread_cpu_time};
use crate::station_trace::METER_THREAD_NAME;
use crate::{ChildProcess, StationClient};

pub struct StationProcess {
    pub child: ChildProcess,
    pub deck_cursor: DeckCursor,
    /// The media of the user's open floor request.
    pub requested_media: Option<MediaSet>,
    pub id: ProcessId,
    client: StationClient,
    is_ready: bool,
    /// Whether the station may run a PSNR meter.
    is_speaker: bool,
    error_log_path: PathBuf,
}

impl StationProcess {
    pub fn spawn(
        context: &RunContext,
        id: ProcessId,
        setup: &StationSetup,
        files_directory: Option<PathBuf>,
    ) -> Result<Self> {
        let scenario = &context.config.scenario;
        let station_index = id.station as usize;
        let ports = context.ports[&station_index];
        let trace_path = get_station_log_path(&context.config.output_directory, id);
        let error_log_path = trace_path.with_extension("log");
        let rtp_output = context.observers.get_rtp_address(station_index);
        let studio = context.studios.get(&station_index);
        let mut launcher = context.launcher.clone();
        (launcher.uplink).take_if(|_| scenario.stations.is_receive_only(station_index));
        let mut command = match studio {
            None => launcher.build_command(&setup.name, ports, setup.media_seed),
            Some(studio) => {
                let format_input =
                    |kind: MediaKind| format!("--{}-input={}", kind.as_str(), studio.get_url(kind));
                let mut command = launcher.build_base_command(&setup.name, ports);
                command
                    .args(studio.media.iter().map(format_input))
                    .stdout(Stdio::null());
                command
            }
        };
        command
            .args([
                format!("--slot-rate-kbps={}", scenario.channel.slot_rate_kbps),
                format!("--playout-delay-ms={}", scenario.stations.playout_delay_ms),
                format!("--codec={}", scenario.stations.codec),
                format!("--source-id-bits={}", scenario.stations.source_id_bits),
                format!("--source-id-seed={}", setup.source_id_seed),
                format!("--clock-drift-ppm={}", setup.clock_drift_ppm),
                format!("--clock-offset-s={}", setup.clock_offset_s),
            ])
            .args(rtp_output.map(|address| format!("--rtp-output={address}")))
            .arg("--trace-file")
            .arg(trace_path)
            .stderr(File::create(&error_log_path)?);
        if scenario.stations.transcoding_station == Some(station_index) {
            command.arg("--rtp-output-codec=h264");
            context
                .log
                .record_event(RunnerEvent::TranscodingOutput(id.station));
        } else {
            command.arg("--rtp-output-codec=received");
        }
        let disks = &context.disks;
        if let Some(directory) = disks.get_recording_directory(station_index) {
            command.arg("--record").arg(directory);
        }
        if scenario.stations.repairer.contains(&station_index) {
            command.arg("--repair");
        }
        disks.prepare_state(station_index, setup.disk)?;
        command
            .arg("--state-directory")
            .arg(disks.get_state_directory(station_index))
            .arg("--files-directory")
            .arg(files_directory.unwrap_or_else(|| disks.get_files_directory(station_index)));
        context.log.record_event(RunnerEvent::Spawn {
            process: id,
            name: setup.name.clone(),
        });
        context
            .log
            .record_event(RunnerEvent::MountDisk(id.station, setup.disk));
        let start_process = || context.process_group.spawn_process(&mut command);
        let child = context
            .sender_cores
            .confine_process(station_index, start_process)?;
        Ok(Self {
            child: child?,
            deck_cursor: DeckCursor::default(),
            requested_media: None,
            id,
            client: StationClient::new(ports.console),
            is_ready: false,
            is_speaker: scenario.find_speakers().contains(&station_index),
            error_log_path,
        })
    }

    /// Returns the client, after waiting for a new process to open its API.
    pub fn connect_client(&mut self) -> Result<&StationClient> {
        if !self.is_ready {
            let result = self.client.wait_until_ready(&mut self.child);
            result.map_err(|error| {
                anyhow!(
                    "{} did not start: {error:#}; {}",
                    self.id,
                    self.read_error_output()
                )
            })?;
            self.is_ready = true;
        }
        Ok(&self.client)
    }

    pub fn sample_usage(&self) -> Option<RunnerEvent> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.child.id())).ok()?;
        let meter_time = if self.is_speaker {
            read_thread_cpu_time(self.child.id(), METER_THREAD_NAME)
        } else {
            Duration::ZERO
        };
        Some(RunnerEvent::Usage {
            station: self.id.station,
            cpu_time: read_cpu_time(self.child.id())?
                .saturating_sub(meter_time)
                .as_micros() as Micros,
            rss_kib: parse_kib_field(&status, "VmRSS")?,
            peak_rss_kib: parse_kib_field(&status, "VmHWM")?,
        })
    }

    /// Returns the event to log if the process has exited.
    pub fn poll_exit(&mut self) -> Option<RunnerEvent> {
        let status = self.child.poll_exit_status()?;
        Some(RunnerEvent::UnexpectedExit {
            station: self.id.station,
            status: format!("{status}; {}", self.read_error_output()),
        })
    }

    /// Describes the last lines of the standard error output, which hold an error or a panic message.
    fn read_error_output(&self) -> String {
        let text = fs::read_to_string(&self.error_log_path).unwrap_or_default();
        let lines: Vec<_> = text.lines().collect();
        format!(
            "last output: {}",
            lines[lines.len().saturating_sub(3)..].join(" ")
        )
    }
}
