//! Plays scenarios on real processes.
