//! Bodies of file packets: a file's descriptor, or one of its RaptorQ symbols.

use std::fmt;
use std::ops::RangeInclusive;

use bytes::BufMut;
use ring::digest::{SHA256, digest};

use crate::field::{write_block, write_varint};
use crate::{MAX_BODY_BYTES, ParseError, Reader};

/// The size of the largest file.
pub const MAX_FILE_BYTES: u64 = 4 << 30;
/// The longest name. It leaves room for a number within the 255 bytes that file systems allow.
pub const MAX_FILE_NAME_BYTES: usize = 200;
/// The most source symbols of a block, which bounds a decoder's memory.
pub const MAX_BLOCK_SYMBOL_COUNT: u16 = 16_384;
/// Encoding symbol IDs are below this.
pub const SYMBOL_ID_COUNT: u32 = 1 << 24;

const MAX_BLOCK_COUNT: u64 = 4096;
const DESCRIPTOR_TYPE: u8 = 0;
const SYMBOL_TYPE: u8 = 1;
const SYMBOL_HEADER_BYTES: usize = 14;
const SYMBOL_SIZES: RangeInclusive<usize> = 1024..=MAX_BODY_BYTES - SYMBOL_HEADER_BYTES;

/// Identifies a name, a content and its division into symbols, whichever station sends them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FileId(pub u64);

impl fmt::Display for FileId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// What a receiver needs to decode, verify and name a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileDescriptor {
    /// Differs each time a user sends the file. It is no part of the [`FileId`].
    pub transfer_nonce: u32,
    /// The size of the content.
    pub size_bytes: u64,
    /// The size of every symbol.
    pub symbol_bytes: u16,
    /// The number of source symbols in every block. Zeros pad the content to whole blocks.
    pub block_symbol_count: u16,
    /// The SHA-256 hash of the content.
    pub hash: [u8; 32],
    /// A name that passes [`check_file_name`].
    pub name: String,
}

/// One encoding symbol of one source block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileSymbol<'a> {
    /// The file.
    pub file_id: FileId,
    /// The source block.
    pub block_index: u16,
    /// The encoding symbol ID of RFC 6330, below [`SYMBOL_ID_COUNT`].
    pub symbol_id: u32,
    /// The symbol.
    pub data: &'a [u8],
}

/// The body of a file packet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FileBody<'a> {
    /// See [`FileDescriptor`].
    Descriptor(FileDescriptor),
    /// See [`FileSymbol`].
    Symbol(FileSymbol<'a>),
}

/// Refuses a name that is not one visible entry of a directory. The error completes "the name ...".
pub fn check_file_name(name: &str) -> Result<(), &'static str> {
    // These would show `a<U+202E>fdp.exe` as `aexe.pdf`.
    let is_bidi_override =
        |character| matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    if name.trim().is_empty() {
        Err("is empty")
    } else if name.len() > MAX_FILE_NAME_BYTES {
        Err("is longer than 200 bytes")
    } else if name.contains(['/', '\\']) {
        Err("contains a slash or a backslash")
    } else if name.starts_with('.') {
        Err("starts with a dot")
    } else if name.contains(char::is_control) || name.contains(is_bidi_override) {
        Err("contains a control character")
    } else {
        Ok(())
    }
}

impl FileDescriptor {
    /// Returns the ID that the file's symbols carry.
    pub fn get_id(&self) -> FileId {
        let mut identity = Vec::new();
        self.write_identity(&mut identity);
        let hash = digest(&SHA256, &identity);
        let prefix = hash.as_ref().first_chunk();
        FileId(u64::from_be_bytes(*prefix.expect("SHA-256 has 32 bytes")))
    }

    /// Returns the size of a source block with its padding.
    pub fn get_block_bytes(&self) -> u64 {
        u64::from(self.symbol_bytes) * u64::from(self.block_symbol_count)
    }

    /// Returns the number of source blocks. An empty file has one.
    pub fn get_block_count(&self) -> u64 {
        self.size_bytes.div_ceil(self.get_block_bytes()).max(1)
    }

    fn write_identity(&self, body: &mut Vec<u8>) {
        write_varint(body, self.size_bytes);
        body.put_u16(self.symbol_bytes);
        body.put_u16(self.block_symbol_count);
        body.put_slice(&self.hash);
        write_block(body, |name| name.put_slice(self.name.as_bytes()));
    }

    fn parse(mut reader: Reader<'_>) -> Result<Self, ParseError> {
        let descriptor = Self {
            transfer_nonce: reader.read_u32()?,
            size_bytes: reader.read_varint()?,
            symbol_bytes: reader.read_u16()?,
            block_symbol_count: reader.read_u16()?,
            hash: reader.read_array()?,
            name: str::from_utf8(reader.read_block()?.read_remaining())
                .ok()
                .filter(|name| check_file_name(name).is_ok())
                .ok_or(ParseError::Invalid("file name"))?
                .into(),
        };
        while reader.read_field()?.is_some() {}
        let is_valid = descriptor.size_bytes <= MAX_FILE_BYTES
            && SYMBOL_SIZES.contains(&descriptor.symbol_bytes.into())
            && (1..=MAX_BLOCK_SYMBOL_COUNT).contains(&descriptor.block_symbol_count)
            && descriptor.get_block_count() <= MAX_BLOCK_COUNT;
        is_valid
            .then_some(descriptor)
            .ok_or(ParseError::Invalid("file size"))
    }
}

impl<'a> FileBody<'a> {
    /// Parses a decrypted body.
    pub fn parse(body: &'a [u8]) -> Result<Self, ParseError> {
        let mut reader = Reader::new(body);
        match reader.read_u8()? {
            DESCRIPTOR_TYPE => FileDescriptor::parse(reader).map(Self::Descriptor),
            SYMBOL_TYPE => Ok(Self::Symbol(FileSymbol {
                file_id: FileId(reader.read_u64()?),
                block_index: reader.read_u16()?,
                symbol_id: reader.read_u24()?,
                data: reader.read_remaining(),
            })),
            _ => Err(ParseError::Unsupported("file body type")),
        }
    }

    /// Returns the on-air form.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut body = Vec::new();
        match self {
            Self::Descriptor(descriptor) => {
                body.put_u8(DESCRIPTOR_TYPE);
                body.put_u32(descriptor.transfer_nonce);
                descriptor.write_identity(&mut body);
            }
            Self::Symbol(symbol) => {
                body.put_u8(SYMBOL_TYPE);
                body.put_u64(symbol.file_id.0);
                body.put_u16(symbol.block_index);
                body.put_uint(symbol.symbol_id.into(), 3);
                body.put_slice(symbol.data);
            }
        }
        body
    }
}
