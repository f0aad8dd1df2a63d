//! Records a pipeline's output for replay.

use std::time::Duration;

use lectern_codec::{Capture, CodecError, Pipeline};
use lectern_trace::Psnr;
use lectern_types::InputFrame;

use crate::meter::PsnrMeter;

/// One capture of a recorded clip that has a frame, a screen change or both.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ClipEntry {
    /// The capture time, relative to the clip's first capture.
    pub offset: Duration,
    /// See [`Capture::frame`](lectern_codec::Capture::frame).
    pub frame: Option<InputFrame>,
    /// See [`Capture::change`](lectern_codec::Capture::change).
    pub change: Option<String>,
    /// The luma PSNR of a video or screen frame.
    pub psnr_db: Option<f64>,
    /// Its chroma PSNR.
    pub chroma_psnr_db: Option<f64>,
}

impl ClipEntry {
    /// Returns the entry of `capture`, whose frame is the next of the stream that `meter` decodes.
    pub fn from_capture(
        offset: Duration,
        capture: Capture,
        meter: &mut PsnrMeter,
    ) -> Result<Self, CodecError> {
        let psnr = (capture.frame.as_ref().zip(capture.picture))
            .map(|(frame, picture)| meter.measure_frame(&frame.data, &picture))
            .transpose()?;
        Ok(Self {
            offset,
            frame: capture.frame,
            change: capture.change,
            psnr_db: psnr.map(|psnr| psnr.luma_db),
            chroma_psnr_db: psnr.map(|psnr| psnr.chroma_db),
        })
    }

    /// Returns both PSNR values of a video or screen frame.
    pub fn get_psnr(&self) -> Option<Psnr> {
        Some(Psnr {
            luma_db: self.psnr_db?,
            chroma_db: self.chroma_psnr_db?,
        })
    }
}

/// Encodes the next `duration` of `pipeline`. The clip starts with a keyframe, so it can loop.
pub fn record_clip(
    pipeline: &mut dyn Pipeline,
    duration: Duration,
) -> Result<Vec<ClipEntry>, CodecError> {
    let mut entries = Vec::new();
    let mut meter = PsnrMeter::new()?;
    let start = pipeline.get_next_capture_time().unwrap_or_default();
    pipeline.request_keyframe(start);
    while let Some(time) = pipeline
        .get_next_capture_time()
        .filter(|&time| time < start + duration)
    {
        let capture = pipeline.encode()?;
        if capture.frame.is_some() || capture.change.is_some() {
            entries.push(ClipEntry::from_capture(time - start, capture, &mut meter)?);
        }
    }
    Ok(entries)
}
