//! Counts losses, fades, echoes and rejected datagrams for the operator and the media sender.

use std::collections::VecDeque;
use std::time::Duration;

use lectern_media::LinkEstimate;
use lectern_types::limits::SLOT_COUNT;
use lectern_types::{FloorView, GrantId, LinkStats, LocalTime, MediaKind, SlotState, SourceId};
use lectern_wire::{FORMAT_VERSION, Header, OpenError, PacketKind, ParseError, WireTime};

use crate::echo_outliers::EchoOutlierFilter;
use crate::loss::{HeavyLossDetector, MIN_FADE_DURATION, NewestPacket, SequenceGap};

/// The time after a grant in which its predecessor's release and its rivals' claims are expected.
const HAND_OVER_DURATION: Duration = Duration::from_secs(5);

/// A change of the floor view after a longer silence results from a timeout, not from a packet.
const MAX_VIEW_DELAY: Duration = Duration::from_secs(3);

/// Own grants whose echoes are recognized. A release is repeated while later grants are in use.
const OWN_GRANT_CAPACITY: usize = 32;

/// The highest sequence number and its arrival time for each packet kind of one grant.
#[derive(Clone, Copy, Debug)]
struct GrantStreams {
    grant: GrantId,
    newest_packets: [Option<NewestPacket>; PacketKind::COUNT],
    control_source_id: Option<SourceId>,
}

/// The source of [`LinkStats`].
#[derive(Debug, Default)]
pub(crate) struct LinkMonitor {
    counters: LinkStats,
    estimate: LinkEstimate,
    echo_outliers: EchoOutlierFilter,
    streams: [Option<GrantStreams>; SLOT_COUNT],
    /// The last claimant of each slot. Without a holder, only its claims show the loss.
    claim_streams: [(u64, Option<NewestPacket>); SLOT_COUNT],
    heavy_loss: HeavyLossDetector,
    /// The grants that this station sent under, newest first.
    own_grants: VecDeque<GrantId>,
    last_arrival_time: Option<LocalTime>,
    /// The arrival of the last packet before this station won its grant.
    grant_start_time: LocalTime,
    /// The end and length of a gap in reception, until a sequence number shows whether it hid packets.
    unclassified_gap: Option<(LocalTime, Duration)>,
    /// The version of the newest packet of another format. One alone may be a corrupt packet.
    rejected_version: Option<u8>,
    /// Whether this host has dropped a datagram since the last accepted packet.
    has_local_drop: bool,
    /// The arrival of the first packet after the newest local drop.
    local_drop_end_time: Option<LocalTime>,
}

impl LinkMonitor {
    /// Records a rejected `packet`. It is corrupt, not another network's, if it names a followed grant.
    pub(crate) fn record_rejection(&mut self, error: OpenError, packet: &[u8]) {
        if let OpenError::Parse(ParseError::Version(version)) = error
            && self.rejected_version.replace(version) == Some(version)
        {
            self.counters.unreadable_version = Some(version);
        }
        if !matches!(
            error,
            OpenError::Replayed | OpenError::Parse(ParseError::Unsupported(_))
        ) && let Ok(Header { grant, .. }) = Header::parse(packet)
            && self.streams[grant.slot.index()].is_some_and(|streams| streams.grant == grant)
        {
            self.estimate.record_packet(true);
        }
        let rejected = &mut self.counters.rejected;
        *match error {
            OpenError::Parse(ParseError::Truncated) => &mut rejected.truncated,
            OpenError::Parse(ParseError::Invalid(_)) => &mut rejected.malformed,
            OpenError::Parse(ParseError::Version(..FORMAT_VERSION)) => &mut rejected.older_version,
            OpenError::Parse(ParseError::Version(_)) => &mut rejected.newer_version,
            OpenError::Parse(ParseError::Unsupported(_)) => &mut rejected.unsupported,
            OpenError::Oversized => &mut rejected.oversized,
            OpenError::Unauthenticated => &mut rejected.unauthenticated,
            OpenError::Replayed => &mut rejected.replayed,
        } += 1;
    }

