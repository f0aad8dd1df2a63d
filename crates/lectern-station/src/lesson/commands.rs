//! A user's decisions about this station's part in the repair.

use std::thread::sleep;
use std::time::{Duration, Instant};

use lectern_types::{LessonCommand, MediaKind};

use crate::{StationError, StationHandle};

/// The time for which a command waits for the lesson thread, whose disk may be stalled.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

impl StationHandle {
    /// Carries out `command`, and blocks until it has taken effect.
    pub fn execute_lesson_command(&self, command: LessonCommand) -> Result<(), StationError> {
        let (exchange, expected_count) = self.0.access_driver(|driver| {
            let lesson = driver.lesson.as_ref().ok_or(StationError::NotRecording)?;
            let mut exchange = lesson.exchange.lock();
            let status = exchange.progress.repair;
            let refusal = match command {
                LessonCommand::StopRepair if status.is_repairer => {
                    Some("this station is a repairer, and sends repair for as long as it runs with --repair")
                }
                LessonCommand::StopRepair if status.owed_s.is_none() => Some("this station owes no repair"),
                LessonCommand::StopRepair if driver.inputs.lifecycle.get_requested_media().is_some() => {
                    Some("a speaker sends repair for as long as it is on air; release the floor first")
                }
                LessonCommand::DeliverKept if !status.needs_confirmation => {
                    Some("this station has kept nothing that needs a confirmation")
                }
                LessonCommand::DiscardKept if !status.needs_confirmation && !status.is_keeping => {
                    Some("this station has kept nothing for later delivery")
                }
                _ => None,
            };
            if let Some(message) = refusal {
                return Err(StationError::Inapplicable(message));
            }
            driver.station.handle_lesson_command(command);
            exchange.repair_bodies.clear();
            exchange.submitted_command_count += 1;
            let submission = (lesson.exchange.clone(), exchange.submitted_command_count);
            drop(exchange);
            if command == LessonCommand::DiscardKept && status.is_keeping {
                // The discarded range may have the only record of the current screen.
                driver.request_keyframe(MediaKind::Screen);
            }
            Ok(submission)
        })?;
        let deadline = Instant::now() + COMMAND_TIMEOUT;
        while exchange.lock().committed_command_count < expected_count {
            if Instant::now() > deadline {
                let message =
                    "the recording disk does not respond; the command takes effect once it does";
                return Err(StationError::Unavailable(message.into()));
            }
            sleep(POLL_INTERVAL);
        }
        Ok(())
    }
}
