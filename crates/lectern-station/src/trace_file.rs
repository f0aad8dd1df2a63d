//! The file behind `--trace-file`.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

/// A file that is written through a pipe to `cat`.
///
/// A direct write can block the protocol on a busy disk. A writer thread would die with SIGKILL
/// and lose the records of frames that are already on air, against which receivers are checked.
/// The pipe buffers several seconds of records, and `cat` exits once it has copied the last one.
pub(crate) struct TraceFile(Child);

impl TraceFile {
    pub fn create(path: &Path) -> io::Result<Self> {
        let file = File::create(path)?;
        // Its own process group keeps Ctrl-C from ending `cat` before the station.
        Command::new("cat")
            .stdin(Stdio::piped())
            .stdout(file)
            .process_group(0)
            .spawn()
            .map(Self)
    }
}

impl Write for TraceFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0
            .stdin
            .as_mut()
            .ok_or(io::ErrorKind::BrokenPipe)?
            .write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for TraceFile {
    /// Closes the pipe and waits until the file is complete. `cat` prints its own errors.
    fn drop(&mut self) {
        _ = self.0.wait();
    }
}
