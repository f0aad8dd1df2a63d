//! The path from a sender to the satellite: fades, cuts, queues, collisions and delay.

use std::collections::VecDeque;

use lectern_trace::scenario::{ChannelSettings, Collision};
use lectern_trace::{
    DeliveryOutcome, Impairment, ImpairmentKind, MILLISECOND, Micros, PacketRecord, StationIndex,
};
use lectern_types::limits::{IP_UDP_HEADER_BYTES, SLOT_COUNT};
use rand::Rng;
use rand_xoshiro::Xoshiro256PlusPlus;

use super::weather::FadeSchedule;
use super::{
    Sender, Stream, UplinkEvent, UplinkInput, convert_millis, create_rng, round_up_to_burst,
};

/// The longest time that a packet waits behind its sender's earlier packets.
const MAX_QUEUE_DELAY: Micros = 100 * MILLISECOND;

/// Slot occupancy is computed in nanoseconds, so that rounding does not change the slot rate.
type Nanos = i64;
const NANOS_PER_MICRO: i64 = 1000;

/// A packet that is queued or on the air.
struct Transmission {
    sender: Sender,
    start: Nanos,
    end: Nanos,
    /// Of two overlapping packets, the one with the higher power survives under `capture`.
    power: u32,
    record: PacketRecord,
}

impl Transmission {
    fn reaches_satellite(&self) -> bool {
        matches!(
            self.record.outcome,
            DeliveryOutcome::Broadcast | DeliveryOutcome::Collided
        )
    }

    fn collides_with(&self, other: &Self) -> bool {
        self.start < other.end
            && other.start < self.end
            && self.reaches_satellite()
            && other.reaches_satellite()
    }
}

#[derive(Default)]
struct SlotState {
    /// Sorted by `end`.
    transmissions: VecDeque<Transmission>,
    last_delivery_time: Option<Micros>,
}

#[derive(Clone)]
struct LinkState {
    fade_end: Micros,
    cut_end: Micros,
    /// The end and the kbit/s of each `set_slot_rate`. The last one still in force applies.
    rate_overrides: Vec<(Micros, u32)>,
}

/// The four slots and the uplinks of all stations. A `now` earlier than a previous one counts as equal to it.
pub struct Uplinks {
    settings: ChannelSettings,
    /// The time from which the periods of `burst_ms` count.
    start_time: Micros,
    time: Micros,
    rng: Xoshiro256PlusPlus,
    fades: FadeSchedule,
    links: Vec<LinkState>,
    slots: [SlotState; SLOT_COUNT],
    events: VecDeque<UplinkEvent>,
}

impl Uplinks {
    /// Creates uplinks whose weather begins at `now`.
    pub fn new(settings: &ChannelSettings, seed: u64, station_count: usize, now: Micros) -> Self {
        let stations = 0..station_count as StationIndex;
        Self {
            settings: *settings,
            start_time: now,
            time: now,
            rng: create_rng(seed, Stream::Satellite, 0),
            fades: FadeSchedule::new(settings, seed, ImpairmentKind::UplinkFade, stations, now),
            links: vec![
                LinkState {
                    fade_end: now,
                    cut_end: now,
                    rate_overrides: Vec::new(),
                };
                station_count
            ],
            slots: Default::default(),
            events: VecDeque::new(),
        }
    }

    pub fn handle_input(&mut self, input: UplinkInput) {
        self.advance_time(input.time);
        let sender = input.get_sender();
        let outcome = sender
            .get_station()
            .map_or(DeliveryOutcome::Broadcast, |station| {
                self.get_link_outcome(station)
            });
        match input.into_event(outcome) {
            UplinkEvent::Packet(record) => self.queue_packet(sender, record),
            UplinkEvent::Impairment(impairment) => self.start_impairment(impairment),
        }
    }

    /// Returns the next event that is final at `now`. Every packet sent before `now` must be known.
    pub fn poll_event(&mut self, now: Micros) -> Option<UplinkEvent> {
        self.advance_time(now);
        self.events.pop_front()
    }

    /// Returns a lower bound of the delivery times of the packets that have not been polled.
    pub fn get_earliest_delivery_time(&self) -> Option<Micros> {
        if !self.events.is_empty() {
            return Some(self.time);
        }
        let fronts = self
            .slots
            .iter()
            .filter_map(|slot| slot.transmissions.front());
        let end = fronts.map(|transmission| transmission.end).min()?;
        Some(round_up_to_micros(end) + convert_millis(self.settings.delay_ms))
    }

