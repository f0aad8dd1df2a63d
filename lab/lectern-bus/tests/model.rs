//! The channel model against the semantics of the scenario format.

use std::time::Duration;

use lectern_bus::model::{Channel, Fault, REORDER_DELAY};
use lectern_trace::scenario::{ChannelSettings, Collision, Link, Profile};
use lectern_trace::{
    BusRecord, DeliveryOutcome, Impairment, ImpairmentKind, MILLISECOND, Micros, PacketRecord,
    SECOND,
};
use lectern_types::Slot;

/// With its headers, this payload occupies a 5 Mbit/s slot for [`AIR_TIME`].
const PACKET_BYTES: usize = 1222;
const AIR_TIME: Micros = 2 * MILLISECOND;
const DELAY: Micros = 270 * MILLISECOND;

/// A channel with a record of what each station received.
struct Fixture {
    channel: Channel,
    received: Vec<Vec<(Micros, Vec<u8>)>>,
    records: Vec<BusRecord>,
}

impl Fixture {
    fn new(settings: ChannelSettings, seed: u64, station_count: usize) -> Self {
        Self {
            channel: Channel::new(&settings, seed, station_count, 0),
            received: vec![Vec::new(); station_count],
            records: Vec::new(),
        }
    }

    fn advance_time(&mut self, now: Micros) {
        while let Some(broadcast) = self.channel.poll_broadcast(now) {
            for (index, packets) in self.received.iter_mut().enumerate() {
                broadcast.deliver_copies(index, |packet| {
                    packets.push((broadcast.time, packet.to_vec()))
                });
            }
        }
        self.records.extend(self.channel.drain_records());
    }

    fn send_packet(&mut self, now: Micros, station: u32, slot_index: usize) {
        self.advance_time(now);
        self.channel
            .send_packet(now, station, Slot::ALL[slot_index], create_packet(now));
    }

    /// Fills slot 0 from station 0 for `times`.
    fn fill_slot(&mut self, times: std::ops::Range<Micros>) {
        times
            .step_by(AIR_TIME as usize)
            .for_each(|time| self.send_packet(time, 0, 0));
    }

    fn apply_fault(&mut self, now: Micros, station: u32, fault: Fault, duration_ms: u64) {
        self.advance_time(now);
        self.channel
            .apply_fault(now, station, fault, Duration::from_millis(duration_ms));
    }

    fn list_packets(&self) -> Vec<&PacketRecord> {
        let mut packets = Vec::from_iter(self.records.iter().filter_map(|record| match record {
            BusRecord::Packet(packet) => Some(packet),
            _ => None,
        }));
        packets.sort_by_key(|packet| (packet.send_time, packet.queue_delay));
        packets
    }

    fn list_outcomes(&self) -> Vec<DeliveryOutcome> {
        self.list_packets()
            .iter()
            .map(|packet| packet.outcome)
            .collect()
    }

    fn list_impairments(&self, station: u32, kind: ImpairmentKind) -> Vec<Impairment> {
        let impairments = self.records.iter().filter_map(|record| match record {
            BusRecord::Impairment(impairment) => Some(*impairment),
            _ => None,
        });
        impairments
            .filter(|impairment| (impairment.station, impairment.kind) == (station, kind))
            .collect()
    }
}

fn create_packet(send_time: Micros) -> Vec<u8> {
    let mut packet = send_time.to_be_bytes().to_vec();
    packet.resize(PACKET_BYTES, 0);
    packet
}

fn read_send_time(packet: &[u8]) -> Micros {
    Micros::from_be_bytes(*packet.first_chunk().unwrap())
}

fn create_exact_settings() -> ChannelSettings {
    ChannelSettings {
        jitter_ms: 0.0,
        ..Profile::Clear.into()
    }
}

#[test]
fn burst_is_paced_at_the_slot_rate_and_dropped_beyond_100_ms() {
    let mut fixture = Fixture::new(create_exact_settings(), 1, 2);
    (0..60).for_each(|_| fixture.send_packet(0, 0, 0));
    fixture.advance_time(SECOND);
    assert_eq!(
        fixture.list_outcomes(),
        [
            [DeliveryOutcome::Broadcast; 51].as_slice(),
            &[DeliveryOutcome::QueueOverflow; 9]
        ]
        .concat()
    );
    let expected =
        Vec::from_iter((1..=51).map(|count| (DELAY + count * AIR_TIME, create_packet(0))));
    assert_eq!(fixture.received, [expected.clone(), expected]);
}

#[test]
fn only_overlapping_packets_of_different_stations_in_one_slot_collide() {
    let mut fixture = Fixture::new(create_exact_settings(), 1, 3);
    fixture.send_packet(0, 0, 0);
    fixture.send_packet(1, 0, 0);
    fixture.send_packet(2, 2, 1);
    fixture.send_packet(2 * AIR_TIME - 1, 1, 0);
    fixture.send_packet(3 * AIR_TIME - 1, 2, 0);
    fixture.advance_time(SECOND);
    use DeliveryOutcome::{Broadcast, Collided};
    assert_eq!(
        fixture.list_outcomes(),
        [Broadcast, Collided, Broadcast, Collided, Broadcast]
    );
    assert_eq!(fixture.received[1].len(), 3);
}

