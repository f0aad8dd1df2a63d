//! The conditions under which the evidence can be trusted. Each fails a run under its own name.

pub mod coverage;
pub mod host_overload;
pub mod observer_agreement;
pub mod reporting;
