//! Reads the sequence parameter set of a keyframe as tolerantly as decoders do.

use h264_reader::nal::sps::SeqParameterSet;
use h264_reader::nal::{NalHeader, UnitType};
use h264_reader::rbsp::{BitRead, BitReader, BitReaderError, ByteReader, Integer, Primitive};

use super::nal::{read_fields, split_nal_units};

/// A `level_idc` without limits, because encoders declare levels that their pictures exceed.
const UNDEFINED_LEVEL: u8 = 0xff;
/// The offset of `level_idc` in an SPS NAL unit.
const LEVEL_OFFSET: usize = 3;

/// Iterates over the NAL units of `unit_type` in Annex B `data`.
pub fn find_nal_units(data: &[u8], unit_type: UnitType) -> impl Iterator<Item = &[u8]> {
    split_nal_units(data).filter(move |unit| {
        NalHeader::new(unit[0]).is_ok_and(|header| header.nal_unit_type() == unit_type)
    })
}

/// Returns the SPS that the IDR picture `keyframe` uses, or else its first valid SPS.
///
/// Bytes after the stop bit, an invalid VUI and a level that is too low are accepted.
pub fn read_sps(keyframe: &[u8]) -> Option<SeqParameterSet> {
    let active_id = read_active_sps_id(keyframe);
    find_nal_units(keyframe, UnitType::SeqParameterSet)
        .filter_map(parse_sps)
        .min_by_key(|sps| Some(sps.id().id().into()) != active_id)
}

fn read_active_sps_id(keyframe: &[u8]) -> Option<u32> {
    let read_field = |unit, index| read_fields(unit, 0).nth(index);
    let slice = find_nal_units(keyframe, UnitType::SliceLayerWithoutPartitioningIdr).next()?;
    let pps_id = read_field(slice, 2)?;
    find_nal_units(keyframe, UnitType::PicParameterSet)
        .filter(|&pps| read_field(pps, 0) == Some(pps_id))
        .find_map(|pps| read_field(pps, 1))
}

fn parse_sps(unit: &[u8]) -> Option<SeqParameterSet> {
    let mut unit = unit.to_vec();
    let level_idc = std::mem::replace(unit.get_mut(LEVEL_OFFSET)?, UNDEFINED_LEVEL);
    let sps = [false, true].into_iter().find_map(|is_vui_ignored| {
        let reader = BitReader::new(ByteReader::skipping_h264_header(&unit[..]));
        SeqParameterSet::from_bits(TolerantReader {
            reader,
            is_vui_ignored,
        })
        .ok()
    })?;
    Some(SeqParameterSet { level_idc, ..sps })
}

/// Ignores what follows the last syntax element, and optionally the VUI.
struct TolerantReader<R> {
    reader: R,
    is_vui_ignored: bool,
}

type ReadResult<T> = Result<T, BitReaderError>;

impl<R: BitRead> BitRead for TolerantReader<R> {
    fn read_bit(&mut self, name: &'static str) -> ReadResult<bool> {
        let is_ignored = self.is_vui_ignored && name == "vui_parameters_present_flag";
        Ok(self.reader.read_bit(name)? && !is_ignored)
    }

    fn finish_rbsp(self) -> ReadResult<()> {
        Ok(())
    }

    fn read_ue(&mut self, name: &'static str) -> ReadResult<u32> {
        self.reader.read_ue(name)
    }

    fn read_se(&mut self, name: &'static str) -> ReadResult<i32> {
        self.reader.read_se(name)
    }

    fn read<const BITS: u32, I: Integer>(&mut self, name: &'static str) -> ReadResult<I> {
        self.reader.read::<BITS, I>(name)
    }

    fn read_var<I: Integer>(&mut self, bit_count: u32, name: &'static str) -> ReadResult<I> {
        self.reader.read_var(bit_count, name)
    }

    fn read_to<V: Primitive>(&mut self, name: &'static str) -> ReadResult<V> {
        self.reader.read_to(name)
    }

    fn skip(&mut self, bit_count: u32, name: &'static str) -> ReadResult<()> {
        self.reader.skip(bit_count, name)
    }

    fn byte_aligned(&self) -> bool {
        self.reader.byte_aligned()
    }

    fn has_more_rbsp_data(&mut self, name: &'static str) -> ReadResult<bool> {
        self.reader.has_more_rbsp_data(name)
    }

    fn finish_sei_payload(self) -> ReadResult<()> {
        self.reader.finish_sei_payload()
    }
}
