//! Several opaque packets in one downlink datagram, which saves wake-ups in large emulations.
//!
//! A bundle is [`BUNDLE_MAGIC`] followed by packets, each behind a 16-bit big-endian length.

use bytes::BufMut;

/// The start of every bundle. An RTP version 2 packet cannot start with these bytes.
pub const BUNDLE_MAGIC: [u8; 4] = *b"LCTB";
/// Bytes that a bundle adds to each packet.
pub const LENGTH_PREFIX_BYTES: usize = 2;

/// Appends `packet` to `bundle`, starting the bundle if it is empty.
///
/// # Panics
///
/// Panics if `packet` is longer than any UDP datagram.
#[inline]
pub fn append_packet(bundle: &mut Vec<u8>, packet: &[u8]) {
    if bundle.is_empty() {
        bundle.put_slice(&BUNDLE_MAGIC);
    }
    bundle.put_u16(
        packet
            .len()
            .try_into()
            .expect("a UDP datagram is shorter than 65,536 bytes"),
    );
    bundle.put_slice(packet);
}

/// Iterates over the packets of a bundle. Any other datagram is one packet.
///
/// The last packet of a truncated bundle is returned truncated, so that the receiver counts it.
#[inline]
pub fn split_datagram(datagram: &mut [u8]) -> impl Iterator<Item = &mut [u8]> {
    let (plain_packet, mut remaining) = if datagram.starts_with(&BUNDLE_MAGIC) {
        (None, &mut datagram[BUNDLE_MAGIC.len()..])
    } else {
        (Some(datagram), Default::default())
    };
    plain_packet.into_iter().chain(std::iter::from_fn(move || {
        let prefix = remaining.split_off_mut(..LENGTH_PREFIX_BYTES)?;
        let length = usize::from(u16::from_be_bytes([prefix[0], prefix[1]]));
        remaining.split_off_mut(..length.min(remaining.len()))
    }))
}
