//! The end of a seminar separates its recordings from whatever follows.

use lectern_export::Catalog;
use lectern_types::{Holder, HolderState, MediaKind, MediaSet, SeminarId, SeminarStatus};

use crate::support::{NAMES, Script, format_beeps, get_grant};

fn add_speech(script: &mut Script, slot_index: usize, start_ms: u64, duration_s: u32) {
    script.add_media(
        slot_index,
        MediaKind::Audio,
        start_ms,
        &format_beeps(0, duration_s),
        "",
    );
    script.start_turn(start_ms, slot_index);
}

fn report_end(script: &mut Script, time_ms: u64, is_over: bool, is_commanded: bool) {
    script.change_views(time_ms, |_, state| {
        state.seminar = SeminarStatus {
            end_count: 1,
            is_over,
            ..Default::default()
        };
        state.chair.is_ended = is_commanded;
    });
}

/// Returns the duration in seconds and the file count of each recorded seminar.
fn record_seminars(script: Script) -> Vec<(u64, usize)> {
    let directory = tempfile::tempdir().unwrap();
    script.record_to(directory.path());
    let seminars = Catalog::new(directory.path())
        .list_seminars()
        .unwrap()
        .seminars;
    (seminars.iter())
        .map(|seminar| ((seminar.duration_ms + 500) / 1000, seminar.files.len()))
        .collect()
}

#[test]
fn speakers_who_stay_on_air_are_not_recorded_until_another_seminar_starts() {
    let mut script = Script::default();
    add_speech(&mut script, 0, 0, 20);
    add_speech(&mut script, 1, 1000, 19);
    report_end(&mut script, 8000, true, true);
    report_end(&mut script, 15_000, false, false);
    assert_eq!(record_seminars(script), [(8, 2), (5, 2)]);
}

#[test]
fn turn_after_an_end_is_another_seminar() {
    for is_commanded in [false, true] {
        let mut script = Script::default();
        add_speech(&mut script, 0, 0, 4);
        script.end_turn(4000, 0);
        report_end(&mut script, 49_000, true, is_commanded);
        add_speech(&mut script, 1, 50_000, 2);
        assert_eq!(record_seminars(script), [(4, 1), (2, 1)]);
    }
}

#[test]
fn discussion_that_outlasts_its_presenter_is_recorded_whole() {
    let mut script = Script::default();
    add_speech(&mut script, 0, 0, 20);
    report_end(&mut script, 8000, true, false);
    assert_eq!(record_seminars(script), [(8, 1), (12, 1)]);
}

#[test]
fn end_that_an_outage_hid_does_not_split_the_next_turn() {
    let mut script = Script::default();
    add_speech(&mut script, 0, 0, 4);
    script.end_turn(4000, 0);
    add_speech(&mut script, 1, 20_000, 6);
    report_end(&mut script, 21_000, false, false);
    assert_eq!(record_seminars(script), [(4, 1), (6, 1)]);
}

fn announce_title(script: &mut Script, time_ms: u64, slot_index: usize, title: &str) {
    script.change_views(time_ms, |_, state| {
        state.holders[slot_index] = Some(HolderState {
            grant: get_grant(slot_index),
            sources: MediaSet::ALL,
            stalled_sources: MediaSet::default(),
            is_presenter_requested: false,
            description: title.into(),
        })
    });
}

fn present_title(script: &mut Script, time_ms: u64, title: &str) {
    announce_title(script, time_ms, 0, title);
    let (grant, name) = (get_grant(0), NAMES[0].into());
    script.change_views(time_ms, |floor, _| {
        floor.presenter = Some(Holder { grant, name })
    });
}

fn record_titles(script: Script) -> Vec<String> {
    let directory = tempfile::tempdir().unwrap();
    script.record_to(directory.path());
    let listing = Catalog::new(directory.path()).list_seminars().unwrap();
    Vec::from_iter(listing.seminars.into_iter().map(|seminar| seminar.title))
}

#[test]
fn title_of_the_previous_or_the_next_seminar_does_not_name_a_seminar() {
    let mut script = Script::default();
    add_speech(&mut script, 0, 0, 40);
    present_title(&mut script, 0, "Optics");
    report_end(&mut script, 8000, true, true);
    report_end(&mut script, 10_000, false, false);
    present_title(&mut script, 28_000, "Algebra");
    present_title(&mut script, 38_000, "Next week");
    assert_eq!(record_titles(script), ["Optics", "Algebra"]);
}

#[test]
fn description_of_a_campus_that_does_not_present_splits_no_seminar() {
    let mut script = Script::default();
    add_speech(&mut script, 0, 0, 4);
    present_title(&mut script, 0, "Optics");
    script.end_turn(4000, 0);
    add_speech(&mut script, 1, 40_000, 3);
    announce_title(&mut script, 40_000, 1, "Algebra");
    assert_eq!(record_titles(script), ["Optics"]);
}

#[test]
fn station_that_starts_after_the_end_does_not_record_those_who_stay_on_air() {
    let mut script = Script::default();
    add_speech(&mut script, 0, 0, 10);
    report_end(&mut script, 200, true, true);
    script.change_views(200, |_, state| state.presenter = Some(get_grant(0)));
    add_speech(&mut script, 1, 2000, 8);
    assert_eq!(record_seminars(script), []);
}

