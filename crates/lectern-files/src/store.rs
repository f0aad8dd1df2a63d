//! Decides which files are received, and takes each from its first packet to its name on the disk.

use std::collections::{BTreeMap, VecDeque};
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use lectern_types::LocalTime;
use lectern_wire::file::{FileBody, FileDescriptor, FileId, FileSymbol};
use serde::{Deserialize, Serialize};

use crate::directory::{CopySearch, FilesDirectory, ReceivedFile};
use crate::disk::{check_free_space, format_size};
use crate::partial::{Decoding, PartialFile};
use crate::symbol_file::is_tail_path;

/// The default limit on the total size of the received and the incomplete files.
pub const DEFAULT_QUOTA_BYTES: u64 = 20 << 30;

/// The period of synchronizing symbols, scanning the directory and retrying after an error.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(5);
/// The silence after which a file counts as interrupted.
const INTERRUPTION_TIMEOUT: Duration = Duration::from_secs(5);
/// The silence after which an incomplete file is removed if a new one needs its space.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(3600);
/// The silence after which a file without stored symbols, and its error, are forgotten.
const ENTRY_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
const MAX_ENTRY_COUNT: usize = 256;
const MAX_PARTIAL_COUNT: usize = 64;
/// The symbols that are kept until their descriptor arrives. They span four descriptors.
const MAX_EARLY_SYMBOL_COUNT: usize = 256;
/// The transfers of one stored file that are remembered, because several may be on air at once.
const MAX_NONCE_COUNT: usize = 64;
const MISSED_ERROR: &str =
    "it could not be stored while it was on air; ask its sender to send it again";

/// The phase of an [`IncomingFile`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IncomingState {
    /// Its packets are arriving.
    Receiving,
    /// It is not on air. Its symbols are kept.
    Interrupted,
    /// It is being decoded and hashed.
    Verifying,
    /// It cannot be stored.
    Refused,
}

/// A file that has been on air and is not stored yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncomingFile {
    /// The file ID in hexadecimal.
    pub id: String,
    /// The name that the sender gave it.
    pub name: String,
    /// The size.
    pub size_bytes: u64,
    /// The share of the size that has arrived.
    pub received_bytes: u64,
    /// The phase.
    pub state: IncomingState,
    /// Why it is refused.
    pub error: Option<String>,
}

/// What a [`FileStore`] holds.
#[derive(Clone, Debug, Default)]
pub struct StoreView {
    /// The whole sizes of the received and the incomplete files.
    pub used_bytes: u64,
    /// The files that are not stored yet.
    pub incoming: Vec<IncomingFile>,
    /// The received files, newest first.
    pub received: Arc<[ReceivedFile]>,
    /// The current error of the directory, or else of the refused file that was on air last.
    pub problem: Option<String>,
}

/// A file whose descriptor has arrived.
struct Entry {
    descriptor: FileDescriptor,
    packet_time: LocalTime,
    partial: Option<PartialFile>,
    /// The transfers during which the file was found stored. Another one looks at the disk again.
    stored_nonces: VecDeque<u32>,
    /// The error that stops the file, and when to try again.
    failure: Option<(String, LocalTime)>,
    /// Whether the cause of `failure` ended only after the file had left the air.
    is_missed: bool,
    /// Whether a file that may be a copy is being hashed. Symbols are stored meanwhile, but not decoded.
    is_copy_pending: bool,
}

impl Entry {
    fn new(now: LocalTime, descriptor: FileDescriptor) -> Self {
        Self {
            descriptor,
            packet_time: now,
            partial: None,
            stored_nonces: VecDeque::new(),
            failure: None,
            is_missed: false,
            is_copy_pending: false,
        }
    }

    fn is_suspended(&self, now: LocalTime) -> bool {
        matches!(self.failure, Some((_, retry_time)) if now < retry_time)
    }

    /// Unlike the file ID, this does not depend on the symbol size.
    fn get_content_id(&self) -> (&[u8], &str) {
        (&self.descriptor.hash, &self.descriptor.name)
    }

    fn is_on_air(&self, now: LocalTime) -> bool {
        now - self.packet_time < INTERRUPTION_TIMEOUT
    }

    fn is_evictable(&self, now: LocalTime) -> bool {
        self.partial.is_some() && now - self.packet_time >= EVICTION_TIMEOUT
    }

    fn record_result(&mut self, now: LocalTime, result: Result<()>) {
        if let Err(error) = result {
            self.failure = Some((format!("{error:#}"), now + MAINTENANCE_INTERVAL));
            self.is_missed = false;
        }
    }

