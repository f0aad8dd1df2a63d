//! Changes the date of a closed file, in its name and in its header.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use crate::element::SegmentInfo;
use crate::file::create_unique_file;
use crate::muxer::serialize_info;
use crate::reader::read_header;

/// Dates the recording at `path` later by `offset`. One whose header is not as this release writes it stays unchanged.
pub(crate) fn postdate_file(path: &Path, offset: Duration) -> io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    let header = read_header(&file)?;
    let (Some(turn_id), Some(start_time), Some(directory)) =
        (header.turn_id, header.start_time, path.parent())
    else {
        return Ok(());
    };
    let [old_info, new_info] = [start_time, start_time + offset].map(|start_time| SegmentInfo {
        speaker_name: &header.speaker_name,
        turn_id,
        start_time,
    });
    let (position, old_bytes) = serialize_info(&old_info, header.duration_ms)?;
    let (_, new_bytes) = serialize_info(&new_info, header.duration_ms)?;
    let mut stored_bytes = vec![0; new_bytes.len()];
    file.read_exact_at(&mut stored_bytes, position)?;
    if stored_bytes != old_bytes {
        return Ok(());
    }
    // The name changes first. A later date under the old name would postdate the next recordings too.
    let (new_path, _) = create_unique_file(directory, &new_info)?;
    fs::rename(path, new_path)?;
    File::open(directory)?.sync_all()?;
    // Info is within the first disk sector, which is replaced atomically.
    file.write_all_at(&new_bytes, position)?;
    file.sync_data()
}
