//! Prints how long the engine takes to repair outages in rain, what that costs, and how long a
//! carousel of RaptorQ blocks takes.
//!
//! `cargo run --release -p lectern-lesson --example outage_table -- --help`

mod carousel;
mod channel;
#[path = "../../tests/engine/lesson.rs"]
mod lesson;
mod meter;
mod storage;
mod trial;

use std::thread;

use clap::{Parser, ValueEnum};
use lectern_lesson::{EngineSettings, SYMBOL_BYTES};
use lectern_wire::PACKET_OVERHEAD_BYTES;

use crate::carousel::{BLOCK_DURATIONS_MS, measure_carousel};
use crate::channel::Channel;
use crate::lesson::{Lesson, TurnPlan};
use crate::trial::{Outcome, Transmission, run_listener, run_sender};

/// Outages end within this time after `Arguments::lesson_age_s`.
const END_SPREAD_MS: i64 = 120_000;
/// The sender starts this long before that. A listener with a shorter outage hears it before.
const WARM_UP_MS: i64 = 40_000;
const EQUATION_HEADER_BYTES: usize = 14;

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Case {
    /// Deck and camera, with a repairer.
    Deck,
    /// Film and camera, with a repairer.
    Film,
    /// Deck and camera, with only the presenter's share of its slot.
    Presenter,
    /// Film and camera, with only the presenter's share.
    FilmPresenter,
    /// Film and camera in H.264 at the full rates, with a repairer.
    H264,
    /// A deck and four speakers, with a repairer.
    Panel,
}

#[derive(Parser)]
struct Arguments {
    #[arg(default_values = ["deck", "film", "presenter"])]
    cases: Vec<Case>,
    /// The lengths of the outages in seconds.
    #[arg(long, value_delimiter = ',', default_value = "2,10,60,300,1200")]
    outages_s: Vec<i64>,
    /// The age of the lesson in seconds when the first outage ends.
    #[arg(long, default_value_t = 2400)]
    lesson_age_s: i64,
    /// The listeners for each length of outage.
    #[arg(long, default_value_t = 40)]
    trial_count: u64,
    #[arg(long, default_value_t = 4)]
    thread_count: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The least density. With 4096 an equation has every row.
    #[arg(long, default_value_t = EngineSettings::new(0, 0).density)]
    density: u16,
}

/// The rates of a case in kbit/s, and its targets as a constant in seconds and a factor of the outage.
struct Workload {
    speaker_count: usize,
    screen_kbps: u32,
    camera_kbps: u32,
    repair_kbps: i64,
    playable_target: (f64, f64),
    complete_target: (f64, f64),
}

impl Case {
    fn get_workload(self) -> Workload {
        let (screen_kbps, camera_kbps, repair_kbps, playable_target, complete_target) = match self {
            Self::Deck => (0, 650, 4935, (2.0, 0.1), (5.0, 0.25)),
            Self::Film => (900, 650, 4935, (2.0, 0.2), (5.0, 0.55)),
            // The encoders follow the smaller share of the slot.
            Self::Presenter => (0, 480, 1000, (4.0, 0.35), (10.0, 1.0)),
            // These take 10 s plus 1.5 times the limit, and promise no earlier sound.
            Self::FilmPresenter => (670, 480, 1000, (10.0, 2.16), (10.0, 2.16)),
            Self::H264 => (2000, 1500, 4935, (10.0, 1.26), (10.0, 1.26)),
            Self::Panel => (0, 650, 4935, (10.0, 1.03), (10.0, 1.03)),
        };
        Workload {
            speaker_count: if matches!(self, Self::Panel) { 4 } else { 1 },
            screen_kbps,
            camera_kbps,
            repair_kbps,
            playable_target,
            complete_target,
        }
    }
}

fn get_percentile(values: impl Iterator<Item = f64>, percent: usize) -> f64 {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values[(values.len() * percent).div_ceil(100) - 1]
}

struct Benchmark<'a> {
    arguments: &'a Arguments,
    workload: Workload,
    lesson: Lesson,
    sent: Transmission,
    end_ms: i64,
}

impl<'a> Benchmark<'a> {
    fn new(arguments: &'a Arguments, case: Case) -> Self {
        let workload = case.get_workload();
        let longest_s = arguments.outages_s.iter().copied().max().unwrap_or(0) as f64;
        let timeout_ms = (1000.0 * (60.0 + 1.2 * workload.complete_target.1 * longest_s)) as i64;
        let start_ms = 1000 * arguments.lesson_age_s - WARM_UP_MS;
        let end_ms = start_ms + WARM_UP_MS + END_SPREAD_MS + timeout_ms;
        let plan = TurnPlan {
            is_presenter: true,
            times_ms: 0..end_ms,
            seminar_id: 1,
            page_bytes: 40_000,
            screen_kbps: workload.screen_kbps,
            camera_kbps: workload.camera_kbps,
        };
        let guest_plan = TurnPlan {
            page_bytes: 0,
            ..plan.clone()
        };
        let mut plans = vec![plan];
        plans.resize(workload.speaker_count, guest_plan);
        let lesson = Lesson::generate(arguments.seed, &plans);
        let settings = EngineSettings {
            density: arguments.density,
            ..EngineSettings::new(arguments.seed, 0)
        };
        Self {
            sent: run_sender(&lesson, settings, workload.repair_kbps, start_ms..end_ms),
            arguments,
            workload,
            lesson,
            end_ms,
        }
    }

