//! H.264 encoding at a quantizer that the caller chooses for each frame.
//!
//! The `openh264` crate's encoder exposes neither a live quantizer, temporal layers nor CABAC, so
//! this module calls the C interface.

use std::ffi::c_int;
use std::ptr;
use std::sync::Arc;

use lectern_picture::{AccessUnit, Picture, PictureSize};
use openh264_sys2 as sys;
use sys::source::APILoader;

use super::PictureEncoder;
use crate::CodecError;

/// The H.264 code point of BT.709 primaries, transfer characteristics and matrix coefficients.
const BT709_CODE_POINT: u8 = 1;

/// The settings of an [`H264Encoder`] that are fixed for its lifetime.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EncoderConfig {
    /// The size of every picture.
    pub size: PictureSize,
    /// Frames per second, which determines the stream's level.
    pub frame_rate: u32,
    /// Enables scroll detection and the other tools for text, in place of those for camera video.
    pub is_screen_mode: bool,
    /// The number of dyadic temporal layers: 1 to 4, and at most 2 in screen mode.
    pub temporal_layer_count: u8,
    /// Uses CABAC in place of CAVLC.
    pub has_cabac: bool,
    /// The number of slices, each encoded on its own thread: 1 to 4.
    pub slice_count: u8,
}

impl EncoderConfig {
    /// Returns OpenH264's default settings: camera mode, CAVLC, one layer and one slice.
    pub fn new(size: PictureSize, frame_rate: u32) -> Self {
        Self {
            size,
            frame_rate,
            is_screen_mode: false,
            temporal_layer_count: 1,
            has_cabac: false,
            slice_count: 1,
        }
    }
}

/// An OpenH264 encoder with rate control turned off.
pub struct H264Encoder {
    handle: *mut sys::ISVCEncoder,
    config: EncoderConfig,
    parameters: sys::SEncParamExt,
}

// SAFETY: the encoder instance has no thread affinity, and every call to it requires `&mut self`.
unsafe impl Send for H264Encoder {}

/// Calls a method of the encoder's vtable and converts its status to a `Result`.
macro_rules! call_encoder {
    ($handle:expr, $method:ident $(, $argument:expr)*) => {
        check_status(
            stringify!($method),
            (**$handle).$method.expect("OpenH264 fills its vtable")($handle $(, $argument)*),
        )
    };
}

impl H264Encoder {
    /// Creates an encoder whose first frame is a keyframe.
    pub fn new(config: EncoderConfig) -> Result<Self, CodecError> {
        let mut handle = ptr::null_mut();
        // SAFETY: `handle` is a valid location for the new instance's address.
        check_status("WelsCreateSVCEncoder", unsafe {
            APILoader::WelsCreateSVCEncoder(&mut handle)
        })?;
        let mut encoder = Self {
            handle,
            config,
            parameters: sys::SEncParamExt::default(),
        };
        let mut log_level = sys::WELS_LOG_QUIET;
        // SAFETY: `handle` is a live instance, and each pointer has the type that its call expects.
        unsafe {
            call_encoder!(
                handle,
                SetOption,
                sys::ENCODER_OPTION_TRACE_LEVEL,
                (&raw mut log_level).cast()
            )?;
            call_encoder!(handle, GetDefaultParams, &mut encoder.parameters)?;
            apply_config(&mut encoder.parameters, config);
            call_encoder!(handle, InitializeExt, &encoder.parameters)?;
            // Initialization adjusts some values. Passing the old ones with a quantizer would reset it.
            call_encoder!(
                handle,
                GetOption,
                sys::ENCODER_OPTION_SVC_ENCODE_PARAM_EXT,
                (&raw mut encoder.parameters).cast()
            )?;
        }
        Ok(encoder)
    }

    /// Returns the settings that the encoder was created with.
    pub fn get_config(&self) -> EncoderConfig {
        self.config
    }

    /// Encodes `picture` at `quantizer` (0 to 51). After an error the encoder must be replaced.
    ///
    /// With temporal layers, `quantizer` applies to the top layer and lower layers get finer ones.
    /// In screen mode a scene change becomes a keyframe even without `force_keyframe`.
    pub fn encode(
        &mut self,
        picture: &Picture,
        quantizer: u8,
        force_keyframe: bool,
    ) -> Result<AccessUnit, CodecError> {
        assert_eq!(
            picture.get_size(),
            self.config.size,
            "the picture size differs from config.size"
        );
        let width = self.parameters.iPicWidth;
        let [luma, blue, red] = picture.get_planes().map(|plane| plane.as_ptr().cast_mut());
        let source = sys::SSourcePicture {
            iColorFormat: sys::videoFormatI420 as c_int,
            iStride: [width, width / 2, width / 2, 0],
            pData: [luma, blue, red, ptr::null_mut()],
            iPicWidth: width,
            iPicHeight: self.parameters.iPicHeight,
            ..Default::default()
        };
        self.parameters.sSpatialLayers[0].iDLayerQp = quantizer.into();
        let mut output = sys::SFrameBSInfo::default();
        // SAFETY: `handle` is a live instance. It only reads the planes, whose sizes were checked
        // above, and `output` is copied before the next call invalidates its buffers.
        let unit = unsafe {
            call_encoder!(
                self.handle,
                SetOption,
                sys::ENCODER_OPTION_SVC_ENCODE_PARAM_EXT,
                (&raw mut self.parameters).cast()
            )?;
            if force_keyframe {
                call_encoder!(self.handle, ForceIntraFrame, true)?;
            }
            call_encoder!(self.handle, EncodeFrame, &source, &mut output)?;
            copy_access_unit(&output)
        };
        Ok(unit)
    }
}

