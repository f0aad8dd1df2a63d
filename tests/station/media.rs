//! Clips that ffmpeg encodes, an RTP source and an RTP sink.

use std::net::{SocketAddr, UdpSocket};
use std::ops::Range;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fs, thread};

use lectern_picture::h264::split_nal_units;
use lectern_rtp::{Depacketizer, Packetizer, RtpFrame};
use lectern_station::DatagramReceiver;
use lectern_trace::{MILLISECOND, read_observer_clock};
use lectern_types::limits::DEFAULT_PLAYOUT_DELAY;
use lectern_types::{LocalTime, MediaKind};

use crate::network::{TIMEOUT, TestNetwork, run_to_success};
use crate::support::stalls::judge_timing_violation;
use crate::support::wait_until;

const NAL_TYPE_DELIMITER: u8 = 9;

/// Reads the clock of the frames that [`RtpProbe`] returns.
pub fn read_time() -> LocalTime {
    LocalTime::from_micros(read_observer_clock())
}

/// Judges `violation`, in which frames of `kinds` that were due in `span` are `delay_ms` short or late.
#[track_caller]
pub fn judge_playout_violation(
    violation: &str,
    kinds: &[MediaKind],
    span: Range<LocalTime>,
    delay_ms: i64,
) {
    let capture_time = span.start - DEFAULT_PLAYOUT_DELAY;
    let span = capture_time.as_micros()..span.end.as_micros();
    judge_timing_violation(violation, kinds, span, delay_ms * MILLISECOND);
}

/// Asserts that no audio frame is missing between two that are `step` frames apart and arrived at the ends of `span`.
#[track_caller]
pub fn assert_consecutive_audio(span: Range<LocalTime>, step: i64) {
    assert!(step > 0, "a step of {step} frames");
    if step > 1 {
        let violation = format!("{} audio frames are missing", step - 1);
        judge_playout_violation(&violation, &[MediaKind::Audio], span, 10 * step);
    }
}

/// Returns the number of audio frames between two RTP timestamps.
pub fn compute_audio_step(previous_timestamp: u32, timestamp: u32) -> i64 {
    let sample_count = i64::from(timestamp.wrapping_sub(previous_timestamp) as i32);
    assert_eq!(sample_count % 480, 0, "a step of {sample_count} samples");
    sample_count / 480
}

pub fn join_nal_units<'a>(nal_units: impl IntoIterator<Item = &'a [u8]>) -> Vec<u8> {
    nal_units
        .into_iter()
        .flat_map(|unit| [&[0, 0, 0, 1], unit].concat())
        .collect()
}

/// Encodes the ffmpeg filter `source` with x264 and returns its access units.
pub fn encode_clip(network: &TestNetwork, source: &str, encoder_options: &str) -> Vec<Vec<u8>> {
    run_to_success(&mut network.create_command(&format!(
        "ffmpeg -y -f lavfi -i {source} -c:v libx264 -threads 2 -preset veryfast -aud 1 {encoder_options} clip.h264"
    )));
    let stream = fs::read(network.get_path("clip.h264")).unwrap();
    let nal_units: Vec<_> = split_nal_units(&stream).collect();
    let access_units = nal_units.chunk_by(|_, next| next[0] & 0x1f != NAL_TYPE_DELIMITER);
    access_units
        .map(|units| join_nal_units(units.iter().copied()))
        .collect()
}

/// Sends access units at 30 frames/s until they end or this value is dropped.
pub struct RtpSource {
    _stop: Sender<()>,
}

impl RtpSource {
    /// `ssrc` also determines the first sequence number and timestamp.
    pub fn start(
        address: SocketAddr,
        ssrc: u32,
        frames: impl Iterator<Item = Vec<u8>> + Send + 'static,
    ) -> Self {
        let (stop, stop_receiver) = mpsc::channel();
        let socket = UdpSocket::bind((address.ip(), 0)).unwrap();
        let mut packetizer = Packetizer::new(MediaKind::Video, ssrc, ssrc as u16);
        let start_time = Instant::now();
        thread::spawn(move || {
            for (frame, index) in frames.zip(0..) {
                let timeout =
                    (Duration::from_secs(1) * index / 30).saturating_sub(start_time.elapsed());
                if stop_receiver.recv_timeout(timeout) != Err(RecvTimeoutError::Timeout) {
                    return;
                }
                for packet in packetizer.packetize_frame(ssrc.wrapping_add(3000 * index), &frame) {
                    socket.send_to(&packet, address).unwrap();
                }
            }
        });
        Self { _stop: stop }
    }
}

/// Collects the frames at one port of an RTP output, with their kernel arrival times.
pub struct RtpProbe(Arc<Mutex<Vec<RtpFrame>>>);

impl RtpProbe {
    pub fn start(address: SocketAddr, kind: MediaKind) -> Self {
        let probe = Self(Arc::default());
        let frames = Arc::downgrade(&probe.0);
        let mut socket = DatagramReceiver::bind(address, None, 1 << 21).unwrap();
        let mut depacketizer = Depacketizer::new(kind);
        thread::spawn(move || {
            while let Some(frames) = frames.upgrade() {
                let now = read_time();
                socket.drain_queue(|_, arrival_time, datagram| {
                    depacketizer
                        .handle_packet(LocalTime::from_micros(arrival_time), datagram)
                        .unwrap();
                });
                frames
                    .lock()
                    .unwrap()
                    .extend(std::iter::from_fn(|| depacketizer.poll_frame(now)));
                thread::sleep(Duration::from_millis(5));
            }
        });
        probe
    }

    pub fn get_frames_since(&self, start_time: LocalTime) -> Vec<RtpFrame> {
        let frames = self.0.lock().unwrap();
        frames
            .iter()
            .filter(|frame| frame.last_arrival_time >= start_time)
            .cloned()
            .collect()
    }

    /// Returns the first `frame_count` frames that arrive from `start_time` on.
    #[track_caller]
    pub fn wait_for_frames(&self, start_time: LocalTime, frame_count: usize) -> Vec<RtpFrame> {
        wait_until(&format!("{frame_count} frames are output"), TIMEOUT, || {
            Some(
                self.get_frames_since(start_time)
                    .get(..frame_count)?
                    .to_vec(),
            )
        })
    }
}
