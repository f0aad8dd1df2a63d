//! Groups files into seminars, by the seminar's ID in each.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, SystemTime};

use lectern_record::{RecordedId, ShownTitle};

use crate::seminar::{Seminar, SeminarFile, get_length};

/// Among files without an ID, one that starts this long after all earlier ones ended begins a new seminar.
const MAX_BREAK: Duration = Duration::from_secs(20 * 60);

/// Returns the seminars of `files`, oldest first.
pub(crate) fn group_files(mut files: Vec<SeminarFile>) -> Vec<Seminar> {
    files.sort_by_key(|file| file.summary.start_time);
    let end_times = BTreeSet::from_iter(files.iter().flat_map(|file| {
        let summary = &file.summary;
        summary
            .seminar_end_time
            .into_iter()
            .chain(summary.previous_seminar_end_time)
    }));
    let (named_files, unnamed_files) =
        (files.into_iter()).partition(|file| !file.summary.seminar_ids.is_empty());
    let mut groups = group_by_id(named_files);
    let spans = Vec::from_iter(groups.iter().map(|group| get_span(group)));
    for run in split_at_breaks(unnamed_files, &end_times) {
        // Whoever speaks between two seminars belongs to the next one.
        let span = get_span(&run);
        let index = spans.iter().position(|other| {
            span.start < other.end && is_continued(span.clone(), other.start, &end_times)
        });
        match index {
            Some(index) => groups[index].extend(run),
            None => groups.push(run),
        }
    }
    let mut seminars = Vec::from_iter(groups.into_iter().map(Seminar::new));
    seminars.sort_by_key(|seminar| seminar.start_time);
    seminars
}

/// Returns the groups in the order of their first `files`. A file of format 2 may join several IDs.
fn group_by_id(files: Vec<SeminarFile>) -> Vec<Vec<SeminarFile>> {
    let mut groups: Vec<(BTreeSet<RecordedId>, Vec<SeminarFile>)> = Vec::new();
    for file in files {
        let mut group = (
            BTreeSet::from_iter(file.summary.seminar_ids.clone()),
            vec![file],
        );
        while let Some(index) = groups
            .iter()
            .position(|(ids, _)| !ids.is_disjoint(&group.0))
        {
            let mut earlier = groups.swap_remove(index);
            earlier.0.append(&mut group.0);
            earlier.1.append(&mut group.1);
            group = earlier;
        }
        groups.push(group);
    }
    let mut groups = Vec::from_iter(groups.into_iter().map(|(_, files)| files));
    groups.sort_by_key(|files| get_span(files).start);
    groups
}

/// Divides the sorted `files` at long breaks and at the recorded `end_times` of seminars.
fn split_at_breaks(
    files: Vec<SeminarFile>,
    end_times: &BTreeSet<SystemTime>,
) -> Vec<Vec<SeminarFile>> {
    let mut runs: Vec<Vec<SeminarFile>> = Vec::new();
    for file in files {
        match runs.last_mut() {
            Some(run) if is_continued(get_span(run), get_start_time(&file), end_times) => {
                run.push(file);
            }
            _ => runs.push(vec![file]),
        }
    }
    runs
}

/// Returns whether neither a long break nor an end separates `span` from what starts at `start_time`.
fn is_continued(
    span: Range<SystemTime>,
    start_time: SystemTime,
    end_times: &BTreeSet<SystemTime>,
) -> bool {
    start_time < span.end + MAX_BREAK
        && !(end_times.iter()).any(|&time| span.start < time && time <= start_time)
}

/// A file's first frames may have been captured before the end that it says it follows.
fn get_start_time(SeminarFile { summary, .. }: &SeminarFile) -> SystemTime {
    (summary.previous_seminar_end_time)
        .map_or(summary.start_time, |time| time.max(summary.start_time))
}

