//! The files of one seminar on one timeline, and what they lack.

use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use lectern_record::{FileSummary, MIN_OUTAGE};

use crate::alignment::align_files;
use crate::grouping::select_title;

/// A longer time without any media is shortened to `SHORTENED_GAP_MS` in the video.
const MAX_GAP_MS: u64 = 60_000;
const SHORTENED_GAP_MS: u64 = 5000;
/// The resolution of the video's layout and cuts: three frames.
pub(crate) const TICK_MS: u64 = 200;

/// One recording.
#[derive(Clone, Debug)]
pub struct SeminarFile {
    /// Its location.
    pub path: PathBuf,
    /// Its length.
    pub byte_count: u64,
    /// The time of its last change.
    pub write_time: SystemTime,
    /// Whether a station is recording to it.
    pub is_growing: bool,
    /// Its speaker, times and outages.
    pub summary: FileSummary,
}

/// A time during which media was lost.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outage {
    /// The time from the start of the seminar.
    pub range_ms: Range<u64>,
    /// The speaker that was lost while others were received, or `None` if everything was lost.
    pub speaker_name: Option<String>,
}

/// Turns that belong together. Times in ms count from `start_time`.
#[derive(Clone, Debug)]
pub struct Seminar {
    /// The start of the first turn.
    pub start_time: SystemTime,
    /// The time until the end of the last turn.
    pub duration_ms: u64,
    /// The title that a presenter showed longest, or else any speaker. It may be empty.
    pub title: String,
    /// The files, in the order of their starts.
    pub files: Vec<SeminarFile>,
    /// The outages, in the order of their starts.
    pub outages: Vec<Outage>,
    /// The times without any media: breaks and total outages.
    pub(crate) gaps_ms: Vec<Range<u64>>,
}

impl Seminar {
    /// `files` are at least one.
    pub(crate) fn new(mut files: Vec<SeminarFile>) -> Self {
        align_files(&mut files);
        let mut seminar = Self {
            start_time: files[0].summary.start_time,
            duration_ms: 0,
            title: select_title(&files),
            files,
            outages: Vec::new(),
            gaps_ms: Vec::new(),
        };
        let spans = seminar.files.iter().map(|file| seminar.get_span_ms(file));
        seminar.duration_ms = spans.map(|span| span.end).max().unwrap_or(0);
        let received = (seminar.files.iter()).flat_map(|file| seminar.list_received_ms(file));
        seminar.gaps_ms = subtract_ranges(0..seminar.duration_ms, received.collect());
        seminar.outages = seminar.find_outages();
        seminar
    }

    /// Returns an identifier that is safe in a URL and a file name, such as `2027-01-08T09-30-00Z`.
    pub fn get_id(&self) -> String {
        humantime::format_rfc3339_seconds(self.start_time)
            .to_string()
            .replace(':', "-")
    }

    /// Returns the length of all files, which changes whenever more of the seminar is recorded.
    pub fn count_bytes(&self) -> u64 {
        self.files.iter().map(|file| file.byte_count).sum()
    }

    /// Returns whether a station is recording to one of the files.
    pub fn is_growing(&self) -> bool {
        self.files.iter().any(|file| file.is_growing)
    }

    /// Returns whether the last speaker was lost, so that the seminar may have continued.
    pub fn is_cut_off(&self) -> bool {
        let last_file = (self.files.iter()).max_by_key(|file| self.get_span_ms(file).end);
        !self.is_growing() && last_file.is_some_and(|file| file.summary.is_cut_off)
    }

    /// Returns each speaker's name once, in the order of their first turns.
    pub fn list_speakers(&self) -> Vec<&str> {
        let mut names = Vec::new();
        for file in &self.files {
            if !names.contains(&&*file.summary.speaker_name) {
                names.push(&*file.summary.speaker_name);
            }
        }
        names
    }

    /// Returns the time during which everything was lost.
    pub fn compute_lost_ms(&self) -> u64 {
        let outages = self
            .outages
            .iter()
            .filter(|outage| outage.speaker_name.is_none());
        outages.map(|outage| get_length(&outage.range_ms)).sum()
    }

    /// Returns the time for which a speaker's sound and pages are missing, summed over the speakers.
    ///
    /// Unlike the outages, it includes the shortest gaps. Files of format 2 do not state it.
    pub fn compute_missing_sound_ms(&self) -> u64 {
        self.sum_missing(|summary| summary.missing_base_ms)
    }

    /// Returns the size of the missing frames of cameras and moving screens.
    pub fn compute_missing_picture_bytes(&self) -> u64 {
        self.sum_missing(|summary| summary.missing_picture_bytes)
    }

