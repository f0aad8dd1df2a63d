//! Indexes the bus log in one pass.

use std::collections::{BTreeMap, BTreeSet};

use lectern_trace::{
    BusHealth, BusRecord, DeliveryOutcome, LogError, LogSource, MILLISECOND, Micros, PacketRecord,
    StationIndex,
};
use lectern_types::limits::IP_UDP_HEADER_BYTES;
use lectern_types::{GrantId, Slot};
use lectern_wire::control::{Control, HolderPhase, PresenterState, is_outside_arbitration};
use lectern_wire::{Header, NetworkKey, Opener, PacketKind};

use super::link::LinkRecords;
use super::nonces::UsedNonces;
use super::traffic::AnnouncedRole;
use super::{GrantTraffic, Link, ProcessIndex, Run};
use crate::time_set::TimeSet;

/// The longest gap inside one span of [`Traffic::send_times`].
const SEND_TIME_RESOLUTION: Micros = 20 * MILLISECOND;
/// The time after the end for which stations keep running. Their exit then loads the host.
const DRAIN_DURATION: Micros = 500 * MILLISECOND;

/// What the bus saw.
#[derive(Debug, Default)]
pub struct Channel {
    pub links: BTreeMap<StationIndex, Link>,
    /// What each process sent. The key `None` stands for senders that the runner did not start.
    pub traffic: BTreeMap<Option<ProcessIndex>, Traffic>,
    /// The packets of each reported grant.
    pub grant_traffic: BTreeMap<GrantId, GrantTraffic>,
    pub used_nonces: UsedNonces,
    pub health: Vec<BusHealth>,
}

/// What one process sent, whatever its outcome.
#[derive(Debug, Default)]
pub struct Traffic {
    pub packet_count: u64,
    pub send_times: TimeSet,
    pub control_packets: Vec<ControlPacket>,
    pub short_grant_packets: Vec<ShortGrantPacket>,
    /// The send times of media under a grant that the process never reported.
    pub unreported_media: TimeSet,
}

/// A packet that counts against the control budget.
#[derive(Clone, Copy, Debug)]
pub struct ControlPacket {
    pub send_time: Micros,
    /// The size with IP and UDP headers.
    pub byte_count: u32,
    pub is_claim: bool,
}

/// A bid for a time slot, or the submission that is sent in one.
#[derive(Clone, Debug)]
pub struct ShortGrantPacket {
    pub send_time: Micros,
    pub slot: Slot,
    pub is_submission: bool,
    /// The plaintext, unless the packet is too long for the log.
    pub body: Option<Vec<u8>>,
    /// The stations that got no intact copy, or `None` if the packet was not broadcast.
    lost_by: Option<Vec<StationIndex>>,
}

impl ShortGrantPacket {
    pub fn is_delivered_to(&self, station: StationIndex) -> bool {
        let lost_by = self.lost_by.as_ref();
        lost_by.is_some_and(|stations| !stations.contains(&station))
    }
}

impl Channel {
    /// Reads `log`. `holders` pairs each grant with the processes that reported holding it.
    pub fn read(
        log: &LogSource,
        key: NetworkKey,
        run: &Run,
        holders: &BTreeSet<(GrantId, ProcessIndex)>,
    ) -> Result<Self, LogError> {
        let grant_traffic = holders
            .iter()
            .map(|&(grant, _)| (grant, GrantTraffic::default()))
            .collect();
        let mut channel = Self {
            grant_traffic,
            ..Self::default()
        };
        let mut opener = Opener::new(key.into());
        let mut links = BTreeMap::<StationIndex, LinkRecords>::new();
        for record in log.read_records()? {
            match record? {
                BusRecord::Packet(mut packet) => {
                    packet.send_time -= run.origin;
                    let sender = packet
                        .sender
                        .and_then(|station| run.find_process(station, packet.send_time));
                    let header = Header::parse(&packet.bytes).ok();
                    let holder_header = header.filter(|header| {
                        sender.is_some_and(|sender| holders.contains(&(header.grant, sender)))
                    });
                    if let Some((header, sender)) = header.zip(sender) {
                        channel
                            .used_nonces
                            .add_packet(&header, sender, packet.send_time);
                    }
                    let traffic = channel.traffic.entry(sender).or_default();
                    traffic.add_packet(
                        &packet,
                        header.map(|header| header.kind),
                        holder_header.is_some(),
                    );
                    traffic
                        .short_grant_packets
                        .extend(header.and_then(|header| {
                            parse_short_grant_packet(&mut opener, &header, &packet)
                        }));
                    if let Some(header) = holder_header {
                        channel.add_holder_packet(&mut opener, &header, packet);
                    }
                }
                BusRecord::Impairment(impairment) => links
                    .entry(impairment.station)
                    .or_default()
                    .impairments
                    .push(impairment),
                BusRecord::LossRate {
                    station,
                    time,
                    percent,
                } => links
                    .entry(station)
                    .or_default()
                    .loss_rates
                    .push((time, percent)),
                BusRecord::Health(health)
                    if health.time - run.origin > run.end + DRAIN_DURATION => {}
                BusRecord::Health(health) => channel.health.push(BusHealth {
                    time: health.time - run.origin,
                    ..health
                }),
            }
        }
        channel.links = links
            .into_iter()
            .map(|(station, records)| (station, Link::new(records, run.origin)))
            .collect();
        Ok(channel)
    }

