//! H.264 encoding of moving text, by the copy path while it scrolls and by OpenH264 otherwise.

use std::sync::Arc;

use lectern_slide_encoder::{CopyMap, ScrollEncoder};

use super::{EncoderConfig, H264Encoder, PictureEncoder};
use crate::{AccessUnit, CodecError, Picture};

/// The weight of the newest picture in the mean fraction of changed macroblocks that are not copies.
const FRACTION_SMOOTHING: f64 = 0.5;
/// The mean above which the copy path is too slow and too large, as in a zoom or in a screen that
/// was scaled or compressed, and the one below which it resumes at the next keyframe.
const MAX_NEW_FRACTION: f64 = 0.55;
const RESUMPTION_FRACTION: f64 = 0.35;

pub(crate) struct H264TextEncoder {
    config: EncoderConfig,
    scroll_encoder: ScrollEncoder,
    /// It replaces `scroll_encoder` while it exists.
    search_encoder: Option<H264Encoder>,
    previous_picture: Option<Arc<Picture>>,
    new_fraction: f64,
}

impl H264TextEncoder {
    pub fn new(config: EncoderConfig) -> Self {
        Self {
            config,
            scroll_encoder: ScrollEncoder::default(),
            search_encoder: None,
            previous_picture: None,
            new_fraction: 0.0,
        }
    }
}

impl PictureEncoder for H264TextEncoder {
    fn encode_picture(
        &mut self,
        picture: &Arc<Picture>,
        quantizer: f64,
        chain_index: u16,
    ) -> Result<AccessUnit, CodecError> {
        let copies = self
            .previous_picture
            .replace(picture.clone())
            .map(|previous| CopyMap::new(&previous, picture));
        if let Some(copies) = &copies {
            self.new_fraction +=
                FRACTION_SMOOTHING * (copies.get_new_fraction() - self.new_fraction);
        }
        if self.new_fraction > MAX_NEW_FRACTION && self.search_encoder.is_none() {
            self.search_encoder = Some(H264Encoder::new(self.config)?);
        } else if self.new_fraction < RESUMPTION_FRACTION && chain_index == 0 {
            self.search_encoder = None;
        }
        match &mut self.search_encoder {
            Some(encoder) => encoder.encode_picture(picture, quantizer, chain_index),
            None => Ok(self.scroll_encoder.encode_frame(
                picture,
                copies.as_ref().filter(|_| chain_index > 0),
                quantizer.round() as u8,
            )),
        }
    }
}
