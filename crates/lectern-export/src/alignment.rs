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
/// The least common sound of files that share under half of their sound, and no time by their clocks.
const MIN_PARTIAL_DURATION_MS: u64 = 10_000;

/// The time in ms of each audio packet that a file has exactly once, by its hash.
type PacketTimes = HashMap<u64, u64>;

/// Dates each file so that its audio packets coincide with those in another file of its turn.
///
/// A file without common packets moves with the nearest aligned file of its recording process.
pub(crate) fn align_files(seminar: Seminar) -> Seminar {
    if !has_second_campus(&seminar) {
        return seminar;
    }
    let mut files = seminar.files;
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

/// Returns whether two files of one turn may be on different clocks.
pub(crate) fn has_second_campus(Seminar { files, .. }: &Seminar) -> bool {
    files.iter().enumerate().any(|(index, file)| {
        (files[..index].iter())
            .any(|other| is_overlapping(other, file) || has_other_clock(other, file))
    })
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
                let (earlier, later) = (&files[index.min(reference)], &files[index.max(reference)]);
                let compute_min_count = |offset_ms| {
                    let half_count = times.len().min(own_times.len()) / 2;
                    if is_overlapping(earlier, later) {
                        0
                    } else if has_same_clock(earlier, later) {
                        half_count
                    } else {
                        let overlap_count = count_overlapping_packets(times, own_times, offset_ms);
                        let min_count = MIN_PARTIAL_DURATION_MS / compute_packet_interval_ms(times);
                        half_count.min((min_count as usize).max(overlap_count * 95 / 100))
                    }
                };
                let offset = find_offset(times, own_times)
                    .filter(|&(offset_ms, count)| count >= compute_min_count(offset_ms));
                start_times[index] = offset.and_then(|(offset_ms, _)| {
                    let distance = Duration::from_millis(offset_ms.unsigned_abs());
                    match offset_ms < 0 {
                        true => reference_time.checked_sub(distance),
                        false => reference_time.checked_add(distance),
                    }
                });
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

pub(crate) fn is_same_turn(file: &SeminarFile, other: &SeminarFile) -> bool {
    file.summary.turn_id.is_some() && file.summary.turn_id == other.summary.turn_id
}

/// Returns whether two processes are known to have recorded these files of one turn.
pub(crate) fn has_other_clock(file: &SeminarFile, other: &SeminarFile) -> bool {
    let clock_ids = file.summary.clock_id.zip(other.summary.clock_id);
    is_same_turn(file, other) && clock_ids.is_some_and(|(id, other_id)| id != other_id)
}

pub(crate) fn has_same_clock(file: &SeminarFile, other: &SeminarFile) -> bool {
    file.summary.clock_id.is_some() && file.summary.clock_id == other.summary.clock_id
}

fn is_overlapping(earlier: &SeminarFile, later: &SeminarFile) -> bool {
    let end_time = earlier.summary.start_time + Duration::from_millis(earlier.summary.duration_ms);
    is_same_turn(earlier, later) && later.summary.start_time + MIN_OVERLAP <= end_time
}

/// Returns the median time from the reference's start to that of the file with `times_ms`, and the number of common packets.
fn find_offset(reference_times_ms: &PacketTimes, times_ms: &PacketTimes) -> Option<(i64, usize)> {
    let mut offsets_ms =
        Vec::from_iter(times_ms.iter().filter_map(|(hash, &time_ms)| {
            reference_times_ms.get(hash)?.checked_signed_diff(time_ms)
        }));
    offsets_ms.sort_unstable();
    let count = offsets_ms.len();
    (count >= MIN_COMMON_PACKET_COUNT).then(|| (offsets_ms[count / 2], count))
}

/// Returns the median time between two packets, within the 10 to 120 ms that Opus packets have in practice.
fn compute_packet_interval_ms(times_ms: &PacketTimes) -> u64 {
    let mut times_ms = Vec::from_iter(times_ms.values());
    times_ms.sort_unstable();
    let mut intervals_ms = Vec::from_iter(times_ms.windows(2).map(|pair| pair[1] - pair[0]));
    intervals_ms.sort_unstable();
    let median_ms = intervals_ms.get(intervals_ms.len() / 2).copied();
    median_ms.unwrap_or_default().clamp(10, 120)
}

/// Returns how many packets two files can have in common if the second starts `offset_ms` after the reference.
fn count_overlapping_packets(
    reference_times_ms: &PacketTimes,
    times_ms: &PacketTimes,
    offset_ms: i64,
) -> usize {
    let count_packets = |own: &PacketTimes, other: &PacketTimes, offset_ms: i64| {
        let span = other.values().min()..=other.values().max();
        let times = own
            .values()
            .map(|time_ms| time_ms.checked_add_signed(offset_ms));
        times
            .filter(|time_ms| span.contains(&time_ms.as_ref()))
            .count()
    };
    count_packets(times_ms, reference_times_ms, offset_ms).min(count_packets(
        reference_times_ms,
        times_ms,
        offset_ms.saturating_neg(),
    ))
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::seminar::tests::build_file;

    #[test]
    fn short_common_part_aligns_two_campuses_unless_it_is_a_replayed_clip() {
        let files = [(1, 0), (2, 100)].map(|(clock_id, start_s)| {
            let mut file = build_file(start_s, 60, "", false);
            (file.summary.turn_id, file.summary.clock_id) = (Some(1), Some(clock_id));
            file
        });
        // Each number stands for the 100 packets of one second. The first file has 0 to 59.
        let date_packets = |seconds: Vec<u64>| {
            let hashes = seconds
                .into_iter()
                .flat_map(|second| 100 * second..100 * (second + 1));
            PacketTimes::from_iter(hashes.zip((0..).step_by(10)))
        };
        let continuation = Vec::from_iter(40..100);
        let replay = Vec::from_iter((100..130).chain(20..35).chain(130..145));
        let short_replay = Vec::from_iter((57..60).chain(100..157));
        let final_replay = Vec::from_iter((100..101).chain(44..59).chain(101..145));
        for (seconds, expected_start_s) in [
            (continuation, 40),
            (replay, 100),
            (short_replay, 100),
            (final_replay, 100),
        ] {
            let packet_times = [Vec::from_iter(0..60), seconds].map(date_packets);
            let expected = SystemTime::UNIX_EPOCH + Duration::from_secs(expected_start_s);
            assert_eq!(compute_start_times(&files, &packet_times)[1], expected);
        }
        // These files have packets of 20 ms, and 14 s in common.
        let packet_times = [0..3000, 2300..5300]
            .map(|hashes| PacketTimes::from_iter(hashes.zip((0..).step_by(20))));
        let expected = SystemTime::UNIX_EPOCH + Duration::from_secs(46);
        assert_eq!(compute_start_times(&files, &packet_times)[1], expected);
    }
}
