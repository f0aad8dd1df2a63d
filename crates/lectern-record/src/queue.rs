//! The messages that wait for the disk.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use lectern_types::{FloorView, GrantId, LocalTime, MediaKind, OutputFrame, StateView};

use crate::stream_context::StreamContext;
use crate::wall_clock::WallClock;

/// About 30 s of four full senders, or 50 MB.
pub(crate) const CAPACITY: usize = 16_384;
/// The most messages beyond [`CAPACITY`]. They exceed the reference chains of four screens.
const OVERFLOW_CAPACITY: usize = 4096;

/// An element of the queue. `output_time` and `enqueue_time` are one instant on two clocks.
#[derive(Clone)]
pub(crate) struct Message {
    pub output_time: LocalTime,
    pub enqueue_time: Instant,
    pub payload: Payload,
}

#[derive(Clone)]
pub(crate) enum Payload {
    Frame {
        speaker_name: Arc<str>,
        frame: OutputFrame,
    },
    LateFrame {
        speaker_name: Arc<str>,
        frame: OutputFrame,
    },
    /// The first keyframe of a stream, while it waits for its playout time.
    TrackDeclaration(OutputFrame),
    /// The newest screen frame of `grant` was still on the speaker's screen at `time`.
    ScreenConfirmation {
        grant: GrantId,
        time: LocalTime,
    },
    /// The holder has announced the end of this grant.
    Release(GrantId),
    Views(Arc<(FloorView, StateView)>),
}

impl Payload {
    fn get_frame(&self) -> Option<&OutputFrame> {
        match self {
            Self::Frame { frame, .. } | Self::LateFrame { frame, .. } => Some(frame),
            _ => None,
        }
    }

    fn get_screen_frame(&self) -> Option<&OutputFrame> {
        (self.get_frame()).filter(|frame| frame.kind == MediaKind::Screen)
    }

    /// Returns whether it may be output only once, so that its loss would outlast a stall.
    fn is_state(&self) -> bool {
        matches!(self, Self::Release(_) | Self::Views(_)) || self.get_screen_frame().is_some()
    }

    /// Returns the stream of an audio frame or a camera's keyframe.
    ///
    /// A full queue keeps the first and the newest of each, so that the loss between them is recorded as an outage.
    fn get_sampled_stream(&self) -> Option<(GrantId, MediaKind)> {
        let frame = self.get_frame()?;
        (frame.kind != MediaKind::Screen && frame.reference_distance == 0)
            .then_some((frame.grant, frame.kind))
    }

    fn is_superseded_by(&self, newer: &Self) -> bool {
        match (self.get_screen_frame(), newer.get_screen_frame()) {
            (Some(old), Some(new)) => old.grant == new.grant && new.reference_distance == 0,
            _ => matches!((self, newer), (Self::Views(_), Self::Views(_))),
        }
    }
}

#[derive(Default)]
struct State {
    messages: Vec<Message>,
    /// The newest states that found `messages` full.
    overflow: Vec<Message>,
    is_closed: bool,
}

impl State {
    fn take_messages(&mut self) -> Vec<Message> {
        let mut messages = std::mem::take(&mut self.messages);
        messages.append(&mut self.overflow);
        messages
    }
}

/// The messages that the writer has taken, from the oldest frame that is not on the disk.
#[derive(Clone, Default)]
pub(crate) struct Batch {
    /// What precedes `messages`.
    pub context: StreamContext,
    pub messages: VecDeque<Message>,
}

impl Batch {
    /// Moves into `context` the messages before `start_time`, or with `None` all, and those beyond a full queue's count.
    fn discard_messages(&mut self, start_time: Option<LocalTime>) {
        let is_stored =
            |message: &&Message| start_time.is_none_or(|time| message.output_time < time);
        let stored_count = self.messages.iter().take_while(is_stored).count();
        let excess_count = (self.messages.len()).saturating_sub(CAPACITY + OVERFLOW_CAPACITY);
        for message in self.messages.drain(..stored_count.max(excess_count)) {
            self.context
                .handle_payload(message.output_time, &message.payload);
        }
    }
}

/// No lock is ever held during a disk operation.
#[derive(Default)]
pub(crate) struct Queue {
    state: Mutex<State>,
    changes: Condvar,
    /// A thread that needs both locks takes this one last.
    last_batch: Mutex<Batch>,
}

impl Queue {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the number of frames that are dropped because the queue is full.
    pub(crate) fn push_message(&self, message: Message) -> usize {
        let mut state = self.lock_state();
        if state.messages.len() < CAPACITY {
            state.messages.push(message);
            drop(state);
            self.changes.notify_one();
            return 0;
        }
        let count_frames = |message: &Message| usize::from(message.payload.get_frame().is_some());
        let stream = message.payload.get_sampled_stream();
        if stream.is_none() && !message.payload.is_state() {
            return count_frames(&message);
        }
        let (overflow, mut has_first_sample) = (&mut state.overflow, false);
        let superseded = overflow.extract_if(.., |old| match stream {
            Some(_) if old.payload.get_sampled_stream() == stream => {
                std::mem::replace(&mut has_first_sample, true)
            }
            _ => old.payload.is_superseded_by(&message.payload),
        });
        let dropped_count = superseded.map(|old| count_frames(&old)).sum();
        if overflow.len() == OVERFLOW_CAPACITY {
            return count_frames(&message);
        }
        overflow.push(message);
        dropped_count
    }

