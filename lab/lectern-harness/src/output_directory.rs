//! Prepares an output directory without destroying anything in it.

use std::fs::{self, File, TryLockError};
use std::path::Path;

use anyhow::{Result, bail};
use lectern_trace::scenario::Scenario;
use lectern_trace::{
    BUS_LOG_FILE_NAME, KEY_FILE_NAME, OBSERVER_DIRECTORY_NAME, RECORDING_DIRECTORY_NAME,
    RUNNER_LOG_FILE_NAME, SCENARIO_FILE_NAME, STATION_DIRECTORY_NAME,
};

const OUTPUT_NAMES: [&str; 9] = [
    SCENARIO_FILE_NAME,
    KEY_FILE_NAME,
    BUS_LOG_FILE_NAME,
    STATION_DIRECTORY_NAME,
    OBSERVER_DIRECTORY_NAME,
    RECORDING_DIRECTORY_NAME,
    "report.json",
    "report.html",
    RUNNER_LOG_FILE_NAME,
];

/// Creates the layout of `directory` and writes `scenario` to it. Returns the directory's lock.
///
/// An earlier run is moved to the subdirectory `previous-N`. Any other file with the name of an
/// output is an error, except `scenario_path` itself, which stays as it is.
pub fn claim_output_directory(
    directory: &Path,
    scenario_path: &Path,
    scenario: &Scenario,
) -> Result<File> {
    fs::create_dir_all(directory)?;
    let lock = File::open(directory)?;
    if let Err(TryLockError::WouldBlock) = lock.try_lock() {
        bail!("another run is writing to it");
    }
    let input_path = scenario_path.canonicalize().ok();
    let existing_names: Vec<_> = OUTPUT_NAMES
        .into_iter()
        .filter(|name| {
            directory
                .join(name)
                .canonicalize()
                .is_ok_and(|path| Some(path) != input_path)
        })
        .collect();
    if existing_names.contains(&RUNNER_LOG_FILE_NAME) {
        archive_run(directory, &existing_names)?;
    } else if let Some(name) = existing_names.first() {
        bail!("it contains {name}, which is not from an earlier run and would be overwritten");
    }
    File::create_new(directory.join(RUNNER_LOG_FILE_NAME))?;
    lectern_trace::prepare_output_directory(directory)?;
    let copy_path = directory.join(SCENARIO_FILE_NAME);
    if !copy_path.exists() {
        fs::write(copy_path, scenario.to_toml())?;
    }
    Ok(lock)
}

fn archive_run(directory: &Path, names: &[&str]) -> Result<()> {
    let mut candidates = (1u64..).map(|number| directory.join(format!("previous-{number}")));
    let archive = candidates
        .find(|path| !path.exists())
        .expect("the range is unbounded");
    fs::create_dir(&archive)?;
    for name in names {
        fs::rename(directory.join(name), archive.join(name))?;
    }
    tracing::info!("moved the earlier run to {}", archive.display());
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn claim_directory(directory: &Path) -> Result<File> {
        let scenario = Scenario::new(1, std::time::Duration::from_secs(1), 1);
        claim_output_directory(directory, &directory.join(SCENARIO_FILE_NAME), &scenario)
    }

    #[test]
    fn earlier_run_is_archived_and_the_input_scenario_stays() {
        let directory = tempfile::tempdir().unwrap();
        for name in [SCENARIO_FILE_NAME, RUNNER_LOG_FILE_NAME, "report.json"] {
            fs::write(directory.path().join(name), "original").unwrap();
        }
        let _lock = claim_directory(directory.path()).unwrap();
        for name in [SCENARIO_FILE_NAME, "previous-1/report.json"] {
            assert_eq!(fs::read(directory.path().join(name)).unwrap(), b"original");
        }
        let error = claim_directory(directory.path()).unwrap_err();
        assert!(error.to_string().contains("another run"));
    }

    #[test]
    fn unrelated_key_file_is_not_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join(KEY_FILE_NAME), "original").unwrap();
        let error = claim_directory(directory.path()).unwrap_err();
        assert!(error.to_string().contains(KEY_FILE_NAME));
    }
}
