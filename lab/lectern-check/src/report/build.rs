//! Assembles the report.

use std::collections::BTreeMap;

use strum::IntoEnumIterator;

use super::{Distribution, FaultEntry, FaultKind, HolderEntry, Metrics, Report};
use crate::evaluation::Evaluation;
use crate::findings::{Check, Findings, Tally, to_seconds};
use crate::metrics::{Histogram, Metric, Reception, encoding, resources};
use crate::time_set::TimeSet;
use crate::truth::{Role, Truth};

const TAIL_PERCENTILES: [f64; 10] = [96.0, 97.0, 98.0, 98.5, 99.0, 99.3, 99.5, 99.7, 99.9, 100.0];

pub fn build_report(truth: &Truth, evaluation: Evaluation) -> Report {
    let Evaluation {
        findings,
        join_times,
        ..
    } = &evaluation;
    let mut reception = Reception::default();
    evaluation
        .reception
        .iter()
        .for_each(|slot_reception| reception.merge(slot_reception));
    let floor_access = evaluation.first_audio_times.measure_access(truth);
    let metrics = [
        evaluation.metrics.clone(),
        reception.list_metrics(),
        floor_access.list_metrics(),
        encoding::list_metrics(truth),
        resources::list_metrics(truth),
        vec![
            ("join_p99_ms", join_times.get_percentile_ms(99.0)),
            ("join_max_ms", join_times.get_percentile_ms(100.0)),
        ],
    ];
    let histograms = [
        ("screen_delay", &reception.screen_delay),
        ("video_freeze", &reception.video_freezes),
        ("join", join_times),
        ("floor_access", &floor_access.warm),
    ];
    let info = &truth.run.info;
    Report {
        passed: Check::iter().all(|check| findings.get_tally(check).violations == 0),
        title: info.title.clone(),
        seed: info.seed,
        duration_s: to_seconds(truth.run.end),
        is_simulated: info.is_simulated,
        station_count: info.station_count,
        promises: collect_tallies(findings, Check::is_promise),
        checks: collect_tallies(findings, |check| !check.is_promise()),
        metrics: collect_metrics(metrics.concat()),
        slot_metrics: evaluation
            .reception
            .iter()
            .map(|reception| collect_metrics(reception.list_metrics()))
            .collect(),
        refused_actions: truth.run.refused_actions.clone(),
        tenures: list_holders(truth),
        faults: list_faults(truth),
        distributions: histograms
            .map(|(name, histogram)| (name.to_owned(), summarize_histogram(histogram)))
            .into(),
        violations: evaluation.findings.into_violations(),
    }
}

fn collect_tallies(findings: &Findings, predicate: fn(Check) -> bool) -> BTreeMap<String, Tally> {
    Check::iter()
        .filter(|&check| predicate(check))
        .map(|check| (check.to_string(), findings.get_tally(check)))
        .collect()
}

/// Rounds each value to four decimal places.
fn collect_metrics(metrics: Vec<Metric>) -> Metrics {
    metrics
        .into_iter()
        .map(|(name, value)| {
            (
                name.to_owned(),
                value.map(|value| (value * 1e4).round() / 1e4),
            )
        })
        .collect()
}

fn summarize_histogram(histogram: &Histogram) -> Distribution {
    let percentiles = (0..=95).step_by(5).map(f64::from).chain(TAIL_PERCENTILES);
    Distribution {
        sample_count: histogram.count_samples(),
        percentiles_ms: percentiles
            .filter_map(|percent| Some((percent, histogram.get_percentile_ms(percent)?)))
            .collect(),
    }
}

fn list_holders(truth: &Truth) -> Vec<HolderEntry> {
    let mut entries = Vec::new();
    for role_grant in &truth.role_grants {
        let grant = &truth.grants[role_grant.grant];
        let holder = truth.get_holder(grant);
        entries.extend(
            role_grant
                .leases
                .clip(&(0..truth.run.end))
                .iter()
                .map(|span| HolderEntry {
                    slot: (role_grant.role != Role::Presenter).then_some(grant.id.slot),
                    station: holder.id.station,
                    name: holder.name.clone(),
                    start_s: to_seconds(span.start),
                    end_s: to_seconds(span.end),
                }),
        );
    }
    entries.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
    entries
}

fn list_faults(truth: &Truth) -> Vec<FaultEntry> {
    let mut entries = Vec::new();
    let mut add_faults = |kind, station, times: &TimeSet| {
        for span in times.clip(&(0..truth.run.end)).iter() {
            entries.push(FaultEntry {
                kind,
                station,
                start_s: to_seconds(span.start),
                end_s: to_seconds(span.end),
            });
        }
    };
    let mut next_spawn_times = BTreeMap::new();
    for process in truth.run.processes.iter().rev() {
        let station = process.id.station;
        let restart_time = next_spawn_times
            .insert(station, process.lifetime.start)
            .unwrap_or(truth.run.end);
        add_faults(
            FaultKind::Kill,
            station,
            &(process.lifetime.end..restart_time).into(),
        );
        add_faults(
            FaultKind::Pause,
            station,
            &process.pauses.clip(&process.lifetime),
        );
    }
    for (&station, link) in &truth.channel.links {
        add_faults(FaultKind::Cut, station, &link.cuts);
        add_faults(FaultKind::SetLoss, station, &link.loss_overrides);
    }
    entries.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
    entries
}
