//! Observer logs: stations as seen from outside, through their RTP output and HTTP API.

use lectern_types::limits::SLOT_COUNT;
use lectern_types::{MediaKind, Slot};
use serde::{Deserialize, Serialize};

use crate::{LogRecord, LogWriter, Micros};

/// Writes an observer log.
pub type ObserverLogWriter<W> = LogWriter<ObserverRecord, W>;

/// One observation of a station, in any of its processes.
///
/// A station may have several observer logs. All frames of a stream are in one of them, and so are
/// all its `State` events. Each stream's frames and the states are in time order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ObserverRecord {
    /// The kernel receive time of a frame's last RTP packet, or the start of an HTTP request.
    pub time: Micros,
    /// The observation.
    pub event: ObserverEvent,
}

impl LogRecord for ObserverRecord {
    const SIGNATURE: [u8; 6] = *b"LCTOBS";
}

/// What an observer saw.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ObserverEvent {
    /// A whole frame arrived on the RTP output.
    Frame {
        /// The slot.
        slot: Slot,
        /// The stream.
        kind: MediaKind,
        /// [`crate::hash_content`] of the frame in the format of `InputFrame::data`.
        hash: u32,
    },
    /// A screen frame from the RTP output was passed to a decoder.
    Picture {
        /// The slot.
        slot: Slot,
        /// [`crate::hash_content`] of the encoded frame.
        hash: u32,
        /// [`crate::hash_content`] of the luma plane, or `None` if decoding failed.
        pixel_hash: Option<u32>,
        /// Luma PSNR against the regenerated source picture, where it was measured.
        psnr_db: Option<f32>,
    },
    /// `GET /api/state` succeeded.
    State {
        /// The time until the response arrived.
        latency: Micros,
        /// The state of each slot.
        slots: [ObservedSlot; SLOT_COUNT],
        /// The presenter's name.
        presenter: Option<String>,
    },
    /// The observer's own sockets dropped this many datagrams since the previous such event.
    SocketDrops(u64),
    /// A frame on the RTP output of a transcoding station is none that the station received.
    TranscodedFrame(TranscodedFrame),
}

/// A frame that a station encoded for its RTP output.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TranscodedFrame {
    /// The slot.
    pub slot: Slot,
    /// The stream.
    pub kind: MediaKind,
    /// The encoded size.
    pub byte_count: u32,
    /// The hash of the received frame whose picture is closest, and the luma PSNR against that
    /// picture. `None` if the frame does not decode as H.264, or the station had received no frame.
    pub source: Option<(u32, f32)>,
}

/// The state of a slot in the HTTP API.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ObservedSlot {
    /// `unknown`.
    Unknown,
    /// `free`.
    Free,
    /// `held`, with the holder's name.
    Held(String),
}
