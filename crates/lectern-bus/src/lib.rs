//! Satellite channel model, emulator and relay.
