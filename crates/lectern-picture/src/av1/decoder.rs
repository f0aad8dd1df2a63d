//! AV1 decoding with libaom.

use std::ffi::CStr;
use std::{mem, ptr, slice};

use libaom_sys as aom;

use super::obu::{Obu, obu_type};
use super::sequence_header::parse_sequence_header;
use crate::{DecodeError, Picture, PictureSize};

/// A second thread saves a third of the time for a 1920x1080 picture.
const THREAD_COUNT: u32 = 2;

/// libaom creates its buffers and threads with the first frame, so an unused decoder is cheap.
pub(crate) struct Av1Decoder(Box<aom::aom_codec_ctx_t>);

// SAFETY: A libaom context has no thread-local state, and `&mut self` serializes all calls.
unsafe impl Send for Av1Decoder {}
// SAFETY: No method accesses the context through `&self`.
unsafe impl Sync for Av1Decoder {}

impl Av1Decoder {
    pub fn new() -> Result<Self, DecodeError> {
        let config = aom::aom_codec_dec_cfg_t {
            threads: THREAD_COUNT,
            w: 0,
            h: 0,
            allow_lowbitdepth: 1,
        };
        // SAFETY: All zeros is libaom's uninitialized context, and the call copies `config`.
        unsafe {
            let mut context = Box::new(mem::zeroed());
            check_status(aom::aom_codec_dec_init_ver(
                &mut *context,
                aom::aom_codec_av1_dx(),
                &config,
                0,
                aom::AOM_DECODER_ABI_VERSION as i32,
            ))?;
            Ok(Self(context))
        }
    }

    pub fn decode(&mut self, temporal_unit: &[u8]) -> Result<Picture, DecodeError> {
        validate_sizes(temporal_unit)?;
        if super::is_keyframe(temporal_unit) {
            // After a damaged frame, libaom can decode a whole keyframe to a wrong picture.
            *self = Self::new()?;
        }
        // SAFETY: The context is initialized, and the pointer and length are those of one slice.
        // The image stays valid until the next call on the context, which `&mut self` excludes.
        let image = unsafe {
            check_status(aom::aom_codec_decode(
                &mut *self.0,
                temporal_unit.as_ptr(),
                temporal_unit.len(),
                ptr::null_mut(),
            ))?;
            aom::aom_codec_get_frame(&mut *self.0, &mut ptr::null()).as_ref()
        }
        .ok_or_else(|| create_error("the temporal unit shows no picture"))?;
        let size = PictureSize::new(image.d_w, image.d_h);
        if image.fmt != aom::AOM_IMG_FMT_I420
            || image.monochrome != 0
            || size != size.to_encodable()
        {
            return Err(create_error(
                "the picture is not 8-bit 4:2:0 with even sides",
            ));
        }
        let plane_sizes = size.get_plane_sizes();
        let sources = std::array::from_fn(|index| {
            let (PictureSize { width, height }, stride) =
                (plane_sizes[index], image.stride[index] as usize);
            let length = (height as usize - 1) * stride + width as usize;
            // SAFETY: Each plane of an I420 image has `height` rows of `width` bytes, `stride` apart.
            let samples = unsafe { slice::from_raw_parts(image.planes[index], length) };
            (samples, stride)
        });
        Ok(Picture::from_strided_planes(size, sources))
    }
}

impl Drop for Av1Decoder {
    fn drop(&mut self) {
        // SAFETY: The context is initialized, and is not used afterwards.
        unsafe { aom::aom_codec_destroy(&mut *self.0) };
    }
}

/// A few bytes can declare a frame of 65,536 pixels a side, for which libaom would allocate memory.
fn validate_sizes(mut temporal_unit: &[u8]) -> Result<(), DecodeError> {
    while !temporal_unit.is_empty() {
        let obu = Obu::read(&mut temporal_unit)
            .filter(|obu| obu.get_type() != obu_type::RESERVED)
            .ok_or_else(|| create_error("an OBU is truncated or has an invalid header"))?;
        if obu.get_type() == obu_type::SEQUENCE_HEADER {
            let header = parse_sequence_header(obu)
                .map_err(|_| create_error("the sequence header is invalid"))?;
            header.max_size.validate().map_err(create_error)?;
        }
    }
    Ok(())
}

fn check_status(status: aom::aom_codec_err_t) -> Result<(), DecodeError> {
    if status == aom::AOM_CODEC_OK {
        return Ok(());
    }
    // SAFETY: libaom returns a static string for every status.
    let message = unsafe { CStr::from_ptr(aom::aom_codec_err_to_string(status)) };
    Err(create_error(message.to_string_lossy()))
}

fn create_error(reason: impl ToString) -> DecodeError {
    DecodeError::Av1(reason.to_string())
}