    pub(crate) fn record_transmission(&mut self, grant: GrantId) {
        self.counters.sent_packet_count += 1;
        if !self.own_grants.contains(&grant) {
            self.own_grants.push_front(grant);
            self.own_grants.truncate(OWN_GRANT_CAPACITY);
        }
    }

    /// Returns whether this station sent the packet within twice the last echo delay.
    pub(crate) fn is_timely_echo(&self, arrival_time: LocalTime, header: &Header) -> bool {
        let delay_ms = WireTime::from(arrival_time).micros_since(header.send_time) as f64 / 1000.0;
        self.own_grants.contains(&header.grant)
            && self
                .counters
                .echo_delay_ms
                .is_some_and(|echo_delay_ms| delay_ms < 2.0 * echo_delay_ms)
    }

    pub(crate) fn record_floor_view(&mut self, now: LocalTime, view: &FloorView) {
        if self
            .last_arrival_time
            .is_some_and(|time| now - time < MAX_VIEW_DELAY)
        {
            let is_held = |slot: &SlotState| matches!(slot, SlotState::Held(_));
            self.counters.was_slot_held = view.slots.iter().any(is_held);
        }
    }

    pub(crate) fn record_local_drop(&mut self) {
        self.has_local_drop = true;
    }

    pub(crate) fn record_echo(&mut self) {
        self.counters.echo_count += 1;
    }

    /// Records an accepted packet. `held_grant` is the grant that this station holds.
    pub(crate) fn record_packet(
        &mut self,
        arrival_time: LocalTime,
        header: &Header,
        held_grant: Option<GrantId>,
    ) {
        self.estimate.record_packet(false);
        let slot = header.grant.slot;
        if held_grant.is_none() {
            self.grant_start_time = arrival_time;
        }
        let is_hand_over = matches!(header.kind, PacketKind::Claim | PacketKind::Control)
            && arrival_time - self.grant_start_time < HAND_OVER_DURATION;
        self.counters.slots[slot.index()].received_packet_count += 1;
        if self.own_grants.contains(&header.grant) {
            self.record_echo();
            let delay_micros = WireTime::from(arrival_time).micros_since(header.send_time);
            self.counters.echo_delay_ms = Some(delay_micros as f64 / 1000.0);
            if self.echo_outliers.admit_echo(arrival_time, delay_micros) {
                self.estimate
                    .record_echo(Duration::from_micros(delay_micros.max(0) as u64));
            }
        } else if held_grant.is_some_and(|grant| grant.slot == slot) && !is_hand_over {
            self.counters.collision_count += 1;
        }
        let previous_time = self.last_arrival_time.replace(arrival_time);
        if std::mem::take(&mut self.has_local_drop) {
            self.local_drop_end_time = Some(arrival_time);
        } else if let Some(previous_time) = previous_time
            && arrival_time - previous_time >= MIN_FADE_DURATION
        {
            self.unclassified_gap = Some((arrival_time, arrival_time - previous_time));
            self.heavy_loss.fade_end_time = Some(arrival_time);
        }
        if header.kind == PacketKind::Claim {
            let (nonce, stream) = &mut self.claim_streams[slot.index()];
            if std::mem::replace(nonce, header.grant.nonce) != header.grant.nonce {
                *stream = None;
            }
            count_gap(stream, &mut self.heavy_loss, arrival_time, header);
        }
    }

