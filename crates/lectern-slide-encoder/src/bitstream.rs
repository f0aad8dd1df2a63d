//! NAL units, parameter sets and slice headers (H.264 clause 7.3).

use lectern_picture::{AccessUnit, PictureSize};

const FRAME_NUMBER_BITS: u32 = 8;
/// The value of `pic_init_qp`, from which each slice's quantizer is a difference.
const INITIAL_QUANTIZER: i32 = 26;

/// Writes the payload of one NAL unit, most significant bit first.
#[derive(Default)]
struct BitWriter {
    bytes: Vec<u8>,
    partial_byte: u8,
    partial_bit_count: u8,
}

impl BitWriter {
    fn write_bit(&mut self, bit: bool) {
        self.partial_byte = self.partial_byte << 1 | u8::from(bit);
        self.partial_bit_count = (self.partial_bit_count + 1) % 8;
        if self.partial_bit_count == 0 {
            self.bytes.push(self.partial_byte);
        }
    }

    fn write_bits(&mut self, bit_count: u32, value: u32) {
        for index in (0..bit_count).rev() {
            self.write_bit(value >> index & 1 == 1);
        }
    }

    /// Writes `ue(v)`, an unsigned Exp-Golomb code.
    fn write_unsigned(&mut self, value: u32) {
        self.write_bits(2 * (value + 1).ilog2() + 1, value + 1);
    }

    /// Writes `se(v)`, a signed Exp-Golomb code.
    fn write_signed(&mut self, value: i32) {
        self.write_unsigned(2 * value.unsigned_abs() - u32::from(value > 0));
    }

    fn align_with(&mut self, bit: bool) {
        while self.partial_bit_count != 0 {
            self.write_bit(bit);
        }
    }

    /// Adds the stop bit, the start code and emulation prevention bytes.
    fn into_nal_unit(mut self) -> Vec<u8> {
        self.write_bit(true);
        self.align_with(false);
        wrap_nal_unit(&self.bytes)
    }
}

/// Adds the start code and emulation prevention bytes to a `payload` that has its stop bit.
pub(super) fn wrap_nal_unit(payload: &[u8]) -> Vec<u8> {
    let mut unit = vec![0, 0, 0, 1];
    for &byte in payload {
        if byte <= 3 && unit.ends_with(&[0, 0]) {
            unit.push(3);
        }
        unit.push(byte);
    }
    unit
}

fn start_nal_unit(nal_unit_type: u32) -> BitWriter {
    let mut writer = BitWriter::default();
    writer.write_bits(3, 3); // forbidden_zero_bit, nal_ref_idc
    writer.write_bits(5, nal_unit_type);
    writer
}

/// Returns the SPS and the PPS of a Main profile stream that displays pictures of `size`.
fn write_parameter_sets(size: PictureSize, chroma_offset: i8) -> Vec<u8> {
    [
        write_sequence_parameters(size),
        write_picture_parameters(chroma_offset),
    ]
    .concat()
}

fn write_sequence_parameters(size: PictureSize) -> Vec<u8> {
    let (column_count, row_count) = (size.width.div_ceil(16), size.height.div_ceil(16));
    let mut writer = start_nal_unit(7);
    writer.write_bits(8, 77); // profile_idc
    writer.write_bits(8, 0x40); // constraint_set1_flag
    writer.write_bits(
        8,
        if column_count * row_count <= 8192 {
            40
        } else {
            51
        },
    ); // level_idc
    writer.write_unsigned(0); // seq_parameter_set_id
    writer.write_unsigned(FRAME_NUMBER_BITS - 4);
    writer.write_unsigned(2); // pic_order_cnt_type: output order is decoding order
    writer.write_unsigned(1); // max_num_ref_frames
    writer.write_bit(false); // gaps_in_frame_num_value_allowed_flag
    writer.write_unsigned(column_count - 1);
    writer.write_unsigned(row_count - 1);
    writer.write_bits(3, 0b111); // frame_mbs_only, direct_8x8_inference and frame_cropping flags
    for margin in [
        0,
        16 * column_count - size.width,
        0,
        16 * row_count - size.height,
    ] {
        writer.write_unsigned(margin / 2);
    }
    writer.write_bit(true); // vui_parameters_present_flag
    writer.write_bits(3, 0b001); // aspect_ratio_info, overscan_info and video_signal_type flags
    writer.write_bits(3, 5); // video_format: unspecified
    writer.write_bits(2, 0b01); // video_full_range and colour_description_present flags
    writer.write_bits(24, 0x01_01_01); // BT.709 primaries, transfer characteristics and matrix
    writer.write_bits(5, 0); // no chroma location, timing, HRD parameters or picture structure
    writer.write_bits(2, 0b11); // bitstream_restriction and motion_vectors_over_pic_boundaries flags
    writer.write_unsigned(0); // max_bytes_per_pic_denom
    writer.write_unsigned(0); // max_bits_per_mb_denom
    writer.write_unsigned(13); // log2_max_mv_length_horizontal
    writer.write_unsigned(11); // log2_max_mv_length_vertical
    writer.write_unsigned(0); // max_num_reorder_frames
    writer.write_unsigned(1); // max_dec_frame_buffering
    writer.into_nal_unit()
}

