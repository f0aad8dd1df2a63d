//! Power cuts, failing and damaged disks, and gaps that nobody repairs any more.

use lectern_lesson::{LessonStorage, RepairScope, TurnState};
use lectern_types::{Layer, LogChunk};
use lectern_wire::lesson::record::Record;

use crate::lesson::{Entry, TurnPlan, convert_time};
use crate::network::{Network, UNIX_MS_AT_ORIGIN, plan_turn};
use crate::repair::start_lecture;

/// Changes one stored byte of the camera's record from `time_s` at the station `index`.
fn damage_record(network: &mut Network, index: usize, time_s: i64) -> Entry {
    let entries = network.lesson.get_entries(1000 * time_s..i64::MAX);
    let entry = entries
        .iter()
        .find(|entry| entry.log.layer == Layer::Camera)
        .unwrap();
    let offset = entry.range.start + 100;
    let byte = !network.lesson.logs[&entry.log][offset as usize];
    let storage = network.stations[index].engine.get_storage_mut();
    storage.write_log(entry.log, offset, &[byte]).unwrap();
    entry.clone()
}

#[test]
fn power_cut_loses_only_what_was_not_committed_and_that_is_repaired() {
    let mut network = start_lecture(1, &[plan_turn(0..100)], 2);
    network.run_until(23);
    network.cut_power(1);
    for entry in network.lesson.get_entries(0..23_000) {
        assert_eq!(
            network.is_held(1, entry),
            entry.time_ms < 20_000,
            "{entry:?}"
        );
    }
    network.add_outage(1, 23..40);
    network.run_until(44);
    // The second cut loses the equations.
    network.cut_power(1);
    network.wait_until_repaired(1, &Layer::ALL, 30.0);
}

#[test]
fn full_disk_makes_a_gap_that_is_repaired_later() {
    let mut network = start_lecture(2, &[plan_turn(0..100)], 2);
    network.run_until(22);
    network.stations[1]
        .engine
        .get_storage_mut()
        .error_probability = 1.0;
    network.run_until(40);
    // The failed commit may have lost what was written before the disk filled up.
    for entry in network.lesson.get_entries(0..40_000) {
        assert_eq!(
            network.is_held(1, entry),
            entry.time_ms < 20_000,
            "{entry:?}"
        );
    }
    assert!(network.stations[1].engine.take_storage_error().is_some());
    network.stations[1]
        .engine
        .get_storage_mut()
        .error_probability = 0.0;
    network.wait_until_repaired(1, &Layer::ALL, 30.0);
    assert!(network.stations[1].engine.take_storage_error().is_none());
}

#[test]
fn read_errors_discard_no_held_byte() {
    let mut network = start_lecture(3, &[plan_turn(0..20)], 1);
    network.run_until(25);
    network.stations[0]
        .engine
        .get_storage_mut()
        .error_probability = 1.0;
    network.run_until(40);
    let engine = &network.stations[0].engine;
    assert!(engine.get_statistics().storage_error_count > 100);
    assert!(engine.iter_turns().all(|turn| turn.is_complete()));
}

#[test]
fn listener_finds_and_repairs_damage_on_its_own_disk() {
    let mut network = start_lecture(4, &[plan_turn(0..200)], 2);
    network.add_outage(1, 40..80);
    network.run_until(80);
    damage_record(&mut network, 1, 39);
    network.wait_until_repaired(1, &Layer::ALL, 60.0);
    assert!(network.stations[1].engine.get_statistics().rejected_bytes > 0);
}

#[test]
fn sender_stops_using_a_damaged_record() {
    let mut network = start_lecture(5, &[plan_turn(0..200)], 2);
    network.add_outage(1, 40..80);
    network.run_until(60);
    let entry = damage_record(&mut network, 0, 39);
    network.run_until(80);
    assert!(!network.is_held(0, &entry));
    network.wait_until_repaired(1, &Layer::ALL, 40.0);
}

#[test]
fn wrong_solutions_are_never_held() {
    let mut network = start_lecture(6, &[plan_turn(0..60)], 2);
    network.add_outage(1, 10..40);
    network.stations[1]
        .engine
        .get_storage_mut()
        .bit_flip_probability = 0.01;
    network.run_until(100);
    network.check_held_bytes(1);
    assert!(network.stations[1].engine.get_statistics().rejected_bytes > 10_000);
    network.stations[1]
        .engine
        .get_storage_mut()
        .bit_flip_probability = 0.0;
    network.wait_until_repaired(1, &Layer::ALL, 40.0);
}

