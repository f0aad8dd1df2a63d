//! Changes to the content of the screen source.

use std::time::Duration;

use anyhow::{Context, Result};
use lectern_codec::ScreenSettings;
use lectern_types::MediaKind;

use super::{EncoderControl, Origin};
use crate::StationError;
use crate::driver::Driver;

/// A change of the screen source. An omitted field keeps its value.
#[derive(Clone, Debug, Default, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ScreenUpdate {
    /// `slides`, `static`, `scroll`, `motion`, `noise`, `off`, or the path of a directory of images.
    pub screen: Option<String>,
    /// The size in pixels, such as `1920x1080`.
    pub size: Option<String>,
    /// The time between slides in seconds.
    pub slide_s: Option<f64>,
}

impl ScreenUpdate {
    /// Returns the updated and validated `settings`.
    pub(crate) fn apply_to(self, mut settings: ScreenSettings) -> Result<ScreenSettings> {
        if let Some(content) = self.screen {
            settings.content = content.parse()?;
        }
        if let Some(size) = self.size {
            settings.size = size.parse()?;
        }
        if let Some(slide_s) = self.slide_s {
            settings.slide_interval = Duration::try_from_secs_f64(slide_s)
                .with_context(|| format!("invalid slide_s {slide_s}"))?;
        }
        settings.validate()?;
        Ok(settings)
    }
}

impl Driver {
    pub fn set_screen_settings(&mut self, settings: ScreenSettings) -> Result<(), StationError> {
        let input = &mut self.inputs.by_kind[MediaKind::Screen as usize];
        if matches!(input.origin, Origin::Rtp(_)) {
            return Err(StationError::from_cause(
                "the screen comes from RTP (--screen-input)",
            ));
        }
        input.origin = Origin::Encoder;
        if let Some(encoder) = &input.encoder {
            encoder.send_control(EncoderControl::SetSettings(
                self.clock.read_time(),
                settings.clone(),
            ));
        }
        self.inputs.screen_settings = settings;
        self.reconcile_inputs();
        Ok(())
    }
}
