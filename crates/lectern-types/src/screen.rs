//! What a shared screen shows.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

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
    /// The PNG and JPEG files of a directory, in a loop.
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