    fn add_holder_packet(
        &mut self,
        opener: &mut Opener,
        header: &Header,
        mut packet: PacketRecord,
    ) {
        let traffic = self.grant_traffic.entry(header.grant).or_default();
        traffic.add_packet(&packet, header.kind);
        let mut bytes = std::mem::take(&mut packet.bytes);
        if header.kind == PacketKind::Control
            && let Ok((_, body)) = opener.decrypt_packet(&mut bytes)
            && let Ok(control) = Control::parse(body)
        {
            if let Control::Announcement(announcement) = &control {
                let is_on_air = announcement.phase == HolderPhase::OnAir;
                traffic.announced_phases.push((packet.send_time, is_on_air));
            }
            if packet.outcome == DeliveryOutcome::Broadcast
                && let Some(role) = get_announced_role(&control)
            {
                traffic.add_announcement(&packet, role);
            }
        }
    }
}

/// Returns what `control` says about the roles of its sender, if anything.
fn get_announced_role(control: &Control<'_>) -> Option<AnnouncedRole> {
    match control {
        Control::Release => Some(AnnouncedRole::None),
        Control::Announcement(announcement) => {
            Some(match announcement.description.presenter_state {
                PresenterState::Presenting { .. } => AnnouncedRole::Presenter,
                _ => AnnouncedRole::Slot,
            })
        }
        _ => None,
    }
}

/// Returns what `packet` is if it is a short bid or a submission.
fn parse_short_grant_packet(
    opener: &mut Opener,
    header: &Header,
    packet: &PacketRecord,
) -> Option<ShortGrantPacket> {
    let is_submission = header.kind == PacketKind::Submission;
    let mut bytes =
        (is_submission || header.kind == PacketKind::Claim).then(|| packet.bytes.clone())?;
    let body = opener.decrypt_packet(&mut bytes).ok().map(|(_, body)| body);
    (is_submission || is_outside_arbitration(header, body?)).then(|| ShortGrantPacket {
        send_time: packet.send_time,
        slot: packet.slot,
        is_submission,
        body: body.map(Vec::from),
        lost_by: (packet.outcome == DeliveryOutcome::Broadcast).then(|| packet.lost_by.clone()),
    })
}

impl Traffic {
    /// `kind` is `None` for a packet with an invalid header, which counts as control.
    fn add_packet(
        &mut self,
        packet: &PacketRecord,
        kind: Option<PacketKind>,
        is_from_holder: bool,
    ) {
        let instant = packet.send_time..packet.send_time + 1;
        self.packet_count += 1;
        self.send_times
            .push_span(instant.clone(), SEND_TIME_RESOLUTION);
        if kind.is_none_or(PacketKind::is_control) {
            self.control_packets.push(ControlPacket {
                send_time: packet.send_time,
                byte_count: packet.byte_count + IP_UDP_HEADER_BYTES as u32,
                is_claim: kind == Some(PacketKind::Claim),
            });
        } else if !is_from_holder {
            self.unreported_media
                .push_span(instant, SEND_TIME_RESOLUTION);
        }
    }
}
