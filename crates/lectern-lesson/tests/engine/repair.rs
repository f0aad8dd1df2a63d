//! Outages of every kind, on working disks.

use lectern_lesson::{MemoryStorage, RepairScope};
use lectern_types::Layer;

use crate::lesson::TurnPlan;
use crate::network::{Network, plan_turn};

const PRESENTER: Option<(RepairScope, i64)> = Some((RepairScope::Seminar, 1000));
const REPAIRER: Option<(RepairScope, i64)> = Some((RepairScope::LastDay, 4935));

/// Returns a network whose station 0 speaks the first turn and repairs as the presenter.
pub fn start_lecture(seed: u64, plans: &[TurnPlan], station_count: usize) -> Network {
    let mut network = Network::new(seed, plans, station_count);
    network.stations[0].own_turn_index = Some(0);
    network.stations[0].repair = PRESENTER;
    network
}

#[test]
fn presenter_repairs_an_outage_within_the_target_and_sound_first() {
    for (seed, outage_s) in [(1, 2), (2, 10), (3, 60)] {
        let plan = TurnPlan {
            camera_kbps: 480,
            ..plan_turn(0..200)
        };
        let mut network = start_lecture(seed, &[plan], 2);
        network.add_outage(1, 50..50 + outage_s);
        network.run_until(50 + outage_s);
        let outage_s = outage_s as f64;
        let base_s = network.wait_until_repaired(1, &[Layer::Base], 4.0 + 0.35 * outage_s);
        network.wait_until_repaired(1, &Layer::ALL, 10.0 + outage_s - base_s);
    }
}

#[test]
fn listener_without_a_gap_reads_and_stores_nothing_more() {
    let mut network = start_lecture(4, &[plan_turn(0..60)], 2);
    network.run_until(70);
    let statistics = network.stations[1].engine.get_statistics();
    assert!(statistics.received_equation_count > 5000, "{statistics:?}");
    assert_eq!(
        (statistics.read_count, statistics.stored_equation_count),
        (0, 0)
    );
    assert!(
        network.stations[1]
            .engine
            .iter_turns()
            .all(|turn| turn.is_complete())
    );
}

#[test]
fn small_gap_late_in_a_lesson_reads_a_small_part_of_it() {
    let mut network = Network::new(5, &[plan_turn(0..1300)], 2);
    network.run_until(1200);
    network.stations[0].repair = PRESENTER;
    network.stations[1].outages_ms.push(1_210_000..1_210_200);
    network.run_until(1211);
    network.wait_until_repaired(1, &Layer::ALL, 5.0);
    let statistics = network.stations[1].engine.get_statistics();
    assert!(
        statistics.read_bytes < statistics.live_bytes / 30,
        "{statistics:?}"
    );
}

#[test]
fn equations_of_two_senders_add_up() {
    let measure_repair = |sender_count: usize| {
        let mut network = Network::new(6, &[plan_turn(0..250)], 3);
        network.add_outage(2, 10..130);
        network.run_until(130);
        for station in &mut network.stations[..sender_count] {
            station.repair = PRESENTER;
        }
        network.wait_until_repaired(2, &Layer::ALL, 100.0)
    };
    let (single_s, double_s) = (measure_repair(1), measure_repair(2));
    assert!(
        double_s < 0.58 * single_s,
        "{double_s} s against {single_s} s"
    );
}

#[test]
fn listener_continues_the_equations_of_a_speaker_who_left() {
    let mut network = start_lecture(7, &[plan_turn(0..100)], 3);
    network.add_outage(2, 10..100);
    network.run_until(125);
    assert!(
        network.stations[2]
            .engine
            .get_statistics()
            .pending_equation_count
            > 1000
    );
    network.stations[0].repair = None;
    network.stations[1].repair = PRESENTER;
    // Alone, it would need about 60 s.
    network.wait_until_repaired(2, &Layer::ALL, 45.0);
    assert!(
        network.stations[2]
            .engine
            .iter_turns()
            .all(|turn| turn.is_complete())
    );
}

#[test]
fn empty_station_learns_and_receives_hundreds_of_turns() {
    let plans: Vec<_> = (0..300)
        .map(|index| TurnPlan {
            page_bytes: 0,
            ..plan_turn(2 * index..2 * index + 1 + index % 3)
        })
        .collect();
    let mut network = Network::new(8, &plans, 2);
    network.add_outage(1, 0..620);
    network.run_until(620);
    network.stations[0].repair = REPAIRER;
    network.wait_until_repaired(1, &Layer::ALL, 150.0);
    let [sender, listener] = [0, 1].map(|index| &network.stations[index].engine);
    for expected in sender.iter_turns() {
        let turn = listener.get_turn(expected.id).unwrap();
        assert!(turn.is_complete() && turn.seminar_id == Some(1), "{turn:?}");
    }
    let [_, window_bytes, equation_bytes, catalog_bytes] = network.sent_bytes;
    assert!(
        window_bytes + catalog_bytes < equation_bytes / 20,
        "{:?}",
        network.sent_bytes
    );
}

