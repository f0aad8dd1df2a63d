//! Each clause of `agreement`, holding and failing, on the idealized run.

use std::ops::Range;

use lectern_trace::*;
use lectern_types::*;
use lectern_wire::PacketKind;
use lectern_wire::control::HolderPhase;

use crate::ideal_run::{
    GRANT, add_announcement, add_holder, build_ideal_run, build_view, name_holder,
};
use crate::limits::{assert_limit, delay_naming, drop_holder, set_outcome};
use crate::records::{Records, to_micros};

const SUCCESSOR: GrantId = GrantId { nonce: 2, ..GRANT };

fn build_silent_view(silence_ms: u32) -> FloorView {
    let mut view = build_view(true, FloorStatus::Idle);
    view.silence_ms[0] = silence_ms;
    view
}

/// Cuts the holder's uplink during `span_s`. Every station shows the silence as it grows.
fn silence_holder(records: &mut Records, span_s: Range<f64>) {
    set_outcome(
        records,
        span_s.start,
        span_s.end,
        DeliveryOutcome::UplinkCut,
    );
    records.add_impairment(0, ImpairmentKind::UplinkCut, span_s.start, span_s.end);
    let steps = (1..16).map(|step| (span_s.start + 0.27 + 0.5 * f64::from(step), 500 * step));
    let views = steps
        .filter(|&(time_s, _)| time_s < span_s.end)
        .chain([(span_s.end, 0)]);
    for (time_s, silence_ms) in views {
        for station in 0..3 {
            let mut view = build_silent_view(silence_ms);
            if station == 0 {
                view.floor_status = FloorStatus::OnAir(GRANT);
            }
            records.add_view(station, time_s, view);
        }
    }
}

/// Makes `station` show `view` during `span_s`, in place of the views that it logged then.
fn replace_views(
    records: &mut Records,
    station: StationIndex,
    span_s: Range<f64>,
    view: FloorView,
) {
    let span = to_micros(span_s.start)..to_micros(span_s.end);
    records.get_log(station).retain(|record| {
        !(matches!(record.event, StationEvent::Floor(_)) && span.contains(&record.time))
    });
    records.add_view(station, span_s.start, view);
}

#[test]
fn clause_1_allows_3_s_to_name_the_holder() {
    assert_limit("agreement", [4.0, 4.001], delay_naming);
}

#[test]
fn clause_1_requires_the_holder_to_be_live() {
    assert_limit("agreement", [999, 1000], |records, silence_ms| {
        records.add_view(1, 10.0, build_silent_view(silence_ms));
    });
}

#[test]
fn period_is_clear_with_one_outage_of_up_to_200_ms_at_each_end() {
    for (station, kind) in [
        (1, ImpairmentKind::DownlinkFade),
        (0, ImpairmentKind::UplinkFade),
    ] {
        assert_limit("agreement", [2.201, 2.2], |records, fade_end_s| {
            delay_naming(records, 5.0);
            records.add_impairment(station, kind, 2.0, fade_end_s);
        });
    }
    assert_limit("agreement", [1, 0], |records, second_station| {
        let kinds = [ImpairmentKind::UplinkFade, ImpairmentKind::DownlinkFade];
        delay_naming(records, 5.0);
        records.add_impairment(1, ImpairmentKind::DownlinkFade, 2.0, 2.2);
        records.add_impairment(second_station, kinds[second_station as usize], 3.0, 3.2);
    });
}

#[test]
fn downlink_outage_of_the_sender_leaves_the_period_clear_for_its_grant() {
    let kinds = [ImpairmentKind::UplinkCut, ImpairmentKind::DownlinkCut];
    assert_limit("agreement", kinds, |records, kind| {
        delay_naming(records, 5.0);
        records.add_impairment(0, kind, 2.0, 3.0);
    });
}

#[test]
fn random_loss_is_an_outage_only_above_5_percent() {
    assert_limit("agreement", [5.1, 5.0], |records, percent| {
        delay_naming(records, 5.0);
        records.bus.push(BusRecord::LossRate {
            station: 1,
            time: 0,
            percent,
        });
    });
}

