//! One candidate source on an input port: one payload type of one run of one encoder.

use std::collections::VecDeque;
use std::time::Duration;

use lectern_types::{InputFrame, LocalTime, MediaKind};

use crate::audio_stream::AudioStream;
use crate::fault::FormatCheck;
use crate::packet::Packet;
use crate::payload::{Fragment, parse_payload};
use crate::picture_stream::PictureStream;
use crate::{Depacketizer, InputFault, SelectedFrame};

/// Highest payload type that RFC 3551 assigns to a codec. Opus and H.264 have none.
const LAST_STATIC_PAYLOAD_TYPE: u8 = 34;
const TRANSPORT_STREAM_PAYLOAD_TYPE: u8 = 33;
const FIRST_SLICE_TIMEOUT: Duration = Duration::from_secs(1);
/// Older audio of a source that is not on air would miss the playout delay.
const MAX_AUDIO_BACKLOG: Duration = Duration::from_millis(150);
const MAX_AUDIO_BACKLOG_FRAME_COUNT: usize = 64;
/// Limits the remembered packet interval, so that one long pause does not delay a replacement.
const MAX_PACKET_INTERVAL: Duration = Duration::from_millis(1100);
/// It exceeds the 400 ms between the packets of Opus DTX.
const MIN_PAUSE: Duration = Duration::from_millis(500);
/// Packets that are closer than this belong to one frame or one burst.
const MIN_FRAME_INTERVAL: Duration = Duration::from_millis(2);
/// The remembered packet interval shrinks by the elapsed time divided by this.
const INTERVAL_DECAY_DIVISOR: u32 = 16;

enum Codec {
    Opus(AudioStream),
    H264(PictureStream),
}

pub(crate) struct Source {
    pub ssrc: u32,
    pub payload_type: u8,
    pub first_arrival_time: LocalTime,
    pub last_arrival_time: LocalTime,
    /// The longest recent time between two packets.
    pub packet_interval: Duration,
    /// Whether packets were lost after the first frame. The reader resets it.
    pub has_loss: bool,
    /// Whether pauses are normal, as they are for a screen that sends only changes.
    is_sparse: bool,
    /// Whether the newest frame came after a pause. Two in a row are a low frame rate.
    follows_pause: bool,
    has_frame: bool,
    has_slice_or_sps: bool,
    depacketizer: Depacketizer,
    format: FormatCheck,
    codec: Codec,
    /// Decodable frames. A source that is not on air keeps those with which it can start.
    pub frames: VecDeque<SelectedFrame>,
}

impl Source {
    /// Creates an empty source for the stream that `packet` begins.
    pub fn new(kind: MediaKind, packet: &Packet) -> Self {
        Self {
            ssrc: packet.ssrc,
            payload_type: packet.payload_type,
            first_arrival_time: packet.arrival_time,
            last_arrival_time: packet.arrival_time,
            packet_interval: Duration::ZERO,
            has_loss: false,
            is_sparse: kind == MediaKind::Screen,
            follows_pause: false,
            has_frame: false,
            has_slice_or_sps: false,
            depacketizer: Depacketizer::for_input(kind),
            format: FormatCheck::default(),
            codec: match kind {
                MediaKind::Audio => Codec::Opus(AudioStream::default()),
                MediaKind::Video | MediaKind::Screen => Codec::H264(PictureStream::default()),
            },
            frames: VecDeque::new(),
        }
    }

    /// Returns whether `packet` continues the sequence numbers, which all payload types share.
    pub fn is_continued_by(&self, packet: &Packet) -> bool {
        self.depacketizer.is_continued_by(packet)
    }

    /// Accepts a packet of another payload type, so that its sequence number does not look lost.
    pub fn skip_packet(&mut self, packet: &Packet) {
        self.depacketizer.insert_packet(packet.to_placeholder());
    }

