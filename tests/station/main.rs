//! Tests of `lectern station` as a real process, driven through its sockets, signals and HTTP API.

#[path = "../support/mod.rs"]
mod support;

mod classroom;
mod clock_steps;
mod configuration;
mod copied_memory;
mod decks;
mod export;
mod faults;
mod files;
mod inputs;
mod lesson;
mod links;
mod logging;
mod media;
mod mounts;
mod multicast;
mod network;
mod operation;
mod players;
mod quota;
mod recording;
mod repairer;
mod request_limits;
mod resumption;
mod rtp_streams;
mod stored_state;
mod studio;
mod tracks;
mod transcoding;
mod usb_disks;
mod viewers;