    /// Queues a packet behind the earlier packets of `sender` in its slot.
    fn queue_packet(&mut self, sender: Sender, mut record: PacketRecord) {
        let mut transmissions = self.slots[record.slot.index()].transmissions.iter();
        let previous = transmissions.rfind(|other| other.sender == sender);
        let start = previous.map_or(self.time * NANOS_PER_MICRO, |previous| previous.end);
        record.send_time = self.time;
        let byte_count = record.bytes.len() + IP_UDP_HEADER_BYTES;
        if byte_count > self.settings.mtu_bytes.into() {
            record.outcome = DeliveryOutcome::Oversized;
            return self.events.push_back(UplinkEvent::Packet(record));
        }
        record.queue_delay = start.div_euclid(NANOS_PER_MICRO) - self.time;
        if record.queue_delay > MAX_QUEUE_DELAY {
            record.outcome = DeliveryOutcome::QueueOverflow;
            return self.events.push_back(UplinkEvent::Packet(record));
        }
        let (end, power) = (
            start + self.compute_air_time(sender, byte_count),
            self.rng.random(),
        );
        self.insert_transmission(Transmission {
            sender,
            start,
            end,
            power,
            record,
        });
    }

    fn compute_air_time(&self, sender: Sender, byte_count: usize) -> Nanos {
        let rate_override = sender.get_station().and_then(|station| {
            let mut overrides = self.links[station as usize].rate_overrides.iter();
            overrides.rfind(|&&(end, _)| self.time < end)
        });
        let rate_kbps = rate_override.map_or(self.settings.slot_rate_kbps, |&(_, rate)| rate);
        8 * byte_count as i64 * 1_000_000 / i64::from(rate_kbps)
    }

    fn get_link_outcome(&self, station: StationIndex) -> DeliveryOutcome {
        match &self.links[station as usize] {
            link if self.time < link.cut_end => DeliveryOutcome::UplinkCut,
            link if self.time < link.fade_end => DeliveryOutcome::UplinkFade,
            _ => DeliveryOutcome::Broadcast,
        }
    }

    fn insert_transmission(&mut self, mut new: Transmission) {
        let destroys_both = self.settings.collision == Collision::Destroy;
        let transmissions = &mut self.slots[new.record.slot.index()].transmissions;
        let first_overlap = transmissions.partition_point(|other| other.end <= new.start);
        for other in transmissions.range_mut(first_overlap..) {
            if !new.collides_with(other) {
                continue;
            }
            if destroys_both || new.power <= other.power {
                new.record.outcome = DeliveryOutcome::Collided;
            }
            if destroys_both || other.power < new.power {
                other.record.outcome = DeliveryOutcome::Collided;
            }
        }
        let index = transmissions.partition_point(|other| other.end <= new.end);
        transmissions.insert(index, new);
    }

    fn start_impairment(&mut self, impairment: Impairment) {
        let link = &mut self.links[impairment.station as usize];
        match impairment.kind {
            ImpairmentKind::UplinkRate(rate_kbps) => {
                link.rate_overrides.retain(|&(end, _)| end > impairment.end);
                link.rate_overrides.push((impairment.end, rate_kbps));
            }
            ImpairmentKind::UplinkCut => link.cut_end = link.cut_end.max(impairment.end),
            _ => link.fade_end = link.fade_end.max(impairment.end),
        }
        self.events.push_back(UplinkEvent::Impairment(impairment));
    }

    fn advance_time(&mut self, now: Micros) {
        if now <= self.time {
            return;
        }
        self.time = now;
        while let Some(fade) = self.fades.poll_fade(now) {
            self.start_impairment(fade);
        }
        let has_ended = |front: &mut Transmission| front.end <= now * NANOS_PER_MICRO;
        for index in 0..SLOT_COUNT {
            while let Some(transmission) = self.slots[index].transmissions.pop_front_if(has_ended) {
                self.finish_transmission(transmission);
            }
        }
    }

    fn finish_transmission(
        &mut self,
        Transmission {
            end, mut record, ..
        }: Transmission,
    ) {
        if record.outcome == DeliveryOutcome::Broadcast {
            let jitter = self
                .rng
                .random_range(0..=convert_millis(self.settings.jitter_ms));
            let time = round_up_to_micros(end) + convert_millis(self.settings.delay_ms) + jitter;
            let time = self.start_time + round_up_to_burst(time - self.start_time, &self.settings);
            let last_time = &mut self.slots[record.slot.index()].last_delivery_time;
            let time = *last_time.insert(time.max(last_time.unwrap_or(time)));
            record.delivery_delay = time - record.send_time;
        }
        self.events.push_back(UplinkEvent::Packet(record));
    }
}

fn round_up_to_micros(time: Nanos) -> Micros {
    (time + NANOS_PER_MICRO - 1).div_euclid(NANOS_PER_MICRO)
}
