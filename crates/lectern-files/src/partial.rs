//! The symbols of an incomplete file on the disk, and their decoding.
//!
//! Every record has a checksum and is written once, so no order of writes is required: after a power
//! loss, each block has the records up to its first damaged one.

use std::fs::{File, Permissions};
use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use lectern_wire::Reader;
use lectern_wire::field::write_block;
use lectern_wire::file::{FileBody, FileDescriptor, FileSymbol, SYMBOL_ID_COUNT};
use ring::digest::{Context, SHA256};
use tempfile::NamedTempFile;

use crate::code::decode_block;
use crate::disk::{check_free_space, is_same_file, sync_directory};
use crate::symbol_file::SymbolFile;

/// Names the stored format. Its last byte is the version.
const SIGNATURE: &[u8; 16] = b"Lectern symbols\x01";
const HEADER_BYTES: u64 = 512;
/// A symbol ID and a CRC-32.
const RECORD_OVERHEAD_BYTES: usize = 8;
/// Each symbol beyond a block's source symbols makes a decoding failure about 100 times rarer.
const EXTRA_SYMBOL_COUNT: usize = 16;
/// The unit in which a file system allocates space.
const PAGE_BYTES: usize = 4096;
const READ_BUFFER_BYTES: usize = 1 << 18;
/// About 100 s of a slot of 5 Mbit/s.
const MAX_DEFERRED_SYMBOL_COUNT: usize = 48_000;

/// The result of [`PartialFile::decode_next_block`].
pub(crate) enum Decoding {
    /// The next block requires more symbols.
    Blocked,
    Advanced,
    /// The content matches its hash and is on the disk.
    Verified(NamedTempFile),
    /// The symbols do not give the content that the descriptor names.
    Corrupt,
}

/// The blocks that have been decoded. A restart decodes them again.
struct Output {
    file: NamedTempFile,
    hasher: Context,
    block_count: usize,
}

/// The reading of an earlier process's records, one block at a time.
struct Loading {
    block_count: usize,
    /// The block index, the ID and the data of each new symbol whose block has not been read.
    deferred_symbols: Vec<(u16, u32, Vec<u8>)>,
}

pub(crate) struct PartialFile {
    pub descriptor: FileDescriptor,
    file: SymbolFile,
    /// The sorted IDs of each block's stored symbols.
    symbol_ids: Vec<Vec<u32>>,
    loading: Option<Loading>,
    /// The same file on earlier disks, each with the index of its next block to copy.
    sources: Vec<(Self, usize)>,
    is_synced: bool,
    output: Option<Output>,
    /// The number of symbols with which the next block failed to decode.
    failed_symbol_count: usize,
}

