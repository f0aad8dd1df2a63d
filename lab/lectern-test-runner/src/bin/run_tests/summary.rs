//! Prints the results.

use std::collections::BTreeMap;

use crate::process::{JobResult, Verdict};

/// The lines of a failed job's output that are printed, from its start and from its end.
const MAX_LINE_COUNT: usize = 100;
const MAX_LINE_LENGTH: usize = 2000;

/// Formats the verdict, the duration, the cores and the name of a job.
pub fn format_result(result: &JobResult) -> String {
    let verdict = format!("{:?}", result.verdict).to_uppercase();
    let (duration_s, name) = (result.duration.as_secs_f64(), &result.name);
    let core_count = result.core_count;
    format!("{verdict:7} {duration_s:6.1} s {core_count:2} cores  {name}")
}

/// Prints the output of each failed job, the cost of each group of jobs, and each job that did not simply pass.
pub fn print_summary(results: &[JobResult]) {
    for result in iter_results(results, Verdict::Failed) {
        println!("\n=== Output of {}", result.name);
        print_log(result);
    }
    print_costs(results);
    let mut listed = Vec::from_iter(results.iter().filter(|result| !result.remarks.is_empty()));
    listed.sort_by_key(|result| (result.verdict, &result.name));
    for result in listed {
        println!("{}", format_result(result));
        (result.remarks.iter()).for_each(|remark| println!("        {remark}"));
        if result.verdict >= Verdict::Invalid {
            println!("        output: {}", result.log_path.display());
        }
    }
}

/// Prints the number of jobs with each verdict.
pub fn print_counts(results: &[JobResult]) {
    use Verdict::{Failed, Invalid, Passed, Skipped};
    let [passed, failed, skipped, invalid] =
        [Passed, Failed, Skipped, Invalid].map(|verdict| iter_results(results, verdict).count());
    println!("{invalid} invalid, because the host stalled");
    println!("{passed} passed, {failed} failed, {skipped} skipped");
}

fn iter_results(results: &[JobResult], verdict: Verdict) -> impl Iterator<Item = &JobResult> {
    (results.iter()).filter(move |result| result.verdict == verdict)
}

fn print_log(result: &JobResult) {
    let bytes = std::fs::read(&result.log_path).unwrap_or_default();
    let text = String::from_utf8_lossy(&bytes);
    let line_count = text.lines().count();
    for (index, line) in text.lines().enumerate() {
        if index < MAX_LINE_COUNT || index + MAX_LINE_COUNT >= line_count {
            println!("{line:.MAX_LINE_LENGTH$}");
        } else if index == MAX_LINE_COUNT {
            println!("[{} lines omitted]", line_count - 2 * MAX_LINE_COUNT);
        }
    }
}

#[derive(Default)]
struct GroupCost {
    job_count: usize,
    max_duration_s: f64,
    core_seconds: f64,
}

fn print_costs(results: &[JobResult]) {
    let mut costs = BTreeMap::<String, GroupCost>::new();
    for result in results {
        let components = result.name.split(['/', ':']);
        let component_count = 1 + usize::from(!result.name.starts_with("fuzz/"));
        let group = Vec::from_iter(components.take(component_count)).join("/");
        let (cost, duration_s) = (
            costs.entry(group).or_default(),
            result.duration.as_secs_f64(),
        );
        cost.job_count += 1;
        cost.max_duration_s = cost.max_duration_s.max(duration_s);
        cost.core_seconds += duration_s * result.core_count as f64;
    }
    println!("\n jobs  longest  core-seconds  group");
    for (group, cost) in costs {
        println!(
            "{:5} {:6.0} s {:13.0}  {group}",
            cost.job_count, cost.max_duration_s, cost.core_seconds
        );
    }
    println!();
}
