//! Runs `run_tests` on a repository whose one test program is a shell script.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use lectern_test_runner::{get_core_count, reserve_cores};
use serde_json::json;
use tempfile::TempDir;

/// Each test logs its start, and fails if another one holds the lock of one of its cores.
const PROGRAM: &str = r#"#!/bin/bash
if [[ $1 == --list ]]; then
  printf '%s: test\n' narrow_{1..6} wide failing invalid invalid_and_failing unsupported excluded
  exit
fi
echo "$1 $(nproc)" >>starts
send() { echo "$1" >>"$LECTERN_TEST_MESSAGE_FILE"; }
if [[ $1 == wide ]]; then
  send '{"core_count":2}'
  (($(nproc) >= 2 || LECTERN_TEST_CORE_COUNT < 2)) || exit 1
fi
IFS=, read -ra ranges < <(taskset -cp $$ | sed 's/.*: //')
for range in "${ranges[@]}"; do
  for core in $(seq "${range%-*}" "${range#*-}"); do
    exec {lock}>"core-$core"
    flock --nonblock "$lock" || exit 1
  done
done
sleep 0.1
[[ $1 != invalid* ]] || send '{"invalid":"the core was stolen"}'
[[ $1 != unsupported ]] || send '{"skipped":"needs root"}'
[[ $1 != *failing ]] || { echo "assertion of $1" && exit 101; }
"#;

struct Outcome {
    is_success: bool,
    text: String,
    starts: Vec<String>,
}

fn run_tests(estimates: &str, arguments: &[&str]) -> Outcome {
    let _cores = reserve_cores(2);
    let directory = TempDir::new().unwrap();
    let root = directory.path().canonicalize().unwrap();
    fs::create_dir_all(root.join("tests/browser")).unwrap();
    fs::write(root.join("tests/durations.tsv"), estimates).unwrap();
    // A child writes the program, because a fork of this process would inherit its open file and make it busy.
    fs::write(root.join("source"), PROGRAM).unwrap();
    fs::set_permissions(root.join("source"), fs::Permissions::from_mode(0o755)).unwrap();
    let mut copy = Command::new("cp");
    let status = copy.args(["source", "program"]).current_dir(&root).status();
    assert!(status.unwrap().success());
    let artifact = json!({
        "executable": root.join("program"),
        "manifest_path": root.join("Cargo.toml"),
        "profile": { "test": true },
        "target": { "src_path": root.join("tests/sample/main.rs") },
    });
    fs::write(root.join("messages"), artifact.to_string()).unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_run_tests"))
        .args(["--cargo-messages", "messages"])
        .args(arguments)
        .current_dir(&root)
        .output()
        .unwrap();
    let starts = fs::read_to_string(root.join("starts")).unwrap_or_default();
    Outcome {
        is_success: output.status.success(),
        text: String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
        starts: Vec::from_iter(starts.lines().map(String::from)),
    }
}

#[test]
fn each_test_runs_once_and_gets_its_verdict() {
    let arguments = ["tests/sample::", "--skip", "excluded", "needs a camera"];
    let Outcome {
        is_success,
        text,
        starts,
    } = run_tests("", &arguments);
    assert!(!is_success);
    let counts = "1 invalid, because the host stalled\n7 passed, 2 failed, 2 skipped\n";
    assert!(text.ends_with(counts), "{text}");
    for expected in ["assertion of failing", "needs root", "needs a camera"] {
        assert!(text.contains(expected), "{text}");
    }
    let other_starts = starts.iter().filter(|line| !line.starts_with("wide"));
    assert_eq!(other_starts.count(), 10, "{starts:?}");
}

#[test]
fn invalid_test_is_listed_and_neither_passes_nor_fails() {
    let outcome = run_tests("", &["::invalid", "--skip", "failing", "not selected"]);
    let text = outcome.text;
    assert!(outcome.is_success, "{text}");
    assert!(text.contains("the core was stolen"), "{text}");
    assert!(text.ends_with("0 passed, 0 failed, 1 skipped\n"), "{text}");
}

#[test]
fn test_that_needs_more_cores_starts_again_unless_an_estimate_has_them() {
    let core_count = get_core_count().min(2);
    let mut expected = vec!["wide 1".to_owned(), format!("wide {core_count}")];
    expected.dedup();
    assert_eq!(run_tests("", &["wide"]).starts, expected);
    let starts = run_tests("tests/sample::wide\t2\t1\n", &["wide"]).starts;
    assert_eq!(starts, [format!("wide {core_count}")]);
}

#[test]
fn longest_test_starts_first() {
    let estimates = [(1, 20), (2, 30), (3, 10)]
        .map(|(index, seconds)| format!("tests/sample::narrow_{index}\t9999\t{seconds}\n"));
    let outcome = run_tests(&estimates.concat(), &["narrow_1", "narrow_2", "narrow_3"]);
    let names = Vec::from_iter(outcome.starts.iter().map(|line| &line[..8]));
    assert_eq!(names, ["narrow_2", "narrow_1", "narrow_3"]);
}

#[test]
fn filter_without_a_match_is_an_error() {
    let outcome = run_tests("", &["narrow", "misspelled"]);
    assert!(!outcome.is_success && outcome.starts.is_empty());
    let expected = r#"no test's name contains "misspelled""#;
    assert!(outcome.text.contains(expected), "{}", outcome.text);
}
