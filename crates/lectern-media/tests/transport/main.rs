//! Tests of the sender and receiver together.

mod adaptation;
mod audio;
mod clips;
mod clocks;
mod input;
mod loss;
mod packets;
mod scheduling;
mod thinning;
