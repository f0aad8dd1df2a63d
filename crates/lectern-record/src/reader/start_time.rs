//! The times in the names of files, which have a file's start only to the second.

use std::fs::{File, Metadata};
use std::path::Path;
use std::time::{Duration, SystemTime};

use super::header::read_header;

/// The mean time from the last frame to the last write.
const LAST_WRITE_DELAY: Duration = Duration::from_millis(250);
const NAME_RESOLUTION: Duration = Duration::from_secs(1);
/// The longest recording, and the most by which a clock is taken to be behind one.
const MAX_OVERLAP: Duration = Duration::from_secs(24 * 3600);

/// Returns the end of the recordings in `directory` that one starting at `time` could overlap.
pub(crate) fn find_overlap_end(directory: &Path, time: SystemTime) -> Option<SystemTime> {
    let paths = directory
        .read_dir()
        .ok()?
        .flatten()
        .map(|entry| entry.path());
    let mut files = Vec::from_iter(paths.filter_map(|path| Some((parse_file_name(&path)?, path))));
    files.sort();
    let mut end_time = time;
    for (name_time, path) in files {
        if name_time + MAX_OVERLAP > time
            && name_time < end_time + MAX_OVERLAP
            && path.is_file()
            && let Ok(header) = File::open(path).and_then(read_header)
            && let Some(start_time) = header.start_time.filter(|_| !header.is_damaged)
        {
            end_time = end_time
                .max(start_time + MAX_OVERLAP.min(Duration::from_millis(header.duration_ms)));
        }
    }
    (end_time > time).then_some(end_time)
}

/// Refines the time in the file's name with its creation time, or else its modification time.
///
/// Copying a file loses the first and may lose the second. `first_write` is the span of its first
/// cluster.
pub(super) fn estimate_start_time(
    path: &Path,
    metadata: &Metadata,
    first_write: Duration,
    duration: Duration,
) -> SystemTime {
    let subtract = |time: std::io::Result<SystemTime>, span| time.ok()?.checked_sub(span);
    let from_creation = subtract(metadata.created(), first_write);
    let from_modification = subtract(metadata.modified(), duration + LAST_WRITE_DELAY);
    let Some(name_time) = parse_file_name(path) else {
        return from_modification.map_or(SystemTime::UNIX_EPOCH, |time| {
            time.max(SystemTime::UNIX_EPOCH)
        });
    };
    let end_time = name_time + NAME_RESOLUTION;
    [from_creation, from_modification]
        .into_iter()
        .flatten()
        .find(|time| (name_time - LAST_WRITE_DELAY..end_time + LAST_WRITE_DELAY).contains(time))
        .map_or(name_time + NAME_RESOLUTION / 2, |time| {
            time.clamp(name_time, end_time)
        })
}

/// Parses the start of a name such as `2027-01-08T09-30-00Z_Leuven.mkv`.
fn parse_file_name(path: &Path) -> Option<SystemTime> {
    let name = path.file_name()?.to_string_lossy();
    let (date, time) = name.get(.."2027-01-08T09-30-00Z".len())?.split_once('T')?;
    humantime::parse_rfc3339(&format!("{date}T{}", time.replace('-', ":"))).ok()
}