    pub fn insert_packet(&mut self, packet: Packet) {
        let interval = packet.arrival_time - self.last_arrival_time;
        self.last_arrival_time = packet.arrival_time;
        let is_regular = self.is_sparse || self.follows_pause || interval < MIN_PAUSE;
        if interval >= MIN_FRAME_INTERVAL {
            self.follows_pause = interval >= MIN_PAUSE;
        }
        self.packet_interval = self
            .packet_interval
            .saturating_sub(interval / INTERVAL_DECAY_DIVISOR)
            .max(interval.min(MAX_PACKET_INTERVAL) * u32::from(is_regular));
        if packet.payload_type <= LAST_STATIC_PAYLOAD_TYPE {
            self.format.add_result(Err(match packet.payload_type {
                TRANSPORT_STREAM_PAYLOAD_TYPE => InputFault::TransportStream,
                payload_type => InputFault::StaticPayloadType(payload_type),
            }));
            return self.skip_packet(&packet);
        }
        if matches!(self.codec, Codec::H264(_)) {
            let result = self.check_h264_payload(&packet);
            self.format.add_result(result);
        }
        self.depacketizer.insert_packet(packet);
    }

    /// The payload headers of some codecs are also valid NAL unit headers, but never those of slices.
    fn check_h264_payload(&mut self, packet: &Packet) -> Result<(), InputFault> {
        let fragments = parse_payload(&packet.payload)?;
        self.has_slice_or_sps |= fragments.iter().any(Fragment::is_slice_or_sps);
        let is_overdue = packet.arrival_time - self.first_arrival_time > FIRST_SLICE_TIMEOUT;
        if is_overdue && !self.has_slice_or_sps && !packet.payload.is_empty() {
            return Err(InputFault::NotH264);
        }
        Ok(())
    }

    /// Moves the frames that are complete at `now` to `frames`.
    pub fn collect_frames(&mut self, now: LocalTime, is_selected: bool) {
        while let Some(mut frame) = self.depacketizer.poll_frame(now) {
            self.has_loss |= is_selected && self.has_frame && frame.follows_gap;
            self.has_frame = true;
            let (frame, is_end_assumed) = match &mut self.codec {
                Codec::Opus(stream) => (stream.handle_frame(frame, &mut self.format), false),
                Codec::H264(stream) => (stream.handle_frame(&mut frame), frame.is_end_assumed),
            };
            if self.get_fault().is_some() {
                self.discard_frames();
            } else if let Some(frame) = frame {
                if !is_selected {
                    self.trim_backlog(&frame);
                }
                self.frames.push_back(SelectedFrame {
                    frame,
                    is_new_source: false,
                    is_end_assumed,
                });
            }
        }
    }

    fn trim_backlog(&mut self, next_frame: &InputFrame) {
        match self.codec {
            Codec::Opus(_) => {
                let min_time = next_frame.capture_time - MAX_AUDIO_BACKLOG;
                self.frames
                    .retain(|queued| queued.frame.capture_time >= min_time);
                let excess_count = self
                    .frames
                    .len()
                    .saturating_sub(MAX_AUDIO_BACKLOG_FRAME_COUNT);
                self.frames.drain(..excess_count);
            }
            Codec::H264(_) if next_frame.reference_distance == 0 => self.frames.clear(),
            Codec::H264(_) => {}
        }
    }

    /// Drops the queued frames, and all later frames that depend on earlier ones.
    pub fn discard_frames(&mut self) {
        self.frames.clear();
        if let Codec::H264(stream) = &mut self.codec {
            stream.analyzer.handle_gap();
        }
    }

    pub fn get_fault(&self) -> Option<InputFault> {
        self.format.get_fault().or(match &self.codec {
            Codec::Opus(_) => None,
            Codec::H264(stream) => stream.get_fault(),
        })
    }

    /// Returns whether the source has proved itself, by a run of Opus packets or by a whole keyframe.
    pub fn can_start(&self) -> bool {
        let is_validated = match &self.codec {
            Codec::Opus(stream) => stream.is_validated(),
            Codec::H264(_) => true,
        };
        is_validated && !self.frames.is_empty() && self.get_fault().is_none()
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        self.depacketizer.poll_timeout()
    }
}
