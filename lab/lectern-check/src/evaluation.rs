//! Runs every check: first each process by itself, in parallel, then those across processes.

use std::collections::BTreeMap;

use lectern_trace::Evidence;
use lectern_types::MediaKind;
use rayon::prelude::*;

use crate::CheckError;
use crate::findings::{Findings, to_milliseconds};
use crate::lease::{Lease, list_leases};
use crate::lesson::{OutageEntry, evaluate_lesson};
use crate::metrics::floor::{FirstAudioTimes, count_grants};
use crate::metrics::recording::measure_recordings;
use crate::metrics::restart::{Restart, RestartGaps, list_restarts};
use crate::metrics::{Histogram, Metric, Reception, Samples};
use crate::playback::{Playback, Receiver};
use crate::promises::questions::Delivery;
use crate::promises::single_sender::FollowedTimes;
use crate::promises::{
    agreement, audio_playout, choice, control_budget, file_transfer, floor_progress,
    floor_stability, frame_integrity, isolation, late_join, media_continuity, poll_tally,
    questions, resumption, retention, screen_freshness, seminars, silent_receivers, single_sender,
    state_sync,
};
use crate::truth::{GrantIndex, Process, ShownState, Truth};
use crate::validity::observer_agreement::{self, Observations};
use crate::validity::{coverage, host_overload, reporting};

/// The number of output frames, at 16 bytes each, that may be in memory at once.
const MAX_BUFFERED_FRAME_COUNT: usize = 32 << 20;
/// The number of processes whose results may await merging.
const MAX_BATCH_SIZE: usize = 256;

/// The findings and measurements of some processes, or of the whole run.
#[derive(Debug, Default)]
pub struct Evaluation {
    pub findings: Findings,
    /// The reception of each grant.
    pub reception: BTreeMap<GrantIndex, Reception>,
    /// The reception of all grants outside long outages, in a run that has a long fade.
    pub outside_outage_reception: Option<Reception>,
    pub join_times: Histogram,
    pub first_audio_times: FirstAudioTimes,
    pub restart_gaps: RestartGaps,
    pub recording_samples: Samples,
    pub lesson_outages: Vec<OutageEntry>,
    /// The metrics that the checks across processes yield.
    pub metrics: Vec<Metric>,
    pub observations: Observations,
    followed_times: FollowedTimes,
}

pub fn evaluate_run(truth: &Truth, evidence: &Evidence) -> Result<Evaluation, CheckError> {
    let frame_count: usize = truth
        .grants
        .iter()
        .flat_map(|grant| &grant.sources)
        .map(|source| source.frames.len())
        .sum();
    let batch_size = (MAX_BUFFERED_FRAME_COUNT / frame_count.max(1)).clamp(1, MAX_BATCH_SIZE);
    let (mut evaluation, mut receivers) = (Evaluation::default(), Vec::new());
    let deliveries = questions::check_submissions(truth, &mut evaluation.findings);
    let restarts = list_restarts(truth);
    for batch in Vec::from_iter(truth.run.iter_local_processes()).chunks(batch_size) {
        let results: Vec<_> = batch
            .par_iter()
            .map(|process| evaluate_process(truth, evidence, &deliveries, &restarts, process))
            .collect();
        for result in results {
            let (process_evaluation, receiver) = result?;
            evaluation.merge(process_evaluation);
            receivers.push(receiver);
        }
    }
    evaluation.check_floor(truth, &list_leases(truth, &receivers), &receivers);
    evaluation.check_channel(truth);
    let lesson = evaluate_lesson(truth, evidence)?;
    evaluation.findings.merge(lesson.findings);
    evaluation.recording_samples.merge(&lesson.samples);
    evaluation.lesson_outages = lesson.outages;
    coverage::check_run(truth, &mut evaluation.findings);
    Ok(evaluation)
}

