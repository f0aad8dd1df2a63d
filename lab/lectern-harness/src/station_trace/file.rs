//! The file behind `--trace-file`.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

/// A file that is written through a pipe to `cat`.
///
/// A direct write can block the protocol on a busy disk. A writer thread would die with SIGKILL
/// and lose the records of frames that are already on air, against which receivers are checked.
/// The pipe buffers several seconds of records, and `cat` exits once it has copied the last one.
pub(super) struct TraceFile(Child);

impl TraceFile {
    pub fn create(path: &Path) -> io::Result<Self> {
        let file = File::create(path)?;
        // Its own process group keeps Ctrl-C from ending `cat` before the station.
        Command::new("cat")
            .stdin(Stdio::piped())
            .stdout(file)
            .stderr(Stdio::piped())
            .process_group(0)
            .spawn()
            .map(Self)
    }

    /// Closes the pipe, waits until `cat` exits, and returns why it failed, if it did.
    fn wait_for_exit(&mut self) -> io::Result<()> {
        let status = self.0.wait()?;
        let Some(mut stderr) = self.0.stderr.take().filter(|_| !status.success()) else {
            return Ok(());
        };
        let mut message = String::new();
        stderr.read_to_string(&mut message)?;
        let cause = match message.trim().trim_start_matches("cat: ") {
            "" => &status.to_string(),
            cause => cause,
        };
        Err(io::Error::other(format!(
            "cannot write --trace-file: {cause}"
        )))
    }
}

impl Write for TraceFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let pipe = self.0.stdin.as_mut().ok_or(io::ErrorKind::BrokenPipe)?;
        match pipe.write(bytes) {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => {
                self.wait_for_exit().and(Err(error))
            }
            result => result,
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for TraceFile {
    /// Waits until the file is complete.
    fn drop(&mut self) {
        if let Err(error) = self.wait_for_exit() {
            tracing::error!("{error}");
        }
    }
}
