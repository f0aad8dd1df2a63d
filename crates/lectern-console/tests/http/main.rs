//! The HTTP interface of a running station.

mod access;
mod api;
mod classroom;
mod geometry;
mod support;
