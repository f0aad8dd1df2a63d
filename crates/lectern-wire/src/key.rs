//! Network keys and the per-grant subkeys derived from them.

use std::fmt;
use std::str::FromStr;

use lectern_types::GrantId;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, Tag};
use ring::hkdf::{HKDF_SHA256, Prk};

use crate::Header;

const KEY_BYTES: usize = 32;
const SUBKEY_LABEL: &[u8] = b"lectern grant key 3";

/// The secret that all stations of one network share.
#[derive(Clone, PartialEq, Eq)]
pub struct NetworkKey([u8; KEY_BYTES]);

/// Text that is not a network key. The message omits the text, which may be a mistyped secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    /// The text has the wrong length.
    #[error("a network key has 64 hexadecimal digits, but this text has {0} characters")]
    Length(usize),
    /// The text contains another character.
    #[error("a network key has only the hexadecimal digits 0-9 and a-f")]
    Digit,
}

impl NetworkKey {
    /// Wraps 32 uniformly random bytes.
    pub const fn from_bytes(bytes: [u8; KEY_BYTES]) -> Self {
        Self(bytes)
    }

    /// Returns the 64 hexadecimal digits that a key file stores.
    pub fn to_hex(&self) -> String {
        hex::encode(self.0)
    }

    pub(crate) fn derive_grant_key(&self, grant: GrantId) -> GrantKey {
        let info = [
            SUBKEY_LABEL,
            &[grant.slot.into()],
            &grant.nonce.to_be_bytes(),
        ];
        let pseudorandom_key = Prk::new_less_safe(HKDF_SHA256, &self.0);
        let key_material = pseudorandom_key
            .expand(&info, &AES_256_GCM)
            .expect("an AES key is shorter than the HKDF output limit");
        GrantKey(LessSafeKey::new(key_material.into()))
    }
}

impl FromStr for NetworkKey {
    type Err = KeyError;

    /// Parses a key file's text, ignoring surrounding white space and a byte order mark.
    fn from_str(text: &str) -> Result<Self, KeyError> {
        let digits = text.trim_start_matches('\u{feff}').trim();
        let character_count = digits.chars().count();
        if character_count != 2 * KEY_BYTES {
            return Err(KeyError::Length(character_count));
        }
        hex::FromHex::from_hex(digits)
            .map(Self)
            .map_err(|_| KeyError::Digit)
    }
}

impl fmt::Debug for NetworkKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("NetworkKey").finish_non_exhaustive()
    }
}

/// The keys of one station. Additional keys let a network change its key one station at a time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyRing {
    /// The key of every sent packet. It is also accepted.
    pub send_key: NetworkKey,
    /// Further keys that are accepted.
    pub additional_keys: Vec<NetworkKey>,
}

impl KeyRing {
    pub(crate) fn derive_grant_keys(&self, grant: GrantId) -> Vec<GrantKey> {
        std::iter::once(&self.send_key)
            .chain(&self.additional_keys)
            .map(|key| key.derive_grant_key(grant))
            .collect()
    }
}

impl From<NetworkKey> for KeyRing {
    fn from(send_key: NetworkKey) -> Self {
        Self {
            send_key,
            additional_keys: Vec::new(),
        }
    }
}

/// The AES-256-GCM key of one grant.
#[derive(Clone, Debug)]
pub(crate) struct GrantKey(LessSafeKey);

impl GrantKey {
    /// Encrypts `body` in place and returns the tag, which also covers `header`.
    pub(crate) fn encrypt_body(&self, header: &Header, body: &mut [u8]) -> Tag {
        self.0
            .seal_in_place_separate_tag(build_nonce(header), Aad::from(header.to_bytes()), body)
            .expect("a packet is shorter than the AES-GCM input limit")
    }

    /// Decrypts in place and returns whether the tag is valid. A failure overwrites the input.
    pub(crate) fn decrypt_body(&self, header: &Header, body_and_tag: &mut [u8]) -> bool {
        self.0
            .open_in_place(
                build_nonce(header),
                Aad::from(header.to_bytes()),
                body_and_tag,
            )
            .is_ok()
    }
}

fn build_nonce(header: &Header) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[3] = header.kind.payload_type();
    nonce[4..].copy_from_slice(&header.sequence.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}
