//! `media_continuity`, and the outages that cover only some of a holder's streams.

use lectern_trace::*;
use lectern_types::{GrantId, MediaKind};
use lectern_wire::PacketKind;

use crate::ideal_run::{GRANT, add_holder, build_ideal_run, build_packet};
use crate::limits::{assert_limit, set_outcome};
use crate::records::{Records, to_micros};

const CONTINUITY: &str = "media_continuity";

#[test]
fn station_that_stops_its_media_after_500_ms_fails() {
    let mut records = Records::simulate_control(
        r#"
        duration_s = 20
        station_count = 3
        channel = { profile = "lossy" }
        event = [{ at_s = 0, stations = 0, action = "request_floor", media = ["audio", "video"] }]
        "#,
    );
    for kind in [MediaKind::Audio, MediaKind::Video] {
        let start_s = records.find_output(1, kind, 0.0).time as f64 / 1e6;
        records.remove_outputs(1, kind, start_s + 0.5, 21.0);
        records.assert_violation(CONTINUITY, &format!("% of the {}", kind.as_str()));
    }
    assert_eq!(records.build_report().get_failed_checks(), [CONTINUITY]);
}

#[test]
fn any_3_s_hold_95_percent_of_the_audio_and_half_of_the_video() {
    // 3 s hold 300 audio frames and 60 video frames.
    for (kind, ends_s) in [
        (MediaKind::Audio, [10.15, 10.16]),
        (MediaKind::Video, [11.5, 11.55]),
    ] {
        assert_limit(CONTINUITY, ends_s, |records, end_s| {
            records.remove_outputs(1, kind, 10.0, end_s)
        });
    }
}

#[test]
fn any_outage_exempts_2_s() {
    // The frame that is output at 12.19 s is due at 12.2 s.
    assert_limit(CONTINUITY, [12.34, 12.35], |records, end_s| {
        records.add_impairment(1, ImpairmentKind::DownlinkFade, 10.0, 10.2);
        records.remove_outputs(1, MediaKind::Audio, 10.0, end_s);
    });
}

#[test]
fn sender_that_takes_nothing_from_its_input_fails() {
    assert_limit(CONTINUITY, [10.99, 11.01], |records, end_s| {
        let span = to_micros(10.0)..to_micros(end_s);
        records.get_log(0).retain(|record| {
            let is_audio = matches!(record.event, StationEvent::Input(input) if input.kind == MediaKind::Audio);
            !(is_audio && span.contains(&record.time))
        });
    });
}

#[test]
fn sender_may_leave_out_video_only_while_its_small_slot_is_half_full() {
    // The holder sends 720 kbit/s.
    assert_limit(CONTINUITY, [1440, 1441], |records, slot_rate_kbps| {
        let times = (SECOND..30 * SECOND).step_by(10_000);
        (records.bus).extend(times.map(|time| build_packet(0, PacketKind::Audio, time + 1, 750)));
        leave_out_video(records, slot_rate_kbps);
    });
}

#[test]
fn camera_may_stop_only_in_a_slot_under_1250_kbps() {
    assert_limit(CONTINUITY, [1249, 1250], leave_out_video);
}

#[test]
fn camera_returns_within_3_s_of_its_slots_capacity() {
    assert_limit("late_join", [23.0, 23.05], |records, time_s| {
        records.add_impairment(0, ImpairmentKind::UplinkRate(300), 10.0, 20.0);
        records.remove_outputs(1, MediaKind::Video, 10.0, time_s);
    });
}

/// Gives each screen frame 25 kB, in a slot of `slot_rate_kbps` of which sound takes 120.
fn enlarge_screen_frames(records: &mut Records, slot_rate_kbps: u32) {
    records.get_run_info().slot_rate_kbps = slot_rate_kbps;
    for record in records.get_log(0) {
        if let StationEvent::Input(input) = &mut record.event
            && input.kind == MediaKind::Screen
        {
            (input.byte_count, input.reference_distance) = (25_000, 0);
        }
    }
}

