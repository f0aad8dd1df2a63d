//! System V shared memory: it outlives a process, ends with a reboot, and is in no directory.
//!
//! The kernel counts a segment's attachments, and ends one only when every thread of its process has
//! ended. A process uses a segment only if it finds itself alone after attaching, so two never do.

use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicU8, Ordering, fence};
use std::{fs, mem, ptr, slice};

use nix::errno::Errno;

use crate::clock::{SECOND, read_wall_clock};

/// The unusual size tells a station's segments from other programs', together with [`KEY_PREFIX`].
const SEGMENT_BYTES: usize = 65_101;
const KEY_PREFIX: u8 = b'L';
const OWNER_MODE: i32 = 0o600;
/// Two buffers follow the first byte, which is the index of the one that has the content.
const BUFFER_BYTES: usize = (SEGMENT_BYTES - 1) / 2;
/// The checksum and the length of the content, at the start of a buffer.
const HEADER_BYTES: usize = 8;
/// The time without an attachment after which no process needs a segment.
const ABANDONMENT_TIMEOUT_S: i64 = 10;

/// The name of a segment.
#[derive(Clone, Copy, Debug)]
pub(super) struct SegmentKey(libc::key_t);

impl SegmentKey {
    pub fn from_digest(digest: &[u8; 32]) -> Self {
        Self(i32::from_be_bytes([
            KEY_PREFIX, digest[0], digest[1], digest[2],
        ]))
    }
}

/// A segment that only this process has attached. Dropping it leaves the content to the next process.
#[derive(Debug)]
pub(super) struct Segment {
    id: i32,
    /// Valid until the drop.
    bytes: &'static [AtomicU8],
}

impl Segment {
    /// Attaches the segment of `key`. It must be private to this user, and attached by no other process.
    pub fn open(key: SegmentKey, may_create: bool) -> io::Result<Self> {
        let flags = OWNER_MODE | if may_create { libc::IPC_CREAT } else { 0 };
        // SAFETY: The call takes no pointers.
        let id = Errno::result(unsafe { libc::shmget(key.0, SEGMENT_BYTES, flags) })?;
        read_own_status(id)?;
        // SAFETY: A null address lets the kernel choose unused memory.
        let address = Errno::result(unsafe { libc::shmat(id, ptr::null(), 0) })?;
        // SAFETY: The mapping has `SEGMENT_BYTES` initialized bytes, and no reference outlives `Self`.
        let bytes = unsafe { slice::from_raw_parts(address.cast(), SEGMENT_BYTES) };
        let segment = Self { id, bytes };
        // A child that has not yet called `exec` would otherwise count as an attachment.
        // SAFETY: The range is the mapping, and the advice changes none of its content.
        Errno::result(unsafe { libc::madvise(address, SEGMENT_BYTES, libc::MADV_DONTFORK) })?;
        match read_own_status(id)?.shm_nattch {
            1 => Ok(segment),
            _ => Err(io::Error::new(
                ErrorKind::ResourceBusy,
                "another process has attached it",
            )),
        }
    }

    /// Returns the content of the last write that was completed, unless it is empty or damaged.
    pub fn read_content(&self) -> Option<Vec<u8>> {
        let buffer = self.get_buffer(self.read_buffer_index()).iter();
        let bytes = Vec::from_iter(buffer.map(|byte| byte.load(Ordering::Relaxed)));
        let (checksum, rest) = bytes.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        let content = rest.get(..u32::from_ne_bytes(*length) as usize)?;
        (!content.is_empty() && crc32fast::hash(content) == u32::from_ne_bytes(*checksum))
            .then(|| content.to_vec())
    }

    /// Replaces the content in one step, so a crash leaves the previous content or the new one.
    /// If `content` does not fit, none remains.
    pub fn write_content(&mut self, content: &[u8]) {
        self.iter_stores(content)
            .for_each(|(byte, value)| byte.store(value, Ordering::Release));
        fence(Ordering::SeqCst);
    }

    /// Lists the stores that write `content` to the unused buffer, and then the one that selects it.
    fn iter_stores(&self, content: &[u8]) -> impl Iterator<Item = (&AtomicU8, u8)> {
        let index = 1 - self.read_buffer_index();
        let header = [crc32fast::hash(content), content.len() as u32].map(u32::to_ne_bytes);
        let (header_bytes, content_bytes) = self.get_buffer(index).split_at(HEADER_BYTES);
        (header_bytes.iter().zip(header.into_iter().flatten()))
            .chain(content_bytes.iter().zip(content.iter().copied()))
            .chain([(&self.bytes[0], index)])
    }

    fn read_buffer_index(&self) -> u8 {
        self.bytes[0].load(Ordering::Acquire) % 2
    }

    fn get_buffer(&self, index: u8) -> &[AtomicU8] {
        &self.bytes[1 + usize::from(index) * BUFFER_BYTES..][..BUFFER_BYTES]
    }

    /// Frees the segment. A process that has already attached it finds no content.
    pub fn remove(mut self) {
        self.write_content(&[]);
        remove_segment(self.id);
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        // SAFETY: The address came from `shmat`, and its only reference has just been replaced.
        unsafe { libc::shmdt(mem::take(&mut self.bytes).as_ptr().cast()) };
    }
}

