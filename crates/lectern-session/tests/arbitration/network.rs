//! A channel in virtual time. Unlike the bus's model it can be cloned and hashed, as the model
//! checker requires.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use lectern_session::Floor;
use lectern_types::{FloorPolicy, GrantId, LocalTime, PresenterStatus, SlotState};
use lectern_wire::control::{Control, PresenterState, is_outside_arbitration};
use lectern_wire::{PACKET_OVERHEAD_BYTES, PacketKind};

use crate::monitor::Monitor;
use crate::station::{Fault, MILLISECOND, Micros, Packet, Station};

/// The time for which a claim occupies a 5 Mbit/s slot.
const CLAIM_DURATION: Micros = 117;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Transmission {
    send_time: Micros,
    arrival_time: Micros,
    sender_index: usize,
    is_destroyed: bool,
    packet: Arc<Packet>,
}

/// What a user does in a chaired seminar. Every station learns of the presenter's decisions at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SeminarAction {
    AskQuestion,
    RequestFloor,
    /// The presenter calls on the station, which accepts.
    AcceptCall,
    ToggleReservedSlot,
    /// The station asks for the floor with the precedence of a former presenter.
    ReturnAsPresenter,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Network {
    pub now: Micros,
    pub stations: Vec<Station>,
    pub monitor: Monitor,
    pub delay_ms: i64,
    /// The downlink delivers once per this period, unless it is 0.
    pub burst_ms: i64,
    /// The largest random addition to the delay. It does not reorder packets.
    pub jitter_ms: i64,
    /// Whether overlapping packets are destroyed. Otherwise they all survive.
    pub has_collisions: bool,
    pub called_index: Option<usize>,
    pub former_presenter_index: Option<usize>,
    pub is_slot_reserved: bool,
    /// The grant that was last broadcast as presenting, until its end or another holder of its slot is.
    pub last_presenter: Option<GrantId>,
    /// The last station that won the slot of `last_presenter`.
    pub presenter_slot_winner: Option<usize>,
    in_flight: VecDeque<Transmission>,
    /// The state of a linear congruential generator, for random loss.
    random_state: u64,
}

impl Network {
    pub fn new(station_count: usize, seed: u64) -> Self {
        Self {
            now: 0,
            stations: (0..station_count)
                .map(|index| Station::new(index, 0, seed))
                .collect(),
            monitor: Monitor::new(station_count),
            delay_ms: 270,
            burst_ms: 0,
            jitter_ms: 0,
            has_collisions: true,
            called_index: None,
            former_presenter_index: None,
            is_slot_reserved: false,
            last_presenter: None,
            presenter_slot_winner: None,
            in_flight: VecDeque::new(),
            random_state: seed,
        }
    }

    /// Makes station `i` the established holder of slot `i`, for each `i` below `holder_count`.
    pub fn with_holders(mut self, holder_count: usize) -> Self {
        for index in 0..holder_count {
            self.run_command(index, Floor::request_floor);
            self.wait_until(7000 + 10 * (self.burst_ms + self.jitter_ms), |network| {
                network.is_on_air(index)
            });
        }
        self.run_for(2000);
        self
    }

    /// Makes station 0, which must hold a slot, the presenter.
    pub fn with_presenter(mut self) -> Self {
        self.run_command(0, Floor::request_presenter);
        self.run_for(2000);
        self
    }

    pub fn run_action(&mut self, index: usize, action: SeminarAction) {
        match action {
            SeminarAction::AskQuestion => self.stations[index].has_question = true,
            SeminarAction::RequestFloor => {}
            SeminarAction::AcceptCall => self.called_index = Some(index),
            SeminarAction::ReturnAsPresenter => self.former_presenter_index = Some(index),
            SeminarAction::ToggleReservedSlot => self.is_slot_reserved ^= true,
        }
        self.apply_policy();
        if matches!(
            action,
            SeminarAction::RequestFloor
                | SeminarAction::AcceptCall
                | SeminarAction::ReturnAsPresenter
        ) {
            self.run_command(index, Floor::request_floor);
        }
    }

    fn apply_policy(&mut self) {
        for (index, station) in self.stations.iter_mut().enumerate() {
            let is_called = self.called_index == Some(index);
            let policy = FloorPolicy {
                is_called,
                is_other_called: self.called_index.is_some() && !is_called,
                is_slot_reserved: self.is_slot_reserved,
                is_former_presenter: self.former_presenter_index == Some(index),
            };
            station
                .floor
                .set_policy(station.get_local_time(self.now), policy);
            station.read_outputs(self.now);
        }
    }

    pub fn run_command<T>(
        &mut self,
        index: usize,
        command: impl FnOnce(&mut Floor, LocalTime) -> T,
    ) -> T {
        let station = &mut self.stations[index];
        let local_time = station.get_local_time(self.now);
        let result = command(&mut station.floor, local_time);
        station.update_checkpoint(local_time);
        station.read_outputs(self.now);
        self.monitor.handle_command(index, station);
        result
    }

