//! The receiver with packets that no channel model produces.

use std::iter;
use std::time::Duration;

use lectern_media::{MediaConfig, MediaReceiver, MediaSender};
use lectern_types::{GrantId, InputFrame, LocalTime, MediaKind, Slot, SourceId};
use lectern_wire::Header;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::input::{create_frame, create_sender};

pub const GRANT: GrantId = GrantId {
    slot: Slot::ALL[0],
    nonce: 1,
};

pub fn poll_packet(sender: &mut MediaSender, now: LocalTime) -> Option<(Header, Vec<u8>)> {
    let mut body = Vec::new();
    let header = Header {
        kind: sender.poll_packet(now, &mut body)?,
        grant: GRANT,
        source_id: SourceId(0),
        sequence: 0,
        send_time: now.into(),
    };
    Some((header, body))
}

/// Returns the send time, header and body of 6 s of packets.
fn create_packets() -> Vec<(LocalTime, Header, Vec<u8>)> {
    let mut sender = create_sender();
    let packets = (0..3000).filter_map(|step| {
        let now = LocalTime::from_micros(step * 2000);
        let reference_distance = u16::from(step % 300 != 0);
        for (kind, period, byte_count) in [
            (MediaKind::Audio, 5, 80),
            (MediaKind::Video, 15, 4000),
            (MediaKind::Screen, 50, 9000),
        ] {
            if step % period == 0 {
                let frame = InputFrame {
                    capture_time: now,
                    ..create_frame(byte_count, reference_distance)
                };
                sender.handle_frame(now, kind, frame).unwrap();
            }
        }
        poll_packet(&mut sender, now).map(|(header, body)| (now, header, body))
    });
    packets.collect()
}

#[test]
fn mutated_packets_cause_no_panic_and_no_busy_timer() {
    let packets = create_packets();
    let (mut error_count, mut frame_count) = (0, 0);
    for seed in 0..30 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut receiver = MediaReceiver::new(MediaConfig::default().playout_delay, GRANT);
        for (now, mut header, mut body) in packets.clone() {
            let position = random.random_range(0..body.len().min(32));
            match random.random_range(0..10 + 30 * seed) {
                0 => body.truncate(position),
                1 => header.send_time.0 = random.random(),
                2..6 => body[position] ^= 1 << random.random_range(0..8),
                _ => {}
            }
            error_count += usize::from(receiver.handle_packet(now, now, &header, &body).is_err());
            frame_count += iter::from_fn(|| receiver.poll_frame(now)).count();
            assert!(receiver.poll_timeout().is_none_or(|timeout| timeout > now));
        }
    }
    assert!(
        error_count > 100 && frame_count > 1000,
        "{error_count} errors, {frame_count} frames"
    );
}

#[test]
fn audio_resumes_after_the_sender_clock_stood_still() {
    let mut receiver = MediaReceiver::new(MediaConfig::default().playout_delay, GRANT);
    let mut audio_indices = Vec::new();
    for (send_time, header, body) in create_packets() {
        // The sender's host is suspended for 3 s when its clock reads 2 s.
        let suspension_s = if send_time.as_micros() < 2_000_000 {
            0
        } else {
            3
        };
        let now = send_time + Duration::from_millis(270) + Duration::from_secs(suspension_s);
        receiver.handle_packet(now, now, &header, &body).unwrap();
        let frames = iter::from_fn(|| receiver.poll_frame(now));
        audio_indices.extend(
            frames
                .filter(|frame| frame.kind == MediaKind::Audio)
                .map(|frame| frame.index.0),
        );
    }
    // The step is adopted after 3 s of the sender's clock.
    assert!((510..580).all(|index| audio_indices.contains(&index)));
    // Frames 191 to 199 were still buffered when the suspension began.
    assert!((191..200).all(|index| !audio_indices.contains(&index)));
}

fn is_urgent(receiver: &MediaReceiver, now: LocalTime) -> bool {
    receiver.is_screen_changing(now) || receiver.get_urgency_time().is_some_and(|time| time <= now)
}

