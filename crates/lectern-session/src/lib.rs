//! Slot and presenter arbitration.
