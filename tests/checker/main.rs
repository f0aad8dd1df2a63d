//! Tests that the checker catches violations, and that its metrics match hand-computed values.

mod agreement;
mod chairing;
mod command;
mod exemptions;
mod files;
mod ideal_run;
mod kept_slot;
mod lesson;
mod limits;
mod metrics;
mod outages;
mod placeholders;
mod playout_delay;
mod pool;
mod questions;
mod records;
mod report;
mod resumption;
mod retention;
mod seminars;
mod send_times;
mod sources;
#[path = "../support/mod.rs"]
mod support;
mod transcoding;
mod validity;
mod violations;
