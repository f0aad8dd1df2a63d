//! One `Floor` with the faults of its process and link.

use std::sync::Arc;

use lectern_session::{ControlPacket, Floor, FloorCheckpoint, SendPermit};
use lectern_short_grants::ShortGrants;
use lectern_types::limits::DEFAULT_SLOT_RATE_KBPS;
use lectern_types::{
    FloorStatus, FloorView, GrantId, LocalTime, PresenterStatus, Slot, SlotState, SourceId,
};
use lectern_wire::control::ShortGrantBody;
use lectern_wire::{Header, PacketKind};

/// Virtual time, in microseconds.
pub type Micros = i64;
pub const MILLISECOND: Micros = 1000;
pub const SECOND: Micros = 1000 * MILLISECOND;

pub const MEDIA_INTERVAL: Micros = 20 * MILLISECOND;
const REDUCED_MEDIA_INTERVAL: Micros = 30 * MILLISECOND;
/// The packets that a paused station's socket keeps.
const SOCKET_PACKET_COUNT: usize = 100;

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Packet {
    pub header: Header,
    pub body: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fault {
    CutDownlink,
    CutUplink,
    CutBoth,
    Pause,
    /// Kills the process. A new one starts when the fault ends.
    Crash,
    /// A crash after which the checkpoint remains, and the user's client repeats its requests.
    Restart,
    /// Hides other stations' packets but not the echoes, which the real channel cannot do.
    Partition,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Station {
    pub floor: Floor,
    pub short_grants: ShortGrants,
    /// Whether the station has a question that no presenter has received.
    pub has_question: bool,
    pub view: FloorView,
    pub loss_percent: u64,
    pub downlink_cut_end: Micros,
    pub uplink_cut_end: Micros,
    pub pause_end: Micros,
    pub partition_end: Micros,
    pub sent_packet_count: usize,
    pub sent_control_bytes: usize,
    /// The media packets that the station has output.
    pub output_count: usize,
    pub last_broadcast_time: Micros,
    pub last_echo_time: Micros,
    /// When a holder's packet last reached the host, by slot index.
    pub last_delivery_times: [Micros; 4],
    /// When `poll_packet` has work to do.
    pub wake_time: Micros,
    /// `Some` until a restarted station is asked for the floor, with whether it is asked for the role too.
    pub pending_request: Option<bool>,
    pub checkpoint: Option<Arc<FloorCheckpoint>>,
    clock_offset: Micros,
    pub next_media_time: Micros,
    socket: Vec<(Micros, Arc<Packet>)>,
}

impl Station {
    pub fn new(index: usize, now: Micros, seed: u64) -> Self {
        let mut floor_seed = [0; 32];
        floor_seed[..24].copy_from_slice(
            [seed, index as u64, now as u64]
                .map(u64::to_le_bytes)
                .as_flattened(),
        );
        // The 90 kHz clock of station 1 wraps after 7.9 s.
        let clock_offset = index as Micros * 47_714 * SECOND;
        let start_time = LocalTime::from_micros(now + clock_offset);
        Self {
            floor: Floor::new(format!("station-{index}").into(), start_time, floor_seed),
            short_grants: ShortGrants::new(
                DEFAULT_SLOT_RATE_KBPS,
                start_time,
                floor_seed.map(|byte| !byte),
            ),
            has_question: false,
            view: FloorView::default(),
            loss_percent: 0,
            downlink_cut_end: 0,
            uplink_cut_end: 0,
            pause_end: 0,
            partition_end: 0,
            sent_packet_count: 0,
            sent_control_bytes: 0,
            output_count: 0,
            last_broadcast_time: 0,
            last_echo_time: 0,
            last_delivery_times: [0; 4],
            wake_time: now,
            pending_request: None,
            checkpoint: None,
            clock_offset,
            next_media_time: 0,
            socket: Vec::new(),
        }
    }

    /// Takes over what outlives the `previous` process: its checkpoint, its client and its link.
    pub fn continue_process(&mut self, previous: Self) {
        if let Some(checkpoint) = &previous.checkpoint {
            self.floor
                .restore_checkpoint(FloorCheckpoint::clone(checkpoint));
        }
        let request = (previous.view.floor_status != FloorStatus::Idle)
            .then_some(previous.view.presenter_status != PresenterStatus::Idle);
        self.pending_request = previous.pending_request.or(request);
        self.checkpoint = previous.checkpoint;
        self.downlink_cut_end = previous.downlink_cut_end;
        self.uplink_cut_end = previous.uplink_cut_end;
        self.last_broadcast_time = previous.last_broadcast_time;
        self.last_echo_time = previous.last_echo_time;
    }

    pub fn update_checkpoint(&mut self, now: LocalTime) {
        if !self.floor.has_suspended_grant(now) {
            self.checkpoint = self.floor.build_checkpoint(now).map(Arc::new);
        }
    }

    pub fn get_local_time(&self, time: Micros) -> LocalTime {
        LocalTime::from_micros(time + self.clock_offset)
    }

    pub fn get_grant(&self) -> Option<GrantId> {
        self.view.floor_status.grant()
    }

    /// Returns the grant under which the station may send all media.
    pub fn get_sending_grant(&self, now: Micros) -> Option<GrantId> {
        let permit = self.floor.get_send_permit(self.get_local_time(now))?;
        (!permit.is_rate_reduced).then_some(permit.grant)
    }

    pub fn has_lease(&self, now: Micros) -> bool {
        self.floor.has_lease(self.get_local_time(now))
    }

    /// Returns whether the station's media fills `slot`.
    pub fn is_filling_slot(&self, now: Micros, slot: Slot) -> bool {
        now >= self.uplink_cut_end.max(self.pause_end)
            && self
                .get_sending_grant(now)
                .is_some_and(|grant| grant.slot == slot)
    }

    pub fn names_holder(&self, grant: GrantId) -> bool {
        matches!(&self.view.slots[grant.slot.index()], SlotState::Held(holder) if holder.grant == grant)
    }

    pub fn get_presenter_grant(&self) -> Option<GrantId> {
        self.view.presenter.as_ref().map(|holder| holder.grant)
    }

    pub fn get_fault_end(&self) -> Micros {
        self.downlink_cut_end
            .max(self.uplink_cut_end)
            .max(self.pause_end)
            .max(self.partition_end)
    }

    pub fn start_fault(&mut self, fault: Fault, end_time: Micros) {
        let end_times = match fault {
            Fault::CutDownlink => vec![&mut self.downlink_cut_end],
            Fault::CutUplink => vec![&mut self.uplink_cut_end],
            Fault::CutBoth => vec![&mut self.downlink_cut_end, &mut self.uplink_cut_end],
            Fault::Pause => vec![&mut self.pause_end],
            Fault::Crash | Fault::Restart => vec![&mut self.pause_end, &mut self.downlink_cut_end],
            Fault::Partition => vec![&mut self.partition_end],
        };
        for time in end_times {
            *time = end_time.max(*time);
        }
        self.wake_time = self.wake_time.max(self.pause_end);
    }

    /// Returns whether the packet is media that the station outputs at once.
    pub fn deliver_packet(&mut self, now: Micros, packet: &Arc<Packet>) -> bool {
        let Header { kind, grant, .. } = packet.header;
        if !matches!(kind, PacketKind::Claim | PacketKind::Submission) {
            self.last_delivery_times[grant.slot.index()] = now;
        }
        if now >= self.pause_end {
            self.drain_socket(now);
            self.handle_packet(now, now, packet);
            self.read_outputs(now);
        } else if self.socket.len() < SOCKET_PACKET_COUNT {
            self.socket.push((now, packet.clone()));
        }
        let followed = self.floor.get_followed_grant(grant.slot);
        let is_output = kind == PacketKind::Audio
            && now >= self.pause_end
            && followed.is_some_and(|followed| followed.grant == grant && !followed.is_held_down);
        self.output_count += usize::from(is_output);
        is_output
    }

    /// Returns a control packet, or an empty media packet while the station holds a slot.
    pub fn poll_packet(&mut self, now: Micros) -> Option<Packet> {
        let local_time = self.get_local_time(now);
        if let Some(is_role_requested) = self.pending_request.take() {
            self.floor.resume_grant(local_time);
            self.floor.request_floor(local_time);
            if is_role_requested {
                self.floor.request_presenter(local_time);
            }
        }
        if self
            .floor
            .poll_timeout()
            .is_some_and(|time| time <= local_time)
        {
            self.floor.handle_timeout(local_time);
        }
        let packet = self.floor.poll_transmit(local_time);
        let packet = packet.or_else(|| self.short_grants.poll_transmit(local_time, &self.floor));
        let packet = packet.or_else(|| {
            let permit = self.floor.get_send_permit(local_time);
            let SendPermit {
                grant,
                is_rate_reduced,
                ..
            } = permit.filter(|_| now >= self.next_media_time)?;
            self.next_media_time = now
                + if is_rate_reduced {
                    REDUCED_MEDIA_INTERVAL
                } else {
                    MEDIA_INTERVAL
                };
            Some(ControlPacket {
                grant,
                kind: PacketKind::Audio,
                body: Vec::new(),
            })
        });
        if packet.is_some() {
            self.update_checkpoint(local_time);
        }
        // A resumed process may transmit before it reads its socket, which is the harder order.
        self.drain_socket(now);
        self.read_outputs(now);
        packet.map(|ControlPacket { grant, kind, body }| Packet {
            header: Header {
                kind,
                grant,
                source_id: SourceId(0),
                sequence: 0,
                send_time: local_time.into(),
            },
            body,
        })
    }

    pub fn read_outputs(&mut self, now: Micros) {
        if !self.floor.has_resumable_grant(self.get_local_time(now)) {
            self.checkpoint = None;
        }
        if let Some(view) = self.floor.poll_view() {
            self.short_grants
                .handle_floor_view(self.get_local_time(now), &view);
            self.view = view;
        }
        let needs_turn =
            self.has_question && self.view.presenter.is_some() && self.get_grant().is_none();
        let bodies = Vec::from_iter(needs_turn.then(|| b"Why?".to_vec()));
        self.short_grants
            .set_bodies(self.get_local_time(now), bodies);
        let timeouts = [self.floor.poll_timeout(), self.short_grants.poll_timeout()];
        let timeout = timeouts.into_iter().flatten().min();
        let timeout = timeout.map_or(Micros::MAX, |time| time.as_micros() - self.clock_offset);
        let media_time = self
            .get_grant()
            .map_or(Micros::MAX, |_| self.next_media_time);
        let request_time = self.pending_request.map_or(Micros::MAX, |_| now);
        self.wake_time = timeout
            .min(media_time)
            .min(request_time)
            .max(now)
            .max(self.pause_end);
    }

    fn drain_socket(&mut self, now: Micros) {
        for (arrival_time, packet) in std::mem::take(&mut self.socket) {
            self.handle_packet(now, arrival_time, &packet);
        }
    }

    fn handle_packet(&mut self, now: Micros, arrival_time: Micros, packet: &Packet) {
        let (now, arrival_time) = (self.get_local_time(now), self.get_local_time(arrival_time));
        self.floor
            .handle_packet(now, arrival_time, &packet.header, &packet.body)
            .unwrap();
        if let Some(body) = ShortGrantBody::parse(&packet.header, &packet.body).unwrap() {
            self.short_grants
                .handle_packet(arrival_time, &packet.header, &body, &self.floor);
        }
    }
}
