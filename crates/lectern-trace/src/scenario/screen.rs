//! The content of a shared screen.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// The value of a `screen` key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum ScreenContent {
    /// Generated lecture slides.
    #[default]
    Slides,
    /// One generated slide.
    Static,
    /// Scrolling text.
    Scroll,
    /// A film that fills the screen rate.
    Motion,
    /// Random pixels.
    Noise,
    /// No screen source.
    Off,
    /// A directory of PNG or JPEG files. The path contains `/`.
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
            Self::Directory(path) => return path.display().fmt(formatter),
        })
    }
}

impl TryFrom<String> for ScreenContent {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        if text.contains('/') {
            return Ok(Self::Directory(text.into()));
        }
        let named = Self::NAMED
            .into_iter()
            .find(|named| named.to_string() == text);
        named.ok_or_else(|| {
            let names = Self::NAMED.map(String::from).join(", ");
            format!("expected {names} or a directory path that contains `/`, found {text:?}")
        })
    }
}

impl From<ScreenContent> for String {
    fn from(content: ScreenContent) -> Self {
        content.to_string()
    }
}

/// Screen dimensions in pixels, written as `WIDTHxHEIGHT`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct ScreenSize {
    /// The width.
    pub width: u32,
    /// The height.
    pub height: u32,
}

impl fmt::Display for ScreenSize {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}x{}", self.width, self.height)
    }
}

impl TryFrom<String> for ScreenSize {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let (width, height) = text
            .split_once('x')
            .and_then(|(width, height)| u32::from_str(width).ok().zip(height.parse().ok()))
            .ok_or_else(|| {
                format!("expected WIDTHxHEIGHT such as \"1920x1080\", found {text:?}")
            })?;
        if !(16..=2160).contains(&width.min(height)) || width.max(height) > 3840 {
            return Err(format!("{text} is outside the range 16x16 to 3840x2160"));
        }
        Ok(Self { width, height })
    }
}

impl From<ScreenSize> for String {
    fn from(size: ScreenSize) -> Self {
        size.to_string()
    }
}

/// Everything that `set_screen` controls. Its JSON form is the body of `PUT /api/screen`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScreenSettings {
    /// The content.
    pub screen: ScreenContent,
    /// The dimensions.
    pub size: ScreenSize,
    /// Mean time between slide changes.
    pub slide_s: f64,
}

impl Default for ScreenSettings {
    fn default() -> Self {
        Self {
            screen: ScreenContent::Slides,
            size: ScreenSize {
                width: 1920,
                height: 1080,
            },
            slide_s: 5.0,
        }
    }
}
