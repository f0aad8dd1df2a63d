//! What a shared screen shows.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{InvalidValue, PictureSize};

const MAX_SLIDE_INTERVAL_S: f64 = 86_400.0;

/// The settings of a screen that the station renders. As JSON it is the body of `PUT /api/screen`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScreenSettings {
    /// What the screen shows.
    pub screen: ScreenContent,
    /// The size of generated content. Larger image files are scaled down to fit inside it.
    pub size: PictureSize,
    /// The time between slides in seconds. Generated slides vary it by up to 20%.
    pub slide_s: f64,
    /// Whether a deck's pages are encoded only as they appear, instead of being sent ahead.
    #[serde(default)]
    pub is_live: bool,
}

impl ScreenSettings {
    /// Checks the size, and returns the time between slides.
    pub fn validate(&self) -> Result<Duration, InvalidValue> {
        self.size.validate()?;
        let expected = "more than 0 and at most 86400 seconds";
        Duration::try_from_secs_f64(self.slide_s)
            .ok()
            .filter(|interval| !interval.is_zero() && self.slide_s <= MAX_SLIDE_INTERVAL_S)
            .ok_or_else(|| InvalidValue::new("slide_s", self.slide_s, expected))
    }
}

impl Default for ScreenSettings {
    fn default() -> Self {
        ScreenContent::default().into()
    }
}

impl From<ScreenContent> for ScreenSettings {
    fn from(screen: ScreenContent) -> Self {
        Self {
            screen,
            size: PictureSize::FULL_HD,
            slide_s: 5.0,
            is_live: false,
        }
    }
}

/// Text that is not a [`ScreenContent`].
#[derive(Debug, thiserror::Error)]
#[error("expected {} or a directory path that contains `/`, found {text:?}", ScreenContent::NAMED.map(String::from).join(", "))]
pub struct InvalidScreenContent {
    text: String,
}

/// The content of a shared screen, written as a keyword or as a path that contains `/`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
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
    /// The image files of a directory, in a loop.
    Directory(PathBuf),
}

impl ScreenContent {
    /// Every value that is not a directory.
    pub const NAMED: [Self; 6] = [
        Self::Slides,
        Self::Static,
        Self::Scroll,
        Self::Motion,
        Self::Noise,
        Self::Off,
    ];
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
    type Err = InvalidScreenContent;

    fn from_str(text: &str) -> Result<Self, InvalidScreenContent> {
        if text.contains('/') {
            return Ok(Self::Directory(text.into()));
        }
        Self::NAMED
            .into_iter()
            .find(|content| content.to_string() == text)
            .ok_or_else(|| InvalidScreenContent { text: text.into() })
    }
}

impl TryFrom<String> for ScreenContent {
    type Error = InvalidScreenContent;

    fn try_from(text: String) -> Result<Self, InvalidScreenContent> {
        text.parse()
    }
}

impl From<ScreenContent> for String {
    fn from(content: ScreenContent) -> Self {
        content.to_string()
    }
}
