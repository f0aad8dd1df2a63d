//! Moves the files of one seminar onto one clock.
//!
//! Each speaker dates its own files, and its wall clock may be wrong. But a file also has that
//! speaker's media clock, and the offsets of the media clocks of the speakers that it heard.

use std::time::{Duration, SystemTime};

use lectern_record::FileSummary;

use crate::seminar::SeminarFile;

const TICKS_PER_MS: i64 = 90;

/// Dates `files` by the wall clock of the first presenter, and sorts them by their starts.
///
/// A file that no offset links to the others moves with a file of its station, or else keeps its date.
pub(crate) fn align_files(files: &mut [SeminarFile]) {
    files.sort_by_key(|file| file.summary.start_time);
    let summaries = Vec::from_iter(files.iter().map(|file| &file.summary));
    let mut shifts_ms: Vec<Option<i64>> = vec![None; files.len()];
    while let Some((index, shift_ms)) = select_reference(&summaries, &shifts_ms) {
        shifts_ms[index] = Some(shift_ms);
        let mut references = vec![(summaries[index], shift_ms)];
        while let Some((reference, reference_shift_ms)) = references.pop() {
            for (summary, shift_ms) in summaries.iter().zip(&mut shifts_ms) {
                if shift_ms.is_none()
                    && let Some(distance_ms) = find_distance_ms(reference, summary)
                        .or_else(|| Some(-find_distance_ms(summary, reference)?))
                {
                    let error_ms = distance_ms - get_date_distance_ms(reference, summary);
                    references.push((summary, *shift_ms.insert(reference_shift_ms + error_ms)));
                }
            }
        }
    }
    for (file, shift_ms) in files.iter_mut().zip(shifts_ms.into_iter().flatten()) {
        let (time, shift) = (
            file.summary.start_time,
            Duration::from_millis(shift_ms.unsigned_abs()),
        );
        file.summary.start_time = match shift_ms < 0 {
            true => (time - shift).max(SystemTime::UNIX_EPOCH),
            false => time + shift,
        };
    }
    files.sort_by_key(|file| file.summary.start_time);
}

/// Returns the index and the shift of the next file that has none, and that no offset reaches.
fn select_reference(summaries: &[&FileSummary], shifts_ms: &[Option<i64>]) -> Option<(usize, i64)> {
    let indices = (0..summaries.len()).filter(|&index| shifts_ms[index].is_none());
    let find_station_shift = |index: usize| {
        let others = (summaries.iter().zip(shifts_ms))
            .filter(|(other, _)| other.speaker_name == summaries[index].speaker_name);
        Some((
            index,
            others.filter_map(|(_, shift_ms)| *shift_ms).next_back()?,
        ))
    };
    let is_guest = |index: &usize| {
        !summaries[*index]
            .titles
            .iter()
            .any(|title| title.is_presenter)
    };
    (indices.clone().find_map(find_station_shift))
        .or_else(|| Some((indices.min_by_key(is_guest)?, 0)))
}

/// Returns the time from the start of `file` to that of `other`, if `file` has the clock of `other`.
fn find_distance_ms(file: &FileSummary, other: &FileSummary) -> Option<i64> {
    let ticks = other.sender_clock?.wrapping_sub(file.sender_clock?);
    // The clocks wrap every 13 h, so an estimate selects the period.
    let (ticks, estimate_ms) = if file.turn_id == other.turn_id {
        (ticks, get_date_distance_ms(file, other))
    } else {
        let offset =
            (file.clock_offsets.iter()).find(|offset| Some(offset.turn_id) == other.turn_id)?;
        let estimate_ms = offset.time_ms as i64 - other.duration_ms as i64 / 2;
        (ticks.wrapping_sub(offset.ticks), estimate_ms)
    };
    let error_ticks = ticks.wrapping_sub((estimate_ms * TICKS_PER_MS) as u32) as i32;
    Some(estimate_ms + i64::from(error_ticks) / TICKS_PER_MS)
}

fn get_date_distance_ms(file: &FileSummary, other: &FileSummary) -> i64 {
    match other.start_time.duration_since(file.start_time) {
        Ok(distance) => distance.as_millis() as i64,
        Err(error) => -(error.duration().as_millis() as i64),
    }
}

#[cfg(test)]
mod tests {
    use lectern_record::ClockOffset;

    use super::*;
    use crate::seminar::tests::build_file;

    /// Returns the file of a turn that starts at `start_s`, by a speaker whose two clocks are offset.
    fn build_turn(name: &str, turn_id: u64, start_s: u64, wall_offset_s: u64) -> SeminarFile {
        let mut file = build_file(start_s + wall_offset_s, 100, "", false);
        let summary = &mut file.summary;
        (summary.speaker_name, summary.turn_id) = (name.into(), Some(turn_id));
        summary.titles[0].is_presenter = turn_id == 1;
        summary.sender_clock = Some(read_clock(turn_id, start_s));
        file
    }

    fn read_clock(turn_id: u64, time_s: u64) -> u32 {
        (turn_id * 4_290_000_000 + 90_000 * time_s) as u32
    }

    fn add_offset(file: &mut SeminarFile, turn_id: u64) {
        let ticks =
            read_clock(turn_id, 0).wrapping_sub(read_clock(file.summary.turn_id.unwrap(), 0));
        file.summary.clock_offsets.push(ClockOffset {
            time_ms: 0,
            turn_id,
            ticks,
        });
    }

    fn list_starts_s(mut files: Vec<SeminarFile>) -> Vec<u64> {
        align_files(&mut files);
        let times = files.iter().map(|file| {
            file.summary
                .start_time
                .duration_since(SystemTime::UNIX_EPOCH)
        });
        times.map(|time| time.unwrap().as_secs()).collect()
    }

    #[test]
    fn speakers_with_wrong_clocks_are_dated_by_the_presenters() {
        let mut files = vec![
            build_turn("Leuven", 1, 0, 1_000_000),
            build_turn("Namur", 2, 30, 0),
            build_turn("Ghent", 3, 140, 9_000_000),
            // Its station has restarted, and has heard nobody since.
            build_turn("Namur", 4, 300, 0),
        ];
        add_offset(&mut files[0], 2);
        add_offset(&mut files[2], 2);
        assert_eq!(
            list_starts_s(files),
            [0, 30, 140, 300].map(|time_s| time_s + 1_000_000)
        );
    }

    #[test]
    #[should_panic(expected = "the turn is listed twice")]
    fn known_issue_old_files_of_a_second_campus_keep_its_clock() {
        let files = [0, 200].map(|wall_offset_s| {
            let mut file = build_turn("Leuven", 1, 0, wall_offset_s);
            file.summary.sender_clock = None;
            file
        });
        assert_eq!(
            list_starts_s(files.into()),
            [0, 0],
            "the turn is listed twice"
        );
    }

    #[test]
    fn files_of_one_turn_follow_its_media_clock_through_its_wraps() {
        // The speaker's wall clock stepped before a second campus began to record it.
        let files = vec![
            build_turn("Leuven", 1, 0, 0),
            build_turn("Leuven", 1, 100_000, 3600),
        ];
        assert_eq!(list_starts_s(files), [0, 100_000]);
    }
}