    /// Returns a phrase such as `lacks 2 s of sound and 14 MB of moving pictures`, unless no gap is known.
    pub fn describe_missing_parts(&self) -> Option<String> {
        let sound = match self.compute_missing_sound_ms() {
            0 => None,
            time_ms @ ..1000 => Some(format!("{time_ms} ms of sound")),
            time_ms => Some(format!("{} of sound", format_duration(time_ms))),
        };
        let pictures = match self.compute_missing_picture_bytes() {
            0 => None,
            count @ ..1_000_000 => Some(format!("{} kB of moving pictures", count.div_ceil(1000))),
            count => Some(format!("{} MB of moving pictures", count / 1_000_000)),
        };
        let parts = Vec::from_iter(sound.into_iter().chain(pictures));
        (!parts.is_empty()).then(|| format!("lacks {}", parts.join(" and ")))
    }

    /// Of several campuses' files that cover the same part of a turn, only the fullest counts.
    fn sum_missing(&self, get_amount: impl Fn(&FileSummary) -> u64) -> u64 {
        let is_covered = |(index, file): &(usize, &SeminarFile)| {
            let span = self.get_span_ms(file);
            self.files.iter().enumerate().any(|(other_index, other)| {
                is_same_turn(file, other)
                    && self
                        .get_span_ms(other)
                        .contains(&span.start.midpoint(span.end))
                    && (get_amount(&other.summary), other_index)
                        < (get_amount(&file.summary), *index)
            })
        };
        let files = self
            .files
            .iter()
            .enumerate()
            .filter(|entry| !is_covered(entry));
        files.fold(0, |sum, (_, file)| {
            sum.saturating_add(get_amount(&file.summary))
        })
    }

    /// Returns the position of `time_ms` in the exported video, which shortens long gaps.
    pub fn convert_to_video_ms(&self, time_ms: u64) -> u64 {
        let removed_ms = self
            .list_cuts_ms()
            .map(|cut| cut.end.min(time_ms).saturating_sub(cut.start));
        time_ms - removed_ms.sum::<u64>()
    }

    /// Returns the times that the video omits. They are whole ticks.
    pub(crate) fn list_cuts_ms(&self) -> impl Iterator<Item = Range<u64>> {
        let long_gaps = self
            .gaps_ms
            .iter()
            .filter(|gap| get_length(gap) > MAX_GAP_MS);
        long_gaps.map(|gap| {
            (gap.start + SHORTENED_GAP_MS).next_multiple_of(TICK_MS)..gap.end / TICK_MS * TICK_MS
        })
    }

    pub(crate) fn get_span_ms(&self, file: &SeminarFile) -> Range<u64> {
        let offset = file.summary.start_time.duration_since(self.start_time);
        let start_ms = offset.unwrap_or_default().as_millis() as u64;
        start_ms..start_ms + file.summary.duration_ms
    }

    /// Returns the outages of `file`, without overlaps.
    pub(crate) fn list_outages_ms(&self, file: &SeminarFile) -> Vec<Range<u64>> {
        let span = self.get_span_ms(file);
        let outages = file.summary.outages_ms.iter();
        let outages = outages.map(|range| span.start + range.start..span.start + range.end);
        subtract_ranges(
            span.clone(),
            subtract_ranges(span.clone(), outages.collect()),
        )
    }

    fn list_received_ms(&self, file: &SeminarFile) -> Vec<Range<u64>> {
        subtract_ranges(self.get_span_ms(file), self.list_outages_ms(file))
    }

    fn find_outages(&self) -> Vec<Outage> {
        let is_long = |length_ms| Duration::from_millis(length_ms) > MIN_OUTAGE;
        // A gap is a break, except while a speaker was lost.
        let list_lost_parts = |gap: &Range<u64>| {
            let mut lost_ranges = Vec::new();
            for file in &self.files {
                let end_ms = self.get_span_ms(file).end;
                lost_ranges.extend(self.list_outages_ms(file));
                if file.summary.is_cut_off && gap.contains(&end_ms) {
                    lost_ranges.push(end_ms..gap.end);
                }
            }
            subtract_ranges(gap.clone(), subtract_ranges(gap.clone(), lost_ranges))
        };
        let mut outages: Vec<_> = (self.gaps_ms.iter().flat_map(list_lost_parts))
            .filter(|range| is_long(get_length(range)))
            .map(|range_ms| Outage {
                range_ms,
                speaker_name: None,
            })
            .collect();
        for (index, file) in self.files.iter().enumerate() {
            let mut excluded_ms = self.gaps_ms.clone();
            for (other_index, other) in self.files.iter().enumerate() {
                // Another file of the turn fills an outage, or has listed it.
                if is_same_turn(file, other) && other_index < index {
                    excluded_ms.push(self.get_span_ms(other));
                } else if is_same_turn(file, other) {
                    excluded_ms.extend(self.list_received_ms(other));
                }
            }
            let ranges = self.list_outages_ms(file).into_iter();
            let ranges = ranges.flat_map(|range| subtract_ranges(range, excluded_ms.clone()));
            outages.extend(
                ranges
                    .filter(|range| is_long(get_length(range)))
                    .map(|range_ms| Outage {
                        range_ms,
                        speaker_name: Some(file.summary.speaker_name.clone()),
                    }),
            );
        }
        outages.sort_by_key(|outage| outage.range_ms.start);
        outages
    }
}