impl PartialFile {
    /// Returns the file of `descriptor` in `directory`, unless there is none that can be resumed.
    pub fn find(directory: &Path, descriptor: &FileDescriptor) -> io::Result<Option<Self>> {
        match Self::load(&directory.join(descriptor.get_id().to_string())) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result,
        }
    }

    /// Replaces any file of `descriptor`, so call [`Self::find`] first.
    pub fn create(directory: &Path, descriptor: &FileDescriptor) -> Result<Self> {
        let mut header = SIGNATURE.to_vec();
        let body = FileBody::Descriptor(descriptor.clone()).to_bytes();
        write_block(&mut header, |block| block.extend(body));
        let mut file = NamedTempFile::new_in(directory)?;
        file.write_all(&header)?;
        file.as_file().sync_all()?;
        let path = directory.join(descriptor.get_id().to_string());
        let file = file.persist(&path)?;
        sync_directory(directory)?;
        Ok(Self::new(descriptor.clone(), path, file)?)
    }

    /// Returns `None` unless `path` is a file of this format version under its own ID.
    ///
    /// It reads only the first block. [`Self::decode_next_block`] reads the others.
    pub fn load(path: &Path) -> io::Result<Option<Self>> {
        let file = File::options().read(true).write(true).open(path)?;
        let mut header = Vec::new();
        (&file).take(HEADER_BYTES).read_to_end(&mut header)?;
        let descriptor = parse_header(&header);
        let Some(descriptor) =
            descriptor.filter(|found| path.ends_with(found.get_id().to_string()))
        else {
            return Ok(None);
        };
        let mut partial = Self::new(descriptor, path.into(), file)?;
        partial.loading = Some(Loading {
            block_count: 0,
            deferred_symbols: Vec::new(),
        });
        partial.load_next_block()?;
        Ok(Some(partial))
    }

    /// Returns whether a block was left to read.
    fn load_next_block(&mut self) -> io::Result<bool> {
        let Some(block_index) = self.loading.as_ref().map(|loading| loading.block_count) else {
            return Ok(false);
        };
        let mut ids = Vec::new();
        self.read_records(block_index, |symbol_id, _| ids.push(symbol_id))?;
        ids.sort_unstable();
        self.symbol_ids[block_index] = ids;
        let loading = self.loading.as_mut().expect("a block was left");
        loading.block_count += 1;
        let is_loaded = |symbol: &mut (u16, _, _)| usize::from(symbol.0) == block_index;
        let symbols = Vec::from_iter(loading.deferred_symbols.extract_if(.., is_loaded));
        if loading.block_count == self.symbol_ids.len() {
            self.loading = None;
        }
        let file_id = self.descriptor.get_id();
        for (block_index, symbol_id, data) in symbols {
            self.add_symbol(&FileSymbol {
                file_id,
                block_index,
                symbol_id,
                data: &data,
            })?;
        }
        Ok(true)
    }

    fn new(descriptor: FileDescriptor, path: PathBuf, file: File) -> io::Result<Self> {
        let block_count = descriptor.get_block_count();
        let region_bytes = (get_block_capacity(&descriptor) * get_record_bytes(&descriptor)) as u64;
        Ok(Self {
            symbol_ids: vec![Vec::new(); block_count as usize],
            descriptor,
            file: SymbolFile::open(path, file, HEADER_BYTES, region_bytes, block_count)?,
            loading: None,
            sources: Vec::new(),
            is_synced: true,
            output: None,
            failed_symbol_count: 0,
        })
    }

    /// Returns the share of the file's size for which it has symbols. Blocks are sent in turn, so
    /// those that have been read stand in for the others.
    pub fn get_received_bytes(&self) -> u64 {
        let block_count =
            (self.loading.as_ref()).map_or(self.symbol_ids.len(), |it| it.block_count);
        let required_count = usize::from(self.descriptor.block_symbol_count);
        let blocks = self.symbol_ids.iter();
        let count: usize = blocks.map(|ids| ids.len().min(required_count)).sum();
        self.descriptor.size_bytes * count as u64 / (required_count * block_count) as u64
    }

    /// Returns the disk space that it still needs. The symbols are kept until all content is written.
    pub fn get_outstanding_bytes(&self) -> u64 {
        let block_count = self.output.as_ref().map_or(0, |output| output.block_count);
        let decoded_bytes = block_count as u64 * self.descriptor.get_block_bytes();
        // All that the symbols take is deducted, so that they never make their own file too large.
        let record_count: usize = self.symbol_ids.iter().map(Vec::len).sum();
        let padding_bytes = 2 * (self.symbol_ids.len() + 1) * PAGE_BYTES;
        let symbol_bytes =
            (record_count * get_record_bytes(&self.descriptor) + padding_bytes) as u64;
        let used_bytes = symbol_bytes.max(self.file.read_allocated_bytes());
        (2 * self.descriptor.size_bytes).saturating_sub(used_bytes + decoded_bytes)
    }

    /// Fails unless the rest of the file fits its disk.
    pub fn check_space(&self) -> Result<()> {
        check_free_space(&self.file.head, self.get_outstanding_bytes())
    }

    /// Returns the wall-clock time since its last symbol was written, or zero if that is unknown.
    pub fn read_age(&self) -> Duration {
        let write_time = self.file.head.metadata().and_then(|stats| stats.modified());
        (write_time.ok().and_then(|time| time.elapsed().ok())).unwrap_or_default()
    }

    /// Returns whether its path still names it, which a change of the mounted disk ends.
    pub fn is_current(&self) -> bool {
        is_same_file(&self.file.path, &self.file.head)
    }

    /// Returns whether its file exists on another disk than `directory`, as after a mount but not a deletion or a renaming.
    pub fn is_on_other_disk(&self, directory: &Path) -> bool {
        let both_stats = self
            .file
            .head
            .metadata()
            .ok()
            .zip(directory.metadata().ok());
        both_stats.is_some_and(|(stats, other)| stats.nlink() > 0 && stats.dev() != other.dev())
    }

    /// Returns whether `path` has its symbols or its output.
    pub fn has_path(&self, path: &Path) -> bool {
        path == self.file.path
            || (self.output.as_ref()).is_some_and(|output| output.file.path() == path)
    }

    /// Has [`Self::decode_next_block`] add the symbols of `other`, which is the same file on another disk.
    pub fn add_source(&mut self, mut other: Self) {
        other.output = None;
        self.sources.append(&mut other.sources);
        self.sources.push((other, 0));
    }

    /// Returns whether a block of a source was left to copy.
    fn copy_next_block(&mut self) -> io::Result<bool> {
        let Some((source, block_index)) = self.sources.pop() else {
            return Ok(false);
        };
        let (file_id, mut result) = (self.descriptor.get_id(), Ok(()));
        let read_result = source.read_records(block_index, |symbol_id, data| {
            if result.is_ok() {
                result = self.add_symbol(&FileSymbol {
                    file_id,
                    block_index: block_index as u16,
                    symbol_id,
                    data,
                });
            }
        });
        let next_index = block_index + usize::from(result.is_ok());
        // The earlier disk may be gone.
        if read_result.is_ok() && next_index < source.symbol_ids.len() {
            self.sources.push((source, next_index));
        }
        result.map(|()| true)
    }

    /// Stores `symbol`, unless it is known, surplus, or does not fit the descriptor.
    pub fn add_symbol(&mut self, symbol: &FileSymbol<'_>) -> io::Result<()> {
        let block_index = usize::from(symbol.block_index);
        let Some(ids) = self.symbol_ids.get(block_index).filter(|ids| {
            ids.len() < get_block_capacity(&self.descriptor)
                && symbol.data.len() == usize::from(self.descriptor.symbol_bytes)
        }) else {
            return Ok(());
        };
        if let Some(loading) = &mut self.loading
            && block_index >= loading.block_count
        {
            if loading.deferred_symbols.len() < MAX_DEFERRED_SYMBOL_COUNT {
                let record = (symbol.block_index, symbol.symbol_id, symbol.data.into());
                loading.deferred_symbols.push(record);
            }
            return Ok(());
        }
        let Err(insertion_index) = ids.binary_search(&symbol.symbol_id) else {
            return Ok(());
        };
        let mut record = [&symbol.symbol_id.to_be_bytes(), symbol.data].concat();
        record.extend(crc32fast::hash(&record).to_be_bytes());
        let (file, offset) = self.file.locate_region(block_index);
        file.write_all_at(&record, offset + (ids.len() * record.len()) as u64)?;
        self.symbol_ids[block_index].insert(insertion_index, symbol.symbol_id);
        self.is_synced = false;
        Ok(())
    }

    /// Makes the stored symbols survive a power loss.
    pub fn sync_symbols(&mut self) -> io::Result<()> {
        match std::mem::replace(&mut self.is_synced, true) {
            true => Ok(()),
            false => self.file.sync_data(),
        }
    }

    /// Reads, copies or decodes at most one block, so that the caller can go on storing symbols.
    pub fn decode_next_block(&mut self) -> Result<Decoding> {
        if self.load_next_block()? || self.copy_next_block()? {
            return Ok(Decoding::Advanced);
        }
        let block_index = self.output.as_ref().map_or(0, |output| output.block_count);
        let symbol_count = self.symbol_ids[block_index].len();
        if symbol_count < self.descriptor.block_symbol_count.into()
            || symbol_count <= self.failed_symbol_count
        {
            return Ok(Decoding::Blocked);
        }
        self.check_space()?;
        let mut symbols = Vec::new();
        self.read_records(block_index, |id, data| symbols.push((id, data.to_vec())))?;
        if symbols.len() < symbol_count {
            // The disk damaged a record. New symbols replace it and those after it.
            self.symbol_ids[block_index] = symbols.iter().map(|(id, _)| *id).collect();
            self.symbol_ids[block_index].sort_unstable();
            return Ok(Decoding::Blocked);
        }
        let Some(block) = decode_block(&self.descriptor, symbols) else {
            self.failed_symbol_count = symbol_count;
            return Ok(match symbol_count < get_block_capacity(&self.descriptor) {
                true => Decoding::Blocked,
                false => Decoding::Corrupt,
            });
        };
        self.failed_symbol_count = 0;
        self.append_block(&block)
    }

    /// A failure discards the output, whose length is then unknown.
    fn append_block(&mut self, block: &[u8]) -> Result<Decoding> {
        let mut output = match self.output.take() {
            Some(output) => output,
            None => Output {
                file: tempfile::Builder::new()
                    .permissions(Permissions::from_mode(0o644))
                    .tempfile_in(self.file.path.with_file_name(""))?,
                hasher: Context::new(&SHA256),
                block_count: 0,
            },
        };
        let remaining_bytes =
            self.descriptor.size_bytes as usize - output.block_count * block.len();
        let content = &block[..block.len().min(remaining_bytes)];
        output.file.as_file().write_all(content)?;
        // Each block is synchronized by itself, so that no backlog stalls a recording.
        output.file.as_file().sync_all()?;
        output.hasher.update(content);
        output.block_count += 1;
        if output.block_count < self.symbol_ids.len() {
            self.output = Some(output);
            Ok(Decoding::Advanced)
        } else if output.hasher.finish().as_ref() == self.descriptor.hash {
            Ok(Decoding::Verified(output.file))
        } else {
            Ok(Decoding::Corrupt)
        }
    }

    pub fn remove_symbols(self) {
        let path = self.file.path.clone();
        if let Err(error) = self.file.remove_files() {
            tracing::warn!(%error, "cannot remove {path:?}");
        }
    }

    /// Passes the ID and the data of each of the block's records, up to the first invalid one.
    fn read_records(
        &self,
        block_index: usize,
        mut handle_record: impl FnMut(u32, &[u8]),
    ) -> io::Result<()> {
        let (file, offset) = self.file.locate_region(block_index);
        let mut reader = BufReader::with_capacity(READ_BUFFER_BYTES, file);
        reader.seek(SeekFrom::Start(offset))?;
        let mut record = vec![0; get_record_bytes(&self.descriptor)];
        for _ in 0..get_block_capacity(&self.descriptor) {
            match reader.read_exact(&mut record) {
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => break,
                result => result?,
            }
            let Some((symbol_id, data)) = parse_record(&record) else {
                break;
            };
            handle_record(symbol_id, data);
        }
        Ok(())
    }
}

fn get_block_capacity(descriptor: &FileDescriptor) -> usize {
    usize::from(descriptor.block_symbol_count) + EXTRA_SYMBOL_COUNT
}

fn get_record_bytes(descriptor: &FileDescriptor) -> usize {
    usize::from(descriptor.symbol_bytes) + RECORD_OVERHEAD_BYTES
}

fn parse_header(header: &[u8]) -> Option<FileDescriptor> {
    let mut block = Reader::new(header.strip_prefix(SIGNATURE)?)
        .read_block()
        .ok()?;
    match FileBody::parse(block.read_remaining()) {
        Ok(FileBody::Descriptor(descriptor)) => Some(descriptor),
        _ => None,
    }
}

fn parse_record(record: &[u8]) -> Option<(u32, &[u8])> {
    let (content, checksum) = record.split_last_chunk()?;
    let (symbol_id, data) = content.split_first_chunk()?;
    let symbol_id = u32::from_be_bytes(*symbol_id);
    (crc32fast::hash(content) == u32::from_be_bytes(*checksum) && symbol_id < SYMBOL_ID_COUNT)
        .then_some((symbol_id, data))
}