    fn create_channel(&self, trial: u64, outage_s: i64) -> Channel {
        let first_end_ms = 1000 * self.arguments.lesson_age_s;
        let end_ms =
            first_end_ms + END_SPREAD_MS * trial as i64 / self.arguments.trial_count as i64;
        let seed = self.arguments.seed << 40 | (outage_s as u64) << 16 | trial;
        let times_ms = first_end_ms - WARM_UP_MS..self.end_ms + 3_000_000;
        Channel::new(seed, times_ms, end_ms - 1000 * outage_s..end_ms)
    }

    fn run_trials(&self, outage_s: i64) -> Vec<Outcome> {
        let run_trial = |trial: u64| {
            let mut channel = self.create_channel(trial, outage_s);
            let start_ms = channel.outage_ms.end - WARM_UP_MS * 3 / 4;
            run_listener(
                &self.lesson,
                &self.sent,
                &mut channel,
                start_ms..self.end_ms,
            )
        };
        let (trial_count, thread_count) = (self.arguments.trial_count, self.arguments.thread_count);
        thread::scope(|scope| {
            let spawn = |index| {
                let trials = (index..trial_count).step_by(thread_count as usize);
                scope.spawn(move || trials.map(run_trial).collect::<Vec<_>>())
            };
            let threads: Vec<_> = (0..thread_count).map(spawn).collect();
            (threads
                .into_iter()
                .flat_map(|thread| thread.join().unwrap()))
            .collect()
        })
    }

    fn print_row(&self, outage_s: i64) {
        let outcomes = self.run_trials(outage_s);
        let get_rank = |percent, get_value: fn(&Outcome) -> f64| {
            get_percentile(outcomes.iter().map(get_value), percent)
        };
        let get_target = |(constant_s, factor): (f64, f64)| constant_s + factor * outage_s as f64;
        let kbps = self.workload.repair_kbps;
        let carousel_times_s = BLOCK_DURATIONS_MS.map(|block_ms| {
            let channels =
                (0..self.arguments.trial_count).map(|trial| self.create_channel(trial, outage_s));
            let times_s = channels
                .map(|mut channel| measure_carousel(&self.lesson, kbps, block_ms, &mut channel));
            get_percentile(times_s, 95)
        });
        let packet_bytes = SYMBOL_BYTES + EQUATION_HEADER_BYTES + PACKET_OVERHEAD_BYTES;
        let useful_kbps =
            kbps as f64 * Channel::get_delivery_ratio() * SYMBOL_BYTES as f64 / packet_bytes as f64;
        println!(
            "| {outage_s} | {:.1} | {:.1} | {:.1} | {:.1} | {:.1} | {:.1} | {:.0} | {:.2} | {:.0} | {:.1} | {:.1} |",
            get_rank(95, |outcome| outcome.playable_s),
            get_target(self.workload.playable_target),
            get_rank(50, |outcome| outcome.complete_s),
            get_rank(95, |outcome| outcome.complete_s),
            get_target(self.workload.complete_target),
            outage_s as f64 * self.get_source_kbps() / useful_kbps,
            carousel_times_s.into_iter().fold(f64::INFINITY, f64::min),
            get_rank(50, |outcome| outcome.cost.cpu_s),
            get_rank(50, |outcome| outcome.cost.longest_step_s * 1000.0),
            get_rank(100, |outcome| outcome.cost.peak_heap_bytes as f64
                / 1048576.0),
            get_rank(50, |outcome| outcome.cost.statistics.read_bytes as f64
                / 1e6),
        );
    }

    fn get_source_kbps(&self) -> f64 {
        let total_bytes: usize = self.lesson.logs.values().map(|log| log.len()).sum();
        8.0 * total_bytes as f64 / self.end_ms as f64
    }

    /// Prints the cost of the sender, and of listeners that have no outage.
    fn print_steady_costs(&self) {
        let times_ms = 1000 * self.arguments.lesson_age_s..self.end_ms;
        let [clear, rain] = [0..0, times_ms.clone()].map(|fade_times_ms| {
            let mut channel = Channel::new(self.arguments.seed, fade_times_ms, i64::MAX..i64::MAX);
            run_listener(&self.lesson, &self.sent, &mut channel, times_ms.clone()).cost
        });
        for (name, cost) in [
            ("Sender", self.sent.cost),
            ("Listener without fades", clear),
            ("Listener in rain", rain),
        ] {
            println!(
                "{name}: {:.2}% of a core, {:.0} kB/s read in {:.0} reads/s",
                100.0 * cost.cpu_s / cost.duration_s,
                cost.statistics.read_bytes as f64 / 1000.0 / cost.duration_s,
                cost.statistics.read_count as f64 / cost.duration_s,
            );
        }
    }
}

fn main() {
    let arguments = Arguments::parse();
    for &case in &arguments.cases {
        let benchmark = Benchmark::new(&arguments, case);
        let (source_kbps, repair_kbps) =
            (benchmark.get_source_kbps(), benchmark.workload.repair_kbps);
        println!(
            "\n{case:?}: {source_kbps:.0} kbit/s of logs, {repair_kbps} kbit/s of repair. Times are in seconds.\n"
        );
        println!(
            "| Outage | Playable p95 | Target | Stored p50 | Stored p95 | Target | Limit | Carousel p95 \
             | CPU | Longest step, ms | Heap, MiB | Read, MB |\n{}|",
            "|--:".repeat(12)
        );
        (arguments.outages_s.iter()).for_each(|&outage_s| benchmark.print_row(outage_s));
        println!();
        benchmark.print_steady_costs();
    }
}