    /// Records the sequence number of a packet of a followed grant.
    pub(crate) fn record_sequence(&mut self, arrival_time: LocalTime, header: &Header) {
        let grant = header.grant;
        let streams = &mut self.streams[grant.slot.index()];
        streams.take_if(|streams| streams.grant != grant);
        let streams = streams.get_or_insert_with(|| GrantStreams {
            grant,
            newest_packets: Default::default(),
            control_source_id: None,
        });
        if header.kind == PacketKind::Control {
            streams.control_source_id = Some(header.source_id);
        }
        let stream = &mut streams.newest_packets[header.kind.index()];
        let Some(gap) = count_gap(stream, &mut self.heavy_loss, arrival_time, header) else {
            return;
        };
        let stats = &mut self.counters.slots[grant.slot.index()];
        stats.lost_packet_count = stats
            .lost_packet_count
            .saturating_add_signed(gap.missing_count);
        let Ok(lost_count) = u64::try_from(gap.missing_count) else {
            return;
        };
        self.estimate.record_sequence_gap(lost_count);
        if self.local_drop_end_time > Some(gap.start_time) {
            stats.locally_lost_packet_count += lost_count;
        }
        if let Some((_, duration)) = self
            .unclassified_gap
            .take_if(|(end_time, _)| lost_count > 0 && *end_time > gap.start_time)
        {
            self.estimate.record_fade(duration);
            self.counters.fade_count += 1;
            self.counters.total_fade_ms += duration.as_millis() as u64;
            self.counters.last_fade_ms = Some(duration.as_millis() as u64);
        }
    }

    /// Records the sequence number of a packet of a grant that is not followed. If it repeats the
    /// release of a holder's previous grant, it leaves no gap in that holder's control stream.
    pub(crate) fn skip_sequence(&mut self, header: &Header) {
        for streams in self.streams.iter_mut().flatten() {
            if streams.control_source_id == Some(header.source_id)
                && header.kind == PacketKind::Control
                && let Some(NewestPacket { sequence, .. }) =
                    &mut streams.newest_packets[header.kind.index()]
                && header.sequence == *sequence + 1
            {
                *sequence = header.sequence;
            }
        }
    }

    /// Returns whether more than half of the recent packets were lost, outside fades.
    pub(crate) fn is_downlink_lossy(&self, now: LocalTime) -> bool {
        self.heavy_loss.is_lossy(now)
    }

    pub(crate) fn get_estimate(&self) -> LinkEstimate {
        self.estimate
    }

    /// Returns the counters, with source ages for the grants that `is_followed` accepts.
    pub(crate) fn get_stats(
        &self,
        now: LocalTime,
        is_followed: impl Fn(GrantId) -> bool,
    ) -> LinkStats {
        let get_age_ms = |time: LocalTime| (now - time).as_millis() as u64;
        let mut stats = self.counters;
        stats.silence_ms = self.last_arrival_time.map(get_age_ms);
        for streams in self
            .streams
            .iter()
            .flatten()
            .filter(|streams| is_followed(streams.grant))
        {
            stats.slots[streams.grant.slot.index()].source_silence_ms =
                MediaKind::ALL.map(|kind| {
                    streams.newest_packets[PacketKind::from(kind).index()]
                        .map(|packet| get_age_ms(packet.arrival_time))
                });
        }
        stats
    }
}

/// Adds a packet to `stream`, and the gap before it to `heavy_loss`.
fn count_gap(
    stream: &mut Option<NewestPacket>,
    heavy_loss: &mut HeavyLossDetector,
    arrival_time: LocalTime,
    header: &Header,
) -> Option<SequenceGap> {
    let packet = NewestPacket {
        sequence: header.sequence,
        arrival_time,
    };
    let gap = packet.add_to_stream(stream)?;
    heavy_loss.add_gap(arrival_time, gap);
    Some(gap)
}

#[cfg(test)]
mod tests {
    use lectern_types::Slot;

    use super::*;

    #[test]
    fn claims_show_heavy_loss_only_within_one_attempt() {
        for (nonce_step, expected) in [(0, true), (1, false)] {
            let mut monitor = LinkMonitor::default();
            let mut now = LocalTime::default();
            for index in 0..30 {
                now += Duration::from_millis(60);
                let header = Header {
                    kind: PacketKind::Claim,
                    grant: GrantId {
                        slot: Slot::ALL[0],
                        nonce: index * nonce_step,
                    },
                    source_id: SourceId(0),
                    sequence: 5 * index,
                    send_time: now.into(),
                };
                monitor.record_packet(now, &header, None);
            }
            assert_eq!(monitor.is_downlink_lossy(now), expected);
        }
    }
}
