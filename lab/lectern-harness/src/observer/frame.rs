//! What the observers' threads pass to each other.

use bytes::Bytes;
use lectern_trace::Micros;

/// A video or screen frame from a station's RTP output.
#[derive(Clone)]
pub struct ObservedFrame {
    pub station_index: usize,
    pub time: Micros,
    pub rtp_timestamp: u32,
    /// The hash of the sender's frame, of which `data` may be a repetition.
    pub hash: u32,
    /// The hash of `data`.
    pub data_hash: u32,
    pub data: Bytes,
}
