//! H.264 decoding.

use openh264::decoder::Decoder;
use openh264::formats::YUVSource;

use crate::{Picture, PictureSize};

/// An H.264 access unit did not decode to a picture.
#[derive(Debug, thiserror::Error)]
#[error("H.264 decoding failed: {0}")]
pub struct DecodeError(String);

/// One encoded picture.
#[derive(Clone, Debug)]
pub struct AccessUnit {
    /// NAL units in Annex B format. A keyframe includes its SPS and PPS.
    pub data: Vec<u8>,
    /// Whether this is an IDR picture.
    pub is_keyframe: bool,
}

/// Decodes one H.264 stream that has no frame reordering.
pub struct VideoDecoder {
    decoder: Decoder,
}

impl VideoDecoder {
    /// Creates a decoder. The first access unit must be a keyframe.
    pub fn new() -> Result<Self, DecodeError> {
        Ok(Self {
            decoder: Decoder::new().map_err(convert_error)?,
        })
    }

    /// Decodes one Annex B `access_unit` to its picture.
    pub fn decode(&mut self, access_unit: &[u8]) -> Result<Picture, DecodeError> {
        let decoded = self
            .decoder
            .decode(access_unit)
            .map_err(convert_error)?
            .ok_or_else(|| DecodeError("the access unit contains no picture".into()))?;
        let (width, height) = decoded.dimensions();
        let (luma_stride, blue_stride, red_stride) = decoded.strides();
        let sources = [
            (decoded.y(), luma_stride),
            (decoded.u(), blue_stride),
            (decoded.v(), red_stride),
        ];
        let mut picture = Picture::new(PictureSize::new(width as u32, height as u32));
        for (plane, (samples, stride)) in picture.planes.iter_mut().zip(sources) {
            for (row, source_row) in plane.iter_rows_mut().zip(samples.chunks(stride)) {
                row.copy_from_slice(&source_row[..row.len()]);
            }
        }
        Ok(picture)
    }
}

fn convert_error(error: openh264::Error) -> DecodeError {
    DecodeError(error.to_string())
}
