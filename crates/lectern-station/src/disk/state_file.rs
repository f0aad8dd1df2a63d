//! A small file of one station in the state directory, which is read once and replaced as a whole.

use std::fs;
use std::io;
use std::sync::mpsc;
use std::time::Duration;

use super::StateDirectory;
use super::state_directory::{default_if_missing, remove_durably, write_atomically};
use super::writer::{DiskWriter, WriteId, WriteStatus};

/// The longest time for which reading a file delays the start of the station.
const READ_TIMEOUT: Duration = Duration::from_millis(500);

/// A file in the state directory. Its methods never wait for the disk, so the driver can call them.
pub struct StateFile {
    directory: StateDirectory,
    name: &'static str,
    writer: DiskWriter,
    /// Delivers the content. `None` once [`Self::take_content`] has returned that.
    content_receiver: Option<mpsc::Receiver<Vec<u8>>>,
}

impl StateDirectory {
    /// Reads this station's file `name`, and waits for that for at most [`READ_TIMEOUT`].
    pub fn open_file(&self, name: &'static str) -> StateFile {
        let (content_sender, content_receiver) = mpsc::channel();
        let (attempt_sender, attempt_receiver) = mpsc::channel();
        let (directory, writer) = (self.clone(), DiskWriter::new(self.clone()));
        // The read has its own thread, because a write would replace it in the queue.
        DiskWriter::new(self.clone()).submit_write(move || {
            let path = directory.lock_station_directory(false);
            let result = default_if_missing(path.and_then(|path| fs::read(path.join(name))));
            let result = result.map(|content| _ = content_sender.send(content));
            _ = attempt_sender.send(());
            result
        });
        _ = attempt_receiver.recv_timeout(READ_TIMEOUT);
        StateFile {
            directory: self.clone(),
            name,
            writer,
            content_receiver: Some(content_receiver),
        }
    }
}

impl StateFile {
    /// Returns the content from before the start, once, when it has been read. A missing file is empty.
    ///
    /// After a failure or a stall that is later than the start. Writes before it are never stored, so
    /// that they destroy nothing: merge the content and write again.
    pub fn take_content(&mut self) -> Option<Vec<u8>> {
        let content = self.content_receiver.as_ref()?.try_recv();
        content.inspect(|_| self.content_receiver = None).ok()
    }

    /// Starts to replace the file atomically. Empty `content` removes it.
    pub fn write_content(&self, content: Vec<u8>) -> WriteId {
        if self.content_receiver.is_some() {
            return self.writer.skip_write();
        }
        let (directory, name) = (self.directory.clone(), self.name);
        self.writer.submit_write(move || -> io::Result<()> {
            let path = directory.lock_station_directory(!content.is_empty());
            match content.is_empty() {
                true => default_if_missing(path.and_then(|path| remove_durably(&path.join(name)))),
                false => write_atomically(&path?.join(name), &content),
            }
        })
    }

    /// Returns the progress of the write `id`. The driver runs a step whenever an attempt ends.
    pub fn get_write_status(&self, id: WriteId) -> WriteStatus {
        self.writer.get_write_status(id)
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;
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
        wait_until(|| file.take_content().is_some_and(|data| data == expected));
    }

    #[track_caller]
    fn store_content(file: &StateFile, content: &[u8]) {
        let id = file.write_content(content.into());
        wait_until(|| file.get_write_status(id) == WriteStatus::Stored);
    }

    /// Returns the path of the file once its directory is unlocked.
    fn close_file(file: StateFile) -> std::path::PathBuf {
        let path = file.directory.lock_station_directory(false).unwrap();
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
        let paths = files.map(close_file);
        let mut files = [open_file(&path), open_file(&path)];
        wait_for_content(&mut files[0], b"1");
        wait_for_content(&mut files[1], b"2");
        store_content(&files[0], b"");
        assert_eq!(paths.map(|path| path.exists()), [false, true]);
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
        let monitor = file.directory.get_monitor();
        assert!(monitor.check_operations().unwrap().1.contains("os error"));
        fs::remove_file(&path).unwrap();
        wait_until(|| file.get_write_status(id) == WriteStatus::Stored);
        assert_eq!(monitor.check_operations(), None);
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
        wait_until(|| file.directory.get_monitor().check_operations().is_some());
        fs::write(&path, "old").unwrap();
        wait_for_content(&mut file, b"old");
        store_content(&file, b"old and new");
        assert_eq!(file.get_write_status(id), WriteStatus::Stored);
    }
}
