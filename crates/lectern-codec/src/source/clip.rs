//! Records a source's output for replay.

use std::time::Duration;

use lectern_types::InputFrame;

use crate::{CodecError, ContentDescriptor, QualityMeter, Source};

/// One capture of a recorded clip that has a frame, a screen change or both.
#[derive(Clone, Debug, PartialEq)]
pub struct ClipEntry {
    /// The capture time, relative to the clip's first capture.
    pub offset: Duration,
    /// See [`Capture::frame`](crate::Capture::frame).
    pub frame: Option<InputFrame>,
    /// See [`Capture::change`](crate::Capture::change).
    pub change: Option<ContentDescriptor>,
    /// The luma PSNR of a video or screen frame.
    pub psnr_db: Option<f64>,
}

/// Encodes the next `duration` of `source`. The clip starts with a keyframe, so it can loop.
pub fn record_clip(
    source: &mut dyn Source,
    duration: Duration,
) -> Result<Vec<ClipEntry>, CodecError> {
    let mut entries = Vec::new();
    let mut meter = QualityMeter::new()?;
    let start = source.get_next_capture_time().unwrap_or_default();
    source.request_keyframe();
    while let Some(time) = source
        .get_next_capture_time()
        .filter(|&time| time < start + duration)
    {
        let capture = source.encode()?;
        let psnr_db = match (&capture.frame, &capture.picture) {
            (Some(frame), Some(picture)) => Some(meter.measure(&frame.data, picture)?),
            _ => None,
        };
        if capture.frame.is_some() || capture.change.is_some() {
            entries.push(ClipEntry {
                offset: time - start,
                frame: capture.frame,
                change: capture.change,
                psnr_db,
            });
        }
    }
    Ok(entries)
}
