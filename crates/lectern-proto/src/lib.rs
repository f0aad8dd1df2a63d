//! The state machine of one station.
