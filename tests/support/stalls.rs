//! Measures the times in which the host runs no thread on a core, whatever its priority.
//!
//! A test can thus tell a stall of the host from a delay that Lectern causes. See `journal/bug-host-stalls-fail-tests.md`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Mutex, Once};
use std::thread;
use std::time::Duration;

use lectern_trace::{MILLISECOND, Micros, read_observer_clock};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

const PROBE_INTERVAL: Micros = 5 * MILLISECOND;
/// Above the priority of every thread of a station or a bus, so that no load of theirs counts as a stall.
const PROBE_PRIORITY: libc::c_int = 50;
/// The shortest lateness of a probe that is recorded.
const MIN_LATENESS: Micros = 15 * MILLISECOND;
const STEAL_INTERVAL: Micros = 250 * MILLISECOND;
/// The least steal of one core in one interval that is recorded. It can consist of delays that are too short for a probe.
const MIN_STEAL: Micros = 50 * MILLISECOND;
/// The time by which a stall is recorded: the longest that was seen, and one interval of the steal.
const RECORDING_DELAY: Micros = 600 * MILLISECOND;
const STEAL_TICK: Micros = 10 * MILLISECOND;

static STALLS: Mutex<Vec<Stall>> = Mutex::new(Vec::new());

/// What measured a stall, with the index of the core.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Detector {
    Probe(usize),
    Steal(usize),
}

#[derive(Clone, Debug)]
pub struct Stall {
    pub detector: Detector,
    pub span: Range<Micros>,
}

/// Starts to record stalls for the rest of this process. Without real-time priority, only steal is recorded.
pub fn start_stall_monitor() {
    static START: Once = Once::new();
    START.call_once(|| {
        let cores = sched_getaffinity(Pid::this()).unwrap();
        for core in (0..CpuSet::count()).filter(|&core| cores.is_set(core) == Ok(true)) {
            thread::spawn(move || probe_core(core));
        }
        thread::spawn(move || sample_steal(cores));
    });
}

/// Returns the stalls that overlap `span`, with their times counted from `origin`, as those of `span` are.
pub fn list_stalls(origin: Micros, span: &Range<Micros>) -> Vec<Stall> {
    sleep_for(origin + span.end + RECORDING_DELAY - read_observer_clock());
    let mut stalls = STALLS.lock().unwrap().clone();
    for stall in &mut stalls {
        stall.span = stall.span.start - origin..stall.span.end - origin;
    }
    stalls.retain(|stall| measure_overlap(&stall.span, span) > 0);
    stalls
}

/// Returns the largest time within `span` for which one core was stalled.
pub fn measure_stalled_time(stalls: &[Stall], span: &Range<Micros>) -> Micros {
    let mut totals = BTreeMap::<_, Micros>::new();
    for stall in stalls {
        *totals.entry(stall.detector).or_default() += measure_overlap(&stall.span, span);
    }
    totals.into_values().max().unwrap_or(0)
}

fn measure_overlap(left: &Range<Micros>, right: &Range<Micros>) -> Micros {
    (left.end.min(right.end) - left.start.max(right.start)).max(0)
}

fn sleep_for(duration: Micros) {
    thread::sleep(Duration::from_micros(duration.max(0) as u64));
}

fn record_stall(detector: Detector, span: Range<Micros>) {
    STALLS.lock().unwrap().push(Stall { detector, span });
}

/// Binds the calling thread to `core` with a real-time `priority`, and returns whether the host allows that.
pub fn bind_real_time_thread(core: usize, priority: libc::c_int) -> bool {
    let mut cores = CpuSet::new();
    cores.set(core).unwrap();
    sched_setaffinity(Pid::from_raw(0), &cores).unwrap();
    let parameters = libc::sched_param {
        sched_priority: priority,
    };
    // SAFETY: `parameters` is a valid `sched_param`, and the ID 0 selects the calling thread.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO, &parameters) == 0 }
}

fn probe_core(core: usize) {
    if !bind_real_time_thread(core, PROBE_PRIORITY) {
        return;
    }
    let mut previous_time = read_observer_clock();
    loop {
        sleep_for(PROBE_INTERVAL);
        let (due_time, time) = (previous_time + PROBE_INTERVAL, read_observer_clock());
        previous_time = time;
        if time - due_time >= MIN_LATENESS {
            record_stall(Detector::Probe(core), due_time..time);
        }
    }
}

fn sample_steal(cores: CpuSet) {
    let mut previous_steal = read_steal();
    loop {
        sleep_for(STEAL_INTERVAL);
        let (steal, time) = (read_steal(), read_observer_clock());
        for (core, (total, previous_total)) in steal.iter().zip(&previous_steal).enumerate() {
            let duration = total - previous_total;
            if duration >= MIN_STEAL && cores.is_set(core) == Ok(true) {
                record_stall(Detector::Steal(core), time - duration..time);
            }
        }
        previous_steal = steal;
    }
}

/// Returns the stolen time of each core, which is the eighth number of its line in `/proc/stat`.
fn read_steal() -> Vec<Micros> {
    let text = std::fs::read_to_string("/proc/stat").unwrap();
    let lines = text.lines().skip(1);
    let fields = lines
        .take_while(|line| line.starts_with("cpu"))
        .map(|line| line.split_whitespace().nth(8).unwrap());
    Vec::from_iter(fields.map(|ticks| STEAL_TICK * ticks.parse::<Micros>().unwrap()))
}
