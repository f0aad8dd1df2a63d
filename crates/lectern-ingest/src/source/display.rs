//! Notices that an X display has changed its size. ffmpeg captures the area that it had at the start.

use std::io::Read;
use std::process::Stdio;
use std::time::Duration;

use lectern_types::{LocalTime, MediaKind};

use crate::error::IngestError;
use crate::ffmpeg::arguments::{build_input_arguments, split_arguments};
use crate::ffmpeg::process::Process;
use crate::shared::{POLL_INTERVAL, Shared};

/// Each measurement starts ffmpeg, which takes 0.1 s.
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(1500);
const MEASUREMENT_OPTIONS: &str = "-loglevel quiet -c copy -frames 1 -f framecrc pipe:1";

#[derive(Default)]
pub(super) struct DisplayMonitor {
    process: Option<Process>,
    next_time: Option<LocalTime>,
    /// The line of the first measurement that has the size.
    first_size: Option<String>,
}

impl DisplayMonitor {
    /// Waits for the first measurement. A decoder that starts after it misses no change.
    pub fn measure_first_size(&mut self, shared: &Shared) -> Result<(), IngestError> {
        while self.next_time.is_none() && shared.is_running() {
            self.poll_size_change(shared)?;
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Returns whether the size differs from the first. It never waits for the display.
    pub fn poll_size_change(&mut self, shared: &Shared) -> Result<bool, IngestError> {
        let now = shared.sink.read_time();
        let Some(process) = &mut self.process else {
            if self.next_time <= Some(now) {
                let mut arguments = build_input_arguments(&shared.location, MediaKind::Screen, "");
                arguments.extend(split_arguments(MEASUREMENT_OPTIONS));
                self.process = Some(Process::spawn(&arguments, Stdio::null(), Vec::new())?);
            }
            return Ok(false);
        };
        if process.0.try_wait()?.is_none() {
            return Ok(false);
        }
        let (mut output, mut pipe) = (
            String::new(),
            process.0.stdout.take().expect("the output is a pipe"),
        );
        pipe.read_to_string(&mut output)?;
        (self.process, self.next_time) = (None, Some(now + MEASUREMENT_INTERVAL));
        let size = output.lines().find(|line| line.starts_with("#dimensions"));
        Ok(size.is_some_and(|size| self.first_size.get_or_insert(size.into()) != size))
    }
}
