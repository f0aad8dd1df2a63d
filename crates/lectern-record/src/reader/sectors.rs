//! Reads a disk's bad sectors as zeros, which the parsers then skip as damage.

use std::io::{self, Read, Seek, SeekFrom};

const SECTOR_BYTES: u64 = 4096;
/// The error number of a sector that the disk cannot read.
const EIO: i32 = 5;

pub(super) struct SectorReader<R>(pub R);

impl<R: Read + Seek> Read for SectorReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let is_bad_sector = |result: &io::Result<usize>| {
            (result.as_ref()).is_err_and(|error| error.raw_os_error() == Some(EIO))
        };
        let result = self.0.read(buffer);
        if !is_bad_sector(&result) {
            return result;
        }
        let offset = self.0.stream_position()?;
        let length = (buffer.len() as u64).min(SECTOR_BYTES - offset % SECTOR_BYTES);
        let result = self.0.read(&mut buffer[..length as usize]);
        if !is_bad_sector(&result) {
            return result;
        }
        let length = length.min(self.0.seek(SeekFrom::End(0))?.saturating_sub(offset));
        self.0.seek(SeekFrom::Start(offset + length))?;
        buffer[..length as usize].fill(0);
        Ok(length as usize)
    }
}

impl<R: Seek> Seek for SectorReader<R> {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.0.seek(position)
    }
}