#[test]
fn parts_of_a_record_are_held_only_together() {
    let mut network = Network::new(7, &[plan_turn(0..1)], 1);
    let mut entries = network.lesson.entries.iter();
    let entry = entries
        .find(|entry| entry.range.end > 10_000)
        .unwrap()
        .clone();
    let chunk = network.lesson.get_chunk(&entry);
    for positions in [1024..chunk.bytes.len(), 0..512, 512..1024] {
        for _ in 0..3 {
            network.stations[0].engine.commit();
            network.stations[0]
                .engine
                .update_repair_status(convert_time(0));
            while network.stations[0].engine.run_step() {}
        }
        assert!(!network.is_held(0, &entry));
        let part = LogChunk {
            offset: chunk.offset + positions.start as u64,
            bytes: chunk.bytes.slice(positions),
            ..chunk.clone()
        };
        network.stations[0]
            .engine
            .handle_chunk(convert_time(0), &part);
    }
    let change = network.stations[0].engine.poll_change().unwrap();
    assert_eq!((change.log, change.range), (entry.log, entry.range));
}

#[test]
fn removed_turn_is_neither_stored_nor_sent_again() {
    let mut network = Network::new(8, &[plan_turn(0..10), plan_turn(10..20)], 3);
    network.add_outage(2, 0..21);
    network.run_until(21);
    let removed = network.lesson.turns[0];
    network.stations[0].engine.remove_turn(removed);
    network.stations[0].repair = Some((RepairScope::LastDay, 4935));
    network.run_until(30);
    let turns = network.stations[2].engine.iter_turns();
    assert!(
        turns
            .map(|turn| (turn.id, turn.is_complete()))
            .eq([(network.lesson.turns[1], true)])
    );
    network.stations[1].repair = network.stations[0].repair;
    network.wait_until_repaired(2, &Layer::ALL, 10.0);
    assert!(network.stations[0].engine.get_turn(removed).is_none());
}

#[test]
fn abandoned_gap_does_not_delay_a_later_one() {
    let second_plan = TurnPlan {
        seminar_id: 2,
        ..plan_turn(5000..5200)
    };
    let mut network = Network::new(9, &[plan_turn(0..1500), second_plan], 2);
    network.add_outage(1, 0..1501);
    network.add_outage(1, 5100..5130);
    network.run_until(1501);
    network.stations[0].repair = Some((RepairScope::Seminar, 4935));
    network.run_until(1540);
    network.stations[0].repair = None;
    network.run_until(5130);
    let pending_count = network.stations[1]
        .engine
        .get_statistics()
        .pending_equation_count;
    assert!(pending_count > 15_000);
    network.stations[0].repair = Some((RepairScope::Seminar, 1000));
    network.run_until(5142);
    let entries = network.lesson.get_entries(5_100_000..5_130_000).iter();
    let mut base_entries = entries.filter(|entry| entry.log.layer == Layer::Base);
    assert!(base_entries.all(|entry| network.is_held(1, entry)));
}

#[test]
fn empty_station_receives_sound_that_is_longer_than_a_live_window() {
    let plan = TurnPlan {
        camera_kbps: 0,
        ..plan_turn(0..7200)
    };
    let mut network = Network::new(10, &[plan], 2);
    network.add_outage(1, 0..7201);
    network.run_until(7201);
    network.stations[0].repair = Some((RepairScope::LastDay, 4935));
    // The limit is 140 s.
    network.wait_until_repaired(1, &Layer::ALL, 210.0);
}

#[test]
fn record_that_contradicts_held_bytes_is_not_held() {
    let mut network = Network::new(11, &[plan_turn(0..1)], 1);
    let entry = network.lesson.entries[5].clone();
    let chunk = network.lesson.get_chunk(&entry);
    let (record, _) = Record::parse(chunk.log, chunk.offset, &chunk.bytes).unwrap();
    let offset = chunk.offset - 10;
    let other = LogChunk {
        offset,
        bytes: record.encode(chunk.log, offset).into(),
        ..chunk.clone()
    };
    for chunk in [chunk, other] {
        network.stations[0]
            .engine
            .handle_chunk(convert_time(0), &chunk);
    }
    assert!(
        network
            .get_held(0, entry.log)
            .unwrap()
            .iter()
            .eq([&entry.range])
    );
}

#[test]
fn turn_from_before_the_clock_was_set_back_is_not_taken_for_the_latest() {
    let mut network = Network::new(12, &[plan_turn(0..60), plan_turn(0..200)], 2);
    let old_id = network.lesson.turns[1];
    let later_entries = (network.lesson.entries).extract_if(.., |entry| entry.log.turn == old_id);
    let mut old_turn = TurnState::new(old_id, UNIX_MS_AT_ORIGIN + 86_400_000);
    old_turn.seminar_id = Some(2);
    for entry in later_entries.collect::<Vec<_>>() {
        let bytes = network.lesson.get_bytes(entry.log, &entry.range);
        let storage = network.stations[0].engine.get_storage_mut();
        storage
            .write_log(entry.log, entry.range.start, &bytes)
            .unwrap();
        old_turn.logs[entry.log.layer as usize]
            .held
            .insert(entry.range);
    }
    network.stations[0].engine.restore_turn(old_turn);
    network.stations[0].repair = Some((RepairScope::Seminar, 1000));
    network.add_outage(1, 20..30);
    network.run_until(30);
    network.wait_until_repaired(1, &Layer::ALL, 15.0);
    assert!(network.stations[1].engine.get_turn(old_id).is_none());
}
