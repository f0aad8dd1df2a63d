//! A placeholder keeps a screen fresh only for its own page, and never shortens screen delay.

use lectern_trace::{RunnerEvent, SECOND, StationEvent};
use lectern_types::MediaKind;

use crate::ideal_run::build_ideal_run;
use crate::limits::assert_limit;
use crate::metrics::assert_metrics;
use crate::records::Records;

/// The runner turns to page index 6 at 9.5 s. The frames from 10 s show a placeholder, and the page follows at 15 s.
fn add_slow_turn(records: &mut Records, named_index: usize) {
    let (station, latency, page_index) = (0, 1, 6);
    records.add_runner_event(9.5, RunnerEvent::PageTurn { station, latency });
    records.add_runner_event(
        9.5,
        RunnerEvent::PageTarget {
            station,
            page_index,
        },
    );
    records.get_log(0).retain_mut(|record| {
        if let StationEvent::ScreenChange { descriptor, .. } = &mut record.event {
            match record.time / SECOND {
                10 => *descriptor = format!("placeholder:1280x720:{named_index}").into(),
                11..15 => return false,
                15 => *descriptor = "page:1920x1080:6:/talk.pdf".into(),
                _ => {}
            }
        }
        true
    });
}

#[test]
fn placeholder_must_name_the_current_page() {
    assert_limit("screen_freshness", [6, 5], add_slow_turn);
}

#[test]
fn placeholder_expires_2_s_after_its_page_is_ready() {
    assert_limit("screen_freshness", [16.0, 17.0], |records, end_s| {
        add_slow_turn(records, 6);
        records.remove_outputs(1, MediaKind::Screen, 15.0, end_s);
    });
}

#[test]
fn placeholder_is_counted_and_screen_delay_runs_until_the_page() {
    let mut records = build_ideal_run();
    assert_metrics(&records, &[("screen_placeholder_count", 0.0)]);
    add_slow_turn(&mut records, 6);
    assert_metrics(
        &records,
        &[
            ("screen_placeholder_count", 1.0),
            ("screen_delay_max_ms", 6000.0),
        ],
    );
}
