//! Plays scenarios with `lectern run` and reads their results.

use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};

use lectern_check::Report;
use lectern_harness::HostRequirement;
use lectern_sim::explore::simulate_and_check;
use lectern_trace::scenario::{Action, Scenario};
use lectern_trace::{Evidence, RunnerRecord};
use lectern_types::{CodecChoice, MediaKind};
use serde_json::Value;
use tempfile::TempDir;

use super::stalls::start_stall_monitor;
use super::verdict::{judge_failed_run, judge_violations};
use super::{create_command, get_core_count, reserve_cores};

/// Required cores per busy core. Real-time threads must find an idle core when they wake.
const CORE_MARGIN: f64 = 1.7;
/// Reserved cores per busy core. Concurrent runs start all their encoders in the same instant.
const RESERVED_CORE_MARGIN: f64 = 2.8;

/// Returns the path of `scenarios/NAME.toml`.
pub fn get_scenario_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("scenarios/{name}.toml"))
}

/// Loads `scenarios/NAME.toml`.
pub fn load_scenario(name: &str) -> Scenario {
    Scenario::load(&get_scenario_path(name)).unwrap()
}

/// Returns `scenario` with `codec` at every station.
pub fn select_codec(mut scenario: Scenario, codec: CodecChoice) -> Scenario {
    scenario.stations.codec = codec;
    scenario
}

fn has_pictures(scenario: &Scenario) -> bool {
    scenario.events.iter().any(|event| {
        matches!(event.action, Action::RequestFloor { media, .. } if media.iter().any(|kind| kind != MediaKind::Audio))
    })
}

/// Lists `scenario` in H.264, which fills a slot, and also in AV1 if it has pictures, whose keyframes are rare.
///
/// Each step prints the codec and the seed, which the output of a failed test then ends with.
pub fn iter_codec_variants(scenario: Scenario) -> impl Iterator<Item = Scenario> {
    let has_pictures = has_pictures(&scenario);
    let codecs = std::iter::once(CodecChoice::H264).chain(has_pictures.then_some(CodecChoice::Av1));
    codecs.map(move |codec| {
        println!("codec {codec}, seed {}", scenario.seed);
        select_codec(scenario.clone(), codec)
    })
}

/// Asserts that every promise holds in the simulator with each of `seeds`, in each codec.
pub fn assert_seeds_pass(mut scenario: Scenario, seeds: impl IntoIterator<Item = u64>) {
    let _cores = super::reserve_cores(1);
    for seed in seeds {
        scenario.seed = seed;
        for variant in iter_codec_variants(scenario.clone()) {
            let report = simulate_and_check(&variant).unwrap();
            assert!(report.passed, "{:#?}", report.violations);
        }
    }
}

/// Returns the estimated number of cores that `scenario` keeps busy.
pub fn estimate_cores(scenario: &Scenario) -> f64 {
    HostRequirement::estimate(scenario, 0..scenario.station_count).core_count
}

/// Applies [`reduce_media`] if this host cannot encode the full load.
pub fn fit_to_host(scenario: Scenario) -> Scenario {
    if estimate_cores(&scenario) * CORE_MARGIN <= get_core_count() as f64 {
        return scenario;
    }
    super::report_notice(&format!(
        "reduced on this host of {} cores to no camera and one screen",
        get_core_count()
    ));
    reduce_media(scenario)
}

/// Removes all camera video, and every screen but that of station 0.
pub fn reduce_media(mut scenario: Scenario) -> Scenario {
    for event in std::mem::take(&mut scenario.events) {
        scenario.events.extend(event.stations.iter().map(|&index| {
            let mut event = event.clone();
            event.stations = [index].into_iter().collect();
            if let Action::RequestFloor { media, .. } = &mut event.action {
                *media = media
                    .iter()
                    .filter(|&kind| {
                        matches!(
                            (kind, index),
                            (MediaKind::Audio, _) | (MediaKind::Screen, 0)
                        )
                    })
                    .collect();
            }
            event
        }));
    }
    scenario
}