#[test]
fn clause_2_allows_3_s_to_drop_a_released_grant() {
    assert_limit("agreement", [13.0, 13.001], |records, time_s| {
        records.add_command(0, 10.0, CommandSummary::ReleaseFloor);
        drop_holder(records, 0, 10.0);
        drop_holder(records, 1, time_s);
        drop_holder(records, 2, 11.0);
    });
}

#[test]
fn clause_2_binds_a_station_that_received_the_release_of_a_dead_holder() {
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
        records.assert_violation("agreement", "that holder gave it up at 10.000 s");
        records
            .iter_packets()
            .filter(|packet| packet.send_time >= 10 * SECOND)
            .for_each(|packet| packet.lost_by.push(1));
        assert!(!records.is_violated("agreement"));
    }
}

#[test]
fn clause_3_binds_only_while_a_relay_has_been_on_air_for_8_s() {
    // Station 2 wins slot 1. Station 1 forgets the silent holder of slot 0 from 13 to 14 s.
    let relay = GrantId {
        slot: Slot::ALL[1],
        nonce: 3,
    };
    assert_limit("agreement", [6.0, 5.999], |records, win_time_s| {
        silence_holder(records, 10.0..14.0);
        replace_views(records, 1, 13.0..14.0, FloorView::default());
        add_holder(records, 2, relay, win_time_s, PacketKind::Audio);
        add_announcement(records, relay, win_time_s, HolderPhase::OnAir);
        (0..3).for_each(|station| name_holder(records, station, (2, relay), win_time_s));
    });
}

#[test]
fn clause_4_forbids_showing_the_slot_of_a_silent_holder_as_free() {
    let views = [FloorView::default(), build_view(false, FloorStatus::Idle)];
    assert_limit("agreement", views, |records, view| {
        silence_holder(records, 10.0..14.0);
        replace_views(records, 1, 13.0..14.0, view);
    });
}

#[test]
fn clause_4_adds_up_silences_only_for_a_station_that_received_nothing_between_them() {
    assert_limit("agreement", [1, 2], |records, station| {
        silence_holder(records, 10.0..13.0);
        silence_holder(records, 13.0..17.0);
        records.lose_packets(station, 13.0..14.0);
        replace_views(records, 1, 16.0..17.0, build_view(false, FloorStatus::Idle));
    });
}

#[test]
fn grant_that_was_silent_for_5_s_may_time_out_until_the_station_receives_it_again() {
    assert_limit("floor_stability", [17.0, 16.8], |records, fade_end_s| {
        silence_holder(records, 10.0..16.0);
        records.lose_packets(1, 16.2..fade_end_s);
        replace_views(records, 1, 16.9..17.1, FloorView::default());
    });
}

#[test]
fn station_never_names_a_grant_that_did_not_win() {
    let mut records = build_ideal_run();
    records.add_impairment(1, ImpairmentKind::DownlinkCut, 5.0, 30.0);
    let mut view = build_view(true, FloorStatus::Idle);
    view.presenter = Some(Holder {
        grant: GRANT,
        name: "station-0".into(),
    });
    records.add_view(1, 10.0, view);
    records.assert_violation("agreement", "that station had not won it");
    name_holder(&mut records, 1, (2, SUCCESSOR), 20.0);
    records.assert_violation("agreement", "no process of that name held that grant");
}

#[test]
fn no_station_names_a_grant_that_has_been_silent_for_8_s() {
    // Station 0 is the holder, and station 1 has no downlink.
    for late_station in [0, 1] {
        assert_limit("agreement", [18.0, 18.01], |records, late_time_s| {
            silence_holder(records, 10.0..30.0);
            records.add_impairment(1, ImpairmentKind::DownlinkCut, 12.0, 30.0);
            for station in 0..3 {
                let time_s = if station == late_station {
                    late_time_s
                } else {
                    16.0
                };
                replace_views(records, station, time_s..31.0, FloorView::default());
            }
        });
    }
}

