//! Changes to the content of the screen source.

use std::path::Path;

use anyhow::Result;
use lectern_ingest::{Location, check_location};
use lectern_types::{MediaKind, ScreenSettings};

use super::ingest::find_clip;
use crate::disk::{STALL_TIMEOUT, run_with_timeout};

/// A change of the screen source. An omitted field keeps its value.
#[derive(Clone, Debug, Default, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ScreenUpdate {
    /// `off`, a name of generated content, or the path of a PDF file, a directory of images or a media file.
    pub screen: Option<String>,
    /// The size in pixels, such as `1920x1080`.
    pub size: Option<String>,
    /// The time between slides in seconds.
    pub slide_s: Option<f64>,
    /// Whether a deck's pages are encoded only as they appear, instead of being sent ahead.
    pub is_live: Option<bool>,
}

impl ScreenUpdate {
    /// Returns the updated and validated `settings`.
    pub(crate) fn apply_to(&self, mut settings: ScreenSettings) -> Result<ScreenSettings> {
        if let Some(content) = &self.screen {
            settings.screen = content.parse()?;
        }
        if let Some(size) = &self.size {
            settings.size = size.parse()?;
        }
        settings.slide_s = self.slide_s.unwrap_or(settings.slide_s);
        settings.validate()?;
        settings.is_live = self.is_live.unwrap_or(settings.is_live);
        Ok(settings)
    }
}

/// Returns the location of `path` if it is a clip, which must be playable. It waits for the disk.
pub(crate) fn check_clip(path: &Path) -> Result<Option<Location>> {
    let clip = find_clip(path);
    if let Some(location) = &clip {
        check_location(location, MediaKind::Screen)?;
    }
    Ok(clip)
}

/// Like [`find_clip`], but gives up on a stalled disk. The path is checked again when its deck is opened.
pub(super) fn find_initial_clip(path: &Path) -> Option<Location> {
    let path = path.to_owned();
    run_with_timeout(STALL_TIMEOUT, move || find_clip(&path)).ok()?
}
