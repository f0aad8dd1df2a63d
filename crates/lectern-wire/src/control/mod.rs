//! Bodies of claim and control packets.
