//! `lectern pool`.

use std::path::PathBuf;
use std::process::ExitCode;

use lectern_check::{Pool, Report};

#[derive(clap::Args)]
pub struct Arguments {
    /// Output directories of `lectern run` or `lectern simulate`, or their report.json files
    #[arg(value_name = "RUN", required = true)]
    runs: Vec<PathBuf>,
    /// Also pool the senders whose screen or camera has TEXT in its name; may be repeated
    #[arg(long, value_name = "TEXT")]
    group: Vec<String>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let reports = arguments.runs.iter().map(|path| Report::load(path));
    let reports = reports.collect::<Result<Vec<_>, _>>()?;
    let mut pool = Pool::new(&reports);
    for text in &arguments.group {
        anyhow::ensure!(
            pool.add_group(&reports, text),
            "--group {text:?} matches no screen and no camera"
        );
    }
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&pool)?);
    } else {
        print!("{pool}");
    }
    Ok(ExitCode::from(u8::from(!pool.passed)))
}
