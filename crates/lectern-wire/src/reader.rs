//! Bounds-checked parsing of big-endian fields. Write them with `bytes::BufMut`.

/// The reason why bytes are not a valid header or body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ParseError {
    /// The input ends inside a field.
    #[error("the packet is truncated")]
    Truncated,
    /// The named field has an undefined or out-of-range value.
    #[error("the packet has an invalid {0}")]
    Invalid(&'static str),
    /// The packet has another format version than [`FORMAT_VERSION`](crate::FORMAT_VERSION).
    #[error("this release does not read packet format version {0}")]
    Version(u8),
    /// The named field has a value that only a later release defines. The packet is skipped.
    #[error("the packet has an unsupported {0}")]
    Unsupported(&'static str),
}

/// A cursor over a header or body. Every read fails with [`ParseError::Truncated`] past the end.
#[derive(Clone, Debug)]
pub struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    /// Starts reading at the first byte of `bytes`.
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    /// Returns whether every byte has been read.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Reads `length` bytes.
    #[inline]
    pub fn read_bytes(&mut self, length: usize) -> Result<&'a [u8], ParseError> {
        self.0.split_off(..length).ok_or(ParseError::Truncated)
    }

    /// Reads all remaining bytes.
    #[inline]
    pub fn read_remaining(&mut self) -> &'a [u8] {
        std::mem::take(&mut self.0)
    }

    /// Reads `N` bytes.
    #[inline]
    pub fn read_array<const N: usize>(&mut self) -> Result<[u8; N], ParseError> {
        let (array, remaining) = self.0.split_first_chunk().ok_or(ParseError::Truncated)?;
        self.0 = remaining;
        Ok(*array)
    }

    /// Reads `length` bytes of UTF-8 text.
    #[inline]
    pub fn read_text(&mut self, length: usize) -> Result<&'a str, ParseError> {
        str::from_utf8(self.read_bytes(length)?).map_err(|_| ParseError::Invalid("UTF-8 text"))
    }

    /// Reads one byte.
    #[inline]
    pub fn read_u8(&mut self) -> Result<u8, ParseError> {
        self.read_array().map(u8::from_be_bytes)
    }

    /// Reads a 16-bit integer.
    #[inline]
    pub fn read_u16(&mut self) -> Result<u16, ParseError> {
        self.read_array().map(u16::from_be_bytes)
    }

    /// Reads a 24-bit integer.
    #[inline]
    pub fn read_u24(&mut self) -> Result<u32, ParseError> {
        let [high, middle, low] = self.read_array()?;
        Ok(u32::from_be_bytes([0, high, middle, low]))
    }

    /// Reads a 32-bit integer.
    #[inline]
    pub fn read_u32(&mut self) -> Result<u32, ParseError> {
        self.read_array().map(u32::from_be_bytes)
    }

    /// Reads a 64-bit integer.
    #[inline]
    pub fn read_u64(&mut self) -> Result<u64, ParseError> {
        self.read_array().map(u64::from_be_bytes)
    }

    /// Fails if any byte is unread.
    pub fn finish(self) -> Result<(), ParseError> {
        if self.is_empty() {
            Ok(())
        } else {
            Err(ParseError::Invalid("length"))
        }
    }
}
