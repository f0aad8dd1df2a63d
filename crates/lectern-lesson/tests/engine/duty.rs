//! Who still sends repair after a turn, and what becomes of the bytes of a speaker's own outage.

use lectern_lesson::{LessonStorage, RepairScope};
use lectern_types::{LessonCommand, LessonInput, RepairStatus};

use crate::lesson::{TurnPlan, convert_time};
use crate::network::{Network, plan_turn};
use crate::repair::start_lecture;

const LISTENER_REPAIR: Option<(RepairScope, i64)> = Some((RepairScope::Seminar, 1000));

impl Network {
    /// Runs until `time_s`, and returns the status of the speaker then.
    fn get_status_at(&mut self, time_s: i64) -> RepairStatus {
        self.stations[0]
            .engine
            .update_repair_status(convert_time(self.time_ms));
        self.run_until(time_s);
        self.stations[0]
            .engine
            .update_repair_status(convert_time(self.time_ms))
    }

    fn run_command(&mut self, command: LessonCommand) {
        let engine = &mut self.stations[0].engine;
        engine.handle_input(convert_time(self.time_ms), &LessonInput::Command(command));
    }

    fn count_missing_entries(&self, index: usize) -> usize {
        (self.lesson.entries.iter())
            .filter(|entry| !self.is_held(index, entry))
            .count()
    }
}

fn plan_presentation(times_s: std::ops::Range<i64>) -> TurnPlan {
    TurnPlan {
        is_presenter: true,
        camera_kbps: 0,
        ..plan_turn(times_s)
    }
}

#[test]
fn last_presenter_owes_20_minutes_and_half_the_lesson_through_a_restart() {
    let mut network = start_lecture(1, &[plan_presentation(0..60)], 1);
    network.stations[0].repair = None;
    assert_eq!(network.get_status_at(100).owed_s, Some(1190));
    let scope = network.stations[0]
        .engine
        .get_scope(convert_time(100_000), false);
    assert_eq!(scope, RepairScope::Seminar);
    network.cut_power(0);
    let is_pending = [105, 111, 1289, 1290].map(|time_s| network.get_status_at(time_s).is_pending);
    assert_eq!(is_pending, [false, true, true, false]);
}

#[test]
fn stopped_repair_stays_stopped_after_a_restart() {
    let mut network = start_lecture(2, &[plan_presentation(0..20)], 1);
    assert!(network.get_status_at(30).is_pending);
    network.run_command(LessonCommand::StopRepair);
    assert!(!network.get_status_at(40).is_pending);
    network.cut_power(0);
    assert!(!network.get_status_at(60).is_pending);
}

#[test]
fn presenter_owes_nothing_while_a_repairer_has_the_lesson() {
    let mut network = start_lecture(3, &[plan_presentation(0..20)], 2);
    network.stations[1].repair = Some((RepairScope::LastDay, 1000));
    assert!(!network.get_status_at(30).is_pending);
    network.stations[1].repair = None;
    assert!(network.get_status_at(95).is_pending);
}

#[test]
fn presenter_is_relieved_by_a_successor_only_if_that_repairs() {
    for repair in [None, LISTENER_REPAIR] {
        let mut network =
            start_lecture(4, &[plan_presentation(0..20), plan_presentation(21..40)], 2);
        (
            network.stations[1].own_turn_index,
            network.stations[1].repair,
        ) = (Some(1), repair);
        assert_eq!(network.get_status_at(40).is_pending, repair.is_none());
    }
}

#[test]
fn guest_returns_only_for_bytes_that_the_presenter_lacks() {
    for has_gap in [false, true] {
        let mut network = start_lecture(5, &[plan_turn(0..20)], 2);
        (network.stations[0].repair, network.stations[1].repair) = (None, LISTENER_REPAIR);
        network.stations[1].outages_ms = Vec::from_iter(has_gap.then_some(19_700..19_900));
        assert_eq!(network.get_status_at(26).is_pending, has_gap);
        network.stations[0].repair = Some((RepairScope::OwnTurns, 4000));
        assert!(!network.get_status_at(31).is_pending);
        assert_eq!(network.count_missing_entries(1), 0);
    }
}

#[test]
fn bytes_after_a_missed_request_wait_for_the_user_through_a_restart() {
    for command in [LessonCommand::DeliverKept, LessonCommand::DiscardKept] {
        let mut network = start_lecture(6, &[plan_turn(0..60)], 2);
        network.uplink_outages_ms = vec![10_000..12_000, 30_000..40_000, 59_500..59_900];
        network.unconfirmed_times_ms = 30_000..40_000;
        network.run_until(90);
        network.cut_power(0);
        let status = network.get_status_at(120);
        assert_eq!(
            (status.needs_confirmation, status.is_pending),
            (true, false)
        );
        for entry in &network.lesson.entries {
            let is_withheld = (30_000..40_000).contains(&entry.time_ms);
            assert_eq!(
                [0, 1].map(|index| network.is_held(index, entry)),
                [true, !is_withheld],
                "{entry:?}"
            );
        }

        network.run_command(command);
        let is_delivered = command == LessonCommand::DeliverKept;
        let status = network.get_status_at(150);
        assert_eq!(
            (status.needs_confirmation, status.is_pending),
            (false, is_delivered)
        );
        let kept_entries = network.lesson.get_entries(30_000..40_000).to_vec();
        let expected_count = if is_delivered { 0 } else { kept_entries.len() };
        assert_eq!(
            [0, 1].map(|index| network.count_missing_entries(index)),
            [expected_count; 2]
        );
        let (entry, mut bytes) = (&kept_entries[500], [1; 20]);
        let storage = network.stations[0].engine.get_storage_mut();
        storage
            .read_log(entry.log, entry.range.start, &mut bytes)
            .unwrap();
        assert_eq!(bytes == [0; 20], !is_delivered);
    }
}

#[test]
fn catalog_of_a_station_that_was_cut_off_does_not_shorten_the_duty() {
    let mut network = start_lecture(17, &[plan_presentation(10..60)], 2);
    network.add_outage(1, 20..61);
    network.stations[1].repair = LISTENER_REPAIR;
    assert_eq!(network.get_status_at(63).owed_s, Some(1222));
}

#[test]
fn guest_that_withholds_an_outage_still_delivers_its_last_frames() {
    let mut network = start_lecture(7, &[plan_turn(0..20)], 2);
    (network.stations[0].repair, network.stations[1].repair) = (None, LISTENER_REPAIR);
    network.uplink_outages_ms = vec![5000..10_000, 19_900..19_950];
    network.unconfirmed_times_ms = 5000..10_000;
    assert!(network.get_status_at(26).is_pending);
    network.stations[0].repair = Some((RepairScope::OwnTurns, 4000));
    assert!(!network.get_status_at(70).is_pending);
    let withheld_count = network.lesson.get_entries(5000..10_000).len();
    assert_eq!(network.count_missing_entries(1), withheld_count);
}
