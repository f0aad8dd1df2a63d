//! The checksum that follows each part of a file.
//!
//! It is a Void element, because the readers of earlier releases take a CRC-32 element for damage.

const SIGNATURE: &[u8] = b"LecCRC32";

/// Returns the element that follows `bytes`.
pub(crate) fn serialize_checksum(bytes: &[u8]) -> Vec<u8> {
    const HEADER: [u8; 2] = [0xec, 0x80 | (SIGNATURE.len() + size_of::<u32>()) as u8];
    [&HEADER, SIGNATURE, &crc32fast::hash(bytes).to_be_bytes()].concat()
}

/// Returns the checksum in the `data` of a Void element, if it is one.
pub(crate) fn parse_checksum(data: &[u8]) -> Option<u32> {
    Some(u32::from_be_bytes(
        data.strip_prefix(SIGNATURE)?.try_into().ok()?,
    ))
}
