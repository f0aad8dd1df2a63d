//! Authenticates and decrypts incoming packets.

use lectern_types::GrantId;
use lectern_types::limits::SLOT_COUNT;
use smallvec::SmallVec;

use crate::control::is_release;
use crate::key::GrantKey;
use crate::replay::ReplayFilter;
use crate::{HEADER_BYTES, Header, KeyRing, MAX_PACKET_BYTES, ParseError, TAG_BYTES};

/// The reason for dropping a datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    /// The packet is truncated, invalid or of another format version.
    #[error(transparent)]
    Parse(#[from] ParseError),
    /// The datagram is longer than [`MAX_PACKET_BYTES`].
    #[error("the packet is longer than {MAX_PACKET_BYTES} bytes")]
    Oversized,
    /// No accepted key authenticates the packet.
    #[error("the packet is corrupt or uses another key")]
    Unauthenticated,
    /// The packet was accepted before, or its grant was released.
    #[error("the packet is a replay")]
    Replayed,
}

/// Opens the packets that one station receives.
#[derive(Clone, Debug)]
pub struct Opener {
    keys: KeyRing,
    /// The subkeys of the grant last seen in each slot.
    grant_keys: [Option<(GrantId, SmallVec<[GrantKey; 1]>)>; SLOT_COUNT],
    replay_filter: ReplayFilter,
}

impl Opener {
    /// Creates an opener that accepts every key of `keys`.
    pub fn new(keys: KeyRing) -> Self {
        Self {
            keys,
            grant_keys: Default::default(),
            replay_filter: ReplayFilter::default(),
        }
    }

    /// Replaces the accepted keys.
    pub fn set_keys(&mut self, keys: KeyRing) {
        self.keys = keys;
        self.grant_keys = Default::default();
    }

    /// Rejects every later packet of `grant` as a replay, except the repetitions of its release.
    pub fn release_grant(&mut self, grant: GrantId) {
        self.replay_filter.release_grant(grant);
    }

    /// Decrypts `packet` in place and returns its header and body, unless it is a replay.
    pub fn open_packet<'a>(
        &mut self,
        packet: &'a mut [u8],
    ) -> Result<(Header, &'a [u8]), OpenError> {
        let (header, body) = self.decrypt_packet(packet)?;
        if self
            .replay_filter
            .accept_packet(&header, is_release(header.kind, body))
        {
            Ok((header, body))
        } else {
            Err(OpenError::Replayed)
        }
    }

    /// Like [`Self::open_packet`], without the replay check. For reading logs.
    pub fn decrypt_packet<'a>(
        &mut self,
        packet: &'a mut [u8],
    ) -> Result<(Header, &'a [u8]), OpenError> {
        if packet.len() > MAX_PACKET_BYTES {
            return Err(OpenError::Oversized);
        }
        let header = Header::parse(packet)?;
        let body_and_tag = &mut packet[HEADER_BYTES..];
        let body_length = body_and_tag
            .len()
            .checked_sub(TAG_BYTES)
            .ok_or(ParseError::Truncated)?;

        let cache_entry = &mut self.grant_keys[header.grant.slot.index()];
        cache_entry.take_if(|(grant, _)| *grant != header.grant);
        let (_, keys) = cache_entry.get_or_insert_with(|| {
            (
                header.grant,
                self.keys
                    .derive_grant_keys(header.grant)
                    .into_iter()
                    .collect(),
            )
        });

        // A failed attempt overwrites the buffer, so each further key needs a copy.
        let ciphertext = (keys.len() > 1).then(|| body_and_tag.to_vec());
        for key in keys {
            if key.decrypt_body(&header, body_and_tag) {
                return Ok((header, &body_and_tag[..body_length]));
            }
            if let Some(ciphertext) = &ciphertext {
                body_and_tag.copy_from_slice(ciphertext);
            }
        }
        Err(OpenError::Unauthenticated)
    }
}
