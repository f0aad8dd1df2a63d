//! Scenario, log and report formats.
