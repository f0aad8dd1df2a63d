//! The two tracks of a source.

use lectern_types::MediaKind;

/// A source's first sound stream or first picture stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Track {
    /// Supplies the audio.
    Sound,
    /// Supplies the camera, the screen or both.
    Picture,
}

impl Track {
    pub(crate) const ALL: [Self; 2] = [Self::Sound, Self::Picture];

    /// Returns the name of the track in messages.
    pub(crate) fn get_name(self) -> &'static str {
        match self {
            Self::Sound => "sound",
            Self::Picture => "picture",
        }
    }
}

impl From<MediaKind> for Track {
    fn from(kind: MediaKind) -> Self {
        match kind {
            MediaKind::Audio => Self::Sound,
            MediaKind::Video | MediaKind::Screen => Self::Picture,
        }
    }
}
