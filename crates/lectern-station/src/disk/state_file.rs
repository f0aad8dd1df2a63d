//! A small file of one station in the state directory, which is replaced as a whole.
//!
//! A write replaces only content that this process wrote, or that it read and its owner merged. Other content can
//! appear at any time: a disk is mounted late, a backup is restored, or the previous process exits.

use std::collections::HashSet;
use std::fs;
use std::hash::{DefaultHasher, Hasher};
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use super::StateDirectory;
use super::held_directory::HeldDirectory;
use super::monitor::{Operation, spawn_disk_thread};
use super::state_directory::{default_if_missing, remove_durably, write_atomically};
use super::writer::{DiskWriter, WriteId, WriteStatus};
use crate::lock_mutex;

/// The longest time for which reading a file delays the start of the station.
const READ_TIMEOUT: Duration = Duration::from_millis(500);
/// The interval at which the file is compared with what this process knows of it.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The same while the previous process may be exiting, so that its state is shown as soon as it has.
const LOCK_CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// A file in the state directory. Its methods never wait for the disk, so the driver can call them.
pub(crate) struct StateFile {
    /// Only the disk's threads lock it.
    storage: Arc<Mutex<Storage>>,
    writer: DiskWriter,
    /// Dropping it ends the thread that checks the file.
    _stop_sender: mpsc::Sender<()>,
    /// Lists the failure to start that thread.
    _failed_start: Option<Operation>,
    contents: mpsc::Receiver<Option<Vec<u8>>>,
    /// The number of results of [`Self::take_content`].
    taken_count: u64,
    damaged_contents: mpsc::Sender<Vec<u8>>,
}

#[derive(Clone)]
struct Write {
    content: Arc<[u8]>,
    /// The number of contents that the owner had merged into `content`.
    merged_count: u64,
}

struct Storage {
    directory: StateDirectory,
    name: &'static str,
    contents: mpsc::Sender<Option<Vec<u8>>>,
    /// The number of messages that `contents` has delivered.
    read_count: u64,
    /// The hashes of the contents that may be replaced: one for each disk that has been at the path.
    known_hashes: HashSet<u64>,
    /// The hash of the content of the last attempt, which may be on the disk even if that failed.
    attempted_hash: Option<u64>,
    newest_write: Option<Write>,
    damaged_contents: mpsc::Receiver<Vec<u8>>,
    /// The damaged contents of which no copy is stored yet.
    pending_copies: Vec<Vec<u8>>,
    /// The directories in which the file has been read: those that a mount has hidden, and the current one.
    held_directories: Vec<HeldDirectory>,
}

impl StateDirectory {
    /// Reads this station's file `name`, and waits for that for at most [`READ_TIMEOUT`].
    pub fn open_file(&self, name: &'static str) -> StateFile {
        let (content_sender, contents) = mpsc::channel();
        let (damaged_contents, damaged_receiver) = mpsc::channel();
        let storage = Arc::new(Mutex::new(Storage {
            directory: self.clone(),
            name,
            contents: content_sender,
            read_count: 0,
            known_hashes: HashSet::new(),
            attempted_hash: None,
            newest_write: None,
            damaged_contents: damaged_receiver,
            pending_copies: Vec::new(),
            held_directories: Vec::new(),
        }));
        let (attempt_sender, attempt_receiver) = mpsc::channel();
        let (stop_sender, stop_receiver) = mpsc::channel();
        let (directory, checked_storage) = (self.clone(), storage.clone());
        let result = spawn_disk_thread(move || {
            check_periodically(&directory, &checked_storage, attempt_sender, &stop_receiver);
        });
        _ = attempt_receiver.recv_timeout(READ_TIMEOUT);
        StateFile {
            storage,
            writer: DiskWriter::new(self.clone()),
            _stop_sender: stop_sender,
            _failed_start: (result.err()).map(|error| self.get_monitor().record_failure(&error)),
            contents,
            taken_count: 0,
            damaged_contents,
        }
    }
}

impl StateFile {
    /// Returns each content that another process wrote, once. The inner `None` is a file that is missing at the start.
    ///
    /// Writes before it are never stored, so that they destroy nothing: merge the content and write again.
    pub fn take_content(&mut self) -> Option<Option<Vec<u8>>> {
        let content = self.contents.try_recv().ok()?;
        self.taken_count += 1;
        Some(content)
    }

    /// Has `content`, which cannot be merged, copied to another file before any write replaces it.
    pub fn keep_damaged_content(&self, content: Vec<u8>) {
        _ = self.damaged_contents.send(content);
    }

    /// Starts to replace the file atomically.
    pub fn write_content(&self, content: Vec<u8>) -> WriteId {
        if self.taken_count == 0 {
            return self.writer.skip_write();
        }
        let write = Write {
            content: content.into(),
            merged_count: self.taken_count,
        };
        let storage = self.storage.clone();
        (self.writer).submit_write(move || lock_mutex(&storage).synchronize_file(Some(&write)))
    }

