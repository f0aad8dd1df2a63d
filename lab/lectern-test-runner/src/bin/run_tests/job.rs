//! Finds the jobs: one for each Rust test, browser test file, fuzzer process and check of the repository.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

/// The cores of a job that compiles.
const BUILD_CORE_COUNT: usize = 6;

/// One process with one verdict.
#[derive(Clone, Debug, Default)]
pub struct Job {
    /// The path of the test's target, then `::` and its name within it.
    pub name: String,
    pub command_line: Vec<String>,
    pub directory: PathBuf,
    pub core_count: usize,
    /// The name of a job that must end first.
    pub predecessor: Option<String>,
}

impl Job {
    fn new(name: &str, command_line: &[&str]) -> Self {
        Self {
            name: name.to_owned(),
            command_line: Vec::from_iter(command_line.iter().map(|&word| word.to_owned())),
            directory: ".".into(),
            core_count: 1,
            predecessor: None,
        }
    }
}

/// A line of `cargo test --no-run --message-format json` that names a program.
#[derive(Deserialize)]
struct Artifact {
    executable: String,
    manifest_path: PathBuf,
    profile: Profile,
    target: Target,
}

#[derive(Deserialize)]
struct Profile {
    test: bool,
}

#[derive(Deserialize)]
struct Target {
    src_path: PathBuf,
}

/// Lists the tests of the programs in `cargo_messages`, with those that are marked `#[ignore]`.
pub fn list_rust_jobs(cargo_messages: &str) -> Result<Vec<Job>> {
    let root = std::env::current_dir()?;
    let artifacts = (cargo_messages.lines()).flat_map(serde_json::from_str::<Artifact>);
    let mut jobs = Vec::new();
    for artifact in artifacts.filter(|artifact| artifact.profile.test) {
        let source_path = artifact.target.src_path.strip_prefix(&root)?;
        let target_name = (source_path.to_string_lossy())
            .replace("/main.rs", "")
            .replace("/lib.rs", "")
            .replace(".rs", "");
        let program = artifact.executable.as_str();
        let listing = read_output(program, &["--list", "--format=terse"])?;
        for test_name in listing.lines().flat_map(|line| line.strip_suffix(": test")) {
            let options = ["--exact", "--include-ignored", "--nocapture"];
            jobs.push(Job {
                directory: artifact.manifest_path.with_file_name(""),
                ..Job::new(
                    &format!("{target_name}::{test_name}"),
                    &[&[program, test_name], &options[..]].concat(),
                )
            });
        }
    }
    Ok(jobs)
}

/// Lists `tests/browser/*.test.js`.
pub fn list_browser_jobs() -> Result<Vec<Job>> {
    let mut jobs = Vec::new();
    for entry in Path::new("tests/browser").read_dir()? {
        let path = entry?.path().to_string_lossy().into_owned();
        if let Some(name) = path.strip_suffix(".test.js") {
            let command_line = ["node", "--test", "--test-reporter=spec", &path];
            jobs.push(Job::new(name, &command_line));
        }
    }
    Ok(jobs)
}

/// Lists the documentation tests, and with `has_checks` the linters, the installation test and the fuzzers.
pub fn list_cargo_jobs(has_checks: bool) -> Result<Vec<Job>> {
    let command_line = "cargo test --release --workspace --locked --no-fail-fast --doc";
    let doc_tests = Job::new("doc-tests", &Vec::from_iter(command_line.split(' ')));
    if !has_checks {
        return Ok(vec![doc_tests]);
    }
    let create_build_job = |name, command_line| Job {
        core_count: BUILD_CORE_COUNT,
        ..Job::new(name, command_line)
    };
    let mut jobs = vec![
        create_build_job("fuzz/build", &["fuzz/run", "--build"]),
        create_build_job("lint", &["scripts/lint"]),
        create_build_job("installation", &["packaging/test-installation"]),
        doc_tests,
    ];
    // Cargo locks the build directory, so these run in sequence. Each takes over the cores of the one before it.
    for index in 1..jobs.len() {
        jobs[index].predecessor = Some(jobs[index - 1].name.clone());
    }
    for process_name in read_output("fuzz/run", &["--list"])?.lines() {
        let command_line = ["fuzz/run", "--process", process_name];
        jobs.push(Job {
            predecessor: Some("fuzz/build".to_owned()),
            ..Job::new(&format!("fuzz/{process_name}"), &command_line)
        });
    }
    Ok(jobs)
}

fn read_output(program: &str, arguments: &[&str]) -> Result<String> {
    let output = (Command::new(program).args(arguments).output())
        .with_context(|| format!("cannot run {program}"))?;
    ensure!(output.status.success(), "{program} failed: {output:?}");
    Ok(String::from_utf8(output.stdout)?)
}
