//! Measures stalls in its parent, a browser test, and that process's descendants, until its standard input ends.
//!
//! Each input line is a JSON array of a medium, a delay and two Unix times in milliseconds. The reply has the longest stall between
//! them in milliseconds, and its description.

#[allow(dead_code)]
mod stalls;

use std::time::UNIX_EPOCH;

use lectern_stalls::StallMonitor;
use lectern_trace::{MILLISECOND, Micros, read_observer_clock};
use lectern_types::MediaKind;

fn main() {
    let monitor = StallMonitor::start(std::os::unix::process::parent_id());
    for line in std::io::stdin().lines().map(Result::unwrap) {
        let (kind, delay_ms, start_ms, end_ms): (MediaKind, Micros, Micros, Micros) =
            serde_json::from_str(&line).unwrap();
        let origin = read_observer_clock() - UNIX_EPOCH.elapsed().unwrap().as_micros() as Micros;
        let span = origin + start_ms * MILLISECOND..origin + end_ms * MILLISECOND;
        let stall = stalls::find_media_stall(&monitor, &[kind], span, delay_ms * MILLISECOND);
        let reply = (stall.duration / MILLISECOND, stalls::describe_stall(&stall));
        println!("{}", serde_json::to_string(&reply).unwrap());
    }
}
