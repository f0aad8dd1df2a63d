//! The terminal summary of a report.

use std::fmt;

use super::Report;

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
        writeln!(formatter, "Metric")?;
        for (name, value) in self.metrics.iter().filter(|(_, value)| value.is_some()) {
            writeln!(formatter, "  {name:<26}{:>10}", format_metric(name, *value))?;
        }
        let failed_checks = self.get_failed_checks();
        for &check in &failed_checks {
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
        if self.passed {
            write!(formatter, "PASSED: every promise held")
        } else {
            write!(formatter, "FAILED: {}", failed_checks.join(", "))
        }
    }
}

/// Formats `value` with the precision that suits the unit at the end of `name`.
pub(super) fn format_metric(name: &str, value: Option<f64>) -> String {
    let precision = match name.rsplit('_').next() {
        Some("count") => 0,
        Some("ms" | "kbps") => 1,
        _ => 2,
    };
    value.map_or("–".to_owned(), |value| format!("{value:.precision$}"))
}
