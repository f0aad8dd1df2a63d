//! Stations on a seeded channel with 270 ms of delay, 5% loss and reordering.

use std::collections::BTreeMap;
use std::time::Duration;

use lectern_state::SoftState;
use lectern_types::*;
use lectern_wire::state::StateBody;
use lectern_wire::{Header, PACKET_OVERHEAD_BYTES, PacketKind};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Station `i` holds slot `i` whenever it holds one.
pub struct Network {
    pub now: LocalTime,
    pub stations: Vec<SoftState>,
    pub views: Vec<StateView>,
    /// The send time and the size on the wire of each packet of station 0.
    sent_packets: Vec<(LocalTime, usize)>,
    /// The station that receives no packet.
    pub cut_index: Option<usize>,
    /// The nonce of every grant in the next floor view.
    pub nonce: u64,
    holder_indices: Vec<usize>,
    in_flight: BTreeMap<(LocalTime, u64), (Header, Vec<u8>)>,
    sequence: u64,
    rng: ChaCha8Rng,
}

pub fn build_holder(index: usize, nonce: u64) -> Holder {
    Holder {
        grant: GrantId {
            slot: Slot::ALL[index],
            nonce,
        },
        name: format!("station-{index}").into(),
    }
}

impl Network {
    /// Starts with station 0 as the only holder and the presenter.
    pub fn new(station_count: u64) -> Self {
        let now = LocalTime::default();
        let mut network = Self {
            now,
            stations: (0..station_count)
                .map(|index| SoftState::new(format!("station-{index}").into(), now, index << 32))
                .collect(),
            views: vec![StateView::default(); station_count as usize],
            sent_packets: Vec::new(),
            cut_index: None,
            nonce: 7,
            holder_indices: Vec::new(),
            in_flight: BTreeMap::new(),
            sequence: 0,
            rng: ChaCha8Rng::seed_from_u64(station_count),
        };
        (network.stations[0].choose_seminar(SeminarChoice::New)).unwrap();
        network.set_floor(&[0], Some(0));
        network
    }

    pub fn set_floor(&mut self, holder_indices: &[usize], presenter_index: Option<usize>) {
        self.holder_indices = holder_indices.to_vec();
        for (index, station) in self.stations.iter_mut().enumerate() {
            let mut floor = FloorView {
                presenter: presenter_index.map(|index| build_holder(index, self.nonce)),
                ..Default::default()
            };
            for &holder_index in holder_indices {
                floor.slots[holder_index] = SlotState::Held(build_holder(holder_index, self.nonce));
            }
            if holder_indices.contains(&index) {
                floor.floor_status = FloorStatus::OnAir(build_holder(index, self.nonce).grant);
            }
            if presenter_index == Some(index) {
                floor.presenter_status = PresenterStatus::Presenting;
            }
            station.handle_floor_view(self.now, floor);
        }
        self.poll_views();
    }

    /// Has the user of the only holder, the station `index`, release the floor.
    pub fn release_floor(&mut self, index: usize) {
        self.set_floor(&[], None);
        for station in &mut self.stations {
            station.handle_user_release(self.now, build_holder(index, self.nonce).grant);
        }
    }

    pub fn advance_ms(&mut self, duration_ms: usize) {
        for _ in 0..duration_ms {
            self.now += Duration::from_millis(1);
            self.send_packets();
            self.deliver_packets();
        }
        self.poll_views();
    }

    /// Gives a command to the presenter at `index`, and waits until every station has its effect.
    pub fn run_chair_command(&mut self, index: usize, command: ChairCommand) {
        self.stations[index]
            .handle_chair_command(self.now, command)
            .unwrap();
        self.advance_ms(1500);
    }

    /// Asserts that station 0 sent at most 118 kbit in every second.
    pub fn assert_within_budget(&self) {
        for (index, (start_time, _)) in self.sent_packets.iter().enumerate() {
            let window = self.sent_packets[index..]
                .iter()
                .take_while(|(time, _)| *time - *start_time <= Duration::from_secs(1));
            let bit_count: usize = window.map(|(_, bytes)| bytes * 8).sum();
            assert!(bit_count <= 118_000, "{bit_count} bits in one second");
        }
    }

    fn poll_views(&mut self) {
        for (station, view) in self.stations.iter_mut().zip(&mut self.views) {
            station.handle_timeout(self.now);
            if let Some(new_view) = station.poll_view() {
                *view = new_view;
            }
        }
    }

    fn send_packets(&mut self) {
        for &index in &self.holder_indices {
            while let Some(body) = self.stations[index].poll_body(self.now) {
                self.sequence += 1;
                let header = Header {
                    kind: PacketKind::State,
                    grant: build_holder(index, self.nonce).grant,
                    source_id: SourceId(0),
                    sequence: self.sequence,
                    send_time: self.now.into(),
                };
                if index == 0 {
                    self.sent_packets
                        .push((self.now, body.len() + PACKET_OVERHEAD_BYTES));
                }
                let delay = Duration::from_millis(self.rng.random_range(270..320));
                self.in_flight
                    .insert((self.now + delay, self.sequence), (header, body));
            }
            assert!(self.stations[index].get_next_send_time() > self.now);
        }
    }

    fn deliver_packets(&mut self) {
        for (_, (header, body)) in self.in_flight.extract_if(..(self.now, 0), |_, _| true) {
            let body = StateBody::parse(&body).unwrap();
            for (index, station) in self.stations.iter_mut().enumerate() {
                if self.rng.random_bool(0.95) && self.cut_index != Some(index) {
                    station
                        .handle_packet(self.now, self.now, &header, body)
                        .unwrap();
                }
            }
        }
    }
}
