//! Link counters for operators. Counters start at zero when the station starts.

use serde::{Deserialize, Serialize};

use crate::limits::SLOT_COUNT;

/// Datagrams that were dropped, by cause.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RejectionCounts {
    /// Shorter than a header and an authentication tag.
    pub truncated: u64,
    /// Longer than the largest packet.
    pub oversized: u64,
    /// An invalid header or body.
    pub malformed: u64,
    /// A format version newer than this release reads.
    pub newer_version: u64,
    /// A format version older than this release reads.
    #[serde(default)]
    pub older_version: u64,
    /// Skipped, because only a later release defines its type, slot or codec.
    #[serde(default)]
    pub unsupported: u64,
    /// Failed authentication: a wrong key or corruption.
    pub unauthenticated: u64,
    /// Already accepted, or from a released grant.
    pub replayed: u64,
}

/// Reception in one slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SlotStats {
    /// Accepted packets.
    pub received_packet_count: u64,
    /// Packets missing from the sequence numbers of the slot's holders.
    pub lost_packet_count: u64,
    /// The part of `lost_packet_count` that is in gaps in which this host dropped datagrams.
    #[serde(default)]
    pub locally_lost_packet_count: u64,
    /// Time since the last packet of each source of the current holder, indexed by `MediaKind`.
    pub source_silence_ms: [Option<u64>; 3],
    /// Time since the screen frame shown was last known to be on the sender's screen.
    pub screen_age_ms: Option<u64>,
    /// Whether the slot's last known grant ended by its release, and not by silence.
    #[serde(default)]
    pub was_released: bool,
    /// Whether the slot is kept for a presenter that has fallen silent.
    #[serde(default)]
    pub is_kept: bool,
}

/// Reception and transmission of one station.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkStats {
    /// Reception by slot index.
    pub slots: [SlotStats; SLOT_COUNT],
    /// Dropped datagrams.
    pub rejected: RejectionCounts,
    /// The newest other format version that two rejected packets in a row had.
    #[serde(default)]
    pub unreadable_version: Option<u8>,
    /// Time since the last accepted packet.
    pub silence_ms: Option<u64>,
    /// Whether a slot was held when the last packet arrived. A silence is then an outage, not a release.
    #[serde(default)]
    pub was_slot_held: bool,
    /// Gaps of at least 80 ms in reception during which packets were lost, and none by this host.
    pub fade_count: u64,
    /// The total length of those gaps.
    #[serde(default)]
    pub total_fade_ms: u64,
    /// Length of the newest fade.
    pub last_fade_ms: Option<u64>,
    /// Packets sent on the uplink.
    pub sent_packet_count: u64,
    /// Own packets received back.
    pub echo_count: u64,
    /// Packets of other stations received in the slot that this station held.
    pub collision_count: u64,
    /// The capacity that echoes show, while the station holds a slot and it is below the configured rate.
    #[serde(default)]
    pub reduced_slot_rate_kbps: Option<u32>,
    /// Whether the path dropped this station's large packets, so that it sends small ones.
    #[serde(default)]
    pub has_small_mtu: bool,
    /// Whether a sender with another network key holds the slot, by slot index.
    #[serde(default)]
    pub has_foreign_sender: [bool; SLOT_COUNT],
    /// Channel delay that the newest echo measured.
    pub echo_delay_ms: Option<f64>,
}
