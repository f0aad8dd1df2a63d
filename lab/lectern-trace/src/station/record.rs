//! The entries of a station log.

use lectern_types::limits::SLOT_COUNT;
use lectern_types::{
    FloorView, FrameIndex, GrantId, LogId, MediaKind, MediaSet, Pointer, QuestionId, SceneId,
    SpeakerAction,
};
use serde::{Deserialize, Serialize};

use crate::{
    AnswersSummary, AppendedRecord, Digest, HeldRange, Micros, RepliesSummary, SeminarSummary,
};

/// One entry of a station log.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct StationRecord {
    /// When the station logged the event.
    pub time: Micros,
    /// The event.
    pub event: StationEvent,
}

/// Something that a station was fed or output.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StationEvent {
    /// A frame was output.
    Output(OutputRecord),
    /// A local source supplied an encoded frame.
    Input(InputRecord),
    /// A local source captured a frame and did not encode it.
    SkippedCapture {
        /// The source.
        kind: MediaKind,
        /// When the frame was captured.
        capture_time: Micros,
    },
    /// The picture of the local screen source changed.
    ScreenChange {
        /// When the new picture was first captured.
        capture_time: Micros,
        /// The text from which an observer regenerates the picture.
        descriptor: Box<str>,
    },
    /// The quality of an input frame.
    Psnr {
        /// The source.
        kind: MediaKind,
        /// The frame's media timestamp.
        rtp_timestamp: u32,
        /// Luma PSNR against the source picture.
        psnr_db: f32,
    },
    /// The view of the slots and the presenter changed.
    Floor(Box<FloorView>),
    /// The shown pointer changed.
    Pointer(Option<Pointer>),
    /// Shown soft state other than the pointer changed.
    State(Box<StateSummary>),
    /// The process is running.
    Heartbeat {
        /// Datagrams that the downlink socket dropped since the process started.
        local_drop_count: u64,
    },
    /// The shown poll or the end of the seminar changed.
    Seminar(Box<SeminarSummary>),
    /// The shown answers to a poll changed.
    Answers(Box<AnswersSummary>),
    /// A countdown ran out, and the station is about to comply.
    CountdownExpired(SpeakerAction),
    /// The chroma PSNR of the frame that the preceding `Psnr` names.
    ChromaPsnr {
        /// The source.
        kind: MediaKind,
        /// The frame's media timestamp.
        rtp_timestamp: u32,
        /// See [`Psnr::chroma_db`].
        psnr_db: f32,
    },
    /// The following input frames of a source have another codec. At first it is not AV1.
    Codec {
        /// The source.
        kind: MediaKind,
        /// Whether it is AV1.
        is_av1: bool,
    },
    /// The shown title or replies changed.
    Replies(Box<RepliesSummary>),
    /// A recording speaker appended a record to one of its logs.
    LessonRecord(Box<AppendedRecord>),
    /// The station began to hold these parts of a log.
    LessonRanges(LogId, Vec<HeldRange>),
}

/// The PSNR of a frame against its source picture.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Psnr {
    /// Over the luma plane.
    pub luma_db: f64,
    /// Over both chroma planes.
    pub chroma_db: f64,
}

/// A frame that a station output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputRecord {
    /// The sender.
    pub grant: GrantId,
    /// The stream.
    pub kind: MediaKind,
    /// The index that the sender assigned.
    pub index: FrameIndex,
    /// The content hash after [`truncate_hash`].
    pub hash: u32,
}

/// Returns the part of a content hash that is logged per output frame: 16 bits for audio, otherwise all.
pub fn truncate_hash(kind: MediaKind, hash: u32) -> u32 {
    match kind {
        MediaKind::Audio => hash & 0xffff,
        MediaKind::Video | MediaKind::Screen => hash,
    }
}

/// An encoded frame from a local source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputRecord {
    /// The source.
    pub kind: MediaKind,
    /// When the picture or the first sample reached the station.
    pub capture_time: Micros,
    /// The media timestamp.
    pub rtp_timestamp: u32,
    /// The distance back to the frame that decoding requires, or 0 for none.
    pub reference_distance: u16,
    /// The encoded size.
    pub byte_count: u32,
    /// [`crate::hash_content`] of the frame.
    pub hash: u32,
    /// The grant and index under which the frame is sent, unless it was not accepted.
    pub assignment: Option<(GrantId, FrameIndex)>,
}

/// Shown soft state without the pointer, with digests in place of large values.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateSummary {
    /// The state of each slot's holder.
    pub holders: [Option<HolderSummary>; SLOT_COUNT],
    /// The grant that announced the pointer and the focus areas.
    pub presenter: Option<GrantId>,
    /// The focus rectangles.
    pub rectangles: Digest,
    /// The focus labels.
    pub labels: Digest,
    /// The scene of the focus areas.
    pub focus_scene: SceneId,
    /// The ID and the text of each queued question.
    pub questions: Vec<(QuestionId, Digest)>,
    /// The ID and the text of each question of this station that it does not show as dismissed.
    pub own_questions: Vec<(QuestionId, Digest)>,
}

/// The shown state of one holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HolderSummary {
    /// The announcing grant.
    pub grant: GrantId,
    /// The source list.
    pub sources: MediaSet,
    /// The session description.
    pub description: Digest,
}
