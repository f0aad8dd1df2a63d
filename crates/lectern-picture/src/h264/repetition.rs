//! Repeats an IDR picture. Consecutive ones must differ in `idr_pic_id` (H.264, section 7.4.3).

use std::io::Write;

use bytes::Bytes;
use h264_reader::nal::sps::{FrameMbsFlags, SeqParameterSet};
use h264_reader::rbsp::{BitRead, BitReader, BitWrite, BitWriter, ByteWriter, decode_nal};

use super::nal::{START_CODE, get_nal_type, nal_type, split_nal_units};
use super::sps::read_sps;

/// The fewest suffix bits in the Exp-Golomb code of a new ID. Encoders count their IDs from 0, so
/// the keyframe after a repetition does not have one this high.
const MIN_SUFFIX_BIT_COUNT: u32 = 12;

/// Returns the same picture as `keyframe` with another `idr_pic_id`, which also differs between
/// even and odd values of `repetition_index`. Returns `None` if the headers are invalid.
pub fn renumber_keyframe(keyframe: &[u8], repetition_index: u32) -> Option<Bytes> {
    let sps = read_sps(keyframe)?;
    let mut output = Vec::with_capacity(keyframe.len() + 64);
    for nal_unit in split_nal_units(keyframe) {
        output.extend_from_slice(&START_CODE);
        if get_nal_type(nal_unit) != nal_type::IDR_SLICE {
            output.extend_from_slice(nal_unit);
            continue;
        }
        let payload = renumber_slice(&decode_nal(nal_unit).ok()?, &sps, repetition_index)?;
        output.push(nal_unit[0]);
        ByteWriter::new(&mut output).write_all(&payload).ok()?;
        // A trailing `cabac_zero_word` ends with an emulation prevention byte.
        if output.ends_with(&[0]) {
            output.push(3);
        }
    }
    Some(output.into())
}

/// The new code is longer by whole bytes, so the slice data keeps its alignment and is not parsed.
fn renumber_slice(payload: &[u8], sps: &SeqParameterSet, repetition_index: u32) -> Option<Vec<u8>> {
    let mut reader = BitReader::new(payload);
    skip_to_picture_id(&mut reader, sps)?;
    let start_bit_offset = reader.bits_read();
    let old_code = reader.read_ue("idr_pic_id").ok()?.checked_add(1)?;
    let end_bit_offset = reader.bits_read();

    let top_bit = 1 << (MIN_SUFFIX_BIT_COUNT + old_code.ilog2() % 4);
    let new_code = top_bit + (old_code ^ (0x555 << (repetition_index % 2))) % top_bit;
    let get_bit = |offset: u64| payload[offset as usize / 8] << (offset % 8) >= 0x80;
    let mut writer = BitWriter::new(Vec::with_capacity(payload.len() + 4));
    for offset in 0..start_bit_offset {
        writer.write_bit(get_bit(offset)).ok()?;
    }
    writer.write_ue(new_code - 1).ok()?;
    for offset in end_bit_offset..end_bit_offset.next_multiple_of(8) {
        writer.write_bit(get_bit(offset)).ok()?;
    }
    let mut output = writer.into_writer();
    output.extend_from_slice(&payload[end_bit_offset.div_ceil(8) as usize..]);
    Some(output)
}

fn skip_to_picture_id(reader: &mut impl BitRead, sps: &SeqParameterSet) -> Option<()> {
    for name in ["first_mb_in_slice", "slice_type", "pic_parameter_set_id"] {
        reader.read_ue(name).ok()?;
    }
    if sps.chroma_info.separate_colour_plane_flag {
        reader.skip(2, "colour_plane_id").ok()?;
    }
    reader
        .skip(sps.log2_max_frame_num().into(), "frame_num")
        .ok()?;
    if matches!(sps.frame_mbs_flags, FrameMbsFlags::Fields { .. })
        && reader.read_bit("field_pic_flag").ok()?
    {
        reader.skip(1, "bottom_field_flag").ok()?;
    }
    Some(())
}
