//! A timer or an excuse covers only the behaviour that its promise names.

use lectern_trace::*;
use lectern_types::{FloorStatus, GrantId, MediaKind, MediaSet, Slot};

use crate::ideal_run::{GRANT, add_description, add_successor, build_view};
use crate::limits::assert_limit;
use crate::records::{is_output, to_micros};

#[test]
fn cold_timer_does_not_excuse_a_partial_description() {
    assert_limit("state_sync", ["", "Tit"], |records, interim_text| {
        let description = Digest::from_text("Title");
        records.add_command(0, 10.0, CommandSummary::SetDescription(description));
        add_description(records, 1, 10.5, Digest::from_text(interim_text));
        (0..3).for_each(|station| add_description(records, station, 11.0, description));
    });
}

#[test]
fn pause_does_not_excuse_a_frame_that_had_not_arrived() {
    // The frame that is output at 10 s was captured at 9.61 s and arrives at 9.88 s.
    assert_limit("audio_playout", [9.88, 9.879], |records, pause_time_s| {
        records.add_runner_event(pause_time_s, RunnerEvent::Pause(1));
        records.add_runner_event(12.0, RunnerEvent::Resume(1));
        records.remove_outputs(1, MediaKind::Audio, 10.01, 12.5);
        records.find_output(1, MediaKind::Audio, 10.0).time = to_micros(12.1);
    });
}

#[test]
fn pause_excuses_one_frame_over_all_sources() {
    assert_limit("audio_playout", [1, 2], |records, late_frame_count| {
        add_successor(records, MediaKind::Audio);
        records.remove_outputs(2, MediaKind::Audio, 21.9, 22.0);
        records.add_runner_event(21.3, RunnerEvent::Pause(0));
        records.add_runner_event(23.0, RunnerEvent::Resume(0));
        records.remove_outputs(0, MediaKind::Audio, 21.31, 23.5);
        let outputs = records
            .get_log(0)
            .iter_mut()
            .filter(|record| is_output(record, MediaKind::Audio) && record.time == to_micros(21.3));
        outputs
            .take(late_frame_count)
            .for_each(|record| record.time = to_micros(23.1));
    });
}

#[test]
fn only_a_keyframe_may_be_output_twice() {
    assert_limit("frame_integrity", [0, 1], |records, reference_distance| {
        for record in records
            .get_log(0)
            .iter_mut()
            .filter(|record| record.time > SECOND)
        {
            if let StationEvent::Input(input) = &mut record.event {
                input.reference_distance = reference_distance;
            }
        }
        let duplicate = records.find_output(1, MediaKind::Video, 10.0).clone();
        records.get_log(1).push(duplicate);
    });
}

#[test]
fn grant_that_is_dropped_unused_is_no_progress() {
    assert_limit("floor_progress", [15.0, 15.001], |records, time_s| {
        records.add_command(1, 5.0, CommandSummary::RequestFloor(MediaSet::ALL));
        for (slot, win_time_s) in Slot::ALL.into_iter().skip(1).zip([9.0, 9.1, 9.2]) {
            let status = FloorStatus::OnAir(GrantId { slot, ..GRANT });
            records.add_view(1, win_time_s, build_view(true, status));
        }
        records.add_view(1, 9.3, build_view(true, FloorStatus::Idle));
        records.add_command(1, time_s, CommandSummary::ReleaseFloor);
    });
}
