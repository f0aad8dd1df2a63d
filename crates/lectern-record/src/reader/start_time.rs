//! The start of a file of 0.2.0, whose name has it only to the second.

use std::fs::Metadata;
use std::path::Path;
use std::time::{Duration, SystemTime};

/// The mean time from the last frame to the last write.
const LAST_WRITE_DELAY: Duration = Duration::from_millis(250);
const NAME_RESOLUTION: Duration = Duration::from_secs(1);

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
