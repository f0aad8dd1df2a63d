//! The sender's copy of a file, and its endless sequence of new symbols.
//!
//! Consecutive packets belong to consecutive blocks, so a fade or a cut takes an equal share of
//! each. Only one block fits in memory, so the symbols are encoded in *batches*, one block at a
//! time, into a ring of two batches. The ring has a file of its own, so that neither exceeds the
//! 4 GiB of FAT32.

use std::fs::File;
use std::io::{Read, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Result;
use lectern_wire::file::{
    FileBody, FileDescriptor, FileId, FileSymbol, MAX_BLOCK_SYMBOL_COUNT, SYMBOL_ID_COUNT,
};
use ring::digest::{Context, SHA256};

use crate::code::encode_symbols;
use crate::disk::check_free_space;

/// The most source symbols of a block. See `journal/file-transfer.md`.
const BLOCK_SYMBOL_COUNT: u64 = 8192;
/// A batch has the file's size divided by this.
const BATCH_DIVISOR: u64 = 8;
const MIN_BATCH_SYMBOL_COUNT: u64 = 64;
/// The most symbols between two descriptors.
const DESCRIPTOR_INTERVAL: u64 = 64;
/// Unsynchronized data is limited to this, so that it cannot stall another file's `fsync`.
const SYNC_INTERVAL_BYTES: u64 = 32 << 20;
const HASH_STEP_BYTES: u64 = 1 << 20;

/// A file that is being copied.
pub struct SpoolWriter {
    file: File,
    ring: File,
    name: String,
    size_bytes: u64,
    hasher: Context,
}

impl SpoolWriter {
    /// Starts a copy in `directory` that has no name, so that nothing remains after a crash. `name`
    /// must pass [`lectern_wire::file::check_file_name`].
    pub fn create(directory: &Path, name: &str) -> Result<Self> {
        Self::from_content(tempfile::tempfile_in(directory)?, directory, name)
    }

    /// Like [`Self::create`], with the copy in the file `content`. If that is not empty, call
    /// [`Self::hash_existing_content`] until it returns `false`.
    pub fn from_content(content: File, directory: &Path, name: &str) -> Result<Self> {
        Ok(Self {
            file: content,
            ring: tempfile::tempfile_in(directory)?,
            name: name.into(),
            size_bytes: 0,
            hasher: Context::new(&SHA256),
        })
    }

    /// Reads the next part of what the copy already has, and returns whether there was one.
    pub fn hash_existing_content(&mut self) -> Result<bool> {
        let mut data = Vec::new();
        (&self.file).take(HASH_STEP_BYTES).read_to_end(&mut data)?;
        self.hasher.update(&data);
        self.size_bytes += data.len() as u64;
        Ok(!data.is_empty())
    }

    /// Makes the copy survive a power loss.
    pub fn sync_content(&self) -> Result<()> {
        Ok(self.file.sync_all()?)
    }

    /// Returns the number of bytes written.
    pub fn get_size(&self) -> u64 {
        self.size_bytes
    }

    /// Fails unless the disk has room for `byte_count` more bytes, and for the file's symbols.
    pub fn check_space(&self, byte_count: u64) -> Result<()> {
        let ring_bytes = 2 * (self.size_bytes + byte_count) / BATCH_DIVISOR;
        check_free_space(&self.file, byte_count + ring_bytes)
    }

    /// Appends `data`. The total must not exceed [`lectern_wire::file::MAX_FILE_BYTES`].
    pub fn write_data(&mut self, data: &[u8]) -> Result<()> {
        let size_bytes = self.size_bytes + data.len() as u64;
        self.check_space(data.len() as u64)?;
        self.file.write_all(data)?;
        if size_bytes / SYNC_INTERVAL_BYTES > self.size_bytes / SYNC_INTERVAL_BYTES {
            self.file.sync_data()?;
        }
        self.hasher.update(data);
        self.size_bytes = size_bytes;
        Ok(())
    }

    /// Encodes the first batch. `transfer_nonce` must be random: it selects the symbols, so that a
    /// receiver can add those of several transfers.
    pub fn finish(self, symbol_bytes: usize, transfer_nonce: u32) -> Result<Spool> {
        self.finish_at(symbol_bytes, transfer_nonce, transfer_nonce)
    }

    /// Like [`Self::finish`], with the symbols that the random `first_batch` selects. A resumed
    /// transfer keeps its nonce, and needs other symbols.
    pub fn finish_at(
        self,
        symbol_bytes: usize,
        transfer_nonce: u32,
        first_batch: u32,
    ) -> Result<Spool> {
        let descriptor = FileDescriptor {
            transfer_nonce,
            size_bytes: self.size_bytes,
            symbol_bytes: 0,
            block_symbol_count: 0,
            hash: self.hasher.finish().as_ref().try_into()?,
            name: self.name,
        };
        let mut spool = Spool {
            file: self.file,
            ring: self.ring,
            first_batch,
            descriptor,
            file_id: FileId(0),
            encoded_block_count: 0,
            read_symbol_count: 0,
        };
        spool.set_symbol_bytes(symbol_bytes)?;
        Ok(spool)
    }
}

/// A file that is ready to be sent.
pub struct Spool {
    file: File,
    ring: File,
    /// Where the batches start in the cycle of symbol IDs.
    first_batch: u32,
    descriptor: FileDescriptor,
    file_id: FileId,
    /// The number of blocks that have been encoded into the ring, over all batches.
    encoded_block_count: u64,
    read_symbol_count: u64,
}

impl Spool {
    /// Returns the file's name, size and layout.
    pub fn get_descriptor(&self) -> &FileDescriptor {
        &self.descriptor
    }

    /// Returns at least `count` packet bodies whose symbols have `symbol_bytes`. It also encodes one
    /// block ahead, so regular calls never wait for a whole batch.
    pub fn read_packets(&mut self, count: usize, symbol_bytes: usize) -> Result<Vec<Vec<u8>>> {
        self.set_symbol_bytes(symbol_bytes)?;
        let block_count = self.descriptor.get_block_count();
        let descriptor_interval =
            DESCRIPTOR_INTERVAL.min(self.descriptor.block_symbol_count.into());
        let mut bodies = Vec::new();
        while bodies.len() < count {
            if self.read_symbol_count.is_multiple_of(descriptor_interval) {
                bodies.push(FileBody::Descriptor(self.descriptor.clone()).to_bytes());
            }
            bodies.push(self.read_symbol_packet()?);
        }
        if self.encoded_block_count < (self.get_batch_index() + 2) * block_count {
            self.encode_next_block()?;
        }
        Ok(bodies)
    }

    /// Divides the content into equal blocks and starts again, if `symbol_bytes` is new.
    fn set_symbol_bytes(&mut self, symbol_bytes: usize) -> Result<()> {
        if usize::from(self.descriptor.symbol_bytes) == symbol_bytes {
            return Ok(());
        }
        let symbol_count = self
            .descriptor
            .size_bytes
            .div_ceil(symbol_bytes as u64)
            .max(1);
        let block_count = symbol_count.div_ceil(BLOCK_SYMBOL_COUNT);
        self.descriptor.symbol_bytes = symbol_bytes.try_into()?;
        self.descriptor.block_symbol_count = symbol_count.div_ceil(block_count).try_into()?;
        self.file_id = self.descriptor.get_id();
        (self.encoded_block_count, self.read_symbol_count) = (0, 0);
        self.encode_current_batch()
    }

    fn read_symbol_packet(&mut self) -> Result<Vec<u8>> {
        self.encode_current_batch()?;
        let (block_count, batch_index) =
            (self.descriptor.get_block_count(), self.get_batch_index());
        let block_index = self.read_symbol_count % block_count;
        let symbol_index = self.read_symbol_count / block_count % self.get_batch_symbol_count();
        let mut data = vec![0; self.descriptor.symbol_bytes.into()];
        let offset =
            self.get_ring_offset(batch_index, block_index) + symbol_index * data.len() as u64;
        self.ring.read_exact_at(&mut data, offset)?;
        self.read_symbol_count += 1;
        let symbol = FileSymbol {
            file_id: self.file_id,
            block_index: block_index as u16,
            symbol_id: self.get_first_symbol_id(batch_index) + symbol_index as u32,
            data: &data,
        };
        Ok(FileBody::Symbol(symbol).to_bytes())
    }

    fn encode_current_batch(&mut self) -> Result<()> {
        let required_count = (self.get_batch_index() + 1) * self.descriptor.get_block_count();
        while self.encoded_block_count < required_count {
            self.encode_next_block()?;
        }
        Ok(())
    }

    fn encode_next_block(&mut self) -> Result<()> {
        let descriptor = &self.descriptor;
        let batch_index = self.encoded_block_count / descriptor.get_block_count();
        let block_index = self.encoded_block_count % descriptor.get_block_count();
        let mut block = vec![0; descriptor.get_block_bytes() as usize];
        let offset = block_index * descriptor.get_block_bytes();
        let content_bytes = block.len().min((descriptor.size_bytes - offset) as usize);
        self.file
            .read_exact_at(&mut block[..content_bytes], offset)?;
        let first_symbol_id = self.get_first_symbol_id(batch_index);
        let count = self.get_batch_symbol_count() as u32;
        let symbols = encode_symbols(descriptor, &block, first_symbol_id, count);
        self.ring
            .write_all_at(&symbols, self.get_ring_offset(batch_index, block_index))?;
        self.encoded_block_count += 1;
        Ok(())
    }

    /// Returns the number of symbols that one batch has of each block.
    fn get_batch_symbol_count(&self) -> u64 {
        (u64::from(self.descriptor.block_symbol_count) / BATCH_DIVISOR).max(MIN_BATCH_SYMBOL_COUNT)
    }

    /// Returns the batch of the next symbol to read.
    fn get_batch_index(&self) -> u64 {
        self.read_symbol_count / self.descriptor.get_block_count() / self.get_batch_symbol_count()
    }

    /// The batches cycle through the IDs of the repair symbols, from a random one.
    fn get_first_symbol_id(&self, batch_index: u64) -> u32 {
        let first_repair_id = u32::from(MAX_BLOCK_SYMBOL_COUNT);
        let symbol_count = self.get_batch_symbol_count();
        let cycle_length = u64::from(SYMBOL_ID_COUNT - first_repair_id) / symbol_count;
        let cycle_index = (u64::from(self.first_batch) + batch_index) % cycle_length;
        first_repair_id + (cycle_index * symbol_count) as u32
    }

    fn get_ring_offset(&self, batch_index: u64, block_index: u64) -> u64 {
        let descriptor = &self.descriptor;
        let entry_index = batch_index % 2 * descriptor.get_block_count() + block_index;
        let entry_bytes = self.get_batch_symbol_count() * u64::from(descriptor.symbol_bytes);
        entry_index * entry_bytes
    }
}
