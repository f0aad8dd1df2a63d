//! `lectern explore`.

use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Context;
use lectern_harness::{RunConfig, run_scenario};
use lectern_sim::explore::{
    Exploration, Outcome, generate_scenario, generate_series_scenario, generate_sweep_scenario,
    play_in_simulator, remove_media,
};
use lectern_trace::scenario::Scenario;
use tracing::subscriber::NoSubscriber;

const PROGRESS_LINE_COUNT: u64 = 20;

#[derive(clap::Args)]
pub struct Arguments {
    /// Directory for the scenarios that fail, saved as CHECK-SEED.toml and CHECK-SEED-shrunk.toml
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// Number of scenarios
    #[arg(long, value_name = "N", default_value_t = 100, value_parser = clap::value_parser!(u64).range(1..))]
    count: u64,
    /// Seed of the first scenario. The others follow consecutively
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// Play this scenario with each seed, in place of random scenarios
    #[arg(long, value_name = "FILE")]
    scenario: Option<PathBuf>,
    /// Aim faults at the edges of arbitration's timers, with 150 listeners. A whole sweep is 5000 scenarios
    #[arg(long, conflicts_with = "scenario")]
    sweep: bool,
    /// Play several seminars in a row without media, with shutdowns, clock steps and long outages
    #[arg(long, conflicts_with_all = ["scenario", "sweep", "real"])]
    series: bool,
    /// Send no media, which searches arbitration, state and chairing about 15 times as fast
    #[arg(long)]
    no_media: bool,
    /// Play on real processes, one scenario at a time, and keep the evidence of failures
    #[arg(long)]
    real: bool,
    /// Scenarios to simulate at once [default: one per core]
    #[arg(long, value_name = "N", conflicts_with = "real")]
    threads: Option<NonZeroUsize>,
    /// Failures of each check to shrink, at the cost of about 100 runs each [default: 1, or 0 with --real]
    #[arg(long, value_name = "N")]
    shrink_count: Option<usize>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments {
        ref output,
        count,
        seed,
        real,
        ..
    } = arguments;
    let template = arguments
        .scenario
        .as_deref()
        .map(Scenario::load)
        .transpose()?;
    fs::create_dir_all(output)
        .with_context(|| format!("cannot create output directory {}", output.display()))?;
    let core_count = std::thread::available_parallelism()?;
    let generate_scenario = match (arguments.sweep, arguments.series) {
        (true, _) => generate_sweep_scenario,
        (_, true) => generate_series_scenario,
        _ => generate_scenario,
    };
    let played_count = AtomicU64::new(0);
    let exploration = Exploration {
        seeds: seed..seed
            .checked_add(count)
            .context("--seed plus --count exceeds 2^64 - 1")?,
        create_scenario: &|seed| {
            let mut scenario = template.clone().unwrap_or_else(|| generate_scenario(seed));
            scenario.seed = seed;
            if arguments.no_media {
                remove_media(&mut scenario);
            }
            scenario
        },
        play_scenario: &|scenario| {
            if real {
                play_on_processes(scenario, output)
            } else {
                // Simulated stations log each file that they store.
                Ok(tracing::subscriber::with_default(
                    NoSubscriber::default(),
                    || play_in_simulator(scenario),
                ))
            }
        },
        report_outcome: &|seed, outcome| {
            for (check, message) in &outcome.failures {
                println!("seed {seed}: {check} {message}");
            }
            let played_count = played_count.fetch_add(1, Ordering::Relaxed) + 1;
            if played_count.is_multiple_of(count.div_ceil(PROGRESS_LINE_COUNT)) {
                tracing::info!("played {played_count} of {count} scenarios");
            }
        },
        thread_count: if real {
            1
        } else {
            arguments.threads.unwrap_or(core_count).get()
        },
        shrink_count: arguments.shrink_count.unwrap_or(usize::from(!real)),
        output_directory: output,
    };
    let summary = exploration.run_seeds()?;
    println!("{summary}");
    Ok(ExitCode::from(u8::from(summary.failure_count > 0)))
}

/// Runs `scenario` in a new subdirectory of `parent_directory`, which is removed if the run passes.
fn play_on_processes(scenario: &Scenario, parent_directory: &Path) -> anyhow::Result<Outcome> {
    let mut candidates =
        (1..).map(|number| parent_directory.join(format!("seed-{}-run-{number}", scenario.seed)));
    let directory = candidates
        .find(|path| !path.exists())
        .expect("the range is unbounded");
    run_scenario(&RunConfig {
        program: std::env::current_exe()?,
        scenario_path: directory.with_extension("toml"),
        scenario: scenario.clone(),
        output_directory: directory.clone(),
    })?;
    let report = lectern_check::check_directory(&directory)?;
    if report.passed {
        fs::remove_dir_all(directory)?;
    }
    Ok(Outcome::from(&report))
}
