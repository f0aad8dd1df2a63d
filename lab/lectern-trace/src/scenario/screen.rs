//! The content of a shared screen.

use std::fmt;
use std::str::FromStr;

pub use lectern_types::ScreenContent;
use serde::{Deserialize, Serialize};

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
