//! A violation of each promise by the real protocol code.
//!
//! Most tests provoke the behaviour with a fault or a command and then delete that cause from the
//! evidence. What remains is the log of a station that misbehaved for no reason.

use std::sync::LazyLock;

use lectern_trace::*;
use lectern_types::{FloorView, GrantId, Holder, MediaKind, Slot, SlotState};
use lectern_wire::Header;

use crate::records::{Records, is_output, to_micros};

/// Station 1 is cut off in mid-talk, station 2 from its spawn, and station 3 while it asks for the floor.
const SEMINAR: &str = r#"
duration_s = 34
station_count = 5
channel = { profile = "lossy" }
event = [
    { at_s = 0, stations = 0, action = "set_screen", screen = "slides", size = "640x360", slide_s = 2 },
    { at_s = 0, stations = 0, action = "request_floor", media = ["audio", "video", "screen"] },
    { at_s = 0, stations = 0, action = "request_presenter" },
    { at_s = 10, stations = 0, action = "move_pointer", rate_hz = 30, duration_s = 12 },
    { at_s = 11, stations = 1, action = "cut", link = "down", duration_s = 10 },
    { at_s = 12, stations = 0, action = "set_focus", count = 2, label_bytes = 10 },
    { at_s = 12, stations = 0, action = "set_description", bytes = 8000 },
    { at_s = 12, stations = 0, action = "open_roll_call" },
    { at_s = 12, stations = 2, action = "start" },
    { at_s = 12, stations = 2, action = "cut", link = "down", duration_s = 4 },
    { at_s = 12, stations = 3, action = "cut", link = "up", duration_s = 12 },
    { at_s = 12, stations = 3, action = "request_floor", media = ["audio"] },
    { at_s = 26, stations = 0, action = "release_floor" },
]
"#;

static CONTROL: LazyLock<Records> = LazyLock::new(|| Records::simulate_control(SEMINAR));

fn hide_cut(station: StationIndex) -> Records {
    let mut records = CONTROL.clone();
    records
        .bus
        .retain(|record| !matches!(record, BusRecord::Impairment(cut) if cut.station == station));
    records
}

fn hide_commands(predicate: fn(StationIndex, CommandSummary) -> bool) -> Records {
    let mut records = CONTROL.clone();
    records.runner.retain(|record| !matches!(record.event, RunnerEvent::Command { station, command, .. } if predicate(station, command)));
    records
}

#[test]
fn control_run_has_samples_of_every_promise() {
    let mut report = CONTROL.assert_passes();
    let file_tally = crate::files::FILE_RUN.assert_passes().promises["file_transfer"];
    report.promises.insert("file_transfer".into(), file_tally);
    let lesson_tally = crate::lesson::LESSON_RUN.assert_passes().promises["lesson_integrity"];
    report
        .promises
        .insert("lesson_integrity".into(), lesson_tally);
    assert_eq!(report.promises.len(), 15);
    assert!(
        report.promises.values().all(|tally| tally.checked > 0),
        "{report}"
    );
}

#[test]
fn single_sender_catches_a_split_network() {
    let [mut records, other] = ["0-3", "4-7"].map(|stations| {
        Records::simulate_control(&format!(
            r#"
            duration_s = 12
            station_count = 8
            channel = {{ profile = "clear" }}
            event = [{{ at_s = 0, stations = "{stations}", action = "request_floor", media = ["audio"] }}]
            "#
        ))
    });
    records.stations.extend(other.stations.into_iter().skip(4));
    records.runner.extend(
        other
            .runner
            .into_iter()
            .filter(|record| matches!(record.event, RunnerEvent::Command { .. })),
    );
    records.bus.extend(other.bus);
    records.assert_violation("single_sender", "two senders transmitted in slot 0");
}

#[test]
fn agreement_catches_a_station_that_does_not_learn_the_holder() {
    let records = hide_cut(2);
    records.assert_violation("agreement", "as unknown, but station 0");
    records.assert_violation("agreement", "station 2 showed the presenter role as nobody");
}

#[test]
fn frame_integrity_catches_altered_content() {
    let mut records = CONTROL.clone();
    if let StationEvent::Output(output) = &mut records.find_output(4, MediaKind::Screen, 15.0).event
    {
        output.hash ^= 1;
    }
    records.assert_violation("frame_integrity", "its content differs");
}

#[test]
fn frame_integrity_catches_a_missing_reference() {
    let mut records = CONTROL.clone();
    let mut counter = 0..;
    records
        .get_log(4)
        .retain(|record| !is_output(record, MediaKind::Video) || counter.next().unwrap() % 7 != 0);
    records.assert_violation("frame_integrity", "without its reference");
}

#[test]
fn frame_integrity_catches_an_old_slide_shown_again() {
    let mut records = CONTROL.clone();
    let event = records
        .find_output(4, MediaKind::Screen, 10.0)
        .event
        .clone();
    records.add_station_event(4, to_micros(20.0), event);
    records.assert_violation("frame_integrity", "which was captured later");
}

