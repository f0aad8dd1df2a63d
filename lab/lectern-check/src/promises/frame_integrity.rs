//! Video and screen frames are output in capture order, each after its whole reference chain.
//!
//! [`crate::playback`] has already reported every frame that is not bit-identical to its sender's.

use crate::findings::{Check, Findings};
use crate::playback::{Output, Receiver, Stream};
use crate::truth::Truth;

pub fn check_stream(truth: &Truth, receiver: &Receiver, stream: &Stream, findings: &mut Findings) {
    findings.add_checked(Check::FrameIntegrity, stream.outputs.len() as u64);
    // A keyframe or another sender's frame resets the decoder, so no chain reaches back past one.
    let mut chain_start = 0;
    for (index, output) in stream.outputs.iter().enumerate() {
        if output.frame.reference_distance == 0
            || stream.switch_indices.binary_search(&index).is_ok()
        {
            chain_start = index;
        }
        if let Some(defect) = find_defect(
            output,
            stream.outputs[..index].last(),
            &stream.outputs[chain_start..index],
        ) {
            findings.add_violation(Check::FrameIntegrity, output.time, || {
                let (id, source) = (receiver.process.id, stream.describe_source(truth));
                format!(
                    "{id} output frame {} of {source} {defect}.",
                    output.frame.index.0
                )
            });
        }
    }
}

fn find_defect(output: &Output, previous: Option<&Output>, chain: &[Output]) -> Option<String> {
    let frame = output.frame;
    if let Some(previous) =
        previous.filter(|previous| previous.frame.capture_time > frame.capture_time)
    {
        return Some(format!(
            "after frame {}, which was captured later",
            previous.frame.index.0
        ));
    }
    // A decoder applies a repeated predicted frame to the wrong picture.
    if frame.reference_distance > 0
        && previous.is_some_and(|previous| previous.frame.index == frame.index)
    {
        return Some("twice".to_owned());
    }
    let reference = frame.index.0.wrapping_sub(frame.reference_distance.into());
    let is_decodable = frame.reference_distance == 0
        || chain
            .iter()
            .rev()
            .any(|earlier| earlier.frame.index.0 == reference);
    (!is_decodable).then(|| format!("without its reference, frame {reference}"))
}
