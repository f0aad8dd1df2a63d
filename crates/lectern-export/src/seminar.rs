//! Groups files into seminars, and finds what their outages cost.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use lectern_record::{FileSummary, MIN_OUTAGE, ShownTitle};
use lectern_types::SeminarId;

use crate::alignment::{has_other_clock, has_same_clock, is_same_turn};

/// A turn that starts this long after all earlier ones ended begins a new seminar.
const MAX_BREAK: Duration = Duration::from_secs(20 * 60);
/// The same, if the title changes. A hand-over may change the title within a seminar.
const MAX_BREAK_WITH_NEW_TITLE: Duration = Duration::from_secs(30);
/// A recorder dates its files after those that its clock is behind by less than this.
const MIN_CLOCK_STEP: Duration = Duration::from_secs(24 * 3600);
/// A presenter's station announces the previous title until its user edits it. Up to this time of
/// that title then counts only a tenth.
const MAX_EDIT_DELAY_MS: u64 = 300_000;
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
    /// `files` are in the order of their starts, and are at least one.
    pub(crate) fn new(mut files: Vec<SeminarFile>, title: String) -> Self {
        remove_clock_steps(&mut files);
        let mut seminar = Self {
            start_time: files[0].summary.start_time,
            duration_ms: 0,
            title,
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

/// Shortens each gap above [`MIN_CLOCK_STEP`] between the sorted `files` of one seminar to [`SHORTENED_GAP_MS`].
fn remove_clock_steps(files: &mut [SeminarFile]) {
    let (mut end_time, mut offset) = (files[0].summary.start_time, Duration::ZERO);
    for SeminarFile { summary, .. } in files {
        let gap = summary
            .start_time
            .duration_since(end_time)
            .unwrap_or_default();
        end_time = end_time.max(get_end_time(summary));
        if gap > MIN_CLOCK_STEP {
            offset += gap - Duration::from_millis(SHORTENED_GAP_MS);
        }
        summary.start_time -= offset;
    }
}

/// Returns the seminars of `files`, oldest first.
pub(crate) fn group_files(mut files: Vec<SeminarFile>) -> Vec<Seminar> {
    files.sort_by_key(|file| file.summary.start_time);
    unify_ids(&mut files);
    let end_times: BTreeSet<_> = (files.iter())
        .flat_map(|file| {
            [
                file.summary.previous_seminar_end_time,
                file.summary.seminar_end_time,
            ]
        })
        .flatten()
        .collect();
    let mut files_by_previous_end = BTreeMap::<_, Vec<_>>::new();
    for file in files {
        // A file's first frames may have been captured before the end that it follows.
        let previous_end_time = end_times
            .range(..=file.summary.start_time)
            .next_back()
            .copied();
        let key = previous_end_time.max(file.summary.previous_seminar_end_time);
        files_by_previous_end.entry(key).or_default().push(file);
    }
    let mut groups: Vec<Vec<SeminarFile>> = Vec::new();
    for mut files in files_by_previous_end
        .into_values()
        .flat_map(split_at_breaks)
    {
        // A seminar that goes on under its ID was ended only by a timer's wrong guess, or on another campus's clock.
        if let Some(index) = groups.iter().rposition(|group| find_id(group).is_some())
            && compare_ids(&groups[index], &files) == Some(true)
            && !is_commanded_end_between(&groups[index], &files)
        {
            files = groups.drain(index..).flatten().chain(files).collect();
            files.sort_by_key(|file| file.summary.start_time);
        }
        match groups.iter_mut().rfind(|group| {
            is_continued_after_clock_step(group, &files)
                || is_second_campus(group, &files) && compare_ids(group, &files) == Some(true)
        }) {
            Some(group) => {
                group.extend(files);
                group.sort_by_key(|file| file.summary.start_time);
            }
            None => groups.push(files),
        }
    }
    let mut seminars: Vec<Seminar> = Vec::new();
    for files in join_campus_groups(groups) {
        let previous_title = seminars.last().map_or("", |seminar| &seminar.title);
        let title = select_title(&files, previous_title).map(|title| title.text.clone());
        seminars.push(Seminar::new(files, title.unwrap_or_default()));
    }
    seminars
}

/// Joins the parts into which the ends on two campuses' clocks have cut one seminar.
fn join_campus_groups(groups: Vec<Vec<SeminarFile>>) -> Vec<Vec<SeminarFile>> {
    let (mut clock_ids, mut shared_ids) = (BTreeMap::new(), BTreeSet::new());
    for file in groups.iter().flatten() {
        if let (Some(id), Some(clock_id)) = (get_own_id(file), file.summary.clock_id)
            && *clock_ids
                .entry((id, file.summary.turn_id))
                .or_insert(clock_id)
                != clock_id
        {
            shared_ids.insert(id);
        }
    }
    let is_same_seminar = |earlier: &[SeminarFile], later: &[SeminarFile]| {
        let mut pairs = (earlier.iter())
            .filter(|first| get_own_id(first).is_some_and(|id| shared_ids.contains(&id)))
            .flat_map(|first| later.iter().map(move |second| (first, second)))
            .filter(|(first, second)| get_own_id(first) == get_own_id(second))
            .peekable();
        pairs.peek().is_some()
            && !pairs.any(|(first, second)| {
                has_same_clock(first, second)
                    && is_commanded_end_between(
                        std::slice::from_ref(first),
                        std::slice::from_ref(second),
                    )
            })
    };
    let mut joined_groups: Vec<Vec<SeminarFile>> = Vec::new();
    for files in groups {
        match (joined_groups.iter_mut()).rfind(|group| is_same_seminar(group, &files)) {
            Some(group) => {
                group.extend(files);
                group.sort_by_key(|file| file.summary.start_time);
            }
            None => joined_groups.push(files),
        }
    }
    joined_groups
}

fn get_own_id(file: &SeminarFile) -> Option<SeminarId> {
    file.summary.seminar_ids.first().copied()
}

/// Returns whether `later` continues the unended seminar of `earlier` on a clock that is days ahead.
///
/// Other seminars may be dated between the two, once the clock is right again.
fn is_continued_after_clock_step(earlier: &[SeminarFile], later: &[SeminarFile]) -> bool {
    let [last_id, next_id] = [
        earlier.iter().rev().find_map(get_own_id),
        later.iter().find_map(get_own_id),
    ];
    let is_unended_and_distant = |SeminarFile { summary, .. }: &SeminarFile| {
        summary.seminar_end_time.is_none()
            && summary.start_time + MIN_CLOCK_STEP < later[0].summary.start_time
    };
    last_id.is_some()
        && last_id == next_id
        && earlier.iter().all(is_unended_and_distant)
        && later[0].summary.previous_seminar_end_time.is_none()
        && is_title_continued(earlier, later)
}

/// Returns whether the `later` files say that they follow a user's end which the `earlier` ones do not follow.
fn is_commanded_end_between(earlier: &[SeminarFile], later: &[SeminarFile]) -> bool {
    let collect_previous_ends = |files: &[SeminarFile]| {
        BTreeSet::from_iter(files.iter().filter_map(|SeminarFile { summary, .. }| {
            (summary.previous_seminar_end_time)
                .filter(|time| summary.commanded_end_times.contains(time))
        }))
    };
    let end_times = collect_previous_ends(later);
    // Two campuses that recorded one turn give one end different times.
    !end_times.is_empty()
        && end_times.is_disjoint(&collect_previous_ends(earlier))
        && !is_second_campus(earlier, later)
}

/// Returns whether the two groups have a turn in common, and no recording process.
fn is_second_campus(earlier: &[SeminarFile], later: &[SeminarFile]) -> bool {
    let mut pairs =
        (earlier.iter()).flat_map(|first| later.iter().map(move |second| (first, second)));
    (pairs.clone()).any(|(first, second)| has_other_clock(first, second))
        && pairs.all(|(first, second)| first.summary.clock_id != second.summary.clock_id)
}

/// Leaves each file two IDs: its own, and one that is equal for all IDs that any file names together.
fn unify_ids(files: &mut [SeminarFile]) {
    let mut parents = BTreeMap::<SeminarId, SeminarId>::new();
    let find_root = |parents: &BTreeMap<_, _>, id: SeminarId| {
        std::iter::successors(Some(id), |id| parents.get(id).copied())
            .last()
            .unwrap_or(id)
    };
    for pair in files
        .iter()
        .flat_map(|file| file.summary.seminar_ids.windows(2))
    {
        let [first, second] = [pair[0], pair[1]].map(|id| find_root(&parents, id));
        if first != second {
            parents.insert(second, first);
        }
    }
    for ids in files.iter_mut().map(|file| &mut file.summary.seminar_ids) {
        *ids = (ids.first()).map_or_else(Vec::new, |&id| vec![id, find_root(&parents, id)]);
    }
}

/// Returns the ID that [`unify_ids`] has given to all related files.
fn find_id(files: &[SeminarFile]) -> Option<SeminarId> {
    files
        .iter()
        .find_map(|file| file.summary.seminar_ids.last().copied())
}

/// Returns whether two groups are one seminar by their IDs, or `None` if either has none.
///
/// A station that missed an end takes the next ID for another one of its seminar. So IDs that are
/// only related do not outweigh a break with a new title.
fn compare_ids(first: &[SeminarFile], second: &[SeminarFile]) -> Option<bool> {
    let collect_own_ids =
        |files: &[SeminarFile]| BTreeSet::from_iter(files.iter().filter_map(get_own_id));
    let end_time = first.iter().map(|file| get_end_time(&file.summary)).max()?;
    Some(
        find_id(first)? == find_id(second)?
            && (!collect_own_ids(first).is_disjoint(&collect_own_ids(second))
                || second[0].summary.start_time < end_time + MAX_BREAK_WITH_NEW_TITLE
                || is_title_continued(first, second)),
    )
}

fn get_end_time(summary: &FileSummary) -> SystemTime {
    summary.start_time + Duration::from_millis(summary.duration_ms)
}

/// Returns whether the files of `run` show no title, or one of `group`.
fn is_title_continued(group: &[SeminarFile], run: &[SeminarFile]) -> bool {
    let Some(old_title) = select_title(group, "") else {
        return true;
    };
    // A campus that only speaks does not change the presenter's title.
    let is_relevant = |title: &&ShownTitle| title.is_presenter || !old_title.is_presenter;
    let mut titles = iter_titles(run).filter(is_relevant).peekable();
    titles.peek().is_none()
        || titles.any(|title| iter_titles(group).any(|other| other.text == title.text))
}

/// Finds the ends that no file records, as when the station was off, among sorted `files`.
fn split_at_breaks(files: Vec<SeminarFile>) -> Vec<Vec<SeminarFile>> {
    // Each run of turns is followed by a break that may end its seminar.
    let mut runs: Vec<(Duration, Vec<SeminarFile>)> = Vec::new();
    let mut end_time = SystemTime::UNIX_EPOCH;
    for file in files {
        let summary = &file.summary;
        let preceding_break = summary
            .start_time
            .duration_since(end_time)
            .unwrap_or_default();
        end_time = end_time.max(get_end_time(summary));
        match runs.last_mut() {
            Some((_, run))
                if preceding_break < MAX_BREAK_WITH_NEW_TITLE
                    && compare_ids(run, std::slice::from_ref(&file)) != Some(false) =>
            {
                run.push(file)
            }
            _ => runs.push((preceding_break, vec![file])),
        }
    }
    let mut groups: Vec<Vec<SeminarFile>> = Vec::new();
    for (preceding_break, run) in runs {
        match groups.last_mut() {
            Some(group)
                if compare_ids(group, &run).unwrap_or_else(|| {
                    preceding_break < MAX_BREAK && is_title_continued(group, &run)
                }) =>
            {
                group.extend(run)
            }
            _ => groups.push(run),
        }
    }
    groups
}

fn iter_titles(files: &[SeminarFile]) -> impl Iterator<Item = &ShownTitle> {
    let titles = files.iter().flat_map(|file| &file.summary.titles);
    titles.filter(|title| !title.text.is_empty())
}

/// Returns the title that a presenter showed longest, or else any speaker, and the first of equal ones.
fn select_title<'a>(files: &'a [SeminarFile], previous_title: &str) -> Option<&'a ShownTitle> {
    let mut durations_ms = BTreeMap::<_, u64>::new();
    let get_key = |title: &'a ShownTitle| (title.is_presenter, &*title.text);
    for title in iter_titles(files) {
        *durations_ms.entry(get_key(title)).or_default() += get_length(&title.range_ms);
    }
    if is_title_edited(files, previous_title) {
        for ((_, text), duration_ms) in &mut durations_ms {
            if *text == previous_title {
                *duration_ms -= MAX_EDIT_DELAY_MS.min(*duration_ms) * 9 / 10;
            }
        }
    }
    iter_titles(files)
        .min_by_key(|title| Reverse((title.is_presenter, durations_ms[&get_key(title)])))
}

