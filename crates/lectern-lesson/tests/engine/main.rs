//! Tests of whole engines in virtual time.

mod duty;
mod faults;
mod lesson;
mod network;
mod properties;
mod repair;