#[test]
fn slow_slot_adds_no_airtime_for_the_chain_that_a_station_has() {
    // The frame of 11 s references the one of 10 s, and takes 1 s.
    assert_limit("screen_freshness", [14.0, 14.001], |records, time_s| {
        enlarge_screen_frames(records, 320);
        for record in records.get_log(0) {
            if let StationEvent::Input(input) = &mut record.event
                && input.kind == MediaKind::Screen
                && (5 * SECOND..12 * SECOND).contains(&input.capture_time)
            {
                input.reference_distance = 1;
            }
        }
        records.remove_outputs(1, MediaKind::Screen, 11.0, 13.0);
        records.find_output(1, MediaKind::Screen, 13.0).time = to_micros(time_s);
    });
}

#[test]
fn slow_slot_adds_a_pictures_airtime_to_its_deadlines() {
    // At 128 kbit/s the airtime counts at a quarter of the slot, although sound leaves less.
    for (rate_kbps, airtime_s) in [(1250, 0.0), (1120, 0.2), (320, 1.0), (128, 6.25)] {
        let times_s = [13.0, 13.001].map(|time_s: f64| time_s + airtime_s);
        assert_limit("screen_freshness", times_s, |records, time_s| {
            enlarge_screen_frames(records, rate_kbps);
            records.remove_outputs(1, MediaKind::Screen, 11.0, time_s.floor() - 1.0);
            let capture_s = time_s.floor() - 1.0;
            records.find_output(1, MediaKind::Screen, capture_s).time = to_micros(time_s);
        });
        let times_s = [14.0, 14.001].map(|time_s: f64| time_s + airtime_s);
        assert_limit("late_join", times_s, |records, time_s| {
            enlarge_screen_frames(records, rate_kbps);
            records.add_impairment(1, ImpairmentKind::DownlinkCut, 10.0, 11.0);
            records.remove_outputs(1, MediaKind::Screen, 10.0, time_s.floor() - 1.0);
            let capture_s = time_s.floor() - 1.0;
            records.find_output(1, MediaKind::Screen, capture_s).time = to_micros(time_s);
        });
    }
}

fn leave_out_video(records: &mut Records, slot_rate_kbps: u32) {
    records.get_run_info().slot_rate_kbps = slot_rate_kbps;
    for record in records.get_log(0) {
        if let StationEvent::Input(input) = &mut record.event
            && input.kind == MediaKind::Video
            && input.capture_time >= 10 * SECOND
        {
            input.assignment = None;
        }
    }
}

#[test]
fn sender_may_not_leave_out_video_while_its_small_slot_has_room_for_half_of_it() {
    // The holder sends 2,120 kbit/s.
    assert_limit(CONTINUITY, [2870, 2871], |records, slot_rate_kbps| {
        let times = (SECOND..30 * SECOND).step_by(5000);
        (records.bus).extend(times.map(|time| build_packet(0, PacketKind::Audio, time + 1, 1250)));
        leave_out_video(records, slot_rate_kbps);
    });
}

#[test]
fn source_is_checked_from_its_first_capture() {
    // The first frame is output at 1.39 s, and the station's first 2 s are not checked.
    assert_limit(CONTINUITY, [2.14, 2.15], |records, end_s| {
        records.remove_outputs(1, MediaKind::Audio, 0.0, end_s)
    });
}

fn cut_holder_downlink(records: &mut Records) {
    records.add_impairment(0, ImpairmentKind::DownlinkCut, 5.0, 20.0);
    records.lose_packets(0, 5.0..20.0);
}

#[test]
fn downlink_outage_of_a_holder_is_no_outage_of_its_audio_or_screen() {
    for (kind, check) in [
        (MediaKind::Audio, CONTINUITY),
        (MediaKind::Screen, "screen_freshness"),
    ] {
        let mut records = build_ideal_run();
        cut_holder_downlink(&mut records);
        records.remove_outputs(1, kind, 12.0, 18.0);
        assert_eq!(records.build_report().get_failed_checks(), [check]);
    }
}

