//! Builds H.264 delta frames that repeat the previous picture (clauses 7.3.2.2 to 7.3.4).

use std::io;

use h264_reader::nal::UnitType;
use h264_reader::nal::sps::{FrameMbsFlags, PicOrderCntType, SeqParameterSet};
use h264_reader::rbsp::{BitWrite, BitWriter, ByteWriter};
use lectern_picture::h264::{find_nal_units, read_sps};

const PPS_NAL_HEADER: u8 = 0x68;
const REFERENCE_SLICE_NAL_HEADER: u8 = 0x61;
const P_SLICE_TYPE: u32 = 5;
/// A skip frame has its own PPS, so that its syntax is independent of the encoder's settings.
/// If the encoder uses this ID too, its next keyframe restores its PPS.
const PPS_ID: u32 = 255;

type PayloadWriter<'a> = BitWriter<ByteWriter<&'a mut Vec<u8>>>;

/// Returns whether the recorder inserted the Annex B `access_unit` to repeat a static screen.
///
/// Only other skip frames depend on it, and a keyframe precedes the next received frame.
pub fn is_skip_frame(access_unit: &[u8]) -> bool {
    const MAX_SKIP_FRAME_BYTES: usize = 32;
    // The Exp-Golomb code of `PPS_ID` starts with these two bytes.
    access_unit.starts_with(&[0, 0, 0, 1, PPS_NAL_HEADER, 0, 0x80])
        && access_unit.len() <= MAX_SKIP_FRAME_BYTES
}

/// Builds the skip frames that may follow one keyframe.
pub(crate) struct SkipFrameBuilder {
    sps: SeqParameterSet,
    macroblock_count: u32,
}

impl SkipFrameBuilder {
    /// Returns `None` if `keyframe` is no IDR picture, or its stream is interlaced, has picture order
    /// count type 1 or separate color planes, or allows no delta frames. Only an RTP input can.
    pub(crate) fn new(keyframe: &[u8]) -> Option<Self> {
        find_nal_units(keyframe, UnitType::SliceLayerWithoutPartitioningIdr).next()?;
        let sps = read_sps(keyframe)?;
        let is_supported = !matches!(sps.pic_order_cnt, PicOrderCntType::TypeOne { .. })
            && matches!(sps.frame_mbs_flags, FrameMbsFlags::Frames)
            && !sps.chroma_info.separate_colour_plane_flag
            && sps.max_num_ref_frames > 0;
        let macroblock_count = sps
            .pic_width_in_mbs()
            .checked_mul(sps.pic_height_in_map_units())?;
        is_supported.then_some(Self {
            sps,
            macroblock_count,
        })
    }

    /// Returns the Annex B access unit that is `keyframe_distance` frames after the keyframe.
    pub(crate) fn build_frame(&self, keyframe_distance: u32) -> io::Result<Vec<u8>> {
        let mut data = Vec::new();
        self.write_pps(start_nal_unit(&mut data, PPS_NAL_HEADER))?;
        self.write_slice(
            start_nal_unit(&mut data, REFERENCE_SLICE_NAL_HEADER),
            keyframe_distance,
        )?;
        Ok(data)
    }

    fn write_pps(&self, mut writer: PayloadWriter<'_>) -> io::Result<()> {
        writer.write_ue(PPS_ID)?;
        writer.write_ue(self.sps.id().id().into())?;
        writer.write::<2, u8>(0)?; // CAVLC, no bottom field order
        writer.write_ue(0)?; // num_slice_groups_minus1
        writer.write_ue(0)?; // num_ref_idx_l0_default_active_minus1
        writer.write_ue(0)?; // num_ref_idx_l1_default_active_minus1
        writer.write::<3, u8>(0)?; // No weighted prediction
        writer.write_se(0)?; // pic_init_qp_minus26
        writer.write_se(0)?; // pic_init_qs_minus26
        writer.write_se(0)?; // chroma_qp_index_offset
        writer.write::<3, u8>(0b100)?; // Deblocking control, no constrained intra, no redundant pictures
        writer.write_rbsp_trailing_bits()
    }

    fn write_slice(&self, mut writer: PayloadWriter<'_>, keyframe_distance: u32) -> io::Result<()> {
        let frame_number_bits = u32::from(self.sps.log2_max_frame_num());
        writer.write_ue(0)?; // first_mb_in_slice
        writer.write_ue(P_SLICE_TYPE)?;
        writer.write_ue(PPS_ID)?;
        writer.write_var(
            frame_number_bits,
            keyframe_distance % (1 << frame_number_bits),
        )?;
        if let PicOrderCntType::TypeZero {
            log2_max_pic_order_cnt_lsb_minus4,
        } = self.sps.pic_order_cnt
        {
            let order_bits = u32::from(log2_max_pic_order_cnt_lsb_minus4) + 4;
            writer.write_var(order_bits, 2 * keyframe_distance % (1 << order_bits))?;
        }
        writer.write::<3, u8>(0)?; // Default reference count, list order and marking
        writer.write_se(0)?; // slice_qp_delta
        writer.write_ue(1)?; // disable_deblocking_filter_idc
        writer.write_ue(self.macroblock_count)?; // mb_skip_run
        writer.write_rbsp_trailing_bits()
    }
}

fn start_nal_unit(data: &mut Vec<u8>, nal_header: u8) -> PayloadWriter<'_> {
    data.extend([0, 0, 0, 1, nal_header]);
    BitWriter::new(ByteWriter::new(data))
}
