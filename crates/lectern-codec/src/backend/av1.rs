//! AV1 encoding with libaom's real-time mode, at a quantizer that the caller chooses for each frame.

use std::ffi::{CStr, c_int};
use std::mem::MaybeUninit;
use std::ptr;
use std::sync::Arc;

use libaom_sys as sys;

use super::PictureEncoder;
use crate::{AccessUnit, CodecError, Picture, PictureSize};

/// It does not depend on the host, so that the output does not.
const THREAD_COUNT: u32 = 4;

/// Tools that libaom enables by default, and that cost time but save under 1% at real-time speeds.
const DISABLED_OPTIONS: [&CStr; 19] = [
    c"aq-mode",
    c"enable-cfl-intra",
    c"enable-dist-wtd-comp",
    c"enable-dual-filter",
    c"enable-filter-intra",
    c"enable-global-motion",
    c"enable-interintra-comp",
    c"enable-intra-edge-filter",
    c"enable-intrabc",
    c"enable-masked-comp",
    c"enable-obmc",
    c"enable-order-hint",
    c"enable-paeth-intra",
    c"enable-rect-partitions",
    c"enable-ref-frame-mvs",
    c"enable-restoration",
    c"enable-smooth-intra",
    c"enable-tpl-model",
    c"enable-warped-motion",
];

const FIXED_OPTIONS: [(&CStr, &CStr); 11] = [
    // 3 updates the tables of symbol costs once a frame. The default takes a quarter of all time.
    (c"coeff-cost-upd-freq", c"3"),
    (c"mode-cost-upd-freq", c"3"),
    (c"mv-cost-upd-freq", c"3"),
    (c"dv-cost-upd-freq", c"3"),
    (c"max-reference-frames", c"3"),
    (c"use-intra-default-tx-only", c"1"),
    (c"sb-size", c"64"),
    (c"row-mt", c"1"),
    (c"color-primaries", c"bt709"),
    (c"transfer-characteristics", c"bt709"),
    (c"matrix-coefficients", c"bt709"),
];

/// This tuning is the only way to quantize chroma more finely than luma. The other options undo the rest of it.
const FINE_CHROMA_OPTIONS: [(&CStr, &CStr); 7] = [
    (c"tune", c"ssimulacra2"),
    (c"enable-qm", c"0"),
    (c"sharpness", c"0"),
    (c"deltaq-mode", c"0"),
    (c"dist-metric", c"psnr"),
    (c"enable-cdef", c"1"),
    (c"screen-detection-mode", c"1"),
];

/// Larger pictures get two tiles, which take 2% more bytes and let more of a frame run in parallel.
const MAX_TILE_WIDTH: u32 = 1280;

/// The settings of an [`Av1Encoder`] that are fixed for its lifetime.
#[derive(Clone, Copy)]
pub(crate) struct Av1Config {
    /// Enables palettes and the search for scrolling.
    pub is_screen_mode: bool,
    /// Quantizes chroma more finely than luma, as H.264 does at coarse quantizers.
    pub has_fine_chroma: bool,
    /// libaom's speeds, where 11 is the fastest.
    pub keyframe_speed: c_int,
    pub delta_speed: c_int,
}

/// A libaom encoder with rate control turned off.
pub(crate) struct Av1Encoder {
    context: Box<sys::aom_codec_ctx_t>,
    config: Av1Config,
    size: PictureSize,
    frame_count: i64,
}

// SAFETY: the encoder instance has no thread affinity, and every call to it requires `&mut self`.
unsafe impl Send for Av1Encoder {}

impl Av1Encoder {
    pub fn new(config: Av1Config, size: PictureSize) -> Result<Self, CodecError> {
        let mut encoder = Self {
            // SAFETY: a context has only integers and raw pointers, and libaom ignores a zeroed one.
            context: Box::new(unsafe { std::mem::zeroed() }),
            config,
            size,
            frame_count: 0,
        };
        let mut parameters = MaybeUninit::uninit();
        // SAFETY: the first call initializes `parameters` if it succeeds, and the second copies them.
        let status = unsafe {
            let interface = sys::aom_codec_av1_cx();
            let status = sys::aom_codec_enc_config_default(
                interface,
                parameters.as_mut_ptr(),
                sys::AOM_USAGE_REALTIME,
            );
            encoder.check_status("aom_codec_enc_config_default", status)?;
            let parameters = sys::aom_codec_enc_cfg_t {
                g_w: size.width,
                g_h: size.height,
                g_threads: THREAD_COUNT,
                g_lag_in_frames: 0,
                // With a constant rate libaom takes shortcuts that cost 0.2 dB of chroma.
                rc_end_usage: sys::AOM_VBR,
                rc_target_bitrate: 1000,
                rc_dropframe_thresh: 0,
                kf_mode: sys::AOM_KF_DISABLED,
                ..parameters.assume_init()
            };
            let version = sys::AOM_ENCODER_ABI_VERSION as c_int;
            sys::aom_codec_enc_init_ver(&mut *encoder.context, interface, &parameters, 0, version)
        };
        encoder.check_status("aom_codec_enc_init_ver", status)?;
        let disabled_options = DISABLED_OPTIONS.map(|name| (name, c"0"));
        for (name, value) in disabled_options.into_iter().chain(FIXED_OPTIONS) {
            encoder.set_option(name, value)?;
        }
        if config.has_fine_chroma {
            for (name, value) in FINE_CHROMA_OPTIONS {
                encoder.set_option(name, value)?;
            }
        }
        if size.width > MAX_TILE_WIDTH {
            encoder.set_option(c"tile-columns", c"1")?;
        }
        if config.is_screen_mode {
            encoder.set_option(c"tune-content", c"screen")?;
        } else {
            encoder.set_option(c"enable-palette", c"0")?;
        }
        Ok(encoder)
    }

