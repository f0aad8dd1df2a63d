//! Request bodies, and the body of a refusal.

use lectern_types::{MediaSet, SceneId, Slot};
use serde::{Deserialize, Deserializer, Serialize};

use super::Area;

/// The body of `POST /api/floor`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FloorRequest {
    /// The sources to send. `None` selects every configured input.
    pub media: Option<MediaSet>,
    /// Sources to send besides `media`, or without it besides those of the current request.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub add: Option<MediaSet>,
    /// Takes the screen's sound off the air until the request has `audio`.
    #[serde(default)]
    pub mute_screen_sound: bool,
    /// The media that the client captures. They are not added while the station would send its input instead.
    #[serde(default)]
    pub captured: MediaSet,
}

/// The body of `PATCH /api/floor`.
///
/// A client that sends only `add` or `remove` cannot undo another client's change to another source.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SourceChange {
    /// The sources that replace the current ones. An empty body selects every configured input.
    pub media: Option<MediaSet>,
    /// The sources to switch on.
    pub add: Option<MediaSet>,
    /// The sources to switch off. It takes precedence over `media` and `add`.
    pub remove: Option<MediaSet>,
    /// See [`FloorRequest::mute_screen_sound`].
    #[serde(default, deserialize_with = "deserialize_non_null")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mute_screen_sound: Option<bool>,
    /// The media that the client captures. They are not added while the station would send its input instead.
    #[serde(default, deserialize_with = "deserialize_non_null")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub captured: Option<MediaSet>,
}

/// Refuses `null`, which would count as an empty body and so select every input.
fn deserialize_non_null<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}

impl SourceChange {
    /// Returns the sources that a request for `current` has after this change.
    pub(crate) fn apply(self, current: MediaSet, configured: MediaSet) -> MediaSet {
        let is_relative = self.add.or(self.remove).or(self.captured).is_some()
            || self.mute_screen_sound.is_some();
        let base = self
            .media
            .unwrap_or(if is_relative { current } else { configured });
        let removed = self.remove.unwrap_or_default();
        base.iter()
            .chain(self.add.unwrap_or_default().iter())
            .filter(|&kind| !removed.contains(kind))
            .collect()
    }
}

/// The body of `POST /api/presenter`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PresenterRequest {
    /// The seminar to present if no running one is on air. `None` leaves the choice to the station.
    pub seminar: Option<super::SeminarChoiceText>,
}

/// The body of `DELETE /api/presenter`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReleasePresenterRequest {
    /// The slot whose holder receives the role. `None` frees the role.
    pub to_slot: Option<Slot>,
}

/// The body of `PUT /api/focus`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FocusRequest {
    /// The areas that replace the current ones.
    pub areas: Vec<Area>,
    /// The scene that the areas refer to. `None` selects the newest scene.
    pub scene: Option<SceneId>,
}

/// The body of `PUT /api/description`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DescriptionRequest {
    /// The description. Its first line is the title.
    pub text: String,
}

/// The body of `POST /api/questions`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct QuestionRequest {
    /// The question. Empty text raises a hand.
    pub text: String,
}

/// The body of every 4xx and 5xx response.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ErrorResponse {
    /// The cause.
    pub error: String,
}
