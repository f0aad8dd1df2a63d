//! Turns packet bodies into datagrams and charges them to the slot.

use lectern_media::UplinkController;
use lectern_types::{GrantId, LocalTime, SourceId, Transmit};
use lectern_wire::{HEADER_BYTES, Header, NetworkKey, PacketKind, Sealer, TAG_BYTES};
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::StationConfig;

/// The source ID and the next sequence number of each packet kind.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PacketCounters {
    source_ids: [SourceId; PacketKind::COUNT],
    next_sequences: [u64; PacketKind::COUNT],
}

impl PacketCounters {
    pub(crate) fn includes_packet(&self, header: &Header) -> bool {
        header.sequence < self.next_sequences[header.kind.index()]
    }
}

/// The last stage of every sent packet.
#[derive(Debug)]
pub(crate) struct Uplink {
    sealer: Sealer,
    pub controller: UplinkController,
    /// The grant of the newest packet.
    grant: Option<GrantId>,
    source_ids: [SourceId; PacketKind::COUNT],
}

impl Uplink {
    pub(crate) fn new(config: &StationConfig, now: LocalTime, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(config.source_id_seed.unwrap_or(seed));
        let mask = !u32::MAX.unbounded_shl(config.source_id_bits);
        Self {
            sealer: Sealer::new(config.keys.send_key.clone()),
            controller: UplinkController::new(config.media.slot_rate_kbps, now),
            grant: None,
            source_ids: std::array::from_fn(|_| SourceId(rng.next_u32() & mask)),
        }
    }

    pub(crate) fn set_key(&mut self, key: NetworkKey) {
        self.sealer.set_key(key);
    }

    pub(crate) fn get_counters(&self) -> PacketCounters {
        PacketCounters {
            source_ids: self.source_ids,
            next_sequences: self.sealer.get_next_sequences(),
        }
    }

    pub(crate) fn restore_counters(&mut self, counters: &PacketCounters) {
        self.source_ids = counters.source_ids;
        self.sealer.skip_sequences(counters.next_sequences);
    }

    /// Returns whether this station's newest packet had `grant`.
    pub(crate) fn is_own_grant(&self, grant: GrantId) -> bool {
        self.grant == Some(grant)
    }

    /// Passes an authenticated packet to the controller if it is an echo.
    pub(crate) fn record_packet(
        &mut self,
        now: LocalTime,
        arrival_time: LocalTime,
        header: &Header,
        body: &[u8],
    ) {
        if self.is_own_grant(header.grant) {
            let datagram_bytes = HEADER_BYTES + body.len() + TAG_BYTES;
            self.controller
                .record_echo(now, arrival_time, header.send_time, datagram_bytes);
        }
    }

    pub(crate) fn build_transmit(
        &mut self,
        now: LocalTime,
        grant: GrantId,
        kind: PacketKind,
        body: &[u8],
    ) -> Transmit {
        let datagram =
            self.sealer
                .seal_packet(kind, grant, self.source_ids[kind.index()], now.into(), body);
        self.grant = Some(grant);
        self.controller.record_packet(now, datagram.len());
        Transmit {
            slot: grant.slot,
            datagram,
        }
    }
}