    fn set_option(&mut self, name: &CStr, value: &CStr) -> Result<(), CodecError> {
        // SAFETY: the context is initialized, and both strings outlive the call.
        let status =
            unsafe { sys::aom_codec_set_option(&mut *self.context, name.as_ptr(), value.as_ptr()) };
        self.check_status("aom_codec_set_option", status)
    }

    fn check_status(
        &self,
        function_name: &str,
        status: sys::aom_codec_err_t,
    ) -> Result<(), CodecError> {
        if status == sys::AOM_CODEC_OK {
            return Ok(());
        }
        // SAFETY: libaom returns a static string for every status, and a detail is null or a
        // string that lasts until the next call with this context.
        let cause = unsafe {
            let detail = sys::aom_codec_error_detail(&*self.context);
            CStr::from_ptr(if detail.is_null() {
                sys::aom_codec_err_to_string(status)
            } else {
                detail
            })
        };
        Err(CodecError::Encode(format!(
            "libaom {function_name}: {}",
            cause.to_string_lossy()
        )))
    }
}

impl PictureEncoder for Av1Encoder {
    fn encode_picture(
        &mut self,
        picture: &Arc<Picture>,
        quantizer: f64,
        chain_index: u16,
    ) -> Result<AccessUnit, CodecError> {
        assert_eq!(picture.get_size(), self.size, "the picture size changed");
        let is_keyframe = chain_index == 0;
        let speed = if is_keyframe {
            self.config.keyframe_speed
        } else {
            self.config.delta_speed
        };
        for (control_id, value) in [
            (sys::AOME_SET_CPUUSED, speed),
            (
                sys::AV1E_SET_QUANTIZER_ONE_PASS,
                convert_quantizer(quantizer),
            ),
        ] {
            // SAFETY: the context is initialized, and both controls take an `int`.
            let status =
                unsafe { sys::aom_codec_control(&mut *self.context, control_id as c_int, value) };
            self.check_status("aom_codec_control", status)?;
        }
        let planes = picture.get_planes().map(|plane| plane.as_ptr().cast_mut());
        let flags = if is_keyframe {
            sys::AOM_EFLAG_FORCE_KF
        } else {
            0
        };
        let PictureSize { width, height } = self.size;
        // SAFETY: an image has only integers and raw pointers. It describes the unpadded planes of
        // `picture`, whose size was checked above, and libaom only copies them.
        let status = unsafe {
            let mut image = std::mem::zeroed();
            sys::aom_img_wrap(
                &mut image,
                sys::AOM_IMG_FMT_I420,
                width,
                height,
                1,
                planes[0],
            );
            image.planes = planes;
            sys::aom_codec_encode(
                &mut *self.context,
                &image,
                self.frame_count,
                1,
                flags.into(),
            )
        };
        self.check_status("aom_codec_encode", status)?;
        self.frame_count += 1;
        let (mut data, mut iterator) = (Vec::new(), ptr::null());
        // SAFETY: a packet and its buffer last until the next encoding, and `kind` selects the union's field.
        unsafe {
            while let Some(packet) =
                sys::aom_codec_get_cx_data(&mut *self.context, &mut iterator).as_ref()
            {
                if packet.kind == sys::AOM_CODEC_CX_FRAME_PKT {
                    let frame = &packet.data.frame;
                    data.extend_from_slice(std::slice::from_raw_parts(frame.buf.cast(), frame.sz));
                }
            }
        }
        Ok(AccessUnit { data, is_keyframe })
    }
}

impl Drop for Av1Encoder {
    fn drop(&mut self) {
        // SAFETY: the context is zeroed or initialized, and is not used again.
        unsafe { sys::aom_codec_destroy(&mut *self.context) };
    }
}

/// Returns libaom's quantizer, from 1 to 63, with the step size of the H.264 `quantizer`.
fn convert_quantizer(quantizer: f64) -> c_int {
    // AV1's table of step sizes is linear up to index 96, and about exponential from there.
    let step_size = 5.0 * (quantizer / 6.0).exp2();
    let table_index = if step_size <= 104.0 {
        step_size - 7.0
    } else {
        96.0 + 38.5 * (step_size / 104.0).log2()
    };
    (table_index / 4.0).round().clamp(1.0, 63.0) as c_int
}
