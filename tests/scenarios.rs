//! `lectern run` and the scenario files in the repository.

mod support;

use std::path::Path;

use lectern_trace::scenario::Scenario;

#[test]
fn every_scenario_file_loads() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("scenarios");
    let paths = directory
        .read_dir()
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let scenarios: Vec<_> = paths
        .filter(|path| path.is_file())
        .map(|path| Scenario::load(&path).unwrap())
        .collect();
    assert!(scenarios.len() >= 4);
}
