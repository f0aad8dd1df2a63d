//! The HTML report: one page with no script and no external resource.

use std::collections::BTreeMap;

use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::chart::{render_distribution, render_timeline};
use super::outages::{COLUMN_TITLES, group_outages};
use super::sources::SOURCE_METRIC_NAMES;
use super::text::format_metric;
use super::{FaultEntry, Metrics, RefusedAction, Report};
use crate::Tally;

const HEADLINE_METRICS: [(&str, &str, &str); 6] = [
    ("screen_delay_p99_ms", "Screen delay p99", "ms"),
    ("screen_psnr_db", "Screen PSNR", "dB"),
    ("audio_loss_percent", "Audio loss", "%"),
    ("video_loss_percent", "Video loss", "%"),
    ("join_p99_ms", "Join p99", "ms"),
    ("control_percent_mean", "Control traffic", "%"),
];
const DISTRIBUTION_TITLES: [(&str, &str); 6] = [
    ("screen_delay", "Screen delay"),
    ("join", "Join time"),
    ("video_freeze", "Video freeze length"),
    ("floor_access", "Floor access time"),
    ("question_delay", "Question delay"),
    ("answer_delay", "Answer delay"),
];

pub fn render_page(report: &Report) -> Markup {
    let verdict = if report.passed { "Passed" } else { "Failed" };
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'";
                title { (verdict) ": " (report.title) " · Lectern" }
                style { (PreEscaped(include_str!("report.css"))) }
            }
            body {
                header {
                    h1 { (report.title) span.verdict.failed[!report.passed] { (verdict) } }
                    p {
                        "Lectern run report · " (report.station_count) " stations · " (report.duration_s.round()) " s · seed " (report.seed)
                        @if report.is_simulated { " · virtual time" } @else { " · real processes" }
                    }
                    p.summary.failed[!report.passed] { (report.describe_verdict()) "." }
                }
                (render_headlines(report))
                section { h2 { "Slots and faults" } (render_timeline(report)) }
                @if !report.passed { (render_violations(report)) }
                (render_tallies(report, "Promises", &report.promises))
                @if !report.faults.is_empty() { (render_faults(&report.faults)) }
                @if !report.lesson_outages.is_empty() { (render_outages(report)) }
                (render_distributions(report))
                @if !report.sources.is_empty() { (render_sources(report)) }
                (render_tallies(report, "Validity of the evidence", &report.checks))
                div.columns {
                    (render_metrics(report))
                    div { (render_slot_metrics(report)) }
                }
                @if !report.refused_actions.is_empty() { (render_refusals(&report.refused_actions)) }
            }
        }
    }
}

fn render_headlines(report: &Report) -> Markup {
    html! {
        dl.headlines {
            @for (name, label, unit) in HEADLINE_METRICS {
                @if let value @ Some(_) = report.get_metric(name) {
                    div { dt { (label) } dd { (format_metric(name, value)) " " small { (unit) } } }
                }
            }
        }
    }
}

fn render_violations(report: &Report) -> Markup {
    let failed_checks = report
        .checks
        .iter()
        .chain(&report.promises)
        .filter(|(_, tally)| tally.violations > 0);
    html! {
        section {
            h2 { "Violations" }
            @for (check, tally) in failed_checks {
                @let violations = Vec::from_iter(report.violations.iter().filter(|violation| violation.check == *check));
                details open {
                    summary { code.failed { (check) } " " small { (violations.len()) " of " (tally.violations) " listed" } }
                    p.explanation { (report.explanations[check]) }
                    div.scroll { table {
                        @for violation in violations {
                            tr { td { (format!("{:.3} s", violation.time_s)) } td.text { (violation.message) } }
                        }
                    } }
                }
            }
        }
    }
}

fn render_distributions(report: &Report) -> Markup {
    html! {
        div.columns {
            @for (name, title) in DISTRIBUTION_TITLES {
                @if let Some(distribution) = report.distributions.get(name).filter(|distribution| distribution.sample_count > 0) {
                    section {
                        h2 { (title) " " small { "n = " (distribution.sample_count) } }
                        (render_distribution(distribution))
                    }
                }
            }
        }
    }
}

