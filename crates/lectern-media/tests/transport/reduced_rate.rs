//! The stream of a holder that hears nothing.

use std::ops::Range;
use std::time::Duration;

use lectern_media::{LinkState, MediaConfig, MediaReceiver, Pacer};
use lectern_types::{InputFrame, LocalTime, MediaKind};
use lectern_wire::{HEADER_BYTES, PACKET_OVERHEAD_BYTES, PacketKind, TAG_BYTES};

use crate::input::{create_frame, create_sender};
use crate::packets::{GRANT, poll_packet};

const CHANNEL_DELAY: Duration = Duration::from_millis(270);

/// What happened in 10 s on a channel that loses every 20th packet.
#[derive(Default)]
struct Run {
    /// The send time in ms, kind and size in the slot of each packet.
    packets: Vec<(i64, PacketKind, usize)>,
    /// The kind, capture time and output time in ms of each frame.
    outputs: Vec<(MediaKind, i64, i64)>,
    keyframe_requests: Vec<(MediaKind, i64)>,
}

/// `get_screen` maps a time in ms to a frame. The sources ignore keyframe requests, as RTP does.
fn run_sender(
    reduced_rate_ms: Range<i64>,
    join_ms: i64,
    get_screen: fn(i64) -> Option<InputFrame>,
) -> Run {
    let (mut run, mut sender) = (Run::default(), create_sender());
    let mut receiver = MediaReceiver::new(MediaConfig::default().playout_delay, GRANT);
    let mut pacer = Pacer::new(5000, LocalTime::default());
    for time_ms in 0..10_000 {
        let now = LocalTime::from_micros(time_ms * 1000);
        let video = create_frame(6000, u16::from(time_ms % 960 != 0));
        for (kind, frame) in [
            (
                MediaKind::Audio,
                (time_ms % 10 == 0).then(|| create_frame(80, 0)),
            ),
            (MediaKind::Video, (time_ms % 32 == 0).then_some(video)),
            (MediaKind::Screen, get_screen(time_ms)),
        ] {
            if let Some(frame) = frame {
                let capture_time = now - Duration::from_millis(10);
                let rtp_timestamp = time_ms as u32;
                let frame = InputFrame {
                    capture_time,
                    rtp_timestamp,
                    ..frame
                };
                sender.handle_frame(now, kind, frame).unwrap();
            }
        }
        sender.set_link_state(
            now,
            LinkState {
                is_rate_reduced: reduced_rate_ms.contains(&time_ms),
                ..LinkState::new(5000)
            },
        );
        let arrival_time = now + CHANNEL_DELAY;
        while pacer.get_ready_time() <= now
            && let Some((header, body)) = poll_packet(&mut sender, now)
        {
            pacer.record_packet(now, HEADER_BYTES + body.len() + TAG_BYTES);
            run.packets
                .push((time_ms, header.kind, PACKET_OVERHEAD_BYTES + body.len()));
            if run.packets.len() % 20 != 0 && time_ms >= join_ms {
                receiver
                    .handle_packet(arrival_time, arrival_time, &header, &body)
                    .unwrap();
            }
        }
        while let Some(frame) = receiver.poll_frame(arrival_time) {
            run.outputs
                .push((frame.kind, frame.rtp_timestamp.into(), time_ms + 270));
        }
        run.keyframe_requests
            .extend(sender.poll_keyframe_request().map(|kind| (kind, time_ms)));
    }
    run
}

impl Run {
    fn list_outputs(&self, kind: MediaKind) -> Vec<(i64, i64)> {
        let outputs = self.outputs.iter().filter(|output| output.0 == kind);
        outputs
            .map(|&(_, capture_ms, output_ms)| (capture_ms, output_ms))
            .collect()
    }

    fn assert_audio_is_whole(&self) {
        let outputs = self.list_outputs(MediaKind::Audio).into_iter();
        let capture_times = outputs
            .map(|(time, _)| time)
            .filter(|time| (1000..9000).contains(time));
        assert!(capture_times.eq((1000..9000).step_by(10)));
    }

    /// Returns the share of a full slot's packets that the stream would overlap after 2 s.
    fn get_collision_share(&self) -> f64 {
        const FULL_PACKET_MS: f64 = 2.3;
        let (mut end_ms, mut overlap_ms) = (0.0_f64, 0.0);
        for &(time_ms, _, byte_count) in self.packets.iter().filter(|packet| packet.0 >= 2000) {
            let duration_ms = byte_count as f64 / 625.0;
            overlap_ms += duration_ms + (time_ms as f64 - end_ms).clamp(0.0, FULL_PACKET_MS);
            end_ms = end_ms.max(time_ms as f64) + duration_ms;
        }
        overlap_ms / 8000.0
    }
}

