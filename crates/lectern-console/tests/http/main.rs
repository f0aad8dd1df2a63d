//! The HTTP interface of a running station.

mod access;
mod api;
mod geometry;
mod support;