#[test]
fn screen_change_whose_sender_falls_silent_is_urgent_for_1_s() {
    let (mut sender, send_time) = (create_sender(), LocalTime::default());
    let mut receiver = MediaReceiver::new(MediaConfig::default().playout_delay, GRANT);
    receiver.set_channel_delay(Duration::from_millis(270));
    sender
        .handle_frame(send_time, MediaKind::Screen, create_frame(3000, 0))
        .unwrap();
    let (header, body) = poll_packet(&mut sender, send_time).unwrap();
    let now = send_time + Duration::from_millis(270);
    receiver.handle_packet(now, now, &header, &body).unwrap();
    assert!(is_urgent(&receiver, now + Duration::from_millis(900)));
    assert!(!is_urgent(&receiver, now + Duration::from_millis(1100)));
}

#[test]
fn moving_screen_that_loss_stalls_is_urgent_only_at_its_start() {
    let mut sender = create_sender();
    let mut receiver = MediaReceiver::new(MediaConfig::default().playout_delay, GRANT);
    // One packet of each frame arrives, and a frame needs three.
    let urgent_times_ms = (0..3000).step_by(100).filter(|&time_ms| {
        let send_time = LocalTime::default() + Duration::from_millis(time_ms);
        let frame = InputFrame {
            capture_time: send_time,
            ..create_frame(3000, 0)
        };
        sender
            .handle_frame(send_time, MediaKind::Screen, frame)
            .unwrap();
        let packets = [(); 8].map(|()| poll_packet(&mut sender, send_time).unwrap());
        let (now, (header, body)) = (send_time + Duration::from_millis(270), &packets[0]);
        receiver.handle_packet(now, now, header, body).unwrap();
        is_urgent(&receiver, now)
    });
    assert_eq!(urgent_times_ms.last(), Some(1000));
}

#[test]
fn screen_age_grows_only_without_confirmation() {
    let mut sender = create_sender();
    let mut receiver = MediaReceiver::new(MediaConfig::default().playout_delay, GRANT);
    assert_eq!(receiver.get_screen_age(LocalTime::default()), None);
    // One packet arrives each second. The second slide needs many more.
    let ages_ms = [(0, 100), (1, 0), (2, 0), (3, 50_000), (4, 0)].map(|(second, byte_count)| {
        let send_time = LocalTime::default() + Duration::from_secs(second);
        if byte_count > 0 {
            let frame = InputFrame {
                capture_time: send_time,
                ..create_frame(byte_count, 0)
            };
            sender
                .handle_frame(send_time, MediaKind::Screen, frame)
                .unwrap();
        }
        let (header, body) = poll_packet(&mut sender, send_time).unwrap();
        let now = send_time + Duration::from_millis(270);
        receiver.handle_packet(now, now, &header, &body).unwrap();
        assert_eq!(receiver.poll_frame(now).is_some(), second == 0);
        assert_eq!(is_urgent(&receiver, now), second >= 3);
        receiver.get_screen_age(now).unwrap().as_millis()
    });
    assert_eq!(ages_ms, [270, 270, 270, 1270, 2270]);
}

#[test]
fn last_copies_of_missing_audio_frames_are_urgent() {
    let mut receiver = MediaReceiver::new(MediaConfig::default().playout_delay, GRANT);
    let mut urgent_times_ms = Vec::new();
    for (now, header, body) in create_packets() {
        let time_ms = now.as_micros() / 1000;
        if header.kind == MediaKind::Audio.into() && !(2000..2200).contains(&time_ms) {
            urgent_times_ms.extend(is_urgent(&receiver, now).then_some(time_ms));
            receiver.handle_packet(now, now, &header, &body).unwrap();
            while receiver.poll_frame(now).is_some() {}
        }
    }
    assert!(!urgent_times_ms.is_empty());
    assert!(
        urgent_times_ms
            .iter()
            .all(|time_ms| (2200..2330).contains(time_ms))
    );
}

