//! Converts Opus and Annex B H.264 to and from the forms that Matroska stores.

use bytes::BufMut;
use h264_reader::nal::UnitType;
use lectern_picture::h264::{find_nal_units, read_sps, split_nal_units};
use lectern_rtp::get_clock_rate;
use lectern_types::MediaKind;

/// A stereo Opus decoder also decodes mono packets, so this suits every source.
pub(crate) const OPUS_CHANNEL_COUNT: u8 = 2;
/// Baseline, Main and Extended, whose configuration record has no chroma format or bit depth.
const PROFILES_WITHOUT_EXTENSION: [u8; 3] = [66, 77, 88];
const MAX_SPS_COUNT: usize = 31;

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
    /// The width in square pixels.
    pub display_width: u32,
    pub decoder_configuration: Vec<u8>,
}

/// Returns the format that `keyframe` declares, or `None` if it has no valid SPS and PPS.
pub(crate) fn read_picture_format(keyframe: &[u8]) -> Option<PictureFormat> {
    let sps = read_sps(keyframe)?;
    let (width, height) = sps.pixel_dimensions().ok()?;
    let (sample_width, sample_height) = sps
        .vui_parameters
        .as_ref()
        .and_then(|vui| vui.aspect_ratio_info.as_ref()?.get())
        .unwrap_or((1, 1));
    let display_width = f64::from(width) * f64::from(sample_width) / f64::from(sample_height);

    let profile = u8::from(sps.profile_idc);
    let mut record = vec![1]; // Version
    record.put_slice(&[profile, sps.constraint_flags.into(), sps.level_idc]);
    record.put_u8(0xff); // Four-byte NAL unit lengths
    for (unit_type, reserved_bits, max_count) in [
        (UnitType::SeqParameterSet, 0xe0, MAX_SPS_COUNT),
        (UnitType::PicParameterSet, 0, u8::MAX.into()),
    ] {
        let units: Vec<_> = find_nal_units(keyframe, unit_type)
            .take(max_count)
            .collect();
        if units.is_empty() {
            return None;
        }
        record.put_u8(reserved_bits | units.len() as u8);
        for unit in units {
            record.put_u16(unit.len().try_into().ok()?);
            record.put_slice(unit);
        }
    }
    if !PROFILES_WITHOUT_EXTENSION.contains(&profile) {
        let chroma = &sps.chroma_info;
        record.put_u8(0xfc | chroma.chroma_format.to_u32() as u8);
        record.put_u8(0xf8 | chroma.bit_depth_luma_minus8);
        record.put_u8(0xf8 | chroma.bit_depth_chroma_minus8);
        record.put_u8(0); // No SPS extensions
    }
    (width > 0 && height > 0).then(|| PictureFormat {
        width,
        height,
        display_width: (display_width.round() as u32).max(1),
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

/// Replaces NAL unit lengths with start codes. Returns `None` if a length is invalid.
pub(crate) fn convert_to_annex_b(mut data: &mut [u8]) -> Option<()> {
    while !data.is_empty() {
        let (prefix, rest) = data.split_first_chunk_mut()?;
        let length = u32::from_be_bytes(std::mem::replace(prefix, [0, 0, 0, 1]));
        data = rest.get_mut(length as usize..).filter(|_| length > 0)?;
    }
    Some(())
}
