//! The lesson: the promise `lesson_integrity`, what stations lack, and how long repair took.

mod content;
mod disk;
mod logs;
mod missed_requests;
mod outages;

use std::collections::BTreeMap;

use lectern_trace::{Evidence, StationIndex};
use rayon::prelude::*;

use self::content::Content;
use self::disk::DiskHistory;
use self::logs::Logs;
use self::missed_requests::{MissedRequest, list_missed_requests};
pub use self::outages::{OutageCause, OutageEntry};
use crate::CheckError;
use crate::findings::Findings;
use crate::metrics::Samples;
use crate::truth::{ProcessIndex, Truth};

/// What the lesson's checks yield for some stations.
#[derive(Debug, Default)]
pub struct LessonEvaluation {
    pub findings: Findings,
    pub samples: Samples,
    pub outages: Vec<OutageEntry>,
}

impl LessonEvaluation {
    fn merge(mut self, other: Self) -> Self {
        self.findings.merge(other.findings);
        self.samples.merge(&other.samples);
        self.outages.extend(other.outages);
        self
    }
}

/// Judges the lesson at each local station. A run in which no station recorded yields nothing.
pub fn evaluate_lesson(truth: &Truth, evidence: &Evidence) -> Result<LessonEvaluation, CheckError> {
    let mut evaluation = LessonEvaluation::default();
    if truth.run.stored_lessons.is_empty() {
        return Ok(evaluation);
    }
    let logs = Logs::new(truth, &mut evaluation.findings);
    let content = Content::new(truth, &logs);
    let requests = list_missed_requests(truth, &logs);
    let mut stations = BTreeMap::<StationIndex, Vec<ProcessIndex>>::new();
    for (index, process) in truth.run.processes.iter().enumerate() {
        if !truth.run.is_remote(process) {
            stations.entry(process.id.station).or_default().push(index);
        }
    }
    let evaluations: Vec<_> = (stations.par_iter())
        .map(|(_, indices)| {
            evaluate_station(truth, evidence, (&logs, &content, &requests), indices)
        })
        .collect::<Result<_, _>>()?;
    Ok((evaluations.into_iter()).fold(evaluation, LessonEvaluation::merge))
}

fn evaluate_station(
    truth: &Truth,
    evidence: &Evidence,
    (logs, content, requests): (&Logs, &Content, &[MissedRequest]),
    indices: &[ProcessIndex],
) -> Result<LessonEvaluation, CheckError> {
    let mut evaluation = LessonEvaluation::default();
    let processes = &truth.run.processes;
    let keeps_disk = |&previous: &ProcessIndex, &next: &ProcessIndex| {
        let next = &processes[next];
        (next.disk)
            .is_some_and(|disk| (disk.process_index, disk.time) == (previous, next.lifetime.start))
    };
    let mut last_disk = None;
    for users in indices.chunk_by(keeps_disk) {
        let disk = DiskHistory::read(truth, evidence, logs, users, &mut evaluation.findings)?;
        (evaluation.outages).extend(outages::list_outages(truth, logs, &disk));
        missed_requests::check_disk(requests, &disk, &mut evaluation.findings);
        last_disk = Some(disk);
    }
    let is_speaker = truth
        .grants
        .iter()
        .any(|grant| indices.contains(&grant.holder));
    if let Some(disk) = last_disk.filter(|disk| !is_speaker || disk.get_end() >= truth.run.end) {
        content.add_samples(&disk, &mut evaluation.samples);
    }
    outages::add_samples(&evaluation.outages, &mut evaluation.samples);
    Ok(evaluation)
}