#[test]
fn capture_keeps_one_random_packet_of_each_collision() {
    let settings = ChannelSettings {
        collision: Collision::Capture,
        ..create_exact_settings()
    };
    let mut fixture = Fixture::new(settings, 1, 3);
    for round in 0..900 {
        (0..3).for_each(|station| fixture.send_packet(round * 2 * AIR_TIME, station, 0));
    }
    fixture.advance_time(10 * SECOND);
    let mut win_counts = [0; 3];
    for round in fixture.list_packets().chunks(3) {
        let survivors = Vec::from_iter(
            round
                .iter()
                .filter(|packet| packet.outcome == DeliveryOutcome::Broadcast),
        );
        assert_eq!(survivors.len(), 1);
        win_counts[survivors[0].sender.unwrap() as usize] += 1;
    }
    assert!(
        win_counts.iter().all(|count| (250..350).contains(count)),
        "{win_counts:?}"
    );
}

#[test]
fn uplink_cut_applies_at_send_time_and_prevents_collisions() {
    let mut fixture = Fixture::new(create_exact_settings(), 1, 2);
    fixture.send_packet(0, 0, 0);
    fixture.apply_fault(1, 0, Fault::Cut(Link::Up), 500);
    fixture.send_packet(10 * MILLISECOND, 0, 0);
    fixture.send_packet(11 * MILLISECOND, 1, 0);
    fixture.send_packet(500 * MILLISECOND + 1, 0, 0);
    fixture.advance_time(SECOND);
    assert_eq!(
        fixture.list_outcomes(),
        [
            DeliveryOutcome::Broadcast,
            DeliveryOutcome::UplinkCut,
            DeliveryOutcome::Broadcast,
            DeliveryOutcome::Broadcast
        ]
    );
    assert_eq!(fixture.received[0].len(), 3);
}

#[test]
fn scripted_downlink_faults_apply_at_delivery_time() {
    for (fault, kind) in [
        (Fault::Cut(Link::Down), ImpairmentKind::DownlinkCut),
        (Fault::Fade(Link::Down), ImpairmentKind::DownlinkFade),
    ] {
        let mut fixture = Fixture::new(create_exact_settings(), 1, 2);
        fixture.fill_slot(0..100 * MILLISECOND);
        let (start, end) = (301 * MILLISECOND, 321 * MILLISECOND);
        fixture.apply_fault(start, 1, fault, 20);
        fixture.advance_time(SECOND);
        assert_eq!(
            fixture.list_impairments(1, kind),
            [Impairment {
                station: 1,
                kind,
                start,
                end
            }]
        );
        assert_eq!(
            (fixture.received[0].len(), fixture.received[1].len()),
            (50, 40)
        );
        assert!(
            fixture.received[1]
                .iter()
                .all(|(time, _)| !(start..end).contains(time))
        );
    }
}

#[test]
fn nested_loss_overrides_restore_the_previous_rate() {
    let mut fixture = Fixture::new(create_exact_settings(), 1, 1);
    fixture.fill_slot(0..200 * MILLISECOND);
    fixture.apply_fault(301 * MILLISECOND, 0, Fault::Loss(100.0), 100);
    fixture.apply_fault(321 * MILLISECOND, 0, Fault::Loss(0.0), 20);
    fixture.advance_time(SECOND);
    let rates = Vec::from_iter(fixture.records.iter().filter_map(|record| match *record {
        BusRecord::LossRate { time, percent, .. } => Some((time / MILLISECOND, percent)),
        _ => None,
    }));
    assert_eq!(
        rates,
        [(0, 0.0), (301, 100.0), (321, 0.0), (341, 100.0), (401, 0.0)]
    );
    assert_eq!(fixture.received[0].len(), 60);
}

#[test]
fn fades_follow_the_profile_whatever_the_traffic_and_the_station_count() {
    let mut idle = Fixture::new(Profile::Storm.into(), 7, 2);
    let mut busy = Fixture::new(Profile::Storm.into(), 7, 5);
    busy.fill_slot(0..10 * SECOND);
    idle.advance_time(10_000 * SECOND);
    busy.advance_time(10_000 * SECOND);
    for (kind, mean_period_s) in [
        (ImpairmentKind::DownlinkFade, 3.35),
        (ImpairmentKind::UplinkFade, 15.35),
    ] {
        let fades = idle.list_impairments(1, kind);
        assert_eq!(fades, busy.list_impairments(1, kind));
        assert_ne!(fades[0].start, idle.list_impairments(0, kind)[0].start);
        assert!((0.9..1.1).contains(&(fades.len() as f64 * mean_period_s / 10_000.0)));
        assert!(
            fades
                .iter()
                .all(|fade| (100..=600).contains(&((fade.end - fade.start) / MILLISECOND)))
        );
    }
}

