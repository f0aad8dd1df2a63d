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

/// The time in ms of each audio packet that a file has exactly once, by its hash.
type PacketTimes = HashMap<u64, u64>;

/// Dates each file so that its audio packets coincide with those in an earlier file of its turn.
pub(crate) fn align_files(seminar: Seminar) -> Seminar {
    let mut files = seminar.files.clone();
    let has_second_campus = (0..files.len()).any(|index| {
        files[..index]
            .iter()
            .any(|other| is_overlapping(other, &files[index]))
    });
    if !has_second_campus {
        return seminar;
    }
    // The rendering reports a file that cannot be read.
    let packet_times = Vec::from_iter(
        files
            .iter()
            .map(|file| read_packet_times(file).unwrap_or_default()),
    );
    for (index, own_times) in packet_times.iter().enumerate() {
        let file = &files[index];
        let references = files[..index].iter().zip(&packet_times);
        let start_time = references
            .filter(|(other, _)| is_same_turn(other, file))
            .find_map(|(other, times)| {
                // A turn may be shorter than the clocks' difference. A replayed clip is no copy of one.
                let min_count = match is_overlapping(other, file) {
                    true => 0,
                    false => times.len().min(own_times.len()) / 2,
                };
                find_start_time(other.summary.start_time, times, own_times, min_count)
            });
        files[index].summary.start_time = start_time.unwrap_or(file.summary.start_time);
    }
    files.sort_by_key(|file| file.summary.start_time);
    Seminar::new(files, seminar.title)
}

fn is_same_turn(file: &SeminarFile, other: &SeminarFile) -> bool {
    file.summary.turn_id.is_some() && file.summary.turn_id == other.summary.turn_id
}

fn is_overlapping(earlier: &SeminarFile, later: &SeminarFile) -> bool {
    let end_time = earlier.summary.start_time + Duration::from_millis(earlier.summary.duration_ms);
    is_same_turn(earlier, later) && later.summary.start_time + MIN_OVERLAP <= end_time
}

/// Returns the start of the file with `times_ms` on the reference's clock, by the median of at least `min_count` common packets.
fn find_start_time(
    reference_start_time: SystemTime,
    reference_times_ms: &PacketTimes,
    times_ms: &PacketTimes,
    min_count: usize,
) -> Option<SystemTime> {
    let mut start_times = Vec::from_iter(times_ms.iter().filter_map(|(hash, &time_ms)| {
        let reference_offset = Duration::from_millis(*reference_times_ms.get(hash)?);
        (reference_start_time + reference_offset).checked_sub(Duration::from_millis(time_ms))
    }));
    start_times.sort_unstable();
    let count = start_times.len();
    (count >= min_count.max(MIN_COMMON_PACKET_COUNT)).then(|| start_times[count / 2])
}

fn read_packet_times(file: &SeminarFile) -> io::Result<PacketTimes> {
    let (file, mut times_ms) = (File::open(&file.path)?, HashMap::new());
    for frame in &read_contents(&file)?.frames[MediaKind::Audio as usize] {
        let mut hasher = DefaultHasher::new();
        frame.read_damaged_data(&file)?.hash(&mut hasher);
        let entry = times_ms.entry(hasher.finish());
        entry
            .and_modify(|time_ms| *time_ms = None)
            .or_insert(Some(frame.time_ms));
    }
    let entries = times_ms.into_iter();
    Ok(entries
        .filter_map(|(hash, time_ms)| Some((hash, time_ms?)))
        .collect())
}
