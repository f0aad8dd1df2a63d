//! Tests of the sender and receiver together.

mod adaptation;
mod audio;
mod clips;
mod clocks;
mod input;
mod late_audio;
mod loss;
mod motion;
mod packets;
mod reduced_rate;
mod scheduling;
