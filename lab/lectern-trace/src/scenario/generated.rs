//! The names of generated screen content.

use lectern_types::{InvalidValue, ScreenContent};
use strum::VariantArray;

/// What the lab's generator can show on a screen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::VariantArray)]
#[strum(serialize_all = "lowercase")]
pub enum GeneratedContent {
    /// Lecture slides.
    Slides,
    /// One slide that never changes.
    Static,
    /// A text document that scrolls, with pauses.
    Scroll,
    /// A film of 10 pictures a second.
    Motion,
    /// The same film at 25 pictures a second.
    Film,
    /// New uniform noise in every picture.
    Noise,
}

impl GeneratedContent {
    /// Returns whether the content changes several times a second.
    pub fn is_moving(self) -> bool {
        !matches!(self, Self::Slides | Self::Static)
    }
}

impl From<GeneratedContent> for ScreenContent {
    fn from(content: GeneratedContent) -> Self {
        Self::Generated(content.to_string())
    }
}

impl TryFrom<&ScreenContent> for GeneratedContent {
    type Error = InvalidValue;

    fn try_from(screen: &ScreenContent) -> Result<Self, InvalidValue> {
        let mut contents = Self::VARIANTS.iter().copied();
        let expected = "slides, static, scroll, motion, film, noise, off or a directory path that contains `/`";
        contents
            .find(|&content| *screen == content.into())
            .ok_or_else(|| InvalidValue::new("screen", screen, expected))
    }
}
