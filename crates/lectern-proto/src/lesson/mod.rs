//! A speaker's own turn in the lesson's log: its events, and which of its bytes may be delivered.

mod clearance;
mod events;
mod literals;
mod repairers;
mod requests;

pub(crate) use clearance::{Chair, ClearanceTracker};
pub(crate) use events::EventWriter;
pub(crate) use repairers::RepairerMonitor;