#[test]
fn late_station_knows_what_it_lacks_before_it_can_decode() {
    let mut network = start_lecture(9, &[plan_turn(0..300)], 2);
    network.add_outage(1, 0..200);
    network.run_until(204);
    let [expected, turn] = [0, 1].map(|index| {
        network.stations[index]
            .engine
            .get_turn(network.lesson.turns[0])
            .unwrap()
    });
    assert_eq!(turn.seminar_id, Some(1));
    assert!(
        turn.start_unix_ms.abs_diff(expected.start_unix_ms) < 2000,
        "{turn:?}"
    );
    let first_entry = &network.lesson.get_entries(200_000..200_001)[0];
    let missing = turn.get_log(first_entry.log.layer).get_missing();
    assert!(
        missing.iter().eq([&(0..first_entry.range.start)]),
        "{missing:?}"
    );
}

#[test]
fn sender_with_gaps_delivers_every_byte_beside_them() {
    let mut network = Network::new(10, &[plan_turn(0..200)], 2);
    // Some islands between these gaps are smaller than a symbol.
    network.stations[0].outages_ms = (0..400)
        .map(|index| 500 * index + 100..500 * index + if index % 2 == 0 { 150 } else { 580 })
        .collect();
    network.add_outage(1, 0..201);
    network.run_until(201);
    network.stations[0].repair = REPAIRER;
    network.run_until(260);
    for &log in network.lesson.logs.keys() {
        assert_eq!(network.get_held(1, log), network.get_held(0, log));
    }
    network.check_held_bytes(1);
}

#[test]
fn senders_fill_each_others_gaps() {
    let mut network = Network::new(11, &[plan_turn(0..100)], 3);
    network.add_outage(0, 10..30);
    network.add_outage(1, 40..70);
    network.add_outage(2, 0..101);
    network.run_until(101);
    network.stations[0].repair = PRESENTER;
    network.stations[1].repair = PRESENTER;
    for index in 0..3 {
        network.wait_until_repaired(index, &Layer::ALL, 40.0);
    }
}

#[test]
fn scope_selects_the_turns() {
    let in_seminar = |seminar_id, times_s| TurnPlan {
        seminar_id,
        ..plan_turn(times_s)
    };
    let day_s = 24 * 3600;
    let plans = [
        in_seminar(1, 0..5),
        in_seminar(2, 9000..9005),
        in_seminar(3, day_s..day_s + 5),
        in_seminar(3, day_s + 2000..day_s + 2005),
    ];
    for (scope, expected) in [
        (RepairScope::OwnTurns, [false, false, false, true]),
        (RepairScope::Seminar, [false, false, true, true]),
        (RepairScope::LastDay, [false, true, true, true]),
    ] {
        let mut network = Network::new(12, &plans, 2);
        network.stations[0].own_turn_index = Some(3);
        network.add_outage(1, 0..day_s + 2010);
        network.run_until(day_s + 2010);
        network.cut_power(0);
        network.stations[0].repair = Some((scope, 4935));
        network.run_until(day_s + 2040);
        let turns = network
            .lesson
            .turns
            .iter()
            .map(|&id| network.stations[1].engine.get_turn(id));
        let is_complete: Vec<_> = turns
            .map(|turn| turn.is_some_and(|turn| turn.is_complete()))
            .collect();
        assert_eq!(is_complete, expected, "{scope:?}");
    }
}

#[test]
fn slow_sender_repairs_sound_and_pages_at_twice_their_rate() {
    let plan = TurnPlan {
        screen_kbps: 2000,
        camera_kbps: 1500,
        ..plan_turn(0..100)
    };
    let mut network = start_lecture(13, &[plan], 2);
    network.stations[0].repair = Some((RepairScope::Seminar, 180));
    network.add_outage(1, 20..50);
    network.run_until(50);
    network.wait_until_repaired(1, &[Layer::Base], 25.0);
}

#[test]
fn small_disk_keeps_only_the_base_layer() {
    let mut network = start_lecture(14, &[plan_turn(0..60)], 2);
    network.stations[1].engine = network.create_engine(MemoryStorage::default(), Layer::Base);
    network.add_outage(1, 10..30);
    network.run_until(65);
    network.wait_until_repaired(1, &[Layer::Base], 0.1);
    let camera_log = network.lesson.turns[0].get_log(Layer::Camera);
    assert!(network.get_held(1, camera_log).unwrap().is_empty());
    assert_eq!(
        network.stations[1]
            .engine
            .get_statistics()
            .pending_equation_count,
        0
    );
}

#[test]
fn speaker_publishes_what_another_sender_shows_to_have_been_on_air() {
    let mut network = start_lecture(16, &[plan_turn(0..60)], 2);
    network.add_outage(0, 20..40);
    network.unconfirmed_times_ms = 20_000..40_000;
    network.run_until(61);
    let get_withheld_count = |network: &Network| -> usize {
        let turn = network.stations[0]
            .engine
            .get_turn(network.lesson.turns[0])
            .unwrap();
        turn.logs.iter().map(|log| log.withheld.len()).sum()
    };
    assert_eq!(get_withheld_count(&network), 2);
    network.stations[1].repair = REPAIRER;
    network.run_until(63);
    assert_eq!(get_withheld_count(&network), 0);
}
