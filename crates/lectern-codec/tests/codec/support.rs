//! Helpers shared by the codec tests.

use std::io::Write;
use std::process::Command;
use std::time::Duration;

use lectern_codec::{ScreenPipeline, ScreenSettings, VideoDecoder};
use lectern_generator::{ClipEntry, create_screen_pipeline, record_clip};
use lectern_types::{InputFrame, LocalTime, MediaRates};

pub const START: LocalTime = LocalTime::from_micros(1_000_000);
pub const FULL_RATES: MediaRates = MediaRates {
    audio_kbps: 64,
    video_kbps: 1500,
    screen_kbps: 2000,
};
pub const REDUCED_RATES: MediaRates = MediaRates {
    audio_kbps: 64,
    video_kbps: 1100,
    screen_kbps: 1100,
};

pub fn create_screen(settings: impl Into<ScreenSettings>) -> ScreenPipeline {
    create_screen_pipeline(START, 1, FULL_RATES, settings.into()).unwrap()
}

pub fn record_screen(settings: impl Into<ScreenSettings>, duration_s: u64) -> Vec<ClipEntry> {
    record_clip(
        &mut create_screen(settings),
        Duration::from_secs(duration_s),
    )
    .unwrap()
}

pub fn get_frames(clip: &[ClipEntry]) -> Vec<InputFrame> {
    clip.iter()
        .filter_map(|entry| entry.frame.clone())
        .collect()
}

pub fn count_bytes(frames: &[InputFrame]) -> usize {
    frames.iter().map(|frame| frame.data.len()).sum()
}

/// Asserts that `frames` take 95% to 100% of `nominal_kbps` over `duration_s`.
pub fn assert_rate(frames: &[InputFrame], duration_s: u64, nominal_kbps: u32) {
    let rate_kbps = count_bytes(frames) as f64 / 125.0 / duration_s as f64;
    assert!(
        (0.95..=1.0).contains(&(rate_kbps / f64::from(nominal_kbps))),
        "{rate_kbps} kbit/s for a nominal {nominal_kbps}"
    );
}

/// Splits `frames` before each keyframe.
pub fn split_groups(frames: &[InputFrame]) -> impl Iterator<Item = &[InputFrame]> {
    frames.chunk_by(|_, next| next.reference_distance != 0)
}

/// Runs `program` (ffmpeg or ffprobe) on a file that holds `input`, and returns its standard output.
pub fn run_media_tool(program: &str, input: &[u8], arguments: &str) -> Vec<u8> {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(input).unwrap();
    let output = Command::new(program)
        .args(["-v", "error", "-i"])
        .arg(file.path())
        .args(arguments.split(' '))
        .output()
        .unwrap_or_else(|error| panic!("cannot run {program}: {error}"));
    assert!(
        output.status.success() && output.stderr.is_empty(),
        "{program}: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    output.stdout
}

/// Decodes `frames` with OpenH264 to one I420 buffer each.
pub fn decode_frames(frames: &[InputFrame]) -> Vec<Vec<u8>> {
    let mut decoder = VideoDecoder::new().unwrap();
    frames
        .iter()
        .map(|frame| decoder.decode(&frame.data).unwrap().get_planes().concat())
        .collect()
}

/// Decodes `frames` with ffmpeg to concatenated I420 pictures.
pub fn decode_with_ffmpeg(frames: &[InputFrame]) -> Vec<u8> {
    let stream: Vec<u8> = frames.iter().flat_map(|frame| frame.data.clone()).collect();
    run_media_tool("ffmpeg", &stream, "-vsync passthrough -f rawvideo -")
}
