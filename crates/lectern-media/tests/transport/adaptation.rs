//! Sources that follow neither keyframe requests nor rates, on a path that is smaller than configured.

use std::collections::VecDeque;
use std::time::Duration;

use lectern_media::{MediaConfig, MediaReceiver, UplinkController};
use lectern_types::{InputFrame, LocalTime, MediaKind};
use lectern_wire::{HEADER_BYTES, PACKET_OVERHEAD_BYTES, TAG_BYTES};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::input::{create_frame, create_sender};
use crate::packets::{GRANT, poll_packet};

/// Returns the kind, capture time and delay in ms of each frame that is output in 12 s. The slot
/// has `capacity_kbps`, and the sender's and the receiver's downlinks have `mtu_bytes`.
fn run_path(
    capacity_kbps: u64,
    mtu_bytes: [usize; 2],
    slide_interval_ms: i64,
) -> Vec<(MediaKind, i64, i64)> {
    let mut sender = create_sender();
    let mut receiver = MediaReceiver::new(MediaConfig::default().playout_delay, GRANT);
    let mut modem_ready_time = LocalTime::default();
    let mut controller = UplinkController::new(5000, modem_ready_time);
    let (mut in_flight, mut outputs) = (VecDeque::new(), Vec::new());
    for time_ms in 0..12_000 {
        let now = LocalTime::from_micros(time_ms * 1000);
        let video_bytes = if time_ms % 960 == 0 { 25_000 } else { 5500 };
        for (kind, interval_ms, byte_count, is_keyframe) in [
            (MediaKind::Audio, 10, 80, true),
            (MediaKind::Video, 32, video_bytes, time_ms % 960 == 0),
            (MediaKind::Screen, slide_interval_ms, 60_000, true),
        ] {
            if time_ms % interval_ms == 0 {
                let frame = InputFrame {
                    capture_time: now,
                    rtp_timestamp: time_ms as u32,
                    ..create_frame(byte_count, u16::from(!is_keyframe))
                };
                _ = sender.handle_frame(now, kind, frame);
            }
        }
        sender.set_link_state(now, controller.get_link_state(Default::default()));
        while controller.get_ready_time() <= now
            && let Some((header, body)) = poll_packet(&mut sender, now)
        {
            controller.record_packet(now, HEADER_BYTES + body.len() + TAG_BYTES);
            if modem_ready_time - now < Duration::from_millis(100) {
                let bit_count = 8 * (PACKET_OVERHEAD_BYTES + body.len()) as u64;
                modem_ready_time = modem_ready_time.max(now)
                    + Duration::from_micros(bit_count * 1000 / capacity_kbps);
                in_flight.push_back((modem_ready_time + Duration::from_millis(270), header, body));
            }
        }
        while let Some((time, header, body)) = in_flight.pop_front_if(|packet| packet.0 <= now) {
            let [is_echoed, is_received] =
                mtu_bytes.map(|mtu| PACKET_OVERHEAD_BYTES + body.len() <= mtu);
            if is_echoed {
                controller.record_echo(
                    now,
                    time,
                    header.send_time,
                    HEADER_BYTES + body.len() + TAG_BYTES,
                );
            }
            if is_received {
                receiver.handle_packet(now, time, &header, &body).unwrap();
            }
        }
        while let Some(frame) = receiver.poll_frame(now) {
            let capture_ms = i64::from(frame.rtp_timestamp);
            outputs.push((frame.kind, capture_ms, time_ms - capture_ms));
        }
    }
    outputs
}

fn list_outputs(outputs: &[(MediaKind, i64, i64)], kind: MediaKind) -> Vec<(i64, i64)> {
    let outputs = outputs.iter().filter(|output| output.0 == kind);
    outputs
        .map(|&(_, capture_ms, delay_ms)| (capture_ms, delay_ms))
        .collect()
}

#[test]
fn small_mtu_delivers_the_only_slide_once_and_every_frame_in_order() {
    for receiver_mtu_bytes in [1280, 1500] {
        let outputs = run_path(5000, [1280, receiver_mtu_bytes], i64::MAX);
        let slides = list_outputs(&outputs, MediaKind::Screen);
        assert!(matches!(slides[..], [(0, ..2000)]), "{slides:?}");
        let video = list_outputs(&outputs, MediaKind::Video);
        assert!(video.is_sorted_by(|earlier, later| earlier.0 < later.0));
        assert!(video.len() > 360, "{} frames", video.len());
    }
}

