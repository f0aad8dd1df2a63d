//! The dependencies between the access units of one H.264 stream.

use std::collections::BTreeMap;

use bytes::Bytes;
use lectern_types::{InputFrame, LocalTime};

use super::nal::{START_CODE, get_nal_type, is_slice, nal_type, read_fields, split_nal_units};

const REFERENCE_IDC_MASK: u8 = 0x60;
const MAX_PARAMETER_SET_BYTES: usize = 1024;
/// Profile, constraint flags and level, which precede the ID in an SPS.
const SPS_PREFIX_BITS: u32 = 24;

/// An access unit whose reference chain is complete.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AnalyzedFrame {
    /// Distance in frames back to the newest reference frame, or 0 for a keyframe.
    pub reference_distance: u16,
    /// Whether no later frame depends on this one.
    pub is_discardable: bool,
    /// Annex B with four-byte start codes. A keyframe includes its SPS and PPS.
    pub data: Bytes,
}

impl AnalyzedFrame {
    /// Adds the timing that makes this access unit a station's input.
    pub fn into_frame(self, capture_time: LocalTime, rtp_timestamp: u32) -> InputFrame {
        InputFrame {
            capture_time,
            rtp_timestamp,
            reference_distance: self.reference_distance,
            is_discardable: self.is_discardable,
            data: self.data,
            ..InputFrame::default()
        }
    }
}

/// The reason why an access unit cannot be decoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum H264Error {
    /// The data holds no slice. Its parameter sets were stored.
    #[error("the data holds no H.264 slice")]
    NoSlice,
    /// A frame since the last keyframe is missing.
    #[error("a reference frame is missing")]
    MissingReference,
    /// No SPS or no PPS has arrived.
    #[error(
        "no SPS and PPS have arrived in the stream; repeat them with each keyframe \
         (ffmpeg: -bsf:v h264_mp4toannexb with -c:v copy, otherwise -bsf:v dump_extra; \
         GStreamer: rtph264pay config-interval=-1)"
    )]
    MissingParameterSets,
}

/// Follows one H.264 stream, makes its keyframes self-contained and finds each frame's dependency.
#[derive(Default)]
pub struct H264Analyzer {
    /// The newest parameter sets by NAL type and ID.
    parameter_sets: BTreeMap<(u8, u8), Vec<u8>>,
    /// Distance from the next frame to the newest reference frame. `None` until a keyframe arrives.
    next_reference_distance: Option<u16>,
}

impl H264Analyzer {
    /// Records that frames were lost, so that the frames before the next keyframe are refused.
    pub fn handle_gap(&mut self) {
        self.next_reference_distance = None;
    }

    /// Analyzes the next access unit, given in Annex B format. Its NAL units are left unchanged.
    pub fn analyze_frame(&mut self, data: &[u8]) -> Result<AnalyzedFrame, H264Error> {
        let nal_units: Vec<&[u8]> = split_nal_units(data).collect();
        let has_parameter_set = nal_units.iter().any(is_parameter_set);
        for parameter_set in nal_units.iter().copied().filter(is_parameter_set) {
            self.store_parameter_set(parameter_set);
        }
        let slice = nal_units
            .iter()
            .copied()
            .find(is_slice)
            .ok_or(H264Error::NoSlice)?;
        let chain_distance = self.next_reference_distance.take();
        let (reference_distance, data) = if get_nal_type(slice) == nal_type::IDR_SLICE {
            (0, self.complete_keyframe(nal_units)?)
        } else {
            (
                chain_distance.ok_or(H264Error::MissingReference)?,
                join_nal_units(&nal_units),
            )
        };
        let is_discardable = slice[0] & REFERENCE_IDC_MASK == 0 && !has_parameter_set;
        self.next_reference_distance = if is_discardable {
            reference_distance.checked_add(1)
        } else {
            Some(1)
        };
        Ok(AnalyzedFrame {
            reference_distance,
            is_discardable,
            data,
        })
    }

    fn store_parameter_set(&mut self, nal_unit: &[u8]) {
        let nal_type = get_nal_type(nal_unit);
        let skipped_bits = if nal_type == nal_type::SPS {
            SPS_PREFIX_BITS
        } else {
            0
        };
        if let Some(Ok(id)) = read_fields(nal_unit, skipped_bits).next().map(u8::try_from)
            && nal_unit.len() <= MAX_PARAMETER_SET_BYTES
        {
            self.parameter_sets
                .insert((nal_type, id), nal_unit.to_vec());
        }
    }

    /// Joins the NAL units of a keyframe, with the stored parameter sets unless it has its own.
    fn complete_keyframe<'a>(&'a self, mut nal_units: Vec<&'a [u8]>) -> Result<Bytes, H264Error> {
        if !has_sps_and_pps(&nal_units) {
            nal_units.retain(|nal_unit| !is_parameter_set(nal_unit));
            let index = usize::from(get_nal_type(nal_units[0]) == nal_type::DELIMITER);
            nal_units.splice(
                index..index,
                self.parameter_sets.values().map(Vec::as_slice),
            );
        }
        if has_sps_and_pps(&nal_units) {
            Ok(join_nal_units(&nal_units))
        } else {
            Err(H264Error::MissingParameterSets)
        }
    }
}

fn has_sps_and_pps(nal_units: &[&[u8]]) -> bool {
    [nal_type::SPS, nal_type::PPS].into_iter().all(|expected| {
        nal_units
            .iter()
            .any(|nal_unit| get_nal_type(nal_unit) == expected)
    })
}

fn join_nal_units(nal_units: &[&[u8]]) -> Bytes {
    let parts: Vec<&[u8]> = nal_units
        .iter()
        .flat_map(|&unit| [&START_CODE, unit])
        .collect();
    parts.concat().into()
}

fn is_parameter_set(nal_unit: &&[u8]) -> bool {
    matches!(get_nal_type(nal_unit), nal_type::SPS | nal_type::PPS)
}
