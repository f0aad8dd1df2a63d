//! Finds and locks the subdirectory of the state directory that has one station's files.
//!
//! Stations of one host can share a state directory, even under one name: each locks its own subdirectory.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use super::state_directory::{
    create_private_directory, default_if_missing, lock_directory, write_atomically,
};

/// A lock that outlasts the start by this long is another station's, and not that of an exiting predecessor.
const PREDECESSOR_EXIT_TIMEOUT: Duration = Duration::from_secs(15);

/// Its methods wait for the disk.
pub(super) struct StationDirectory {
    /// The hash in the name of a new subdirectory.
    hash: String,
    start_time: Instant,
    /// The subdirectories with lower numbers are those of other stations with the same name.
    first_number: u32,
    lock: Option<(PathBuf, File)>,
    /// Whether another process has had the lock of a subdirectory.
    is_contended: bool,
    /// The aliases that are known to lead to the locked subdirectory.
    stored_aliases: Vec<String>,
}

impl StationDirectory {
    pub fn new(station_id: &str) -> Self {
        Self {
            hash: hash_text(station_id),
            start_time: Instant::now(),
            first_number: 1,
            lock: None,
            is_contended: false,
            stored_aliases: Vec::new(),
        }
    }

    /// Returns this station's first subdirectory of `root` that no other process has locked.
    ///
    /// If there is none, it is created if `may_create`, and the error is `NotFound` otherwise. A later process finds it by
    /// any of `aliases`, which are results of [`hash_text`], even if its station ID differs.
    pub fn lock_path(
        &mut self,
        root: &Path,
        aliases: &[String],
        may_create: bool,
    ) -> io::Result<PathBuf> {
        let lock = (self.lock.take()).filter(|(path, lock)| is_same_directory(path, lock));
        let (path, lock) = match lock {
            Some(lock) => lock,
            None => {
                self.stored_aliases.clear();
                self.acquire_lock(root, aliases, may_create)?
            }
        };
        self.lock = Some((path.clone(), lock));
        // A disk that cannot be written can still be read, and the next call tries again.
        if self.stored_aliases != aliases && self.store_aliases(root, aliases).is_ok() {
            self.stored_aliases = aliases.into();
        }
        Ok(path)
    }

    /// Returns whether the subdirectory may be that of a predecessor that has not exited yet.
    pub fn is_waiting_for_lock(&self) -> bool {
        self.is_contended
            && self.lock.is_none()
            && self.start_time.elapsed() <= PREDECESSOR_EXIT_TIMEOUT
    }

    fn acquire_lock(
        &mut self,
        root: &Path,
        aliases: &[String],
        may_create: bool,
    ) -> io::Result<(PathBuf, File)> {
        self.follow_aliases(root, aliases)?;
        for number in self.first_number.. {
            let path = get_path(root, &self.hash, number);
            if may_create {
                create_private_directory(&path)?;
            }
            if let Some(lock) = lock_directory(&path)? {
                self.first_number = number;
                return Ok((path, lock));
            }
            self.is_contended = true;
            if self.start_time.elapsed() > PREDECESSOR_EXIT_TIMEOUT {
                self.first_number = number + 1;
            }
        }
        unreachable!("the numbers never end")
    }

    /// Unless a subdirectory has the own hash, adopts that of the first one to which an alias leads.
    fn follow_aliases(&mut self, root: &Path, aliases: &[String]) -> io::Result<()> {
        if get_path(root, &self.hash, 1).try_exists()? {
            return Ok(());
        }
        for alias in aliases {
            let hash = read_alias(root, alias)?;
            if hash.bytes().all(|byte| byte.is_ascii_hexdigit())
                && get_path(root, &hash, 1).try_exists()?
            {
                self.hash = hash;
                break;
            }
        }
        Ok(())
    }

    fn store_aliases(&self, root: &Path, aliases: &[String]) -> io::Result<()> {
        for alias in aliases {
            if read_alias(root, alias)? != self.hash {
                write_atomically(&get_alias_path(root, alias), self.hash.as_bytes())?;
            }
        }
        Ok(())
    }
}

/// Returns the first 64 bits of the SHA-256 hash of `text`, in hexadecimal.
pub(super) fn hash_text(text: &str) -> String {
    let digest = ring::digest::digest(&ring::digest::SHA256, text.as_bytes());
    let hash = u64::from_be_bytes(*digest.as_ref().first_chunk().expect("32 bytes"));
    format!("{hash:016x}")
}

fn get_path(root: &Path, hash: &str, number: u32) -> PathBuf {
    root.join(format!("station-{hash}-{number}"))
}

fn get_alias_path(root: &Path, alias: &str) -> PathBuf {
    root.join(format!("alias-{alias}"))
}

fn read_alias(root: &Path, alias: &str) -> io::Result<String> {
    let content = default_if_missing(fs::read(get_alias_path(root, alias)))?;
    Ok(String::from_utf8_lossy(&content).into())
}

/// A mount, or a restored backup, can put another directory at the path of a locked one.
fn is_same_directory(path: &Path, lock: &File) -> bool {
    let get_id = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
    let id = path.metadata().map(get_id);
    id.is_ok_and(|id| lock.metadata().is_ok_and(|locked| get_id(locked) == id))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lock_of_an_exiting_predecessor_is_taken_over_but_not_that_of_another_station() {
        let root = tempfile::tempdir().unwrap();
        for (age, is_taken_over) in [(Duration::ZERO, true), (PREDECESSOR_EXIT_TIMEOUT, false)] {
            let [mut first, mut second] = ["Namur"; 2].map(StationDirectory::new);
            second.start_time -= age;
            let path = first.lock_path(root.path(), &[], true).unwrap();
            assert!(second.lock_path(root.path(), &[], false).is_err());
            drop(first);
            File::open(&path).unwrap().lock().unwrap();
            let second_path = second.lock_path(root.path(), &[], true).unwrap();
            assert_eq!(second_path == path, is_taken_over);
            drop(second);
            File::open(&path).unwrap().lock().unwrap();
        }
    }
}
