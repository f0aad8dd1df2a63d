//! NAL units in Annex B format.

use h264_reader::nal::sei::{HeaderType, SeiReader};
use h264_reader::rbsp::{BitRead, BitReader, ByteReader};
use memchr::memmem;

/// The four-byte start code that precedes each NAL unit.
pub const START_CODE: [u8; 4] = [0, 0, 0, 1];
/// The bits of `nal_unit_type` in the first byte of a NAL unit.
pub const NAL_TYPE_MASK: u8 = 0x1f;

/// Values of `nal_unit_type`.
pub mod nal_type {
    /// A slice of a picture that is not an IDR picture.
    pub const SLICE: u8 = 1;
    /// A slice of an IDR picture.
    pub const IDR_SLICE: u8 = 5;
    /// Supplemental enhancement information.
    pub const SEI: u8 = 6;
    /// A sequence parameter set.
    pub const SPS: u8 = 7;
    /// A picture parameter set.
    pub const PPS: u8 = 8;
    /// An access unit delimiter.
    pub const DELIMITER: u8 = 9;
    /// An aggregation packet of RFC 6184.
    pub const STAP_A: u8 = 24;
    /// A fragmentation unit of RFC 6184.
    pub const FU_A: u8 = 28;
}

/// Iterates over the non-empty NAL units of Annex B `data`, without their start codes.
pub fn split_nal_units(data: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut offsets = memmem::find_iter(data, &START_CODE[1..]).peekable();
    std::iter::from_fn(move || {
        let start = offsets.next()? + START_CODE.len() - 1;
        Some(&data[start..offsets.peek().copied().unwrap_or(data.len())])
    })
    .filter_map(|padded| Some(&padded[..=padded.iter().rposition(|&byte| byte != 0)?]))
}

/// Returns the `nal_unit_type` of a non-empty `nal_unit`.
pub fn get_nal_type(nal_unit: &[u8]) -> u8 {
    nal_unit[0] & NAL_TYPE_MASK
}

/// Returns whether a non-empty `nal_unit` is a slice.
pub fn is_slice(nal_unit: &&[u8]) -> bool {
    matches!(
        get_nal_type(nal_unit),
        nal_type::SLICE | nal_type::IDR_SLICE
    )
}

/// Iterates over the Exp-Golomb fields that follow the first `skipped_bits` of the payload.
pub fn read_fields(nal_unit: &[u8], skipped_bits: u32) -> impl Iterator<Item = u32> {
    let mut reader = BitReader::new(ByteReader::skipping_h264_header(nal_unit));
    let is_readable = reader.skip(skipped_bits, "prefix").is_ok();
    std::iter::from_fn(move || is_readable.then(|| reader.read_ue("field").ok())?)
}

/// Returns the `frame_num` of `slice`, which has `bit_count` bits and follows no `colour_plane_id`.
pub fn read_frame_number(slice: &[u8], bit_count: u32) -> Option<u32> {
    let mut reader = BitReader::new(ByteReader::skipping_h264_header(slice));
    for name in ["first_mb_in_slice", "slice_type", "pic_parameter_set_id"] {
        reader.read_ue(name).ok()?;
    }
    reader.read_var(bit_count, "frame_num").ok()
}

/// Returns whether the access unit `data` has a recovery point SEI message.
pub fn has_recovery_point(data: &[u8]) -> bool {
    split_nal_units(data)
        .take_while(|nal_unit| !is_slice(nal_unit))
        .filter(|nal_unit| get_nal_type(nal_unit) == nal_type::SEI)
        .any(|nal_unit| has_recovery_point_message(&nal_unit[1..]))
}

/// The same for the `payload` after the header of an SEI NAL unit. H.265 has the same syntax.
pub fn has_recovery_point_message(payload: &[u8]) -> bool {
    let mut buffer = Vec::new();
    let mut reader = SeiReader::from_rbsp_bytes(ByteReader::without_skip(payload), &mut buffer);
    std::iter::from_fn(|| Some(reader.next().ok()??.payload_type))
        .any(|payload_type| payload_type == HeaderType::RecoveryPoint)
}

/// Returns the profile, the constraint flags and the level of the first SPS in `keyframe`.
pub fn read_profile_level_id(keyframe: &[u8]) -> Option<[u8; 3]> {
    let sps = split_nal_units(keyframe).find(|nal_unit| get_nal_type(nal_unit) == nal_type::SPS)?;
    sps[1..].first_chunk().copied()
}
