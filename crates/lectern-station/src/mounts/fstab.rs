//! Reads the mount points at which the host is configured to have a disk.

use std::ffi::{CStr, OsStr};
use std::mem::MaybeUninit;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

const FSTAB_PATH: &CStr = c"/etc/fstab";
const MAX_LINE_BYTES: usize = 8192;

/// Leaves out bind mounts, which need not have a device of their own. An unreadable file has none.
pub(super) fn read_configured_mount_points() -> Vec<PathBuf> {
    let mut mount_points = Vec::new();
    let (mut entry, mut buffer) = (MaybeUninit::uninit(), [0; MAX_LINE_BYTES]);
    // SAFETY: The stream is used only while it is open. An entry that is not null is initialized,
    // and its strings are in `buffer`, whose length is `MAX_LINE_BYTES`, until the next call.
    unsafe {
        let stream = libc::setmntent(FSTAB_PATH.as_ptr(), c"re".as_ptr());
        if stream.is_null() {
            return mount_points;
        }
        while let Some(entry) = libc::getmntent_r(
            stream,
            entry.as_mut_ptr(),
            buffer.as_mut_ptr(),
            MAX_LINE_BYTES as libc::c_int,
        )
        .as_ref()
        {
            let lacks_option = |option: &&CStr| libc::hasmntopt(entry, option.as_ptr()).is_null();
            if [c"bind", c"rbind"].iter().all(lacks_option) {
                let path = OsStr::from_bytes(CStr::from_ptr(entry.mnt_dir).to_bytes());
                mount_points.push(path.into());
            }
        }
        libc::endmntent(stream);
    }
    mount_points
}
