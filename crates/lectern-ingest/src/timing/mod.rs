//! Maps a source's timestamps to the station's clock. All values are in microseconds.

mod file_steps;
mod frame_sequence;
mod step_filter;
mod timeline;

pub(crate) use file_steps::FileSteps;
pub(crate) use frame_sequence::FrameSequence;
pub(crate) use step_filter::StepFilter;
pub(crate) use timeline::{MAX_PICTURE_LATENESS, Timeline};
