//! What a station's clients need to confirm only what a restart cannot lose.

use std::time::Duration;

use lectern_types::LocalTime;

use crate::{DatedFile, ProblemKind, SourceChoices, StationError, StationHandle, WriteStatus};

const WRITE_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Waits until `has_ended`, which a write does within the disk's stall timeout.
pub async fn wait_for_write(mut has_ended: impl FnMut() -> bool) {
    while !has_ended() {
        tokio::time::sleep(WRITE_POLL_INTERVAL).await;
    }
}

impl StationHandle {
    /// Waits until the effect of every command so far is stored and shown, or the disk has failed.
    ///
    /// Returns whether it is stored.
    pub async fn wait_until_stored(&self) -> bool {
        let get_progress = || self.0.lock_driver().station.get_write_progress();
        let required_count = get_progress().required_count;
        wait_for_write(|| get_progress().finished_count >= required_count).await;
        let get_status = || self.0.lock_driver().seminar_file.get_write_status();
        wait_for_write(|| get_status() != WriteStatus::Pending).await;
        get_status() == WriteStatus::Stored
    }

    /// Releases the floor without a user having asked for that, so that the seminar does not end.
    pub fn release_floor_unattended(&self) -> Result<(), StationError> {
        self.0
            .access_driver(|driver| driver.release_floor_unattended())
    }

    /// Stores the users' choices of sources from now on, for a client that repeats its request after a restart.
    pub fn enable_choice_storage(&self) {
        (self.0).access_driver(|driver| driver.choice_file.is_needed = true);
    }

    /// Returns the current choices, and those at the end of the previous process.
    pub fn get_source_choices(&self) -> (SourceChoices, SourceChoices) {
        let driver = self.0.lock_driver();
        let choices = driver.inputs.capture_claims.record.choices;
        (choices, driver.choice_file.earlier_choices)
    }

    /// Opens this station's file `name` in the state directory. A stalled disk delays this briefly.
    pub fn open_state_file(&self, name: &'static str) -> DatedFile {
        let directory = self.0.lock_driver().state_directory.clone();
        DatedFile::new(directory.open_file(name))
    }

    /// Lists a client's problem of `kind` with `message`, or ends it with `None`.
    pub fn set_problem(&self, kind: ProblemKind, message: Option<String>) {
        let diagnosis = &mut self.0.lock_driver().diagnosis;
        match message {
            Some(message) => {
                diagnosis.report_problem(LocalTime::from_micros(i64::MAX), kind, message)
            }
            None => diagnosis.clear_problem(kind),
        }
    }

    /// Lists the problem that this station's file `name` was damaged.
    pub fn report_damaged_file(&self, name: &str) {
        (self.0.lock_driver().diagnosis).report_damaged_file(self.get_time(), name);
    }
}