/// Frees the segments that this user's stations left behind when they crashed.
pub(super) fn remove_abandoned_segments() {
    let min_time_s = read_wall_clock() / SECOND - ABANDONMENT_TIMEOUT_S;
    let table = fs::read_to_string("/proc/sysvipc/shm").unwrap_or_default();
    let parse_id = |row: &str| row.split_whitespace().nth(1)?.parse().ok();
    for id in table.lines().filter_map(parse_id) {
        remove_if_unused_since(id, min_time_s);
    }
}

fn remove_if_unused_since(id: i32, unix_time_s: i64) {
    if read_own_status(id).is_ok_and(|status| {
        status.shm_nattch == 0 && status.shm_dtime.max(status.shm_ctime) < unix_time_s
    }) {
        remove_segment(id);
    }
}

/// Returns the status of a segment that a station of this user created, and that no other user can access.
fn read_own_status(id: i32) -> io::Result<libc::shmid_ds> {
    // SAFETY: The structure has only integers.
    let mut status: libc::shmid_ds = unsafe { mem::zeroed() };
    // SAFETY: `status` is valid for the write.
    Errno::result(unsafe { libc::shmctl(id, libc::IPC_STAT, &mut status) })?;
    let (permissions, user_id) = (status.shm_perm, nix::unistd::geteuid().as_raw());
    let is_own = [permissions.cuid, permissions.uid] == [user_id; 2]
        && permissions.mode as i32 & 0o777 == OWNER_MODE
        && permissions.__key.to_be_bytes()[0] == KEY_PREFIX
        && status.shm_segsz == SEGMENT_BYTES;
    let cause = "it is not private to this user's stations";
    (is_own.then_some(status)).ok_or_else(|| io::Error::new(ErrorKind::PermissionDenied, cause))
}

fn remove_segment(id: i32) {
    // SAFETY: `IPC_RMID` ignores the pointer. The memory stays until its last detachment.
    unsafe { libc::shmctl(id, libc::IPC_RMID, ptr::null_mut()) };
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_segment(content: &[u8]) -> (SegmentKey, Segment) {
        let key = SegmentKey::from_digest(&crate::draw_random_bytes().unwrap());
        let mut segment = Segment::open(key, true).unwrap();
        assert_eq!(segment.read_content(), None);
        segment.write_content(content);
        (key, segment)
    }

    fn get_open_error(key: SegmentKey) -> ErrorKind {
        Segment::open(key, false).unwrap_err().kind()
    }

    #[test]
    fn content_passes_to_one_owner_at_a_time() {
        let (key, segment) = create_segment(b"grant");
        assert_eq!(get_open_error(key), ErrorKind::ResourceBusy);
        drop(segment);
        let segment = Segment::open(key, false).unwrap();
        assert_eq!(segment.read_content().unwrap(), b"grant");
        segment.remove();
        assert_eq!(get_open_error(key), ErrorKind::NotFound);
    }

    #[test]
    fn write_that_a_crash_interrupts_leaves_the_previous_content() {
        let (_, segment) = create_segment(b"first");
        for [previous, next] in [[&b"first"[..], b"second"], [b"second", b"3rd"]] {
            for (byte, value) in segment.iter_stores(next) {
                assert_eq!(segment.read_content().as_deref(), Some(previous));
                byte.store(value, Ordering::Relaxed);
            }
            assert_eq!(segment.read_content().as_deref(), Some(next));
        }
        segment.remove();
    }

    #[test]
    fn damaged_or_oversized_content_is_not_read() {
        let (_, mut segment) = create_segment(b"grant");
        let buffer = segment.get_buffer(segment.read_buffer_index());
        buffer[HEADER_BYTES + 4].store(0, Ordering::Relaxed);
        assert_eq!(segment.read_content(), None);
        segment.write_content(b"grant");
        segment.write_content(&[1; SEGMENT_BYTES]);
        assert_eq!(segment.read_content(), None);
        segment.remove();
    }

    #[test]
    fn segment_that_another_user_can_write_is_refused_and_kept() {
        for (user_id_offset, mode) in [(0, 0o660), (0, 0o606), (1, 0o600)] {
            let (key, segment) = create_segment(b"grant");
            let id = segment.id;
            drop(segment);
            let mut status = read_own_status(id).unwrap();
            status.shm_perm.uid += user_id_offset;
            status.shm_perm.mode = mode;
            // SAFETY: `status` is valid for the read.
            assert_eq!(unsafe { libc::shmctl(id, libc::IPC_SET, &mut status) }, 0);
            remove_if_unused_since(id, i64::MAX);
            assert_eq!(get_open_error(key), ErrorKind::PermissionDenied);
            remove_segment(id);
        }
    }

    #[test]
    fn only_an_old_and_detached_segment_is_abandoned() {
        let (key, segment) = create_segment(b"grant");
        let id = segment.id;
        remove_if_unused_since(id, i64::MAX);
        drop(segment);
        remove_abandoned_segments();
        assert!(Segment::open(key, false).is_ok());
        remove_if_unused_since(id, i64::MAX);
        assert_eq!(get_open_error(key), ErrorKind::NotFound);
    }
}
