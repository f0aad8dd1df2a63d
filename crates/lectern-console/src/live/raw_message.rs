//! The message in which a client sends a raw picture or a screen's sound.

use lectern_codec::{ChromaLayout, ColorMatrix, Picture, PictureSize};

use crate::error::ApiError;

const FORMAT_RGBA: u8 = 0;
const FORMAT_I420: u8 = 1;
const FORMAT_NV12: u8 = 2;
const FORMAT_SOUND: u8 = 3;
/// One second of sound.
const MAX_SAMPLE_COUNT: usize = 48_000;

pub(super) enum RawMessage {
    Picture {
        picture: Picture,
        is_scene_change: bool,
    },
    Sound {
        rtp_timestamp: u32,
        samples: Vec<f32>,
    },
}

/// Parses a size or a timestamp (4 bytes), a scene change flag, a format, a color matrix, a byte
/// of padding, and pixels or samples.
pub(super) fn parse_raw_message(message: &[u8]) -> Result<RawMessage, ApiError> {
    let (&[first_word @ .., scene_flag, format, matrix, _], data) = message
        .split_first_chunk::<8>()
        .ok_or_else(|| ApiError::bad_request("the picture has no header"))?;
    let first_word = u32::from_be_bytes(first_word);
    let size = PictureSize::new(first_word >> 16, first_word & 0xffff);
    let matrix = match matrix {
        0 => ColorMatrix::Bt709,
        _ => ColorMatrix::Bt601,
    };
    let picture = match format {
        FORMAT_RGBA => Picture::try_from_rgba(size, data),
        FORMAT_I420 => Picture::try_from_yuv(size, data, ChromaLayout::Planar, matrix),
        FORMAT_NV12 => Picture::try_from_yuv(size, data, ChromaLayout::Interleaved, matrix),
        FORMAT_SOUND => return parse_sound(first_word, data),
        _ => {
            return Err(ApiError::bad_request(format!(
                "invalid format {format}: expected 0 to {FORMAT_SOUND}"
            )));
        }
    };
    Ok(RawMessage::Picture {
        picture: picture.map_err(ApiError::bad_request)?,
        is_scene_change: scene_flag != 0,
    })
}

pub(super) fn is_sound_message(message: &[u8]) -> bool {
    matches!(message, [_, _, _, _, _, FORMAT_SOUND, ..])
}

fn parse_sound(rtp_timestamp: u32, data: &[u8]) -> Result<RawMessage, ApiError> {
    match data.as_chunks() {
        (words, []) if words.len() <= MAX_SAMPLE_COUNT => Ok(RawMessage::Sound {
            rtp_timestamp,
            samples: words.iter().copied().map(f32::from_le_bytes).collect(),
        }),
        _ => Err(ApiError::bad_request(format!(
            "invalid sound length {}: expected up to {MAX_SAMPLE_COUNT} samples of 4 bytes",
            data.len()
        ))),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn picture_is_accepted_only_with_a_valid_size_and_length(width in 0..40_u8, height in 0..40_u8, missing_byte_count in 0..2_usize, format in 0..3_u8, matrix in 0..2_u8) {
            let mut message = vec![0, width, 0, height, 1, format, matrix, 0];
            let bits_per_pixel = if format == FORMAT_RGBA { 32 } else { 12 };
            message.resize(8 + usize::from(width) * usize::from(height) * bits_per_pixel / 8 - missing_byte_count, 200);
            let result = parse_raw_message(&message);
            if missing_byte_count > 0 || width.min(height) == 0 {
                prop_assert!(result.is_err());
            } else if width.min(height) >= 16 && (width | height) % 2 == 0 {
                let Ok(RawMessage::Picture { picture, is_scene_change }) = result else { panic!("no picture") };
                prop_assert_eq!(picture.get_size(), PictureSize::new(width.into(), height.into()));
                prop_assert!(is_scene_change);
            }
        }

        #[test]
        fn arbitrary_messages_do_not_panic(mut message in proptest::collection::vec(any::<u8>(), 0..64), format in 0..5_u8) {
            if let Some(byte) = message.get_mut(5) {
                *byte = format;
            }
            let is_sound = matches!(parse_raw_message(&message), Ok(RawMessage::Sound { .. }));
            prop_assert_eq!(is_sound, format == FORMAT_SOUND && message.len() >= 8 && message.len() % 4 == 0);
        }
    }

    #[test]
    fn red_is_the_same_in_every_format() {
        let parse_color = |format, matrix, parts: &[Vec<u8>]| {
            let message = [vec![0, 16, 0, 16, 0, format, matrix, 0], parts.concat()].concat();
            let Ok(RawMessage::Picture { picture, .. }) = parse_raw_message(&message) else {
                panic!("no picture")
            };
            picture.get_planes().map(|plane| plane[9])
        };
        for color in [
            parse_color(FORMAT_RGBA, 0, &[[255, 0, 0, 255].repeat(256)]),
            parse_color(
                FORMAT_I420,
                1,
                &[vec![81; 256], vec![90; 64], vec![240; 64]],
            ),
            parse_color(FORMAT_NV12, 0, &[vec![63; 256], [102, 240].repeat(64)]),
        ] {
            let mut pairs = std::iter::zip(color, [63, 102, 240]);
            assert!(
                pairs.all(|(actual, expected)| actual.abs_diff(expected) <= 1),
                "{color:?}"
            );
        }
    }
}