    fn discard_symbols(&mut self) {
        if let Some(partial) = self.partial.take() {
            partial.remove_symbols();
        }
    }

    fn mark_stored(&mut self) {
        self.discard_symbols();
        self.failure = None;
        self.stored_nonces
            .push_front(self.descriptor.transfer_nonce);
        self.stored_nonces.truncate(MAX_NONCE_COUNT);
    }

    /// Marks the file as stored if `directory` has a copy of it.
    fn adopt_copy(&mut self, directory: &mut FilesDirectory) -> Result<CopySearch> {
        self.is_copy_pending = false;
        let search = directory.adopt_copy(&self.descriptor)?;
        self.is_copy_pending = search == CopySearch::Pending;
        if search == CopySearch::Adopted {
            self.mark_stored();
        }
        Ok(search)
    }

    /// Returns whether a block was decoded.
    fn decode_next_block(&mut self, directory: &mut FilesDirectory) -> Result<bool> {
        let Some(partial) = &mut self.partial else {
            return Ok(false);
        };
        match partial.decode_next_block()? {
            Decoding::Blocked => return Ok(false),
            Decoding::Advanced => {}
            Decoding::Verified(file) => {
                // A crash may have come between naming the file and removing its symbols.
                if self.adopt_copy(directory)? == CopySearch::Missing {
                    let name = directory.add_file(file, &self.descriptor)?;
                    tracing::info!("received the file {name:?}");
                    self.mark_stored();
                }
            }
            Decoding::Corrupt => {
                self.discard_symbols();
                bail!("its content does not match its hash, so it was discarded");
            }
        }
        Ok(true)
    }

    fn describe_incoming(&self, now: LocalTime, id: FileId) -> Option<IncomingFile> {
        let received_bytes = self.partial.as_ref().map(PartialFile::get_received_bytes);
        let state = match self.failure {
            Some(_) => IncomingState::Refused,
            None if received_bytes? == self.descriptor.size_bytes => IncomingState::Verifying,
            None if self.is_on_air(now) => IncomingState::Receiving,
            None => IncomingState::Interrupted,
        };
        Some(IncomingFile {
            id: id.to_string(),
            name: self.descriptor.name.clone(),
            size_bytes: self.descriptor.size_bytes,
            received_bytes: received_bytes.unwrap_or(0),
            state,
            error: self.failure.as_ref().map(|(message, _)| message.clone()),
        })
    }
}

/// The receiving side of file transfers.
pub struct FileStore {
    directory: FilesDirectory,
    quota_bytes: u64,
    entries: BTreeMap<FileId, Entry>,
    /// The bodies of the newest symbols of unknown files.
    early_symbols: VecDeque<Vec<u8>>,
    maintenance_time: Option<LocalTime>,
    /// The generation of the directory whose incomplete files have all been loaded.
    loaded_generation: Option<u64>,
    directory_error: Option<String>,
}

impl FileStore {
    /// Creates and locks `directory`. The first [`Self::run_step`] reads its incomplete files.
    pub fn open(directory: &Path, quota_bytes: u64) -> Result<Self> {
        Ok(Self {
            directory: FilesDirectory::open(directory)?,
            quota_bytes,
            entries: BTreeMap::new(),
            early_symbols: VecDeque::new(),
            maintenance_time: None,
            loaded_generation: None,
            directory_error: None,
        })
    }

    /// Stores the `bodies` of file packets, and decodes at most one block of each file. Call it at
    /// least once a second, and again without delay if it returns `true`.
    pub fn run_step(&mut self, now: LocalTime, bodies: impl IntoIterator<Item = Vec<u8>>) -> bool {
        let (generation, old_files) = (self.directory.generation, self.directory.files.clone());
        // The maintenance reports an error.
        _ = self.directory.follow_path();
        if self.directory.generation != generation
            || self.maintenance_time.is_none_or(|time| time <= now)
        {
            let result = self.run_maintenance(now);
            self.directory_error = result.err().map(|error| format!("{error:#}"));
        }
        // A file that was stored under the mount point is not on the mounted disk.
        let hidden_hashes = std::mem::take(&mut self.directory.hidden_hashes);
        for entry in self.entries.values_mut() {
            if hidden_hashes.contains(&entry.descriptor.hash) {
                entry.stored_nonces.clear();
            }
        }
        // Anything else on the disk may have taken the space since a file was admitted.
        for entry in self.entries.values_mut() {
            if let Some(partial) = &entry.partial
                && entry.is_on_air(now)
                && !entry.is_suspended(now)
            {
                entry.record_result(now, partial.check_space());
            }
        }
        for body in bodies {
            self.handle_packet(now, body);
        }
        if self.directory.hashes.run_step() {
            // The maintenance reports an error.
            _ = self.directory.scan_files();
        }
        let mut has_advanced = false;
        for entry in self.entries.values_mut() {
            if entry.is_copy_pending {
                let result = entry.adopt_copy(&mut self.directory);
                entry.record_result(now, result.map(drop));
            }
            if !entry.is_suspended(now) && !entry.is_copy_pending {
                let result = entry.decode_next_block(&mut self.directory);
                entry.record_result(now, result.map(|is_decoded| has_advanced |= is_decoded));
            }
        }
        if !Arc::ptr_eq(&old_files, &self.directory.files) {
            self.discard_superseded_symbols();
        }
        has_advanced || self.directory.hashes.has_jobs()
    }

