//! Tests of the sources through their public interface, with ffmpeg as an independent decoder.

mod audio;
mod av1;
mod directory;
mod live_screen;
mod parsing;
mod screen;
mod support;
mod video;
