//! Encoded frames as they enter and leave a station.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::time::Duration;

use crate::{FloorStatus, GrantId, LocalTime};

/// One of the three streams of a sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MediaKind {
    /// Opus audio.
    Audio,
    /// Camera video.
    Video,
    /// Screen content.
    Screen,
}

impl MediaKind {
    /// Every kind, in discriminant order.
    pub const ALL: [Self; 3] = [Self::Audio, Self::Video, Self::Screen];

    /// Returns the name used in the API and in scenarios.
    pub const fn as_str(self) -> &'static str {
        match self {
            Self::Audio => "audio",
            Self::Video => "video",
            Self::Screen => "screen",
        }
    }
}

/// A set of media kinds, serialized as a list of names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<MediaKind>", into = "Vec<MediaKind>")]
pub struct MediaSet(u8);

impl MediaSet {
    /// Audio, video and screen.
    pub const ALL: Self = Self(0b111);

    /// Builds a set from one bit per kind, ignoring undefined bits.
    pub const fn from_bits(bits: u8) -> Self {
        Self(bits & Self::ALL.0)
    }

    /// Returns the kinds that are not in `other`.
    pub const fn subtract(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    /// Returns one bit per kind, with audio in the least significant bit.
    pub const fn to_bits(self) -> u8 {
        self.0
    }

    /// Returns whether `kind` is a member.
    pub const fn contains(self, kind: MediaKind) -> bool {
        self.0 & (1 << kind as u8) != 0
    }

    /// Iterates over the members.
    pub fn iter(self) -> impl Iterator<Item = MediaKind> {
        MediaKind::ALL
            .into_iter()
            .filter(move |&kind| self.contains(kind))
    }
}

impl FromIterator<MediaKind> for MediaSet {
    fn from_iter<I: IntoIterator<Item = MediaKind>>(kinds: I) -> Self {
        Self(
            kinds
                .into_iter()
                .fold(0, |bits, kind| bits | 1 << kind as u8),
        )
    }
}

impl From<Vec<MediaKind>> for MediaSet {
    fn from(kinds: Vec<MediaKind>) -> Self {
        kinds.into_iter().collect()
    }
}

impl From<MediaSet> for Vec<MediaKind> {
    fn from(set: MediaSet) -> Self {
        set.iter().collect()
    }
}

/// The wrapping index of a frame in one stream of one grant, equal at the sender and every receiver.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FrameIndex(pub u32);

/// A wrapping count of scene changes, such as a new slide. Pointer and focus areas refer to one scene.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SceneId(pub u16);

/// The encoding of a video or screen frame. A stream may change it at any keyframe.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PictureCodec {
    /// One access unit in Annex B format with four-byte start codes. A keyframe includes its SPS
    /// and PPS.
    #[default]
    H264,
    /// One temporal unit in the low-overhead bitstream format, with one shown frame. A keyframe
    /// includes its sequence header.
    Av1,
}

/// What the encoder expects to follow a screen frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ContentClass {
    /// The picture stays, apart from small changes, as a slide does.
    Still,
    /// More changes follow at once, as in a film or a scrolling page.
    Moving,
}

/// An encoded frame from a local source.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct InputFrame {
    /// When the picture or the first audio sample reached this station, before encoding.
    pub capture_time: LocalTime,
    /// Wrapping media timestamp: 48 kHz for audio, 90 kHz for video and screen.
    pub rtp_timestamp: u32,
    /// Distance in frames back to the newest frame that decoding requires: 1 is the previous frame.
    /// 0 marks a frame with no dependency, which is a keyframe or an audio frame.
    pub reference_distance: u16,
    /// Whether no later frame depends on this one.
    pub is_discardable: bool,
    /// Whether this screen frame starts a new scene.
    pub is_scene_change: bool,
    /// The number of audio frames before this one that were lost on their way from the encoder.
    /// Their indices are skipped, so that a player tells the loss from a pause.
    pub lost_frame_count: u16,
    /// The class of a screen frame, or `None` if it comes from an outside encoder.
    pub content_class: Option<ContentClass>,
    /// How long before `capture_time` the previous frame's picture left the screen. It is `None` if
    /// that picture is still there, or if the frame comes from an outside encoder.
    pub change_age: Option<Duration>,
    /// The encoding of a picture. Audio is always Opus.
    pub codec: PictureCodec,
    /// One Opus packet, or one picture in the format of `codec`.
    pub data: Bytes,
}

/// A whole frame that is due for output. Its reference chain has already been output.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutputFrame {
    /// The sender.
    pub grant: GrantId,
    /// The stream.
    pub kind: MediaKind,
    /// The index that the sender assigned.
    pub index: FrameIndex,
    /// The sender's capture time, converted to this station's clock.
    pub capture_time: LocalTime,
    /// See [`InputFrame::rtp_timestamp`].
    pub rtp_timestamp: u32,
    /// See [`InputFrame::reference_distance`].
    pub reference_distance: u16,
    /// The scene of a screen frame.
    pub scene: SceneId,
    /// See [`InputFrame::codec`].
    pub codec: PictureCodec,
    /// See [`InputFrame::data`].
    pub data: Bytes,
}

/// The encoded payload rates that fit a slot and leave room for repair.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MediaRates {
    /// Constant Opus rate.
    pub audio_kbps: u32,
    /// Nominal camera video rate.
    pub video_kbps: u32,
    /// Maximum sustained screen rate.
    pub screen_kbps: u32,
}

impl MediaRates {
    /// Returns the rates for the encoders of a station with `floor_status`. Without echoes, the screen
    /// gets two fifths, at which the reduced-rate stream carries three keyframes a second.
    pub fn limit_to_status(self, floor_status: FloorStatus) -> Self {
        match floor_status {
            FloorStatus::NoEcho(_) => Self {
                screen_kbps: self.screen_kbps * 2 / 5,
                ..self
            },
            _ => self,
        }
    }
}

/// Identifies the page of a deck that a screen frame shows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct PagePosition {
    /// Differs between the decks of one sender.
    pub deck_id: u32,
    /// The page, counted from 0.
    pub page_index: usize,
    /// The number of pages in the deck.
    pub page_count: usize,
}
