//! Finds the pictures of an H.265 stream at which an intra refresh starts.
//!
//! H.265 marks them with a recovery point SEI message, which is optional. x265
//! writes none, and only repeats its parameter sets there.

use lectern_picture::h264::{has_recovery_point_message, split_nal_units};

const VIDEO_PARAMETER_SET: u8 = 32;
const PREFIX_SEI: u8 = 39;
const NAL_HEADER_BYTES: usize = 2;
/// Part of the list of options that x265 writes into an SEI message beside its parameter sets.
const X265_OPTION: &[u8] = b" intra-refresh ";

#[derive(Clone, Default)]
pub(super) struct RefreshDetector {
    /// Whether a video parameter set has arrived since the previous picture, and before that picture.
    has_parameter_set: bool,
    had_parameter_set: bool,
}

impl RefreshDetector {
    /// Returns whether the newest picture had parameter sets.
    pub fn had_parameter_set(&self) -> bool {
        self.had_parameter_set
    }

    /// Returns whether a picture starts in `payload` that begins a refresh, unless it is a keyframe.
    pub fn detect_refresh(&mut self, payload: &[u8]) -> bool {
        let mut is_announced = false;
        for unit in split_nal_units(payload) {
            let body = unit.get(NAL_HEADER_BYTES..).unwrap_or_default();
            match unit[0] >> 1 {
                VIDEO_PARAMETER_SET => self.has_parameter_set = true,
                PREFIX_SEI => {
                    is_announced |= has_recovery_point_message(body)
                        || (body.windows(X265_OPTION.len())).any(|text| text == X265_OPTION);
                }
                // A slice whose `first_slice_segment_in_pic_flag` is set.
                0..VIDEO_PARAMETER_SET if body.first() >= Some(&0x80) => {
                    let has_parameter_set = std::mem::take(&mut self.has_parameter_set);
                    // Parameter sets that accompany every picture mark nothing.
                    let is_repeated =
                        std::mem::replace(&mut self.had_parameter_set, has_parameter_set);
                    return is_announced || has_parameter_set && !is_repeated;
                }
                _ => {}
            }
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PARAMETER_SET: &[u8] = b"\0\0\x01\x40\x01\x0c";
    const RECOVERY_POINT: &[u8] = b"\0\0\x01\x4e\x01\x06\x01\x44\x80";
    const X265_OPTIONS: &[u8] = b"\0\0\x01\x4e\x01\x05\x0f intra-refresh \x80";
    const SLICE: &[u8] = b"\0\0\x01\x02\x01\xd0";

    #[test]
    fn refresh_starts_at_a_recovery_point_or_at_parameter_sets_that_not_every_picture_has() {
        let mut detector = RefreshDetector::default();
        for (units, expected) in [
            (&[SLICE][..], false),
            (&[RECOVERY_POINT, SLICE], true),
            (&[PARAMETER_SET, SLICE], true),
            (&[PARAMETER_SET, SLICE], false),
            (&[PARAMETER_SET, X265_OPTIONS, SLICE], true),
            (&[SLICE], false),
            (&[PARAMETER_SET], false),
            (&[SLICE], true),
        ] {
            assert_eq!(
                detector.detect_refresh(&units.concat()),
                expected,
                "{units:?}"
            );
        }
    }
}
