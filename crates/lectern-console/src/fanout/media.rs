//! Distributes one subscription to the station's frames among any number of connections.

use std::collections::HashMap;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use lectern_station::{MediaUpdate, OutputCodec, StationHandle, Subscription};
use lectern_types::{GrantId, LocalTime, MediaKind, OutputFrame, PictureCodec};
use tokio::sync::{broadcast, mpsc, oneshot};
use tokio::time::{Instant, interval, sleep_until};
use tungstenite::protocol::frame::coding::{Data, OpCode};

use super::socket::{ViewerSocket, write_header};

const KEYFRAME_FLAG: u8 = 1;
/// The frame is needed only as a reference: a newer one follows at once.
const SUPERSEDED_FLAG: u8 = 2;
const AV1_FLAG: u8 = 4;
/// At least two seconds of batches, or the burst of a reference chain that was repaired late.
const QUEUE_CAPACITY: usize = 256;
/// The interval at which unused queues, and finally the subscription, are dropped.
const CLEANUP_INTERVAL: Duration = Duration::from_secs(2);
/// The interval between batches of audio that can wait. Each batch is a packet to every viewer.
const AUDIO_BATCH_INTERVAL: Duration = Duration::from_millis(20);
/// Audio does not wait for its batch once it is this close to its deadline.
const MIN_AUDIO_LEAD: Duration = Duration::from_millis(70);
/// The pause per connection between two batches of audio. It exceeds the cost of one write, so
/// that many connections get several frames per write instead of saturating the thread.
const AUDIO_BATCH_INTERVAL_PER_CONNECTION: Duration = Duration::from_micros(16);

/// The frames that one connection receives.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Selection {
    Stream(GrantId, MediaKind, OutputCodec),
    AllAudio,
}

impl Selection {
    pub fn is_audio(self) -> bool {
        matches!(self, Self::AllAudio | Self::Stream(_, MediaKind::Audio, _))
    }
}

/// The current reference chain of a selection, and the framed messages that follow it.
type Feed = (Vec<OutputFrame>, broadcast::Receiver<Bytes>);
pub(super) type FeedRequest = (Selection, oneshot::Sender<Feed>);

/// Answers `requests`, and is subscribed to the station only while it has connections.
pub(super) async fn run_media_hub(
    station: StationHandle,
    mut requests: mpsc::UnboundedReceiver<FeedRequest>,
) {
    while let Some(request) = requests.recv().await {
        let mut hub = MediaHub {
            subscription: station.subscribe(),
            queues: HashMap::new(),
            station: &station,
            batch: Vec::new(),
            batch_time: Instant::now(),
            previous_batch_time: Instant::now(),
        };
        hub.open_feed(request);
        if let Err(error) = hub.distribute_frames(&mut requests).await {
            tracing::warn!(%error, "viewers are disconnected because the host is overloaded");
        }
    }
}

struct MediaHub<'a> {
    station: &'a StationHandle,
    subscription: Subscription,
    queues: HashMap<Selection, broadcast::Sender<Bytes>>,
    /// The audio that is published at `batch_time`.
    batch: Vec<OutputFrame>,
    batch_time: Instant,
    previous_batch_time: Instant,
}

