//! The thread that transcodes one stream. It never locks the driver, because it has low priority.

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, SyncSender, TryRecvError, sync_channel};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{io, mem, thread};

use lectern_codec::{CodecError, Transcoder};
use lectern_types::OutputFrame;
use nix::sys::eventfd::EventFd;

use crate::priority::lower_priority;

/// Transcoding yields the processor to the protocol, to the viewers and to the station's own encoders.
const NICE_INCREMENT: i32 = 10;
/// Holds the longest reference chain that a station keeps.
const QUEUE_CAPACITY: usize = crate::views::MAX_CHAIN_FRAME_COUNT;
/// While the frames behind it would take longer than this, a frame is only decoded.
const MAX_BACKLOG_DURATION: Duration = Duration::from_millis(100);
/// The assumed time to transcode a frame, until it has been measured.
const INITIAL_FRAME_DURATION: Duration = Duration::from_millis(20);
/// The output continues at this interval even if decoding alone takes all the time.
const MAX_OUTPUT_INTERVAL: Duration = Duration::from_millis(700);
/// A backlog that lasts this long shows an overload, not a burst after a fade.
const OVERLOAD_DURATION: Duration = Duration::from_secs(4);

/// A transcoded frame, or the description of a problem.
pub(super) type WorkerOutput = Result<OutputFrame, String>;

/// The driver's end of the thread. Dropping it discards all pending frames, and ends the thread.
pub(super) struct Worker {
    input: SyncSender<OutputFrame>,
    outputs: Arc<Mutex<Vec<WorkerOutput>>>,
}

impl Worker {
    /// Starts a thread that writes to `waker` whenever it has an output.
    pub fn spawn(waker: Arc<EventFd>) -> io::Result<Self> {
        let (input, frames) = sync_channel(QUEUE_CAPACITY);
        let outputs = Arc::<Mutex<Vec<_>>>::default();
        let thread_outputs = outputs.clone();
        let deliver_output = move |output| {
            thread_outputs
                .lock()
                .expect("no holder of the lock panics")
                .push(output);
            waker
                .write(1)
                .expect("an eventfd accepts a small increment");
        };
        thread::Builder::new()
            .name("transcoder".into())
            .spawn(move || {
                lower_priority(NICE_INCREMENT);
                if let Err(error) = transcode_stream(&frames, &deliver_output) {
                    deliver_output(Err(error.to_string()));
                }
            })?;
        Ok(Self { input, outputs })
    }

    /// Queues `frame`. Returns `false` if the thread has ended or its queue is full.
    pub fn submit_frame(&self, frame: &OutputFrame) -> bool {
        self.input.try_send(frame.clone()).is_ok()
    }

    /// Never waits. If the thread holds the lock, it wakes the driver after releasing it.
    pub fn take_outputs(&self) -> Vec<WorkerOutput> {
        (self.outputs.try_lock()).map_or(Vec::new(), |mut outputs| mem::take(&mut outputs))
    }
}

fn transcode_stream(
    frames: &Receiver<OutputFrame>,
    deliver_output: impl Fn(WorkerOutput),
) -> Result<(), CodecError> {
    let mut transcoder = Transcoder::new()?;
    let mut backlog = Backlog {
        frames: VecDeque::new(),
        frame_duration: INITIAL_FRAME_DURATION,
        start_time: Instant::now(),
    };
    let mut has_whole_chain = false;
    let mut last_output_time = Instant::now();
    while let Some(frame) = backlog.receive_frame(frames) {
        let is_overdue = last_output_time.max(backlog.start_time).elapsed() > MAX_OUTPUT_INTERVAL;
        let is_encoded = is_overdue
            || !backlog.is_too_long()
                && !backlog.wait_for_successor(frames, transcoder.get_rate_delay(&frame));
        has_whole_chain |= frame.reference_distance == 0;
        let start_time = Instant::now();
        let output = match has_whole_chain {
            false => None,
            true if is_encoded => Some(transcoder.transcode_frame(&frame)),
            true => transcoder.decode_frame(&frame).err().map(Err),
        };
        let Some(output) = output else { continue };
        has_whole_chain = output.is_ok();
        last_output_time = Instant::now();
        backlog.frame_duration = (7 * backlog.frame_duration + start_time.elapsed()) / 8;
        deliver_output(output.map_err(|error| error.to_string()));
        if backlog.start_time.elapsed() > OVERLOAD_DURATION {
            deliver_output(Err(
                "this computer is too slow, so pictures are skipped".into()
            ));
        }
    }
    Ok(())
}

struct Backlog {
    frames: VecDeque<OutputFrame>,
    /// The moving average of the time to transcode a frame.
    frame_duration: Duration,
    /// The last time at which the thread had nothing to do.
    start_time: Instant,
}

impl Backlog {
    fn is_too_long(&self) -> bool {
        self.frame_duration * self.frames.len() as u32 > MAX_BACKLOG_DURATION
    }

    /// Returns whether a later frame is there within `timeout`, unless that is zero.
    fn wait_for_successor(&mut self, input: &Receiver<OutputFrame>, timeout: Duration) -> bool {
        if !timeout.is_zero() && self.frames.is_empty() {
            self.frames.extend(input.recv_timeout(timeout));
            self.start_time = Instant::now();
        }
        !timeout.is_zero() && !self.frames.is_empty()
    }

    /// Waits for the oldest frame that no later keyframe supersedes.
    fn receive_frame(&mut self, input: &Receiver<OutputFrame>) -> Option<OutputFrame> {
        loop {
            let frame = match input.try_recv() {
                Ok(frame) => frame,
                Err(TryRecvError::Empty) if self.frames.is_empty() => {
                    let frame = input.recv().ok()?;
                    self.start_time = Instant::now();
                    frame
                }
                Err(TryRecvError::Empty) => return self.frames.pop_front(),
                Err(TryRecvError::Disconnected) => return None,
            };
            if frame.reference_distance == 0 && self.is_too_long() {
                self.frames.clear();
            }
            self.frames.push_back(frame);
        }
    }
}
