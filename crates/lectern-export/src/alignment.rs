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

/// Dates each file so that its audio packets coincide with those in another file of its turn.
///
/// A file without common packets moves with the nearest aligned file of its recording process.
pub(crate) fn align_files(seminar: Seminar) -> Seminar {
    let mut files = seminar.files.clone();
    let has_second_campus = (0..files.len()).any(|index| {
        files[..index].iter().any(|other| {
            is_overlapping(other, &files[index]) || has_other_clock(other, &files[index])
        })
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
    let start_times = compute_start_times(&files, &packet_times);
    for (file, start_time) in files.iter_mut().zip(start_times) {
        file.summary.start_time = start_time;
    }
    files.sort_by_key(|file| file.summary.start_time);
    Seminar::new(files, seminar.title)
}

/// Returns the start of each of the sorted `files` on the clock of the first one.
fn compute_start_times(files: &[SeminarFile], packet_times: &[PacketTimes]) -> Vec<SystemTime> {
    let mut start_times = vec![None; files.len()];
    while let Some(dated_file) = date_next_file(files, &start_times) {
        start_times[dated_file.0] = Some(dated_file.1);
        let mut references = vec![dated_file];
        while let Some((reference, reference_time)) = references.pop() {
            for (index, file) in files.iter().enumerate() {
                if start_times[index].is_some() || !is_same_turn(&files[reference], file) {
                    continue;
                }
                let (times, own_times) = (&packet_times[reference], &packet_times[index]);
                // A turn may be shorter than the clocks' difference. A replayed clip is no copy of one.
                let min_count = match is_overlapping(
                    &files[index.min(reference)],
                    &files[index.max(reference)],
                ) {
                    true => 0,
                    false => times.len().min(own_times.len()) / 2,
                };
                start_times[index] = find_start_time(reference_time, times, own_times, min_count);
                references.extend(start_times[index].map(|time| (index, time)));
            }
        }
    }
    start_times.into_iter().flatten().collect()
}

/// Returns the index and the start of the undated file that is nearest to a dated one of its clock.
///
/// If no such pair exists, the first undated file keeps its own start.
fn date_next_file(
    files: &[SeminarFile],
    start_times: &[Option<SystemTime>],
) -> Option<(usize, SystemTime)> {
    let undated_indices = (0..files.len()).filter(|&index| start_times[index].is_none());
    let candidates = undated_indices.clone().flat_map(|index| {
        let summary = &files[index].summary;
        files
            .iter()
            .zip(start_times)
            .filter_map(move |(other, &aligned_time)| {
                let aligned_time = aligned_time?;
                if summary.clock_id? != other.summary.clock_id? {
                    return None;
                }
                Some(
                    match summary.start_time.duration_since(other.summary.start_time) {
                        Ok(distance) => (distance, index, aligned_time.checked_add(distance)?),
                        Err(error) => (
                            error.duration(),
                            index,
                            aligned_time.checked_sub(error.duration())?,
                        ),
                    },
                )
            })
    });
    let nearest = candidates.min().map(|(_, index, time)| (index, time));
    nearest.or_else(|| {
        undated_indices
            .map(|index| (index, files[index].summary.start_time))
            .next()
    })
}

fn is_same_turn(file: &SeminarFile, other: &SeminarFile) -> bool {
    file.summary.turn_id.is_some() && file.summary.turn_id == other.summary.turn_id
}

/// Returns whether two processes are known to have recorded these files of one turn.
pub(crate) fn has_other_clock(file: &SeminarFile, other: &SeminarFile) -> bool {
    let clock_ids = file.summary.clock_id.zip(other.summary.clock_id);
    is_same_turn(file, other) && clock_ids.is_some_and(|(id, other_id)| id != other_id)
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
