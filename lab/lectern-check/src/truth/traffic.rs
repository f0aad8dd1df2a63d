//! What the bus broadcast from one grant, and who received it.

use std::collections::BTreeMap;

use lectern_trace::{DeliveryOutcome, MILLISECOND, Micros, PacketRecord, SECOND, StationIndex};
use lectern_types::limits::IP_UDP_HEADER_BYTES;
use lectern_wire::PacketKind;

use crate::terms::{ANNOUNCEMENT_INTERVAL, EXPIRY_LIMIT, LEASE_DURATION};
use crate::time_set::{FOREVER, Span, TimeSet, get_length};

/// The longest interval between two packets of one uninterrupted transmission.
const MAX_PACKET_GAP: Micros = ANNOUNCEMENT_INTERVAL + 50 * MILLISECOND;
/// The longest gap inside one span of [`GrantTraffic::picture_times`].
const PICTURE_TIME_RESOLUTION: Micros = 10 * MILLISECOND;

/// The packets of one grant, reduced to what the promises need.
/// Times are those at which a packet began to occupy the slot, unless stated otherwise.
#[derive(Clone, Debug, Default)]
pub struct GrantTraffic {
    /// The instants at which the bus was repeating the grant's media or soft state.
    pub transmitting: TimeSet,
    /// The same for the packets that can carry a screen frame or a deck's page.
    pub picture_times: TimeSet,
    /// The send time of each announcement, broadcast or not, and whether it said "on air", in any order.
    pub announced_phases: Vec<(Micros, bool)>,
    /// The instants at which its packets collided.
    pub collisions: TimeSet,
    /// The delivery times at which its holder was receiving its own packets.
    pub echoes: TimeSet,
    /// The broadcast packets that announce the end of the grant or of its presenter role.
    pub releases: Vec<Release>,
    /// The bytes sent in each whole second of the run, with IP and UDP headers.
    pub byte_counts: BTreeMap<i64, u64>,
    /// The same for audio and control traffic alone.
    pub sound_and_control_byte_counts: BTreeMap<i64, u64>,
    /// The send time and the body size of each file packet, and whether its sender received it.
    pub file_packets: Vec<(Micros, u32, bool)>,
    /// The send times of the broadcast announcements in which it presents.
    pub presenter_announcements: TimeSet,
    /// The same for those in which it does not.
    pub other_announcements: TimeSet,
    last_presenting_time: Option<Micros>,
    bursts: Vec<Burst>,
}

/// What a control packet says about the roles of its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AnnouncedRole {
    /// It has released its slot.
    None,
    Slot,
    Presenter,
}

/// A broadcast packet from which a receiver learns that a role has ended.
#[derive(Clone, Debug)]
pub struct Release {
    pub send_time: Micros,
    pub delivery_time: Micros,
    /// Whether it ends the slot grant as well as the presenter role.
    pub ends_slot: bool,
    pub lost_by: Vec<StationIndex>,
}

/// The packets between two silences.
#[derive(Clone, Debug)]
struct Burst {
    span: Span,
    /// The stations that received none of the packets, or `None` if all packets collided.
    missed_by: Option<Vec<StationIndex>>,
    /// The delivery time of the first packet that was broadcast.
    first_delivery_time: Option<Micros>,
    /// The delivery time of the first packet that a station received, if it lost an earlier one.
    late_receipts: BTreeMap<StationIndex, Micros>,
}

impl Burst {
    /// Returns the time of the first packet that `station` received. Its process can receive only
    /// those from `first_send_time` on, and learns of earlier ones if no possible relay missed them.
    fn find_receipt_time(
        &self,
        station: StationIndex,
        first_send_time: Micros,
        channel_delay: Micros,
    ) -> Option<Micros> {
        let missed_by = self.missed_by.as_ref()?;
        let is_missed = match self.span.end < first_send_time {
            true => !missed_by.is_empty(),
            false => missed_by.contains(&station),
        };
        let delivery_time =
            (self.late_receipts.get(&station).copied()).or(self.first_delivery_time)?;
        (!is_missed).then_some(delivery_time - channel_delay)
    }
}

