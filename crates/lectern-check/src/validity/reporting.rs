//! Every running station keeps reporting, and reports every grant under which it sends media.

use lectern_trace::{HEARTBEAT_INTERVAL, Micros};

use crate::findings::{Check, Findings, format_span};
use crate::playback::Playback;
use crate::terms::CONVERGENCE_LIMIT;
use crate::truth::Truth;

/// The longest running time between two heartbeats.
const MAX_HEARTBEAT_GAP: Micros = 3 * HEARTBEAT_INTERVAL;

pub fn check_playback(playback: &Playback, findings: &mut Findings) {
    let process = playback.receiver.process;
    let (mut previous_time, mut limit) = (process.lifetime.start.max(0), CONVERGENCE_LIMIT);
    for time in playback
        .heartbeats
        .iter()
        .map(|&(time, _)| time.max(0))
        .chain([process.lifetime.end])
    {
        let gap = previous_time..time;
        let running_time = process.pauses.complement_within(&gap).get_duration();
        findings.judge_sample(Check::Reporting, gap.start, running_time <= limit, || {
            format!(
                "From {}, {} was running and logged no heartbeat.",
                format_span(&gap),
                process.id
            )
        });
        (previous_time, limit) = (time, MAX_HEARTBEAT_GAP);
    }
    if let Some(status) = &process.unexpected_exit {
        findings.add_violation(Check::Reporting, process.lifetime.end, || {
            format!("{} exited unexpectedly: {status}", process.id)
        });
    }
}

pub fn check_run(truth: &Truth, findings: &mut Findings) {
    for (sender, traffic) in &truth.channel.traffic {
        if let Some(index) = *sender {
            findings.add_breaches(
                Check::Reporting,
                &traffic.unreported_media.clip(&(0..truth.run.end)),
                |_| {
                    format!(
                        "{} sent media under a grant that its log does not report.",
                        truth.run.processes[index].id
                    )
                },
            );
        }
    }
}