#[test]
fn view_may_be_stale_during_a_pause_and_250_ms_after_it() {
    assert_limit("agreement", [20.25, 20.251], |records, time_s| {
        silence_holder(records, 10.0..30.0);
        records.add_runner_event(9.0, RunnerEvent::Pause(1));
        records.add_runner_event(20.0, RunnerEvent::Resume(1));
        replace_views(records, 1, 9.0..31.0, build_silent_view(0));
        for (station, time_s) in [(0, 16.0), (1, time_s), (2, 16.0)] {
            replace_views(records, station, time_s..31.0, FloorView::default());
        }
    });
}

#[test]
fn silence_ms_understates_by_at_most_100_ms() {
    // The last packet was sent at 10 s, and the channel delay is 270 ms.
    assert_limit("agreement", [1630, 1629], |records, silence_ms| {
        silence_holder(records, 10.0..14.0);
        records.add_view(1, 12.0, build_silent_view(silence_ms));
    });
    // A station that logs no further step still shows under 1,000 ms.
    assert_limit("agreement", [11.37, 11.371], |records, time_s| {
        silence_holder(records, 10.0..14.0);
        replace_views(records, 1, 10.77..11.5, build_silent_view(500));
        records.add_view(1, time_s, build_silent_view(1100));
    });
}

/// Station 0 is cut off from 10 s on. Station 1 wins its slot at 16 s, and station 0's uplink returns at 18 s.
fn supersede_holder(records: &mut Records) {
    silence_holder(records, 10.0..18.0);
    records.add_impairment(0, ImpairmentKind::DownlinkCut, 10.0, 30.0);
    replace_views(
        records,
        0,
        16.0..31.0,
        build_view(false, FloorStatus::NoEcho(GRANT)),
    );
    for station in [1, 2] {
        replace_views(records, station, 16.0..31.0, FloorView::default());
    }
    add_holder(records, 1, SUCCESSOR, 16.0, PacketKind::Audio);
    for station in [1, 2] {
        name_holder(records, station, (1, SUCCESSOR), 16.0);
    }
    records.lose_packets(0, 10.0..30.0);
}

#[test]
fn predecessor_is_the_holder_again_only_if_it_resumes_while_hearing_its_echo() {
    for cases in [[(true, false), (true, true)], [(false, true), (true, true)]] {
        assert_limit("agreement", cases, |records, (is_on_air, hears_echo)| {
            supersede_holder(records);
            // The station's own log says the opposite of its packets.
            let (phase, status) = match is_on_air {
                true => (HolderPhase::OnAir, FloorStatus::NoEcho(GRANT)),
                false => (HolderPhase::Confirming, FloorStatus::OnAir(GRANT)),
            };
            records.add_view(0, 19.0, build_view(false, status));
            add_announcement(records, GRANT, 19.0, phase);
            if hears_echo {
                records
                    .iter_packets()
                    .for_each(|packet| packet.lost_by.clear());
            }
        });
    }
}

#[test]
fn superseded_predecessor_has_no_active_source() {
    let mut records = build_ideal_run();
    supersede_holder(&mut records);
    for (station, kind) in (0..3).flat_map(|station| MediaKind::ALL.map(|kind| (station, kind))) {
        records.remove_outputs(station, kind, 10.5, 31.0);
    }
    let report = records.build_report();
    for check in [
        "late_join",
        "screen_freshness",
        "media_continuity",
        "floor_stability",
    ] {
        assert_eq!(report.promises[check].violations, 0, "{report}");
    }
}

#[test]
fn grant_that_returns_after_5_s_of_silence_is_protected_once_established_again() {
    // Station 0 returns at 16 s, and gives up at 17 s because station 1 has won its slot.
    assert_limit(
        "floor_stability",
        [16.499, 16.501],
        |records, win_time_s| {
            silence_holder(records, 10.0..16.0);
            add_holder(records, 1, SUCCESSOR, win_time_s, PacketKind::Control);
            drop_holder(records, 0, 17.0);
        },
    );
}
