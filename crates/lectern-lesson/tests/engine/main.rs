//! Tests of whole engines in virtual time.

mod duty;
mod lesson;
mod network;
mod repair;
