//! The interface between the engine and a disk.

use std::io;

use lectern_types::LogId;

use crate::{Symbol, TurnState};

/// Positioned reads and writes of logs and equations. Any call may fail, and then the engine only
/// has a gap, or takes longer to repair one.
pub trait LessonStorage {
    /// Writes `bytes` at `offset` of `log`, which may be far past its end.
    ///
    /// The engine never overwrites held bytes. Outside them it also writes bytes that it has not
    /// verified yet.
    fn write_log(&mut self, log: LogId, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Fills `buffer` from `offset` of `log`. The engine reads only what was written.
    fn read_log(&mut self, log: LogId, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Stores the value of an equation under `index`, which is below a million. It need not survive
    /// the process.
    fn write_equation(&mut self, index: u32, symbol: &Symbol) -> io::Result<()>;

    /// Reads what [`Self::write_equation`] last stored under `index`.
    fn read_equation(&mut self, index: u32, symbol: &mut Symbol) -> io::Result<()>;

    /// Frees the space of all equations.
    fn clear_equations(&mut self);

    /// Makes every write to the logs of `turn` durable, and then replaces the turn's stored state
    /// atomically. That state goes to [`LessonEngine::restore_turn`](crate::LessonEngine::restore_turn)
    /// after a restart.
    fn commit_turn(&mut self, turn: &TurnState) -> io::Result<()>;
}
