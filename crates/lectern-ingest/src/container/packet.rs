//! What the demultiplexers of all containers produce.

use std::sync::Arc;

use lectern_types::LocalTime;

use crate::track::Track;

/// The limit of an FLV tag, which is applied to PES packets too.
pub(crate) const MAX_PAYLOAD_BYTES: usize = 1 << 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Container {
    TransportStream,
    Flv,
}

/// What a decoder is started with. Each instance needs a decoder of its own.
#[derive(Clone, Debug)]
pub(crate) struct TrackFormat {
    pub container: Container,
    /// The start of a stream that has only this track.
    pub header: Vec<u8>,
    /// Whether each packet is one whole picture.
    pub is_framed: bool,
    /// The probable cause if ffmpeg cannot decode the track.
    pub failure_hint: Option<String>,
}

/// Compressed media of one track.
#[derive(Clone, Debug)]
pub struct Packet {
    pub(crate) track: Track,
    pub(crate) format: Arc<TrackFormat>,
    /// When its last byte arrived.
    pub(crate) arrival_time: LocalTime,
    pub(crate) decoding_micros: Option<i64>,
    /// Presentation time minus decoding time. FLV has it in the payload instead.
    pub(crate) composition_micros: i64,
    /// Whether a new decoder can start here.
    pub(crate) is_keyframe: bool,
    /// Whether the source's timestamps stepped just before it.
    pub(crate) follows_step: bool,
    pub(crate) payload: Arc<[u8]>,
}

/// Splits the bytes of one sender's stream into packets.
pub trait Demuxer {
    /// Returns the packets that are complete with `bytes`, which arrived at `now` and may be empty.
    fn push_bytes(&mut self, now: LocalTime, bytes: &[u8]) -> Vec<Packet>;

    /// Returns whether the stream currently declares that it has no such track.
    fn lacks_track(&self, track: Track) -> bool;
}
