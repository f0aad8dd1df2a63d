//! The bus log: what was sent, what was broadcast and who lost it.

use std::ops::RangeInclusive;

use lectern_types::Slot;
use serde::{Deserialize, Serialize};

use crate::{LogRecord, LogWriter, Micros, StationIndex};

/// The largest packet that is logged whole.
pub const MAX_WHOLE_PACKET_BYTES: usize = 640;
/// The number of leading bytes that are logged of a larger packet.
pub const PACKET_PREFIX_BYTES: usize = 32;

/// The capacities that a fault may give to an uplink.
pub const UPLINK_RATE_RANGE_KBPS: RangeInclusive<f64> = 100.0..=100_000.0;

/// Writes a bus log.
pub type BusLogWriter<W> = LogWriter<BusRecord, W>;

/// One entry of the bus log. Entries may be out of time order by up to a second, except that the
/// broadcast packets of one slot are in order. Impairments and loss rates may be logged at any time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BusRecord {
    /// A packet and its outcome.
    Packet(PacketRecord),
    /// A fade, a cut or a change of capacity.
    Impairment(Impairment),
    /// The random downlink loss of a station: its initial rate, and every change.
    LossRate {
        /// The receiver.
        station: StationIndex,
        /// When the rate takes effect.
        time: Micros,
        /// The rate, from 0 to 100.
        percent: f64,
    },
    /// The emulator's own cost and fidelity. The simulator logs none.
    Health(BusHealth),
}

impl LogRecord for BusRecord {
    const SIGNATURE: [u8; 6] = *b"LCTBUS";
}

/// A packet that a station sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PacketRecord {
    /// The sender, or `None` for an unregistered source address.
    pub sender: Option<StationIndex>,
    /// The uplink slot.
    pub slot: Slot,
    /// When the packet reached the bus.
    pub send_time: Micros,
    /// Time from `send_time` until the packet began to occupy the slot.
    pub queue_delay: Micros,
    /// Time from `send_time` until the planned delivery, or 0 unless the packet was broadcast.
    pub delivery_delay: Micros,
    /// The UDP payload length.
    pub byte_count: u32,
    /// The outcome on the uplink.
    pub outcome: DeliveryOutcome,
    /// The result of [`get_logged_bytes`].
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
    /// The stations that got no intact copy of a broadcast packet, in any order and for any cause:
    /// random loss, corruption, a fade or a cut.
    pub lost_by: Vec<StationIndex>,
}

/// Returns the part of `packet` that the bus logs.
pub fn get_logged_bytes(packet: &[u8]) -> &[u8] {
    if packet.len() <= MAX_WHOLE_PACKET_BYTES {
        packet
    } else {
        &packet[..PACKET_PREFIX_BYTES]
    }
}

/// The outcome of a packet on the uplink.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeliveryOutcome {
    /// The satellite repeated it.
    Broadcast,
    /// Another station's packet destroyed it.
    Collided,
    /// The sender's uplink was in a fade.
    UplinkFade,
    /// The sender's uplink was cut.
    UplinkCut,
    /// The sender had exceeded the slot rate and its queue was full.
    QueueOverflow,
    /// With its IP and UDP headers it was larger than the channel's MTU.
    Oversized,
}

/// A time during which one link of a station drops every packet, or has another capacity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Impairment {
    /// The station.
    pub station: StationIndex,
    /// The link and the cause.
    pub kind: ImpairmentKind,
    /// The start: a send time on an uplink, a delivery time on a downlink.
    pub start: Micros,
    /// The exclusive end.
    pub end: Micros,
}

/// The link and the cause of an [`Impairment`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ImpairmentKind {
    /// Weather on the downlink.
    DownlinkFade,
    /// Weather on the uplink.
    UplinkFade,
    /// A scripted cut of the downlink.
    DownlinkCut,
    /// A scripted cut of the uplink.
    UplinkCut,
    /// A scripted capacity of the uplink, in kbit/s. Of two that overlap, the later one applies.
    UplinkRate(u32),
}

/// A periodic sample of the emulator's health.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BusHealth {
    /// When the sample was taken.
    pub time: Micros,
    /// CPU time of the emulator since it started.
    pub cpu_time: Micros,
    /// Packets dropped by socket overflows or send errors since the emulator started.
    pub unplanned_drop_count: u64,
    /// Pairs of a lateness and the number of deliveries that had it since the previous sample.
    pub lateness_counts: Vec<(Micros, u64)>,
}
