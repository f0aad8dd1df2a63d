//! `SourceSelector` on an input port, in simulated time.

mod audio;
mod frames;
mod selection;
mod support;
