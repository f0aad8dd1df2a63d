//! Finds a keyframe that lacks its last slices. No header says how many slices a picture has.

use h264_reader::nal::sps::{ChromaFormat, FrameMbsFlags, SeqParameterSet};
use lectern_picture::VideoDecoder;
use lectern_picture::h264::read_sps;

/// The pixels of a 4096x2304 picture, the largest that the decoder accepts.
const MAX_PIXEL_COUNT: u64 = 4096 * 2304;

/// Returns whether `keyframe` yields a picture, or `None` if the decoder does not support its format.
pub(crate) fn check_keyframe(keyframe: &[u8]) -> Option<bool> {
    read_sps(keyframe).filter(is_supported)?;
    Some(VideoDecoder::new().ok()?.decode(keyframe).is_ok())
}

fn is_supported(sps: &SeqParameterSet) -> bool {
    const BASELINE_MAIN_AND_HIGH: [u8; 3] = [66, 77, 100];
    BASELINE_MAIN_AND_HIGH.contains(&sps.profile_idc.into())
        && sps.chroma_info.chroma_format == ChromaFormat::YUV420
        && sps.frame_mbs_flags == FrameMbsFlags::Frames
        && (sps.pixel_dimensions())
            .is_ok_and(|(width, height)| u64::from(width) * u64::from(height) <= MAX_PIXEL_COUNT)
}
