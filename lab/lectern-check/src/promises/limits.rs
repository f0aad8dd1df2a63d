//! Marks the violations of `agreement` that match a limit in `docs/guarantees.md`.

use lectern_trace::{LogError, LogSource, MILLISECOND, Micros};

use crate::causality::{CausalQuery, Hypothesis, answer_queries};
use crate::findings::{Check, Findings, MAX_LISTED_VIOLATIONS};
use crate::terms::{EXPIRY_LIMIT, LEASE_DURATION};
use crate::time_set::Span;
use crate::truth::{Grant, ProcessIndex, Tenure, Truth};

/// How far into a violation limit 1 is tested again, since a station must drop a holder early.
const EXPIRY_MARGIN: Micros = 300 * MILLISECOND;

/// An unbroken violation of `agreement`.
#[derive(Debug)]
pub struct Breach {
    pub time: Micros,
    pub message: String,
    pub premise: Option<Premise>,
}

/// The limit that applies if the answer to any of `queries` is no.
#[derive(Debug)]
pub struct Premise {
    limit: u8,
    queries: Vec<CausalQuery>,
}

impl Premise {
    /// Limit 1: `process` omits a holder that, for all it can know, has been silent for 8 s.
    pub fn from_omission(grant: &Grant, process: ProcessIndex, span: &Span) -> Self {
        let times = [
            span.start,
            span.end.min(span.start + EXPIRY_MARGIN),
            span.end,
        ];
        let queries = times.map(|time| CausalQuery {
            grant: grant.id,
            send_time: time - EXPIRY_LIMIT,
            hypothesis: None,
            process,
            time,
        });
        Self {
            limit: 1,
            queries: queries.into(),
        }
    }

    /// Limit 2: `process` names a former holder that, for all it can know, is still the true one.
    pub fn from_former_holder(
        tenure: &Tenure,
        grant: &Grant,
        process: ProcessIndex,
        time: Micros,
    ) -> Option<Self> {
        let send_time = grant
            .activity
            .find_end_broadcast_time(tenure.role, &tenure.holding.span)?;
        let query = CausalQuery {
            grant: grant.id,
            send_time,
            // In the other run the holder keeps its role, and is not yet silent for 5 s at `time`.
            hypothesis: Some(Hypothesis {
                sender: grant.holder,
                send_time: send_time.max(time - LEASE_DURATION + MILLISECOND),
            }),
            process,
            time,
        };
        // Earlier silences could add up in the other run, and allow `unknown` there.
        let was_silent = grant
            .activity
            .find_silences(0)
            .overlaps(&(send_time - EXPIRY_LIMIT..send_time));
        (send_time < time && !was_silent).then(|| Self {
            limit: 2,
            queries: vec![query],
        })
    }
}

/// Adds each of `breaches` as a violation, and tests the premises of those that a report lists.
pub fn add_breaches(
    truth: &Truth,
    bus_log: &LogSource,
    mut breaches: Vec<Breach>,
    findings: &mut Findings,
) -> Result<(), LogError> {
    breaches.sort_by_key(|breach| breach.time);
    let listed = breaches.iter().take(MAX_LISTED_VIOLATIONS);
    let premises = listed.filter_map(|breach| breach.premise.as_ref());
    let queries = Vec::from_iter(premises.flat_map(|premise| premise.queries.iter().copied()));
    let mut answers = answer_queries(bus_log, truth, &queries)?.into_iter();
    for breach in breaches {
        let limit = breach.premise.and_then(|premise| {
            let answers = Vec::from_iter(answers.by_ref().take(premise.queries.len()));
            answers.contains(&false).then_some(premise.limit)
        });
        findings.add_limited_violation(Check::Agreement, breach.time, limit, || breach.message);
    }
    Ok(())
}
