//! Tests of soft state between stations whose arbitration is scripted.

mod announcements;
mod chairing;
mod merge;
mod network;
mod polls;
mod questions;
mod streams;
