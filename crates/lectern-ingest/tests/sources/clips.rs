//! Files with steps, unusual sound, damage or misleading metadata.

use super::*;

const CLIP: &[MediaKind] = &[MediaKind::Audio, MediaKind::Screen];

fn play_bytes(bytes: &[u8], kinds: &[MediaKind]) -> (Ingest, Arc<Recorder>, TempDir) {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("clip");
    std::fs::write(&path, bytes).unwrap();
    let (ingest, recorder) = start_ingest(Location::File(path), kinds);
    (ingest, recorder, directory)
}

/// Waits for `duration_s` of sound, and returns the time from its first sample to its last.
fn wait_for_sound(recorder: &Recorder, duration_s: f32) -> Duration {
    wait_until("the sound arrives", || {
        let samples = recorder.samples.lock().unwrap();
        Some(samples.get((duration_s * 48_000.0) as usize)?.0 - samples[0].0)
    })
}

#[test]
fn dts_and_truehd_in_a_transport_stream_are_audible() {
    for codec in ["dca", "truehd"] {
        let bytes = encode_bytes(&format!(
            "-f lavfi -i sine=r=48000 -ac 2 -t 1 -c:a {codec} -strict -2 -f mpegts"
        ));
        let (_ingest, recorder, _directory) = play_bytes(&bytes, &[MediaKind::Audio]);
        wait_for_sound(&recorder, 0.5);
        let level = recorder.get_peak_level();
        assert!((0.07..0.11).contains(&level), "{codec}: {level}");
    }
}

#[test]
fn mpeg_audio_continues_when_its_sample_rate_changes() {
    let source = describe_gray_source(25, "60");
    for codec in ["mp2", "libmp3lame"] {
        let parts = [44_100, 48_000].map(|rate| {
            encode_bytes(&format!(
                "{source} -f lavfi -i sine=r={rate} -t 1 -c:a {codec} -f mpegts"
            ))
        });
        let (_ingest, recorder, _directory) = play_bytes(&parts.concat(), CLIP);
        let duration = wait_for_sound(&recorder, 1.8);
        assert!(duration < Duration::from_secs(5), "{codec}: {duration:?}");
    }
}

#[test]
fn ten_channels_without_a_layout_are_heard() {
    let channels = format!("{}0.5*sin(4000*t)", "0|".repeat(9));
    let bytes = encode_bytes(&format!(
        "-f lavfi -i aevalsrc={channels} -t 1 -c:a pcm_s16le -f mov"
    ));
    let (ingest, recorder, _directory) = play_bytes(&bytes, &[MediaKind::Audio]);
    wait_for_sound(&recorder, 0.5);
    assert!((recorder.get_peak_level() - 0.25).abs() < 0.05);
    assert_eq!(ingest.get_problem(MediaKind::Audio), None);
}

#[test]
fn a_step_of_ten_minutes_is_removed_from_m2ts_and_program_streams() {
    const M2TS: &str = "-c:v libx264 -c:a ac3 -f mpegts -mpegts_m2ts_mode 1";
    for (options, offsets_s) in [(M2TS, [0, 600]), (M2TS, [600, 0]), ("-f vob", [0, 600])] {
        let parts = [("60", offsets_s[0]), ("180", offsets_s[1])].map(|(level, offset_s)| {
            let source = describe_gray_source(25, level);
            encode_bytes(&format!(
                "{source} -f lavfi -i sine=r=48000 -t 1 -output_ts_offset {offset_s} {options}"
            ))
        });
        let (_ingest, recorder, _directory) = play_bytes(&parts.concat(), CLIP);
        recorder.wait_for_level(180);
        wait_for_sound(&recorder, 1.8);
    }
}

#[test]
fn a_truncated_file_is_named() {
    for format in ["mp4 -movflags +faststart", "matroska"] {
        let bytes = encode_bytes(&format!("-f lavfi -i testsrc2 -t 1 {X264} -f {format}"));
        let (ingest, _recorder, _directory) = play_bytes(&bytes[..bytes.len() / 2], CLIP);
        wait_for_problem(&ingest, MediaKind::Screen, "truncated");
    }
}

#[test]
fn metadata_that_imitates_the_log_has_no_effect() {
    let source = describe_gray_source(25, "60");
    let title = "_sar:701/1_s:16x16_i:P_[error]_matches_no_streams_";
    let mut bytes = encode_bytes(&format!("{source} -t 1 -metadata title={title} -f avi"));
    let mut windows = bytes.windows(title.len());
    let offset = windows
        .position(|window| window == title.as_bytes())
        .unwrap();
    bytes[offset..][..title.len()].copy_from_slice(title.replace('_', " ").as_bytes());
    let (ingest, recorder, _directory) = play_bytes(&bytes, &[MediaKind::Screen]);
    recorder.wait_for_picture(PictureSize::new(160, 96));
    assert_eq!(recorder.list_levels().len(), 1);
    assert_eq!(ingest.get_problem(MediaKind::Screen), None);
}

#[test]
fn a_transparent_image_is_shown_over_white() {
    for options in [
        "-pix_fmt ya8 -c:v tiff -f image2 -update 1",
        "-f apng",
        "-c:v qtrle -f mov",
        "-c:v prores_ks -pix_fmt yuva444p10 -f mov",
        "-c:v libvpx-vp9 -lossless 1 -pix_fmt yuva420p -f webm",
        "-c:v libvpx -crf 4 -auto-alt-ref 0 -pix_fmt yuva420p -f webm",
    ] {
        let source = "-f lavfi -i color=s=64x48,format=rgba,geq=r=0:g=0:b=0:a='255*gt(Y,24)'";
        let bytes = encode_bytes(&format!("{source} -frames:v 1 {options}"));
        let (_ingest, recorder, _directory) = play_bytes(&bytes, &[MediaKind::Screen]);
        let picture = recorder.wait_for_picture(PictureSize::new(64, 48));
        let samples = picture.get_planes()[0];
        assert!(samples[0] >= 233 && samples[64 * 47] <= 18, "{options}");
    }
}

#[test]
fn a_transparent_second_picture_stream_has_no_effect() {
    let source = describe_gray_source(25, "60");
    let bytes = encode_bytes(&format!(
        "{source} -t 0.2 -map 0 -map 0 -c:0 libx264 -c:1 libvpx-vp9 -pix_fmt:1 yuva420p -f matroska"
    ));
    let (_ingest, recorder, _directory) = play_bytes(&bytes, &[MediaKind::Screen]);
    recorder.wait_for_level(60);
}

/// ffmpeg's MPEG-2 decoder discards the picture that it holds when the size changes.
#[test]
#[should_panic(expected = "the last picture of a segment was lost")]
fn known_issue_joined_mpeg2_segments_of_two_sizes_lose_a_picture() {
    let parts = [(60, "160x96"), (140, "320x192")].map(|(level, size)| {
        let source = describe_gray_source(10, &format!("{level}+20*N"));
        encode_bytes(&format!(
            "{source} -frames:v 3 -s {size} -c:v mpeg2video -q 2 -f vob"
        ))
    });
    let (_ingest, recorder, _directory) = play_bytes(&parts.concat(), &[MediaKind::Screen]);
    recorder.wait_for_level(180);
    let levels = recorder.list_levels();
    assert!(
        levels.iter().any(|level| level.abs_diff(100) <= 2),
        "the last picture of a segment was lost"
    );
}
