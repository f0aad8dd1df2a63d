//! The lesson thread.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use lectern_lesson::{EngineSettings, LessonEngine};
use lectern_record::{LogFiles, LogState, LogStore};
use lectern_types::{Layer, LessonInput, TurnId};
use nix::sys::eventfd::EventFd;

use super::exchange::SharedExchange;
use super::progress::{LessonProgress, ProgressMeter};
use super::storage::{DiskStorage, convert_to_turn_state};
use crate::clock::{Clock, MILLISECOND, read_host_clock, read_wall_clock};
use crate::draw_random_bytes;

/// With the channel's delay and the wait at a gap, it stays under the 2 s that a kill may cost.
const COMMIT_INTERVAL: Duration = Duration::from_millis(500);
/// The time between two batches while nothing is sent.
const RECEIVING_INTERVAL: Duration = Duration::from_millis(100);
/// The same while the station sends repair. Its queue holds 50 ms of a whole slot.
const SENDING_INTERVAL: Duration = Duration::from_millis(15);
/// Decoding yields to the queues after this time.
const MAX_DECODING_DURATION: Duration = Duration::from_millis(10);
/// After this time without work the files are closed, so that their disk can be unmounted.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// An input that was handled this long before the recorder's backlog began is durable.
const DURABILITY_MARGIN: Duration = Duration::from_secs(2);
/// A disk that takes chunks this long after it refused one works again.
const RECOVERY_TIME: Duration = Duration::from_secs(2);
/// The delay after a panic, whose cause may be on air or on the disk.
const RESTART_DELAY: Duration = Duration::from_secs(2);

/// What outlasts an engine.
pub(super) struct Context {
    pub store: LogStore,
    pub exchange: SharedExchange,
    pub clock: Clock,
    pub waker: Arc<EventFd>,
    pub is_traced: bool,
    pub is_repairer: bool,
    /// The last layer that the station stores.
    pub last_layer: Layer,
}

impl Context {
    /// Runs a new engine whenever the logs have been opened. Inputs wait in the queue meanwhile.
    pub fn run_until_closed(&self) {
        loop {
            let is_closed = self.exchange.lock().is_closed;
            if let Some((files, turns)) = self.store.open_logs(COMMIT_INTERVAL) {
                let run_engine = || Worker::new(self, files, turns).run_while_valid();
                if catch_unwind(AssertUnwindSafe(run_engine)).is_err() {
                    self.store
                        .reopen_logs("the lesson's repair failed, and starts again");
                    sleep(RESTART_DELAY);
                }
                self.exchange.lock().progress.repair.is_pending = false;
                // Opening the logs would create their directory under the mount point of a removed disk.
                self.exchange.wait_for_work(Duration::MAX);
            }
            let exchange = self.exchange.lock();
            if is_closed || exchange.is_closed && !exchange.has_chunks() {
                return;
            }
        }
    }
}

struct Worker<'a> {
    context: &'a Context,
    engine: LessonEngine<DiskStorage>,
    meter: ProgressMeter,
    commit_time: Instant,
    /// The commands that were handled since the last commit.
    command_count: u64,
}

impl<'a> Worker<'a> {
    fn new(context: &'a Context, files: LogFiles, turns: Vec<(TurnId, LogState)>) -> Self {
        // Equal seeds only make two stations' equations add up less well.
        let seed = draw_random_bytes().map_or(read_wall_clock() as u64, u64::from_be_bytes);
        let unix_ms = read_wall_clock() / MILLISECOND;
        let uptime_ms = context.clock.read_time().as_micros() / MILLISECOND;
        let settings = EngineSettings {
            is_repairer: context.is_repairer,
            last_layer: context.last_layer,
            ..EngineSettings::new(seed, unix_ms - uptime_ms)
        };
        let mut engine = LessonEngine::new(DiskStorage::new(files), settings);
        for (id, state) in turns {
            if context.is_traced {
                let (held_ranges, time) =
                    (&mut context.exchange.lock().held_ranges, read_host_clock());
                for (layer, held) in Layer::ALL.into_iter().zip(&state.held) {
                    held_ranges.extend(
                        held.iter()
                            .map(|range| (time, id.get_log(layer), range.clone())),
                    );
                }
            }
            engine.restore_turn(convert_to_turn_state(id, state, unix_ms));
        }
        let progress = context.exchange.lock().progress;
        Self {
            context,
            engine,
            meter: ProgressMeter::new(progress, context.last_layer),
            commit_time: Instant::now(),
            command_count: 0,
        }
    }