/// Returns whether the first presenter began with `previous_title`, and then showed another one.
fn is_title_edited(files: &[SeminarFile], previous_title: &str) -> bool {
    let mut titles = files.iter().flat_map(|file| {
        let titles = iter_titles(std::slice::from_ref(file)).filter(|title| title.is_presenter);
        titles.map(|title| (&file.summary.speaker_name, &title.text))
    });
    titles.next().is_some_and(|(first_name, first_text)| {
        first_text == previous_title
            && titles.any(|(name, text)| name == first_name && text != first_text)
    })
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
    use super::*;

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
                clock_id: None,
                start_time: SystemTime::UNIX_EPOCH + Duration::from_secs(start_s),
                duration_ms: 1000 * duration_s,
                outages_ms: Vec::new(),
                is_cut_off,
                seminar_ids: Vec::new(),
                previous_seminar_end_time: None,
                seminar_end_time: None,
                commanded_end_times: Vec::new(),
            },
        }
    }

    #[test]
    fn long_break_or_a_new_title_after_a_short_one_starts_a_seminar() {
        let seminars = group_files(vec![
            build_file(9000, 100, "", false),
            build_file(0, 100, "", false),
            build_file(200, 1000, "Optics", false),
            build_file(1205, 1000, "Title of a guest", false),
            build_file(3000, 1000, "Optics", false),
            build_file(4060, 10, "", false),
            build_file(4080, 1000, "Algebra", false),
        ]);
        let actual = seminars
            .iter()
            .map(|seminar| (&*seminar.title, seminar.files.len()));
        assert_eq!(
            Vec::from_iter(actual),
            [("Optics", 4), ("Algebra", 2), ("", 1)]
        );
        assert_eq!(seminars[0].outages, []);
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

    fn build_named_file(start_s: u64, title: &str, ids: &[u64]) -> SeminarFile {
        let mut file = build_file(start_s, 100, title, false);
        file.summary.seminar_ids = ids.iter().copied().map(SeminarId).collect();
        file
    }

    #[test]
    fn end_on_the_clock_of_another_campus_splits_no_seminar() {
        let mut files =
            Vec::from([0, 5, 107].map(|start_s| build_named_file(start_s, "Optics", &[1])));
        for (index, end_s) in [(0, 105), (2, 207)] {
            let end_time = SystemTime::UNIX_EPOCH + Duration::from_secs(end_s);
            files[index].summary.seminar_end_time = Some(end_time);
            files[index].summary.commanded_end_times.push(end_time);
        }
        assert_eq!(group_files(files).len(), 1);
    }

    #[test]
    fn previous_end_on_the_clock_of_another_campus_splits_no_seminar() {
        for (second_clock_id, expected_count) in [(2, 1), (1, 2)] {
            let files = [(5, 1), (20, second_clock_id)].map(|(start_s, clock_id)| {
                let mut file = build_named_file(start_s, "Optics", &[1]);
                let end_time = file.summary.start_time - Duration::from_secs(5);
                (file.summary.turn_id, file.summary.clock_id) = (Some(1), Some(clock_id));
                file.summary.previous_seminar_end_time = Some(end_time);
                file.summary.commanded_end_times.push(end_time);
                file
            });
            assert_eq!(group_files(files.into()).len(), expected_count);
        }
    }

    #[test]
    fn file_of_a_second_campus_joins_its_seminar_across_another_one() {
        // The speaker stays on air through both seminars.
        let files = [(0, 1, 1), (200, 2, 1), (3600, 1, 2)].map(|(start_s, id, clock_id)| {
            let mut file = build_named_file(start_s, "Optics", &[id]);
            (file.summary.turn_id, file.summary.clock_id) = (Some(1), Some(clock_id));
            file
        });
        let seminars = group_files(files.into()).into_iter();
        let file_counts = seminars.map(|seminar| seminar.files.len());
        assert_eq!(Vec::from_iter(file_counts), [2, 1]);
    }

    #[test]
    fn two_seminars_of_two_campuses_stay_two_at_every_difference_of_the_clocks() {
        let convert_to_time = |time_s| SystemTime::UNIX_EPOCH + Duration::from_secs(time_s);
        for offset_s in (0..=600).step_by(10) {
            let mut files = Vec::new();
            for (clock_id, clock_s) in [(1, 300), (2, offset_s)] {
                // The first campus misses the guest of the first seminar, whose turn is the second.
                for (turn_id, id, start_s) in [(1, 1, 0), (2, 1, 40), (3, 2, 110), (4, 2, 150)] {
                    let mut file = build_named_file(clock_s + start_s, "", &[id]);
                    let summary = &mut file.summary;
                    (summary.turn_id, summary.clock_id) = (Some(turn_id), Some(clock_id));
                    summary.previous_seminar_end_time =
                        (id == 2).then(|| convert_to_time(clock_s + 100));
                    match turn_id % 2 {
                        0 => summary.duration_ms = 20_000,
                        _ => summary.seminar_end_time = Some(get_end_time(summary)),
                    }
                    let end_times = [summary.previous_seminar_end_time, summary.seminar_end_time];
                    summary
                        .commanded_end_times
                        .extend(end_times.into_iter().flatten());
                    files.extend(Some(file).filter(|_| (clock_id, turn_id) != (1, 2)));
                }
            }
            let file_counts = (group_files(files).into_iter()).map(|seminar| seminar.files.len());
            assert_eq!(Vec::from_iter(file_counts), [3, 4], "at {offset_s} s");
        }
    }

    #[test]
    fn related_ids_do_not_outweigh_a_break_with_a_new_title() {
        for (start_s, title, expected_count) in [
            (110, "Algebra", 1),
            (9000, "Optics", 1),
            (160, "Algebra", 2),
        ] {
            let files = vec![
                build_named_file(0, "Optics", &[1]),
                build_named_file(start_s, title, &[2, 1]),
            ];
            assert_eq!(
                group_files(files).len(),
                expected_count,
                "{title} at {start_s} s"
            );
        }
    }

    #[test]
    fn seminar_continues_on_a_clock_that_is_days_ahead_unless_it_ended_or_has_another_title() {
        for (title, has_ended, expected_counts) in [
            ("Algebra", false, &[2, 1][..]),
            ("Algebra", true, &[1, 1, 1]),
            ("Geometry", false, &[1, 1, 1]),
        ] {
            let mut files = vec![
                build_named_file(0, "Algebra", &[1]),
                build_named_file(9000, "Optics", &[2]),
                build_named_file(400_000, title, &[1]),
            ];
            files[0].summary.seminar_end_time = has_ended.then(|| get_end_time(&files[0].summary));
            let seminars = group_files(files).into_iter();
            let file_counts = seminars.map(|seminar| seminar.files.len());
            assert_eq!(Vec::from_iter(file_counts), expected_counts);
        }
    }

    /// The files are those of a recorder that missed an end, for which two seminars are right.
    #[test]
    #[should_panic(expected = "one seminar is listed twice")]
    fn known_issue_spare_computer_with_another_title_splits_its_seminar() {
        let seminars = group_files(vec![
            build_named_file(0, "Optics", &[1]),
            build_named_file(160, "Spare computer", &[2, 1]),
        ]);
        assert_eq!(seminars.len(), 1, "one seminar is listed twice");
    }

    #[test]
    fn clock_that_is_days_off_between_two_turns_splits_no_seminar() {
        let seminars = group_files(vec![
            build_named_file(400_000, "Optics", &[1]),
            build_named_file(410_000, "Algebra", &[2]),
            build_named_file(0, "Algebra", &[2]),
        ]);
        assert_eq!(seminars.len(), 2, "one seminar is listed twice");
    }

    #[test]
    fn step_of_the_clock_is_not_listed_as_days_of_outage() {
        for (start_s, expected_lost_s) in [(80_000, 79_900), (3 * 86_400, 5)] {
            let mut files = Vec::from(
                [0, start_s, start_s + 110]
                    .map(|start_s| build_named_file(start_s, "Optics", &[1])),
            );
            files[0].summary.is_cut_off = true;
            let seminar = group_files(files).remove(0);
            assert_eq!(seminar.compute_lost_ms(), 1000 * expected_lost_s);
            assert_eq!(seminar.duration_ms, 1000 * (310 + expected_lost_s));
        }
    }

    #[test]
    fn seminar_ids_decide_before_breaks_titles_and_timers() {
        let mut files = vec![
            build_named_file(0, "Optics", &[1]),
            build_named_file(105, "Optics", &[2]),
            build_named_file(300, "Algebra", &[2]),
            build_named_file(900, "Algebra", &[3, 2]),
        ];
        files[3].summary.previous_seminar_end_time =
            Some(SystemTime::UNIX_EPOCH + Duration::from_secs(500));
        let file_counts = group_files(files)
            .into_iter()
            .map(|seminar| seminar.files.len());
        assert_eq!(Vec::from_iter(file_counts), [1, 3]);
    }

    #[test]
    fn later_file_joins_two_seminar_ids() {
        let files = vec![
            build_named_file(0, "Optics", &[1]),
            build_named_file(105, "Optics", &[2]),
            build_named_file(300, "Optics", &[3]),
            build_named_file(900, "Optics", &[3, 2]),
        ];
        let file_counts = group_files(files)
            .into_iter()
            .map(|seminar| seminar.files.len());
        assert_eq!(Vec::from_iter(file_counts), [1, 3]);
    }

    #[test]
    fn short_title_of_a_guest_neither_splits_nor_names_a_seminar() {
        let mut files = vec![
            build_file(0, 100, "Optics", false),
            build_file(9000, 13, "Optics", true),
            build_file(9050, 25, "Optics", false),
            build_file(9075, 5, "Report", false),
        ];
        files[3].summary.speaker_name = "Ghent".into();
        let titles = group_files(files).into_iter().map(|seminar| seminar.title);
        assert_eq!(Vec::from_iter(titles), ["Optics", "Optics"]);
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
