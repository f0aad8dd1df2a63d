//! Runs the sender and records what the channel delivers.

use std::time::Duration;

use bytes::Bytes;
use lectern_bus::model::{Broadcast, Channel};
use lectern_media::{LinkState, MediaConfig, MediaSender, Pacer};
use lectern_trace::scenario::ChannelSettings;
use lectern_trace::{BusRecord, Impairment, MILLISECOND, Micros, StationIndex};
use lectern_types::{
    FrameIndex, GrantId, InputFrame, LocalTime, MediaKind, PictureCodec, Slot, SourceId,
};
use lectern_wire::{Header, MAX_BODY_BYTES, PacketKind, TAG_BYTES};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::SourceFrame;

pub const GRANT: GrantId = GrantId {
    slot: Slot::ALL[0],
    nonce: 1,
};
/// Control traffic of 80 kbit/s, headers included.
const CONTROL_INTERVAL: Micros = 25 * MILLISECOND;
const CONTROL_BODY_BYTES: usize = 182;

/// The settings of one run.
#[derive(Clone, Default)]
pub struct Setup {
    /// The settings of every station.
    pub config: MediaConfig,
    /// The weather and the slot.
    pub channel: ChannelSettings,
    /// Seeds the channel, the frame content and the sender's counters.
    pub seed: u64,
    /// Receivers are stations 0 to `receiver_count - 1`, and the sender is the next station.
    pub receiver_count: usize,
    /// The sender's clock at time 0.
    pub clock_offset: Micros,
    /// How long the sender runs.
    pub duration: Micros,
    /// Whether the sources answer keyframe requests, as Lectern's encoders do and RTP input does not.
    pub answers_keyframe_requests: bool,
}

/// A finished run of the sender.
pub struct Transmission {
    /// The settings of the run.
    pub setup: Setup,
    /// In the order in which the sender got them. A frame's RTP timestamp is its position here.
    pub frames: Vec<SourceFrame>,
    /// The index and content of each frame that the sender accepted.
    pub accepted: Vec<Option<(FrameIndex, Bytes)>>,
    /// The packets that the satellite repeated.
    pub broadcasts: Vec<Broadcast>,
    /// The impairments of every link.
    pub fades: Vec<Impairment>,
}

impl Setup {
    /// Sends `frames` until `self.duration`.
    pub fn transmit_frames(self, mut frames: Vec<SourceFrame>) -> Transmission {
        frames.sort_by_key(get_ready_time);
        let mut run = SenderRun {
            sender: MediaSender::new(&self.config, self.convert_time(0), self.seed),
            pacer: Pacer::new(self.channel.slot_rate_kbps, self.convert_time(0)),
            channel: Channel::new(&self.channel, self.seed, self.receiver_count + 1, 0),
            random: ChaCha8Rng::seed_from_u64(self.seed),
            control_time: 0,
            next_sequences: [0; PacketKind::COUNT],
            result: Transmission {
                setup: self,
                frames,
                accepted: Vec::new(),
                broadcasts: Vec::new(),
                fades: Vec::new(),
            },
        };
        run.run_to_end();
        run.result
    }

    pub(crate) fn get_channel_delay(&self) -> Duration {
        // An echo also includes the time that a small packet occupies the slot.
        Duration::from_secs_f64((self.channel.delay_ms + 0.5) / 1000.0)
    }

    fn convert_time(&self, time: Micros) -> LocalTime {
        LocalTime::from_micros(time + self.clock_offset)
    }
}

fn get_ready_time(frame: &SourceFrame) -> Micros {
    frame.capture_time + frame.encode_delay
}

/// Returns the age of the oldest change among `earlier_frames` that `frame` is the first to show.
fn find_change_age(earlier_frames: &[SourceFrame], frame: &SourceFrame) -> Option<Duration> {
    if frame.kind != MediaKind::Screen {
        return None;
    }
    let screens = (earlier_frames.iter().rev()).filter(|other| other.kind == MediaKind::Screen);
    let previous = screens.clone().find(|other| other.byte_count > 0)?;
    let change_time = screens
        .take_while(|other| get_ready_time(other) >= previous.capture_time)
        .chain([frame])
        .filter(|other| other.is_change && other.capture_time > previous.capture_time)
        .map(|other| other.capture_time)
        .min()?;
    let age = u64::try_from(frame.capture_time - change_time).ok()?;
    Some(Duration::from_micros(age))
}

struct SenderRun {
    sender: MediaSender,
    pacer: Pacer,
    channel: Channel,
    random: ChaCha8Rng,
    control_time: Micros,
    next_sequences: [u64; PacketKind::COUNT],
    result: Transmission,
}

