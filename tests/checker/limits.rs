//! Each numeric limit of the promises, from both sides, on the idealized run.

use lectern_trace::*;
use lectern_types::{
    FloorStatus, FloorView, GrantId, Holder, MediaKind, MediaSet, PresenterStatus,
};
use lectern_wire::PacketKind;

use crate::ideal_run::{
    GRANT, add_description, add_holder, add_successor, build_ideal_run, build_packet, build_view,
    name_holder,
};
use crate::records::{Records, to_micros};

/// Asserts that `check` holds when `alter` is applied with `valid`, and is violated with `invalid`.
#[track_caller]
pub fn assert_limit<T>(check: &str, [valid, invalid]: [T; 2], alter: impl Fn(&mut Records, T)) {
    let is_violated = |value| {
        let mut records = build_ideal_run();
        alter(&mut records, value);
        records.is_violated(check)
    };
    assert!(!is_violated(valid), "{check} is violated inside its limit");
    assert!(is_violated(invalid), "{check} holds outside its limit");
}

/// Sets the outcome of the holder's packets sent after `start_s` and before `end_s`.
pub fn set_outcome(records: &mut Records, start_s: f64, end_s: f64, outcome: DeliveryOutcome) {
    let span = to_micros(start_s) + 1..to_micros(end_s);
    records
        .iter_packets()
        .filter(|packet| span.contains(&packet.send_time))
        .for_each(|packet| packet.outcome = outcome);
}

fn remove_views(records: &mut Records, station: StationIndex) {
    records
        .get_log(station)
        .retain(|record| !matches!(record.event, StationEvent::Floor(_)));
}

pub fn delay_naming(records: &mut Records, time_s: f64) {
    remove_views(records, 1);
    records.add_view(1, time_s, build_view(true, FloorStatus::Idle));
}

pub fn drop_holder(records: &mut Records, station: StationIndex, time_s: f64) {
    records.add_view(station, time_s, build_view(false, FloorStatus::Idle));
}

#[test]
fn screen_may_be_2_s_old() {
    // The frame captured at 10 s is replaced at 11 s, and the next one to arrive was captured at 12 s.
    assert_limit("screen_freshness", [13.0, 13.001], |records, time_s| {
        records.remove_outputs(1, MediaKind::Screen, 11.0, 12.0);
        records.find_output(1, MediaKind::Screen, 12.0).time = to_micros(time_s);
    });
}

#[test]
fn audio_may_be_400_ms_old() {
    assert_limit("audio_playout", [10_000, 10_001], |records, extra_delay| {
        records.remove_outputs(1, MediaKind::Audio, 10.01, 10.1);
        records.find_output(1, MediaKind::Audio, 10.0).time += extra_delay;
    });
}

#[test]
fn pause_excuses_one_audio_frame() {
    assert_limit(
        "audio_playout",
        [&[10.0][..], &[9.99, 10.0]],
        |records, output_times_s| {
            records.add_runner_event(10.0, RunnerEvent::Pause(1));
            records.add_runner_event(12.0, RunnerEvent::Resume(1));
            records.remove_outputs(1, MediaKind::Audio, 10.01, 12.5);
            for &time_s in output_times_s.iter().rev() {
                records.find_output(1, MediaKind::Audio, time_s).time += to_micros(2.1);
            }
        },
    );
}

#[test]
fn late_join_allows_3_s_from_the_source_start_and_from_an_outage() {
    assert_limit("late_join", [4.0, 4.01], |records, time_s| {
        records.remove_outputs(1, MediaKind::Audio, 0.0, time_s)
    });
    assert_limit("late_join", [14.0, 14.05], |records, time_s| {
        records.add_impairment(1, ImpairmentKind::DownlinkCut, 10.0, 11.0);
        records.add_impairment(1, ImpairmentKind::DownlinkFade, 12.0, 12.2);
        records.remove_outputs(1, MediaKind::Video, 10.0, time_s);
    });
}

#[test]
fn station_is_silent_5_s_after_cancelling() {
    assert_limit("silent_receivers", [15.999, 16.001], |records, time_s| {
        records.add_command(1, 10.0, CommandSummary::RequestFloor(MediaSet::ALL));
        records.add_command(1, 11.0, CommandSummary::ReleaseFloor);
        records
            .bus
            .push(build_packet(1, PacketKind::Claim, to_micros(time_s), 80));
    });
}

#[test]
fn grant_lasts_through_5_s_of_silence() {
    for station in [0, 1] {
        assert_limit("floor_stability", [15.01, 14.99], |records, time_s| {
            set_outcome(records, 10.0, 30.0, DeliveryOutcome::UplinkCut);
            drop_holder(records, station, time_s);
        });
    }
}

