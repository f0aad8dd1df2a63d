//! What the bus broadcast from and about one grant.

use lectern_trace::{DeliveryOutcome, MILLISECOND, Micros, PacketRecord, StationIndex};
use lectern_wire::PacketKind;
use lectern_wire::control::{Control, GrantDescription, PresenterState};

use super::Role;
use crate::terms::{ANNOUNCEMENT_INTERVAL, LEASE_DURATION};
use crate::time_set::{FOREVER, Span, TimeSet, get_length};

/// The longest gap between packets that is not a silence.
const MAX_PACKET_GAP: Micros = ANNOUNCEMENT_INTERVAL + 50 * MILLISECOND;
/// The number of descriptions that are retained from before each silence.
const RECENT_DESCRIPTION_COUNT: usize = 16;

/// The packets of one grant, reduced to what the promises need. Times are send times.
#[derive(Debug, Default)]
pub struct Activity {
    /// The instants at which the bus was repeating the grant's media or soft state.
    pub transmitting: TimeSet,
    /// The instants at which its packets collided.
    pub collisions: TimeSet,
    /// The packets that described the grant during each silence and just before it.
    pub descriptions: Vec<Description>,
    /// The first broadcast of its release.
    release_time: Option<Micros>,
    /// From each broadcast in which the holder presents until the first in which it does not.
    presenting_spans: Vec<Span>,
    retained_description_count: usize,
    bursts: Vec<Burst>,
}

/// A broadcast packet from which a receiver can name the holder of a grant.
#[derive(Debug)]
pub struct Description {
    pub delivery_time: Micros,
    /// Whether it also describes the holder as the presenter.
    pub is_presenting: bool,
    pub lost_by: Vec<StationIndex>,
}

/// The packets between two silences.
#[derive(Debug)]
struct Burst {
    span: Span,
    /// The stations that received none of the packets, or `None` if all packets collided.
    missed_by: Option<Vec<StationIndex>>,
}

impl Activity {
    /// Adds a packet that the holder sent under this grant.
    pub fn add_packet(&mut self, packet: &PacketRecord, kind: PacketKind) {
        let instant = packet.send_time..packet.send_time + 1;
        match packet.outcome {
            DeliveryOutcome::Broadcast => {
                if !matches!(kind, PacketKind::Claim | PacketKind::Control) {
                    self.transmitting.push_span(instant.clone(), MAX_PACKET_GAP);
                }
                match &mut self.extend_burst(instant).missed_by {
                    Some(stations) => stations.retain(|station| packet.lost_by.contains(station)),
                    missed_by => *missed_by = Some(packet.lost_by.clone()),
                }
            }
            DeliveryOutcome::Collided => {
                self.collisions.push_span(instant.clone(), MAX_PACKET_GAP);
                self.extend_burst(instant);
            }
            DeliveryOutcome::UplinkFade
            | DeliveryOutcome::UplinkCut
            | DeliveryOutcome::QueueOverflow => {}
        }
    }

    /// Adds a control packet of the holder that was broadcast.
    pub fn add_control(&mut self, send_time: Micros, control: &Control<'_>) {
        let claims_role = match control {
            Control::Announcement(announcement) => is_presenting(&announcement.description),
            Control::Release => {
                self.release_time.get_or_insert(send_time);
                false
            }
            Control::AgeReport(_) => return,
        };
        match self.presenting_spans.last_mut() {
            Some(span) if span.end == FOREVER && !claims_role => span.end = send_time,
            Some(span) if span.end == FOREVER => {}
            _ if claims_role => self.presenting_spans.push(send_time..FOREVER),
            _ => {}
        }
    }

    /// Returns when the bus first broadcast the end of `role`, which was held during `held`.
    pub fn find_end_broadcast_time(&self, role: Role, held: &Span) -> Option<Micros> {
        match role {
            Role::Slot(_) => self.release_time,
            Role::Presenter => {
                let mut spans = self.presenting_spans.iter();
                spans
                    .rfind(|span| span.start <= held.end)
                    .map(|span| span.end)
            }
        }
    }

    /// Adds a broadcast packet of any station that describes this grant.
    pub fn add_description(&mut self, packet: &PacketRecord, description: &GrantDescription<'_>) {
        let delivery_time = packet.send_time + packet.delivery_delay;
        self.descriptions.push(Description {
            delivery_time,
            is_presenting: is_presenting(description),
            lost_by: packet.lost_by.clone(),
        });
        if self.is_silent_at(packet.send_time) {
            self.retained_description_count = self.descriptions.len();
        } else if self.descriptions.len()
            > self.retained_description_count + RECENT_DESCRIPTION_COUNT
        {
            self.descriptions.remove(self.retained_description_count);
        }
    }

    /// Returns the instants at which the holder had been silent for at least `duration`.
    pub fn find_silences(&self, duration: Micros) -> TimeSet {
        self.iter_silences()
            .map(|(_, silence)| silence.start + duration..silence.end)
            .collect()
    }

    /// Returns the instants at which `station` may regard the lease as expired.
    /// Silences add up if the station received nothing that was sent between them.
    pub fn find_expiries(&self, station: StationIndex) -> TimeSet {
        let mut earlier_silence = 0;
        let expiries = self.iter_silences().map(|(burst, silence)| {
            if burst
                .missed_by
                .as_ref()
                .is_some_and(|stations| !stations.contains(&station))
            {
                earlier_silence = 0;
            }
            let remaining = LEASE_DURATION - earlier_silence;
            earlier_silence += get_length(&silence);
            if remaining > 0 {
                silence.start + remaining..silence.end
            } else {
                burst.span.start..silence.end
            }
        });
        expiries.collect()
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

    fn is_silent_at(&self, time: Micros) -> bool {
        self.bursts
            .last()
            .is_none_or(|burst| time > burst.span.end + MAX_PACKET_GAP)
    }

    fn extend_burst(&mut self, instant: Span) -> &mut Burst {
        if self.is_silent_at(instant.start) {
            self.retained_description_count = self.descriptions.len();
            self.bursts.push(Burst {
                span: instant.clone(),
                missed_by: None,
            });
        }
        let burst = self
            .bursts
            .last_mut()
            .expect("a grant with no burst is silent");
        burst.span.end = burst.span.end.max(instant.end);
        burst
    }
}

fn is_presenting(description: &GrantDescription<'_>) -> bool {
    matches!(
        description.presenter_state,
        PresenterState::Presenting { .. }
    )
}
