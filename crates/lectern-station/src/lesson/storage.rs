//! The engine's storage in the recording directory.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use lectern_lesson::{LessonStorage, SYMBOL_BYTES, Symbol, TurnState};
use lectern_record::{LogFiles, LogState};
use lectern_types::{LogId, TurnId};

/// The scratch file of the equations that wait to be solved. It is never synchronized.
const EQUATION_FILE_NAME: &str = "equations";

pub(super) struct DiskStorage {
    pub logs: LogFiles,
    equation_path: PathBuf,
    equation_file: Option<File>,
    /// The writes of logs that have failed, until the caller takes the count.
    pub failed_write_count: usize,
}

impl DiskStorage {
    pub fn new(logs: LogFiles) -> Self {
        let mut storage = Self {
            equation_path: logs.get_directory().join(EQUATION_FILE_NAME),
            logs,
            equation_file: None,
            failed_write_count: 0,
        };
        storage.clear_equations();
        storage
    }

    /// Lets the disk be unmounted.
    pub fn close_files(&mut self) {
        self.logs.close_files();
        self.equation_file = None;
    }

    fn access_equation(
        &mut self,
        index: u32,
        operation: impl FnOnce(&File, u64) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false);
        let file =
            (self.equation_file.take()).map_or_else(|| options.open(&self.equation_path), Ok);
        let offset = u64::from(index) * SYMBOL_BYTES as u64;
        file.and_then(|file| operation(self.equation_file.insert(file), offset))
            .inspect_err(|error| self.logs.report_error(error))
    }
}

impl LessonStorage for DiskStorage {
    fn write_log(&mut self, log: LogId, offset: u64, bytes: &[u8]) -> io::Result<()> {
        (self.logs.write_bytes(log, offset, bytes)).inspect_err(|_| self.failed_write_count += 1)
    }

    fn read_log(&mut self, log: LogId, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.logs.read_bytes(log, offset, buffer)
    }

    fn write_equation(&mut self, index: u32, symbol: &Symbol) -> io::Result<()> {
        self.access_equation(index, |file, offset| file.write_all_at(symbol, offset))
    }

    fn read_equation(&mut self, index: u32, symbol: &mut Symbol) -> io::Result<()> {
        self.access_equation(index, |file, offset| file.read_exact_at(symbol, offset))
    }

    fn clear_equations(&mut self) {
        self.equation_file = None;
        _ = fs::remove_file(&self.equation_path);
    }

    /// The recorder's thread does the work. If that fails, [`LogFiles::is_valid`] ends this engine.
    fn commit_turn(&mut self, turn: &TurnState) -> io::Result<()> {
        let mut turn = turn.clone();
        let held = (turn.logs.each_mut()).map(|log| std::mem::take(&mut log.held));
        let repair = serde_json::to_value(&turn)?;
        self.logs.commit_turn(
            turn.id,
            LogState {
                held,
                discard_count: turn.discard_count,
                repair,
            },
        );
        Ok(())
    }
}

/// Reverses what [`DiskStorage::commit_turn`] stores. `unix_ms` dates a turn whose state another release wrote.
pub(super) fn convert_to_turn_state(id: TurnId, state: LogState, unix_ms: i64) -> TurnState {
    let mut turn = serde_json::from_value(state.repair).unwrap_or_else(|_| {
        // Nothing says which bytes were on air, so none is sent.
        let mut turn = TurnState::new(id, unix_ms);
        turn.needs_confirmation = true;
        for (log, held) in turn.logs.iter_mut().zip(&state.held) {
            log.length = held.last().map_or(0, |range| range.end);
            log.withheld = held.clone();
        }
        turn
    });
    for (log, held) in turn.logs.iter_mut().zip(state.held) {
        log.held = held;
    }
    turn
}
