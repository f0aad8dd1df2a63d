//! Holds back an RTP frame that may lack its last slices, and those after it, while ffmpeg decodes it.

use std::collections::VecDeque;
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use lectern_ingest::has_incomplete_picture;
use lectern_rtp::SelectedFrame;
use lectern_types::LocalTime;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A frame passes unchecked after this long, as it does without ffmpeg.
const CHECK_TIMEOUT: Duration = Duration::from_secs(10);

struct Check {
    /// Receives whether a frame is incomplete.
    result: Receiver<bool>,
    /// How many of the waiting frames it covers.
    frame_count: usize,
    start_time: LocalTime,
}

#[derive(Default)]
pub(super) struct SliceChecker {
    /// The frames that have passed since the last keyframe. It is empty while one is awaited.
    chain: Vec<Bytes>,
    waiting_frames: VecDeque<SelectedFrame>,
    check: Option<Check>,
    poll_time: LocalTime,
    /// Whether a frame that began another source was dropped.
    is_new_source: bool,
    /// Whether an incomplete frame was dropped. The reader resets it.
    pub has_loss: bool,
}

impl SliceChecker {
    /// Takes the next H.264 `frames`, and returns those that are known to be whole.
    pub fn exchange_frames(
        &mut self,
        now: LocalTime,
        frames: Vec<SelectedFrame>,
    ) -> Vec<SelectedFrame> {
        self.waiting_frames.extend(frames);
        self.poll_time = now;
        let mut output = Vec::new();
        while self.poll_check(now)
            && let Some(mut selected) = self.waiting_frames.pop_front()
        {
            if is_keyframe(&selected) {
                self.chain.clear();
            } else if self.chain.is_empty() {
                continue;
            }
            if selected.is_end_assumed {
                self.waiting_frames.push_front(selected);
                self.start_check(now);
                continue;
            }
            selected.is_new_source |= std::mem::take(&mut self.is_new_source);
            self.chain.push(selected.frame.data.clone());
            output.push(selected);
        }
        output
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        self.check.as_ref().map(|_| self.poll_time + POLL_INTERVAL)
    }

    pub fn has_waiting_frames(&self) -> bool {
        !self.waiting_frames.is_empty()
    }

    /// Drops the waiting frames, and those that refer to them.
    pub fn discard_frames(&mut self) {
        if self.check.take().is_some() {
            self.drop_frames(self.waiting_frames.len());
        }
    }

    /// Checks all waiting frames of the current chain at once, so that no backlog grows.
    fn start_check(&mut self, now: LocalTime) {
        let later_frames = self.waiting_frames.iter().skip(1);
        let frame_count = 1 + later_frames.take_while(|frame| !is_keyframe(frame)).count();
        let frames = self.waiting_frames.iter().take(frame_count);
        let mut chain = self.chain.clone();
        chain.extend(frames.map(|selected| selected.frame.data.clone()));
        let (sender, result) = mpsc::channel();
        let run_check = move || match has_incomplete_picture(&chain) {
            Ok(is_incomplete) => _ = sender.send(is_incomplete),
            Err(error) => tracing::debug!(%error, "an RTP frame is sent unchecked"),
        };
        // A failure drops the sender, which ends the check.
        _ = (thread::Builder::new().name("rtp-slices".into())).spawn(run_check);
        self.check = Some(Check {
            result,
            frame_count,
            start_time: now,
        });
    }

    /// Applies the result of the current check, and returns `false` if it has none yet.
    fn poll_check(&mut self, now: LocalTime) -> bool {
        let Some(check) = &self.check else {
            return true;
        };
        let frame_count = check.frame_count;
        match check.result.try_recv() {
            Err(TryRecvError::Empty) if now - check.start_time < CHECK_TIMEOUT => return false,
            Ok(true) => {
                self.has_loss = true;
                self.drop_frames(frame_count);
            }
            _ => (self.waiting_frames.range_mut(..frame_count))
                .for_each(|frame| frame.is_end_assumed = false),
        }
        self.check = None;
        true
    }

    fn drop_frames(&mut self, frame_count: usize) {
        self.chain.clear();
        for frame in self.waiting_frames.drain(..frame_count) {
            self.is_new_source |= frame.is_new_source;
        }
    }
}

fn is_keyframe(selected: &SelectedFrame) -> bool {
    selected.frame.reference_distance == 0
}