    pub fn request_floors(&mut self, indices: Range<usize>) {
        indices.for_each(|index| self.run_command(index, Floor::request_floor));
    }

    /// Returns whether the command was accepted.
    pub fn hand_over_presenter(&mut self, index: usize, target_index: usize) -> bool {
        let Some(target) = self.stations[target_index].get_grant() else {
            return false;
        };
        self.monitor.handle_offer(self.now, index);
        self.run_command(index, |floor, now| {
            floor.hand_over_presenter(now, target.slot)
        })
        .is_ok()
    }

    pub fn start_fault(&mut self, index: usize, fault: Fault, duration_ms: i64) {
        let end_time = self.now + duration_ms * MILLISECOND;
        let is_killed = matches!(fault, Fault::Crash | Fault::Restart);
        if is_killed {
            let station = &mut self.stations[index];
            let previous =
                std::mem::replace(station, Station::new(index, self.now, self.random_state));
            if fault == Fault::Restart {
                station.continue_process(previous);
            }
            self.apply_policy();
        }
        let station = &mut self.stations[index];
        station.start_fault(fault, end_time);
        if is_killed || station.pending_request.is_some() {
            self.monitor.handle_command(index, station);
        }
        self.monitor.handle_fault(index, fault, self.now..end_time);
    }

    pub fn is_on_air(&self, index: usize) -> bool {
        self.stations[index].get_sending_grant(self.now).is_some()
    }

    pub fn is_presenting(&self, index: usize) -> bool {
        self.stations[index].view.presenter_status == PresenterStatus::Presenting
    }

    pub fn count_senders(&self) -> usize {
        (0..self.stations.len())
            .filter(|&index| self.is_on_air(index))
            .count()
    }

    /// Returns whether every station names exactly the true holders and the true presenter.
    pub fn has_agreement(&self) -> bool {
        let grants: Vec<_> = self
            .stations
            .iter()
            .filter_map(Station::get_grant)
            .collect();
        let presenter_index = (0..self.stations.len()).find(|&index| self.is_presenting(index));
        let presenter_grant = presenter_index.and_then(|index| self.stations[index].get_grant());
        self.stations.iter().all(|station| {
            let held_slots = station
                .view
                .slots
                .iter()
                .filter(|state| matches!(state, SlotState::Held(_)));
            held_slots.count() == grants.len()
                && grants.iter().all(|&grant| station.names_holder(grant))
                && station.get_presenter_grant() == presenter_grant
        })
    }

    /// Advances by `duration_ms`, and panics on a violation.
    #[track_caller]
    pub fn run_for(&mut self, duration_ms: i64) {
        self.run_until(duration_ms, |_| false);
        self.assert_no_violation();
    }

    #[track_caller]
    fn assert_no_violation(&self) {
        assert_eq!(self.monitor.violation, None);
        assert!(!self.has_full_rate_overlap());
    }

    /// Returns whether two stations filled one slot for longer than one takes to hear the other.
    pub fn has_full_rate_overlap(&self) -> bool {
        let delay_ms = self.delay_ms + self.burst_ms + self.jitter_ms;
        self.monitor.has_full_rate_overlap(delay_ms * MILLISECOND)
    }

    /// Returns the milliseconds until `condition` holds. Panics on a violation or timeout.
    #[track_caller]
    pub fn wait_until(&mut self, timeout_ms: i64, condition: impl FnMut(&Self) -> bool) -> i64 {
        let start_time = self.now;
        let is_met = self.run_until(timeout_ms, condition);
        self.assert_no_violation();
        assert!(is_met, "the condition is false after {timeout_ms} ms");
        (self.now - start_time) / MILLISECOND
    }

    /// Advances until `condition` holds or `timeout_ms` has elapsed. Returns whether it holds.
    pub fn run_until(&mut self, timeout_ms: i64, mut condition: impl FnMut(&Self) -> bool) -> bool {
        let deadline = self.now + timeout_ms * MILLISECOND;
        while !condition(self) {
            let wake_times = self.stations.iter().map(|station| station.wake_time);
            let (wake_time, index) = wake_times.zip(0..).min().unwrap();
            let arrival_time = self
                .in_flight
                .front()
                .map_or(Micros::MAX, |first| first.arrival_time);
            self.now = deadline.min(wake_time).min(arrival_time);
            if self.now == deadline {
                return false;
            } else if self.now == arrival_time {
                self.broadcast_packet();
            } else {
                let packet = self.stations[index].poll_packet(self.now);
                self.monitor.check_stations(self.now, &self.stations);
                packet
                    .into_iter()
                    .for_each(|packet| self.send_packet(index, packet));
            }
        }
        true
    }

