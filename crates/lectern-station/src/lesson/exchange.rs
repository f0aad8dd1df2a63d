//! The bounded queues between the driver and the lesson thread.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use lectern_types::{Layer, LessonInput, LogId, RepairDemand};

use super::LessonProgress;
use crate::clock::Micros;
use crate::lock_mutex;

/// The queued bytes up to which each class of input is accepted. Any other repair packet is as good
/// as a dropped one, and sound and pages matter most. The first two limits are 10 s of a repairer
/// and 30 s of four full senders.
const MAX_BYTES_FOR_PACKETS: usize = 8 << 20;
const MAX_BYTES_FOR_PICTURES: usize = 48 << 20;
const MAX_BYTES_FOR_BASE: usize = 56 << 20;
/// The same for the inputs that were handled, and that the disk may not have yet.
const MAX_UNSTORED_BYTES: usize = 48 << 20;
/// The most inputs that the thread handles before it commits or sends.
const MAX_BATCH_COUNT: usize = 512;

/// The lock is never held during a disk operation or any coding.
#[derive(Default)]
pub(super) struct Exchange {
    inputs: VecDeque<(Instant, LessonInput)>,
    input_bytes: usize,
    /// The inputs other than packets that may not be durable, and when the thread took them.
    unstored: VecDeque<(Instant, LessonInput)>,
    unstored_bytes: usize,
    /// The inputs other than packets that have been queued, and those of them that have left `unstored`.
    pub queued_count: u64,
    pub released_count: u64,
    /// When the disk last refused a chunk, unless it has worked since.
    pub refusal_time: Option<Instant>,
    /// The enqueue time of the oldest input that the thread has taken and not handled.
    batch_time: Option<Instant>,
    /// The station's demand, before `repair_bodies`.
    pub repair_demand: Option<RepairDemand>,
    pub repair_bodies: Vec<Vec<u8>>,
    /// What became held and when, if the station has a trace.
    pub held_ranges: Vec<(Micros, LogId, Range<u64>)>,
    pub progress: LessonProgress,
    /// The user's commands so far, and those whose effect the lesson thread has committed.
    pub submitted_command_count: u64,
    pub committed_command_count: u64,
    pub is_closed: bool,
    /// Whether the thread sleeps until it is notified. A busy one polls, which saves the driver system calls.
    is_waiting: bool,
}

impl Exchange {
    /// Returns the age of the oldest input that has not been written.
    pub fn get_backlog(&self) -> Duration {
        let time = (self.batch_time).or(self.inputs.front().map(|(time, _)| *time));
        time.map_or(Duration::ZERO, |time| time.elapsed())
    }

    pub fn has_inputs(&self) -> bool {
        !self.inputs.is_empty()
    }

    pub fn has_chunks(&self) -> bool {
        (self.inputs.iter()).any(|(_, input)| matches!(input, LessonInput::Chunk(_)))
    }

    /// Returns the oldest inputs. They count as backlog until [`Self::end_batch`].
    pub fn start_batch(&mut self) -> Vec<(Instant, LessonInput)> {
        let batch = Vec::from_iter(self.inputs.drain(..self.inputs.len().min(MAX_BATCH_COUNT)));
        self.input_bytes -= batch
            .iter()
            .map(|(_, input)| get_size(input))
            .sum::<usize>();
        self.batch_time = batch.first().map(|(time, _)| *time);
        for (_, input) in batch.iter().filter(|(_, input)| !is_packet(input)) {
            self.unstored_bytes += get_size(input);
            self.unstored.push_back((Instant::now(), input.clone()));
        }
        self.release_inputs(None);
        if self.inputs.is_empty() {
            self.inputs.shrink_to(MAX_BATCH_COUNT);
        }
        batch
    }

    /// Forgets the inputs that were taken before `stored_time`, and the oldest ones beyond the limit.
    pub fn release_inputs(&mut self, stored_time: Option<Instant>) {
        while let Some((_, input)) = self.unstored.pop_front_if(|(time, _)| {
            Some(*time) < stored_time || self.unstored_bytes > MAX_UNSTORED_BYTES
        }) {
            self.unstored_bytes -= get_size(&input);
            self.released_count += 1;
        }
    }

