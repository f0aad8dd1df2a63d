//! On-air packet formats and encryption.
//!
//! A packet is a clear [`Header`], an encrypted body and an authentication tag.
//! `docs/protocol.md` specifies every field.

pub mod bundle;
pub mod control;
pub mod field;
pub mod file;
mod header;
mod key;
pub mod lesson;
pub mod media;
mod opener;
mod reader;
mod replay;
mod sealer;
pub mod state;

pub use header::{Header, PacketKind, WireTime};
pub use key::{KeyError, KeyRing, NetworkKey};
pub use opener::{OpenError, Opener};
pub use reader::{ParseError, Reader};
pub use sealer::Sealer;

/// The packet format version that this release writes and reads.
pub const FORMAT_VERSION: u8 = 3;
/// Length of the clear header.
pub const HEADER_BYTES: usize = 25;
/// Length of the authentication tag.
pub const TAG_BYTES: usize = 16;
/// Largest UDP payload. It fits a 1,500-byte MTU over IPv4 and IPv6.
pub const MAX_PACKET_BYTES: usize = 1452;
/// Largest UDP payload that every path carries: it fits the 1,280-byte minimum MTU of IPv6.
pub const SMALL_PACKET_BYTES: usize = 1232;
/// Largest body of a packet of [`SMALL_PACKET_BYTES`].
pub const SMALL_BODY_BYTES: usize = SMALL_PACKET_BYTES - HEADER_BYTES - TAG_BYTES;
/// Largest packet body.
pub const MAX_BODY_BYTES: usize = MAX_PACKET_BYTES - HEADER_BYTES - TAG_BYTES;
/// Bytes that a packet takes from its slot in addition to its body.
pub const PACKET_OVERHEAD_BYTES: usize =
    HEADER_BYTES + TAG_BYTES + lectern_types::limits::IP_UDP_HEADER_BYTES;
