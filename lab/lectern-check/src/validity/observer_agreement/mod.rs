//! A station's own log agrees with what observers saw on its RTP output and its HTTP API.

mod comparison;

use std::collections::{BTreeMap, BTreeSet};

use lectern_trace::{
    Evidence, LogError, Micros, ObserverEvent, ObserverRecord, ProcessId, StationIndex,
};

use self::comparison::Comparison;
use crate::findings::{Check, Findings};
use crate::metrics::{Histogram, Samples};
use crate::playback::Playback;
use crate::terms::CONVERGENCE_LIMIT;
use crate::truth::{GrantIndex, Truth};

/// The number of stations that a real run must observe.
const MIN_OBSERVED_STATION_COUNT: usize = 8;

/// What the observers of some processes saw.
#[derive(Debug, Default)]
pub struct Observations {
    /// The time from a frame's entry in the station's log until its last RTP packet.
    pub lag: Histogram,
    /// The measurements of transcoded outputs.
    pub transcoding_samples: Samples,
    pub stations: BTreeSet<StationIndex>,
    /// The pixel hash of each decoded screen frame, by grant and frame index, and who output it.
    pictures: BTreeMap<(GrantIndex, u32), (u32, ProcessId, Micros)>,
}

/// Compares the playback of one process with the observer logs of its station, if it has any.
pub fn check_playback(
    truth: &Truth,
    evidence: &Evidence,
    playback: &Playback,
    findings: &mut Findings,
) -> Result<Observations, LogError> {
    let station = playback.receiver.process.id.station;
    let logs = Vec::from_iter(
        evidence
            .observer_logs
            .iter()
            .filter(|(observed, _)| *observed == station),
    );
    if logs.is_empty() {
        return Ok(Observations::default());
    }
    let mut comparison = Comparison::new(truth, playback, findings);
    let mut pictures = Vec::new();
    for (_, log) in logs {
        for record in log.read_records::<ObserverRecord>()? {
            let record = record?;
            let time = record.time - truth.run.origin;
            match record.event {
                event @ ObserverEvent::Picture { .. } => pictures.push((time, event)),
                event => comparison.apply_event(time, event),
            }
        }
    }
    for (time, event) in pictures {
        comparison.apply_event(time, event);
    }
    Ok(comparison.finish())
}

impl Observations {
    /// Adds `other`, and checks that both decoded each common frame to the same pixels.
    pub fn merge(&mut self, other: Self, findings: &mut Findings) {
        self.lag.merge(&other.lag);
        self.transcoding_samples.merge(&other.transcoding_samples);
        self.stations.extend(other.stations);
        for (key, picture @ (hash, process, time)) in other.pictures {
            let (first_hash, first_process, _) = *self.pictures.entry(key).or_insert(picture);
            findings.check_sample(Check::FrameIntegrity, time, hash == first_hash, || {
                format!("Screen frame {} decoded to different pixels at {first_process} and at {process}.", key.1)
            });
        }
    }

    /// Checks that a real run observed enough stations.
    pub fn check_station_count(&self, truth: &Truth, findings: &mut Findings) {
        if truth.run.info.is_simulated {
            return;
        }
        let processes = truth.run.iter_local_processes();
        let observable = processes.filter(|process| {
            process
                .pauses
                .complement_within(&process.lifetime)
                .get_duration()
                > CONVERGENCE_LIMIT
        });
        let stations = BTreeSet::from_iter(observable.map(|process| process.id.station));
        let expected_count = stations.len().min(MIN_OBSERVED_STATION_COUNT);
        findings.check_sample(Check::ObserverAgreement, truth.run.end, self.stations.len() >= expected_count, || {
            format!("{} stations were observed from outside, but this run requires {expected_count}.", self.stations.len())
        });
    }
}
