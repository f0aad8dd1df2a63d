//! What a screen source shows.

use std::path::PathBuf;
use std::time::Duration;

use lectern_types::ScreenContent;

use crate::content::list_images;
use crate::{CodecError, PictureSize};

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
