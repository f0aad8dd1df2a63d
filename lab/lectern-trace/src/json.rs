//! Converts a log to JSON Lines, for other tools.

use std::io::{self, BufRead, Write};

use serde::Serialize;

use crate::{
    BusRecord, LogError, LogReader, LogRecord, ObserverRecord, RunnerRecord, StationLogReader,
};

/// Writes each record of a log of any kind as one line of JSON.
pub fn write_json_lines(mut input: impl BufRead, output: impl Write) -> Result<(), LogError> {
    match input.fill_buf()?.first_chunk().copied() {
        Some(BusRecord::SIGNATURE) => write_records(LogReader::<BusRecord, _>::new(input)?, output),
        Some(RunnerRecord::SIGNATURE) => {
            write_records(LogReader::<RunnerRecord, _>::new(input)?, output)
        }
        Some(ObserverRecord::SIGNATURE) => {
            write_records(LogReader::<ObserverRecord, _>::new(input)?, output)
        }
        _ => write_records(StationLogReader::new(input)?, output),
    }
}

fn write_records(
    records: impl Iterator<Item = Result<impl Serialize, LogError>>,
    mut output: impl Write,
) -> Result<(), LogError> {
    for record in records {
        serde_json::to_writer(&mut output, &record?).map_err(io::Error::from)?;
        writeln!(output)?;
    }
    Ok(output.flush()?)
}