#[test]
fn jitter_preserves_order_and_loss_matches_the_rate() {
    let mut fixture = Fixture::new(Profile::Lossy.into(), 1, 2);
    fixture.fill_slot(0..40 * SECOND);
    fixture.advance_time(41 * SECOND);
    assert_ne!(fixture.received[0], fixture.received[1]);
    for packets in &fixture.received {
        assert!(
            (18_880..19_120).contains(&packets.len()),
            "{}",
            packets.len()
        );
        assert!(packets.is_sorted_by_key(|(_, packet)| read_send_time(packet)));
        let jitters = packets
            .iter()
            .map(|(time, packet)| time - read_send_time(packet) - DELAY - AIR_TIME);
        assert!((0..100).contains(&jitters.clone().min().unwrap()));
        assert!((1900..=2000).contains(&jitters.max().unwrap()));
    }
}

#[test]
fn duplicates_and_reordered_packets_match_their_rates() {
    let settings = ChannelSettings {
        duplicate_percent: 10.0,
        reorder_percent: 20.0,
        ..create_exact_settings()
    };
    let mut fixture = Fixture::new(settings, 1, 1);
    fixture.fill_slot(0..20 * SECOND);
    fixture.advance_time(21 * SECOND);
    let count_packets = |extra_delay| {
        let packets = fixture.received[0].iter();
        packets
            .filter(|(time, packet)| {
                time - read_send_time(packet) == DELAY + AIR_TIME + extra_delay
            })
            .count()
    };
    assert!((8600..9000).contains(&count_packets(0)));
    assert!((2050..2350).contains(&count_packets(REORDER_DELAY)));
}

#[test]
fn log_lists_exactly_the_stations_without_an_intact_copy() {
    let settings = ChannelSettings {
        duplicate_percent: 5.0,
        reorder_percent: 5.0,
        corrupt_percent: 5.0,
        ..Profile::Storm.into()
    };
    let mut fixture = Fixture::new(settings, 3, 3);
    fixture.fill_slot(0..10 * SECOND);
    fixture.advance_time(11 * SECOND);
    for (station, packets) in (0..).zip(&fixture.received) {
        assert!(
            packets
                .iter()
                .any(|(_, packet)| packet.len() < PACKET_BYTES)
        );
        let received: std::collections::HashSet<_> =
            packets.iter().map(|(_, packet)| packet).collect();
        for record in fixture.list_packets() {
            let is_expected =
                record.outcome == DeliveryOutcome::Broadcast && !record.lost_by.contains(&station);
            assert_eq!(
                received.contains(&create_packet(record.send_time)),
                is_expected
            );
        }
    }
}

#[test]
fn slot_rate_fault_slows_one_uplink_and_the_newest_one_applies() {
    let mut fixture = Fixture::new(create_exact_settings(), 1, 2);
    fixture.apply_fault(0, 0, Fault::SlotRate(2500), 300);
    fixture.send_packet(0, 0, 0);
    fixture.send_packet(50 * MILLISECOND, 1, 0);
    fixture.apply_fault(100 * MILLISECOND, 0, Fault::SlotRate(1000), 100);
    for time_ms in [100, 200, 300] {
        fixture.send_packet(time_ms * MILLISECOND, 0, 0);
    }
    fixture.advance_time(SECOND);
    let packets = fixture.list_packets();
    let air_times = packets.iter().map(|packet| packet.delivery_delay - DELAY);
    assert_eq!(
        Vec::from_iter(air_times),
        [2, 1, 5, 2, 1].map(|factor| factor * AIR_TIME)
    );
    assert_eq!(
        fixture
            .list_impairments(0, ImpairmentKind::UplinkRate(2500))
            .len(),
        1
    );
}

#[test]
fn downlink_delivers_once_per_burst_period() {
    let settings = ChannelSettings {
        burst_ms: 40.0,
        reorder_percent: 10.0,
        ..create_exact_settings()
    };
    let mut fixture = Fixture::new(settings, 1, 1);
    fixture.fill_slot(0..SECOND);
    fixture.advance_time(2 * SECOND);
    assert_eq!(fixture.received[0].len(), 500);
    assert!(
        fixture.received[0]
            .iter()
            .all(|(time, _)| time % (40 * MILLISECOND) == 0)
    );
    let delays = DELAY + AIR_TIME..DELAY + AIR_TIME + 40 * MILLISECOND;
    let packets = fixture.list_packets();
    assert!(
        packets
            .iter()
            .all(|packet| delays.contains(&packet.delivery_delay))
    );
}

#[test]
fn packet_over_the_mtu_vanishes_and_collides_with_nothing() {
    let settings = ChannelSettings {
        mtu_bytes: 1250,
        ..create_exact_settings()
    };
    let mut fixture = Fixture::new(settings, 1, 2);
    fixture
        .channel
        .send_packet(0, 1, Slot::ALL[0], vec![0; PACKET_BYTES + 1]);
    fixture.send_packet(1, 0, 0);
    fixture.advance_time(SECOND);
    assert_eq!(
        fixture.list_outcomes(),
        [DeliveryOutcome::Oversized, DeliveryOutcome::Broadcast]
    );
    assert_eq!(fixture.received[1].len(), 1);
}
