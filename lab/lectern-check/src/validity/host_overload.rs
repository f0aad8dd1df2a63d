//! The host added no loss or delay of its own to the scenario's.

use std::collections::BTreeSet;

use lectern_trace::{BusHealth, HEARTBEAT_INTERVAL, MILLISECOND, Micros, SECOND};
use lectern_types::MediaKind;

use crate::findings::{Check, Findings, format_span, to_milliseconds};
use crate::metrics::Histogram;
use crate::playback::Playback;
use crate::terms::SHORT_OUTAGE;
use crate::timing::{Delay, Stage, Timing, list_loss_delays};
use crate::truth::{Process, Sender, Truth};

/// The highest 99th percentile of bus lateness: two audio frames.
const MAX_LATENESS_P99: Micros = 20 * MILLISECOND;
/// The highest lateness of any delivery or heartbeat. A longer stall would act as a fade.
const MAX_LATENESS: Micros = SHORT_OUTAGE;
/// The highest share of its captures that an encoder may skip.
const MAX_SKIPPED_PERCENT: usize = 2;
/// The longest time from a delivery to the health sample that counts it.
const HEALTH_REPORT_DELAY: Micros = 350 * MILLISECOND;
/// The time after its capture in which an encoder decides to skip a frame.
const SKIP_DELAY: Micros = 200 * MILLISECOND;

/// Checks the runner's, the senders' and the bus's records, and returns the bus's lateness.
pub fn check_run(truth: &Truth, findings: &mut Findings) -> Histogram {
    for (time, reason) in &truth.run.overloads {
        findings.check_sample(Check::HostOverload, *time, false, || reason.clone());
    }
    for &(time, lateness) in &truth.run.late_wake_ups {
        findings.check_sample(Check::HostOverload, time, false, || {
            let message = format!("The runner woke {} ms late.", to_milliseconds(lateness));
            (
                message,
                Timing::from_latency(&[Stage::Runner], time, lateness, MAX_LATENESS),
            )
        });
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
                let message = format!(
                    "The bus stalled and delivered packets {} ms late.",
                    to_milliseconds(max_lateness)
                );
                (
                    message,
                    describe_bus_timing(std::slice::from_ref(health), MAX_LATENESS, 0),
                )
            },
        );
        counts.for_each(|&(value, count)| lateness.add_samples(value, count));
    }
    if let Some(p99_ms) = lateness.get_percentile_ms(99.0) {
        let limit_ms = to_milliseconds(MAX_LATENESS_P99);
        findings.check_sample(Check::HostOverload, truth.run.end, p99_ms <= limit_ms, || {
            let message = format!("The 99th percentile of the bus's lateness is {p99_ms} ms (limit: {limit_ms} ms).");
            (message, describe_bus_timing(&truth.channel.health, MAX_LATENESS_P99, 1))
        });
    }
    lateness
}

/// Describes the deliveries of `samples` that were later than `limit`, as `allowed_percent` of all may be.
fn describe_bus_timing(samples: &[BusHealth], limit: Micros, allowed_percent: u64) -> Timing {
    let (mut delays, mut total_count) = (Vec::new(), 0);
    for health in samples {
        let counts = (health.lateness_counts.iter()).filter(|&&(_, count)| count > 0);
        total_count += counts.clone().map(|&(_, count)| count).sum::<u64>();
        let late_counts = counts.filter(|&&(lateness, _)| lateness > limit);
        if let Some(lateness) = late_counts.clone().map(|&(lateness, _)| lateness).max() {
            delays.push(Delay {
                span: health.time - HEALTH_REPORT_DELAY - lateness..health.time,
                duration: lateness - limit / 2,
                count: late_counts.map(|&(_, count)| count).sum(),
            });
        }
    }
    Timing {
        path: vec![Stage::Bus],
        delays,
        allowed_count: total_count * allowed_percent / 100,
    }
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
            let message = format!("The {} encoder of {} fell behind and skipped {skipped_count} of {capture_count} frames.", kind.as_str(), process.id);
            let skipped_times = BTreeSet::from_iter(&skipped_times);
            let captures = sender.capture_times[kind as usize].iter();
            let mut frames = Vec::from_iter(captures.map(|time| (*time, skipped_times.contains(time))));
            frames.sort();
            let timing = Timing {
                path: vec![Stage::Encoder(process.id, kind), Stage::Protocol(process.id)],
                delays: list_loss_delays(&frames, SKIP_DELAY),
                allowed_count: (MAX_SKIPPED_PERCENT * capture_count / 100) as u64,
            };
            (message, timing)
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
            let message = format!(
                "From {}, the socket of {} dropped {drop_count} datagrams and its heartbeat was {} ms late.",
                format_span(&(start..end)), process.id, to_milliseconds(lateness.max(0))
            );
            let timing = Timing::from_latency(&[Stage::Protocol(process.id)], end, lateness, MAX_LATENESS);
            (message, (drop_count == 0).then_some(timing))
        });
    }
}
