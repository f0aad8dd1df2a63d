//! The emulator and its relays on loopback sockets.

mod proxy;
mod relay;
mod single_host;
mod support;