impl PictureEncoder for H264Encoder {
    fn encode_picture(
        &mut self,
        picture: &Arc<Picture>,
        quantizer: f64,
        chain_index: u16,
    ) -> Result<AccessUnit, CodecError> {
        self.encode(picture, quantizer.round().min(51.0) as u8, chain_index == 0)
    }
}

impl Drop for H264Encoder {
    fn drop(&mut self) {
        // SAFETY: `handle` is a live instance and is not used again. Its destructor uninitializes it.
        unsafe { APILoader::WelsDestroySVCEncoder(self.handle) }
    }
}

fn check_status(function_name: &str, status: c_int) -> Result<(), CodecError> {
    match status {
        0 => Ok(()),
        _ => Err(CodecError::Encode(format!(
            "OpenH264 {function_name} returned status {status}"
        ))),
    }
}

fn apply_config(parameters: &mut sys::SEncParamExt, config: EncoderConfig) {
    parameters.iUsageType = if config.is_screen_mode {
        sys::SCREEN_CONTENT_REAL_TIME
    } else {
        sys::CAMERA_VIDEO_REAL_TIME
    };
    parameters.iPicWidth = config.size.width as c_int;
    parameters.iPicHeight = config.size.height as c_int;
    parameters.fMaxFrameRate = config.frame_rate as f32;
    parameters.iRCMode = sys::RC_OFF_MODE;
    parameters.iTemporalLayerNum = config.temporal_layer_count.into();
    parameters.eSpsPpsIdStrategy = sys::CONSTANT_ID;
    parameters.iMultipleThreadIdc = config.slice_count.into();
    // Load balancing moves slice boundaries by measured time, which makes the output nondeterministic.
    parameters.bUseLoadBalancing = false;
    parameters.bEnableLongTermReference = false;
    parameters.iEntropyCodingModeFlag = config.has_cabac.into();
    parameters.bEnableFrameSkip = false;
    parameters.bEnableAdaptiveQuant = false;
    parameters.bEnableBackgroundDetection = false;
    parameters.bEnableSceneChangeDetect = config.is_screen_mode;

    let layer = &mut parameters.sSpatialLayers[0];
    layer.iVideoWidth = parameters.iPicWidth;
    layer.iVideoHeight = parameters.iPicHeight;
    layer.fFrameRate = parameters.fMaxFrameRate;
    if config.slice_count > 1 {
        layer.sSliceArgument.uiSliceMode = sys::SM_FIXEDSLCNUM_SLICE;
        layer.sSliceArgument.uiSliceNum = config.slice_count.into();
    }
    layer.bVideoSignalTypePresent = true;
    layer.bFullRange = false;
    layer.bColorDescriptionPresent = true;
    layer.uiColorPrimaries = BT709_CODE_POINT;
    layer.uiTransferCharacteristics = BT709_CODE_POINT;
    layer.uiColorMatrix = BT709_CODE_POINT;
}

/// Concatenates the NAL units of all layers in `output`.
///
/// # Safety
///
/// `output` must come from the latest successful `EncodeFrame` call of a live encoder.
unsafe fn copy_access_unit(output: &sys::SFrameBSInfo) -> AccessUnit {
    let layers = &output.sLayerInfo[..output.iLayerNum as usize];
    let mut data = Vec::with_capacity(output.iFrameSizeInBytes as usize);
    for layer in layers {
        // SAFETY: a layer has `iNalCount` lengths, and its buffer holds those NAL units in sequence.
        data.extend_from_slice(unsafe {
            let lengths =
                std::slice::from_raw_parts(layer.pNalLengthInByte, layer.iNalCount as usize);
            std::slice::from_raw_parts(layer.pBsBuf, lengths.iter().sum::<c_int>() as usize)
        });
    }
    AccessUnit {
        data,
        is_keyframe: output.eFrameType == sys::videoFrameTypeIDR,
    }
}
