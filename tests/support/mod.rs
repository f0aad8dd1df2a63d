//! Helpers shared by the tests of the `lectern` binary.

// Each test binary uses a subset.
#![allow(dead_code, unused_imports)]

pub mod run;
pub mod stalls;
pub mod verdict;

use std::process::Command;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

pub use lectern_harness::{
    ChildProcess, HttpClient, HttpResponse, PortAllocator, ProcessGroup, Signal,
    draw_loopback_address,
};
pub use lectern_test_runner::{
    CoreReservation, get_core_count, report_notice, report_skipped, reserve_cores,
};

/// `--codec auto` is H.264 on fewer cores, so a test of the default codec needs these.
pub const AV1_CORE_COUNT: usize = 4;

/// The path of the binary under test.
pub const LECTERN_PATH: &str = env!("CARGO_BIN_EXE_lectern");

/// Returns the command `lectern SUBCOMMAND`.
pub fn create_command(subcommand: &str) -> Command {
    let mut command = Command::new(LECTERN_PATH);
    command.arg(subcommand);
    command
}

/// Starts a process that is killed when the result is dropped or the test process dies.
pub fn spawn_process(command: &mut Command) -> ChildProcess {
    static GROUP: LazyLock<ProcessGroup> = LazyLock::new(|| ProcessGroup::new().unwrap());
    GROUP.spawn_process(command).unwrap()
}

/// Calls `poll` every 20 ms and returns its first value. Panics with `description` after `timeout`.
#[track_caller]
pub fn wait_until<T>(
    description: &str,
    timeout: Duration,
    mut poll: impl FnMut() -> Option<T>,
) -> T {
    let deadline = Instant::now() + timeout;
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(
            Instant::now() < deadline,
            "timeout after {timeout:?}: {description}"
        );
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Returns the number of live processes whose command line contains `text`.
pub fn count_processes(text: &str) -> usize {
    let entries = std::fs::read_dir("/proc").unwrap().flatten();
    let command_lines =
        entries.flat_map(|entry| std::fs::read_to_string(entry.path().join("cmdline")));
    command_lines
        .filter(|command_line| command_line.contains(text))
        .count()
}