    pub(crate) fn close_queue(&self) {
        self.lock_state().is_closed = true;
        self.changes.notify_one();
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.lock_state().is_closed
    }

    /// Waits up to `timeout` for messages. Returns `None` once the queue is closed and empty.
    ///
    /// The earlier messages from the output time `unstored_start_time` on stay in the backlog.
    pub(crate) fn take_messages(
        &self,
        timeout: Duration,
        unstored_start_time: Option<LocalTime>,
    ) -> Option<Vec<Message>> {
        let is_idle = |state: &mut State| state.messages.is_empty() && !state.is_closed;
        let result = (self.changes).wait_timeout_while(self.lock_state(), timeout, is_idle);
        let (mut state, _) = result.unwrap_or_else(PoisonError::into_inner);
        let (messages, is_closed) = (state.take_messages(), state.is_closed);
        let batch = &mut *self.lock_last_batch();
        drop(state);
        batch.discard_messages(unstored_start_time);
        batch.messages.extend(messages.iter().cloned());
        (!messages.is_empty() || !is_closed).then_some(messages)
    }

    /// Has [`Self::take_backlog`] return `wall_clock` in its context, and any `later_grants` so far.
    pub(crate) fn set_writer_state(&self, wall_clock: WallClock, later_grants: &[GrantId]) {
        let context = &mut self.lock_last_batch().context;
        context.wall_clock = wall_clock;
        for grant in later_grants {
            if !context.later_grants.contains(grant) {
                context.later_grants.push(*grant);
            }
        }
    }

    /// Takes the waiting messages away from a writer that has stalled or failed, after those that it has not stored.
    pub(crate) fn take_backlog(&self) -> Batch {
        let mut state = self.lock_state();
        let mut batch = std::mem::take(&mut *self.lock_last_batch());
        batch.messages.extend(state.take_messages());
        batch
    }

    fn lock_last_batch(&self) -> MutexGuard<'_, Batch> {
        self.last_batch
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use lectern_types::{FrameIndex, Slot};

    use super::*;

    #[test]
    fn backlog_includes_what_the_writer_took_last() {
        let queue = Queue::default();
        for micros in 0..3 {
            queue.take_messages(Duration::ZERO, None);
            queue.push_message(Message {
                output_time: LocalTime::from_micros(micros),
                enqueue_time: Instant::now(),
                payload: Payload::Views(Arc::default()),
            });
        }
        let messages = queue.take_backlog().messages.into_iter();
        let times = messages.map(|message| message.output_time.as_micros());
        assert_eq!(Vec::from_iter(times), [1, 2]);
    }

    #[test]
    fn backlog_of_a_failing_disk_is_bounded_and_ends_with_the_newest_message() {
        let (queue, message_count) = (Queue::default(), 3 * CAPACITY as i64);
        for micros in 1..=message_count {
            queue.push_message(Message {
                output_time: LocalTime::from_micros(micros),
                enqueue_time: Instant::now(),
                payload: Payload::Views(Arc::default()),
            });
            queue.take_messages(Duration::ZERO, Some(LocalTime::default()));
        }
        let messages = queue.take_backlog().messages;
        assert_eq!(messages.len(), CAPACITY + OVERFLOW_CAPACITY + 1);
        assert_eq!(
            messages.back().unwrap().output_time.as_micros(),
            message_count
        );
    }

    #[test]
    fn full_queue_keeps_the_newest_screen_chain_and_views() {
        let queue = Queue::default();
        let push_payload = |payload| {
            queue.push_message(Message {
                output_time: LocalTime::default(),
                enqueue_time: Instant::now(),
                payload,
            })
        };
        let push_frame = |kind, index, reference_distance| {
            let frame = OutputFrame {
                grant: GrantId {
                    slot: Slot::ALL[0],
                    nonce: 1,
                },
                kind,
                index: FrameIndex(index),
                reference_distance,
                capture_time: LocalTime::default(),
                rtp_timestamp: 0,
                scene: Default::default(),
                codec: Default::default(),
                data: Default::default(),
            };
            let speaker_name = "Namur".into();
            push_payload(Payload::Frame {
                speaker_name,
                frame,
            })
        };
        let indices = 0..CAPACITY as u32 + 5;
        let dropped_counts = indices.map(|index| push_frame(MediaKind::Audio, index, 0));
        assert_eq!(dropped_counts.sum::<usize>(), 3);
        for (index, reference_distance, dropped_count) in
            [(0, 0, 0), (1, 1, 0), (2, 0, 2), (3, 1, 0)]
        {
            assert_eq!(
                push_frame(MediaKind::Screen, index, reference_distance),
                dropped_count
            );
            push_payload(Payload::Views(Arc::default()));
        }
        let messages = queue.take_messages(Duration::ZERO, None).unwrap();
        let frames = messages[CAPACITY..]
            .iter()
            .map(|message| message.payload.get_frame());
        let indices = Vec::from_iter(frames.map(|frame| frame.map(|frame| frame.index.0)));
        let [first, newest] = [0, 4].map(|offset| Some(CAPACITY as u32 + offset));
        assert_eq!(indices, [first, newest, Some(2), Some(3), None]);
    }
}
