//! Numbers, encrypts and authenticates outgoing packets.

use lectern_types::{GrantId, SourceId};

use crate::key::GrantKey;
use crate::{HEADER_BYTES, Header, MAX_BODY_BYTES, NetworkKey, PacketKind, TAG_BYTES, WireTime};

/// Builds the packets of one station.
///
/// Sequence numbers continue across grants and key changes, so no encryption nonce is used twice.
#[derive(Debug)]
pub struct Sealer {
    network_key: NetworkKey,
    grant_key: Option<(GrantId, GrantKey)>,
    next_sequences: [u64; PacketKind::COUNT],
}

impl Sealer {
    /// Creates a sealer whose sequence numbers start at 0.
    pub fn new(network_key: NetworkKey) -> Self {
        Self {
            network_key,
            grant_key: None,
            next_sequences: Default::default(),
        }
    }

    /// Uses `network_key` from the next packet on.
    pub fn set_key(&mut self, network_key: NetworkKey) {
        self.network_key = network_key;
        self.grant_key = None;
    }

    /// Returns the next sequence number of each kind, by [`PacketKind::index`].
    pub fn get_next_sequences(&self) -> [u64; PacketKind::COUNT] {
        self.next_sequences
    }

    /// Skips the sequence numbers below `next_sequences`, which an earlier process has used.
    pub fn skip_sequences(&mut self, next_sequences: [u64; PacketKind::COUNT]) {
        for (sequence, minimum) in self.next_sequences.iter_mut().zip(next_sequences) {
            *sequence = minimum.max(*sequence);
        }
    }

    /// Returns the on-air packet for `body`.
    ///
    /// # Panics
    ///
    /// Panics if `body` is longer than [`MAX_BODY_BYTES`].
    pub fn seal_packet(
        &mut self,
        kind: PacketKind,
        grant: GrantId,
        source_id: SourceId,
        send_time: WireTime,
        body: &[u8],
    ) -> Vec<u8> {
        assert!(
            body.len() <= MAX_BODY_BYTES,
            "{kind:?} body has {} bytes",
            body.len()
        );
        let sequence = self.next_sequences[kind.index()];
        self.next_sequences[kind.index()] += 1;
        let header = Header {
            kind,
            grant,
            source_id,
            sequence,
            send_time,
        };

        self.grant_key
            .take_if(|(cached_grant, _)| *cached_grant != grant);
        let (_, key) = self
            .grant_key
            .get_or_insert_with(|| (grant, self.network_key.derive_grant_key(grant)));

        let mut packet = Vec::with_capacity(HEADER_BYTES + body.len() + TAG_BYTES);
        packet.extend_from_slice(&header.to_bytes());
        packet.extend_from_slice(body);
        let tag = key.encrypt_body(&header, &mut packet[HEADER_BYTES..]);
        packet.extend_from_slice(tag.as_ref());
        packet
    }
}
