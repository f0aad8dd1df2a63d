//! Assembles the report.

use std::collections::BTreeMap;

use lectern_types::limits::SLOT_COUNT;
use strum::IntoEnumIterator;

use super::faults::list_faults;
use super::sources::{Content, find_content, summarize_sources};
use super::{Distribution, HolderEntry, Report, round_metrics};
use crate::evaluation::Evaluation;
use crate::findings::{Check, Findings, Tally, to_seconds};
use crate::metrics::{Histogram, Reception, Samples, encoding, questions, resources};
use crate::truth::{Role, Truth};

const TAIL_PERCENTILES: [f64; 10] = [96.0, 97.0, 98.0, 98.5, 99.0, 99.3, 99.5, 99.7, 99.9, 100.0];

pub fn build_report(truth: &Truth, evaluation: Evaluation) -> Report {
    let findings = &evaluation.findings;
    let mut reception = Reception::default();
    let mut slot_receptions: [Reception; SLOT_COUNT] = Default::default();
    for (&index, grant_reception) in &evaluation.reception {
        reception.merge(grant_reception);
        slot_receptions[truth.grants[index].id.slot.index()].merge(grant_reception);
    }
    let mut samples = reception.to_samples();
    samples.add_durations("join", &evaluation.join_times);
    samples.add_durations("question_delay", &questions::measure_delays(truth));
    samples.add_durations("answer_delay", &questions::measure_answer_delays(truth));
    let acknowledgement_delays = questions::measure_acknowledgement_delays(truth);
    samples.add_durations("answer_acknowledgement", &acknowledgement_delays);
    let floor_access = evaluation.first_audio_times.measure_access(truth);
    floor_access.add_samples(&mut samples);
    evaluation.restart_gaps.add_samples(&mut samples);
    samples.merge(&evaluation.observations.transcoding_samples);
    samples.merge(&evaluation.recording_samples);
    if let Some(reception) = &evaluation.outside_outage_reception {
        samples.merge(&reception.to_outside_outage_samples());
    }
    encoding::add_empty_samples(&mut samples);
    let mut content_samples = BTreeMap::<Content, Samples>::new();
    for (index, grant) in truth.grants.iter().enumerate() {
        let mut grant_samples = Samples::default();
        encoding::add_samples(truth, grant, &mut grant_samples);
        resources::add_sender_samples(truth, grant, &mut grant_samples);
        samples.merge(&grant_samples);
        if let Some((content, reception)) =
            find_content(truth, grant).zip(evaluation.reception.get(&index))
        {
            grant_samples.merge(&reception.to_samples());
            content_samples
                .entry(content)
                .or_default()
                .merge(&grant_samples);
        }
    }
    let mut metrics = reception.compute_metrics();
    metrics.extend(samples.compute_metrics());
    let others = [evaluation.metrics.clone(), resources::list_metrics(truth)].concat();
    metrics.extend(
        others
            .into_iter()
            .map(|(name, value)| (name.to_owned(), value)),
    );
    let promises = collect_tallies(findings, Check::is_promise);
    let unexercised = promises
        .iter()
        .filter(|(_, tally)| tally.checked + tally.violations == 0);
    let info = &truth.run.info;
    let passed = Check::iter().all(|check| findings.get_tally(check).violations == 0);
    let checks = collect_tallies(findings, |check| !check.is_promise());
    let (violations, further_violations) = evaluation.findings.into_violations();
    Report {
        passed,
        title: info.title.clone(),
        seed: info.seed,
        duration_s: to_seconds(truth.run.end),
        is_simulated: info.is_simulated,
        station_count: info.station_count,
        is_interrupted: truth.run.is_interrupted,
        unexercised_promises: unexercised.map(|(name, _)| name.clone()).collect(),
        promises,
        explanations: Check::iter()
            .map(|check| (check.to_string(), check.get_explanation().to_owned()))
            .collect(),
        checks,
        metrics: round_metrics(metrics),
        sources: summarize_sources(content_samples),
        slot_metrics: slot_receptions
            .iter()
            .map(|reception| round_metrics(reception.compute_metrics()))
            .collect(),
        refused_actions: truth.run.refused_actions.clone(),
        tenures: list_holders(truth),
        faults: list_faults(truth),
        lesson_outages: evaluation.lesson_outages,
        distributions: (samples.durations_us.iter())
            .map(|(name, histogram)| (name.clone(), summarize_histogram(histogram)))
            .collect(),
        samples,
        violations,
        further_violations,
    }
}

fn collect_tallies(findings: &Findings, predicate: fn(Check) -> bool) -> BTreeMap<String, Tally> {
    Check::iter()
        .filter(|&check| predicate(check))
        .map(|check| (check.to_string(), findings.get_tally(check)))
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
