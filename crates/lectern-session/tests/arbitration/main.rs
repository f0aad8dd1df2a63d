//! Tests of the real `Floor` on a scripted channel in virtual time.

mod behavior;
mod chairing;
mod counterexamples;
mod jitter;
mod kept_slot;
mod model_check;
mod monitor;
mod network;
mod no_echo;
mod random_faults;
mod recovery;
mod resumption;
mod silent_requests;
mod station;
