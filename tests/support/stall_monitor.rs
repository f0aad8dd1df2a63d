//! Measures stalls of the host for the browser tests, until its standard input ends.
//!
//! For each line with two Unix times in milliseconds, it prints the milliseconds for which one core was stalled between them.

mod stalls;

use std::time::UNIX_EPOCH;

use lectern_trace::{MILLISECOND, Micros, read_observer_clock};

fn main() {
    stalls::start_stall_monitor();
    for line in std::io::stdin().lines().map(Result::unwrap) {
        let origin = read_observer_clock() - UNIX_EPOCH.elapsed().unwrap().as_micros() as Micros;
        let parse_time = |text: &str| MILLISECOND * text.parse::<Micros>().unwrap();
        let (start, end) = line.split_once(' ').unwrap();
        let span = parse_time(start)..parse_time(end);
        let stalled_time = stalls::measure_stalled_time(&stalls::list_stalls(origin, &span), &span);
        println!("{}", stalled_time / MILLISECOND);
    }
}