    /// Makes the stored symbols survive a power loss. [`Self::run_step`] does so only every 5 s.
    pub fn sync_symbols(&mut self, now: LocalTime) {
        for entry in self.entries.values_mut() {
            let result = entry.partial.as_mut().map(PartialFile::sync_symbols);
            entry.record_result(now, result.unwrap_or(Ok(())).map_err(Into::into));
        }
    }

    /// Ends each incomplete file that has been stored from symbols of another size, or copied to the directory.
    fn discard_superseded_symbols(&mut self) {
        for entry in self.entries.values_mut() {
            if entry.partial.is_some() && self.directory.has_content(&entry.descriptor) {
                // After an error the file is still completed from its own symbols.
                _ = entry.adopt_copy(&mut self.directory);
            }
        }
    }

    /// Returns the files and the current problem.
    pub fn get_view(&self, now: LocalTime) -> StoreView {
        let path = &self.directory.path;
        let faulty_entries =
            (self.entries.values()).filter(|entry| !entry.is_missed && !entry.is_copy_pending);
        let failures = faulty_entries.filter_map(|entry| {
            let (name, (message, _)) = (&entry.descriptor.name, entry.failure.as_ref()?);
            let problem = format!("cannot store the file {name:?} in {path:?}: {message}");
            Some((entry.packet_time, problem))
        });
        let directory_problem = (self.directory_error.as_ref())
            .map(|message| format!("cannot use the files directory {path:?}: {message}"));
        let entries = self.entries.iter();
        StoreView {
            used_bytes: self.count_used_bytes(self.entries.values()),
            incoming: Vec::from_iter(
                entries.filter_map(|(&id, entry)| entry.describe_incoming(now, id)),
            ),
            received: self.directory.files.clone(),
            problem: (directory_problem.or(failures.max().map(|(_, problem)| problem)))
                .or_else(|| self.directory.hashes.describe_failure()),
        }
    }

    fn handle_packet(&mut self, now: LocalTime, body: Vec<u8>) {
        match FileBody::parse(&body) {
            Ok(FileBody::Descriptor(descriptor)) => self.handle_descriptor(now, descriptor),
            Ok(FileBody::Symbol(symbol)) if !self.store_symbol(now, &symbol) => {
                self.early_symbols.push_front(body);
                self.early_symbols.truncate(MAX_EARLY_SYMBOL_COUNT);
            }
            _ => {}
        }
    }

    /// Returns whether the symbol's file is known.
    fn store_symbol(&mut self, now: LocalTime, symbol: &FileSymbol<'_>) -> bool {
        let Some(mut entry) = self.entries.remove(&symbol.file_id) else {
            return false;
        };
        self.resume_file(now, &mut entry);
        if !entry.is_suspended(now)
            && let Some(partial) = &mut entry.partial
        {
            let result = partial.add_symbol(symbol);
            entry.record_result(now, result.map_err(Into::into));
        }
        self.entries.insert(symbol.file_id, entry);
        true
    }

    /// Records a packet of `entry`, and admits it again after an interruption or a failure.
    fn resume_file(&mut self, now: LocalTime, entry: &mut Entry) {
        let is_interrupted = !entry.is_on_air(now) || entry.failure.is_some();
        entry.packet_time = now;
        if is_interrupted && entry.partial.is_some() && !entry.is_suspended(now) {
            entry.partial.take_if(|partial| !partial.is_current());
            let result = self.open_partial_file(now, entry);
            entry.record_result(now, result);
        }
    }

