//! Judges the evidence of a run against the promises.
