//! The generated audio source.

use std::time::Duration;

use lectern_codec::{AUDIO_FRAME_DURATION, Pipeline};
use lectern_generator::{create_audio_pipeline, record_clip};
use lectern_types::{InputFrame, MediaRates};
use ogg::{PacketWriteEndInfo, PacketWriter};

use crate::support::*;

fn record_audio(seed: u64) -> Vec<InputFrame> {
    get_frames(
        &record_clip(
            &mut create_audio_pipeline(START, seed).unwrap(),
            Duration::from_secs(5),
        )
        .unwrap(),
    )
}

/// Wraps `frames` in an RFC 7845 Ogg stream: mono, 48 kHz, with no pre-skip.
fn write_ogg_stream(frames: &[InputFrame]) -> Vec<u8> {
    let mut writer = PacketWriter::new(Vec::new());
    for header in [
        &b"OpusHead\x01\x01\0\0\x80\xbb\0\0\0\0\0"[..],
        b"OpusTags\0\0\0\0\0\0\0\0",
    ] {
        writer
            .write_packet(header, 1, PacketWriteEndInfo::EndPage, 0)
            .unwrap();
    }
    for frame in frames {
        writer
            .write_packet(
                &frame.data[..],
                1,
                PacketWriteEndInfo::EndPage,
                u64::from(frame.rtp_timestamp) + 480,
            )
            .unwrap();
    }
    writer.into_inner()
}

#[test]
fn frames_are_10_ms_at_64_kbps_and_depend_on_the_seed() {
    let frames = record_audio(1);
    assert_eq!(frames.len(), 500);
    for (index, frame) in (0..).zip(&frames) {
        assert_eq!(frame.data.len(), 80);
        assert_eq!(frame.rtp_timestamp, 48_000 + 480 * index);
        assert_eq!(frame.capture_time, START + AUDIO_FRAME_DURATION * index);
    }
    assert_eq!(frames, record_audio(1));
    assert_ne!(frames, record_audio(2));
}

#[test]
fn a_frame_is_due_after_its_last_sample() {
    let mut source = create_audio_pipeline(START, 1).unwrap();
    assert_eq!(
        source.get_next_capture_time(),
        Some(START + AUDIO_FRAME_DURATION)
    );
    assert_eq!(source.skip().time, START);
    assert_eq!(
        source.encode().unwrap().frame.unwrap().rtp_timestamp,
        48_480
    );
}

#[test]
fn ffmpeg_decodes_the_same_audible_signal() {
    assert_decodable(&record_audio(3));
}

#[test]
fn stream_stays_decodable_through_the_rates_of_a_slow_slot() {
    let (mut pipeline, mut frames) = (create_audio_pipeline(START, 3).unwrap(), Vec::new());
    for audio_kbps in [64, 24, 32, 48, 24, 64] {
        pipeline.set_rates(MediaRates {
            audio_kbps,
            ..FULL_RATES
        });
        for _ in 0..100 {
            let frame = pipeline.encode().unwrap().frame.unwrap();
            assert_eq!(frame.data.len(), audio_kbps as usize * 10 / 8);
            frames.push(frame);
        }
    }
    assert_decodable(&frames);
}

/// Asserts that ffmpeg and the encoder's own library decode `frames` to the same audible signal.
fn assert_decodable(frames: &[InputFrame]) {
    let output = run_media_tool("ffmpeg", &write_ogg_stream(frames), "-f f32le -");
    let actual: Vec<f32> = output
        .as_chunks()
        .0
        .iter()
        .map(|&bytes| f32::from_le_bytes(bytes))
        .collect();
    let mut expected = vec![0.0; frames.len() * 480];
    let mut decoder = opus_rs::OpusDecoder::new(48_000, 1).unwrap();
    for (frame, samples) in frames.iter().zip(expected.chunks_mut(480)) {
        decoder.decode(&frame.data, 480, samples).unwrap();
    }

    assert_eq!(actual.len(), expected.len());
    let energy: f32 = actual.iter().map(|sample| sample * sample).sum();
    let error: f32 = actual
        .iter()
        .zip(&expected)
        .map(|(left, right)| (left - right).powi(2))
        .sum();
    let level_db = 10.0 * (energy / actual.len() as f32).log10();
    assert!((-32.0..-14.0).contains(&level_db), "level {level_db} dBFS");
    assert!(error < energy * 1e-4, "error energy {error} of {energy}");
}
