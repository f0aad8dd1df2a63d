//! The host added no loss or delay of its own to the scenario's.

use lectern_trace::{HEARTBEAT_INTERVAL, MILLISECOND, Micros, SECOND};
use lectern_types::MediaKind;

use crate::findings::{Check, Findings, format_span, to_milliseconds};
use crate::metrics::Histogram;
use crate::playback::Playback;
use crate::terms::SHORT_OUTAGE;
use crate::truth::{Process, Sender, Truth};

/// The highest 99th percentile of bus lateness: two audio frames.
const MAX_LATENESS_P99: Micros = 20 * MILLISECOND;
/// The highest lateness of any delivery or heartbeat. A longer stall would act as a fade.
const MAX_LATENESS: Micros = SHORT_OUTAGE;
/// The highest share of its captures that an encoder may skip.
const MAX_SKIPPED_PERCENT: usize = 2;

/// Checks the runner's, the senders' and the bus's records, and returns the bus's lateness.
pub fn check_run(truth: &Truth, findings: &mut Findings) -> Histogram {
    for (time, reason) in &truth.run.overloads {
        findings.check_sample(Check::HostOverload, *time, false, || reason.clone());
    }
    for (process, sender) in truth.run.processes.iter().zip(&truth.senders) {
        check_encoders(process, sender, findings);
    }
    let (mut lateness, mut previous_drop_count) = (Histogram::default(), 0);
    for health in &truth.channel.health {
        let drop_count = health
            .unplanned_drop_count
            .saturating_sub(previous_drop_count);
        previous_drop_count = health.unplanned_drop_count;
        findings.check_sample(Check::HostOverload, health.time, drop_count == 0, || {
            format!("The bus dropped {drop_count} packets that the scenario did not plan to lose.")
        });
        let counts = health
            .lateness_counts
            .iter()
            .filter(|&&(_, count)| count > 0);
        let max_lateness = counts.clone().map(|&(value, _)| value).max().unwrap_or(0);
        findings.check_sample(
            Check::HostOverload,
            health.time,
            max_lateness <= MAX_LATENESS,
            || {
                format!(
                    "The bus stalled and delivered packets {} ms late.",
                    to_milliseconds(max_lateness)
                )
            },
        );
        counts.for_each(|&(value, count)| lateness.add_samples(value, count));
    }
    if let Some(p99_ms) = lateness.get_percentile_ms(99.0) {
        let limit_ms = to_milliseconds(MAX_LATENESS_P99);
        findings.check_sample(Check::HostOverload, truth.run.end, p99_ms <= limit_ms, || {
            format!("The 99th percentile of the bus's lateness is {p99_ms} ms (limit: {limit_ms} ms).")
        });
    }
    lateness
}

/// Checks that the sender encoded in real time, except around a pause.
fn check_encoders(process: &Process, sender: &Sender, findings: &mut Findings) {
    let running = process
        .pauses
        .offset_bounds(-SECOND, SECOND)
        .complement_within(&process.lifetime);
    for kind in MediaKind::ALL {
        let mut skipped_times = sender.skipped_times[kind as usize].clone();
        skipped_times.retain(|&time| running.contains(time));
        let Some(&time) = skipped_times.first() else {
            continue;
        };
        let (skipped_count, capture_count) = (
            skipped_times.len(),
            sender.capture_times[kind as usize].len(),
        );
        findings.check_sample(Check::HostOverload, time, 100 * skipped_count <= MAX_SKIPPED_PERCENT * capture_count, || {
            format!("The {} encoder of {} fell behind and skipped {skipped_count} of {capture_count} frames.", kind.as_str(), process.id)
        });
    }
}

/// Checks that the process stalled, and that its socket overflowed, only because of a pause.
pub fn check_playback(playback: &Playback, findings: &mut Findings) {
    let process = playback.receiver.process;
    let heartbeats = playback.heartbeats.iter().filter(|&&(time, _)| time >= 0);
    for (&(start, previous_count), &(end, count)) in heartbeats.clone().zip(heartbeats.skip(1)) {
        // The kernel reports drops with the next datagram that it queues, which an outage postpones.
        let mut outages = playback
            .receiver
            .outages
            .find_overlapping(&(start - SECOND..end));
        if outages.any(|outage| process.pauses.overlaps(&outage)) {
            findings.add_excused(Check::HostOverload, 1);
            continue;
        }
        let (lateness, drop_count) = (
            end - start - HEARTBEAT_INTERVAL,
            count.saturating_sub(previous_count),
        );
        findings.check_sample(Check::HostOverload, start, drop_count == 0 && lateness <= MAX_LATENESS, || {
            format!(
                "From {}, the socket of {} dropped {drop_count} datagrams and its heartbeat was {} ms late.",
                format_span(&(start..end)), process.id, to_milliseconds(lateness.max(0))
            )
        });
    }
}