    fn send_packet(&mut self, sender_index: usize, packet: Packet) {
        let (now, slot) = (self.now, packet.header.grant.slot);
        if is_outside_arbitration(&packet.header, &packet.body) {
            // A time slot takes 2 ms, and 20 ms more are for the difference between stations' minimum delays.
            let is_steady = self.burst_ms + self.jitter_ms == 0;
            let time_slot_spacing = MILLISECOND * if is_steady { 22 } else { 2 };
            self.monitor.handle_short_grant_packet(
                now,
                sender_index,
                &packet.header,
                time_slot_spacing,
                &self.stations,
            );
        }
        let sender = &mut self.stations[sender_index];
        sender.sent_packet_count += 1;
        if packet.header.kind.is_control() {
            sender.sent_control_bytes += PACKET_OVERHEAD_BYTES + packet.body.len();
        }
        if now < sender.uplink_cut_end {
            return;
        }
        sender.last_broadcast_time = now;
        // Real media fills the slot, so it overlaps every packet of another station.
        let mut is_destroyed =
            self.stations.iter().enumerate().any(|(index, station)| {
                index != sender_index && station.is_filling_slot(now, slot)
            });
        let recent = self.in_flight.iter_mut().rev();
        for other in recent.take_while(|other| now - other.send_time < CLAIM_DURATION) {
            if other.sender_index != sender_index && other.packet.header.grant.slot == slot {
                other.is_destroyed = true;
                is_destroyed = true;
            }
        }
        let jitter = match self.jitter_ms {
            0 => 0,
            limit_ms => draw_random(&mut self.random_state) as Micros % (limit_ms * MILLISECOND),
        };
        let period = (self.burst_ms * MILLISECOND).max(1) as u64;
        let due_time = (now + self.delay_ms * MILLISECOND + jitter) as u64;
        let previous_time = self.in_flight.back().map_or(0, |last| last.arrival_time);
        self.in_flight.push_back(Transmission {
            send_time: now,
            arrival_time: previous_time.max(due_time.next_multiple_of(period) as Micros),
            sender_index,
            is_destroyed,
            packet: Arc::new(packet),
        });
    }

    fn record_presenter(&mut self, transmission: &Transmission) {
        let Packet { header, body } = &*transmission.packet;
        let control = (header.kind == PacketKind::Control).then(|| Control::parse(body));
        match control.and_then(Result::ok) {
            Some(Control::Release) => _ = self.last_presenter.take_if(|it| *it == header.grant),
            Some(Control::Announcement(announcement)) => {
                self.last_presenter
                    .take_if(|it| it.slot == header.grant.slot);
                if let PresenterState::Presenting { .. } = announcement.description.presenter_state
                {
                    self.last_presenter = Some(header.grant);
                }
            }
            _ => {}
        }
    }

    fn broadcast_packet(&mut self) {
        let transmission = self.in_flight.pop_front().unwrap();
        if transmission.is_destroyed && self.has_collisions {
            return;
        }
        self.record_presenter(&transmission);
        let mut is_question_received = false;
        for (index, station) in self.stations.iter_mut().enumerate() {
            let is_lost = draw_random(&mut self.random_state) % 100 < station.loss_percent
                || self.now < station.downlink_cut_end
                || (self.now < station.partition_end && index != transmission.sender_index);
            if !is_lost && index == transmission.sender_index {
                station.last_echo_time = self.now;
            }
            is_question_received |= !is_lost
                && transmission.packet.header.kind == PacketKind::Submission
                && station.view.presenter_status == PresenterStatus::Presenting;
            let grant = transmission.packet.header.grant;
            let suspended_grant = (station.pending_request.and(station.checkpoint.as_ref()))
                .map(|checkpoint| checkpoint.get_grant());
            let previous_grant = station.get_grant();
            if !is_lost && station.deliver_packet(self.now, &transmission.packet) {
                self.monitor.handle_output(grant, transmission.send_time);
            }
            let won_slot =
                (station.get_grant().filter(|_| previous_grant.is_none())).map(|it| it.slot);
            if self
                .last_presenter
                .is_some_and(|it| Some(it.slot) == won_slot)
            {
                self.presenter_slot_winner = Some(index);
            }
            // A rival's packet may end a suspended grant.
            let is_holder_packet = !matches!(
                transmission.packet.header.kind,
                PacketKind::Claim | PacketKind::Submission
            );
            if !is_lost
                && is_holder_packet
                && suspended_grant.is_some_and(|own| own != grant && own.slot == grant.slot)
            {
                self.monitor.handle_command(index, station);
            }
        }
        if is_question_received {
            let asker = &mut self.stations[transmission.sender_index];
            asker.has_question = false;
            asker.read_outputs(self.now);
        }
    }
}

fn draw_random(state: &mut u64) -> u64 {
    *state = state
        .wrapping_mul(6_364_136_223_846_793_005)
        .wrapping_add(1);
    *state >> 32
}
