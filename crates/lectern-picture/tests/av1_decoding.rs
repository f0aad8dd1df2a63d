//! Reads AV1 that ffmpeg encoded, whole and damaged.

use std::process::Command;

use lectern_picture::av1::{is_keyframe, read_sequence_header};
use lectern_picture::{PictureSize, VideoDecoder};

fn encode_keyframe(size: &str, options: &str) -> Vec<u8> {
    let arguments = format!(
        "-f lavfi -i testsrc2=s={size} -frames:v 1 -c libaom-av1 -usage realtime -cpu-used 8 {options} -f obu -"
    );
    let output = Command::new("ffmpeg")
        .args(arguments.split_whitespace())
        .output()
        .expect("ffmpeg must be installed");
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    output.stdout
}

#[test]
fn sequence_header_is_read_with_any_timing_information() {
    for timing in ["unspecified", "constant", "model"] {
        let keyframe = encode_keyframe("322x182", &format!("-aom-params timing-info={timing}"));
        let expected_size = PictureSize::new(322, 182);
        let header = read_sequence_header(&keyframe).unwrap();
        assert_eq!((header.profile, header.max_size), (0, expected_size));
        assert!(is_keyframe(&keyframe));
        assert_eq!(
            VideoDecoder::new()
                .unwrap()
                .decode(&keyframe)
                .unwrap()
                .get_size(),
            expected_size
        );
    }
}

#[test]
fn unsupported_or_damaged_frame_is_an_error_after_which_a_keyframe_decodes() {
    let keyframe = encode_keyframe("64x48", "");
    let mut decoder = VideoDecoder::new().unwrap();
    let expected = decoder.decode(&keyframe).unwrap();
    for (data, expected_text) in [
        (encode_keyframe("4100x16", ""), "4100x16"),
        (
            encode_keyframe("64x48", "-pix_fmt yuv420p10le"),
            "8-bit 4:2:0",
        ),
        (encode_keyframe("64x48", "-pix_fmt yuv444p"), "8-bit 4:2:0"),
        (keyframe[..keyframe.len() - 1].to_vec(), "truncated"),
    ] {
        let error = decoder.decode(&data).unwrap_err();
        assert!(error.to_string().contains(expected_text), "{error}");
    }
    for index in 0..keyframe.len().min(200) {
        let mut damaged = keyframe.clone();
        damaged[index] ^= 1 << (index % 8);
        _ = decoder.decode(&damaged);
        assert_eq!(decoder.decode(&keyframe).unwrap(), expected, "byte {index}");
    }
}
