//! Transcodes each AV1 stream to H.264 once for all consumers that need it, and only while one does.

mod worker;

use std::sync::Arc;
use std::time::Duration;

use lectern_types::limits::SLOT_COUNT;
use lectern_types::{FrameIndex, GrantId, LocalTime, MediaKind, OutputFrame, PictureCodec, Slot};
use nix::sys::eventfd::EventFd;

use self::worker::{Worker, WorkerOutput};

/// A transcoder outlives its last browser by this time, so that a reconnection finds its chain.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);

/// Keeps the station transcoding one stream, whenever that is not H.264, until it is dropped.
pub struct H264Request {
    _reference: Arc<()>,
}

/// The streams that browsers need as H.264. It is used without the driver's lock.
pub(crate) struct H264Requests {
    /// Each [`H264Request`] is a reference to the entry of its slot and media kind.
    entries: [[Arc<()>; MediaKind::ALL.len()]; SLOT_COUNT],
    /// Interrupts the protocol thread's wait.
    pub waker: Arc<EventFd>,
}

impl H264Requests {
    pub fn add_request(&self, slot: Slot, kind: MediaKind) -> H264Request {
        let reference = self.entries[slot.index()][kind as usize].clone();
        self.waker
            .write(1)
            .expect("an eventfd accepts a small increment");
        H264Request {
            _reference: reference,
        }
    }

    fn has_request(&self, slot: Slot, kind: MediaKind) -> bool {
        Arc::strong_count(&self.entries[slot.index()][kind as usize]) > 1
    }
}

pub(crate) struct Transcoders {
    pub requests: Arc<H264Requests>,
    /// Whether the RTP output needs every stream as H.264.
    is_always_needed: bool,
    streams: [[Option<TranscodedStream>; MediaKind::ALL.len()]; SLOT_COUNT],
}

struct TranscodedStream {
    /// `None` after a failure, until the next keyframe.
    worker: Option<Worker>,
    last_frame_id: (GrantId, FrameIndex),
    last_needed_time: LocalTime,
}

impl Transcoders {
    pub fn new(is_always_needed: bool) -> nix::Result<Self> {
        let requests = H264Requests {
            entries: Default::default(),
            waker: Arc::new(EventFd::new()?),
        };
        Ok(Self {
            requests: Arc::new(requests),
            is_always_needed,
            streams: Default::default(),
        })
    }

    pub fn is_transcoding(&self, slot: Slot, kind: MediaKind) -> bool {
        self.streams[slot.index()][kind as usize].is_some()
    }

    /// Starts, feeds or stops the transcoder of a stream whose received reference chain is `chain`,
    /// and returns what it has produced.
    ///
    /// A chain that is H.264 or withdrawn discards the pending frames, which it supersedes.
    pub fn update_stream(
        &mut self,
        now: LocalTime,
        slot: Slot,
        kind: MediaKind,
        chain: &[OutputFrame],
    ) -> Vec<WorkerOutput> {
        let entry = &mut self.streams[slot.index()][kind as usize];
        let stream = entry.take();
        let Some(last_frame) = chain
            .last()
            .filter(|frame| frame.codec != PictureCodec::H264)
        else {
            return Vec::new();
        };
        let last_needed_time = match &stream {
            _ if self.is_always_needed || self.requests.has_request(slot, kind) => now,
            Some(stream) if now - stream.last_needed_time < IDLE_TIMEOUT => stream.last_needed_time,
            _ => return Vec::new(),
        };
        let (worker, last_frame_id) = stream
            .map(|stream| (stream.worker, stream.last_frame_id))
            .unzip();
        let mut worker = worker.flatten();
        let mut outputs = worker.as_ref().map_or(Vec::new(), Worker::take_outputs);
        let submitted_count = (chain.iter())
            .rposition(|frame| Some((frame.grant, frame.index)) == last_frame_id)
            .map_or(0, |index| index + 1);
        if worker.is_none() && submitted_count == 0 {
            match Worker::spawn(self.requests.waker.clone()) {
                Ok(new_worker) => worker = Some(new_worker),
                Err(error) => outputs.push(Err(format!("cannot start a thread: {error}"))),
            }
        }
        let mut new_frames = chain[submitted_count..].iter();
        if worker
            .take_if(|worker| !new_frames.all(|frame| worker.submit_frame(frame)))
            .is_some()
        {
            outputs.push(Err(
                "the transcoder stopped, and starts again at the next keyframe".into(),
            ));
        }
        *entry = Some(TranscodedStream {
            worker,
            last_frame_id: (last_frame.grant, last_frame.index),
            last_needed_time,
        });
        outputs
    }
}