#[test]
fn restart_continues_to_record_only_a_speaker_who_went_on_air_after_the_end() {
    for (guest_start_ms, expected_file_count) in [(1000, 2), (15_000, 3)] {
        let directory = tempfile::tempdir().unwrap();
        for (start_ms, end_ms) in [(guest_start_ms, 8000), (0, 200)] {
            let mut script = Script::default();
            add_speech(&mut script, 0, 0, 12);
            if start_ms < end_ms {
                add_speech(&mut script, 1, start_ms, 10);
            }
            report_end(&mut script, end_ms, true, true);
            script.change_views(end_ms, |_, state| state.presenter = Some(get_grant(0)));
            if start_ms >= end_ms {
                add_speech(&mut script, 1, start_ms, 10);
            }
            script.record_to(directory.path());
        }
        assert_eq!(
            directory.path().read_dir().unwrap().count(),
            expected_file_count
        );
    }
}

/// Returns whether a process records a guest of whom its predecessor has a file.
///
/// The predecessor learned of the end of the seminar `previous_id` before the guest began, and recorded it if
/// `has_previous_file`. The process learns of the end of seminar 7.
fn is_guest_recorded_after_restart(previous_id: Option<u64>, has_previous_file: bool) -> bool {
    let directory = tempfile::tempdir().unwrap();
    let end_seminar = |script: &mut Script, time_ms, id| {
        report_end(script, time_ms, true, true);
        script.change_views(time_ms, |_, state| {
            (state.seminar.id, state.presenter) = (Some(SeminarId(id)), Some(get_grant(0)))
        });
    };
    let mut script = Script::default();
    if let Some(id) = previous_id {
        script.change_views(0, |_, state| state.seminar.id = Some(SeminarId(id)));
        add_speech(&mut script, 0, 0, 8);
        end_seminar(&mut script, if has_previous_file { 8000 } else { 200 }, id);
    }
    add_speech(&mut script, 1, 15_000, 10);
    script.record_to(directory.path());
    let count_files = || directory.path().read_dir().unwrap().count();
    let file_count = count_files();
    assert_eq!(file_count, 1 + usize::from(has_previous_file));

    let mut script = Script::default();
    add_speech(&mut script, 0, 0, 10);
    add_speech(&mut script, 1, 0, 10);
    end_seminar(&mut script, 200, 7);
    script.record_to(directory.path());
    count_files() > file_count
}

#[test]
fn guest_who_preceded_a_seminar_that_the_recorder_missed_is_not_recorded_after_its_end() {
    assert!(!is_guest_recorded_after_restart(None, false));
    assert!(!is_guest_recorded_after_restart(Some(6), true));
    assert!(is_guest_recorded_after_restart(Some(7), true));
}

/// The files are the same as if the guest had followed an earlier seminar, and outlasted this one.
#[test]
#[should_panic(expected = "the later speaker is not recorded")]
fn known_issue_restart_stops_the_recording_of_a_speaker_who_followed_a_missed_seminar() {
    assert!(
        is_guest_recorded_after_restart(Some(7), false),
        "the later speaker is not recorded"
    );
}

#[test]
fn presenter_who_repeats_its_end_under_a_new_grant_is_not_recorded() {
    let mut script = Script::default();
    script.change_views(0, |_, state| state.presenter = Some(get_grant(0)));
    add_speech(&mut script, 0, 0, 10);
    report_end(&mut script, 8000, true, true);
    script.end_turn(10_000, 0);
    script.change_views(10_000, |_, state| state.presenter = None);
    add_speech(&mut script, 1, 18_000, 10);
    script.change_views(19_000, |_, state| state.presenter = Some(get_grant(1)));
    assert_eq!(record_seminars(script), [(8, 1)]);
}

/// The second process starts at once, so its clock is 20 s behind the end of the first one's file.
#[test]
fn seminars_of_two_processes_stay_apart_even_if_the_clock_is_behind() {
    let directory = tempfile::tempdir().unwrap();
    for slot_index in [0, 1] {
        let mut script = Script::default();
        add_speech(&mut script, slot_index, 0, 20);
        script.change_views(0, |_, state| {
            state.seminar.id = Some(SeminarId(slot_index as u64))
        });
        script.record_to(directory.path());
    }
    let listing = Catalog::new(directory.path()).list_seminars().unwrap();
    let [first, second] = &listing.seminars[..] else {
        panic!("{listing:?}")
    };
    assert!(
        first.start_time + std::time::Duration::from_millis(first.duration_ms) < second.start_time
    );
}

#[test]
fn seminar_continues_under_its_id_after_a_timer_but_not_after_a_users_end() {
    for (is_commanded, expected_count) in [(false, 1), (true, 2)] {
        let mut script = Script::default();
        let name_seminar = |script: &mut Script, time_ms| {
            script.change_views(time_ms, |_, state| state.seminar.id = Some(SeminarId(7)))
        };
        add_speech(&mut script, 0, 0, 7);
        name_seminar(&mut script, 0);
        script.end_turn(7000, 0);
        report_end(&mut script, 8000, true, is_commanded);
        report_end(&mut script, 15_000, false, false);
        name_seminar(&mut script, 15_000);
        add_speech(&mut script, 1, 15_000, 3);
        assert_eq!(record_seminars(script).len(), expected_count);
    }
}