fn is_same_turn(file: &SeminarFile, other: &SeminarFile) -> bool {
    file.summary.turn_id.is_some() && file.summary.turn_id == other.summary.turn_id
}

/// Returns the parts of `range` that are in none of `holes`.
fn subtract_ranges(range: Range<u64>, mut holes: Vec<Range<u64>>) -> Vec<Range<u64>> {
    holes.retain(|hole| !hole.is_empty());
    holes.sort_by_key(|hole| hole.start);
    let mut parts = Vec::new();
    let mut start = range.start;
    for hole in holes {
        parts.push(start..hole.start.min(range.end));
        start = start.max(hole.end);
    }
    parts.push(start..range.end);
    parts.retain(|part| !part.is_empty());
    parts
}

pub(crate) fn get_length(range: &Range<u64>) -> u64 {
    range.end - range.start
}

/// Formats a duration with its two largest units, such as `10 min 3 s`.
pub fn format_duration(duration_ms: u64) -> String {
    match (duration_ms + 500) / 1000 {
        seconds @ ..60 => format!("{seconds} s"),
        seconds @ ..3600 => format!("{} min {} s", seconds / 60, seconds % 60),
        seconds => format!("{} h {} min", seconds / 3600, seconds / 60 % 60),
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use lectern_record::ShownTitle;

    use super::*;
    use crate::grouping::group_files;

    pub(crate) fn build_file(
        start_s: u64,
        duration_s: u64,
        title: &str,
        is_cut_off: bool,
    ) -> SeminarFile {
        SeminarFile {
            path: PathBuf::new(),
            byte_count: 0,
            write_time: SystemTime::UNIX_EPOCH,
            is_growing: false,
            summary: FileSummary {
                speaker_name: "Namur".into(),
                titles: vec![ShownTitle {
                    text: title.into(),
                    is_presenter: true,
                    range_ms: 0..1000 * duration_s,
                }],
                turn_id: None,
                file_id: None,
                sender_clock: None,
                clock_offsets: Vec::new(),
                start_time: SystemTime::UNIX_EPOCH + Duration::from_secs(start_s),
                duration_ms: 1000 * duration_s,
                outages_ms: Vec::new(),
                is_cut_off,
                seminar_ids: Vec::new(),
                previous_seminar_end_time: None,
                seminar_end_time: None,
                missing_base_ms: 0,
                missing_picture_bytes: 0,
            },
        }
    }

    #[test]
    fn outage_that_another_file_of_its_turn_fills_is_not_listed() {
        let outages_ms = [(1, 10_000..30_000), (1, 20_000..40_000), (2, 0..0)];
        let files = outages_ms.map(|(turn_id, outage_ms)| {
            let mut file = build_file(0, 100, "", false);
            (file.summary.turn_id, file.summary.outages_ms) = (Some(turn_id), vec![outage_ms]);
            file
        });
        let expected = Outage {
            range_ms: 20_000..30_000,
            speaker_name: Some("Namur".into()),
        };
        assert_eq!(group_files(files.into())[0].outages, [expected]);
    }

    #[test]
    fn break_after_an_outage_and_a_release_is_not_lost() {
        let mut first = build_file(0, 100, "", false);
        first.summary.outages_ms.push(97_000..100_000);
        let seminars = group_files(vec![first, build_file(700, 100, "", false)]);
        assert_eq!(seminars[0].compute_lost_ms(), 3000);
    }

    #[test]
    fn gap_after_a_turn_that_was_cut_off_is_an_outage() {
        let seminars = group_files(vec![
            build_file(0, 100, "", true),
            build_file(700, 100, "", true),
        ]);
        assert_eq!(seminars[0].compute_lost_ms(), 600_000);
        assert_eq!(seminars[0].convert_to_video_ms(800_000), 205_000);
    }
}
