//! The sequence header, up to the frame size (AV1 specification, section 5.5).

use h264_reader::rbsp::{BitRead, BitReader, BitReaderError};
use lectern_types::PictureSize;

use super::obu::{Obu, obu_type, split_obus};

/// The highest `seq_level_idx` that has only the main tier.
const MAX_SINGLE_TIER_LEVEL_INDEX: u32 = 7;

/// What containers and session descriptions state about a coded video sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SequenceHeader<'a> {
    /// The sequence header itself.
    pub obu: Obu<'a>,
    /// `seq_profile`, which is 0 for the main profile.
    pub profile: u8,
    /// `seq_level_idx` of the first operating point.
    pub level_index: u8,
    /// `seq_tier` of the first operating point.
    pub tier: u8,
    /// The size of the largest frame.
    pub max_size: PictureSize,
}

/// Returns the first sequence header in the temporal unit `data`.
pub fn read_sequence_header(data: &[u8]) -> Option<SequenceHeader<'_>> {
    let obu = split_obus(data).find(|obu| obu.get_type() == obu_type::SEQUENCE_HEADER)?;
    parse_sequence_header(obu).ok()
}

/// Returns whether the temporal unit `data` has a sequence header and starts with a shown key frame.
pub fn is_keyframe(data: &[u8]) -> bool {
    // `show_existing_frame` is 0, `frame_type` is KEY_FRAME and `show_frame` is 1.
    const SHOWN_KEY_FRAME_BITS: u8 = 0b0001;
    split_obus(data)
        .skip_while(|obu| obu.get_type() != obu_type::SEQUENCE_HEADER)
        .find(|obu| matches!(obu.get_type(), obu_type::FRAME | obu_type::FRAME_HEADER))
        .and_then(|obu| obu.payload.first())
        .is_some_and(|byte| byte >> 4 == SHOWN_KEY_FRAME_BITS)
}

pub(super) fn parse_sequence_header(obu: Obu<'_>) -> Result<SequenceHeader<'_>, BitReaderError> {
    let mut reader = BitReader::new(obu.payload);
    let mut read = |bit_count, name| reader.read_var::<u32>(bit_count, name);
    let profile = read(3, "seq_profile")?;
    read(1, "still_picture")?;
    let (level_index, tier) = match read(1, "reduced_still_picture_header")? {
        0 => read_operating_points(&mut read)?,
        _ => (read(5, "seq_level_idx")?, 0),
    };
    let width_bit_count = read(4, "frame_width_bits_minus_1")? + 1;
    let height_bit_count = read(4, "frame_height_bits_minus_1")? + 1;
    Ok(SequenceHeader {
        obu,
        profile: profile as u8,
        level_index: level_index as u8,
        tier: tier as u8,
        max_size: PictureSize::new(
            read(width_bit_count, "max_frame_width_minus_1")? + 1,
            read(height_bit_count, "max_frame_height_minus_1")? + 1,
        ),
    })
}

/// Reads the timing information and the operating points, and returns the first level and tier.
fn read_operating_points(
    read: &mut impl FnMut(u32, &'static str) -> Result<u32, BitReaderError>,
) -> Result<(u32, u32), BitReaderError> {
    let mut buffer_delay_bit_count = None;
    if read(1, "timing_info_present_flag")? == 1 {
        read(32, "num_units_in_display_tick")?;
        read(32, "time_scale")?;
        if read(1, "equal_picture_interval")? == 1 {
            let mut leading_zero_count = 0;
            while read(1, "num_ticks_per_picture_minus_1")? == 0 {
                leading_zero_count += 1;
            }
            read(leading_zero_count, "num_ticks_per_picture_minus_1")?;
        }
        if read(1, "decoder_model_info_present_flag")? == 1 {
            buffer_delay_bit_count = Some(read(5, "buffer_delay_length_minus_1")? + 1);
            read(32, "num_units_in_decoding_tick")?;
            read(5, "buffer_removal_time_length_minus_1")?;
            read(5, "frame_presentation_time_length_minus_1")?;
        }
    }
    let has_display_delay = read(1, "initial_display_delay_present_flag")? == 1;
    let mut first_point = None;
    for _ in 0..=read(5, "operating_points_cnt_minus_1")? {
        read(12, "operating_point_idc")?;
        let level_index = read(5, "seq_level_idx")?;
        let tier = read(
            (level_index > MAX_SINGLE_TIER_LEVEL_INDEX).into(),
            "seq_tier",
        )?;
        first_point.get_or_insert((level_index, tier));
        if let Some(bit_count) = buffer_delay_bit_count
            && read(1, "decoder_model_present_for_this_op")? == 1
        {
            read(bit_count, "decoder_buffer_delay")?;
            read(bit_count, "encoder_buffer_delay")?;
            read(1, "low_delay_mode_flag")?;
        }
        if has_display_delay && read(1, "initial_display_delay_present_for_this_op")? == 1 {
            read(4, "initial_display_delay_minus_1")?;
        }
    }
    Ok(first_point.unwrap_or_default())
}
