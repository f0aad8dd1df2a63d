//! Reads the kernel's accounting. Each function returns nothing for a process or thread that has exited.

use std::fs::{self, File};
use std::io::Read;

use lectern_trace::{MILLISECOND, Micros};
use nix::time::ClockId;
use nix::unistd::Pid;

/// The unit of `/proc/stat`.
const USER_TICK: Micros = 10 * MILLISECOND;

/// The totals of a thread since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ThreadTimes {
    pub run_time: Micros,
    /// The time in a run queue. A wait is added when it ends.
    pub wait_time: Micros,
}

/// Reads a file of one line with one system call.
fn parse_file<T>(path: &str, parse: impl FnOnce(&str) -> Option<T>) -> Option<T> {
    let mut buffer = [0; 1024];
    let length = File::open(path).ok()?.read(&mut buffer).ok()?;
    parse(&String::from_utf8_lossy(&buffer[..length]))
}

/// Parses the field of a `stat` file that proc(5) numbers `number`.
fn read_stat_field<T: std::str::FromStr>(directory: &str, number: usize) -> Option<T> {
    parse_file(&format!("{directory}/stat"), |text| {
        let mut fields = text.rsplit_once(") ")?.1.split(' ');
        fields.nth(number - 3)?.parse().ok()
    })
}

/// Lists the numeric entries of `directory`.
pub fn list_ids(directory: &str) -> Vec<u32> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    Vec::from_iter(entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()))
}

pub fn read_parent_id(process_id: u32) -> Option<u32> {
    read_stat_field(&format!("/proc/{process_id}"), 4)
}

pub fn read_arguments(process_id: u32) -> Option<Vec<String>> {
    let bytes = fs::read(format!("/proc/{process_id}/cmdline")).ok()?;
    let text = String::from_utf8_lossy(&bytes);
    (!text.is_empty()).then(|| Vec::from_iter(text.split_terminator('\0').map(String::from)))
}

/// Returns the CPU time of all threads of a process.
pub fn read_process_time(process_id: u32) -> Option<Micros> {
    let clock = ClockId::pid_cpu_clock_id(Pid::from_raw(process_id as i32)).ok()?;
    Some(std::time::Duration::from(clock.now().ok()?).as_micros() as Micros)
}

pub fn read_thread_name(directory: &str) -> Option<String> {
    parse_file(&format!("{directory}/comm"), |text| {
        Some(text.trim_end().to_owned())
    })
}

/// Returns the core on which a thread runs, waits or last ran.
pub fn read_thread_core(directory: &str) -> Option<usize> {
    read_stat_field(directory, 39)
}

pub fn read_thread_times(directory: &str) -> Option<ThreadTimes> {
    parse_file(&format!("{directory}/schedstat"), |text| {
        let mut fields = text.split(' ');
        let mut parse_time = || Some(fields.next()?.parse::<Micros>().ok()? / 1000);
        Some(ThreadTimes {
            run_time: parse_time()?,
            wait_time: parse_time()?,
        })
    })
}

/// Lists each core with the total time for which the hypervisor ran something else although the core had work.
pub fn read_steal_times() -> Vec<(usize, Micros)> {
    parse_steal_times(&fs::read_to_string("/proc/stat").unwrap())
}

fn parse_steal_times(text: &str) -> Vec<(usize, Micros)> {
    Vec::from_iter(text.lines().filter_map(|line| {
        let mut fields = line.strip_prefix("cpu")?.split(' ');
        let core = fields.next()?.parse().ok()?;
        Some((core, USER_TICK * fields.nth(7)?.parse::<Micros>().ok()?))
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steal_is_the_eighth_number_of_each_core() {
        let text = "cpu  1 2 3 4 5 6 7 17 9 10\ncpu0 1 2 3 4 5 6 7 8 9 10\ncpu2 1 2 3 4 5 6 7 9 0 0\nintr 5 0\n";
        assert_eq!(parse_steal_times(text), [(0, 80_000), (2, 90_000)]);
    }
}
