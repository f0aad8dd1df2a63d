//! Compares Lectern with GStreamer on the same clips, channel and seeds, both in real time.

mod configuration;
mod link;
mod output;
mod pipeline;
mod receiver;
mod score;
mod sender;

use std::fs;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use lectern_check::{JSON_REPORT_FILE_NAME, Report};
use lectern_trace::scenario::Scenario;

use crate::configuration::CONFIGURATIONS;
use crate::output::Outcome;

const SCENARIO_FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/slides.toml");

/// Runs Lectern and each GStreamer configuration in turn, prints a table and plots the screen delay.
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
    /// Where to write the plot.
    #[arg(long, default_value = "docs/images/screen-delay.svg")]
    plot_file: PathBuf,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    gst::init()?;
    gstraptorq::plugin_register_static()?;
    let mut scenario = Scenario::load(SCENARIO_FILE.as_ref())?;
    let mut outcomes = Vec::new();
    for &seed in &arguments.seeds {
        scenario.seed = seed;
        if "Lectern".contains(&arguments.filter) {
            eprintln!(
                "Running Lectern with seed {seed} for {:?}",
                scenario.duration
            );
            outcomes.push(run_lectern(&arguments, seed)?);
        }
        for configuration in CONFIGURATIONS
            .iter()
            .filter(|configuration| configuration.name.contains(&arguments.filter))
        {
            eprintln!(
                "Running {} with seed {seed} for {:?}",
                configuration.name, scenario.duration
            );
            let recordings = link::run_seminar(configuration, &scenario)?;
            outcomes.push(score::score_recordings(
                configuration.name,
                &scenario,
                &recordings,
            )?);
        }
    }
    ensure!(
        !outcomes.is_empty(),
        "--filter {:?} matches no system",
        arguments.filter
    );
    output::print_table(&outcomes);
    output::draw_plot(&outcomes, &arguments.plot_file)
}

fn run_lectern(arguments: &Arguments, seed: u64) -> Result<Outcome> {
    let output_directory = tempfile::tempdir()?;
    let status = Command::new(&arguments.lectern_binary)
        .args([
            "run",
            SCENARIO_FILE,
            "--seed",
            &seed.to_string(),
            "--output",
        ])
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
        seed,
        metrics: report.metrics,
        screen_delay,
    })
}
