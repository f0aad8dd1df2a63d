//! Labels the keyframes of a deck's pages, so that receivers recognize the deck under another deck ID.
//!
//! The label is an H.264 SEI message of unregistered user data, which decoders skip.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use bytes::Bytes;
use lectern_types::EncodedPage;

use super::fingerprint::Fingerprint;

/// A start code, the NAL unit type 6, the payload type 5, the payload size 32, and the payload's UUID.
const LABEL_PREFIX: &[u8] = b"\0\0\x01\x06\x05\x20lectern-deck-rev";
const TRAILING_BITS: u8 = 0x80;
/// The label follows the parameter sets, which are shorter than this.
const MAX_LABEL_OFFSET: usize = 256;
const IDR_SLICE_TYPE: u8 = 5;

/// Identifies the files of a deck. It outlasts a restart and another encoding of the pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct DeckRevision([u8; 16]);

impl DeckRevision {
    /// Uses hexadecimal digits, which need no emulation prevention.
    pub fn from_fingerprint(fingerprint: &Fingerprint) -> Self {
        let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(fingerprint);
        let digits = format!("{hash:016x}").into_bytes();
        Self(digits.try_into().expect("a u64 has 16 hexadecimal digits"))
    }

    /// Returns the label of `keyframe`. The pages of 0.4.0 have none.
    pub fn read_label(keyframe: &[u8]) -> Option<Self> {
        let label = (0..MAX_LABEL_OFFSET)
            .find_map(|offset| keyframe.get(offset..)?.strip_prefix(LABEL_PREFIX))?;
        label.first_chunk().copied().map(Self)
    }

    pub fn label_page(self, page: EncodedPage) -> EncodedPage {
        EncodedPage {
            data: self.label_keyframe(page.data),
            preview: page.preview.map(|preview| self.label_keyframe(preview)),
        }
    }

    /// Inserts the label before the first slice.
    fn label_keyframe(self, keyframe: Bytes) -> Bytes {
        let is_slice = |bytes: &[u8]| bytes[..3] == [0, 0, 1] && bytes[3] & 0x1f == IDR_SLICE_TYPE;
        let Some(offset) = keyframe.windows(4).position(is_slice) else {
            return keyframe;
        };
        let (parameter_sets, slices) = keyframe.split_at(offset);
        // The slice keeps a start code of four bytes.
        [
            parameter_sets,
            LABEL_PREFIX,
            &self.0,
            &[TRAILING_BITS, 0],
            slices,
        ]
        .concat()
        .into()
    }
}
