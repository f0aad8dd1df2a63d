//! The path from the satellite to each receiver: loss, fades, cuts, duplicates, reordering and corruption.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use lectern_trace::scenario::ChannelSettings;
use lectern_trace::{
    BusRecord, DeliveryOutcome, Impairment, ImpairmentKind, Micros, PacketRecord, StationIndex,
    get_logged_bytes,
};
use rand::Rng;
use rand_xoshiro::Xoshiro256PlusPlus;

use super::reception::Reception;
use super::weather::FadeSchedule;
use super::{Broadcast, Fault, REORDER_DELAY, Stream, UplinkEvent, create_rng, round_up_to_burst};

struct Receiver {
    rng: Xoshiro256PlusPlus,
    /// The end of the latest fade or cut.
    outage_end: Micros,
    base_loss_percent: f64,
    /// The end and the percentage of each `set_loss` in force. The last one applies.
    loss_overrides: Vec<(Micros, f64)>,
}

impl Receiver {
    fn get_loss_percent(&self) -> f64 {
        self.loss_overrides
            .last()
            .map_or(self.base_loss_percent, |&(_, percent)| percent)
    }

    fn draw_bernoulli(&mut self, percent: f64) -> bool {
        percent > 0.0 && self.rng.random::<f64>() * 100.0 < percent
    }

    fn draw_reception(&mut self, time: Micros, settings: &ChannelSettings) -> Reception {
        if self.draw_bernoulli(self.get_loss_percent()) || time < self.outage_end {
            return Reception::NONE;
        }
        Reception::new(
            self.draw_bernoulli(settings.duplicate_percent),
            self.draw_bernoulli(settings.corrupt_percent),
        )
    }
}

/// The packets in flight and the downlinks of a range of stations. It produces the bus log.
pub struct Downlinks {
    settings: ChannelSettings,
    first_station: StationIndex,
    receivers: Vec<Receiver>,
    fades: FadeSchedule,
    override_ends: BTreeSet<(Micros, StationIndex)>,
    /// Sorted by delivery time.
    in_flight: VecDeque<PacketRecord>,
    /// Sorted by delivery time.
    reordered: VecDeque<Broadcast>,
    records: Vec<BusRecord>,
}

impl Downlinks {
    /// Creates downlinks whose weather begins at `now`.
    pub fn new(
        settings: &ChannelSettings,
        seed: u64,
        stations: Range<StationIndex>,
        now: Micros,
    ) -> Self {
        let create_receiver = |station| {
            let mut rng = create_rng(seed, Stream::Reception, station);
            Receiver {
                base_loss_percent: settings.loss_percent.draw_value(&mut rng),
                rng,
                outage_end: now,
                loss_overrides: Vec::new(),
            }
        };
        let mut downlinks = Self {
            settings: *settings,
            first_station: stations.start,
            receivers: stations.clone().map(create_receiver).collect(),
            fades: FadeSchedule::new(
                settings,
                seed,
                ImpairmentKind::DownlinkFade,
                stations.clone(),
                now,
            ),
            override_ends: BTreeSet::new(),
            in_flight: VecDeque::new(),
            reordered: VecDeque::new(),
            records: Vec::new(),
        };
        stations.for_each(|station| downlinks.log_loss_rate(now, station));
        downlinks
    }

    /// Schedules the delivery of a broadcast packet, and logs any other event.
    pub fn handle_uplink_event(&mut self, event: UplinkEvent) {
        match event {
            UplinkEvent::Packet(packet) if packet.outcome == DeliveryOutcome::Broadcast => {
                let time = get_delivery_time(&packet);
                let previous = self
                    .in_flight
                    .iter()
                    .rposition(|other| get_delivery_time(other) <= time);
                self.in_flight
                    .insert(previous.map_or(0, |index| index + 1), packet);
            }
            UplinkEvent::Packet(packet) => self.log_packet(packet),
            UplinkEvent::Impairment(impairment) => {
                self.records.push(BusRecord::Impairment(impairment))
            }
        }
    }

    /// Logs a record that does not affect these downlinks.
    pub fn log_record(&mut self, record: BusRecord) {
        self.records.push(record);
    }

    /// Logs a broadcast packet as lost by every station.
    pub fn log_missed_packet(&mut self, mut packet: PacketRecord) {
        packet
            .lost_by
            .extend((self.first_station..).take(self.receivers.len()));
        self.log_packet(packet);
    }