fn evaluate_process<'a>(
    truth: &'a Truth,
    evidence: &Evidence,
    deliveries: &[Delivery],
    restarts: &[Restart],
    process: &'a Process,
) -> Result<(Evaluation, Receiver<'a>), CheckError> {
    let mut evaluation = Evaluation::default();
    let findings = &mut evaluation.findings;
    let log = evidence.station_logs.get(&process.id);
    let playback =
        Playback::read(truth, process, log, findings).map_err(CheckError::in_log(process.id))?;
    let receiver = &playback.receiver;
    let mut playout_checker = audio_playout::PlayoutChecker::default();
    for stream in &playback.streams {
        match stream.source.kind {
            MediaKind::Audio => playout_checker.check_stream(truth, receiver, stream, findings),
            MediaKind::Video => frame_integrity::check_stream(truth, receiver, stream, findings),
            MediaKind::Screen => {
                frame_integrity::check_stream(truth, receiver, stream, findings);
                screen_freshness::check_stream(truth, receiver, stream, findings);
            }
        }
        if stream.source.kind != MediaKind::Screen {
            media_continuity::check_stream(truth, receiver, stream, findings);
        }
        evaluation
            .reception
            .entry(stream.grant_index)
            .or_default()
            .add_stream(truth, receiver, stream);
        if truth.has_long_fade {
            (evaluation.outside_outage_reception.get_or_insert_default())
                .add_stream_outside_outages(truth, receiver, stream);
        }
    }
    state_sync::check_playback(truth, &playback, findings);
    questions::check_playback(truth, &playback, findings);
    questions::check_deliveries(deliveries, &playback, findings);
    poll_tally::check_playback(truth, &playback, findings);
    retention::check_playback(truth, &playback, findings);
    if !truth.seminars.turns.is_empty() {
        let shown = ShownState {
            questions: &(playback.state)
                .map_values(&playback.receiver.span, |state| state.questions.clone()),
            seminar: &playback.seminar,
            replies: &playback.replies,
        };
        seminars::check_playback(truth, &playback, shown, findings);
        isolation::check_playback(truth, &playback, shown, findings);
    }
    reporting::check_playback(&playback, findings);
    host_overload::check_playback(&playback, findings);
    evaluation
        .join_times
        .extend(late_join::check_playback(truth, &playback, findings));
    evaluation.followed_times = single_sender::check_playback(truth, &playback, findings);
    evaluation.first_audio_times = FirstAudioTimes::new(&playback);
    evaluation.restart_gaps = RestartGaps::new(truth, restarts, &playback);
    if let Some(paths) = evidence.recordings.get(&process.id.station) {
        evaluation.recording_samples = measure_recordings(truth, process, paths).map_err(
            CheckError::in_log(format_args!("the recorder of {}", process.id)),
        )?;
    }
    evaluation.observations =
        observer_agreement::check_playback(truth, evidence, &playback, findings).map_err(
            CheckError::in_log(format_args!("the observer of {}", process.id)),
        )?;
    Ok((evaluation, playback.receiver))
}

impl Evaluation {
    fn merge(&mut self, other: Self) {
        self.findings.merge(other.findings);
        for (&index, reception) in &other.reception {
            self.reception.entry(index).or_default().merge(reception);
        }
        if let Some(reception) = &other.outside_outage_reception {
            (self.outside_outage_reception.get_or_insert_default()).merge(reception);
        }
        self.join_times.merge(&other.join_times);
        self.first_audio_times.merge(other.first_audio_times);
        self.restart_gaps.merge(other.restart_gaps);
        self.recording_samples.merge(&other.recording_samples);
        self.observations
            .merge(other.observations, &mut self.findings);
        self.followed_times.merge(other.followed_times);
    }

    fn check_floor(&mut self, truth: &Truth, leases: &[Lease], receivers: &[Receiver]) {
        let check_agreement = |receiver| {
            let mut findings = Findings::default();
            let time = agreement::check_receiver(truth, leases, receiver, &mut findings);
            (time, findings)
        };
        let (times, findings): (Vec<_>, Vec<_>) = receivers.par_iter().map(check_agreement).unzip();
        findings
            .into_iter()
            .for_each(|findings| self.findings.merge(findings));
        for lease in leases {
            floor_stability::check_lease(truth, lease, receivers, &mut self.findings);
        }
        floor_stability::check_countdowns(truth, &mut self.findings);
        floor_progress::check_run(truth, &mut self.findings);
        self.followed_times
            .check_overlaps(truth, &mut self.findings);
        let sources = truth.grants.iter().flat_map(|grant| &grant.sources);
        let placeholder_counts =
            sources.map(|source| source.placeholders.count_within(&source.active));
        self.metrics.extend([
            (
                "screen_placeholder_count",
                Some(placeholder_counts.sum::<usize>() as f64),
            ),
            (
                "agreement_max_ms",
                times.into_iter().flatten().max().map(to_milliseconds),
            ),
            (
                "grant_count",
                Some(count_grants(leases, truth.run.end) as f64),
            ),
        ]);
    }

    fn check_channel(&mut self, truth: &Truth) {
        let findings = &mut self.findings;
        single_sender::check_short_grants(truth, findings);
        resumption::check_run(truth, findings);
        self.metrics.extend(self.restart_gaps.list_counts());
        silent_receivers::check_run(truth, findings);
        poll_tally::check_run(truth, findings);
        retention::check_run(truth, findings);
        seminars::check_run(truth, findings);
        isolation::check_run(truth, findings);
        choice::check_run(truth, findings);
        self.metrics
            .extend(file_transfer::check_run(truth, findings));
        reporting::check_run(truth, findings);
        self.observations.check_station_count(truth, findings);
        let control_share = control_budget::check_run(truth, findings);
        let lateness = host_overload::check_run(truth, findings);
        self.metrics.extend([
            ("clock_error_ms", truth.run.clock_error.map(to_milliseconds)),
            ("control_percent_mean", Some(control_share.mean_percent)),
            ("control_percent_max", Some(control_share.max_percent)),
            ("bus_lateness_p99_ms", lateness.get_percentile_ms(99.0)),
            (
                "observer_lag_p99_ms",
                self.observations.lag.get_percentile_ms(99.0),
            ),
            (
                "observed_station_count",
                Some(self.observations.stations.len() as f64),
            ),
        ]);
    }
}
