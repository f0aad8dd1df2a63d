//! The choice of what a station stores of a lesson.

use lectern_types::Layer;

/// The media that `--record` stores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RecordedContent {
    /// Sound, slides, moving screens and cameras
    #[default]
    All,
    /// Sound and still slides, in about a tenth of the space
    Slides,
}

impl RecordedContent {
    /// Returns the last layer that is stored.
    pub(crate) fn get_last_layer(self) -> Layer {
        match self {
            Self::All => Layer::Camera,
            Self::Slides => Layer::Base,
        }
    }
}
