//! The container that all logs share.
//!
//! A log is a six-byte signature, a little-endian 16-bit version and a sequence of blocks. A block
//! is a little-endian 32-bit length and that many bytes of postcard records. A reader ignores an
//! incomplete last block, which SIGKILL can leave. New record variants go at the end of their enum.

use std::io::{self, Read, Write};
use std::marker::PhantomData;

use serde::Serialize;
use serde::de::DeserializeOwned;

/// The version of the log format.
pub const LOG_VERSION: u16 = 2;

const HEADER_BYTES: usize = 8;
const LENGTH_BYTES: usize = 4;
const FLUSH_THRESHOLD_BYTES: usize = 64 * 1024;
const MAX_BLOCK_BYTES: usize = 16 * 1024 * 1024;

/// The record type of one kind of log.
pub trait LogRecord: Serialize + DeserializeOwned {
    /// The first bytes of the log.
    const SIGNATURE: [u8; 6];
}

/// The reason why a log cannot be read.
#[derive(Debug, thiserror::Error)]
pub enum LogError {
    /// Reading failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The file is not a log of the expected kind.
    #[error("the file does not start with the signature of this kind of log")]
    WrongSignature,
    /// Another release wrote the log.
    #[error("the log has format version {0}, and this release reads version {LOG_VERSION}")]
    UnsupportedVersion(u16),
    /// A block length is corrupt.
    #[error("a block of {0} bytes exceeds the limit of {MAX_BLOCK_BYTES}")]
    OversizedBlock(usize),
    /// A record is corrupt.
    #[error("a record is corrupt: {0}")]
    CorruptRecord(postcard::Error),
}

/// A buffered log writer.
///
/// It writes nothing after an I/O error, which [`Self::flush`] and [`Self::finish`] then return.
/// Dropping it discards the buffer, as SIGKILL would.
#[derive(Debug)]
pub struct LogWriter<T, W> {
    output: W,
    block: Vec<u8>,
    error: Option<io::Error>,
    record_type: PhantomData<fn(T)>,
}

impl<T: LogRecord, W: Write> LogWriter<T, W> {
    /// Writes the header to `output`, which needs no buffer of its own.
    pub fn new(mut output: W) -> Self {
        let header = [&T::SIGNATURE[..], &LOG_VERSION.to_le_bytes()].concat();
        Self {
            error: output.write_all(&header).err(),
            output,
            block: vec![0; LENGTH_BYTES],
            record_type: PhantomData,
        }
    }

    /// Buffers one record, and writes the buffer once it exceeds 64 KiB.
    pub fn append(&mut self, record: &T) {
        postcard::to_io(record, &mut self.block).expect("log records serialize into a Vec");
        if self.block.len() >= FLUSH_THRESHOLD_BYTES {
            self.write_block();
        }
    }

    /// Writes the buffered records, so that they survive SIGKILL.
    pub fn flush(&mut self) -> io::Result<()> {
        self.write_block();
        match &self.error {
            Some(error) => Err(io::Error::new(error.kind(), error.to_string())),
            None => self.output.flush(),
        }
    }

    /// Flushes and returns the output.
    pub fn finish(mut self) -> io::Result<W> {
        self.flush()?;
        Ok(self.output)
    }

    pub(crate) fn write_block(&mut self) {
        let length = (self.block.len() - LENGTH_BYTES) as u32;
        if length > 0 && self.error.is_none() {
            self.block[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
            self.error = self.output.write_all(&self.block).err();
        }
        self.block.truncate(LENGTH_BYTES);
    }
}

/// An iterator over the records of a log, which holds one block in memory and ends after an error.
#[derive(Debug)]
pub struct LogReader<T, R> {
    input: R,
    block: Vec<u8>,
    offset: usize,
    is_finished: bool,
    record_type: PhantomData<fn() -> T>,
}

impl<T: LogRecord, R: Read> LogReader<T, R> {
    /// Checks the header. An empty input is a log with no records.
    pub fn new(input: R) -> Result<Self, LogError> {
        let mut reader = Self {
            input,
            block: Vec::new(),
            offset: HEADER_BYTES,
            is_finished: false,
            record_type: PhantomData,
        };
        reader.fill_block(HEADER_BYTES)?;
        match reader.block.strip_prefix(&T::SIGNATURE) {
            Some(&[low, high]) => match u16::from_le_bytes([low, high]) {
                LOG_VERSION => Ok(reader),
                version => Err(LogError::UnsupportedVersion(version)),
            },
            _ if reader.block.is_empty() => Ok(reader),
            _ => Err(LogError::WrongSignature),
        }
    }

    /// Returns whether the input still had `length` bytes.
    fn fill_block(&mut self, length: usize) -> io::Result<bool> {
        self.block.clear();
        let mut input = (&mut self.input).take(length as u64);
        Ok(input.read_to_end(&mut self.block)? == length)
    }

    /// Returns whether the input had another complete block.
    fn read_block(&mut self) -> Result<bool, LogError> {
        self.offset = 0;
        self.fill_block(LENGTH_BYTES)?;
        let Some(&length) = self.block.first_chunk() else {
            return Ok(false);
        };
        match u32::from_le_bytes(length) as usize {
            length @ ..=MAX_BLOCK_BYTES => Ok(self.fill_block(length)?),
            length => Err(LogError::OversizedBlock(length)),
        }
    }

    #[inline]
    fn read_record(&mut self) -> Result<Option<T>, LogError> {
        while self.offset >= self.block.len() {
            if !self.read_block()? {
                return Ok(None);
            }
        }
        let (record, rest) = postcard::take_from_bytes(&self.block[self.offset..])
            .map_err(LogError::CorruptRecord)?;
        self.offset = self.block.len() - rest.len();
        Ok(Some(record))
    }
}

impl<T: LogRecord, R: Read> Iterator for LogReader<T, R> {
    type Item = Result<T, LogError>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        if self.is_finished {
            return None;
        }
        let result = self.read_record();
        self.is_finished = !matches!(result, Ok(Some(_)));
        result.transpose()
    }
}
