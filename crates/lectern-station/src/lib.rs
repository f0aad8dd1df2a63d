//! Station daemon: sockets, clock, media inputs and outputs.
