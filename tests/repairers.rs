//! Repair in a slot of its own: by a repairer, the last presenter, and a guest whose links were out.

mod support;

use lectern_check::Report;
use lectern_sim::explore::simulate_and_check;
use support::run::load_scenario;

/// Asserts that the promises hold and that every station has the whole lesson.
fn simulate_lesson(name: &str) -> Report {
    let report = simulate_and_check(&load_scenario(&format!("lesson/{name}"))).unwrap();
    assert!(report.passed, "{:#?}", report.violations);
    assert!(report.get_metric("lesson_outage_count") > Some(0.0));
    for name in [
        "lesson_audio_missing_percent",
        "lesson_page_missing_count",
        "lesson_unrepaired_outage_count",
    ] {
        assert_eq!(report.get_metric(name), Some(0.0), "{name}");
    }
    report
}

/// Returns the start and the end of each time that `station` held a slot.
fn list_tenures(report: &Report, station: u32) -> Vec<(f64, f64)> {
    let tenures = report
        .tenures
        .iter()
        .filter(|tenure| tenure.station == station && tenure.slot.is_some());
    tenures
        .map(|tenure| (tenure.start_s, tenure.end_s))
        .collect()
}

#[test]
fn repairer_replays_a_lesson_and_relieves_its_presenter() {
    let report = simulate_lesson("repairer-replay");
    assert_eq!(list_tenures(&report, 0).len(), 1);
}

#[test]
fn last_presenter_finishes_the_repair_and_its_guest_leaves_at_once() {
    let report = simulate_lesson("last-presenter");
    assert_eq!(list_tenures(&report, 0).len(), 2);
    // The guest holds its slot for 15 s, and may return with last frames that the presenter lost.
    let tenures = list_tenures(&report, 1);
    assert!(tenures[0].1 - tenures[0].0 < 15.1, "{tenures:?}");
    assert!(
        tenures.len() <= 2 && tenures.iter().all(|&(_, end_s)| end_s < 45.0),
        "{tenures:?}"
    );
}

#[test]
fn guest_delivers_its_outage_after_its_release_and_then_leaves() {
    let report = simulate_lesson("guest-outage");
    assert_eq!(report.get_metric("lesson_video_missing_percent"), Some(0.0));
    let (_, end_s) = *list_tenures(&report, 1).last().unwrap();
    assert!((50.0..70.0).contains(&end_s), "{end_s}");
}

#[test]
fn repairers_take_turns_and_give_way_to_files_questions_and_speakers() {
    let report = simulate_lesson("repairers-give-way");
    assert_eq!(report.get_metric("file_missing_count"), Some(0.0));
    assert!(report.get_metric("question_delay_max_ms").unwrap() < 3000.0);
    for speaker in 1..=3 {
        assert!(
            list_tenures(&report, speaker)[0].0 < 85.0,
            "{:#?}",
            report.tenures
        );
    }
    for repairer in 4..=6 {
        assert!(
            !list_tenures(&report, repairer).is_empty(),
            "{:#?}",
            report.tenures
        );
    }
}

#[test]
fn turn_outlasts_the_grant_that_an_uplink_outage_costs() {
    let report = simulate_lesson("uplink-outage-beside-repairer");
    assert_eq!(list_tenures(&report, 0).len(), 2);
    assert!(report.get_metric("lesson_playable_p95_ms").unwrap() <= 25_000.0);
    // A minute of the camera alone has over 3 MB.
    assert!(
        (report.lesson_outages.iter()).all(|outage| outage.missed_bytes > 3_000_000),
        "{:#?}",
        report.lesson_outages
    );
}

#[test]
fn restarted_guest_delivers_the_end_of_the_turn_that_it_crashed_in() {
    let report = simulate_lesson("guest-crash");
    let tenures = list_tenures(&report, 1);
    assert!(tenures.len() == 2 && tenures[1].1 < 70.0, "{tenures:?}");
}
