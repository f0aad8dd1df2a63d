//! The encryption of a deck's pages, and the screen frame that reveals one.

use std::fmt;

use bytes::BufMut;
use lectern_types::PagePosition;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

use super::ObjectId;
use crate::{ParseError, Reader};

/// The most pages in a deck.
pub const MAX_PAGE_COUNT: usize = u16::MAX as usize;

/// The key of one object. It must be random and encrypt nothing else, because the nonce is fixed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct PageKey(pub [u8; 32]);

impl PageKey {
    /// Returns the object that holds `access_unit`.
    pub fn encrypt_page(&self, access_unit: &[u8]) -> Vec<u8> {
        let mut object = Vec::with_capacity(access_unit.len() + AES_256_GCM.tag_len());
        object.extend_from_slice(access_unit);
        let (cipher, nonce) = self.build_cipher();
        cipher
            .seal_in_place_append_tag(nonce, Aad::empty(), &mut object)
            .expect("a page is shorter than the AES-GCM input limit");
        object
    }

    /// Returns the access unit in `object`, or `None` if this key did not encrypt it.
    pub fn decrypt_page(&self, object: &[u8]) -> Option<Vec<u8>> {
        let mut buffer = object.to_vec();
        let (cipher, nonce) = self.build_cipher();
        let access_unit = cipher.open_in_place(nonce, Aad::empty(), &mut buffer);
        let length = access_unit.ok()?.len();
        buffer.truncate(length);
        Some(buffer)
    }

    fn build_cipher(&self) -> (LessSafeKey, Nonce) {
        let key = UnboundKey::new(&AES_256_GCM, &self.0).expect("the key has 32 bytes");
        let nonce = Nonce::assume_unique_for_key([0; NONCE_LEN]);
        (LessSafeKey::new(key), nonce)
    }
}

impl fmt::Debug for PageKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("PageKey").finish_non_exhaustive()
    }
}

/// One encrypted keyframe of a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rendition {
    /// The object that holds it.
    pub object_id: ObjectId,
    /// Decrypts the object.
    pub key: PageKey,
}

impl Rendition {
    fn read(reader: &mut Reader<'_>) -> Result<Self, ParseError> {
        Ok(Self {
            object_id: ObjectId(reader.read_u32()?),
            key: PageKey(reader.read_array()?),
        })
    }
}

/// The content of a frame of [`super::Codec::PAGE_TURN`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageTurn {
    /// The page. Its `deck_id` is the lowest object ID that is still of use.
    pub position: PagePosition,
    /// The frame that the turn stands for.
    pub full: Rendition,
    /// A coarser frame, whose index and timestamp are lower by 1.
    pub preview: Option<Rendition>,
}

impl PageTurn {
    /// Parses a frame's content.
    pub fn parse(content: &[u8]) -> Result<Self, ParseError> {
        let mut reader = Reader::new(content);
        let position = read_page_position(&mut reader)?;
        let full = Rendition::read(&mut reader)?;
        let preview = (!reader.is_empty()).then(|| Rendition::read(&mut reader));
        Ok(Self {
            position,
            full,
            preview: preview.transpose()?,
        })
    }

    /// Returns a frame's content.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut content = Vec::new();
        write_page_position(&mut content, self.position);
        for rendition in [self.full].into_iter().chain(self.preview) {
            content.put_u32(rendition.object_id.0);
            content.put_slice(&rendition.key.0);
        }
        content
    }
}

pub(crate) fn read_page_position(reader: &mut Reader<'_>) -> Result<PagePosition, ParseError> {
    let position = PagePosition {
        deck_id: reader.read_u32()?,
        page_index: reader.read_u16()?.into(),
        page_count: reader.read_u16()?.into(),
    };
    if position.page_index >= position.page_count {
        return Err(ParseError::Invalid("page index"));
    }
    Ok(position)
}

pub(crate) fn write_page_position(bytes: &mut Vec<u8>, position: PagePosition) {
    bytes.put_u32(position.deck_id);
    bytes.put_u16(position.page_index as u16);
    bytes.put_u16(position.page_count as u16);
}
