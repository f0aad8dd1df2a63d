//! Converts Opus and Annex B H.264 to the forms that Matroska stores.

use bytes::BufMut;
use h264_reader::nal::sps::SeqParameterSet;
use h264_reader::nal::{Nal, NalHeader, RefNal, UnitType};
use lectern_rtp::{get_clock_rate, split_nal_units};
use lectern_types::MediaKind;

/// A stereo Opus decoder also decodes mono packets, so this suits every source.
pub(crate) const OPUS_CHANNEL_COUNT: u8 = 2;

/// Returns the identification header of RFC 7845, section 5.1.
pub(crate) fn build_opus_header() -> Vec<u8> {
    let mut header = b"OpusHead".to_vec();
    header.put_slice(&[1, OPUS_CHANNEL_COUNT]); // Version and channel count
    header.put_u16_le(0); // Pre-skip
    header.put_u32_le(get_clock_rate(MediaKind::Audio));
    header.put_i16_le(0); // Output gain
    header.put_u8(0); // Channel mapping family
    header
}

/// The picture size and the `AVCDecoderConfigurationRecord` of a stream.
pub(crate) struct PictureFormat {
    pub width: u32,
    pub height: u32,
    pub decoder_configuration: Vec<u8>,
}

fn find_units(access_unit: &[u8], unit_type: UnitType) -> Vec<&[u8]> {
    split_nal_units(access_unit)
        .filter(|unit| {
            NalHeader::new(unit[0]).is_ok_and(|header| header.nal_unit_type() == unit_type)
        })
        .collect()
}

/// Returns the first SPS of `keyframe`, or `None` if it is missing or invalid.
pub(crate) fn read_sps(keyframe: &[u8]) -> Option<SeqParameterSet> {
    let unit = *find_units(keyframe, UnitType::SeqParameterSet).first()?;
    SeqParameterSet::from_bits(RefNal::new(unit, &[], true).rbsp_bits()).ok()
}

/// Returns the format that `keyframe` declares, or `None` if it has no valid SPS.
pub(crate) fn read_picture_format(keyframe: &[u8]) -> Option<PictureFormat> {
    let (width, height) = read_sps(keyframe)?.pixel_dimensions().ok()?;
    let sps_units = find_units(keyframe, UnitType::SeqParameterSet);

    let mut record = vec![1]; // Version
    record.put_slice(sps_units[0].get(1..4)?); // Profile, constraint flags and level
    record.put_u8(0xff); // Four-byte NAL unit lengths
    for (reserved_bits, units) in [
        (0xe0, &sps_units),
        (0, &find_units(keyframe, UnitType::PicParameterSet)),
    ] {
        record.put_u8(reserved_bits | units.len() as u8);
        for unit in units {
            record.put_u16(unit.len() as u16);
            record.put_slice(unit);
        }
    }
    Some(PictureFormat {
        width,
        height,
        decoder_configuration: record,
    })
}

/// Replaces the start codes of an access unit with NAL unit lengths.
pub(crate) fn convert_to_length_prefixed(access_unit: &[u8]) -> Vec<u8> {
    let mut data = Vec::with_capacity(access_unit.len());
    for unit in split_nal_units(access_unit) {
        data.put_u32(unit.len() as u32);
        data.put_slice(unit);
    }
    data
}
