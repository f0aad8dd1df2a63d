//! Tests of whole stations on a lossless channel with 270 ms of delay.

#[path = "station/clearance.rs"]
mod clearance;
#[path = "station/deck.rs"]
mod deck;
#[path = "station/foreign_key.rs"]
mod foreign_key;
#[path = "station/lesson.rs"]
mod lesson;
#[path = "station/restarts.rs"]
mod restarts;
#[path = "station/resumption.rs"]
mod resumption;

use std::collections::VecDeque;
use std::time::Duration;

use lectern_proto::{Station, StationConfig};
use lectern_types::*;
use lectern_wire::{Header, NetworkKey, PacketKind, Sealer};

const KEY: NetworkKey = NetworkKey::from_bytes([1; 32]);
const LECTURER: usize = 0;
const LISTENER: usize = 1;

#[derive(Default)]
struct Outputs {
    floor_views: Vec<FloorView>,
    state: StateView,
    frames: Vec<OutputFrame>,
    packets: Vec<Vec<u8>>,
}

struct Network {
    now: LocalTime,
    stations: [Station; 2],
    outputs: [Outputs; 2],
    in_flight: VecDeque<(LocalTime, Vec<u8>)>,
    is_listener_cut: bool,
    /// The station whose packets do not reach the channel.
    cut_uplink: Option<usize>,
}

impl Network {
    /// Returns a network in which the lecturer presents a static screen.
    fn start_lecture() -> Self {
        Self::start_stations(false)
    }

    fn start_stations(is_recorded: bool) -> Self {
        // A station's clock has an arbitrary origin.
        let now = LocalTime::from_micros(if is_recorded { -3_600_000_000 } else { 0 });
        let mut network = Self {
            now,
            stations: [0, 1]
                .map(|seed| Station::new(StationConfig::new("Namur", KEY.into()), now, [seed; 32])),
            outputs: Default::default(),
            in_flight: VecDeque::new(),
            is_listener_cut: false,
            cut_uplink: None,
        };
        if is_recorded {
            network.stations.iter_mut().for_each(Station::enable_lesson);
        }
        network.run_command(LECTURER, Command::RequestFloor(MediaSet::ALL));
        network.run_command(LECTURER, Command::RequestPresenter);
        network.advance_ms(9000);
        network.send_slide();
        network.advance_ms(1000);
        network
    }

    /// Returns the lecturer's slot.
    fn send_slide(&mut self) -> Slot {
        let slide = InputFrame {
            capture_time: self.now,
            data: vec![7; 50_000].into(),
            ..Default::default()
        };
        let result = self.stations[LECTURER].handle_frame(self.now, MediaKind::Screen, slide);
        result.unwrap().unwrap().0.slot
    }

    /// Returns each station's number of output frames, and whether the newest is withdrawn.
    fn get_screen_states(&self, slot: Slot) -> [(usize, bool); 2] {
        [LECTURER, LISTENER].map(|index| {
            let is_withdrawn = self.stations[index].is_picture_withdrawn(slot, MediaKind::Screen);
            (self.outputs[index].frames.len(), is_withdrawn)
        })
    }

    /// Removes the packets of `kind` from the channel and returns them.
    fn take_packets(&mut self, kind: PacketKind) -> Vec<Vec<u8>> {
        let (taken, remaining) = (self.in_flight.drain(..))
            .partition(|(_, packet)| Header::parse(packet).unwrap().kind == kind);
        self.in_flight = remaining;
        taken.into_iter().map(|(_, packet)| packet).collect()
    }

    fn run_command(&mut self, index: usize, command: Command) {
        self.stations[index]
            .handle_command(self.now, command)
            .unwrap();
    }

    fn get_stats(&self, index: usize) -> LinkStats {
        self.stations[index].get_stats(self.now)
    }

    fn deliver_packet(&mut self, index: usize, packet: &[u8]) {
        self.stations[index].handle_datagram(self.now, self.now, &mut packet.to_vec());
    }

    fn advance_ms(&mut self, duration_ms: u32) {
        for _ in 0..duration_ms {
            self.now += Duration::from_millis(1);
            while let Some((_, packet)) = self.in_flight.pop_front_if(|(time, _)| *time <= self.now)
            {
                self.deliver_packet(LECTURER, &packet);
                if !self.is_listener_cut {
                    self.deliver_packet(LISTENER, &packet);
                }
            }
            self.poll_stations();
        }
    }

