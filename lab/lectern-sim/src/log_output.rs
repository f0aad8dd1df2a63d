//! The destination of one log.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::path::PathBuf;

use lectern_trace::LogSource;

const MAX_BUFFER_BYTES: usize = 128 * 1024;

/// A log in memory or in a file. The file is open only during a write, so that thousands of
/// stations need no more file descriptors than one.
pub(crate) struct LogOutput {
    path: Option<PathBuf>,
    buffer: Vec<u8>,
}

impl LogOutput {
    pub fn create(path: Option<PathBuf>) -> io::Result<Self> {
        path.as_ref().map(File::create).transpose()?;
        Ok(Self {
            path,
            buffer: Vec::new(),
        })
    }

    /// Completes the log and returns where it is.
    pub fn into_source(mut self) -> io::Result<LogSource> {
        self.append_to_file()?;
        Ok(self
            .path
            .map_or(LogSource::Memory(self.buffer), LogSource::File))
    }

    fn append_to_file(&mut self) -> io::Result<()> {
        if let Some(path) = &self.path {
            OpenOptions::new()
                .append(true)
                .open(path)?
                .write_all(&self.buffer)?;
            self.buffer.clear();
        }
        Ok(())
    }
}

impl Write for LogOutput {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.buffer.len() >= MAX_BUFFER_BYTES {
            self.append_to_file()?;
        }
        self.buffer.write(bytes)
    }

    /// Does nothing, because a simulated kill does not lose the buffer.
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
