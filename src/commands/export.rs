//! `lectern export`.

use std::io::{self, IsTerminal, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, bail};
use lectern_export::{Catalog, ExportError, ExportJob, ExportOptions, Seminar, format_duration};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Arguments {
    /// Directory that a station's --record option names
    directory: PathBuf,
    /// MP4 file to create
    #[arg(long, value_name = "FILE.mp4", required_unless_present = "list")]
    output: Option<PathBuf>,
    /// Seminar to export, by its start as --list prints it or a prefix of that [default: the latest]
    #[arg(long, value_name = "START")]
    seminar: Option<String>,
    /// Replace the output if it exists
    #[arg(long)]
    overwrite: bool,
    /// List the seminars in the directory instead
    #[arg(long, conflicts_with_all = ["output", "seminar", "overwrite"])]
    list: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let listing = Catalog::new(&arguments.directory).list_seminars()?;
    print_warnings(&listing.warnings);
    let seminars = listing.seminars;
    if seminars.is_empty() {
        bail!("{:?} has no recordings", arguments.directory);
    }
    let mut stdout = io::stdout();
    let Some(output) = arguments.output else {
        writeln!(stdout, "{}", format_seminars(&seminars))?;
        return Ok(ExitCode::SUCCESS);
    };
    let seminar = select_seminar(&seminars, arguments.seminar.as_deref())?;
    if seminars.len() > 1 && arguments.seminar.is_none() {
        let count = seminars.len();
        writeln!(
            stdout,
            "the directory has {count} seminars: --list shows them, and --seminar selects another than the latest"
        )?;
    }
    writeln!(stdout, "exporting {}", format_seminar(seminar))?;

    let options = ExportOptions {
        output: output.clone(),
        may_overwrite: arguments.overwrite,
    };
    let is_interrupted = Arc::new(AtomicBool::new(false));
    // `nohup` ignores SIGHUP, and ffmpeg inherits that unless a handler replaces it.
    for signal in [SIGHUP, SIGINT, SIGTERM]
        .into_iter()
        .filter(|&signal| signal != SIGHUP || !is_hangup_ignored())
    {
        signal_hook::flag::register(signal, is_interrupted.clone())
            .context("cannot handle signals")?;
    }
    let job = match ExportJob::start(seminar.clone(), options) {
        Err(error @ ExportError::OutputExists(_)) => bail!("{error}; --overwrite replaces it"),
        result => result?,
    };
    wait_for_job(&job, &is_interrupted);
    let report = job.wait_for_result()?;
    print_warnings(&report.warnings);
    writeln!(
        stdout,
        "wrote {} of video to {}",
        format_duration(report.video_ms),
        output.display()
    )?;
    Ok(ExitCode::SUCCESS)
}

fn is_hangup_ignored() -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    let mask = mask.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok());
    mask.is_some_and(|mask| mask >> (SIGHUP - 1) & 1 == 1)
}

/// Shows the progress on a terminal, and passes an interruption on.
fn wait_for_job(job: &ExportJob, is_interrupted: &AtomicBool) {
    let show_status = |text: String| {
        if io::stderr().is_terminal() {
            _ = write!(io::stderr(), "{text:4}\r");
        }
    };
    while !job.is_finished() {
        if is_interrupted.load(Ordering::Relaxed) {
            job.cancel_export();
        }
        show_status(format!("{:.0}%", 100.0 * job.get_progress()));
        std::thread::sleep(POLL_INTERVAL);
    }
    show_status(String::new());
}

fn select_seminar<'a>(
    seminars: &'a [Seminar],
    prefix: Option<&str>,
) -> anyhow::Result<&'a Seminar> {
    let Some(prefix) = prefix else {
        return seminars.last().context("there is no seminar");
    };
    let id_prefix = prefix.replace(':', "-");
    let matches: Vec<_> = seminars
        .iter()
        .filter(|seminar| seminar.get_id().starts_with(&id_prefix))
        .collect();
    match matches[..] {
        [seminar] => Ok(seminar),
        _ => bail!(
            "--seminar {prefix:?} matches {} of these seminars:\n{}",
            matches.len(),
            format_seminars(seminars)
        ),
    }
}

fn format_seminars(seminars: &[Seminar]) -> String {
    Vec::from_iter(seminars.iter().map(format_seminar)).join("\n")
}

fn format_seminar(seminar: &Seminar) -> String {
    let mut fields = vec![seminar.get_id(), format_duration(seminar.duration_ms)];
    if !seminar.title.is_empty() {
        fields.push(format!("\"{}\"", seminar.title));
    }
    fields.push(seminar.list_speakers().join(", "));
    if let lost_ms @ 1.. = seminar.compute_lost_ms() {
        fields.push(format!("({} lost in outages)", format_duration(lost_ms)));
    }
    fields.extend(
        seminar
            .describe_missing_parts()
            .map(|text| format!("({text})")),
    );
    fields.join("  ").replace(char::is_control, " ")
}

fn print_warnings(warnings: &[String]) {
    for warning in warnings {
        _ = writeln!(io::stderr(), "warning: {warning}");
    }
}
