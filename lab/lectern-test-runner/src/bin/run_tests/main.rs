//! Runs the tests of the repository in the current directory from one pool. `scripts/test` builds them and calls this.

mod estimates;
mod job;
mod pool;
mod process;
mod schedule;
mod summary;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use crate::job::Job;
use crate::pool::Pool;
use crate::process::{JobResult, Verdict};

const ESTIMATES_PATH: &str = "tests/durations.tsv";

/// Runs each test as a process on cores of its own, which are taken from this process's affinity mask.
#[derive(Parser)]
#[command(name = "scripts/test", bin_name = "scripts/test")]
struct Arguments {
    /// Selects the tests whose names contain one of these, such as `tests/station::mounts` or `tests/browser/audio`.
    filters: Vec<String>,
    /// Also runs the linters, the fuzzers and the installation test.
    #[arg(long)]
    checks: bool,
    /// Prints the names of the selected tests, and runs none.
    #[arg(long)]
    list: bool,
    /// Lists the tests whose names contain TEXT as skipped for REASON.
    #[arg(long, num_args = 2, value_names = ["TEXT", "REASON"])]
    skip: Vec<String>,
    /// The directory for each test's output and for the durations.
    #[arg(long, default_value = "target/test-results")]
    output_directory: PathBuf,
    /// The output of `cargo test --no-run --message-format json`.
    #[arg(long, hide = true)]
    cargo_messages: PathBuf,
    /// A line about an earlier step, for the summary.
    #[arg(long, hide = true)]
    step: Vec<String>,
}

impl Arguments {
    fn list_jobs(&self) -> Result<Vec<Job>> {
        let mut jobs = job::list_rust_jobs(&read_file(&self.cargo_messages)?)?;
        jobs.extend(job::list_browser_jobs()?);
        jobs.extend(job::list_cargo_jobs(self.checks)?);
        for filter in &self.filters {
            let has_match = jobs.iter().any(|job| job.name.contains(filter));
            ensure!(has_match, "no test's name contains {filter:?}");
        }
        let is_selected = |job: &Job| self.filters.iter().any(|filter| job.name.contains(filter));
        jobs.retain(|job| self.filters.is_empty() || is_selected(job));
        jobs.sort_by(|first, second| first.name.cmp(&second.name));
        Ok(jobs)
    }

    /// Returns the result of `job` if `--skip` names it.
    fn find_skipped_result(&self, job: &Job) -> Option<JobResult> {
        let pair = (self.skip.chunks(2)).find(|pair| job.name.contains(&pair[0]))?;
        Some(JobResult {
            name: job.name.clone(),
            verdict: Verdict::Skipped,
            remarks: vec![pair[1].clone()],
            core_count: 0,
            requested_core_count: 0,
            duration: Duration::ZERO,
            log_path: PathBuf::new(),
        })
    }
}

fn read_file(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

fn main() -> Result<ExitCode> {
    let arguments = Arguments::parse();
    let mut jobs = arguments.list_jobs()?;
    if arguments.list {
        jobs.iter().for_each(|job| println!("{}", job.name));
        return Ok(ExitCode::SUCCESS);
    }
    let job_count = jobs.len();
    let mut results = Vec::from_iter(jobs.iter().flat_map(|j| arguments.find_skipped_result(j)));
    jobs.retain(|job| arguments.find_skipped_result(job).is_none());

    let is_interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGHUP, SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, is_interrupted.clone())?;
    }
    let mut cores = lectern_test_runner::list_allowed_cores();
    // A container's CPU quota can be less than its affinity mask.
    cores.truncate(std::thread::available_parallelism()?.get());
    let (core_count, start_time) = (cores.len(), Instant::now());
    let estimates = estimates::parse_estimates(&read_file(Path::new(ESTIMATES_PATH))?)?;
    let output_directory = std::path::absolute(&arguments.output_directory)?;
    fs::create_dir_all(&output_directory)?;
    let pool = Pool::new(cores, jobs, &estimates);
    let outcome = pool.run_jobs(&output_directory, &is_interrupted, |result| {
        let (index, elapsed_s) = (results.len() + 1, start_time.elapsed().as_secs());
        let line = summary::format_result(&result);
        println!("[{index:4}/{job_count} at {elapsed_s:4} s] {line}");
        results.push(result);
    });

    let durations = estimates::format_estimates(&results);
    fs::write(output_directory.join("durations.tsv"), durations)?;
    summary::print_summary(&results);
    outcome?;
    arguments.step.iter().for_each(|line| println!("{line}"));
    let duration_s = start_time.elapsed().as_secs();
    println!("{duration_s:5} s  tests on {core_count} cores");
    summary::print_counts(&results);
    let has_failure = (results.iter()).any(|result| result.verdict == Verdict::Failed);
    Ok(ExitCode::from(u8::from(has_failure)))
}
