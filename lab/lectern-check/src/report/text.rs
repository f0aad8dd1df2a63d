//! The terminal summary of a report.

use std::fmt;

use super::outages::{group_outages, write_outage_table};
use super::sources::SOURCE_METRIC_NAMES;
use super::{Metrics, Report};

/// The number of violations of each check that the summary quotes.
const QUOTED_VIOLATION_COUNT: usize = 3;

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (heading, tallies) in [
            ("Promise", &self.promises),
            ("Validity check", &self.checks),
        ] {
            writeln!(
                formatter,
                "{heading:<26}{:>12}{:>12}{:>12}",
                "checked", "excused", "violations"
            )?;
            for (name, tally) in tallies {
                writeln!(
                    formatter,
                    "  {name:<24}{:>12}{:>12}{:>12}",
                    tally.checked, tally.excused, tally.violations
                )?;
            }
        }
        write_metrics(formatter, "Metric", &self.metrics)?;
        let columns = self
            .sources
            .iter()
            .map(|source| (source.content.to_string(), &source.metrics));
        write_source_table(formatter, &Vec::from_iter(columns))?;
        write_outage_table(formatter, &group_outages(&self.lesson_outages))?;
        for name in &self.unexercised_promises {
            writeln!(
                formatter,
                "Not exercised: {name}. {}",
                self.explanations[name]
            )?;
        }
        let failed_checks = self.get_failed_checks();
        for &check in &failed_checks {
            writeln!(formatter, "Violated: {check}. {}", self.explanations[check])?;
            for violation in self
                .violations
                .iter()
                .filter(|violation| violation.check == check)
                .take(QUOTED_VIOLATION_COUNT)
            {
                writeln!(
                    formatter,
                    "{check} at {:.3} s: {}",
                    violation.time_s, violation.message
                )?;
            }
        }
        formatter.write_str(&self.describe_verdict())
    }
}

/// Writes the metrics that have a value, one in each line.
pub(super) fn write_metrics(
    formatter: &mut fmt::Formatter<'_>,
    heading: &str,
    metrics: &Metrics,
) -> fmt::Result {
    writeln!(formatter, "{heading}")?;
    for (name, value) in metrics.iter().filter(|(_, value)| value.is_some()) {
        writeln!(formatter, "  {name:<36}{:>10}", format_metric(name, *value))?;
    }
    Ok(())
}

/// Writes a numbered column for each label and its metrics.
pub(super) fn write_source_table(
    formatter: &mut fmt::Formatter<'_>,
    columns: &[(impl fmt::Display, &Metrics)],
) -> fmt::Result {
    if columns.is_empty() {
        return Ok(());
    }
    for (number, (label, _)) in (1..).zip(columns) {
        writeln!(formatter, "Source {number}: {label}")?;
    }
    write!(formatter, "{:<32}", "Metric by source")?;
    (1..=columns.len()).try_for_each(|number| write!(formatter, "{number:>10}"))?;
    for name in SOURCE_METRIC_NAMES {
        let mut values = columns.iter().map(|(_, metrics)| *metrics.get(name)?);
        if values.clone().any(|value| value.is_some()) {
            write!(formatter, "\n  {name:<30}")?;
            values.try_for_each(|value| write!(formatter, "{:>10}", format_metric(name, value)))?;
        }
    }
    writeln!(formatter)
}

/// Formats `value` with the precision that suits the unit at the end of `name`.
pub(super) fn format_metric(name: &str, value: Option<f64>) -> String {
    let precision = match name.rsplit('_').next() {
        Some("count") => 0,
        Some("ms" | "kbps") => 1,
        _ if name.contains("audio_loss") || name.starts_with("lesson_") => 3,
        _ => 2,
    };
    value.map_or("–".to_owned(), |value| format!("{value:.precision$}"))
}