    fn poll_stations(&mut self) {
        for (index, (station, outputs)) in
            self.stations.iter_mut().zip(&mut self.outputs).enumerate()
        {
            station.handle_timeout(self.now);
            while let Some(Transmit { datagram, .. }) = station.poll_transmit(self.now) {
                if self.cut_uplink != Some(index) {
                    self.in_flight
                        .push_back((self.now + Duration::from_millis(270), datagram.clone()));
                }
                outputs.packets.push(datagram);
            }
            while let Some(event) = station.poll_event(self.now) {
                match event {
                    Event::Frame(frame) => outputs.frames.push(frame),
                    Event::FloorChanged(view) => outputs.floor_views.push(*view),
                    Event::StateChanged(view) => outputs.state = *view,
                    Event::KeyframeRequired(_)
                    | Event::LateFrame(_)
                    | Event::MediaRatesChanged(_)
                    | Event::CountdownExpired(_) => {}
                }
            }
        }
    }
}

#[test]
fn question_takes_a_slot_briefly_without_going_on_air() {
    let mut network = Network::start_lecture();
    assert!(network.outputs[LISTENER].packets.is_empty());
    network.run_command(LISTENER, Command::AskQuestion("Why?".into()));
    network.advance_ms(3000);

    let [lecturer, listener] = &network.outputs;
    assert_eq!(lecturer.state.questions[0].text, "Why?");
    assert_eq!(
        listener.state.own_questions[0].status,
        QuestionStatus::Queued
    );
    assert!(
        listener
            .floor_views
            .iter()
            .all(|view| view.floor_status == FloorStatus::Idle)
    );
    assert_eq!(lecturer.state.holders.iter().flatten().count(), 1);

    network.advance_ms(5000);
    network.outputs[LISTENER].packets.clear();
    network.advance_ms(20_000);
    assert!(network.outputs[LISTENER].packets.is_empty());
}

#[test]
fn invalid_packets_are_counted_by_cause_and_change_nothing() {
    let mut network = Network::start_lecture();
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.advance_ms(6000);
    let packet = network.outputs[LECTURER].packets.last().unwrap().clone();
    let Header {
        grant,
        source_id,
        send_time,
        ..
    } = Header::parse(&packet).unwrap();
    let seal_audio =
        |key| Sealer::new(key).seal_packet(PacketKind::Audio, grant, source_id, send_time, &[]);
    let mut newer_packet = packet.clone();
    newer_packet[12] |= 0x80;
    let mut older_packet = packet.clone();
    older_packet[12] = 1 << 2 | 3;

    let wrong_key_packet = seal_audio(NetworkKey::from_bytes([2; 32]));
    for packet in [
        &packet,
        &seal_audio(KEY),
        &packet[..30],
        &[0x80; 2000],
        &[0; 100],
        &newer_packet,
        &older_packet,
        &older_packet,
        &wrong_key_packet,
    ] {
        network.deliver_packet(LISTENER, packet);
    }
    let view_count = network.outputs[LISTENER].floor_views.len();
    network.advance_ms(1);

    let expected = RejectionCounts {
        truncated: 1,
        oversized: 1,
        malformed: 1,
        newer_version: 1,
        older_version: 2,
        unsupported: 0,
        unauthenticated: 1,
        replayed: 2,
    };
    assert_eq!(network.get_stats(LISTENER).rejected, expected);
    assert_eq!(network.get_stats(LISTENER).unreadable_version, Some(1));
    let stats = network.get_stats(LECTURER);
    assert_eq!(stats.rejected, RejectionCounts::default());
    assert_eq!(stats.echo_count, stats.sent_packet_count);
    assert_eq!(network.outputs[LISTENER].floor_views.len(), view_count);
    assert_eq!(network.outputs[LISTENER].frames.len(), 1);
}

#[test]
fn stats_tell_a_local_drop_from_a_later_fade() {
    let mut network = Network::start_lecture();
    for is_local in [true, false] {
        network.is_listener_cut = true;
        network.advance_ms(200);
        network.is_listener_cut = false;
        if is_local {
            network.stations[LISTENER].record_local_drop();
        }
        network.advance_ms(1000);

        let stats = network.get_stats(LISTENER);
        let slot = stats
            .slots
            .iter()
            .max_by_key(|slot| slot.lost_packet_count)
            .unwrap();
        assert!(slot.locally_lost_packet_count > 0);
        assert_eq!(
            slot.locally_lost_packet_count == slot.lost_packet_count,
            is_local
        );
        assert_eq!(stats.fade_count, u64::from(!is_local));
    }
}

