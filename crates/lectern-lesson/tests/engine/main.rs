//! Tests of whole engines in virtual time.

mod lesson;
mod network;
mod repair;
