//! Audio frames play in order, at most once, and within the playout delay of their capture.

use lectern_trace::Micros;

use crate::findings::{Check, Findings, to_milliseconds};
use crate::playback::{Output, Receiver, Stream};
use crate::truth::Truth;

/// Judges the frames of one source at one station, as the station or an observer timed them.
#[derive(Clone, Copy, Debug, Default)]
pub struct PlayoutJudge {
    last_index: Option<u32>,
    /// The start of the last pause that excused a frame.
    excused_pause_start: Option<Micros>,
}

pub fn check_stream(truth: &Truth, receiver: &Receiver, stream: &Stream, findings: &mut Findings) {
    let mut judge = PlayoutJudge::default();
    for output in &stream.outputs {
        judge.check_output(truth, receiver, stream, output, "its own log", findings);
    }
}

impl PlayoutJudge {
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
            .last_index
            .replace(index)
            .filter(|&last| index.wrapping_sub(last) as i32 <= 0)
        {
            findings.add_violation(Check::AudioPlayout, output.time, || {
                describe(format!("after frame {last_index}"))
            });
        }
        let limit = truth.run.info.playout_delay;
        let age = output.time - output.frame.capture_time;
        if age > limit && self.claim_pause_excuse(receiver, output, limit) {
            return findings.add_excused(Check::AudioPlayout, 1);
        }
        findings.judge_sample(Check::AudioPlayout, output.time, age <= limit, || {
            describe(format!(
                "{} ms after its capture (limit: {} ms)",
                to_milliseconds(age),
                to_milliseconds(limit)
            ))
        });
    }

    /// Returns whether `output` is the first late frame that was still on time when a pause began.
    fn claim_pause_excuse(&mut self, receiver: &Receiver, output: &Output, limit: Micros) -> bool {
        let on_time = output.frame.capture_time..output.frame.capture_time + limit;
        let pause = receiver
            .process
            .pauses
            .find_overlapping(&on_time)
            .find(|pause| on_time.contains(&pause.start));
        pause
            .is_some_and(|pause| self.excused_pause_start.replace(pause.start) != Some(pause.start))
    }
}