#[test]
fn stats_report_a_fade_its_lost_packets_and_the_echo() {
    let mut network = Network::start_lecture();
    network.is_listener_cut = true;
    network.advance_ms(200);
    network.is_listener_cut = false;
    network.advance_ms(1000);

    let (lecturer, listener) = (network.get_stats(LECTURER), network.get_stats(LISTENER));
    let slot = listener
        .slots
        .iter()
        .max_by_key(|slot| slot.received_packet_count)
        .unwrap();
    let received_count: u64 = listener
        .slots
        .iter()
        .map(|slot| slot.received_packet_count)
        .sum();
    assert_eq!((lecturer.fade_count, listener.fade_count), (0, 1));
    assert!((200..210).contains(&listener.last_fade_ms.unwrap()));
    assert_eq!(received_count + slot.lost_packet_count, lecturer.echo_count);
    assert_eq!(lecturer.echo_delay_ms, Some(270.0));
}

#[test]
fn hand_over_is_no_collision_but_foreign_media_is() {
    let mut network = Network::start_lecture();
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.advance_ms(400);
    network.run_command(LISTENER, Command::RequestFloor(MediaSet::ALL));
    network.advance_ms(3000);
    let view = network.outputs[LISTENER].floor_views.last().unwrap();
    let mut grant = view.floor_status.grant().unwrap();
    let release = network.outputs[LECTURER].packets.last().unwrap();
    let header = Header::parse(release).unwrap();
    assert_eq!(grant.slot, header.grant.slot);
    assert_eq!(network.get_stats(LISTENER).collision_count, 0);

    grant.nonce ^= 1;
    let packet = Sealer::new(KEY).seal_packet(
        PacketKind::Audio,
        grant,
        header.source_id,
        header.send_time,
        &[],
    );
    network.deliver_packet(LISTENER, &packet);
    assert_eq!(network.get_stats(LISTENER).collision_count, 1);
}

#[test]
fn lone_word_and_pointer_move_survive_the_loss_of_their_first_packets() {
    let mut network = Network::start_lecture();
    network.advance_ms(3000);
    let word = InputFrame {
        capture_time: network.now - Duration::from_millis(10),
        data: vec![1; 80].into(),
        ..Default::default()
    };
    network.stations[LECTURER]
        .handle_frame(network.now, MediaKind::Audio, word)
        .unwrap();
    let position = Some(Point::default());
    network.run_command(
        LECTURER,
        Command::SetPointer {
            position,
            scene: None,
        },
    );
    network.advance_ms(269);
    network.is_listener_cut = true;
    network.advance_ms(40);
    network.is_listener_cut = false;
    assert_eq!(network.outputs[LISTENER].state.pointer, None);

    for duration_ms in [81, 5000] {
        network.advance_ms(duration_ms);
        let listener = &network.outputs[LISTENER];
        assert_eq!(
            listener.state.pointer.map(|pointer| pointer.position),
            position
        );
        let kinds = Vec::from_iter(listener.frames.iter().map(|frame| frame.kind));
        assert_eq!(kinds, [MediaKind::Screen, MediaKind::Audio]);
    }
}

#[test]
fn memory_stays_flat_across_cuts() {
    let mut network = Network::start_lecture();
    let mut measure_growth = |cut_ms| {
        let allocations = allocation_counter::measure(|| {
            for (is_cut, duration_ms) in [(true, cut_ms), (false, 3000)] {
                network.is_listener_cut = is_cut;
                for _ in 0..duration_ms / 200 {
                    network.advance_ms(200);
                    network.outputs = Default::default();
                }
            }
        });
        assert!(network.get_stats(LISTENER).slots[0].screen_age_ms.unwrap() < 500);
        allocations.bytes_current
    };
    measure_growth(0);
    for cut_ms in [200, 2000, 30_000, 600_000] {
        let byte_count = measure_growth(cut_ms);
        assert!(byte_count < 20_000, "{byte_count} bytes after {cut_ms} ms");
    }
}

#[test]
fn slide_that_completes_after_its_source_was_switched_off_is_withdrawn() {
    let mut network = Network::start_lecture();
    let slot = network.send_slide();
    network.advance_ms(200);
    let slide_packets = network.take_packets(PacketKind::Screen);
    network.run_command(LECTURER, Command::RequestFloor(MediaSet::default()));
    assert_eq!(network.get_screen_states(slot), [(1, true), (1, false)]);
    network.advance_ms(100);
    network.run_command(LECTURER, Command::RequestFloor(MediaSet::ALL));
    network.advance_ms(300);
    assert_eq!(network.get_screen_states(slot), [(1, true); 2]);

    let delayed_packets = slide_packets
        .into_iter()
        .map(|packet| (network.now, packet));
    network.in_flight = delayed_packets.chain(network.in_flight).collect();
    network.advance_ms(1);
    assert_eq!(network.get_screen_states(slot), [(2, true); 2]);
}

