//! Keeps the checkpoint of the held grant where this station's next process finds it.
//!
//! `docs/protocol-resumption.md` specifies the rules and explains why they are safe.

mod segment;

use std::fs;
use std::os::unix::fs::MetadataExt;

use lectern_proto::{Checkpoint, CheckpointStore, Station};
use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

use self::segment::{Segment, SegmentKey, remove_abandoned_segments};
use crate::StationOptions;
use crate::clock::{Clock, Micros, read_host_clock};

/// The content of a segment.
#[derive(Serialize, Deserialize)]
struct Record {
    identity: [u8; 32],
    /// The checkpoint's deadline in host time, from which the next process also sets its clock.
    host_deadline: Micros,
    checkpoint: Checkpoint,
}

pub(crate) struct CheckpointMemory {
    /// The station's clock, which continues the previous process's if that left a checkpoint.
    pub clock: Clock,
    identity: [u8; 32],
    segment: Option<Segment>,
    /// Whether no segment could be opened for the held grant.
    has_failed: bool,
}

impl CheckpointMemory {
    /// Takes over the checkpoint that the previous process left, if it is still valid.
    pub fn open(
        options: &StationOptions,
        station_id: &str,
        clock: Clock,
    ) -> (Self, Option<Checkpoint>) {
        remove_abandoned_segments();
        let identity = compute_identity(options, station_id);
        let mut memory = Self {
            clock,
            identity,
            segment: Segment::open(SegmentKey::from_digest(&identity), false).ok(),
            has_failed: false,
        };
        let checkpoint = memory.load_checkpoint();
        (memory, checkpoint)
    }

    /// Deletes a checkpoint that `station` can no longer resume. Call it after any input.
    pub fn expire_checkpoint(&mut self, station: &Station) {
        if self.segment.is_some() {
            station.expire_checkpoint(self.clock.read_time(), self);
        }
    }

    fn load_checkpoint(&mut self) -> Option<Checkpoint> {
        let record: Record = postcard::from_bytes(&self.segment.as_ref()?.read_content()?).ok()?;
        if record.identity != self.identity || record.host_deadline <= read_host_clock() {
            return None;
        }
        let deadline = record.checkpoint.get_deadline();
        self.clock = self.clock.with_reading(record.host_deadline, deadline);
        Some(record.checkpoint)
    }

    fn open_segment(&mut self) -> Option<&mut Segment> {
        if self.segment.is_none() && !self.has_failed {
            let result = Segment::open(SegmentKey::from_digest(&self.identity), true);
            if let Err(error) = &result {
                tracing::warn!(
                    "cannot open the shared memory segment for this station's slot: {error}; \
                     after a crash it must win a slot again"
                );
            }
            (self.has_failed, self.segment) = (result.is_err(), result.ok());
        }
        self.segment.as_mut()
    }
}

impl CheckpointStore for CheckpointMemory {
    fn save_checkpoint(&mut self, checkpoint: Checkpoint) {
        let record = Record {
            identity: self.identity,
            host_deadline: self.clock.to_host_time(checkpoint.get_deadline()),
            checkpoint,
        };
        if let Some(segment) = self.open_segment() {
            segment.write_content(&postcard::to_stdvec(&record).unwrap_or_default());
        }
    }

    fn delete_checkpoint(&mut self) {
        self.has_failed = false;
        if let Some(segment) = self.segment.take() {
            segment.remove();
        }
    }
}

/// Returns what tells this station from the others of the host, and this build's checkpoints from another's.
fn compute_identity(options: &StationOptions, station_id: &str) -> [u8; 32] {
    let program = fs::metadata("/proc/self/exe").map(|file| (file.ino(), file.mtime()));
    let network_namespace = fs::read_link("/proc/self/ns/net");
    let link = (&options.interface, &options.downlink, options.uplink);
    let text = format!(
        "{:?}",
        (station_id, link, network_namespace.ok(), program.ok())
    );
    let digest = digest(&SHA256, text.as_bytes());
    digest.as_ref().try_into().expect("SHA-256 has 32 bytes")
}
