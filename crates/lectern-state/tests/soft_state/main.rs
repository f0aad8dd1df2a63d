//! Tests of soft state between stations whose arbitration is scripted.

mod announcements;
mod network;
mod questions;
mod streams;
