//! One stream of a station's RTP output: pacing, sender reports and repetition of a static screen.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use lectern_picture::h264::renumber_keyframe;
use lectern_types::{FrameIndex, GrantId, LocalTime, MediaKind, OutputFrame, PictureCodec};
use rtcp_types::prelude::*;
use rtcp_types::{Compound, Sdes, SdesChunk, SdesItem, SenderReport};

use crate::Packetizer;
use crate::sdp::StreamFormat;
use crate::timeline::{Position, Timeline};

/// Sustained packet interval: about 23 Mbit/s, so that a reference chain catches up quickly.
const PACKET_INTERVAL: Duration = Duration::from_micros(500);
/// Longest burst. A socket with Linux's default receive buffer holds 92 full packets.
const BURST_PACKET_COUNT: u32 = 64;
const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// A screen with no more than one frame in this time is static, and its keyframe is repeated.
/// A source with a keyframe every second stays clear of it.
const STATIC_SCREEN_TIMEOUT: Duration = Duration::from_millis(2500);
/// A station that joins a moving picture outputs its reference chain, whose frames keep their times.
const MAX_CHAIN_DURATION: Duration = Duration::from_secs(10);
/// With default options, ffmpeg probes a stream's frame rate on dozens of frames before it shows one.
const REPEAT_INTERVAL: Duration = Duration::from_millis(100);
/// The largest gap in the sequence numbers. Players take a much larger one for a restart.
const MAX_SKIPPED_PACKET_COUNT: u32 = 500;
/// Seconds from the NTP epoch (1900) to the Unix epoch.
const NTP_UNIX_OFFSET_S: i128 = 2_208_988_800;

/// The settings that all output streams of a station share.
#[derive(Clone, Debug)]
pub struct OutputConfig {
    /// The RTCP canonical name, of at most 255 bytes. Players synchronize streams that share it.
    pub canonical_name: String,
    /// Unix time in microseconds at the origin of [`LocalTime`].
    pub unix_offset_micros: i64,
    /// Time from capture to the output of audio.
    pub playout_delay: Duration,
}

/// A datagram that is due.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OutputPacket {
    /// Media, for the stream's even port.
    Rtp(Vec<u8>),
    /// A sender report, for the following odd port.
    Rtcp(Vec<u8>),
}

/// One medium of one slot as a single RTP stream that continues across speaker changes.
pub struct OutputStream {
    config: OutputConfig,
    packetizer: Packetizer,
    timeline: Timeline,
    queue: VecDeque<OutputPacket>,
    next_send_time: Option<LocalTime>,
    next_report_time: Option<LocalTime>,
    last_frame_time: Option<LocalTime>,
    last_frame_id: Option<(GrantId, FrameIndex)>,
    /// The screen's current frame if it is a keyframe, and the time of its next repetition.
    repetition: Option<(Bytes, LocalTime)>,
    repetition_count: u32,
    format: Option<StreamFormat>,
    is_source_active: bool,
}

impl OutputStream {
    /// Creates an idle stream.
    pub fn new(config: OutputConfig, kind: MediaKind, ssrc: u32) -> Self {
        Self {
            config,
            packetizer: Packetizer::new(kind, ssrc, ssrc as u16),
            timeline: Timeline::new(kind),
            queue: VecDeque::new(),
            next_send_time: None,
            next_report_time: None,
            last_frame_time: None,
            last_frame_id: None,
            repetition: None,
            repetition_count: 0,
            format: None,
            is_source_active: true,
        }
    }

    /// Replaces [`OutputConfig::playout_delay`].
    pub fn set_playout_delay(&mut self, playout_delay: Duration) {
        self.config.playout_delay = playout_delay;
    }

    /// Queues a frame that is due for output.
    pub fn handle_frame(&mut self, now: LocalTime, frame: &OutputFrame) {
        let is_h264_screen = (frame.kind, frame.codec) == (MediaKind::Screen, PictureCodec::H264);
        // A slide may have been captured minutes before this station joined.
        let max_age = match is_h264_screen {
            true => STATIC_SCREEN_TIMEOUT,
            false => MAX_CHAIN_DURATION,
        };
        let time = frame
            .capture_time
            .max(now - self.config.playout_delay - max_age);
        let position = self
            .timeline
            .append_frame(frame.grant, frame.rtp_timestamp, time);
        if frame.kind == MediaKind::Audio {
            self.skip_lost_audio(frame);
        } else if frame.reference_distance == 0 {
            self.format = StreamFormat::from_keyframe(frame);
        }
        self.enqueue_frame(now, position, &frame.data);

        let static_time = self.last_frame_time.replace(now).unwrap_or(time) + STATIC_SCREEN_TIMEOUT;
        self.repetition = (is_h264_screen && frame.reference_distance == 0)
            .then(|| (frame.data.clone(), static_time.max(now + REPEAT_INTERVAL)));
    }

