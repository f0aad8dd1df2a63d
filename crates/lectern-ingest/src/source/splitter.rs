//! Splits a live stream into tracks, times their packets and passes them to their decoders.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::time::Duration;

use lectern_types::{LocalTime, MediaKind};

use super::held_picture::HeldPictureDecoder;
use super::track_decoder::TrackDecoder;
use crate::container::{Container, Demuxer, FlvDemuxer, Packet, TransportStreamDemuxer};
use crate::ffmpeg::frames::Frame;
use crate::output::Output;
use crate::shared::{POLL_INTERVAL, Shared, spawn_thread};
use crate::timing::{StepFilter, Timeline};
use crate::track::Track;

/// The packets that wait for one decoder: 8 s of pictures at 60 a second. More are dropped.
const QUEUE_LENGTH: usize = 480;
/// What a sender declared about its tracks holds for this long after its last bytes.
const SENDER_TIMEOUT: Duration = Duration::from_secs(1);
/// The time after its first frame in which a decoder catches up with the packets that waited for it.
const CATCH_UP_DURATION: Duration = Duration::from_millis(500);
/// Exceeds the wait of an encoder that restarts, which therefore loses nothing.
const MAX_BACKLOG_AGE: Duration = Duration::from_secs(1);

const LOSS_MESSAGE: &str = "packets are lost between the encoder and this station, \
                            so the picture stays until the next keyframe";

/// The packets that wait for the decoder of one medium.
struct Queue {
    kind: MediaKind,
    sender: SyncSender<Packet>,
    /// Whether a packet was dropped since the last keyframe.
    has_overflowed: bool,
}

impl Queue {
    /// Returns `false` if `packet` is dropped.
    fn push_packet(&mut self, mut packet: Packet) -> bool {
        if self.has_overflowed && (!packet.is_keyframe || packet.is_provisional) {
            return false;
        }
        packet.needs_new_decoder |= self.has_overflowed && packet.track == Track::Picture;
        self.has_overflowed = self.sender.try_send(packet).is_err();
        !self.has_overflowed
    }
}

pub(super) struct Splitter {
    shared: Arc<Shared>,
    container: Container,
    demuxer: Box<dyn Demuxer + Send>,
    steps: StepFilter,
    queues: Vec<Queue>,
    reception_time: LocalTime,
}

impl Splitter {
    /// Starts a thread for each of `outputs`, so that no decoder can hold up another.
    pub fn start(
        shared: &Arc<Shared>,
        container: Container,
        outputs: Vec<Output>,
    ) -> io::Result<Self> {
        let mut queues = Vec::new();
        for output in outputs {
            let (sender, packets) = mpsc::sync_channel(QUEUE_LENGTH);
            queues.push(Queue {
                kind: output.kind,
                sender,
                has_overflowed: false,
            });
            spawn_thread(output.kind.as_str(), move || {
                decode_packets(output, container, packets)
            })?;
        }
        Ok(Self {
            shared: shared.clone(),
            container,
            demuxer: create_demuxer(container),
            steps: StepFilter::default(),
            queues,
            reception_time: shared.sink.read_time(),
        })
    }

    /// Forgets the previous sender. The next bytes are the start of another stream.
    pub fn restart_stream(&mut self) {
        self.demuxer = create_demuxer(self.container);
        self.steps = StepFilter::default();
        *self.shared.lock_timeline() = Timeline::default();
        for queue in &self.queues {
            self.shared.lock_selection(queue.kind).restart_stream();
        }
    }

    /// Takes the bytes that have just arrived. Without any, call it every [`POLL_INTERVAL`].
    pub fn push_bytes(&mut self, bytes: &[u8]) {
        let now = self.shared.sink.read_time();
        if !bytes.is_empty() {
            self.reception_time = now;
        }
        for packet in self.demuxer.push_bytes(now, bytes) {
            self.route_packet(packet);
        }
        if self.demuxer.take_picture_loss() {
            self.shared.report_failure(&[Track::Picture], LOSS_MESSAGE);
        }
        let has_sender = now - self.reception_time < SENDER_TIMEOUT;
        for track in Track::ALL {
            self.shared
                .set_track_missing(track, has_sender && self.demuxer.lacks_track(track));
        }
    }

