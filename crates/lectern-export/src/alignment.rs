//! Moves the files in which several campuses recorded one turn onto one clock.

use std::collections::HashMap;
use std::fs::File;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::time::{Duration, SystemTime};

use lectern_record::read_contents;
use lectern_types::MediaKind;

use crate::seminar::{Seminar, SeminarFile};

/// Consecutive files of one station overlap less, or have equal times for their common packets.
const MIN_OVERLAP: Duration = Duration::from_secs(2);
/// Fewer common packets may be equal by chance.
const MIN_COMMON_PACKET_COUNT: usize = 10;

/// Dates each file so that its audio packets coincide with those in an earlier file of its turn.
pub(crate) fn align_files(seminar: Seminar) -> Seminar {
    let mut files = seminar.files;
    for index in 1..files.len() {
        let file = &files[index];
        let mut references = files[..index]
            .iter()
            .filter(|other| is_overlapping(other, file));
        // The rendering reports a file that cannot be read.
        if let Some(time) = references.find_map(|other| find_start_time(other, file).ok()?) {
            files[index].summary.start_time = time;
        }
    }
    files.sort_by_key(|file| file.summary.start_time);
    Seminar::new(files, seminar.title)
}

fn is_overlapping(earlier: &SeminarFile, later: &SeminarFile) -> bool {
    let (earlier, later) = (&earlier.summary, &later.summary);
    let end_time = earlier.start_time + Duration::from_millis(earlier.duration_ms);
    earlier.turn_id.is_some()
        && earlier.turn_id == later.turn_id
        && later.start_time + MIN_OVERLAP <= end_time
}

/// Returns the start of `file` on the clock of `reference`, by the median of their common packets.
fn find_start_time(reference: &SeminarFile, file: &SeminarFile) -> io::Result<Option<SystemTime>> {
    let (reference_times_ms, times_ms) = (read_packet_times(reference)?, read_packet_times(file)?);
    let mut start_times = Vec::from_iter(times_ms.into_iter().filter_map(|(hash, time_ms)| {
        let reference_offset = Duration::from_millis((*reference_times_ms.get(&hash)?)?);
        (reference.summary.start_time + reference_offset)
            .checked_sub(Duration::from_millis(time_ms?))
    }));
    start_times.sort_unstable();
    let count = start_times.len();
    Ok((count >= MIN_COMMON_PACKET_COUNT).then(|| start_times[count / 2]))
}

/// Returns the time in ms of each audio packet by its hash, or `None` if it recurs, as silence does.
fn read_packet_times(file: &SeminarFile) -> io::Result<HashMap<u64, Option<u64>>> {
    let (file, mut times_ms) = (File::open(&file.path)?, HashMap::new());
    for frame in &read_contents(&file)?.frames[MediaKind::Audio as usize] {
        let mut hasher = DefaultHasher::new();
        frame.read_damaged_data(&file)?.hash(&mut hasher);
        let entry = times_ms.entry(hasher.finish());
        entry
            .and_modify(|time_ms| *time_ms = None)
            .or_insert(Some(frame.time_ms));
    }
    Ok(times_ms)
}
