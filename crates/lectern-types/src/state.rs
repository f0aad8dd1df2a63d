//! A station's view of the announced soft state. Clones share the large values.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::limits::SLOT_COUNT;
use crate::{ChairView, GrantId, MediaSet, OwnAnswer, Poll, PollRecord, SceneId, SeminarStatus};

/// The coordinate of the right or bottom edge of the screen. The left or top edge is 0.
pub const MAX_COORDINATE: u16 = 4095;

/// A position on the screen, from 0 to [`MAX_COORDINATE`] on each axis.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Point {
    /// Distance from the left edge.
    pub x: u16,
    /// Distance from the top edge.
    pub y: u16,
}

/// An axis-aligned rectangle on the screen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Rectangle {
    /// The corner with the smallest coordinates.
    pub top_left: Point,
    /// The corner with the largest coordinates.
    pub bottom_right: Point,
}

/// A labelled rectangle, as the presenter enters it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FocusArea {
    /// The highlighted region.
    pub rectangle: Rectangle,
    /// The caption, which may be empty.
    pub label: String,
}

/// The presenter's pointer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pointer {
    /// The position.
    pub position: Point,
    /// The only scene over which the pointer may be drawn.
    pub scene: SceneId,
}

/// The presenter's focus areas.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Focus {
    /// The highlighted regions.
    pub rectangles: Arc<[Rectangle]>,
    /// One label per rectangle, or none at all until the labels have arrived.
    pub labels: Arc<[String]>,
    /// The only scene over which the areas may be drawn.
    pub scene: SceneId,
}

/// The random identifier of a question.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct QuestionId(pub u64);

/// What all IDs of one question have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct QuestionKey(u64);

impl QuestionId {
    /// The bits above this many count how often the question was restored.
    const ORIGIN_BIT_COUNT: u32 = 48;

    /// Returns the ID of a new question.
    pub fn from_random_bits(bits: u64) -> Self {
        Self(Self(bits).get_key().0)
    }

    /// Returns the part that a question keeps when it is restored.
    pub fn get_key(self) -> QuestionKey {
        QuestionKey(self.0 & ((1 << Self::ORIGIN_BIT_COUNT) - 1))
    }

    /// Returns the highest ID of this question. Its removal is a withdrawal, which no undo outranks.
    pub fn get_withdrawn_id(self) -> Self {
        Self(self.0 | u64::MAX << Self::ORIGIN_BIT_COUNT)
    }

    /// Returns the ID under which a dismissed question is restored. A dismissed ID stays dismissed.
    pub fn get_restored_id(self) -> Self {
        Self(self.0.wrapping_add(1 << Self::ORIGIN_BIT_COUNT))
    }

    /// Returns whether the IDs are equal, or one is the result of restoring the other.
    pub fn is_same_question(self, other: Self) -> bool {
        self.get_key() == other.get_key()
    }
}

/// A typed question or a raised hand.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Question {
    /// The identifier that the asker drew.
    pub id: QuestionId,
    /// The display name of the asking station.
    pub asker: String,
    /// The question. Empty text is a raised hand.
    pub text: String,
}

/// The presenter's typed reply to a question.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Reply {
    /// The question, which has left the queue.
    pub question: Question,
    /// The reply.
    pub text: String,
}

/// The delivery state of a question that this station asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum QuestionStatus {
    /// The presenter's queue does not list it yet.
    Sending,
    /// The presenter's queue lists it.
    Queued,
    /// The presenter removed it from the queue.
    Dismissed,
    /// It is from before a restart and the queue lacks it. It is sent once the user uses the channel.
    Stored,
}

/// A question that this station asked.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OwnQuestion {
    /// The question.
    pub question: Question,
    /// Whether it has arrived.
    pub status: QuestionStatus,
}

/// The state that one slot holder announces.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HolderState {
    /// The announcing grant.
    pub grant: GrantId,
    /// The source list.
    pub sources: MediaSet,
    /// The sources whose input has stopped delivering frames, so their last picture may be stale.
    pub stalled_sources: MediaSet,
    /// Whether the holder is waiting for the presenter role.
    pub is_presenter_requested: bool,
    /// The newest session description received whole. Its first line is the title.
    pub description: Arc<str>,
}

/// All soft state that one station shows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StateView {
    /// The state of each slot's holder, by slot index.
    pub holders: [Option<HolderState>; SLOT_COUNT],
    /// The grant that announced `pointer` and `focus`.
    pub presenter: Option<GrantId>,
    /// Which seminar is on.
    pub seminar: SeminarStatus,
    /// The title of the seminar, which survives a change of presenter.
    pub title: Arc<str>,
    /// The description that this station announces whenever it holds a slot.
    pub own_description: Arc<str>,
    /// The presenter's pointer, unless it is hidden.
    pub pointer: Option<Pointer>,
    /// The presenter's focus areas.
    pub focus: Focus,
    /// The own pointer and focus areas, while this station presents and an outage keeps it from naming itself.
    pub unechoed_overlay: Option<(Option<Pointer>, Focus)>,
    /// The question queue, oldest first.
    pub questions: Arc<[Question]>,
    /// The questions that this station asked, oldest first.
    pub own_questions: Arc<[OwnQuestion]>,
    /// The presenter's newest replies, oldest first.
    pub replies: Arc<[Reply]>,
    /// The presenter's other decisions, and the countdowns.
    pub chair: ChairView,
    /// The current poll, unless it was removed.
    pub poll: Option<Arc<Poll>>,
    /// This station's answer to `poll`, also one from before a restart.
    pub own_answer: Option<OwnAnswer>,
    /// The polls during which this station presented, oldest first.
    pub poll_records: Vec<Arc<PollRecord>>,
}
