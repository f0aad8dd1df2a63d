//! H.264 decoding with OpenH264.

use openh264::decoder::Decoder;
use openh264::formats::YUVSource;

use crate::{DecodeError, Picture, PictureSize};

pub(crate) struct H264Decoder(Decoder);

impl H264Decoder {
    pub fn new() -> Result<Self, DecodeError> {
        Decoder::new().map(Self).map_err(convert_error)
    }

    pub fn decode(&mut self, access_unit: &[u8]) -> Result<Picture, DecodeError> {
        let decoded = (self.0.decode(access_unit).map_err(convert_error)?)
            .ok_or_else(|| DecodeError::H264("the access unit contains no picture".into()))?;
        let (width, height) = decoded.dimensions();
        let (luma_stride, blue_stride, red_stride) = decoded.strides();
        Ok(Picture::from_strided_planes(
            PictureSize::new(width as u32, height as u32),
            [
                (decoded.y(), luma_stride),
                (decoded.u(), blue_stride),
                (decoded.v(), red_stride),
            ],
        ))
    }
}

fn convert_error(error: openh264::Error) -> DecodeError {
    DecodeError::H264(error.to_string())
}
