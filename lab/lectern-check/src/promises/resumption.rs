//! A grant passes only to its own station's next process, in time, and no packet nonce repeats.

use lectern_trace::{MILLISECOND, Micros};

use crate::findings::{Check, Findings};
use crate::terms::LEASE_DURATION;
use crate::time_set::FOREVER;
use crate::truth::Truth;

/// Covers clock drift, and the time from the runner's record of a kill until the process has ended.
const KILL_MARGIN: Micros = 50 * MILLISECOND;

pub fn check_run(truth: &Truth, findings: &mut Findings) {
    for report in &truth.duplicate_grants {
        findings.add_violation(Check::SingleSender, report.span.start, || {
            format!(
                "{} held grant {}, as did a process of another station or one that ran at the same time.",
                truth.run.processes[report.holder].id, report.id
            )
        });
    }
    for (_, previous, resumed) in truth.iter_resumptions() {
        let (time, traffic) = (resumed.held.start, &resumed.traffic);
        let exit_time = truth.get_holder(previous).lifetime.end;
        let echoes = traffic.echoes.clip(&(-FOREVER..exit_time));
        let is_timely = echoes.overlaps(&(time - LEASE_DURATION - KILL_MARGIN..time));
        let is_released =
            (traffic.releases.iter()).any(|release| release.ends_slot && release.send_time < time);
        findings.check_sample(Check::SingleSender, time, is_timely && !is_released, || {
            let holder = truth.describe_grant(resumed);
            format!("{holder} resumed its grant after a release, or over 5 s after the last echo.")
        });
    }
    check_nonces(truth, findings);
}

fn check_nonces(truth: &Truth, findings: &mut Findings) {
    for ((grant, kind), runs) in &truth.channel.used_nonces.0 {
        let mut runs = Vec::from_iter(runs);
        runs.sort_by_key(|run| run.sequences.start);
        let overlap = runs
            .windows(2)
            .find(|pair| pair[1].sequences.start < pair[0].sequences.end);
        if let Some(&[first, second]) = overlap {
            let time = first.start_time.max(second.start_time);
            findings.add_violation(Check::SingleSender, time, || {
                let [first_id, second_id] = [first, second].map(|run| truth.run.processes[run.sender].id);
                format!(
                    "{first_id} and {second_id} both sent {kind:?} packet {} of grant {grant}, which repeats an encryption nonce.",
                    second.sequences.start
                )
            });
        }
    }
}
