//! The HTTP interface of a running station.

mod access;
mod api;
mod chairing;
mod classroom;
mod geometry;
mod support;
