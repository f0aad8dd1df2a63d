//! What a screen source shows.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use serde_with::{DeserializeFromStr, SerializeDisplay};

use crate::content::list_images;
use crate::{CodecError, PictureSize};

/// The content of a shared screen, written as a keyword or as a path that contains `/`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, SerializeDisplay, DeserializeFromStr)]
pub enum ScreenContent {
    /// Generated lecture slides.
    #[default]
    Slides,
    /// One generated slide that never changes.
    Static,
    /// A generated text document that scrolls, with pauses.
    Scroll,
    /// A generated film that fills the screen rate.
    Motion,
    /// New uniform noise in every frame.
    Noise,
    /// No screen.
    Off,
    /// The PNG and JPEG files of a directory, in a loop.
    Directory(PathBuf),
}

impl fmt::Display for ScreenContent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Slides => "slides",
            Self::Static => "static",
            Self::Scroll => "scroll",
            Self::Motion => "motion",
            Self::Noise => "noise",
            Self::Off => "off",
            Self::Directory(path) => {
                let path = path.to_string_lossy();
                let prefix = if path.contains('/') { "" } else { "./" };
                return write!(formatter, "{prefix}{path}");
            }
        })
    }
}

impl FromStr for ScreenContent {
    type Err = CodecError;

    fn from_str(text: &str) -> Result<Self, CodecError> {
        if text.contains('/') {
            return Ok(Self::Directory(text.into()));
        }
        let expected =
            "slides, static, scroll, motion, noise, off, or a directory path that contains \"/\"";
        [
            Self::Slides,
            Self::Static,
            Self::Scroll,
            Self::Motion,
            Self::Noise,
            Self::Off,
        ]
        .into_iter()
        .find(|content| content.to_string() == text)
        .ok_or_else(|| CodecError::invalid_value("screen", text, expected))
    }
}

/// The settings of a [`ScreenSource`](crate::ScreenSource).
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ScreenSettings {
    /// What the screen shows.
    pub content: ScreenContent,
    /// The size of generated content. Larger image files are scaled down to fit inside it.
    pub size: PictureSize,
    /// The time between slides. Generated slides vary it by up to 20%.
    pub slide_interval: Duration,
}

impl ScreenSettings {
    /// Checks the size, the slide interval and, for a directory, the header of each image.
    pub fn validate(&self) -> Result<(), CodecError> {
        self.list_validated_images().map(drop)
    }

    /// Validates the settings and returns the image files to show, if the content is a directory.
    pub(crate) fn list_validated_images(&self) -> Result<Vec<PathBuf>, CodecError> {
        self.size.validate()?;
        if self.slide_interval.is_zero() || self.slide_interval > Duration::from_secs(86_400) {
            let expected = "more than 0 and at most 86400 seconds";
            return Err(CodecError::invalid_value(
                "slide_s",
                self.slide_interval.as_secs_f64(),
                expected,
            ));
        }
        match &self.content {
            ScreenContent::Directory(directory) => list_images(directory),
            _ => Ok(Vec::new()),
        }
    }
}

impl Default for ScreenSettings {
    fn default() -> Self {
        ScreenContent::default().into()
    }
}

impl From<ScreenContent> for ScreenSettings {
    fn from(content: ScreenContent) -> Self {
        Self {
            content,
            size: PictureSize::FULL_HD,
            slide_interval: Duration::from_secs(5),
        }
    }
}
