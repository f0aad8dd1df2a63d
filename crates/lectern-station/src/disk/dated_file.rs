//! A state file whose content has a checksum and a time of writing. `docs/stored-state.md` specifies it.

use std::sync::LazyLock;
use std::time::Duration;

use bytes::BufMut;
use lectern_wire::{ParseError, Reader};

use super::{StateFile, WriteId, WriteStatus};
use crate::clock::{read_boot_clock, read_wall_clock};

const MAGIC: [u8; 4] = *b"LCS1";

/// Identifies the running kernel, whose `CLOCK_BOOTTIME` no step of the wall clock affects.
pub(crate) static BOOT_ID: LazyLock<Option<u32>> = LazyLock::new(|| {
    let text = std::fs::read("/proc/sys/kernel/random/boot_id").ok()?;
    Some(crc32fast::hash(&text))
});

/// A file in the state directory that detects damage, and tells the age of its content.
///
/// Its methods never wait for the disk.
pub struct DatedFile(StateFile);

/// What [`DatedFile::restore_content`] found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestoreResult {
    /// There was no file at the start.
    Missing,
    /// The content was merged.
    Restored,
    /// The content is invalid. A copy of the file is stored before any write replaces it.
    Damaged,
}

/// What an earlier process wrote.
#[derive(Debug, PartialEq, Eq)]
pub struct DatedContent {
    /// The bytes that it passed to [`DatedFile::write_content`].
    pub bytes: Vec<u8>,
    /// The time since then. After a reboot it is only as right as the wall clock.
    pub age: Duration,
    /// The Unix time of the write in seconds, if `age` follows from that.
    pub wall_time_s: Option<u32>,
}

#[derive(Clone, Copy)]
struct Timestamp {
    boot_id: Option<u32>,
    boot_time_ms: u64,
    unix_time_ms: u64,
}

impl Timestamp {
    fn read_clocks() -> Self {
        Self {
            boot_id: *BOOT_ID,
            boot_time_ms: read_boot_clock() as u64 / 1000,
            unix_time_ms: read_wall_clock() as u64 / 1000,
        }
    }
}

impl DatedFile {
    pub(crate) fn new(file: StateFile) -> Self {
        LazyLock::force(&BOOT_ID);
        Self(file)
    }

    /// Passes content that another process wrote to `restore`, which merges it and returns whether it is valid.
    ///
    /// Write again after each result: no earlier write is stored.
    pub fn restore_content(
        &mut self,
        restore: impl FnOnce(DatedContent) -> bool,
    ) -> Option<RestoreResult> {
        let Some(file) = self.0.take_content()? else {
            return Some(RestoreResult::Missing);
        };
        if parse_file(&file, Timestamp::read_clocks()).is_ok_and(restore) {
            return Some(RestoreResult::Restored);
        }
        self.0.keep_damaged_content(file);
        Some(RestoreResult::Damaged)
    }

    /// Starts to replace the file atomically.
    pub fn write_content(&self, content: &[u8]) -> WriteId {
        self.0
            .write_content(encode_file(content, Timestamp::read_clocks()))
    }

    /// Returns the progress of the write `id`.
    pub fn get_write_status(&self, id: WriteId) -> WriteStatus {
        self.0.get_write_status(id)
    }
}

fn encode_file(content: &[u8], now: Timestamp) -> Vec<u8> {
    let mut file = Vec::from(MAGIC);
    file.put_u32(now.boot_id.unwrap_or(0));
    file.put_u64(now.boot_time_ms);
    file.put_u64(now.unix_time_ms);
    file.put_slice(content);
    file.put_u32(crc32fast::hash(&file));
    file
}

fn parse_file(file: &[u8], now: Timestamp) -> Result<DatedContent, ParseError> {
    let (body, checksum) = file.split_last_chunk().ok_or(ParseError::Truncated)?;
    let mut reader = Reader::new(body);
    if crc32fast::hash(body) != u32::from_be_bytes(*checksum) || reader.read_array()? != MAGIC {
        return Err(ParseError::Invalid("checksum"));
    }
    let (boot_id, boot_time_ms, unix_time_ms) =
        (reader.read_u32()?, reader.read_u64()?, reader.read_u64()?);
    let age_ms = match now.boot_id == Some(boot_id) {
        true => now.boot_time_ms.saturating_sub(boot_time_ms),
        false => now.unix_time_ms.saturating_sub(unix_time_ms),
    };
    Ok(DatedContent {
        bytes: reader.read_remaining().into(),
        age: Duration::from_millis(age_ms),
        wall_time_s: (now.boot_id != Some(boot_id)).then_some((unix_time_ms / 1000) as u32),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const WRITE_TIME: Timestamp = Timestamp {
        boot_id: Some(1),
        boot_time_ms: 1000,
        unix_time_ms: 50_000,
    };

    #[test]
    fn age_ignores_the_wall_clock_until_a_reboot() {
        let file = encode_file(b"poll", WRITE_TIME);
        for (boot_id, unix_time_ms, expected_age_s) in
            [(1, 900_000, 2), (2, 900_000, 850), (2, 0, 0)]
        {
            let now = Timestamp {
                boot_id: Some(boot_id),
                boot_time_ms: 3000,
                unix_time_ms,
            };
            let expected = DatedContent {
                bytes: b"poll".into(),
                age: Duration::from_secs(expected_age_s),
                wall_time_s: (boot_id != 1).then_some(50),
            };
            assert_eq!(parse_file(&file, now), Ok(expected));
        }
    }

    #[test]
    fn every_flipped_bit_and_truncation_is_detected() {
        let file = encode_file(b"poll", WRITE_TIME);
        for bit_index in 0..8 * file.len() {
            let mut damaged_file = file.clone();
            damaged_file[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(parse_file(&damaged_file, WRITE_TIME).is_err());
            assert!(parse_file(&file[..bit_index / 8], WRITE_TIME).is_err());
        }
    }
}