#[test]
fn lookahead_keeps_audio_on_time_through_a_longer_stall() {
    let frame_counts = [0, 20].map(|lookahead_ms| {
        let mut receiver = MediaReceiver::new(MediaConfig::default().playout_delay, GRANT);
        receiver.set_audio_lookahead(Duration::from_millis(lookahead_ms));
        let mut frame_count = 0;
        for (now, header, body) in create_packets() {
            receiver.handle_packet(now, now, &header, &body).unwrap();
            if !(3_000_000..3_046_000).contains(&now.as_micros()) {
                frame_count += iter::from_fn(|| receiver.poll_frame(now))
                    .filter(|frame| frame.kind == MediaKind::Audio && frame.index.0 < 500)
                    .count();
            }
        }
        frame_count
    });
    assert!(matches!(frame_counts, [..500, 500]), "{frame_counts:?}");
}

#[test]
fn rise_of_the_channel_delay_causes_no_late_audio_before_it_is_announced() {
    let mut receiver = MediaReceiver::new(MediaConfig::default().playout_delay, GRANT);
    let mut frame_count = 0;
    let get_delay = |time: LocalTime| {
        Duration::from_millis(if time.as_micros() < 1_000_000 {
            270
        } else {
            315
        })
    };
    for (send_time, header, body) in create_packets() {
        let now = send_time + get_delay(send_time);
        receiver.set_channel_delay(get_delay(send_time - Duration::from_secs(2)));
        receiver.handle_packet(now, now, &header, &body).unwrap();
        frame_count += count_timely_audio(&mut receiver, now);
    }
    assert!(frame_count > 580, "{frame_count} frames");
}

#[test]
fn receiver_whose_first_packets_are_a_backlog_plays_no_late_audio() {
    for stall_ms in (20..=1000).step_by(70) {
        let mut receiver = MediaReceiver::new(MediaConfig::default().playout_delay, GRANT);
        let mut now = LocalTime::default() + Duration::from_millis(270 + stall_ms);
        let mut frame_count = 0;
        for (send_time, header, body) in create_packets() {
            now = (now + Duration::from_micros(50)).max(send_time + Duration::from_millis(270));
            receiver.handle_packet(now, now, &header, &body).unwrap();
            frame_count += count_timely_audio(&mut receiver, now);
            assert!(receiver.poll_timeout().is_none_or(|time| time > now));
        }
        assert!(
            frame_count >= 585 - stall_ms as usize / 10,
            "{frame_count} frames after a stall of {stall_ms} ms"
        );
    }
}

#[test]
fn first_backlog_that_drains_slowly_plays_no_late_audio() {
    for (stall_ms, interval_micros) in [(200, 1000), (600, 250), (1000, 500), (1000, 1000)] {
        let mut receiver = MediaReceiver::new(MediaConfig::default().playout_delay, GRANT);
        let mut now = LocalTime::default() + Duration::from_millis(270 + stall_ms);
        let mut frame_count = 0;
        for (send_time, header, body) in create_packets() {
            now = (now + Duration::from_micros(interval_micros))
                .max(send_time + Duration::from_millis(270));
            receiver.handle_packet(now, now, &header, &body).unwrap();
            frame_count += count_timely_audio(&mut receiver, now);
        }
        // The backlog drains at twice its rate or more, so within another `stall_ms`.
        assert!(frame_count >= 585 - stall_ms as usize / 5, "{frame_count}");
    }
}

/// Outputs the due frames of [`create_packets`], asserts that no audio frame is late, and counts those.
fn count_timely_audio(receiver: &mut MediaReceiver, now: LocalTime) -> usize {
    iter::from_fn(|| receiver.poll_frame(now))
        .filter(|frame| frame.kind == MediaKind::Audio)
        .map(|frame| now - LocalTime::from_micros(i64::from(frame.index.0) * 10_000))
        .inspect(|age| assert!(*age <= Duration::from_millis(400), "age of {age:?}"))
        .count()
}