fn get_slide(time_ms: i64) -> Option<InputFrame> {
    match time_ms % 4000 {
        0 => Some(create_frame(60_000, 0)),
        3000 => Some(create_frame(12_000, 1)),
        _ => None,
    }
}

#[test]
fn audio_and_slides_arrive_whole_in_a_fifth_of_the_slot() {
    let run = run_sender(1000..10_000, 0, get_slide);
    run.assert_audio_is_whole();
    let slides = run.list_outputs(MediaKind::Screen);
    assert_eq!(slides.len(), 5);
    assert!(
        slides
            .iter()
            .all(|(capture_ms, output_ms)| output_ms - capture_ms < 1000),
        "{slides:?}"
    );
    assert!(
        !run.packets
            .iter()
            .any(|&(time_ms, kind, _)| time_ms >= 1000 && kind == PacketKind::Video)
    );
    assert!(
        run.get_collision_share() < 0.2,
        "{}",
        run.get_collision_share()
    );
}

#[test]
fn joiner_gets_the_slide_at_any_time() {
    for join_ms in (1000..7000).step_by(150) {
        let (_, output_ms) =
            run_sender(1000..10_000, join_ms, get_slide).list_outputs(MediaKind::Screen)[0];
        assert!(
            output_ms - 270 - join_ms < 2300,
            "joined at {join_ms} ms, output at {output_ms} ms"
        );
    }
}

#[test]
fn film_stays_fresh_by_skipping_frames() {
    let run = run_sender(1000..10_000, 0, |time_ms| {
        (time_ms % 100 == 0).then(|| match time_ms % 500 {
            0 => create_frame(60_000, 0),
            _ => create_frame(16_000, 1),
        })
    });
    run.assert_audio_is_whole();
    let frames = run.list_outputs(MediaKind::Screen);
    assert!(
        frames.windows(2).all(|pair| pair[1].1 - pair[0].0 < 2000),
        "{frames:?}"
    );
    assert!(frames.last().unwrap().1 > 9500);
    assert!(
        run.get_collision_share() < 0.4,
        "{}",
        run.get_collision_share()
    );
}

/// A film of 2.4 Mbit/s from an outside encoder that sends a keyframe every 4 s.
#[test]
#[should_panic(expected = "the screen was stale")]
fn known_issue_film_with_rare_keyframes_is_stale_without_echoes() {
    let run = run_sender(1000..10_000, 0, |time_ms| {
        (time_ms % 100 == 0).then(|| match time_ms % 4000 {
            0 => create_frame(60_000, 0),
            _ => create_frame(30_000, 1),
        })
    });
    run.assert_audio_is_whole();
    let frames = run.list_outputs(MediaKind::Screen);
    assert!(frames.last().unwrap().1 > 8000, "{frames:?}");
    let ages_ms = frames.windows(2).map(|pair| pair[1].1 - pair[0].0);
    let max_age_ms = ages_ms.max().unwrap();
    assert!(max_age_ms < 4500, "{frames:?}");
    assert!(max_age_ms < 2000, "the screen was stale: {max_age_ms} ms");
}

#[test]
fn keyframe_before_a_pause_in_motion_outlasts_a_fade() {
    const SYMBOL_COUNT: usize = 56;
    let run = run_sender(1000..10_000, 0, |time_ms| match time_ms {
        5000 => Some(create_frame(SYMBOL_COUNT * 1339, 0)),
        ..5000 if time_ms % 100 == 0 => Some(create_frame(5000, u16::from(time_ms % 400 != 0))),
        _ => None,
    });
    for fade_ms in (5000..5700).step_by(20) {
        let packets = run.packets.iter().filter(|(time_ms, kind, _)| {
            *kind == PacketKind::Screen
                && (5100..6000).contains(time_ms)
                && !(fade_ms..fade_ms + 200).contains(time_ms)
        });
        let packet_count = packets.count();
        assert!(
            packet_count > SYMBOL_COUNT * 5 / 4,
            "{packet_count} packets beside a fade at {fade_ms} ms"
        );
    }
}

#[test]
fn only_a_long_rate_reduction_ends_with_keyframe_requests() {
    for (end_ms, expected_count) in [(5100, 0), (7000, 2)] {
        let run = run_sender(5000..end_ms, 0, get_slide);
        run.assert_audio_is_whole();
        assert_eq!(run.keyframe_requests.len(), expected_count);
        let mut video = run.list_outputs(MediaKind::Video).into_iter();
        assert!(video.any(|(capture_ms, _)| (end_ms..end_ms + 500).contains(&capture_ms)));
    }
}
