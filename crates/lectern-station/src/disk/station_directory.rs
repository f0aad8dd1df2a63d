//! Finds and locks the subdirectory of the state directory that has one station's files.
//!
//! Stations of one host can share a state directory, even under one name: each locks its own subdirectory.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use nix::fcntl::{FcntlArg, fcntl};

use super::held_directory::is_same_directory;
use super::state_directory::{
    create_private_directory, default_if_missing, lock_directory, write_atomically,
};

/// A lock that outlasts the start by this long is another station's, and not that of an exiting predecessor.
const PREDECESSOR_EXIT_TIMEOUT: Duration = Duration::from_secs(15);

/// Its methods wait for the disk.
pub(super) struct StationDirectory {
    /// The hash in the name of a new subdirectory.
    hash: String,
    /// The start of this process, or the last time at which the lock's holder was known to be exiting.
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
        let lock = (self.lock.take())
            .filter(|(path, lock)| is_same_directory(path, lock).unwrap_or(false));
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

    /// Tells a successor to wait for this subdirectory, however long the exit takes.
    ///
    /// The signal is a record lock, which is independent of the `flock` and ends with it.
    pub fn announce_exit(&self) {
        if let Some((_, lock)) = &self.lock {
            // Without record locks, a successor waits only for `PREDECESSOR_EXIT_TIMEOUT`.
            _ = fcntl(
                lock,
                FcntlArg::F_OFD_SETLK(&build_record_lock(libc::F_RDLCK)),
            );
        }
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
            if is_holder_exiting(&path) {
                self.start_time = Instant::now();
                let kind = match may_create {
                    true => io::ErrorKind::WouldBlock,
                    false => io::ErrorKind::NotFound,
                };
                return Err(io::Error::new(
                    kind,
                    "the previous process is still exiting",
                ));
            }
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

/// Returns a lock of the type `lock_type` on a whole file.
fn build_record_lock(lock_type: libc::c_int) -> libc::flock {
    libc::flock {
        l_type: lock_type as libc::c_short,
        l_whence: libc::SEEK_SET as libc::c_short,
        l_start: 0,
        l_len: 0,
        l_pid: 0,
    }
}

/// Returns whether a process has called [`StationDirectory::announce_exit`] for the directory at `path`.
fn is_holder_exiting(path: &Path) -> bool {
    let mut lock = build_record_lock(libc::F_WRLCK);
    File::open(path).is_ok_and(|file| fcntl(&file, FcntlArg::F_OFD_GETLK(&mut lock)).is_ok())
        && lock.l_type != libc::F_UNLCK as libc::c_short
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

    #[test]
    #[should_panic(expected = "the backup is ignored")]
    fn known_issue_backup_of_another_key_path_is_ignored_beside_an_own_directory() {
        let (root, aliases) = (tempfile::tempdir().unwrap(), [hash_text("key")]);
        let lock_path = |id| {
            StationDirectory::new(id)
                .lock_path(root.path(), &aliases, true)
                .unwrap()
        };
        let own_path = lock_path("new key path");
        let backup_hash = hash_text("old key path");
        let backup_path = get_path(root.path(), &backup_hash, 1);
        fs::create_dir(&backup_path).unwrap();
        fs::write(backup_path.join("seminar"), "tallies").unwrap();
        fs::write(get_alias_path(root.path(), &aliases[0]), backup_hash).unwrap();
        File::open(own_path).unwrap().lock().unwrap();
        assert!(
            lock_path("new key path").join("seminar").exists(),
            "the backup is ignored"
        );
    }

    /// The disk is as in the previous test: the alias leads to another subdirectory than the own one.
    #[test]
    fn stations_of_one_name_and_key_keep_the_directories_that_they_had_before_aliases() {
        let (root, aliases) = (tempfile::tempdir().unwrap(), [hash_text("key")]);
        let ids = ["first key path", "second key path"];
        let paths = ids.map(|id| get_path(root.path(), &hash_text(id), 1));
        paths.iter().try_for_each(fs::create_dir).unwrap();
        for (id, expected_path) in ids.into_iter().zip(paths) {
            let path = StationDirectory::new(id).lock_path(root.path(), &aliases, true);
            assert_eq!(path.unwrap(), expected_path);
        }
    }

    #[test]
    fn successor_takes_no_other_directory_while_its_predecessor_is_exiting() {
        let root = tempfile::tempdir().unwrap();
        let [mut first, mut second] = ["Namur"; 2].map(StationDirectory::new);
        let path = first.lock_path(root.path(), &[], true).unwrap();
        fs::create_dir(get_path(root.path(), &first.hash, 2)).unwrap();
        first.announce_exit();
        second.start_time -= PREDECESSOR_EXIT_TIMEOUT;
        for may_create in [false, true] {
            assert!(second.lock_path(root.path(), &[], may_create).is_err());
        }
        drop(first);
        File::open(&path).unwrap().lock().unwrap();
        assert_eq!(second.lock_path(root.path(), &[], true).unwrap(), path);
    }
}
