//! Records a pipeline's output for replay.

use std::time::Duration;

use lectern_codec::{CodecError, Pipeline, QualityMeter};
use lectern_types::InputFrame;

/// One capture of a recorded clip that has a frame, a screen change or both.
#[derive(Clone, Debug, PartialEq)]
pub struct ClipEntry {
    /// The capture time, relative to the clip's first capture.
    pub offset: Duration,
    /// See [`Capture::frame`](lectern_codec::Capture::frame).
    pub frame: Option<InputFrame>,
    /// See [`Capture::change`](lectern_codec::Capture::change).
    pub change: Option<String>,
    /// The luma PSNR of a video or screen frame.
    pub psnr_db: Option<f64>,
}

/// Encodes the next `duration` of `pipeline`. The clip starts with a keyframe, so it can loop.
pub fn record_clip(
    pipeline: &mut dyn Pipeline,
    duration: Duration,
) -> Result<Vec<ClipEntry>, CodecError> {
    let mut entries = Vec::new();
    let mut meter = QualityMeter::new()?;
    let start = pipeline.get_next_capture_time().unwrap_or_default();
    pipeline.request_keyframe(start);
    while let Some(time) = pipeline
        .get_next_capture_time()
        .filter(|&time| time < start + duration)
    {
        let capture = pipeline.encode()?;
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