fn write_picture_parameters(chroma_offset: i8) -> Vec<u8> {
    let mut writer = start_nal_unit(8);
    writer.write_unsigned(0); // pic_parameter_set_id
    writer.write_unsigned(0); // seq_parameter_set_id
    writer.write_bits(2, 0b10); // CABAC, no bottom field order
    writer.write_unsigned(0); // num_slice_groups_minus1
    writer.write_unsigned(0); // num_ref_idx_l0_default_active_minus1
    writer.write_unsigned(0); // num_ref_idx_l1_default_active_minus1
    writer.write_bits(3, 0); // no weighted prediction
    writer.write_signed(0); // pic_init_qp_minus26
    writer.write_signed(0); // pic_init_qs_minus26
    writer.write_signed(chroma_offset.into()); // chroma_qp_index_offset
    writer.write_bits(3, 0b100); // deblocking control, no constrained intra, no redundant pictures
    writer.into_nal_unit()
}

/// The slice header fields that are equal in all slices of a picture.
#[derive(Clone, Copy)]
pub(super) struct PictureHeader {
    /// The `idr_pic_id` of a keyframe, or `None` for a delta frame.
    pub keyframe_id: Option<u8>,
    pub frame_number: u8,
    pub quantizer: u8,
    /// What is added to `quantizer` for chroma. It is constant from a keyframe to the next.
    pub chroma_offset: i8,
    pub is_deblocked: bool,
}

/// Starts the NAL unit of the slice that begins at macroblock `first_index`.
pub(super) fn start_slice(header: PictureHeader, first_index: usize) -> Vec<u8> {
    let (nal_unit_type, slice_type) = if header.keyframe_id.is_some() {
        (5, 7)
    } else {
        (1, 5)
    };
    let mut writer = start_nal_unit(nal_unit_type);
    writer.write_unsigned(first_index as u32);
    writer.write_unsigned(slice_type);
    writer.write_unsigned(0); // pic_parameter_set_id
    writer.write_bits(FRAME_NUMBER_BITS, header.frame_number.into());
    if let Some(keyframe_id) = header.keyframe_id {
        writer.write_unsigned(keyframe_id.into());
        writer.write_bits(2, 0); // no_output_of_prior_pics and long_term_reference flags
    } else {
        writer.write_bits(3, 0); // default reference count, list order and marking
        writer.write_unsigned(0); // cabac_init_idc
    }
    writer.write_signed(i32::from(header.quantizer) - INITIAL_QUANTIZER);
    writer.write_unsigned(u32::from(!header.is_deblocked)); // disable_deblocking_filter_idc
    if header.is_deblocked {
        writer.write_signed(0); // slice_alpha_c0_offset_div2
        writer.write_signed(0); // slice_beta_offset_div2
    }
    writer.align_with(true);
    writer.bytes
}

/// Returns `size` extended to whole macroblocks.
pub(super) fn get_coded_size(size: PictureSize) -> PictureSize {
    PictureSize::new(
        size.width.next_multiple_of(16),
        size.height.next_multiple_of(16),
    )
}

/// Returns the NAL units `slices`, after the parameter sets if they are a keyframe.
pub(super) fn write_access_unit(
    header: PictureHeader,
    display_size: PictureSize,
    slices: &[u8],
) -> AccessUnit {
    let is_keyframe = header.keyframe_id.is_some();
    let mut data = if is_keyframe {
        write_parameter_sets(display_size, header.chroma_offset)
    } else {
        Vec::new()
    };
    data.extend_from_slice(slices);
    AccessUnit { data, is_keyframe }
}
