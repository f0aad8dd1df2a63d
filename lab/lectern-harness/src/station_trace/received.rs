//! The log in which a transcoding station keeps the pictures that it received, for its observer.

use lectern_trace::{LogRecord, Micros};
use lectern_types::{MediaKind, OutputFrame, Slot};
use serde::{Deserialize, Serialize};

/// The extension of the log, which is beside the trace file.
pub(crate) const RECEIVED_LOG_EXTENSION: &str = "received";

/// A video or screen frame that the protocol output.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReceivedFrame {
    pub time: Micros,
    pub slot: Slot,
    pub kind: MediaKind,
    pub rtp_timestamp: u32,
    #[serde(with = "serde_bytes")]
    pub data: Vec<u8>,
}

impl LogRecord for ReceivedFrame {
    const SIGNATURE: [u8; 6] = *b"LCTRCV";
}

impl ReceivedFrame {
    pub fn new(time: Micros, frame: &OutputFrame) -> Self {
        Self {
            time,
            slot: frame.grant.slot,
            kind: frame.kind,
            rtp_timestamp: frame.rtp_timestamp,
            data: frame.data.to_vec(),
        }
    }
}