fn render_tallies(report: &Report, title: &str, tallies: &BTreeMap<String, Tally>) -> Markup {
    html! {
        section {
            h2 { (title) }
            div.wide { table {
                tr { th {} th {} th { "Result" } th { "Checked" } th { "Excused" } th { "Violations" } }
                @for (name, tally) in tallies {
                    tr.failed[tally.violations > 0] {
                        td.name { code { (name) } }
                        td.text.explanation { (report.explanations[name]) }
                        @if tally.violations > 0 { td { "Violated" } }
                        @else if tally.checked > 0 { td { "Held" } }
                        @else if report.promises.contains_key(name) { td.unexercised { "Not exercised" } }
                        @else { td { "–" } }
                        td { (tally.checked) } td { (tally.excused) } td { (tally.violations) }
                    }
                }
            } }
        }
    }
}

fn render_faults(faults: &[FaultEntry]) -> Markup {
    html! {
        section {
            h2 { "Scripted faults " small { (faults.len()) } }
            div.scroll { table {
                tr { th { "From" } th { "Until" } th { "Station" } th.text { "Fault" } }
                @for fault in faults {
                    tr {
                        td { (format!("{:.2} s", fault.start_s)) } td { (format!("{:.2} s", fault.end_s)) }
                        td { (fault.station) } td.text { (fault.description) }
                    }
                }
            } }
        }
    }
}

fn render_outages(report: &Report) -> Markup {
    html! {
        section {
            h2 { "Repair of long outages" }
            div.wide { table {
                tr { th.text { "Cause" } @for title in COLUMN_TITLES { th { (title) } } }
                @for group in group_outages(&report.lesson_outages) {
                    tr { td.text { (group.cause) } @for cell in group.format_cells() { td { (cell) } } }
                }
            } }
        }
    }
}

fn render_metrics(report: &Report) -> Markup {
    html! {
        section {
            h2 { "Metrics" }
            table {
                @for (name, &value) in &report.metrics {
                    tr { td.text { code { (name) } } td { (format_metric(name, value)) } }
                }
            }
        }
    }
}

fn render_slot_metrics(report: &Report) -> Markup {
    html! {
        section {
            h2 { "Reception by slot" }
            table {
                tr { th {} @for index in 0..report.slot_metrics.len() { th { "Slot " (index) } } }
                @for name in ["screen_delay_p50_ms", "screen_delay_p99_ms", "audio_loss_percent", "video_loss_percent"] {
                    (render_metric_row(name, report.slot_metrics.iter()))
                }
            }
        }
    }
}

fn render_sources(report: &Report) -> Markup {
    html! {
        section {
            h2 { "Metrics by source" }
            div.wide { table {
                tr { th.text { "Screen" } @for source in &report.sources { th { (source.content.screen) } } }
                tr { th.text { "Camera" } @for source in &report.sources { th { (source.content.camera) } } }
                @for name in SOURCE_METRIC_NAMES {
                    (render_metric_row(name, report.sources.iter().map(|source| &source.metrics)))
                }
            } }
        }
    }
}

fn render_metric_row<'a>(name: &str, columns: impl Iterator<Item = &'a Metrics>) -> Markup {
    html! {
        tr {
            td.text { code { (name) } }
            @for metrics in columns { td { (format_metric(name, metrics.get(name).copied().flatten())) } }
        }
    }
}

fn render_refusals(refusals: &[RefusedAction]) -> Markup {
    html! {
        section {
            h2 { "Refused actions" }
            div.scroll { table {
                tr { th { "Time" } th { "Station" } th { "Count" } th.text { "Action and reason" } }
                @for refusal in refusals {
                    tr {
                        td { (format!("{:.3} s", refusal.time_s)) } td { (refusal.station) } td { (refusal.count) }
                        td.text { code { (refusal.action) } ": " (refusal.reason) }
                    }
                }
            } }
        }
    }
}