fn get_span(files: &[SeminarFile]) -> Range<SystemTime> {
    let start_time = files.iter().map(get_start_time).min();
    let end_times = (files.iter())
        .map(|file| file.summary.start_time + Duration::from_millis(file.summary.duration_ms));
    start_time.unwrap_or(SystemTime::UNIX_EPOCH)..end_times.max().unwrap_or(SystemTime::UNIX_EPOCH)
}

/// Returns the title that a presenter showed longest, or else any speaker, and the first of equal ones.
pub(crate) fn select_title(files: &[SeminarFile]) -> String {
    let titles = files.iter().flat_map(|file| &file.summary.titles);
    let titles = titles.filter(|title| !title.text.is_empty());
    let get_key = |title: &ShownTitle| (title.is_presenter, title.text.clone());
    let mut durations_ms = BTreeMap::<_, u64>::new();
    for title in titles.clone() {
        *durations_ms.entry(get_key(title)).or_default() += get_length(&title.range_ms);
    }
    let title =
        titles.min_by_key(|title| Reverse((title.is_presenter, durations_ms[&get_key(title)])));
    title.map(|title| title.text.clone()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::seminar::tests::build_file;

    fn build_named_file(start_s: u64, title: &str, ids: &[u64]) -> SeminarFile {
        let mut file = build_file(start_s, 100, title, false);
        file.summary.seminar_ids = ids.iter().copied().map(RecordedId).collect();
        file
    }

    fn count_files(files: Vec<SeminarFile>) -> Vec<usize> {
        let seminars = group_files(files);
        seminars.iter().map(|seminar| seminar.files.len()).collect()
    }

    #[test]
    fn ids_decide_whatever_the_breaks_and_the_titles() {
        let files = vec![
            build_named_file(0, "Optics", &[1]),
            build_named_file(101, "Optics", &[2]),
            build_named_file(300, "Algebra", &[3]),
            build_named_file(9000, "Spare computer", &[2]),
        ];
        assert_eq!(count_files(files), [1, 2, 1]);
    }

    #[test]
    fn file_of_format_2_joins_its_seminar_ids() {
        let files = vec![
            build_named_file(0, "Optics", &[1]),
            build_named_file(105, "Optics", &[2]),
            build_named_file(300, "Optics", &[3]),
            build_named_file(900, "Optics", &[3, 2]),
        ];
        assert_eq!(count_files(files), [1, 3]);
    }

    #[test]
    fn files_without_an_id_are_divided_by_long_breaks_and_recorded_ends() {
        let mut files = Vec::from(
            [0, 1200, 2600, 2710, 2820].map(|start_s| build_named_file(start_s, "", &[])),
        );
        assert_eq!(count_files(files.clone()), [2, 3]);
        files[3].summary.seminar_end_time = Some(get_span(&files[3..4]).end);
        assert_eq!(count_files(files), [2, 2, 1]);
    }

    #[test]
    fn turn_between_two_seminars_belongs_to_the_next_one_unless_a_long_break_follows() {
        for (next_start_s, expected) in [(400, &[1, 2][..]), (1500, &[1, 1, 1])] {
            let files = vec![
                build_named_file(0, "Optics", &[1]),
                build_named_file(110, "", &[]),
                build_named_file(next_start_s, "Algebra", &[2]),
            ];
            assert_eq!(count_files(files), expected);
        }
    }

    #[test]
    #[should_panic(expected = "two seminars are listed as one")]
    fn known_issue_old_seminars_with_a_short_break_are_one() {
        let files = vec![
            build_named_file(0, "Optics", &[]),
            build_named_file(400, "Algebra", &[]),
        ];
        assert_eq!(count_files(files), [1, 1], "two seminars are listed as one");
    }

    #[test]
    fn title_of_a_guest_does_not_name_a_seminar() {
        let mut files = [
            build_file(0, 10, "Optics", false),
            build_file(5, 99, "Report", false),
        ];
        files[1].summary.titles[0].is_presenter = false;
        assert_eq!(select_title(&files), "Optics");
    }
}