impl MediaHub<'_> {
    async fn distribute_frames(
        &mut self,
        requests: &mut mpsc::UnboundedReceiver<FeedRequest>,
    ) -> io::Result<()> {
        let mut cleanup_timer = interval(CLEANUP_INTERVAL);
        while !self.queues.is_empty() {
            tokio::select! {
                Some(request) = requests.recv() => self.open_feed(request),
                update = self.subscription.updates.recv() => {
                    self.handle_update(update.map_err(io::Error::other)?);
                    for _ in 0..self.subscription.updates.len() {
                        let update = self.subscription.updates.try_recv().map_err(io::Error::other)?;
                        self.handle_update(update);
                    }
                    // The timer would round up to the next millisecond.
                    if !self.batch.is_empty() && self.batch_time <= Instant::now() {
                        self.publish_batch();
                    }
                }
                () = sleep_until(self.batch_time), if !self.batch.is_empty() => self.publish_batch(),
                _ = cleanup_timer.tick() => self.queues.retain(|_, queue| queue.receiver_count() > 0),
            }
        }
        Ok(())
    }

    fn open_feed(&mut self, (selection, reply): FeedRequest) {
        let chains = &self.subscription.chains;
        let chain = match selection {
            Selection::Stream(grant, kind, OutputCodec::Received) => chains.get_chain(grant, kind),
            Selection::Stream(grant, kind, OutputCodec::H264) => chains.get_h264_chain(grant, kind),
            Selection::AllAudio => &[],
        };
        // A client can name any number of grants, so their queues must not outlive their connections.
        if !self.queues.contains_key(&selection) {
            self.queues.retain(|_, queue| queue.receiver_count() > 0);
        }
        let queue = self
            .queues
            .entry(selection)
            .or_insert_with(|| broadcast::Sender::new(QUEUE_CAPACITY));
        _ = reply.send((chain.to_vec(), queue.subscribe()));
    }

    fn handle_update(&mut self, update: MediaUpdate) {
        match &update {
            MediaUpdate::Frame(frame) if frame.kind == MediaKind::Audio => self.add_to_batch(frame),
            MediaUpdate::Frame(frame) => {
                self.publish_picture(frame, OutputCodec::Received);
                if frame.codec == PictureCodec::H264 {
                    self.publish_picture(frame, OutputCodec::H264);
                }
            }
            MediaUpdate::TranscodedFrame(frame) => self.publish_picture(frame, OutputCodec::H264),
            MediaUpdate::Withdrawal(..) | MediaUpdate::TranscodingEnd(..) => {}
        }
        self.subscription.chains.apply_update(update);
    }

    fn publish_picture(&self, frame: &OutputFrame, codec: OutputCodec) {
        self.publish_frames(Selection::Stream(frame.grant, frame.kind, codec), [frame]);
    }

    fn add_to_batch(&mut self, frame: &OutputFrame) {
        let audio_queues = self
            .queues
            .iter()
            .filter(|(selection, _)| selection.is_audio());
        let connection_count: usize = audio_queues.map(|(_, queue)| queue.receiver_count()).sum();
        if connection_count == 0 {
            return;
        }
        if self.batch.is_empty() {
            self.batch_time = self.previous_batch_time + AUDIO_BATCH_INTERVAL;
        }
        let deadline = frame.capture_time + self.station.get_playout_delay();
        let latest_time = Instant::now() + (deadline - MIN_AUDIO_LEAD - self.station.get_time());
        let earliest_time = self.previous_batch_time
            + AUDIO_BATCH_INTERVAL_PER_CONNECTION * connection_count as u32;
        self.batch_time = self.batch_time.min(latest_time).max(earliest_time);
        self.batch.push(frame.clone());
    }

    fn publish_batch(&mut self) {
        for &selection in self.queues.keys().filter(|selection| selection.is_audio()) {
            let is_selected = |frame: &&OutputFrame| match selection {
                Selection::Stream(grant, ..) => grant == frame.grant,
                Selection::AllAudio => true,
            };
            self.publish_frames(selection, self.batch.iter().filter(is_selected));
        }
        self.batch.clear();
        self.previous_batch_time = Instant::now();
    }

    fn publish_frames<'a>(
        &self,
        selection: Selection,
        frames: impl IntoIterator<Item = &'a OutputFrame>,
    ) {
        let Some(queue) = self.queues.get(&selection) else {
            return;
        };
        let mut messages = Vec::new();
        for frame in frames {
            messages.extend(encode_header(
                selection,
                frame,
                self.station.get_time(),
                false,
            ));
            messages.extend_from_slice(&frame.data);
        }
        if !messages.is_empty() {
            _ = queue.send(messages.into());
        }
    }
}

/// Sends the current reference chain of `selection` and then every new frame, never a chain with a gap.
pub(super) async fn send_frames(
    socket: ViewerSocket,
    station: StationHandle,
    hub: mpsc::UnboundedSender<FeedRequest>,
    selection: Selection,
) -> io::Result<()> {
    let _h264_request = match selection {
        Selection::Stream(grant, kind, OutputCodec::H264) => {
            Some(station.request_h264(grant.slot, kind))
        }
        _ => None,
    };
    let (reply, feed) = oneshot::channel();
    _ = hub.send((selection, reply));
    let (chain, frames) = feed.await.map_err(io::Error::other)?;
    let chain_length = chain.len();
    let parts = chain.into_iter().enumerate().flat_map(|(index, frame)| {
        let header = encode_header(
            selection,
            &frame,
            station.get_time(),
            index + 1 < chain_length,
        );
        [header.into(), frame.data]
    });
    socket.forward_items(parts.collect(), frames, || {}).await
}

/// Returns all of a frame's message but its data, in the format that `client/media/frame-socket.js` reads.
fn encode_header(
    selection: Selection,
    frame: &OutputFrame,
    now: LocalTime,
    is_superseded: bool,
) -> Vec<u8> {
    let flags = (u8::from(frame.reference_distance == 0) * KEYFRAME_FLAG)
        | (u8::from(is_superseded) * SUPERSEDED_FLAG)
        | (u8::from(frame.codec == PictureCodec::Av1) * AV1_FLAG);
    let fields: [&[u8]; 7] = [
        &[frame.grant.slot.into()],
        &frame.grant.nonce.to_be_bytes(),
        &now.as_micros().to_be_bytes(),
        &frame.capture_time.as_micros().to_be_bytes(),
        &frame.rtp_timestamp.to_be_bytes(),
        &frame.scene.0.to_be_bytes(),
        &[flags],
    ];
    let prefix = match selection {
        Selection::AllAudio => fields.concat(),
        Selection::Stream(..) => fields[2..].concat(),
    };
    let mut header = Vec::new();
    write_header(
        &mut header,
        OpCode::Data(Data::Binary),
        prefix.len() + frame.data.len(),
    );
    header.extend(prefix);
    header
}
