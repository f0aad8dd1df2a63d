//! The reasons why evidence cannot be checked.

use std::io;
use std::path::PathBuf;

use lectern_trace::LogError;

/// The reason why there is no report. A violated promise is not an error.
#[derive(Debug, thiserror::Error)]
pub enum CheckError {
    /// The directory is missing or is not the output of a run.
    #[error("cannot read the evidence in {}", .0.display())]
    Directory(PathBuf, #[source] io::Error),
    /// The named log is missing or corrupt.
    #[error("cannot read the log of {0}")]
    Log(String, #[source] LogError),
    /// The runner log has no time 0.
    #[error("the runner log has no start record: the run ended before time 0")]
    NotStarted,
    /// The key file is invalid.
    #[error("cannot read the network key of the run")]
    Key(#[from] lectern_wire::KeyError),
    /// The report cannot be saved.
    #[error("cannot write the report to {}", .0.display())]
    Report(PathBuf, #[source] io::Error),
    /// A saved report is missing, or was not written by this release.
    #[error("cannot read the report {}; `lectern check` writes one from a run's evidence", .0.display())]
    SavedReport(PathBuf, #[source] std::io::Error),
}

impl CheckError {
    /// Returns a function that attributes a log error to `writer`.
    pub(crate) fn in_log(writer: impl ToString) -> impl FnOnce(LogError) -> Self {
        move |error| Self::Log(writer.to_string(), error)
    }
}