    /// Takes the `datagrams` of a sender that waited for its turn, with their arrival times. What is
    /// older than [`MAX_BACKLOG_AGE`] is only decoded, except for the current picture.
    pub fn push_backlog(&mut self, datagrams: &[(LocalTime, Vec<u8>)]) {
        let (now, mut packets) = (self.shared.sink.read_time(), Vec::new());
        for (arrival_time, datagram) in datagrams {
            self.reception_time = *arrival_time;
            packets.extend(self.demuxer.push_bytes(*arrival_time, datagram));
        }
        packets.extend(self.demuxer.push_bytes(now, &[]));
        let is_picture = |packet: &Packet| packet.track == Track::Picture;
        let current_index = packets.iter().rposition(is_picture);
        for (index, mut packet) in packets.into_iter().enumerate() {
            packet.is_hidden |=
                now - packet.arrival_time > MAX_BACKLOG_AGE && Some(index) != current_index;
            self.route_packet(packet);
        }
    }

    fn route_packet(&mut self, mut packet: Packet) {
        let (track, arrival_time) = (packet.track, packet.arrival_time);
        let queues = self.queues.iter_mut();
        let mut queues = queues
            .filter(|queue| Track::from(queue.kind) == track)
            .peekable();
        if let Some(timestamp) = packet.decoding_micros.filter(|_| queues.peek().is_some()) {
            let mut steps = self.steps.clone();
            let (time, is_step) = steps.convert_timestamp(track, timestamp, Some(arrival_time));
            (packet.decoding_micros, packet.follows_step) = (Some(time), is_step);
            if !packet.is_provisional {
                self.steps = steps;
                self.shared
                    .lock_timeline()
                    .record_packet(track, time, arrival_time);
            }
        }
        for queue in queues {
            self.shared
                .lock_selection(queue.kind)
                .record_packet(&packet);
            if !queue.push_packet(packet.clone()) {
                let message = format!("the {} arrives faster than it is decoded", track.get_name());
                self.shared.report_failure(&[track], message);
            }
        }
    }
}

fn create_demuxer(container: Container) -> Box<dyn Demuxer + Send> {
    match container {
        Container::TransportStream => Box::<TransportStreamDemuxer>::default(),
        Container::Flv => Box::<FlvDemuxer>::default(),
    }
}

fn decode_packets(output: Output, container: Container, packets: Receiver<Packet>) {
    let (shared, kind) = (output.shared.clone(), output.kind);
    let mut first_frame_time = None;
    let mut held_pictures = HeldPictureDecoder::new(output.clone());
    let times = held_pictures.times.clone();
    let mut decoder = TrackDecoder::new(&shared, kind, container, move |frame: Frame| {
        let now = output.shared.sink.read_time();
        let has_caught_up = now - *first_frame_time.get_or_insert(now) > CATCH_UP_DURATION;
        if output.get_track() == Track::Sound && has_caught_up {
            output
                .shared
                .lock_timeline()
                .record_decoded_sound(frame.time_micros, now);
        }
        if times.admit_frame(frame.time_micros) {
            output.deliver_frame(frame);
        }
    });
    while shared.is_running() {
        decoder.supervise_processes();
        match packets.recv_timeout(POLL_INTERVAL) {
            Ok(packet) => {
                if !packet.is_provisional {
                    decoder.decode_packet(&packet);
                }
                held_pictures.record_packet(packet);
            }
            Err(RecvTimeoutError::Timeout) => {
                held_pictures.supervise_process(decoder.is_delivering())
            }
            Err(RecvTimeoutError::Disconnected) => return decoder.finish_stream(),
        }
    }
}