impl GrantTraffic {
    /// Adds a packet that the holder sent under this grant.
    pub fn add_packet(&mut self, packet: &PacketRecord, kind: PacketKind) {
        let time = packet.send_time + packet.queue_delay;
        let instant = time..time + 1;
        let byte_count = u64::from(packet.byte_count) + IP_UDP_HEADER_BYTES as u64;
        *self.byte_counts.entry(time / SECOND).or_default() += byte_count;
        if matches!(
            kind,
            PacketKind::Audio | PacketKind::Control | PacketKind::State
        ) {
            let byte_counts = &mut self.sound_and_control_byte_counts;
            *byte_counts.entry(time / SECOND).or_default() += byte_count;
        }
        let is_echoed = packet.outcome == DeliveryOutcome::Broadcast
            && (packet.sender).is_some_and(|station| !packet.lost_by.contains(&station));
        if kind == PacketKind::File {
            let overhead_bytes = (lectern_wire::HEADER_BYTES + lectern_wire::TAG_BYTES) as u32;
            let body_bytes = packet.byte_count.saturating_sub(overhead_bytes);
            self.file_packets
                .push((packet.send_time, body_bytes, is_echoed));
        }
        match packet.outcome {
            DeliveryOutcome::Broadcast => {
                if !matches!(kind, PacketKind::Claim | PacketKind::Control) {
                    self.transmitting.push_span(instant.clone(), MAX_PACKET_GAP);
                }
                if matches!(kind, PacketKind::Screen | PacketKind::Video) {
                    self.picture_times
                        .push_span(instant.clone(), PICTURE_TIME_RESOLUTION);
                }
                if is_echoed {
                    let echo_time = packet.send_time + packet.delivery_delay;
                    self.echoes
                        .push_span(echo_time..echo_time + 1, MAX_PACKET_GAP);
                }
                let burst = self.extend_burst(instant);
                burst
                    .first_delivery_time
                    .get_or_insert(packet.send_time + packet.delivery_delay);
                let missed_by = burst
                    .missed_by
                    .get_or_insert_with(|| packet.lost_by.clone());
                let receivers =
                    missed_by.extract_if(.., |station| !packet.lost_by.contains(station));
                burst.late_receipts.extend(
                    receivers.map(|station| (station, packet.send_time + packet.delivery_delay)),
                );
            }
            DeliveryOutcome::Collided => {
                self.collisions.push_span(instant.clone(), MAX_PACKET_GAP);
                self.extend_burst(instant);
            }
            _ => {}
        }
    }

    /// Adds a broadcast control packet in which the holder announces `role`.
    pub fn add_announcement(&mut self, packet: &PacketRecord, role: AnnouncedRole) {
        let send_time = packet.send_time;
        let was_presenting = self
            .last_presenting_time
            .is_some_and(|time| send_time < time + EXPIRY_LIMIT);
        let instant = send_time..send_time + 1;
        match role {
            AnnouncedRole::Presenter => self
                .presenter_announcements
                .push_span(instant, MAX_PACKET_GAP),
            AnnouncedRole::Slot => self.other_announcements.push_span(instant, MAX_PACKET_GAP),
            AnnouncedRole::None => {}
        }
        if role == AnnouncedRole::Presenter {
            self.last_presenting_time = Some(send_time);
        } else if role == AnnouncedRole::None || was_presenting {
            self.releases.push(Release {
                send_time,
                delivery_time: send_time + packet.delivery_delay,
                ends_slot: role == AnnouncedRole::None,
                lost_by: packet.lost_by.clone(),
            });
        }
    }

    /// Returns the instants at which the holder had been silent for at least `duration`.
    pub fn find_silences(&self, duration: Micros) -> TimeSet {
        self.iter_silences()
            .map(|(_, silence)| silence.start + duration..silence.end)
            .collect()
    }