#[test]
fn video_at_the_full_rate_leaves_room_for_audio_and_slides_in_a_slow_slot() {
    let mut outputs = run_path(1500, [1500; 2], 2000);
    outputs.retain(|&(_, capture_ms, _)| (3000..11_000).contains(&capture_ms));
    assert_eq!(list_outputs(&outputs, MediaKind::Audio).len(), 800);
    let slides = list_outputs(&outputs, MediaKind::Screen);
    assert!(
        slides.len() == 4 && slides.iter().all(|&(_, delay_ms)| delay_ms < 1500),
        "{slides:?}"
    );
    assert!(list_outputs(&outputs, MediaKind::Video).len() > 25);
}

/// Returns the usable rates after 30 s of audio and a slide in a slot of `capacity_kbps`, and after
/// 25 s more of only audio at the full capacity. The downlink has 3% loss and 2 ms of jitter.
fn measure_recovery(seed: u64, capacity_kbps: u64) -> [u32; 2] {
    let (mut sender, mut random) = (create_sender(), ChaCha8Rng::seed_from_u64(seed));
    let (mut modem_ready_time, mut arrival_time) = <(LocalTime, LocalTime)>::default();
    let mut controller = UplinkController::new(5000, modem_ready_time);
    let (mut in_flight, mut reduced_kbps) = (VecDeque::new(), 0);
    let slow_period_ms = 3000..33_000;
    for time_ms in 0..slow_period_ms.end + 25_000 {
        let now = LocalTime::from_micros(time_ms * 1000);
        let create_capture = |byte_count| InputFrame {
            capture_time: now,
            ..create_frame(byte_count, 0)
        };
        if time_ms % 10 == 0 {
            sender
                .handle_frame(now, MediaKind::Audio, create_capture(80))
                .unwrap();
        }
        if time_ms == 1000 {
            sender
                .handle_frame(now, MediaKind::Screen, create_capture(5000))
                .unwrap();
        } else if time_ms == slow_period_ms.end {
            sender.stop_source(MediaKind::Screen);
            reduced_kbps = controller.get_usable_rate_kbps();
        }
        let rate_kbps = if slow_period_ms.contains(&time_ms) {
            capacity_kbps
        } else {
            5000
        };
        sender.set_link_state(now, controller.get_link_state(Default::default()));
        while controller.get_ready_time() <= now
            && let Some((header, body)) = poll_packet(&mut sender, now)
        {
            let datagram_bytes = HEADER_BYTES + body.len() + TAG_BYTES;
            controller.record_packet(now, datagram_bytes);
            if modem_ready_time - now < Duration::from_millis(100) {
                let bit_count = 8 * (PACKET_OVERHEAD_BYTES + body.len()) as u64;
                modem_ready_time =
                    modem_ready_time.max(now) + Duration::from_micros(bit_count * 1000 / rate_kbps);
                let delay = Duration::from_micros(random.random_range(270_000..272_000));
                arrival_time = arrival_time.max(modem_ready_time + delay);
                let echo = (arrival_time, header.send_time, datagram_bytes);
                in_flight.extend((!random.random_bool(0.03)).then_some(echo));
            }
        }
        while let Some((time, send_time, bytes)) = in_flight.pop_front_if(|echo| echo.0 <= now) {
            controller.record_echo(now, time, send_time, bytes);
        }
    }
    [reduced_kbps, controller.get_usable_rate_kbps()]
}

#[test]
fn estimate_recovers_while_the_sender_has_only_audio() {
    for (seed, capacity_kbps) in (0..5).flat_map(|seed| [400, 800, 3000].map(|kbps| (seed, kbps))) {
        let [reduced_kbps, usable_kbps] = measure_recovery(seed, capacity_kbps);
        let context = format!("seed {seed}, {capacity_kbps} kbit/s, reduced to {reduced_kbps}");
        assert!(reduced_kbps < 4000, "{context}");
        assert_eq!(usable_kbps, 5000, "{context}");
    }
}