#[test]
fn collisions_are_not_silence() {
    assert_limit(
        "floor_stability",
        [DeliveryOutcome::UplinkCut, DeliveryOutcome::Collided],
        |records, outcome| {
            set_outcome(records, 10.0, 30.0, outcome);
            drop_holder(records, 1, 16.0);
        },
    );
}

#[test]
fn silences_add_up_only_for_a_station_that_received_nothing_between_them() {
    assert_limit("floor_stability", [1, 2], |records, station| {
        set_outcome(records, 10.0, 13.0, DeliveryOutcome::UplinkCut);
        set_outcome(records, 13.0, 17.0, DeliveryOutcome::UplinkCut);
        records
            .iter_packets()
            .find(|packet| packet.send_time == to_micros(13.0))
            .unwrap()
            .lost_by = vec![1];
        drop_holder(records, station, 16.0);
    });
}

#[test]
fn silences_add_up_for_a_new_process_only_if_a_possible_relay_received_nothing_between_them() {
    assert_limit("floor_stability", [vec![2], vec![]], |records, lost_by| {
        set_outcome(records, 10.0, 13.0, DeliveryOutcome::UplinkCut);
        set_outcome(records, 13.0, 17.0, DeliveryOutcome::UplinkCut);
        let mut packets = records.iter_packets();
        let packet = packets.find(|packet| packet.send_time == to_micros(13.0));
        packet.unwrap().lost_by = lost_by;
        drop(packets);
        let is_spawn = |record: &RunnerRecord| matches!(record.event, RunnerEvent::Spawn { process, .. } if process.station == 1);
        let index = records.runner.iter().position(is_spawn).unwrap();
        let spawn = records.runner.remove(index);
        records.add_runner_event(14.0, spawn.event);
        records
            .get_log(1)
            .retain(|record| record.time >= to_micros(14.0));
        records.add_view(1, 14.5, build_view(true, FloorStatus::Idle));
        drop_holder(records, 1, 16.0);
    });
}

#[test]
fn floor_stability_is_excused_by_over_1_s_of_outage() {
    assert_limit("floor_stability", [11.001, 11.0], |records, cut_end_s| {
        records.add_impairment(1, ImpairmentKind::DownlinkCut, 10.0, cut_end_s);
        drop_holder(records, 1, 16.0);
    });
}

#[test]
fn floor_progress_allows_10_s_and_ignores_short_fades() {
    let requests = [
        (1, CommandSummary::RequestFloor(MediaSet::ALL)),
        (0, CommandSummary::RequestPresenter),
    ];
    for (station, request) in requests {
        assert_limit("floor_progress", [15.0, 15.001], |records, time_s| {
            records.add_impairment(station, ImpairmentKind::DownlinkFade, 9.0, 9.2);
            records.add_impairment(station, ImpairmentKind::UplinkFade, 10.0, 10.2);
            records.add_command(station, 5.0, request);
            records.add_command(station, time_s, CommandSummary::ReleaseFloor);
        });
    }
}

#[test]
fn description_gets_3_s_plus_1_s_per_4_kb_and_more_in_a_smaller_slot() {
    for (slot_rate_kbps, times_s) in [
        (9000, [15.0, 15.001]),
        (5000, [15.0, 15.001]),
        (2500, [17.0, 17.001]),
    ] {
        assert_limit("state_sync", times_s, |records, time_s| {
            records.get_run_info().slot_rate_kbps = slot_rate_kbps;
            let description = Digest::from_text(&"x".repeat(8000));
            records.add_command(0, 10.0, CommandSummary::SetDescription(description));
            (0..3).for_each(|station| add_description(records, station, time_s, description));
        });
    }
}

#[test]
fn holder_stays_under_178_kbps_in_a_sliding_second() {
    assert_limit("control_budget", [177, 178], |records, kilobit_count| {
        records.bus.extend(
            (0..kilobit_count).map(|index| {
                build_packet(0, PacketKind::State, to_micros(9.6) + index * 5000, 125)
            }),
        );
    });
}

#[test]
fn channel_budget_has_a_5_s_window_for_claims_and_1_s_otherwise() {
    // 5% of four slots of 100 kbit/s is 20 kbit/s.
    for (kind, kilobit_counts) in [
        (PacketKind::Claim, [99, 100]),
        (PacketKind::Control, [19, 20]),
    ] {
        assert_limit(
            "control_budget",
            kilobit_counts,
            |records, kilobit_count| {
                records.get_run_info().slot_rate_kbps = 100;
                records
                    .iter_packets()
                    .for_each(|packet| packet.byte_count = 0);
                records.bus.extend(
                    (0..kilobit_count)
                        .map(|index| build_packet(1, kind, to_micros(10.0) + index, 125)),
                );
            },
        );
    }
}

