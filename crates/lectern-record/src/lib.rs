//! Crash-safe recording of a seminar without re-encoding.