#[test]
fn screen_freshness_catches_a_frozen_and_an_empty_screen() {
    hide_cut(1).assert_violation("screen_freshness", "stale at station 1, which showed frame");
    hide_cut(2).assert_violation(
        "screen_freshness",
        "stale at station 2, which showed nothing",
    );
}

#[test]
fn audio_playout_catches_stations_that_buffer_too_long() {
    let mut records = Records::simulate_control(
        r#"
        duration_s = 20
        station_count = 3
        channel = { profile = "rain", fade_gap_s = 3 }
        stations = { playout_delay_ms = 670 }
        event = [{ at_s = 0, stations = 0, action = "request_floor", media = ["audio"] }]
        "#,
    );
    records.get_run_info().playout_delay = 400 * MILLISECOND;
    records.assert_violation("audio_playout", "after its capture (limit: 400 ms)");
}

#[test]
fn audio_playout_catches_a_frame_played_twice() {
    let mut records = CONTROL.clone();
    let duplicate = records.find_output(4, MediaKind::Audio, 15.0).clone();
    records.get_log(4).push(duplicate);
    records.assert_violation("audio_playout", "after frame");
}

#[test]
fn late_join_catches_a_slow_start_in_each_stream() {
    let records = hide_cut(2);
    for kind in MediaKind::ALL {
        records.assert_violation(
            "late_join",
            &format!("station 2 did not output the {}", kind.as_str()),
        );
    }
}

#[test]
fn silent_receivers_catches_an_unrequested_transmission() {
    hide_commands(|station, _| station == 3)
        .assert_violation("silent_receivers", "station 3 transmitted, although");
}

#[test]
fn ignored_release_breaks_three_promises() {
    let mut records = CONTROL.clone();
    records.add_command(0, 19.0, CommandSummary::ReleaseFloor);
    records.assert_violation("silent_receivers", "over 5 s after its release at 19.000 s");
    records.assert_violation("agreement", "that holder gave it up at 19.000 s");
    records.assert_violation("state_sync", "which did not hold the presenter role");
}

#[test]
fn floor_stability_catches_an_early_end_at_the_holder_and_at_a_receiver() {
    let records = hide_commands(|_, command| command == CommandSummary::ReleaseFloor);
    records.assert_violation("floor_stability", "gave up slot");
    records.assert_violation("floor_stability", "gave up the presenter role");
    hide_cut(1).assert_violation("floor_stability", "station 1 changed slot");
}

#[test]
fn floor_progress_catches_a_starved_requester() {
    hide_cut(3).assert_violation("floor_progress", "was free and station 3 asked for it");
}

#[test]
fn state_sync_catches_each_stale_item() {
    let records = hide_cut(1);
    for item in ["pointer at", "rectangles", "labels", "description"] {
        records.assert_violation("state_sync", &format!("station 1 showed the {item}"));
    }
    hide_cut(2).assert_violation("state_sync", "station 2 showed the sources");
}

#[test]
fn control_budget_catches_a_holder_that_repeats_its_announcements() {
    let mut records = CONTROL.clone();
    let control_packets = records
        .iter_packets()
        .filter(|packet| Header::parse(&packet.bytes).unwrap().kind.is_control());
    let copies = Vec::from_iter(
        control_packets.flat_map(|packet| vec![BusRecord::Packet(packet.clone()); 2]),
    );
    records.bus.extend(copies);
    records.assert_violation(
        "control_budget",
        "the control traffic of station 0 was not under 178 kbit/s",
    );
}

#[test]
fn agreement_catches_a_station_that_ignores_a_relayed_grant() {
    // Station 2 starts while station 0 is silent, and only station 1 can describe that grant.
    let mut records = Records::simulate_control(
        r#"
        duration_s = 24
        station_count = 3
        channel = { profile = "clear" }
        event = [
            { at_s = 0, stations = "0-1", action = "request_floor", media = ["audio"] },
            { at_s = 16, stations = 0, action = "pause", duration_s = 4.8 },
            { at_s = 16.5, stations = 2, action = "start" },
        ]
        "#,
    );
    for record in records.get_log(2) {
        if let StationEvent::Floor(view) = &mut record.event {
            let is_paused_holder = |slot: &&mut SlotState| matches!(slot, SlotState::Held(holder) if &*holder.name == "station-0");
            view.slots
                .iter_mut()
                .filter(is_paused_holder)
                .for_each(|slot| *slot = SlotState::Unknown);
        }
    }
    records.add_runner_event(20.5, RunnerEvent::Kill(2));
    records.assert_violation(
        "agreement",
        "the holder of another slot had named it for 3 s",
    );
}

#[test]
fn single_sender_catches_a_station_that_outputs_one_sender_and_names_another() {
    let mut records = CONTROL.clone();
    let slots = Slot::ALL.map(|slot| {
        SlotState::Held(Holder {
            grant: GrantId { slot, nonce: 0 },
            name: "other".into(),
        })
    });
    records.add_view(
        4,
        15.0,
        FloorView {
            slots,
            ..Default::default()
        },
    );
    records.assert_violation("single_sender", "while it followed \"other\"");
}