    fn handle_descriptor(&mut self, now: LocalTime, descriptor: FileDescriptor) {
        let id = descriptor.get_id();
        let known_entry = self.entries.remove(&id);
        let is_new = known_entry.is_none();
        let mut entry = known_entry.unwrap_or_else(|| Entry::new(now, descriptor.clone()));
        entry.descriptor.transfer_nonce = descriptor.transfer_nonce;
        self.resume_file(now, &mut entry);
        if entry.partial.is_none()
            && !entry.is_suspended(now)
            && !entry.stored_nonces.contains(&descriptor.transfer_nonce)
        {
            let result = self.admit_file(now, &mut entry);
            entry.record_result(now, result);
        }
        if self.entries.len() >= MAX_ENTRY_COUNT {
            self.remove_oldest_entry(|other| other.partial.is_none());
        }
        self.entries.insert(id, entry);
        if is_new {
            for body in std::mem::take(&mut self.early_symbols).into_iter().rev() {
                self.handle_packet(now, body);
            }
        }
    }

    /// Starts to store the symbols of `entry`, unless the directory already has its file.
    fn admit_file(&mut self, now: LocalTime, entry: &mut Entry) -> Result<()> {
        self.directory.scan_files()?;
        if self.directory.has_transfer(&entry.descriptor)? {
            entry.mark_stored();
        } else if entry.adopt_copy(&mut self.directory)? != CopySearch::Adopted {
            self.open_partial_file(now, entry)?;
        }
        Ok(())
    }

    /// Makes room for the rest of `entry`, and opens or creates the file of its symbols.
    fn open_partial_file(&mut self, now: LocalTime, entry: &mut Entry) -> Result<()> {
        let directory = self.directory.create_partial_directory()?;
        if entry.partial.is_none() {
            entry.partial = PartialFile::find(&directory, &entry.descriptor)?;
        }
        // The limit on their number is no lack of space, so any file that is off air gives way to it.
        let is_interrupted = |other: &Entry| other.partial.is_some() && !other.is_on_air(now);
        let partials = self.entries.values().flat_map(|other| &other.partial);
        if entry.partial.is_none()
            && partials.count() >= MAX_PARTIAL_COUNT
            && self.check_capacity(now, entry, is_interrupted).is_ok()
        {
            self.remove_oldest_entry(is_interrupted);
        }
        while let Err(error) = self.check_capacity(now, entry, |_| false) {
            let is_evictable = |other: &Entry| other.is_evictable(now);
            if self.check_capacity(now, entry, is_evictable).is_err()
                || !self.remove_oldest_entry(is_evictable)
            {
                return Err(error);
            }
        }
        if entry.partial.is_none() {
            entry.partial = Some(PartialFile::create(&directory, &entry.descriptor)?);
        }
        entry.failure = None;
        Ok(())
    }

    /// Fails unless `entry`, which is not in `self.entries`, fits once the `is_evicted` ones are removed.
    fn check_capacity(
        &self,
        now: LocalTime,
        entry: &Entry,
        is_evicted: impl Fn(&Entry) -> bool,
    ) -> Result<()> {
        let entries = self
            .entries
            .values()
            .filter(|other| other.partial.is_some());
        let (evicted, mut others): (Vec<_>, Vec<_>) = entries.partition(|other| is_evicted(other));
        ensure!(
            entry.partial.is_some() || others.len() < MAX_PARTIAL_COUNT,
            "{MAX_PARTIAL_COUNT} other files are incomplete"
        );
        others.retain(|other| other.get_content_id() != entry.get_content_id());
        let size_bytes = entry.descriptor.size_bytes;
        let used_bytes = self.count_used_bytes(others.iter().copied());
        ensure!(
            used_bytes + size_bytes <= self.quota_bytes,
            "it has {}, and {} of the quota of {} are used; remove files or raise --files-quota-mib",
            format_size(size_bytes),
            format_size(used_bytes),
            format_size(self.quota_bytes)
        );
        others.retain(|other| other.is_on_air(now) && other.failure.is_none());
        let sum_bytes = |entries: Vec<&Entry>, get_bytes: fn(&PartialFile) -> u64| -> u64 {
            entries
                .iter()
                .flat_map(|other| &other.partial)
                .map(get_bytes)
                .sum()
        };
        let own_bytes =
            (entry.partial.as_ref()).map_or(2 * size_bytes, PartialFile::get_outstanding_bytes);
        let required_bytes = own_bytes + sum_bytes(others, PartialFile::get_outstanding_bytes);
        let freed_bytes = sum_bytes(evicted, PartialFile::get_received_bytes);
        check_free_space(
            &self.directory.handle,
            required_bytes.saturating_sub(freed_bytes),
        )
    }