#[test]
fn video_is_in_an_outage_from_5_s_after_the_last_echo_until_2_s_after_the_next() {
    // The outage lasts from 9.99 to 22 s. A window holds 60 frames, each output 40 ms before it is due.
    for spans_s in [[(8.5, 20.0), (8.4, 20.0)], [(10.0, 25.5), (10.0, 25.55)]] {
        assert_limit(CONTINUITY, spans_s, |records, (start_s, end_s)| {
            cut_holder_downlink(records);
            records.remove_outputs(1, MediaKind::Video, start_s, end_s);
        });
    }
}

/// Station 2 won slot 0 before station 0, and its packets destroy those of station 0 from 10 to 20 s.
fn add_colliding_predecessor(records: &mut Records, is_downlink_cut: bool) {
    add_holder(
        records,
        2,
        GrantId { nonce: 9, ..GRANT },
        0.5,
        PacketKind::Control,
    );
    set_outcome(records, 10.0, 20.0, DeliveryOutcome::Collided);
    if is_downlink_cut {
        records.add_impairment(2, ImpairmentKind::DownlinkCut, 0.6, 30.0);
    }
}

#[test]
fn collisions_are_an_outage_of_video_only_if_the_predecessor_hears_nothing() {
    assert_limit(CONTINUITY, [true, false], |records, is_downlink_cut| {
        add_colliding_predecessor(records, is_downlink_cut);
        records.remove_outputs(1, MediaKind::Video, 11.0, 20.0);
    });
    assert_limit(
        CONTINUITY,
        [MediaKind::Video, MediaKind::Audio],
        |records, kind| {
            add_colliding_predecessor(records, true);
            records.remove_outputs(1, kind, 11.0, 20.0);
        },
    );
}

#[test]
fn collisions_with_a_predecessor_are_an_outage_of_a_screen_only_if_it_moves() {
    assert_limit("screen_freshness", [100, 300], |records, interval_ms| {
        add_colliding_predecessor(records, true);
        records.remove_outputs(1, MediaKind::Screen, 11.0, 20.0);
        for capture_time in (9 * SECOND..21 * SECOND).step_by(interval_ms * 1000) {
            let descriptor = "".into();
            let change = StationEvent::ScreenChange {
                capture_time,
                descriptor,
            };
            records.add_station_event(0, capture_time, change);
        }
    });
}

#[test]
fn first_2_s_after_a_fall_of_capacity_are_an_outage_of_the_sources() {
    for (rate_kbps, ends_s) in [(2500, [14.14, 14.15]), (6000, [10.15, 10.16])] {
        assert_limit(CONTINUITY, ends_s, |records, end_s| {
            records.add_impairment(0, ImpairmentKind::UplinkRate(rate_kbps), 10.0, 25.0);
            records.remove_outputs(1, MediaKind::Audio, 10.0, end_s);
        });
    }
}

fn add_state_packets(records: &mut Records, start_s: f64, kilobit_count: i64) {
    let packets = (0..kilobit_count)
        .map(|index| build_packet(0, PacketKind::State, to_micros(start_s) + index, 125));
    records.bus.extend(packets);
}

#[test]
fn holder_share_of_control_shrinks_with_its_slot_down_to_1250_kbps() {
    for rate_kbps in [1250, 300] {
        assert_limit("control_budget", [44, 45], |records, kilobit_count| {
            records.add_impairment(0, ImpairmentKind::UplinkRate(rate_kbps), 5.0, 25.0);
            add_state_packets(records, 10.0, kilobit_count);
        });
    }
    assert_limit("control_budget", [88, 89], |records, kilobit_count| {
        records.get_run_info().slot_rate_kbps = 2500;
        add_state_packets(records, 10.0, kilobit_count);
    });
    assert_limit("control_budget", [11.999, 12.0], |records, start_s| {
        records.add_impairment(0, ImpairmentKind::UplinkRate(2500), 10.0, 25.0);
        add_state_packets(records, start_s, 100);
    });
}