impl SenderRun {
    fn run_to_end(&mut self) {
        let setup = self.result.setup.clone();
        let mut link = LinkState {
            channel_delay: setup.get_channel_delay(),
            ..LinkState::new(setup.config.slot_rate_kbps)
        };
        let (mut now, mut missing_count) = (0, 0);
        while now < setup.duration {
            self.sender.set_link_state(setup.convert_time(now), link);
            self.feed_frames(now);
            if setup.answers_keyframe_requests {
                self.answer_keyframe_request();
            }
            now = match self.create_packet(now) {
                Some(packet) => {
                    self.pacer
                        .record_packet(setup.convert_time(now), packet.len());
                    let station = setup.receiver_count as StationIndex;
                    self.channel.send_packet(now, station, GRANT.slot, packet);
                    now.max(self.pacer.get_ready_time().as_micros() - setup.clock_offset)
                }
                None => now + MILLISECOND / 4,
            };
            while let Some(broadcast) = self.channel.poll_broadcast(now) {
                let mut is_received = false;
                broadcast.deliver_copies(setup.receiver_count, |packet| {
                    is_received = !broadcast.is_corrupt(setup.receiver_count);
                    link.estimate.record_packet(!is_received);
                    if let Ok(header) = Header::parse(packet)
                        && is_received
                        && header.kind == PacketKind::Audio
                    {
                        (self.sender)
                            .record_audio_echo(&header, setup.convert_time(broadcast.time));
                    }
                });
                if is_received {
                    link.estimate
                        .record_sequence_gap(std::mem::take(&mut missing_count));
                } else {
                    missing_count += 1;
                }
                self.result.broadcasts.push(broadcast);
            }
            for record in self.channel.drain_records() {
                if let BusRecord::Impairment(fade) = record {
                    self.result.fades.push(fade);
                }
            }
        }
    }

    fn feed_frames(&mut self, now: Micros) {
        let Transmission {
            setup,
            frames,
            accepted,
            ..
        } = &mut self.result;
        while let Some(frame) = frames.get(accepted.len())
            && get_ready_time(frame) <= now
        {
            let mut data = vec![0; frame.byte_count];
            self.random.fill(&mut data[..]);
            let data = Bytes::from(data);
            let input = InputFrame {
                lost_frame_count: 0,
                change_age: find_change_age(&frames[..accepted.len()], frame),
                capture_time: setup.convert_time(frame.capture_time),
                rtp_timestamp: accepted.len() as u32,
                reference_distance: frame.reference_distance,
                is_discardable: frame.is_discardable,
                is_scene_change: frame.is_scene_change,
                data: data.clone(),
                content_class: frame.content_class,
                codec: PictureCodec::H264,
            };
            let result = (!data.is_empty()).then(|| {
                self.sender
                    .handle_frame(setup.convert_time(now), frame.kind, input)
            });
            accepted.push(result.map(|result| (result.unwrap(), data)));
        }
    }

    /// Moves the source's next chain forward to its next frame, as the simulator's sources do.
    fn answer_keyframe_request(&mut self) {
        let Some(kind) = self.sender.poll_keyframe_request() else {
            return;
        };
        let pending = self.result.frames[self.result.accepted.len()..].iter_mut();
        let frames: Vec<_> = pending.filter(|frame| frame.kind == kind).collect();
        let mut contents: Vec<_> = frames.iter().map(|frame| **frame).collect();
        let keyframe_index = contents
            .iter()
            .position(|frame| frame.reference_distance == 0 && frame.byte_count > 0);
        contents.drain(..keyframe_index.unwrap_or_default());
        for (frame, content) in frames.into_iter().zip(contents.into_iter().cycle()) {
            *frame = SourceFrame {
                capture_time: frame.capture_time,
                encode_delay: frame.encode_delay,
                ..content
            };
        }
    }

    fn create_packet(&mut self, now: Micros) -> Option<Vec<u8>> {
        let send_time = self.result.setup.convert_time(now);
        let mut body = Vec::new();
        let kind = if self.control_time <= now {
            self.control_time += CONTROL_INTERVAL;
            body.resize(CONTROL_BODY_BYTES, 0);
            PacketKind::Control
        } else {
            self.sender.poll_packet(send_time, &mut body)?
        };
        assert!(body.len() <= MAX_BODY_BYTES);
        let sequence = self.next_sequences[kind.index()];
        self.next_sequences[kind.index()] += 1;
        let header = Header {
            kind,
            grant: GRANT,
            source_id: SourceId(0),
            sequence,
            send_time: send_time.into(),
        };
        Some([&header.to_bytes()[..], &body, &[0; TAG_BYTES]].concat())
    }
}
