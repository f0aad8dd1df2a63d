//! The H.264 bitstream: NAL units, parameter sets and dependencies.

mod analyzer;
pub(crate) mod decoder;
mod nal;
mod repetition;
mod sps;

pub use analyzer::{AnalyzedFrame, H264Analyzer, H264Error};
pub use nal::{
    NAL_TYPE_MASK, START_CODE, get_nal_type, has_recovery_point, has_recovery_point_message,
    is_slice, nal_type, read_fields, read_frame_number, read_profile_level_id, split_nal_units,
};
pub use repetition::renumber_keyframe;
pub use sps::{find_nal_units, read_sps};
