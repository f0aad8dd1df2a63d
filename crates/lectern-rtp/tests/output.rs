//! Timestamps, sender reports, pacing and repetition of the RTP output.

use std::time::Duration;

use lectern_rtp::{OutputConfig, OutputPacket, OutputStream};
use lectern_types::{GrantId, LocalTime, MediaKind, OutputFrame, PictureCodec, Slot};
use rtp_types::RtpPacket;

const DELAY_MS: i64 = 400;
/// A start code and the SPS of a Main profile stream at level 1.
const SPS: &[u8] = &[0, 0, 0, 1, 0x67, 0x4d, 0x40, 0x0a, 0xd9, 0x04, 0x26, 0x40];

fn to_time(time_ms: i64) -> LocalTime {
    LocalTime::from_micros(1000 * time_ms)
}

struct Fixture {
    stream: OutputStream,
    frame: OutputFrame,
    /// The sequence number and the timestamp of each RTP packet.
    packets: Vec<(u16, u32)>,
    /// The Unix time in seconds and the timestamp of each sender report.
    reports: Vec<(f64, u32)>,
}

impl Fixture {
    fn new(kind: MediaKind, frame_bytes: usize) -> Self {
        let config = OutputConfig {
            canonical_name: "test".into(),
            unix_offset_micros: 0,
            playout_delay: Duration::from_millis(DELAY_MS as u64),
        };
        let frame = OutputFrame {
            grant: GrantId {
                slot: Slot::ALL[0],
                nonce: 1,
            },
            kind,
            index: Default::default(),
            capture_time: to_time(0),
            rtp_timestamp: 0,
            reference_distance: 0,
            scene: Default::default(),
            data: [vec![0, 0, 0, 1], vec![0x65; frame_bytes]].concat().into(),
            codec: PictureCodec::H264,
        };
        Self {
            stream: OutputStream::new(config, kind, 0),
            frame,
            packets: Vec::new(),
            reports: Vec::new(),
        }
    }

    fn output_frame(&mut self, capture_ms: i64, rtp_timestamp: u32) {
        (self.frame.capture_time, self.frame.rtp_timestamp) = (to_time(capture_ms), rtp_timestamp);
        self.stream
            .handle_frame(to_time(capture_ms + DELAY_MS), &self.frame);
        self.poll_packets(capture_ms + DELAY_MS);
    }

    fn poll_packets(&mut self, now_ms: i64) {
        while let Some(packet) = self.stream.poll_packet(to_time(now_ms)) {
            match packet {
                OutputPacket::Rtp(bytes) => {
                    let packet = RtpPacket::parse(&bytes).unwrap();
                    self.packets
                        .push((packet.sequence_number(), packet.timestamp()));
                }
                OutputPacket::Rtcp(bytes) => {
                    let read_word = |index: usize| u32::from_be_bytes(bytes.as_chunks().0[index]);
                    let time_s = f64::from(read_word(2) - 2_208_988_800)
                        + f64::from(read_word(3)) / 2f64.powi(32);
                    self.reports.push((time_s, read_word(4)));
                }
            }
        }
    }

    fn get_steps(&self) -> Vec<(u16, i32)> {
        self.packets
            .windows(2)
            .map(|pair| {
                (
                    pair[1].0 - pair[0].0,
                    pair[1].1.wrapping_sub(pair[0].1) as i32,
                )
            })
            .collect()
    }
}

#[test]
fn stream_continues_across_a_wrap_an_encoder_restart_and_a_speaker_change() {
    let mut fixture = Fixture::new(MediaKind::Audio, 80);
    fixture.output_frame(0, u32::MAX - 479);
    fixture.output_frame(13, 0);
    fixture.output_frame(1010, 123_456_789);
    fixture.frame.grant.nonce = 2;
    fixture.output_frame(1510, 123_456_000);
    assert_eq!(fixture.get_steps(), [(1, 480), (1, 48_000), (1, 24_000)]);
}

#[test]
fn reports_follow_a_drifting_encoder_for_two_hours() {
    let mut fixture = Fixture::new(MediaKind::Video, 10);
    let ticks_per_frame = 3600.0 * 1.0002;
    for index in 0..25 * 7200 {
        fixture.output_frame(
            40 * index + index * 7 % 11,
            (index as f64 * ticks_per_frame) as u32,
        );
    }
    assert!(fixture.reports.len() > 7200);
    for (time_s, rtp_timestamp) in fixture.reports {
        let capture_s = f64::from(rtp_timestamp - fixture.packets[0].1) / ticks_per_frame / 25.0;
        assert!(
            (time_s - capture_s).abs() < 0.011,
            "{time_s} s reported for {capture_s} s"
        );
    }
}

#[test]
fn large_frame_is_paced_after_a_burst_that_fits_a_default_socket_buffer() {
    let mut fixture = Fixture::new(MediaKind::Video, 1398 * 200);
    fixture.output_frame(0, 0);
    assert_eq!(fixture.packets.len(), 64);
    fixture.poll_packets(DELAY_MS + 10);
    assert_eq!(fixture.packets.len(), 84);
    fixture.poll_packets(DELAY_MS + 70);
    assert_eq!(
        (fixture.packets.len(), fixture.stream.poll_timeout()),
        (200, None)
    );
}

#[test]
fn static_keyframe_repeats_only_while_it_is_current() {
    let mut fixture = Fixture::new(MediaKind::Screen, 100);
    fixture.frame.data = [SPS, &[0, 0, 0, 1, 0x65, 0x88, 0x84, 0x0a]].concat().into();
    fixture.output_frame(0, 0);
    (0..5000).for_each(|now_ms| fixture.poll_packets(now_ms));
    assert_eq!(fixture.packets.len(), 2 * (1 + 25));

    fixture.output_frame(4600, 90 * 4600);
    assert!(
        fixture
            .get_steps()
            .iter()
            .zip([false, true].into_iter().cycle())
            .all(|(&(sequence, ticks), is_new_frame)| sequence == 1 && (ticks > 0) == is_new_frame)
    );
    assert_eq!(fixture.stream.poll_timeout(), Some(to_time(5100)));
    fixture.stream.set_source_active(false);
    assert_eq!(fixture.stream.poll_timeout(), None);

    fixture.stream.set_source_active(true);
    fixture.frame.reference_distance = 1;
    fixture.output_frame(4700, 90 * 4700);
    assert_eq!(fixture.stream.poll_timeout(), None);
}