#[test]
fn screen_is_stale_while_another_senders_frame_covers_it() {
    assert_limit(
        "screen_freshness",
        [MediaKind::Video, MediaKind::Screen],
        |records, kind| {
            add_successor(records, kind);
            records.add_command(1, 21.0, CommandSummary::ReleaseFloor);
        },
    );
}

#[test]
fn cold_deadline_uses_the_largest_size_during_the_wait() {
    // 8 kB of labels share the wait of a 4 kB description, or appear only after its deadline.
    for (label_time_s, times_s) in [(10.5, [16.0, 16.001]), (14.5, [14.0, 14.001])] {
        assert_limit("state_sync", times_s, |records, time_s| {
            let [description, labels] =
                [4000, 8000].map(|length| Digest::from_text(&"x".repeat(length)));
            let view = build_view(true, FloorStatus::OnAir(GRANT));
            records.add_command(0, 10.0, CommandSummary::SetDescription(description));
            records.add_view(
                0,
                label_time_s,
                FloorView {
                    presenter_status: PresenterStatus::Presenting,
                    ..view.clone()
                },
            );
            records.add_command(
                0,
                label_time_s,
                CommandSummary::SetFocus {
                    rectangles: Digest::default(),
                    labels,
                },
            );
            records.add_view(0, label_time_s + 1.0, view);
            (0..3).for_each(|station| add_description(records, station, time_s, description));
        });
    }
}

#[test]
fn pointer_comes_only_from_the_presenter_that_the_station_names() {
    assert_limit("state_sync", [true, false], |records, is_named| {
        let mut view = build_view(true, FloorStatus::Idle);
        view.presenter = is_named.then(|| Holder {
            grant: GRANT,
            name: "station-0".into(),
        });
        records.add_impairment(1, ImpairmentKind::DownlinkCut, 5.0, 30.0);
        records.add_view(1, 10.0, view);
        let state = StateSummary {
            presenter: Some(GRANT),
            rectangles: Digest::from_text("rectangles"),
            ..Default::default()
        };
        records.add_station_event(1, 10 * SECOND, StationEvent::State(Box::new(state)));
    });
}

#[test]
fn nobody_can_pre_empt_an_established_grant() {
    assert_limit("floor_stability", [false, true], |records, is_followed| {
        let rival = GrantId { nonce: 2, ..GRANT };
        add_holder(records, 1, rival, 10.0, PacketKind::Control);
        if is_followed {
            name_holder(records, 2, (1, rival), 10.3);
        }
    });
}

#[test]
fn focus_of_an_unnamed_presenter_is_tolerated_only_between_two_real_records() {
    for (is_simulated, duration, is_expected) in [
        (true, 1, true),
        (false, 20 * MILLISECOND, false),
        (false, 21 * MILLISECOND, true),
    ] {
        let mut records = build_ideal_run();
        records.get_run_info().is_simulated = is_simulated;
        let state = StateSummary {
            rectangles: Digest::from_text("rectangles"),
            ..Default::default()
        };
        records.add_station_event(1, 2 * SECOND, StationEvent::State(Box::new(state)));
        add_description(
            &mut records,
            1,
            2.0 + duration as f64 / 1e6,
            Digest::default(),
        );
        assert_eq!(records.is_violated("state_sync"), is_expected);
    }
}

#[test]
fn recording_speaker_is_silent_once_it_can_owe_no_repair() {
    // Station 0 has a turn from 1 to 21 s, and station 1 asks for the floor without winning it.
    for (station, is_presenter, limit_s) in [(0, true, 1236.5), (0, false, 126.0), (1, false, 26.0)]
    {
        assert_limit(
            "silent_receivers",
            [limit_s - 0.01, limit_s + 0.01],
            |records, time_s| {
                records.get_run_info().is_recording = true;
                records.add_runner_event(1300.0, RunnerEvent::End);
                (records.bus).retain(|record| !matches!(record, BusRecord::Packet(packet) if packet.send_time > 21 * SECOND));
                if is_presenter {
                    let mut view = build_view(true, FloorStatus::OnAir(GRANT));
                    view.presenter_status = PresenterStatus::Presenting;
                    records.add_view(0, 5.0, view);
                }
                records.add_command(1, 10.0, CommandSummary::RequestFloor(MediaSet::ALL));
                for station in [0, 1] {
                    records.add_command(station, 21.0, CommandSummary::ReleaseFloor);
                }
                (records.bus).push(build_packet(
                    station,
                    PacketKind::Claim,
                    to_micros(time_s),
                    80,
                ));
            },
        );
    }
}