    /// Returns the instants at which the grant's packets occupied the slot, collided or not.
    pub fn find_burst_times(&self) -> TimeSet {
        self.bursts.iter().map(|burst| burst.span.clone()).collect()
    }

    /// Lists the times at which the holder began to send media during `on_air` while it received its echo.
    /// A holder that stops again within two announcement intervals has not resumed.
    pub fn list_resume_times(&self, on_air: &TimeSet) -> Vec<Micros> {
        let confirmed =
            &(&self.transmitting & on_air) & &self.echoes.offset_bounds(0, MAX_PACKET_GAP);
        let spans = confirmed.select_longer_than(2 * ANNOUNCEMENT_INTERVAL);
        spans.iter().map(|span| span.start).collect()
    }

    /// Returns the instants at which `station` may regard the lease as expired: from 5 s of silence
    /// until the next packet that it received. Silences add up if it received nothing between them.
    pub fn find_expiries(
        &self,
        station: StationIndex,
        first_send_time: Micros,
        channel_delay: Micros,
    ) -> TimeSet {
        let (mut expiries, mut earlier_silence) = (Vec::new(), 0);
        for (burst, silence) in self.iter_silences() {
            let receipt_time = burst.find_receipt_time(station, first_send_time, channel_delay);
            if earlier_silence >= LEASE_DURATION {
                expiries.push(burst.span.start..receipt_time.unwrap_or(silence.start));
            }
            if receipt_time.is_some() {
                earlier_silence = 0;
            }
            expiries.push(silence.start + (LEASE_DURATION - earlier_silence).max(0)..silence.end);
            earlier_silence += get_length(&silence);
        }
        expiries.into_iter().collect()
    }

    /// Iterates over the bursts, each with the silence that follows it.
    fn iter_silences(&self) -> impl Iterator<Item = (&Burst, Span)> {
        let ends = self
            .bursts
            .iter()
            .skip(1)
            .map(|burst| burst.span.start)
            .chain([FOREVER]);
        self.bursts
            .iter()
            .zip(ends)
            .map(|(burst, end)| (burst, burst.span.end..end))
    }

    fn extend_burst(&mut self, instant: Span) -> &mut Burst {
        let last_burst = self.bursts.last();
        if last_burst.is_none_or(|burst| instant.start > burst.span.end + MAX_PACKET_GAP) {
            self.bursts.push(Burst {
                span: instant.clone(),
                missed_by: None,
                first_delivery_time: None,
                late_receipts: BTreeMap::new(),
            });
        }
        let burst = self.bursts.last_mut().expect("`bursts` is not empty");
        burst.span.end = burst.span.end.max(instant.end);
        burst
    }
}

#[cfg(test)]
mod tests {
    use lectern_types::Slot;

    use super::*;

    #[test]
    fn expiry_ends_at_the_delivery_of_the_next_packet_with_its_jitter() {
        const CHANNEL_DELAY: Micros = 270 * MILLISECOND;
        const JITTER: Micros = 2 * MILLISECOND;
        let mut traffic = GrantTraffic::default();
        for send_time in [0, 6 * SECOND, 6 * SECOND + 20 * MILLISECOND] {
            let packet = PacketRecord {
                sender: Some(0),
                slot: Slot::ALL[0],
                send_time,
                queue_delay: 0,
                delivery_delay: CHANNEL_DELAY + JITTER,
                byte_count: 100,
                outcome: DeliveryOutcome::Broadcast,
                bytes: Vec::new(),
                lost_by: Vec::new(),
            };
            traffic.add_packet(&packet, PacketKind::Control);
        }
        let expiries = traffic.find_expiries(1, 0, CHANNEL_DELAY);
        assert_eq!(
            expiries.iter().next(),
            Some(5 * SECOND + 1..6 * SECOND + JITTER)
        );
    }
}