    fn skip_lost_audio(&mut self, frame: &OutputFrame) {
        if let Some((grant, index)) = self.last_frame_id.replace((frame.grant, frame.index))
            && grant == frame.grant
        {
            let lost_count = frame.index.0.wrapping_sub(index.0).saturating_sub(1);
            self.packetizer
                .skip_packets(lost_count.min(MAX_SKIPPED_PACKET_COUNT) as u16);
        }
    }

    /// Returns the format of the source that is on air.
    pub fn get_format(&self) -> Option<StreamFormat> {
        self.format.filter(|_| self.is_source_active)
    }

    /// Sets whether the current frame's source is still on air. Otherwise the frame is not repeated.
    pub fn set_source_active(&mut self, is_active: bool) {
        self.is_source_active = is_active;
    }

    /// Stops repeating the current frame, because a picture that is not yet queued has replaced it.
    pub fn stop_repetition(&mut self) {
        self.repetition = None;
    }

    /// Returns the next datagram that is due at `now`.
    pub fn poll_packet(&mut self, now: LocalTime) -> Option<OutputPacket> {
        if now < self.poll_timeout()? {
            return None;
        }
        if self.queue.is_empty() {
            let (keyframe, _) = self.repetition.take()?;
            let data = renumber_keyframe(&keyframe, self.repetition_count)?;
            self.repetition_count = self.repetition_count.wrapping_add(1);
            let position = self.timeline.splice_at(now - self.config.playout_delay);
            self.enqueue_frame(now, position, &data);
            self.repetition = Some((keyframe, now + REPEAT_INTERVAL));
        }
        self.next_send_time = self.next_send_time.map(|time| time + PACKET_INTERVAL);
        self.queue.pop_front()
    }

    /// Returns when the next datagram is due.
    pub fn poll_timeout(&self) -> Option<LocalTime> {
        if self.queue.is_empty() {
            let (_, time) = self.repetition.as_ref()?;
            self.is_source_active.then_some(*time)
        } else {
            self.next_send_time
        }
    }

    fn enqueue_frame(&mut self, now: LocalTime, position: Position, data: &[u8]) {
        let burst_start = now - PACKET_INTERVAL * (BURST_PACKET_COUNT - 1);
        self.next_send_time = self.next_send_time.max(Some(burst_start));
        let packets = self
            .packetizer
            .packetize_frame(position.rtp_timestamp, data);
        self.queue
            .extend(packets.into_iter().map(OutputPacket::Rtp));
        // The report goes last, so that no system call separates audio from its deadline check.
        if self.next_report_time <= Some(now) {
            self.next_report_time = Some(now + REPORT_INTERVAL);
            self.queue
                .extend(self.build_report(position).map(OutputPacket::Rtcp));
        }
    }

    /// Returns `None` if the canonical name is too long.
    fn build_report(&self, position: Position) -> Option<Vec<u8>> {
        let unix_micros = position.time.as_micros() + self.config.unix_offset_micros;
        let ntp_timestamp = (i128::from(unix_micros) << 32) / 1_000_000 + (NTP_UNIX_OFFSET_S << 32);
        let ssrc = self.packetizer.ssrc;
        let report = SenderReport::builder(ssrc)
            .ntp_timestamp(ntp_timestamp as u64)
            .rtp_timestamp(position.rtp_timestamp)
            .packet_count(self.packetizer.packet_count)
            .octet_count(self.packetizer.octet_count);
        let name = SdesItem::builder(SdesItem::CNAME, &self.config.canonical_name);
        let description = Sdes::builder().add_chunk(SdesChunk::builder(ssrc).add_item(name));
        let compound = Compound::builder()
            .add_packet(report)
            .add_packet(description);
        let mut datagram = vec![0; compound.calculate_size().ok()?];
        compound.write_into(&mut datagram).ok()?;
        Some(datagram)
    }
}
