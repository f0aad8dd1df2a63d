//! The cores and the duration of each long or wide job in an earlier run. They decide only when a job starts.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};

use crate::process::JobResult;

/// A job on one core is recorded from this duration.
const MIN_DURATION: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug)]
pub struct Estimate {
    pub core_count: usize,
    pub duration: Duration,
}

/// Parses lines with a job's name, cores and seconds, separated by tabs.
pub fn parse_estimates(text: &str) -> Result<BTreeMap<String, Estimate>> {
    let parse_line = |line: &str| {
        let mut fields = line.split('\t');
        let name = fields.next()?.to_owned();
        let estimate = Estimate {
            core_count: fields.next()?.parse().ok().filter(|&count| count > 0)?,
            duration: Duration::from_secs(fields.next()?.parse().ok()?),
        };
        Some((name, estimate))
    };
    (text.lines())
        .map(|line| {
            parse_line(line)
                .with_context(|| format!("expected a name, cores and seconds in {line:?}"))
        })
        .collect()
}

/// Formats `results` for [`parse_estimates`].
pub fn format_estimates(results: &[JobResult]) -> String {
    let results = (results.iter())
        .filter(|result| result.requested_core_count > 1 || result.duration >= MIN_DURATION);
    let mut lines = Vec::from_iter(results.map(|result| {
        let (name, core_count) = (&result.name, result.requested_core_count);
        format!("{name}\t{core_count}\t{}\n", result.duration.as_secs() + 1)
    }));
    lines.sort();
    lines.concat()
}
