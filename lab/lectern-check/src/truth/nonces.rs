//! The encryption nonces that the stations used: a grant, a packet kind and a sequence number each.

use std::collections::BTreeMap;
use std::ops::Range;

use lectern_trace::Micros;
use lectern_types::GrantId;
use lectern_wire::{Header, PacketKind};

use super::ProcessIndex;

/// Consecutive sequence numbers that one process sent.
#[derive(Clone, Debug)]
pub struct SequenceRun {
    pub sequences: Range<u64>,
    pub sender: ProcessIndex,
    pub start_time: Micros,
}

/// The runs of each grant and packet kind, in the order of the bus's log.
#[derive(Debug, Default)]
pub struct UsedNonces(pub BTreeMap<(GrantId, PacketKind), Vec<SequenceRun>>);

impl UsedNonces {
    pub fn add_packet(&mut self, header: &Header, sender: ProcessIndex, send_time: Micros) {
        let runs = self.0.entry((header.grant, header.kind)).or_default();
        match runs.last_mut() {
            Some(run) if run.sender == sender && run.sequences.end == header.sequence => {
                run.sequences.end += 1
            }
            _ => runs.push(SequenceRun {
                sequences: header.sequence..header.sequence + 1,
                sender,
                start_time: send_time,
            }),
        }
    }
}