    /// Runs until the station exits, or the logs have to be opened again.
    fn run_while_valid(mut self) {
        let (exchange, mut work_time) = (&self.context.exchange, Instant::now());
        while self.engine.get_storage().logs.is_valid() {
            for turn in self.engine.get_storage_mut().logs.take_removed_turns() {
                self.engine.remove_turn(turn);
            }
            let has_handled_inputs = self.handle_inputs();
            let is_sending = self.send_repair();
            let is_decoding = self.decode_equations();
            self.report_changes();
            let (has_inputs, is_closed) = {
                let exchange = exchange.lock();
                (exchange.has_inputs(), exchange.is_closed)
            };
            let now = Instant::now();
            if has_handled_inputs || is_sending || is_decoding {
                work_time = now;
            }
            if self.commit_time <= now || is_closed || self.command_count > 0 {
                self.commit_logs();
            }
            if is_closed && !has_inputs {
                return;
            } else if work_time + IDLE_TIMEOUT < now {
                self.engine.get_storage_mut().close_files();
                exchange.wait_for_work(IDLE_TIMEOUT);
            } else if !is_decoding && exchange.lock().get_backlog() < RECEIVING_INTERVAL {
                sleep(if is_sending {
                    SENDING_INTERVAL
                } else {
                    RECEIVING_INTERVAL
                });
            }
        }
    }

    /// Returns whether there was an input.
    fn handle_inputs(&mut self) -> bool {
        let batch = self.context.exchange.lock().start_batch();
        let (now, instant) = (self.context.clock.read_time(), Instant::now());
        let mut refused_count = 0;
        for (enqueue_time, input) in &batch {
            self.engine.get_storage_mut().failed_write_count = 0;
            (self.engine).handle_input(now - (instant - *enqueue_time), input);
            self.command_count += u64::from(matches!(input, LessonInput::Command(_)));
            let has_failed = self.engine.get_storage().failed_write_count > 0;
            refused_count += usize::from(has_failed && matches!(input, LessonInput::Chunk(_)));
        }
        self.context.exchange.lock().end_batch();
        if refused_count > 0 {
            self.context.store.record_dropped_frames(refused_count);
            self.context.exchange.lock().refusal_time = Some(instant);
        } else if batch
            .iter()
            .any(|(_, input)| matches!(input, LessonInput::Chunk(_)))
        {
            (self.context.exchange.lock().refusal_time)
                .take_if(|time| *time + RECOVERY_TIME < instant);
        }
        !batch.is_empty()
    }

    /// Fills the station's queue of repair packets, and returns whether it has one.
    fn send_repair(&mut self) -> bool {
        let exchange = self.context.exchange.lock();
        let Some(demand) = exchange.repair_demand else {
            return false;
        };
        let packet_count = (demand.packet_count).saturating_sub(exchange.repair_bodies.len());
        drop(exchange);
        let now = self.context.clock.read_time();
        let scope = self.engine.get_scope(now, demand.is_presenter);
        let bodies = std::iter::from_fn(|| self.engine.build_packet(now, scope));
        let mut bodies = Vec::from_iter(bodies.take(packet_count));
        if !bodies.is_empty() {
            (self.context.exchange.lock().repair_bodies).append(&mut bodies);
            (self.context.waker.write(1)).expect("an eventfd accepts a small increment");
        }
        true
    }

    /// Returns whether more decoding is waiting.
    fn decode_equations(&mut self) -> bool {
        let deadline = Instant::now() + MAX_DECODING_DURATION;
        while self.engine.run_step() {
            if deadline <= Instant::now() {
                return true;
            }
        }
        false
    }

    fn report_changes(&mut self) {
        let changes = std::iter::from_fn(|| self.engine.poll_change());
        let changes = changes.filter(|_| self.context.is_traced);
        let mut ranges =
            Vec::from_iter(changes.map(|change| (read_host_clock(), change.log, change.range)));
        if !ranges.is_empty() {
            (self.context.exchange.lock().held_ranges).append(&mut ranges);
        }
    }

    fn commit_logs(&mut self) {
        self.commit_time = Instant::now() + COMMIT_INTERVAL - RECEIVING_INTERVAL / 2;
        self.engine.commit();
        let repair = self
            .engine
            .update_repair_status(self.context.clock.read_time());
        let turns = Vec::from_iter(self.engine.iter_turns());
        let progress = (self.meter).measure_progress(&turns, &self.engine.get_statistics());
        let backlog = self.context.store.get_status().backlog;
        let mut exchange = self.context.exchange.lock();
        if exchange.refusal_time.is_none() {
            exchange.release_inputs(Instant::now().checked_sub(backlog + DURABILITY_MARGIN));
        }
        exchange.progress = LessonProgress { repair, ..progress };
        exchange.committed_command_count += std::mem::take(&mut self.command_count);
    }
}