    /// Applies the downlink part of `fault` from `now`. The caller has polled every broadcast due before `now`.
    pub fn apply_fault(
        &mut self,
        now: Micros,
        station: StationIndex,
        fault: Fault,
        duration: Duration,
    ) {
        self.advance_time(now);
        let end = now + duration.as_micros() as Micros;
        let kind = match fault {
            Fault::Cut(link) if link.includes_downlink() => ImpairmentKind::DownlinkCut,
            Fault::Fade(link) if link.includes_downlink() => ImpairmentKind::DownlinkFade,
            Fault::Cut(_) | Fault::Fade(_) | Fault::SlotRate(_) => return,
            Fault::Loss(percent) => {
                self.get_receiver(station)
                    .loss_overrides
                    .push((end, percent));
                self.override_ends.insert((end, station));
                return self.log_loss_rate(now, station);
            }
        };
        self.start_impairment(Impairment {
            station,
            kind,
            start: now,
            end,
        });
    }

    /// Returns the time of the next broadcast.
    pub fn poll_timeout(&self) -> Option<Micros> {
        let reordered_time = self.reordered.front().map(|broadcast| broadcast.time);
        self.in_flight
            .front()
            .map(get_delivery_time)
            .into_iter()
            .chain(reordered_time)
            .min()
    }

    /// Returns the next broadcast that is due at `now`.
    pub fn poll_broadcast(&mut self, now: Micros) -> Option<Broadcast> {
        let due_time = self.poll_timeout().filter(|&time| time <= now);
        self.advance_time(due_time.unwrap_or(now));
        let time = due_time?;
        self.reordered
            .pop_front_if(|broadcast| broadcast.time == time)
            .or_else(|| {
                let packet = self.in_flight.pop_front()?;
                Some(self.draw_broadcast(time, packet))
            })
    }

    /// Removes and returns the log records produced so far.
    pub fn drain_records(&mut self) -> impl Iterator<Item = BusRecord> {
        self.records.drain(..)
    }

    fn draw_broadcast(&mut self, time: Micros, mut packet: PacketRecord) -> Broadcast {
        let receiver_count = self.receivers.len();
        let create_broadcast = |time| Broadcast {
            time,
            data: packet.bytes.clone(),
            receptions: vec![Reception::NONE; receiver_count],
        };
        let mut broadcast = create_broadcast(time);
        let mut reordered = None;
        for (index, receiver) in self.receivers.iter_mut().enumerate() {
            let reception = receiver.draw_reception(time, &self.settings);
            if reception == Reception::NONE || reception.is_corrupt() {
                packet
                    .lost_by
                    .push(self.first_station + index as StationIndex);
            }
            let target = if receiver.draw_bernoulli(self.settings.reorder_percent) {
                reordered.get_or_insert_with(|| {
                    create_broadcast(time + round_up_to_burst(REORDER_DELAY, &self.settings))
                })
            } else {
                &mut broadcast
            };
            target.receptions[index] = reception;
        }
        self.reordered.extend(reordered);
        self.log_packet(packet);
        broadcast
    }

    fn advance_time(&mut self, now: Micros) {
        while let Some(fade) = self.fades.poll_fade(now) {
            self.start_impairment(fade);
        }
        while let Some(&(time, station)) = self.override_ends.first().filter(|first| first.0 <= now)
        {
            self.override_ends.pop_first();
            self.get_receiver(station)
                .loss_overrides
                .retain(|&(end, _)| end > time);
            self.log_loss_rate(time, station);
        }
    }

    fn start_impairment(&mut self, impairment: Impairment) {
        let receiver = self.get_receiver(impairment.station);
        receiver.outage_end = receiver.outage_end.max(impairment.end);
        self.records.push(BusRecord::Impairment(impairment));
    }

    fn log_loss_rate(&mut self, time: Micros, station: StationIndex) {
        let percent = self.get_receiver(station).get_loss_percent();
        self.records.push(BusRecord::LossRate {
            station,
            time,
            percent,
        });
    }

    fn log_packet(&mut self, mut packet: PacketRecord) {
        packet.bytes.truncate(get_logged_bytes(&packet.bytes).len());
        self.records.push(BusRecord::Packet(packet));
    }

    fn get_receiver(&mut self, station: StationIndex) -> &mut Receiver {
        &mut self.receivers[(station - self.first_station) as usize]
    }
}

fn get_delivery_time(packet: &PacketRecord) -> Micros {
    packet.send_time + packet.delivery_delay
}
