//! Splits a live stream into tracks, times their packets and passes them to their decoders.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::time::Duration;

use lectern_types::LocalTime;

use super::track_decoder::TrackDecoder;
use crate::container::{Container, Demuxer, FlvDemuxer, Packet, TransportStreamDemuxer};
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

pub(super) struct Splitter {
    shared: Arc<Shared>,
    container: Container,
    demuxer: Box<dyn Demuxer + Send>,
    steps: StepFilter,
    queues: Vec<(Track, SyncSender<Packet>)>,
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
            let (queue, packets) = mpsc::sync_channel(QUEUE_LENGTH);
            queues.push((output.get_track(), queue));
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
        let has_sender = now - self.reception_time < SENDER_TIMEOUT;
        for track in Track::ALL {
            self.shared
                .set_track_missing(track, has_sender && self.demuxer.lacks_track(track));
        }
    }

    fn route_packet(&mut self, mut packet: Packet) {
        let (track, arrival_time) = (packet.track, packet.arrival_time);
        let mut queues = self
            .queues
            .iter()
            .filter(|queue| queue.0 == track)
            .peekable();
        if let Some(timestamp) = packet.decoding_micros.filter(|_| queues.peek().is_some()) {
            let (time, is_step) =
                self.steps
                    .convert_timestamp(track, timestamp, Some(arrival_time));
            (packet.decoding_micros, packet.follows_step) = (Some(time), is_step);
            self.shared
                .lock_timeline()
                .record_packet(track, time, arrival_time);
        }
        for (_, queue) in queues {
            if queue.try_send(packet.clone()).is_err() {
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
    let mut decoder = TrackDecoder::new(&shared, kind, container, move |frame| {
        let now = output.shared.sink.read_time();
        let has_caught_up = now - *first_frame_time.get_or_insert(now) > CATCH_UP_DURATION;
        if output.get_track() == Track::Sound && has_caught_up {
            output
                .shared
                .lock_timeline()
                .record_decoded_sound(frame.time_micros, now);
        }
        output.deliver_frame(frame);
    });
    while shared.is_running() {
        decoder.supervise_processes();
        match packets.recv_timeout(POLL_INTERVAL) {
            Ok(packet) => decoder.decode_packet(&packet),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return decoder.finish_stream(),
        }
    }
}
