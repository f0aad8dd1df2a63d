//! Adds the mirrored evidence of another host's transmitters to this host's, on this host's clock.

use std::fs::File;
use std::io::BufReader;
use std::path::Path;

use anyhow::Result;
use lectern_trace::{
    LogSource, Micros, RUNNER_LOG_FILE_NAME, RunnerEvent, RunnerRecord, StationEvent, StationIndex,
    StationLogReader, StationLogWriter, get_station_log_path,
};

use crate::runner_log::RunnerLog;

pub fn import_evidence(
    mirror_directory: &Path,
    output_directory: &Path,
    transmitters: &[usize],
    log: &RunnerLog,
    convert_time: &dyn Fn(Micros) -> Micros,
) -> Result<()> {
    for record in LogSource::File(mirror_directory.join(RUNNER_LOG_FILE_NAME)).read_records()? {
        let RunnerRecord { time, event } = record?;
        if get_acting_station(&event)
            .is_none_or(|station| transmitters.binary_search(&(station as usize)).is_err())
        {
            continue;
        }
        if let RunnerEvent::Spawn { process, .. } = event {
            log.record_event_at(
                convert_time(time),
                RunnerEvent::RemoteStation(process.station),
            );
            let [source, target] = [mirror_directory, output_directory]
                .map(|directory| get_station_log_path(directory, process));
            // A process that was killed at once has no log.
            if source.exists() {
                convert_station_log(&source, &target, convert_time)?;
            }
        }
        log.record_event_at(convert_time(time), event);
    }
    Ok(())
}

fn get_acting_station(event: &RunnerEvent) -> Option<StationIndex> {
    match *event {
        RunnerEvent::Spawn { process, .. } | RunnerEvent::FrameSource { process, .. } => {
            Some(process.station)
        }
        RunnerEvent::Kill(station)
        | RunnerEvent::Pause(station)
        | RunnerEvent::Resume(station)
        | RunnerEvent::ScreenChange(station)
        | RunnerEvent::SkippedCameraPicture(station)
        | RunnerEvent::SaveDisk(station)
        | RunnerEvent::MountDisk(station, _)
        | RunnerEvent::PageTurn { station, .. }
        | RunnerEvent::PageTarget { station, .. }
        | RunnerEvent::Handover { station, .. }
        | RunnerEvent::SetCamera { station, .. }
        | RunnerEvent::UnexpectedExit { station, .. }
        | RunnerEvent::Command { station, .. }
        | RunnerEvent::LinkFault { station, .. }
        | RunnerEvent::SetScreen { station, .. } => Some(station),
        _ => None,
    }
}

fn convert_station_log(
    source: &Path,
    target: &Path,
    convert_time: &dyn Fn(Micros) -> Micros,
) -> Result<()> {
    let mut writer = StationLogWriter::new(File::create(target)?);
    for record in StationLogReader::new(BufReader::new(File::open(source)?))? {
        let mut record = record?;
        match &mut record.event {
            StationEvent::Input(input) => input.capture_time = convert_time(input.capture_time),
            StationEvent::SkippedCapture { capture_time, .. }
            | StationEvent::ScreenChange { capture_time, .. } => {
                *capture_time = convert_time(*capture_time)
            }
            _ => {}
        }
        writer.append(convert_time(record.time), record.event);
    }
    writer.finish()?;
    Ok(())
}
