//! Judges the evidence of a run against the promises, and computes its metrics.
//!
//! The checker shares no logic with the protocol. It indexes the runner's, the bus's and the
//! senders' logs once, and then streams the log of each process past that index.

mod error;
mod evaluation;
mod findings;
mod lease;
mod lesson;
mod metrics;
mod playback;
mod promises;
mod report;
mod terms;
mod time_set;
mod timeline;
mod timing;
mod truth;
mod validity;

use std::path::Path;

use lectern_trace::Evidence;

pub use crate::error::CheckError;
pub use crate::findings::{Tally, Violation};
pub use crate::lesson::{OutageCause, OutageEntry};
pub use crate::metrics::Samples;
pub use crate::report::*;
pub use crate::timing::{Delay, Stage, Timing};

/// Judges `evidence` on the current rayon pool. Equal evidence gives an equal report.
pub fn check_evidence(evidence: &Evidence) -> Result<Report, CheckError> {
    let truth = truth::Truth::read(evidence)?;
    let evaluation = evaluation::evaluate_run(&truth, evidence)?;
    Ok(report::build_report(&truth, evaluation))
}

/// Judges the evidence in `directory`, and writes `report.json` and `report.html` there.
pub fn check_directory(directory: &Path) -> Result<Report, CheckError> {
    let evidence = Evidence::open(directory)
        .map_err(|error| CheckError::Directory(directory.to_owned(), error))?;
    let report = check_evidence(&evidence)?;
    report.save(directory)?;
    Ok(report)
}