    /// Returns the inputs that the disk may lack, oldest first.
    pub fn list_unstored_inputs(&self) -> Vec<LessonInput> {
        let inputs = self.unstored.iter().chain(&self.inputs);
        inputs.map(|(_, input)| input.clone()).collect()
    }

    pub fn end_batch(&mut self) {
        self.batch_time = None;
    }

    fn has_work(&self) -> bool {
        self.has_inputs() || self.repair_demand.is_some() || self.is_closed
    }
}

#[derive(Clone, Default)]
pub(super) struct SharedExchange(Arc<(Mutex<Exchange>, Condvar)>);

impl SharedExchange {
    pub fn lock(&self) -> MutexGuard<'_, Exchange> {
        lock_mutex(&self.0.0)
    }

    /// Queues `inputs` and sets the demand. Returns the number of chunks that found the queue full.
    pub fn push_inputs(&self, inputs: Vec<LessonInput>, demand: Option<RepairDemand>) -> usize {
        let (mut exchange, mut dropped_count, now) = (self.lock(), 0, Instant::now());
        for input in inputs {
            let max_bytes = match &input {
                LessonInput::Packet { .. } => MAX_BYTES_FOR_PACKETS,
                LessonInput::Chunk(chunk) if chunk.log.layer == Layer::Base => MAX_BYTES_FOR_BASE,
                LessonInput::Chunk(_) => MAX_BYTES_FOR_PICTURES,
                LessonInput::Clearance(_) | LessonInput::Command(_) => usize::MAX,
            };
            if exchange.input_bytes < max_bytes {
                exchange.input_bytes += get_size(&input);
                exchange.queued_count += u64::from(!is_packet(&input));
                exchange.inputs.push_back((now, input));
            } else {
                dropped_count += usize::from(matches!(input, LessonInput::Chunk(_)));
            }
        }
        exchange.repair_demand = demand;
        if exchange.has_work() && std::mem::take(&mut exchange.is_waiting) {
            self.0.1.notify_one();
        }
        dropped_count
    }

    pub fn close(&self) {
        self.lock().is_closed = true;
        self.0.1.notify_one();
    }

    /// Waits up to `timeout` for an input, a demand or the exit.
    pub fn wait_for_work(&self, timeout: Duration) {
        let result = self
            .0
            .1
            .wait_timeout_while(self.lock(), timeout, |exchange| {
                exchange.is_waiting = !exchange.has_work();
                exchange.is_waiting
            });
        result.unwrap_or_else(PoisonError::into_inner).0.is_waiting = false;
    }
}

fn is_packet(input: &LessonInput) -> bool {
    matches!(input, LessonInput::Packet { .. })
}

pub(super) fn get_size(input: &LessonInput) -> usize {
    let byte_count = match input {
        LessonInput::Chunk(chunk) => chunk.bytes.len(),
        LessonInput::Packet { body, .. } => body.len(),
        LessonInput::Clearance(_) | LessonInput::Command(_) => 0,
    };
    byte_count + size_of::<(Instant, LessonInput)>()
}

#[cfg(test)]
mod tests {
    use lectern_types::{ChunkOrigin, GrantId, LogChunk, Slot, TurnId};

    use super::*;

    #[test]
    fn full_queue_drops_repair_packets_first_and_sound_last() {
        let (exchange, bytes) = (
            SharedExchange::default(),
            bytes::Bytes::from(vec![0; 1 << 20]),
        );
        let grant = GrantId {
            slot: Slot::ALL[0],
            nonce: 1,
        };
        let build_chunk = |layer| {
            LessonInput::Chunk(LogChunk {
                log: TurnId { grant, epoch: 0 }.get_log(layer),
                offset: 0,
                bytes: bytes.clone(),
                origin: ChunkOrigin::Captured,
            })
        };
        let body = bytes.clone();
        let inputs = [
            LessonInput::Packet { grant, body },
            build_chunk(Layer::Camera),
            build_chunk(Layer::Base),
        ];
        let dropped_counts = inputs.map(|input| exchange.push_inputs(vec![input; 50], None));
        assert_eq!(dropped_counts, [0, 10, 42]);
        assert_eq!(exchange.lock().start_batch().len(), 56);
        assert_eq!(
            exchange.push_inputs(vec![build_chunk(Layer::Camera)], None),
            0
        );
    }
}
