//! The seminar's ID in each speaker's log separates the recordings, and the speakers' clocks align them.

use lectern_export::Catalog;
use lectern_types::MediaKind;

use crate::support::{Script, Video, assert_times, find_only_seminar, format_beeps};

fn add_speech(script: &mut Script, slot_index: usize, start_ms: u64, duration_s: u32) {
    let source = format_beeps(slot_index, duration_s);
    script.add_media(slot_index, MediaKind::Audio, start_ms, &source, "");
}

fn join_seminar(script: &mut Script, time_ms: u64, slot_index: usize, id: u64) {
    script.change_status(time_ms, slot_index, move |status| {
        status.seminar_id = Some(id);
        (status.is_seminar_ended, status.has_outlasted_seminar) = (false, false);
    });
}

fn end_seminar(script: &mut Script, time_ms: u64, slot_index: usize, id: u64, has_outlasted: bool) {
    script.change_status(time_ms, slot_index, move |status| {
        status.seminar_id = Some(id);
        (status.is_seminar_ended, status.has_outlasted_seminar) = (true, has_outlasted);
    });
}

/// Returns the duration in seconds and the file count of each recorded seminar.
fn record_seminars(script: Script) -> Vec<(u64, usize)> {
    let directory = tempfile::tempdir().unwrap();
    script.record_to(directory.path());
    let listing = Catalog::new(directory.path()).list_seminars().unwrap();
    (listing.seminars.iter())
        .map(|seminar| ((seminar.duration_ms + 500) / 1000, seminar.files.len()))
        .collect()
}

#[test]
fn speakers_who_stay_on_air_are_not_recorded_until_another_seminar_starts() {
    let mut script = Script::default();
    for (slot_index, start_ms, duration_s) in [(0, 0, 20), (1, 1000, 19)] {
        add_speech(&mut script, slot_index, start_ms, duration_s);
        join_seminar(&mut script, start_ms, slot_index, 1);
        end_seminar(&mut script, 8000, slot_index, 1, true);
        join_seminar(&mut script, 15_000, slot_index, 2);
    }
    assert_eq!(record_seminars(script), [(8, 2), (5, 2)]);
}

#[test]
fn station_that_starts_after_the_end_does_not_record_those_who_stay_on_air() {
    let mut script = Script::default();
    add_speech(&mut script, 0, 0, 20);
    join_seminar(&mut script, 0, 0, 1);
    end_seminar(&mut script, 8000, 0, 1, true);
    script.lost_ms[0].push(0..10_000);
    assert_eq!(record_seminars(script), []);
}

#[test]
fn turn_after_an_end_is_another_seminar() {
    let mut script = Script::default();
    add_speech(&mut script, 0, 0, 4);
    join_seminar(&mut script, 0, 0, 1);
    script.end_turn(4000, 0);
    add_speech(&mut script, 1, 5000, 2);
    end_seminar(&mut script, 5000, 1, 1, false);
    assert_eq!(record_seminars(script), [(4, 1), (2, 1)]);
}

#[test]
fn end_that_an_outage_hid_still_separates_two_seminars() {
    let mut script = Script::default();
    add_speech(&mut script, 0, 0, 20);
    join_seminar(&mut script, 0, 0, 1);
    end_seminar(&mut script, 8000, 0, 1, true);
    join_seminar(&mut script, 9000, 0, 2);
    script.lost_ms[0].push(6000..12_000);
    assert_eq!(record_seminars(script), [(12, 1), (8, 1)]);
}

#[test]
fn guest_whose_clock_is_days_off_is_heard_at_the_right_time() {
    let mut script = Script::default();
    script.wall_offsets_ms[1] = 3 * 86_400_000;
    add_speech(&mut script, 0, 0, 6);
    add_speech(&mut script, 1, 2370, 2);
    script.change_status(0, 0, |status| status.is_presenter = true);
    join_seminar(&mut script, 0, 0, 1);
    join_seminar(&mut script, 2370, 1, 1);
    let directory = tempfile::tempdir().unwrap();
    script.record_to(directory.path());
    assert_eq!(
        find_only_seminar(directory.path()).get_id(),
        "2027-01-08T09-30-00Z"
    );
    let (video, _) = Video::export_directory(directory.path());
    assert_times(&video.find_onsets_s(1), &[3.37], 0.03);
}

#[test]
#[should_panic(expected = "the lost turn is no outage")]
fn known_issue_turn_of_which_nothing_is_stored_is_no_outage() {
    let (mut script, directory) = (Script::default(), tempfile::tempdir().unwrap());
    add_speech(&mut script, 0, 0, 6);
    add_speech(&mut script, 1, 1000, 4);
    script.lost_ms[1].push(0..6000);
    script.record_to(directory.path());
    assert!(
        !find_only_seminar(directory.path()).outages.is_empty(),
        "the lost turn is no outage"
    );
}
