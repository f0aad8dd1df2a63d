//! Tests of the real `Floor` on a scripted channel in virtual time.

mod behavior;
mod blind_holder;
mod chairing;
mod counterexamples;
mod jitter;
mod model_check;
mod monitor;
mod network;
mod random_faults;
mod recovery;
mod silent_requests;
mod station;
