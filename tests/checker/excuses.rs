//! A timer or an excuse covers only the behaviour that its promise names.

use lectern_trace::*;
use lectern_types::{FloorStatus, FloorView, GrantId, MediaKind, MediaSet, Slot};

use crate::ideal_run::{GRANT, add_description, add_successor, build_view};
use crate::limits::{assert_limit, delay_naming, set_outcome};
use crate::records::{Records, is_output, to_micros};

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
fn change_before_the_spawn_does_not_excuse_denying_a_silent_holder() {
    let views = [FloorView::default(), build_view(false, FloorStatus::Idle)];
    assert_limit("agreement", views, |records, view| {
        set_outcome(records, 2.0, 5.0, DeliveryOutcome::UplinkCut);
        records.set_spawn_time(1, 2.5);
        delay_naming(records, 5.3);
        records.add_view(1, 3.0, view);
        records.add_view(1, 3.5, FloorView::default());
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

/// Station 2 starts while station 0 is paused, so only station 1 can describe the roles of station 0.
fn simulate_relayed_presenter(event: &str) -> Records {
    let mut records = Records::simulate_control(&format!(
        r#"
        duration_s = 22
        station_count = 4
        channel = {{ profile = "clear" }}
        event = [
            {{ at_s = 0, stations = "0-1", action = "request_floor", media = ["audio"] }},
            {{ at_s = 12, stations = 0, action = "pause", duration_s = 4.8 }},
            {{ at_s = 12.5, stations = 2, action = "start" }},
            {event}
        ]
        "#
    ));
    records.add_runner_event(16.5, RunnerEvent::Kill(2));
    records
}

#[test]
fn only_a_packet_that_names_the_presenter_describes_that_role() {
    let mut records =
        simulate_relayed_presenter(r#"{ at_s = 9, stations = 0, action = "request_presenter" }"#);
    for record in records.get_log(2) {
        if let StationEvent::Floor(view) = &mut record.event {
            view.presenter = None;
        }
    }
    records.assert_violation("agreement", "station 2 showed the presenter role as nobody");
    // The packets of the same run without a presenter describe only the slot grant.
    records.bus = simulate_relayed_presenter("").bus;
    records.assert_passes();
}

#[test]
fn death_of_a_holder_excuses_naming_it_only_if_its_release_was_not_broadcast() {
    for (action, role) in [
        ("release_floor", "slot 0"),
        ("release_presenter", "the presenter role"),
    ] {
        let build_scenario = |event: &str| {
            format!(
                r#"
                duration_s = 20
                station_count = 2
                channel = {{ profile = "clear" }}
                event = [
                    {{ at_s = 0, stations = 0, action = "request_floor", media = ["audio"] }},
                    {{ at_s = 0, stations = 0, action = "request_presenter" }},
                    {{ at_s = 10, stations = 0, action = "{action}" }},
                    {{ at_s = 10.5, stations = 0, action = "kill" }},
                    {event}
                ]
                "#
            )
        };
        let mut records = Records::simulate_control(&build_scenario(
            r#"{ at_s = 9.9, stations = 0, action = "cut", duration_s = 1, link = "up" }"#,
        ));
        records.bus = Records::simulate_control(&build_scenario("")).bus;
        records.assert_violation(
            "agreement",
            &format!("station 1 showed {role} as \"station-0\""),
        );
    }
}
