//! The ffmpeg child processes: their command lines, their output and their supervision.

pub(crate) mod arguments;
pub(crate) mod decoder;
pub(crate) mod frames;
pub(crate) mod log;
pub(crate) mod process;
