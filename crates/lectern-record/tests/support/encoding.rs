//! Frames from ffmpeg's encoders, for the tests of recording and of export.

use std::process::Command;
use std::time::Duration;

use lectern_rtp::convert_to_ticks;
use lectern_types::{
    FrameIndex, GrantId, LocalTime, MediaKind, OutputFrame, PictureCodec, SceneId,
};

pub const AV1_OPTIONS: &str = "-c libaom-av1 -usage realtime -cpu-used 8 -lag-in-frames 0 -g 90";

/// Runs ffmpeg or ffprobe, which must report no error, and returns its standard output.
pub fn run_tool(command: &mut Command) -> Vec<u8> {
    let output = command
        .args(["-hide_banner", "-v", "error"])
        .output()
        .expect("ffmpeg must be installed");
    assert!(
        output.status.success() && output.stderr.is_empty(),
        "{command:?}: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    output.stdout
}

/// Encodes the filter graph `source`, and returns its frames in decoding order, timed from 0.
///
/// Pictures are H.264 unless `options` begin with [`AV1_OPTIONS`].
pub fn encode_with_ffmpeg(
    grant: GrantId,
    kind: MediaKind,
    source: &str,
    options: &str,
) -> Vec<OutputFrame> {
    let (picture_codec, suffix) = match options.starts_with(AV1_OPTIONS) {
        true => (PictureCodec::Av1, ".ivf"),
        false => (PictureCodec::H264, ".ts"),
    };
    let file = tempfile::NamedTempFile::with_suffix(suffix).unwrap();
    let codec = if kind == MediaKind::Audio {
        "libopus"
    } else {
        "libx264"
    };
    let mut command = Command::new("ffmpeg");
    command.args(["-y", "-f", "lavfi", "-i", source, "-c", codec]);
    run_tool(command.args(options.split_whitespace()).arg(file.path()));
    let copy_stream = |format| {
        let mut command = Command::new("ffmpeg");
        command.arg("-i").arg(file.path());
        run_tool(command.args(["-map", "0", "-c", "copy", "-f", format, "-"]))
    };
    let mut stream = bytes::Bytes::from(copy_stream("data"));
    let packets = String::from_utf8(copy_stream("framecrc")).unwrap();
    let time_base = packets
        .lines()
        .find_map(|line| line.strip_prefix("#tb 0: 1/"));
    let clock_rate: u32 = time_base.unwrap().parse().unwrap();
    (0..)
        .zip(packets.lines().filter(|line| !line.starts_with('#')))
        .map(|(index, line)| {
            let fields: Vec<_> = line.split(',').map(str::trim).collect();
            let time = Duration::from_secs(fields[2].parse().unwrap()) / clock_rate;
            OutputFrame {
                grant,
                kind,
                index: FrameIndex(index),
                capture_time: LocalTime::default() + time,
                rtp_timestamp: convert_to_ticks(kind, time.as_micros() as i64),
                reference_distance: line.contains("F=0x0").into(),
                scene: SceneId(0),
                data: stream.split_to(fields[4].parse().unwrap()),
                codec: picture_codec,
            }
        })
        .collect()
}