#[test]
fn slide_that_precedes_its_source_list_is_not_withdrawn() {
    let mut network = Network::start_lecture();
    network.run_command(LECTURER, Command::RequestFloor(MediaSet::default()));
    network.advance_ms(250);
    let earlier_summaries = network.take_packets(PacketKind::State);
    network.run_command(LECTURER, Command::RequestFloor(MediaSet::ALL));
    let slot = network.send_slide();
    network.advance_ms(250);
    network.take_packets(PacketKind::State);
    network.advance_ms(250);
    for packet in earlier_summaries {
        network.deliver_packet(LECTURER, &packet);
        network.deliver_packet(LISTENER, &packet);
    }
    for duration_ms in [1, 1000] {
        network.advance_ms(duration_ms);
        assert_eq!(network.get_screen_states(slot), [(2, false); 2]);
    }
}

#[test]
fn repeated_release_of_the_previous_grant_is_no_collision_replay_or_loss() {
    let mut network = Network::start_lecture();
    for gap_ms in [0, 200, 1000, 4000] {
        network.run_command(LISTENER, Command::RequestFloor(MediaSet::ALL));
        network.advance_ms(2500);
        network.run_command(LISTENER, Command::ReleaseFloor);
        network.advance_ms(gap_ms);
    }
    network.advance_ms(2000);
    for index in [LECTURER, LISTENER] {
        let stats = network.get_stats(index);
        let lost_counts = stats.slots.map(|slot| slot.lost_packet_count);
        assert_eq!(
            (stats.collision_count, stats.rejected.replayed, lost_counts),
            (0, 0, [0; 4]),
            "station {index}"
        );
    }
}

#[test]
fn unknown_packet_is_skipped_and_only_a_holders_type_keeps_its_grant_alive() {
    for (payload_type, expected_is_held) in [(119, true), (121, false)] {
        let mut network = Network::start_lecture();
        let packet = network.outputs[LECTURER].packets.last().unwrap();
        let Header {
            grant, source_id, ..
        } = Header::parse(packet).unwrap();
        let (mut sealer, kind) = (Sealer::new(KEY), PacketKind::Unknown(payload_type));
        network.is_listener_cut = true;
        for _ in 0..100 {
            let send_time = (network.now - Duration::from_millis(270)).into();
            let packet = sealer.seal_packet(kind, grant, source_id, send_time, b"later");
            network.deliver_packet(LISTENER, &packet);
            network.advance_ms(100);
        }
        let expected = RejectionCounts {
            unsupported: 100,
            ..Default::default()
        };
        assert_eq!(network.get_stats(LISTENER).rejected, expected);
        let view = network.outputs[LISTENER].floor_views.last().unwrap();
        let is_held = matches!(view.slots[grant.slot.index()], SlotState::Held(_));
        assert_eq!(is_held, expected_is_held, "payload type {payload_type}");
    }
}

#[test]
fn next_seminar_inherits_questions_only_from_a_presenter_that_fell_silent() {
    for (is_released, pause_s, expected_count) in [(true, 60, 0), (true, 30, 1), (false, 60, 1)] {
        let mut network = Network::start_lecture();
        network.run_command(LECTURER, Command::AskQuestion("Why?".into()));
        network.advance_ms(2000);
        assert_eq!(network.outputs[LISTENER].state.questions.len(), 1);
        if is_released {
            network.run_command(LECTURER, Command::ReleaseFloor);
        } else {
            let config = StationConfig::new("Namur", KEY.into());
            network.stations[LECTURER] = Station::new(config, network.now, [9; 32]);
        }
        network.advance_ms(pause_s * 1000);
        network.run_command(LISTENER, Command::RequestFloor(MediaSet::ALL));
        network.run_command(LISTENER, Command::RequestPresenter);
        network.advance_ms(12_000);
        for outputs in &network.outputs {
            assert!(outputs.state.presenter.is_some());
            let question_count = outputs.state.questions.len();
            assert_eq!(
                question_count, expected_count,
                "{is_released} and {pause_s} s"
            );
        }
    }
}
