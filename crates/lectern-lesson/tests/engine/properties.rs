//! Random lessons, senders and faults, from fixed seeds.

use bytes::Bytes;
use lectern_lesson::{MemoryStorage, RangeSet, RepairScope};
use lectern_types::Layer;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::lesson::{TurnPlan, convert_time};
use crate::network::{Network, plan_turn};

const LESSON_S: i64 = 60;
const STATION_COUNT: usize = 3;

fn draw_network(seed: u64) -> Network {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let plans: Vec<_> = (0..random.random_range(1..8))
        .map(|_| {
            let start_s = random.random_range(0..LESSON_S - 1);
            TurnPlan {
                screen_kbps: 300 * random.random_range(0..2),
                camera_kbps: 100 * random.random_range(0..3),
                page_bytes: 100_000 * random.random_range(0..3),
                ..plan_turn(start_s..random.random_range(start_s + 1..LESSON_S))
            }
        })
        .collect();
    let mut network = Network::new(seed, &plans, STATION_COUNT);
    for station in &mut network.stations {
        station.repair = Some((RepairScope::Seminar, 500 * random.random_range(0..3)));
        for _ in 0..random.random_range(0..20) {
            let start_ms = random.random_range(0..1000 * LESSON_S);
            let end_ms = start_ms + (1 << random.random_range(4..16));
            station
                .outages_ms
                .push(start_ms..end_ms.min(1000 * LESSON_S));
        }
    }
    network
}

/// Runs the lesson with power cuts, empty disks and faulty disks, and then ends those faults.
fn run_with_faults(network: &mut Network) {
    for time_s in 1..=LESSON_S {
        network.run_until(time_s);
        let index = network.random.random_range(0..STATION_COUNT);
        let storage = network.stations[index].engine.get_storage_mut();
        match network.random.random_range(0..40) {
            0 | 1 => network.cut_power(index),
            2 => {
                network.stations[index].engine =
                    network.create_engine(MemoryStorage::default(), Layer::Camera);
            }
            3 | 4 => storage.error_probability = 0.05,
            5 => storage.bit_flip_probability = 0.002,
            _ => {}
        }
    }
    for station in &mut network.stations {
        let storage = station.engine.get_storage_mut();
        (storage.error_probability, storage.bit_flip_probability) = (0.0, 0.0);
    }
}

#[test]
fn every_station_ends_with_exactly_what_any_station_held() {
    let seed_count = std::env::var("LESSON_SEED_COUNT").map_or(30, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        let mut network = draw_network(seed);
        run_with_faults(&mut network);
        let logs: Vec<_> = network.lesson.logs.keys().copied().collect();
        let list_held = |network: &Network, index: usize| -> Vec<RangeSet> {
            let held = logs.iter().map(|&log| network.get_held(index, log));
            held.map(|held| held.cloned().unwrap_or_default()).collect()
        };
        let earlier: Vec<_> = (0..STATION_COUNT)
            .map(|index| list_held(&network, index))
            .collect();
        for station in &mut network.stations {
            station.repair = Some((RepairScope::Seminar, 1500));
        }
        while (1..STATION_COUNT).any(|index| list_held(&network, index) != list_held(&network, 0)) {
            assert!(
                network.time_ms < 400_000,
                "seed {seed}: the stations still differ"
            );
            network.run_until(network.time_ms / 1000 + 1);
        }
        for (index, earlier) in earlier.iter().enumerate() {
            network.check_held_bytes(index);
            for (earlier, held) in earlier.iter().zip(list_held(&network, index)) {
                assert!(
                    earlier | &held == held,
                    "seed {seed}: station {index} has lost bytes"
                );
            }
        }
    }
}

#[test]
fn damaged_packets_never_make_a_wrong_byte_held() {
    for seed in 0..10 {
        let mut network = Network::new(seed, &[plan_turn(0..20), plan_turn(5..15)], 2);
        network.add_outage(1, 3..18);
        network.run_until(21);
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        for index in 0..3000 {
            let now = convert_time(21_000 + 2 * index);
            let sender = &mut network.stations[0].engine;
            let mut body = sender.build_packet(now, RepairScope::Seminar).unwrap();
            if random.random_bool(if body.len() < 1000 { 0.3 } else { 0.02 }) {
                let length = body.len().min(if random.random() { 12 } else { 2000 });
                body[random.random_range(0..length)] ^= 1 << random.random_range(0..8);
            }
            let listener = &mut network.stations[1].engine;
            listener.handle_packet(now, &Bytes::from(body));
            while listener.run_step() {}
            // It must also be able to send with what it has been told.
            listener.build_packet(now, RepairScope::LastDay);
        }
        network.check_held_bytes(1);
        let statistics = network.stations[1].engine.get_statistics();
        assert!(
            statistics.rejected_bytes > 0 && statistics.repaired_bytes > 0,
            "{statistics:?}"
        );
    }
}
