//! Audio frames play in order, at most once, and within the playout delay of their capture.

use std::collections::{BTreeMap, BTreeSet};

use lectern_trace::{MILLISECOND, Micros};
use lectern_types::GrantId;

use crate::findings::{Check, Findings, to_milliseconds};
use crate::playback::{Output, Receiver, Stream};
use crate::timing::{Stage, Timing};
use crate::truth::Truth;

/// A station drops a frame that is late, so only a stall this close to the deadline can make it play one.
const OUTPUT_MARGIN: Micros = 40 * MILLISECOND;

/// Judges the frames of all sources at one station, as the station or an observer timed them.
#[derive(Debug, Default)]
pub struct PlayoutChecker {
    last_indices: BTreeMap<GrantId, u32>,
    /// The start of each pause that has excused a frame.
    excused_pause_starts: BTreeSet<Micros>,
}

impl PlayoutChecker {
    pub fn check_stream(
        &mut self,
        truth: &Truth,
        receiver: &Receiver,
        stream: &Stream,
        findings: &mut Findings,
    ) {
        for output in &stream.outputs {
            self.check_output(truth, receiver, stream, output, "its own log", findings);
        }
    }

    /// `witness` names the record from which `output` comes.
    #[inline]
    pub fn check_output(
        &mut self,
        truth: &Truth,
        receiver: &Receiver,
        stream: &Stream,
        output: &Output,
        witness: &str,
        findings: &mut Findings,
    ) {
        let index = output.frame.index.0;
        let describe = |defect: String| {
            let (id, source) = (receiver.process.id, stream.describe_source(truth));
            format!("{id} played frame {index} of {source} {defect}, according to {witness}.")
        };
        if let Some(last_index) = self
            .last_indices
            .insert(stream.grant.id, index)
            .filter(|&last| index.wrapping_sub(last) as i32 <= 0)
        {
            findings.add_violation(Check::AudioPlayout, output.time, || {
                describe(format!("after frame {last_index}"))
            });
        }
        let limit = receiver.playout_delay.get_delay(output.time);
        let age = output.time - output.frame.capture_time;
        if age > limit && self.claim_pause_exemption(truth, receiver, output) {
            return findings.add_excused(Check::AudioPlayout, 1);
        }
        findings.check_sample(Check::AudioPlayout, output.time, age <= limit, || {
            let message = describe(format!(
                "{} ms after its capture (limit: {} ms)",
                to_milliseconds(age),
                to_milliseconds(limit)
            ));
            let path = [Stage::Protocol(receiver.process.id), Stage::Observer];
            let latency = age - limit + OUTPUT_MARGIN;
            (
                message,
                Timing::from_latency(&path, output.time, latency, OUTPUT_MARGIN),
            )
        });
    }

    /// Returns whether `output` is the first late frame that could have arrived, and was still on time, when a pause began.
    fn claim_pause_exemption(
        &mut self,
        truth: &Truth,
        receiver: &Receiver,
        output: &Output,
    ) -> bool {
        let (info, capture_time) = (&truth.run.info, output.frame.capture_time);
        let on_time = capture_time + info.channel_delay
            ..capture_time + receiver.playout_delay.get_delay(output.time);
        let pause = receiver
            .process
            .pauses
            .find_overlapping(&on_time)
            .find(|pause| on_time.contains(&pause.start));
        pause.is_some_and(|pause| self.excused_pause_starts.insert(pause.start))
    }
}
