//! Tests that the checker catches breaches, and that its metrics match hand-computed values.

mod breaches;
mod command;
mod excuses;
mod ideal_run;
mod limits;
mod metrics;
mod questions;
mod records;
#[path = "../support/mod.rs"]
mod support;
mod validity;
