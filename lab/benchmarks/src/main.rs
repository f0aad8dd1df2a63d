//! Compares Lectern with GStreamer on the same outside input, channel and seeds, both in real time.

mod configuration;
mod link;
mod output;
mod pipeline;
mod receiver;
mod score;
mod sender;

use std::fs;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use clap::builder::ArgPredicate;
use lectern_check::{JSON_REPORT_FILE_NAME, Report};
use lectern_trace::scenario::{Action, Scenario, ScreenContent, find_video_file};

use crate::configuration::{CONFIGURATIONS, Configuration};
use crate::output::Outcome;

const SCENARIO_FILE: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../scenarios/studio-slides.toml"
);

/// Runs Lectern and each GStreamer configuration, prints a table and plots the screen delay.
#[derive(Parser)]
struct Arguments {
    /// The lectern executable.
    #[arg(long)]
    lectern_binary: PathBuf,
    /// The seeds of the channel and the clips, separated by commas.
    #[arg(long, value_delimiter = ',', default_value = "1")]
    seeds: Vec<u64>,
    /// Runs only the systems whose name contains this text.
    #[arg(long, default_value = "")]
    filter: String,
    /// The length of each run, in place of the scenario's.
    #[arg(long, value_parser = clap::value_parser!(u64).range(10..=3600))]
    duration_s: Option<u64>,
    /// How many stations send.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..=4))]
    sender_count: u8,
    /// How many GStreamer set-ups run at once. Each needs about 3 otherwise idle cores per sender.
    #[arg(long, default_value = "1")]
    jobs: NonZeroUsize,
    /// Video files of 1920x1080 that replace the senders' slides in turn, separated by commas.
    #[arg(long, value_delimiter = ',')]
    screens: Vec<PathBuf>,
    /// Video files of 1280x720 that replace the senders' cameras in turn, separated by commas.
    #[arg(long, value_delimiter = ',')]
    cameras: Vec<PathBuf>,
    /// Where to write the plot. With --screens, the default is target/moving-screen-delay.svg.
    #[arg(long, default_value = "docs/images/screen-delay.svg")]
    #[arg(default_value_if("screens", ArgPredicate::IsPresent, "target/moving-screen-delay.svg"))]
    plot_file: PathBuf,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    gst::init()?;
    gstraptorq::plugin_register_static()?;
    let mut scenario = Scenario::load(SCENARIO_FILE.as_ref())?;
    scenario.duration = arguments
        .duration_s
        .map_or(scenario.duration, Duration::from_secs);
    for event in &mut scenario.events {
        event.stations = (0..usize::from(arguments.sender_count)).collect();
    }
    assign_video_files(&mut scenario, &arguments)?;
    let systems = std::iter::once(None).chain(CONFIGURATIONS.iter().map(Some));
    let systems = systems.filter(|&system| get_name(system).contains(&arguments.filter));
    let seeds = arguments.seeds.iter();
    let runs: Vec<_> = seeds
        .flat_map(|&seed| systems.clone().map(move |system| (seed, system)))
        .collect();
    let run_system = |&(seed, system): &(u64, Option<&Configuration>)| {
        let scenario = Scenario {
            seed,
            ..scenario.clone()
        };
        eprintln!(
            "Running {} with seed {seed} for {:?}",
            get_name(system),
            scenario.duration
        );
        match system {
            None => run_lectern(&arguments, &scenario),
            Some(configuration) => {
                let recordings = link::run_seminar(configuration, &scenario)?;
                score::score_recordings(configuration.name, &scenario, &recordings)
            }
        }
    };
    let mut outcomes = Vec::new();
    // Lectern's runner raises its priority, so it would slow a GStreamer run beside it.
    let groups = runs.chunk_by(|first, second| first.1.is_some() && second.1.is_some());
    for batch in groups.flat_map(|group| group.chunks(arguments.jobs.get())) {
        let results = thread::scope(|scope| {
            let threads: Vec<_> = batch
                .iter()
                .map(|run| scope.spawn(|| run_system(run)))
                .collect();
            let results = threads
                .into_iter()
                .map(|thread| thread.join().expect("a run does not panic"));
            results.collect::<Result<Vec<_>>>()
        });
        outcomes.extend(results?);
    }
    ensure!(
        !outcomes.is_empty(),
        "--filter {:?} matches no system",
        arguments.filter
    );
    output::print_table(&outcomes);
    output::draw_plot(&outcomes, &arguments.plot_file)
}

/// Splits each floor request by station, and gives each station its video files.
fn assign_video_files(scenario: &mut Scenario, arguments: &Arguments) -> Result<()> {
    let select_path = |paths: &[PathBuf], index: usize| {
        let path = paths.iter().cycle().nth(index);
        path.map(|path| {
            path.canonicalize()
                .with_context(|| format!("cannot read {path:?}"))
        })
        .transpose()
    };
    for event in std::mem::take(&mut scenario.events) {
        for &index in event.stations.iter() {
            let mut event = event.clone();
            event.stations = [index].into_iter().collect();
            if let Action::RequestFloor { camera, screen, .. } = &mut event.action {
                *camera = select_path(&arguments.cameras, index)?;
                if let Some(path) = select_path(&arguments.screens, index)? {
                    let content = screen.insert(ScreenContent::Directory(path));
                    ensure!(
                        find_video_file(content).is_some(),
                        "--screens: {content} has no video extension"
                    );
                }
            }
            scenario.events.push(event);
        }
    }
    Ok(())
}

/// `None` stands for Lectern.
fn get_name(system: Option<&Configuration>) -> &'static str {
    system.map_or("Lectern", |configuration| configuration.name)
}

fn run_lectern(arguments: &Arguments, scenario: &Scenario) -> Result<Outcome> {
    let output_directory = tempfile::tempdir()?;
    let scenario_file = tempfile::NamedTempFile::new()?;
    fs::write(&scenario_file, scenario.to_toml())?;
    let status = Command::new(&arguments.lectern_binary)
        .args(["--log-level=warn", "run"])
        .arg(scenario_file.path())
        .arg("--output")
        .arg(output_directory.path())
        .stdout(Stdio::null())
        .status()
        .with_context(|| format!("cannot run {:?}", arguments.lectern_binary))?;
    let json = fs::read(output_directory.path().join(JSON_REPORT_FILE_NAME))
        .with_context(|| format!("lectern run wrote no report ({status})"))?;
    let mut report: Report = serde_json::from_slice(&json)?;
    let system = if report.passed {
        "Lectern".to_owned()
    } else {
        format!("Lectern (failed {})", report.get_failed_checks().join(", "))
    };
    let screen_delay = report
        .distributions
        .remove("screen_delay")
        .context("the report has no screen_delay distribution")?;
    Ok(Outcome {
        system,
        seed: scenario.seed,
        metrics: report.metrics,
        screen_delay,
    })
}
