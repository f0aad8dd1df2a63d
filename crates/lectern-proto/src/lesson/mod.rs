//! The events of a speaker's own turn in the lesson's log, and the packets that carry them.

mod events;
mod literals;

pub(crate) use events::EventWriter;
