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
    pub(crate) first_arrival_time: LocalTime,
    /// When its last byte arrived.
    pub(crate) arrival_time: LocalTime,
    pub(crate) decoding_micros: Option<i64>,
    /// Presentation time minus decoding time.
    pub(crate) composition_micros: i64,
    /// Whether a new decoder can start here.
    pub(crate) is_keyframe: bool,
    /// Whether an intra refresh of H.265 starts here.
    pub(crate) starts_refresh: bool,
    /// Whether the source's timestamps stepped just before it.
    pub(crate) follows_step: bool,
    /// Whether a loss precedes it, and the pictures from here on may refer to what was lost.
    pub(crate) needs_new_decoder: bool,
    /// Whether it is decoded and not delivered: it lacks some of its references, or is outdated.
    pub(crate) is_hidden: bool,
    /// Whether more of this picture may follow. If it is whole in the end, it is returned again.
    pub(crate) is_provisional: bool,
    pub(crate) payload: Arc<[u8]>,
}

impl Packet {
    /// Returns whether this picture may be incomplete, and so must not reach the stream's decoder.
    pub fn is_provisional(&self) -> bool {
        self.is_provisional
    }

    pub(crate) fn get_presentation_micros(&self) -> Option<i64> {
        Some(self.decoding_micros? + self.composition_micros)
    }
}

/// Splits the bytes of one sender's stream into packets.
pub trait Demuxer {
    /// Returns the packets that are complete with `bytes`, which arrived at `now` and may be empty.
    fn push_bytes(&mut self, now: LocalTime, bytes: &[u8]) -> Vec<Packet>;

    /// Returns whether the stream currently declares that it has no such track.
    fn lacks_track(&self, track: Track) -> bool;

    /// Returns whether a loss has made it discard a picture since the last call.
    fn take_picture_loss(&mut self) -> bool {
        false
    }
}
