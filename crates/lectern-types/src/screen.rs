//! What a shared screen shows.

use std::convert::Infallible;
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

/// The content of a shared screen, written as `off`, a path that contains `/`, or another name.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub enum ScreenContent {
    /// No screen.
    Off,
    /// A PDF file, a directory of images or a media file.
    Directory(PathBuf),
    /// Content of the station's generator, which defines the names.
    Generated(String),
}

impl Default for ScreenContent {
    fn default() -> Self {
        Self::Generated("slides".into())
    }
}

impl fmt::Display for ScreenContent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Off => formatter.write_str("off"),
            Self::Generated(name) => formatter.write_str(name),
            Self::Directory(path) => {
                let path = path.to_string_lossy();
                let prefix = if path.contains('/') { "" } else { "./" };
                write!(formatter, "{prefix}{path}")
            }
        }
    }
}

impl FromStr for ScreenContent {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Self, Infallible> {
        Ok(text.to_owned().into())
    }
}

impl From<String> for ScreenContent {
    fn from(text: String) -> Self {
        match text.as_str() {
            "off" => Self::Off,
            _ if text.contains('/') => Self::Directory(text.into()),
            _ => Self::Generated(text),
        }
    }
}

impl From<ScreenContent> for String {
    fn from(content: ScreenContent) -> Self {
        content.to_string()
    }
}