    /// Returns the progress of the write `id`. The driver runs a step whenever an attempt ends.
    pub fn get_write_status(&self, id: WriteId) -> WriteStatus {
        self.writer.get_write_status(id)
    }
}

/// Synchronizes the file until `stop_receiver` is disconnected. `attempt_sender` is dropped after the first attempt.
fn check_periodically(
    directory: &StateDirectory,
    storage: &Mutex<Storage>,
    attempt_sender: mpsc::Sender<()>,
    stop_receiver: &mpsc::Receiver<()>,
) {
    let (monitor, mut attempt_sender) = (directory.get_monitor(), Some(attempt_sender));
    let mut _failure = None;
    loop {
        let (result, has_read) = monitor.run_operation(|| {
            let mut storage = lock_mutex(storage);
            let read_count = storage.read_count;
            let result = storage.synchronize_file(None);
            (result, storage.read_count != read_count)
        });
        _failure = result.err().map(|error| monitor.record_failure(&error));
        drop(attempt_sender.take());
        // The handler locks the driver, which a check that found nothing must not delay.
        if has_read {
            directory.signal_completion();
        }
        let interval = match directory.is_waiting_for_lock() {
            true => LOCK_CHECK_INTERVAL,
            false => CHECK_INTERVAL,
        };
        if stop_receiver.recv_timeout(interval) != Err(mpsc::RecvTimeoutError::Timeout) {
            return;
        }
    }
}

impl Storage {
    /// Delivers unknown content to the owner, or else stores `write`. Without one, it repeats a write that the disk lacks.
    fn synchronize_file(&mut self, write: Option<&Write>) -> io::Result<()> {
        self.newest_write = write.cloned().or(self.newest_write.take());
        self.held_directories.retain(HeldDirectory::is_hidden);
        let hidden_count = self.held_directories.len();
        let directory = (self.directory).lock_station_directory(self.newest_write.is_some());
        let directory = default_if_missing(directory.map(Some))?;
        let handle = directory
            .as_ref()
            .and_then(|path| fs::File::open(path).ok());
        let path = directory.map(|path| path.join(self.name));
        let read_file = |path| default_if_missing(fs::read(path).map(Some));
        let old_content = path.as_ref().map_or(Ok(None), read_file)?;
        self.held_directories.extend(handle.map(HeldDirectory::new));
        let old_hash = old_content.as_deref().map(hash_content);
        let is_unknown = old_hash
            .is_some_and(|hash| self.known_hashes.insert(hash) && old_hash != self.attempted_hash);
        if is_unknown || self.read_count == 0 {
            self.read_count += 1;
            _ = self.contents.send(old_content);
        }
        let newest_write = self.newest_write.as_ref();
        let merged_write = newest_write.filter(|write| write.merged_count == self.read_count);
        let Some((Write { content, .. }, path)) = merged_write.cloned().zip(path) else {
            // The owner's next write, which includes the merge, replaces this one in the queue.
            return write.map_or(Ok(()), |_| Err(io::ErrorKind::WouldBlock.into()));
        };
        let hash = hash_content(&content);
        if write.is_some() || old_hash != Some(hash) {
            self.store_damaged_copies(&path)?;
            self.attempted_hash = Some(hash);
            write_atomically(&path, &content)?;
            self.known_hashes.retain(|&hash| Some(hash) != old_hash);
            self.known_hashes.insert(hash);
        }
        // A later start before the mount would take the hidden file for the newest state.
        for hidden in self.held_directories.drain(..hidden_count) {
            if hidden.is_safe_to_empty() {
                // The file system under the mount point may be read-only.
                _ = remove_durably(&hidden.get_path().join(self.name));
            }
        }
        Ok(())
    }

    fn store_damaged_copies(&mut self, path: &Path) -> io::Result<()> {
        self.pending_copies.extend(self.damaged_contents.try_iter());
        while let Some(content) = self.pending_copies.last() {
            let extension = format!("damaged-{:016x}", hash_content(content));
            write_atomically(&path.with_added_extension(extension), content)?;
            self.pending_copies.pop();
        }
        Ok(())
    }
}

