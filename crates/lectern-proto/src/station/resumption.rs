//! The checkpoint from which a later process resumes this station's grant.
//!
//! `docs/protocol-resumption.md` specifies the rules and explains why they are safe.

use lectern_media::{MediaCounters, MediaSender};
use lectern_session::FloorCheckpoint;
use lectern_state::StateCheckpoint;
use lectern_types::{GrantId, LocalTime};
use lectern_wire::Header;
use serde::{Deserialize, Serialize};

use super::Station;
use crate::uplink::PacketCounters;

/// A grant's arbitration state, and every counter that its packets have used.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Checkpoint {
    floor: FloorCheckpoint,
    counters: GrantCounters,
}

impl Checkpoint {
    /// Returns the time from which the grant cannot be resumed.
    pub fn get_deadline(&self) -> LocalTime {
        self.floor.get_deadline()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct GrantCounters {
    packets: PacketCounters,
    media: MediaCounters,
    state: StateCheckpoint,
    next_object_id: u32,
}

/// Memory that outlives the process. It has one checkpoint, which only one process at a time can read.
///
/// A second copy of a checkpoint, or an outdated one, repeats encryption nonces.
pub trait CheckpointStore {
    /// Replaces the checkpoint. If that fails, none remains.
    fn save_checkpoint(&mut self, checkpoint: Checkpoint);

    /// Deletes the checkpoint, if there is one.
    fn delete_checkpoint(&mut self);
}

impl CheckpointStore for Option<Checkpoint> {
    fn save_checkpoint(&mut self, checkpoint: Checkpoint) {
        *self = Some(checkpoint);
    }

    fn delete_checkpoint(&mut self) {
        *self = None;
    }
}

impl Station {
    /// Makes `store` cover the packet that [`Self::poll_transmit`] has returned, before that is sent.
    /// Call it after a command too, so that a released role does not return.
    pub fn update_checkpoint(&self, now: LocalTime, store: &mut impl CheckpointStore) {
        match self.build_checkpoint(now) {
            Some(checkpoint) => store.save_checkpoint(checkpoint),
            None if self.floor.has_suspended_grant(now) => {}
            None => store.delete_checkpoint(),
        }
    }

    /// Deletes a checkpoint that a rival, a command or the time has invalidated. Call it after any input.
    pub fn expire_checkpoint(&self, now: LocalTime, store: &mut impl CheckpointStore) {
        if !self.floor.has_resumable_grant(now) {
            store.delete_checkpoint();
        }
    }

    /// Lets the user's next floor request resume the grant of `checkpoint`.
    ///
    /// The station must be new, and its clock must continue that of the process that stored `checkpoint`.
    pub fn restore_checkpoint(&mut self, checkpoint: Checkpoint) {
        let Checkpoint { floor, counters } = checkpoint;
        self.uplink.restore_counters(&counters.packets);
        self.state.restore_checkpoint(counters.state.clone());
        self.deck.next_object_id = counters.next_object_id;
        self.restored_grant = Some((floor.get_grant(), Box::new(counters)));
        self.floor.restore_checkpoint(floor);
    }

    /// Gives up a restored grant that has not been resumed.
    pub fn discard_checkpoint(&mut self) {
        self.floor.discard_checkpoint();
    }

    /// Gives up the restored grant if `header` is newer than its checkpoint, as on a cloned virtual machine.
    pub(super) fn check_restored_grant(&mut self, header: &Header) {
        if let Some((grant, counters)) = &self.restored_grant
            && *grant == header.grant
            && !counters.packets.includes_packet(header)
        {
            self.discard_checkpoint();
        }
    }

    /// Creates the sender of `grant`, which continues the streams of a resumed one.
    pub(super) fn create_sender(&mut self, now: LocalTime, grant: GrantId) -> Box<MediaSender> {
        let mut sender = Box::new(MediaSender::new(&self.media_config, now, grant.nonce));
        if let Some((restored_grant, counters)) = self.restored_grant.take()
            && restored_grant == grant
        {
            sender.restore_counters(counters.media);
        }
        sender
    }

    fn build_checkpoint(&self, now: LocalTime) -> Option<Checkpoint> {
        let (_, sender) = self.sender.as_ref()?;
        Some(Checkpoint {
            floor: self.floor.build_checkpoint(now)?,
            counters: GrantCounters {
                packets: self.uplink.get_counters(),
                media: sender.get_counters(),
                state: self.state.build_checkpoint(),
                next_object_id: self.deck.next_object_id,
            },
        })
    }
}
