//! Samples in the background, and answers queries.

use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use lectern_trace::{MILLISECOND, Micros, read_observer_clock};

use crate::cores::{CoreMeter, THREAD_NAME};
use crate::history::{Process, Stall, find_longest_stall};
use crate::sampler::Sampler;

const SAMPLE_INTERVAL: Micros = 20 * MILLISECOND;
const DISCOVERY_INTERVAL: Micros = 200 * MILLISECOND;
/// Among many threads the intervals grow, so that sampling takes at most a quarter of a core, and discovery a tenth.
const SAMPLE_COST_FACTOR: Micros = 4;
const DISCOVERY_COST_FACTOR: Micros = 10;
/// The kernel adds steal at a core's next tick, and a wait when the thread runs.
const ACCOUNTING_DELAY: Micros = 20 * MILLISECOND;

struct State {
    sampler: Sampler,
    /// When the last complete pass over the threads began.
    sample_time: Micros,
}

/// Samples the threads of a process and of its descendants, until the calling process exits.
pub struct StallMonitor {
    /// The ID of that process.
    pub root_id: u32,
    state: Arc<Mutex<State>>,
}

impl StallMonitor {
    /// Starts to sample the process `root_id`, on the cores of the calling process.
    pub fn start(root_id: u32) -> Self {
        let state = Arc::new(Mutex::new(State {
            sampler: Sampler::new(root_id),
            sample_time: 0,
        }));
        let (thread_state, core_meter) = (state.clone(), CoreMeter::start());
        let builder = thread::Builder::new().name(THREAD_NAME.into());
        (builder.spawn(move || run_sampler(&thread_state, core_meter))).unwrap();
        Self { root_id, state }
    }

    /// Returns what `function` computes from all processes that the monitor has seen.
    pub fn inspect_processes<T>(&self, function: impl FnOnce(&[Process]) -> T) -> T {
        function(&self.state.lock().unwrap().sampler.processes)
    }

    /// Returns the longest stall of one thread within `span`, on the observer clock. It waits for the span's end.
    ///
    /// `is_process_on_path` selects the processes that a frame passes. Waiting behind those is no stall.
    /// `is_thread_on_path` selects their threads, by name.
    pub fn find_longest_stall(
        &self,
        span: Range<Micros>,
        is_process_on_path: impl Fn(&Process) -> bool,
        is_thread_on_path: impl Fn(&Process, &str) -> bool,
    ) -> Stall {
        let span = span.start..span.end + ACCOUNTING_DELAY;
        while self.state.lock().unwrap().sample_time < span.end {
            sleep_for(SAMPLE_INTERVAL);
        }
        self.inspect_processes(|processes| {
            let processes = Vec::from_iter(processes.iter().filter(|p| is_process_on_path(p)));
            find_longest_stall(&processes, &span, is_thread_on_path)
        })
    }
}

fn sleep_for(duration: Micros) {
    thread::sleep(Duration::from_micros(duration as u64));
}

/// Calls `function`, and returns the CPU time that it took. Its wall time would grow in a stall.
fn measure_cost(function: impl FnOnce()) -> Micros {
    let clock = nix::time::ClockId::CLOCK_THREAD_CPUTIME_ID;
    let start_time = clock.now().unwrap();
    function();
    Duration::from(clock.now().unwrap() - start_time).as_micros() as Micros
}

fn run_sampler(state: &Mutex<State>, mut core_meter: CoreMeter) {
    let mut next_discovery_time = 0;
    loop {
        let mut state = state.lock().unwrap();
        let time = read_observer_clock();
        if time >= next_discovery_time {
            let cost = measure_cost(|| state.sampler.discover_threads());
            next_discovery_time = time + DISCOVERY_INTERVAL.max(DISCOVERY_COST_FACTOR * cost);
        }
        let cost = measure_cost(|| state.sampler.take_samples(&core_meter.take_stolen_times()));
        state.sample_time = time;
        drop(state);
        sleep_for(SAMPLE_INTERVAL.max((SAMPLE_COST_FACTOR - 1) * cost));
    }
}