fn hash_content(content: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    hasher.write(content);
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;
    use crate::StationOptions;

    fn open_file(path: &Path) -> StateFile {
        let options = StationOptions {
            state_directory: Some(path.into()),
            ..StationOptions::default()
        };
        StateDirectory::new(&options).open_file("poll")
    }

    #[track_caller]
    fn wait_until(mut condition: impl FnMut() -> bool) {
        let deadline = Instant::now() + Duration::from_secs(30);
        while !condition() {
            assert!(Instant::now() < deadline);
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    #[track_caller]
    fn wait_for_content(file: &mut StateFile, expected: &[u8]) {
        let is_expected = |data: Option<Vec<u8>>| data.unwrap_or_default() == expected;
        wait_until(|| file.take_content().is_some_and(is_expected));
    }

    fn get_directory(file: &StateFile) -> StateDirectory {
        file.writer.directory.clone()
    }

    #[track_caller]
    fn store_content(file: &StateFile, content: &[u8]) {
        let id = file.write_content(content.into());
        wait_until(|| file.get_write_status(id) == WriteStatus::Stored);
    }

    /// Returns the path of the file once its directory is unlocked.
    fn close_file(file: StateFile) -> std::path::PathBuf {
        let path = get_directory(&file).lock_station_directory(false).unwrap();
        drop(file);
        fs::File::open(&path).unwrap().lock().unwrap();
        path.join("poll")
    }

    #[test]
    fn stations_of_one_name_keep_their_own_content() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("new/state");
        let mut files = [open_file(&path), open_file(&path)];
        assert!(!path.exists());
        for (file, content) in files.iter_mut().zip([b"1", b"2"]) {
            wait_for_content(file, b"");
            file.write_content(b"superseded".into());
            store_content(file, content);
        }
        _ = files.map(close_file);
        let mut files = [open_file(&path), open_file(&path)];
        wait_for_content(&mut files[0], b"1");
        wait_for_content(&mut files[1], b"2");
    }

    #[test]
    fn content_of_an_exiting_predecessor_is_merged_before_a_write_replaces_it() {
        let root = tempfile::tempdir().unwrap();
        let mut old_file = open_file(root.path());
        wait_for_content(&mut old_file, b"");
        store_content(&old_file, b"old");
        let mut file = open_file(root.path());
        wait_for_content(&mut file, b"");
        let path = close_file(old_file);

        let id = file.write_content(b"new".into());
        wait_until(|| file.get_write_status(id) != WriteStatus::Pending);
        assert_eq!(fs::read(&path).unwrap(), b"old");
        wait_for_content(&mut file, b"old");
        store_content(&file, b"old and new");
        assert_eq!(fs::read(&path).unwrap(), b"old and new");
    }

    #[test]
    fn newest_content_follows_the_path_to_each_disk_and_is_never_merged_again() {
        let root = tempfile::tempdir().unwrap();
        let (path, unmounted_path) = (root.path().join("state"), root.path().join("unmounted"));
        let mut file = open_file(&path);
        wait_for_content(&mut file, b"");
        store_content(&file, b"1");
        let directory = get_directory(&file).lock_station_directory(false).unwrap();
        fs::rename(&path, &unmounted_path).unwrap();
        store_content(&file, b"2");
        let storage = lock_mutex(&file.storage);
        fs::remove_dir_all(&path).unwrap();
        fs::rename(&unmounted_path, &path).unwrap();
        drop(storage);
        wait_until(|| {
            assert_eq!(file.take_content(), None);
            fs::read(directory.join("poll")).unwrap() == b"2"
        });
    }

    #[test]
    fn failed_write_is_a_fault_until_its_retry_succeeds() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("state");
        let mut file = open_file(&path);
        wait_for_content(&mut file, b"");
        fs::write(&path, "not a directory").unwrap();
        let id = file.write_content(b"1".into());
        wait_until(|| file.get_write_status(id) == WriteStatus::Failed);
        let monitor = get_directory(&file).get_monitor().clone();
        assert!(monitor.check_operations().unwrap().1.contains("os error"));
        fs::remove_file(&path).unwrap();
        wait_until(|| file.get_write_status(id) == WriteStatus::Stored);
        wait_until(|| monitor.check_operations().is_none());
    }

    #[test]
    fn stalled_read_is_a_fault_and_its_content_is_not_overwritten() {
        let root = tempfile::tempdir().unwrap();
        let mut file = open_file(root.path());
        wait_for_content(&mut file, b"");
        store_content(&file, b"old");
        // Opening a FIFO blocks until it has a writer.
        let path = close_file(file);
        fs::remove_file(&path).unwrap();
        nix::unistd::mkfifo(&path, nix::sys::stat::Mode::S_IRWXU).unwrap();

        let mut file = open_file(root.path());
        assert_eq!(file.take_content(), None);
        let id = file.write_content(b"new".into());
        assert_eq!(file.get_write_status(id), WriteStatus::Failed);
        let monitor = get_directory(&file).get_monitor().clone();
        wait_until(|| monitor.check_operations().is_some());
        let mut fifo = fs::File::options().write(true).open(&path).unwrap();
        write_atomically(&path, b"old").unwrap();
        io::Write::write_all(&mut fifo, b"old").unwrap();
        drop(fifo);
        wait_for_content(&mut file, b"old");
        store_content(&file, b"old and new");
        assert_eq!(file.get_write_status(id), WriteStatus::Stored);
    }
}
