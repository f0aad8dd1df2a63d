//! Tests that the checker catches breaches, and that its metrics match hand-computed values.

mod breaches;
mod command;
mod ideal_run;
mod limits;
mod metrics;
mod records;
#[path = "../support/mod.rs"]
mod support;
mod validity;