/// A scenario file and an output directory, which are kept if the test fails.
pub struct ScenarioRun(TempDir);

impl ScenarioRun {
    /// Writes the scenario file.
    pub fn prepare(scenario_text: &str) -> Self {
        let directory = TempDir::with_prefix_in("run-", env!("CARGO_TARGET_TMPDIR")).unwrap();
        std::fs::write(directory.path().join("input.toml"), scenario_text).unwrap();
        Self(directory)
    }

    /// Plays `scenario` on reserved cores, and asserts that the run passes or is invalid.
    pub fn assert_passes(scenario: &Scenario) -> Self {
        Self::play_scenario(scenario, judge_failed_run)
    }

    /// Does the same for a scenario that another test simulates, so that an invalid run does not hold its cores for that.
    pub fn assert_passes_in_real_time(scenario: &Scenario) -> Self {
        Self::play_scenario(scenario, judge_violations)
    }

    fn play_scenario(scenario: &Scenario, judge_run: fn(&Path, &[PathBuf], &str)) -> Self {
        let mut core_count = (estimate_cores(scenario) * RESERVED_CORE_MARGIN).ceil() as usize;
        if scenario.stations.codec == CodecChoice::Auto && has_pictures(scenario) {
            core_count = core_count.max(super::AV1_CORE_COUNT);
        }
        let _cores = reserve_cores(core_count);
        let mut run = Self::prepare(&scenario.to_toml());
        let output = run.create_command().output().unwrap();
        let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        if !run.confirm_success(output.status, &text) {
            judge_run(&run.get_output_directory(), &[], &text);
        }
        run
    }

    /// Asserts that the run passed or is invalid, in which case its evidence is kept.
    ///
    /// `peer_directories` are the output directories of the other runners of the scenario.
    pub fn check_outcome(&mut self, status: ExitStatus, text: &str, peer_directories: &[PathBuf]) {
        if !self.confirm_success(status, text) {
            judge_failed_run(&self.get_output_directory(), peer_directories, text);
        }
    }

    /// Returns whether the run passed, and keeps its evidence if not.
    fn confirm_success(&mut self, status: ExitStatus, text: &str) -> bool {
        if status.success() {
            assert!(
                Report::load(&self.get_output_directory()).unwrap().passed,
                "{text}"
            );
        } else {
            self.0.disable_cleanup(true);
        }
        status.success()
    }

    /// Returns the `lectern run` command.
    pub fn create_command(&self) -> Command {
        start_stall_monitor();
        let mut command = create_command("run");
        command
            .arg(self.0.path().join("input.toml"))
            .arg("--output")
            .arg(self.get_output_directory());
        command
    }

    /// Returns the value of `--output`.
    pub fn get_output_directory(&self) -> PathBuf {
        self.0.path().join("output")
    }

    /// Returns the content of `report.json`.
    pub fn read_report(&self) -> Value {
        serde_json::from_slice(
            &std::fs::read(self.get_output_directory().join("report.json")).unwrap(),
        )
        .unwrap()
    }

    /// Returns a metric that has a sample.
    pub fn read_metric(&self, name: &str) -> f64 {
        self.read_report()["metrics"][name]
            .as_f64()
            .unwrap_or_else(|| panic!("{name} has no sample"))
    }

    /// Opens the logs.
    pub fn open_evidence(&self) -> Evidence {
        Evidence::open(&self.get_output_directory()).unwrap()
    }

    /// Returns the runner log.
    pub fn read_runner_log(&self) -> Vec<RunnerRecord> {
        self.open_evidence()
            .runner_log
            .read_records()
            .unwrap()
            .map(Result::unwrap)
            .collect()
    }
}

impl Drop for ScenarioRun {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.disable_cleanup(true);
            eprintln!("the evidence is in {}", self.0.path().display());
        }
    }
}
