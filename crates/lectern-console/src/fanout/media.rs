//! Distributes one subscription to the station's frames among any number of connections.

use std::collections::HashMap;
use std::io;
use std::time::Duration;

use lectern_station::{MediaUpdate, StationHandle, Subscription};
use lectern_types::{GrantId, LocalTime, MediaKind, OutputFrame};
use tokio::sync::{broadcast, mpsc, oneshot};
use tokio::time::{interval, sleep};
use tungstenite::protocol::frame::coding::{Data, OpCode};

use super::socket::ViewerSocket;

const KEYFRAME_FLAG: u8 = 1;
/// The frame is needed only as a reference: a newer one follows at once.
const SUPERSEDED_FLAG: u8 = 2;
/// About two seconds of one camera or of one speaker's audio.
const STREAM_QUEUE_CAPACITY: usize = 256;
const ALL_AUDIO_QUEUE_CAPACITY: usize = 1024;
/// The interval at which unused queues, and finally the subscription, are dropped.
const CLEANUP_INTERVAL: Duration = Duration::from_secs(2);
/// The pause per connection between two batches of audio. It exceeds the cost of one write, so
/// that many connections get several frames per write instead of saturating the thread.
const AUDIO_BATCH_INTERVAL_PER_CONNECTION: Duration = Duration::from_micros(16);

/// The frames that one connection receives.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Selection {
    Stream(GrantId, MediaKind),
    AllAudio,
}

impl Selection {
    pub fn is_audio(self) -> bool {
        matches!(self, Self::AllAudio | Self::Stream(_, MediaKind::Audio))
    }
}

/// The current reference chain of a selection, and the frames that follow it.
type Feed = (Vec<OutputFrame>, broadcast::Receiver<OutputFrame>);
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
        };
        hub.open_feed(request);
        if let Err(error) = hub.distribute_frames(&mut requests).await {
            tracing::warn!(%error, "viewers are disconnected because the host is overloaded");
        }
    }
}

struct MediaHub {
    subscription: Subscription,
    queues: HashMap<Selection, broadcast::Sender<OutputFrame>>,
}

impl MediaHub {
    async fn distribute_frames(
        &mut self,
        requests: &mut mpsc::UnboundedReceiver<FeedRequest>,
    ) -> io::Result<()> {
        let mut cleanup_timer = interval(CLEANUP_INTERVAL);
        while !self.queues.is_empty() {
            tokio::select! {
                Some(request) = requests.recv() => self.open_feed(request),
                update = self.subscription.updates.recv() => {
                    self.publish_update(update.map_err(io::Error::other)?);
                    for _ in 0..self.subscription.updates.len() {
                        let update = self.subscription.updates.try_recv().map_err(io::Error::other)?;
                        self.publish_update(update);
                    }
                    self.wait_for_next_batch().await;
                }
                _ = cleanup_timer.tick() => self.queues.retain(|_, queue| queue.receiver_count() > 0),
            }
        }
        Ok(())
    }

    fn open_feed(&mut self, (selection, reply): FeedRequest) {
        let (chain, capacity) = match selection {
            Selection::Stream(grant, kind) => (
                self.subscription.chains.get_chain(grant, kind),
                STREAM_QUEUE_CAPACITY,
            ),
            Selection::AllAudio => (&[][..], ALL_AUDIO_QUEUE_CAPACITY),
        };
        // A client can name any number of grants, so their queues must not outlive their connections.
        if !self.queues.contains_key(&selection) {
            self.queues.retain(|_, queue| queue.receiver_count() > 0);
        }
        let queue = self
            .queues
            .entry(selection)
            .or_insert_with(|| broadcast::Sender::new(capacity));
        _ = reply.send((chain.to_vec(), queue.subscribe()));
    }

    fn publish_update(&mut self, update: MediaUpdate) {
        if let MediaUpdate::Frame(frame) = &update {
            let all_audio = (frame.kind == MediaKind::Audio).then_some(Selection::AllAudio);
            for selection in all_audio
                .into_iter()
                .chain([Selection::Stream(frame.grant, frame.kind)])
            {
                if let Some(queue) = self.queues.get(&selection) {
                    _ = queue.send(frame.clone());
                }
            }
        }
        self.subscription.chains.apply_update(update);
    }

    async fn wait_for_next_batch(&self) {
        let audio_queues = self
            .queues
            .iter()
            .filter(|(selection, _)| selection.is_audio());
        let connection_count: usize = audio_queues.map(|(_, queue)| queue.receiver_count()).sum();
        let pause = AUDIO_BATCH_INTERVAL_PER_CONNECTION * connection_count as u32;
        // The timer would round a shorter pause up.
        if pause >= Duration::from_millis(1) {
            sleep(pause).await;
        }
    }
}

/// Sends the current reference chain of `selection` and then every new frame, never a chain with a gap.
pub(super) async fn send_frames(
    mut socket: ViewerSocket,
    station: StationHandle,
    hub: mpsc::UnboundedSender<FeedRequest>,
    selection: Selection,
) -> io::Result<()> {
    let (reply, feed) = oneshot::channel();
    _ = hub.send((selection, reply));
    let (chain, frames) = feed.await.map_err(io::Error::other)?;
    let chain_length = chain.len();
    for (index, frame) in chain.into_iter().enumerate() {
        queue_frame(
            &mut socket,
            selection,
            frame,
            station.get_time(),
            index + 1 < chain_length,
        );
    }
    let queue_item =
        |socket: &mut _, frame| queue_frame(socket, selection, frame, station.get_time(), false);
    socket.forward_items(frames, queue_item, || {}).await
}

/// Writes the format that `client/media/frame-socket.js` reads.
fn queue_frame(
    socket: &mut ViewerSocket,
    selection: Selection,
    frame: OutputFrame,
    now: LocalTime,
    is_superseded: bool,
) {
    let flags = (u8::from(frame.reference_distance == 0) * KEYFRAME_FLAG)
        | (u8::from(is_superseded) * SUPERSEDED_FLAG);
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
        Selection::AllAudio => &fields,
        Selection::Stream(..) => &fields[2..],
    };
    socket.queue_message(OpCode::Data(Data::Binary), prefix, frame.data);
}