    /// Removes the candidate that has been silent longest, and returns whether there was one.
    fn remove_oldest_entry(&mut self, is_candidate: impl Fn(&Entry) -> bool) -> bool {
        let candidates = self.entries.iter().filter(|(_, entry)| is_candidate(entry));
        let oldest = candidates.min_by_key(|(_, entry)| entry.packet_time);
        let entry = oldest
            .map(|(&id, _)| id)
            .and_then(|id| self.entries.remove(&id));
        entry.map(|mut entry| entry.discard_symbols()).is_some()
    }

    /// Returns the whole sizes of the received files, and of the incomplete ones among `entries`.
    fn count_used_bytes<'a>(&self, entries: impl Iterator<Item = &'a Entry>) -> u64 {
        let partial_sizes: BTreeMap<_, _> = (entries.filter(|entry| entry.partial.is_some()))
            .map(|entry| (entry.get_content_id(), entry.descriptor.size_bytes))
            .collect();
        let received_sizes = self.directory.files.iter().map(|file| file.size_bytes);
        self.directory.unverified_bytes
            + partial_sizes
                .into_values()
                .chain(received_sizes)
                .sum::<u64>()
    }

    fn run_maintenance(&mut self, now: LocalTime) -> Result<()> {
        self.maintenance_time = Some(now + MAINTENANCE_INTERVAL);
        let partial_directory = self.directory.create_partial_directory()?;
        self.directory.hashes.refresh_results();
        self.directory.scan_files()?;
        if self.loaded_generation != Some(self.directory.generation) {
            self.load_partial_files(now, &partial_directory)?;
        }
        // A recording that has taken the reserve of the disk needs the space more.
        if check_free_space(&self.directory.handle, 1).is_err() {
            self.remove_oldest_entry(|entry| entry.is_evictable(now));
        }
        self.entries
            .retain(|_, entry| entry.partial.is_some() || now - entry.packet_time < ENTRY_TIMEOUT);
        self.sync_symbols(now);
        self.resolve_failures(now, &partial_directory);
        Ok(())
    }

    /// Ends the problem of each refused file that has left the air and that could be stored now.
    fn resolve_failures(&mut self, now: LocalTime, partial_directory: &Path) {
        for id in Vec::from_iter(self.entries.keys().copied()) {
            // The capacity for a file is checked without its own entry.
            let mut entry = self.entries.remove(&id).expect("the ID is a key");
            if entry.failure.is_some()
                && !entry.is_missed
                && !entry.is_on_air(now)
                && self.check_capacity(now, &entry, |_| false).is_ok()
                && tempfile::tempfile_in(partial_directory).is_ok()
            {
                (entry.failure, entry.is_missed) = (Some((MISSED_ERROR.into(), now)), true);
            }
            self.entries.insert(id, entry);
        }
    }

    /// Replaces the incomplete files of an earlier directory with those in `directory`.
    ///
    /// Removes what cannot be resumed: unfinished output, and files of another format version.
    fn load_partial_files(&mut self, now: LocalTime, directory: &Path) -> Result<()> {
        for id in Vec::from_iter(self.entries.keys().copied()) {
            let mut entry = self.entries.remove(&id).expect("the ID is a key");
            if let Some(old_partial) = entry.partial.take_if(|partial| !partial.is_current())
                && (entry.is_on_air(now)
                    || now - entry.packet_time < EVICTION_TIMEOUT
                        && old_partial.is_on_other_disk(directory))
            {
                let result = self.admit_file(now, &mut entry);
                let is_admitted = result.is_ok();
                // A file that is off air may have been cancelled. If it returns, it is admitted again.
                if entry.is_on_air(now) {
                    entry.record_result(now, result);
                }
                if is_admitted && let (Some(partial), None) = (&mut entry.partial, &entry.failure) {
                    partial.add_source(old_partial);
                }
            }
            self.entries.insert(id, entry);
        }
        let mut is_complete = true;
        for directory_entry in directory.read_dir()? {
            let path = directory_entry?.path();
            let mut partials = self.entries.values().flat_map(|entry| &entry.partial);
            if is_tail_path(&path) || partials.any(|partial| partial.has_path(&path)) {
                continue;
            }
            match PartialFile::load(&path) {
                Ok(Some(partial)) => {
                    let descriptor = partial.descriptor.clone();
                    let packet_time = now - partial.read_age().max(INTERRUPTION_TIMEOUT);
                    let entry = (self.entries.entry(descriptor.get_id()))
                        .or_insert_with(|| Entry::new(packet_time, descriptor));
                    entry.partial = Some(partial);
                }
                Ok(None) => fs::remove_file(&path)?,
                Err(error) => {
                    tracing::debug!(%error, "cannot resume {path:?} yet");
                    is_complete = false;
                }
            }
        }
        self.loaded_generation = is_complete.then_some(self.directory.generation);
        Ok(())
    }
}
