//! The inputs and outputs of the uplink model.

use std::net::SocketAddr;
use std::time::Duration;

use lectern_trace::{
    DeliveryOutcome, Impairment, ImpairmentKind, Micros, PacketRecord, StationIndex,
};
use lectern_types::Slot;
use serde::{Deserialize, Serialize};

use super::Fault;

/// The identity of a transmitter. Packets of one sender queue; those of different senders collide.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sender {
    Station(StationIndex),
    /// Any other source address. Its uplink has no fades or cuts.
    Unregistered(SocketAddr),
}

impl Sender {
    pub fn get_station(self) -> Option<StationIndex> {
        match self {
            Self::Station(station) => Some(station),
            Self::Unregistered(_) => None,
        }
    }
}

/// Something that happens on an uplink.
#[derive(Debug, Serialize, Deserialize)]
pub struct UplinkInput {
    pub time: Micros,
    pub action: UplinkAction,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum UplinkAction {
    Send {
        sender: Sender,
        slot: Slot,
        #[serde(with = "serde_bytes")]
        data: Vec<u8>,
    },
    Impair {
        station: StationIndex,
        kind: ImpairmentKind,
        duration: Micros,
    },
}

impl UplinkInput {
    /// Returns the effect of `fault` on the uplink, if any.
    pub fn from_fault(
        time: Micros,
        station: StationIndex,
        fault: Fault,
        duration: Duration,
    ) -> Option<Self> {
        let kind = match fault {
            Fault::Cut(link) if link.includes_uplink() => ImpairmentKind::UplinkCut,
            Fault::Fade(link) if link.includes_uplink() => ImpairmentKind::UplinkFade,
            Fault::SlotRate(rate_kbps) => ImpairmentKind::UplinkRate(rate_kbps),
            Fault::Cut(_) | Fault::Fade(_) | Fault::Loss(_) => return None,
        };
        let duration = duration.as_micros() as Micros;
        let action = UplinkAction::Impair {
            station,
            kind,
            duration,
        };
        Some(Self { time, action })
    }

    pub fn get_sender(&self) -> Sender {
        match self.action {
            UplinkAction::Send { sender, .. } => sender,
            UplinkAction::Impair { station, .. } => Sender::Station(station),
        }
    }

    pub fn is_packet(&self) -> bool {
        matches!(self.action, UplinkAction::Send { .. })
    }

    /// Returns the input's event. A packet gets `outcome` and no delays.
    pub fn into_event(self, outcome: DeliveryOutcome) -> UplinkEvent {
        match self.action {
            UplinkAction::Send { sender, slot, data } => UplinkEvent::Packet(PacketRecord {
                sender: sender.get_station(),
                slot,
                send_time: self.time,
                queue_delay: 0,
                delivery_delay: 0,
                byte_count: data.len() as u32,
                outcome,
                bytes: data,
                lost_by: Vec::new(),
            }),
            UplinkAction::Impair {
                station,
                kind,
                duration,
            } => UplinkEvent::Impairment(Impairment {
                station,
                kind,
                start: self.time,
                end: self.time + duration,
            }),
        }
    }
}

/// An output of the uplink model.
#[derive(Debug, Serialize, Deserialize)]
pub enum UplinkEvent {
    /// A packet whose outcome is final. `bytes` is the whole packet and `lost_by` is empty.
    Packet(PacketRecord),
    /// A fade, a cut or a change of capacity, for the log.
    Impairment(Impairment),
}
