//! Converts Opus, H.264 and AV1 to and from the forms that Matroska stores.

use bytes::BufMut;
use h264_reader::nal::UnitType;
use lectern_picture::av1::{Obu, TEMPORAL_DELIMITER, obu_type, read_sequence_header, split_obus};
use lectern_picture::h264::{find_nal_units, read_sps, split_nal_units};
use lectern_picture::identify_codec;
use lectern_rtp::get_clock_rate;
use lectern_types::{MediaKind, PictureCodec};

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

/// The picture size and the decoder configuration record of a stream.
pub(crate) struct PictureFormat {
    pub codec_id: &'static str,
    pub width: u32,
    pub height: u32,
    /// The width in square pixels.
    pub display_width: u32,
    pub decoder_configuration: Vec<u8>,
}

/// Returns the format that `keyframe` declares, or `None` if its headers are missing or invalid.
pub(crate) fn read_picture_format(keyframe: &[u8]) -> Option<PictureFormat> {
    match identify_codec(keyframe) {
        PictureCodec::H264 => read_h264_format(keyframe),
        PictureCodec::Av1 => read_av1_format(keyframe),
    }
}

fn read_av1_format(keyframe: &[u8]) -> Option<PictureFormat> {
    let header = read_sequence_header(keyframe)?;
    let mut record = vec![
        0x81, // Marker and version
        header.profile << 5 | header.level_index,
        header.tier << 7 | 0b1100, // 8 bits and 4:2:0, as all AV1 on air has
        0,                         // No initial presentation delay
    ];
    header.obu.write_with_size(&mut record);
    Some(PictureFormat {
        codec_id: "V_AV1",
        width: header.max_size.width,
        height: header.max_size.height,
        display_width: header.max_size.width,
        decoder_configuration: record,
    })
}

fn read_h264_format(keyframe: &[u8]) -> Option<PictureFormat> {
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
        codec_id: "V_MPEG4/ISO/AVC",
        width,
        height,
        display_width: (display_width.round() as u32).max(1),
        decoder_configuration: record,
    })
}

/// Replaces the start codes of H.264 with NAL unit lengths, or removes AV1's temporal delimiter.
pub(crate) fn convert_to_stored_form(picture: &[u8]) -> Vec<u8> {
    let mut data = Vec::with_capacity(picture.len());
    match identify_codec(picture) {
        PictureCodec::H264 => split_nal_units(picture).for_each(|unit| {
            data.put_u32(unit.len() as u32);
            data.put_slice(unit);
        }),
        PictureCodec::Av1 => split_obus(picture)
            .filter(|obu| obu.get_type() != obu_type::TEMPORAL_DELIMITER)
            .for_each(|obu| obu.write_with_size(&mut data)),
    }
    data
}

/// Reverses [`convert_to_stored_form`], and returns the codec, or `None` if a length is invalid.
pub(crate) fn convert_from_stored_form(data: &mut Vec<u8>) -> Option<PictureCodec> {
    // No NAL unit has 16 MiB, so its length begins with a zero byte, as a start code does.
    let codec = identify_codec(data);
    match codec {
        PictureCodec::H264 => convert_to_annex_b(data)?,
        PictureCodec::Av1 => {
            let mut remainder = &data[..];
            while !remainder.is_empty() {
                Obu::read(&mut remainder)?;
            }
            data.splice(..0, TEMPORAL_DELIMITER);
        }
    }
    Some(codec)
}

fn convert_to_annex_b(mut data: &mut [u8]) -> Option<()> {
    while !data.is_empty() {
        let (prefix, rest) = data.split_first_chunk_mut()?;
        let length = u32::from_be_bytes(std::mem::replace(prefix, [0, 0, 0, 1]));
        data = rest.get_mut(length as usize..).filter(|_| length > 0)?;
    }
    Some(())
}
