//! Scenario, log and report formats.

pub mod scenario;
