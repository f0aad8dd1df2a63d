//! Turns packet bodies into datagrams and charges them to the slot.

use std::time::Duration;

use lectern_media::Pacer;
use lectern_types::{GrantId, LocalTime, SourceId, Transmit};
use lectern_wire::{NetworkKey, PacketKind, Sealer};
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::StationConfig;

/// The last stage of every sent packet.
#[derive(Debug)]
pub(crate) struct Uplink {
    sealer: Sealer,
    pacer: Pacer,
    source_ids: [SourceId; PacketKind::ALL.len()],
}

impl Uplink {
    pub(crate) fn new(config: &StationConfig, now: LocalTime, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(config.source_id_seed.unwrap_or(seed));
        let mask = !u32::MAX.unbounded_shl(config.source_id_bits);
        Self {
            sealer: Sealer::new(config.keys.send_key.clone()),
            pacer: Pacer::new(config.media.slot_rate_kbps, now),
            source_ids: PacketKind::ALL.map(|_| SourceId(rng.next_u32() & mask)),
        }
    }

    pub(crate) fn set_key(&mut self, key: NetworkKey) {
        self.sealer.set_key(key);
    }

    pub(crate) fn set_channel_delay(&mut self, channel_delay: Duration) {
        self.pacer.set_channel_delay(channel_delay);
    }

    /// Returns when the slot has room for another media or state packet.
    pub(crate) fn get_next_send_time(&self) -> LocalTime {
        self.pacer.get_ready_time()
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
        self.pacer.record_packet(now, datagram.len());
        Transmit {
            slot: grant.slot,
            datagram,
        }
    }
}
