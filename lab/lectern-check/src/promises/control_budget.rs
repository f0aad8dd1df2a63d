//! Control traffic stays under 5% of the channel, and under 178 kbit/s for each holder of a standard slot.

use lectern_trace::{Micros, SECOND};
use lectern_types::limits::SLOT_COUNT;

use crate::findings::{Check, Findings, to_milliseconds, to_seconds};
use crate::terms::{SLOW_SLOT_RATE_KBPS, STANDARD_SLOT_RATE_KBPS, get_slot_scale};
use crate::time_set::TimeSet;
use crate::truth::{ControlPacket, Grant, Truth};

const CHANNEL_LIMIT_PERCENT: f64 = 5.0;
const HOLDER_LIMIT_KBPS: f64 = 178.0;
const CLAIM_WINDOW: Micros = 5 * SECOND;

/// The share of the channel's capacity that control traffic took.
#[derive(Clone, Copy, Debug)]
pub struct ControlShare {
    pub mean_percent: f64,
    /// The share in the worst 1 s window.
    pub max_percent: f64,
}

pub fn check_run(truth: &Truth, findings: &mut Findings) -> ControlShare {
    let mut all_packets = Vec::new();
    for (sender, traffic) in &truth.channel.traffic {
        let mut packets = traffic.control_packets.clone();
        packets.retain(|packet| packet.send_time < truth.run.end);
        packets.sort_by_key(|packet| packet.send_time);
        if let Some(index) = *sender {
            let subject = format!("the control traffic of {}", truth.run.processes[index].id);
            check_rate(&packets, SECOND, HOLDER_LIMIT_KBPS, &subject, findings);
        }
        all_packets.extend(packets);
    }
    for grant in &truth.grants {
        check_scaled_share(truth, grant, findings);
    }
    all_packets.sort_by_key(|packet| packet.send_time);
    let kbps_per_percent = f64::from(truth.run.info.slot_rate_kbps) * SLOT_COUNT as f64 / 100.0;
    let byte_count = all_packets
        .iter()
        .map(|packet| u64::from(packet.byte_count))
        .sum();
    let share = ControlShare {
        mean_percent: compute_kbps(byte_count, truth.run.end) / kbps_per_percent,
        max_percent: find_peak_kbps(&all_packets, SECOND) / kbps_per_percent,
    };
    let limit_kbps = CHANNEL_LIMIT_PERCENT * kbps_per_percent;
    check_rate(
        &all_packets,
        CLAIM_WINDOW,
        limit_kbps,
        "control traffic with claims",
        findings,
    );
    all_packets.retain(|packet| !packet.is_claim);
    check_rate(
        &all_packets,
        SECOND,
        limit_kbps,
        "control traffic without claims",
        findings,
    );
    share
}

/// Checks a holder's share in each period in which its slot is smaller than a standard one.
fn check_scaled_share(truth: &Truth, grant: &Grant, findings: &mut Findings) {
    let Some(traffic) = truth.channel.traffic.get(&Some(grant.holder)) else {
        return;
    };
    let held = grant.held.start..grant.held.end.min(truth.run.end);
    let periods = grant.slot_rates_kbps.iter_segments(&held);
    for (span, &rate_kbps) in periods.filter(|&(_, &rate)| rate < STANDARD_SLOT_RATE_KBPS) {
        let mut packets = traffic.control_packets.clone();
        packets.retain(|packet| {
            span.contains(&packet.send_time) && !grant.capacity_falls.contains(packet.send_time)
        });
        packets.sort_by_key(|packet| packet.send_time);
        let subject = format!(
            "the control traffic of {} in a slot of {rate_kbps} kbit/s",
            truth.get_holder(grant).id
        );
        let limit_kbps = HOLDER_LIMIT_KBPS * get_slot_scale(rate_kbps.max(SLOW_SLOT_RATE_KBPS));
        check_rate(&packets, SECOND, limit_kbps, &subject, findings);
    }
}

/// Returns the rate of `byte_count` bytes in `duration`.
pub fn compute_kbps(byte_count: u64, duration: Micros) -> f64 {
    8.0 * byte_count as f64 / to_milliseconds(duration.max(1))
}

fn check_rate(
    packets: &[ControlPacket],
    window: Micros,
    limit_kbps: f64,
    subject: &str,
    findings: &mut Findings,
) {
    findings.add_checked(Check::ControlBudget, packets.len() as u64);
    let mut violations = TimeSet::default();
    for (time, _) in iter_window_rates(packets, window).filter(|&(_, kbps)| kbps >= limit_kbps) {
        violations.push_span(time..time + 1, window);
    }
    findings.add_violations(Check::ControlBudget, &violations, |_| {
        format!(
            "{subject} was not under {} kbit/s over {} s. Its peak is {:.1} kbit/s.",
            (limit_kbps * 10.0).round() / 10.0,
            to_seconds(window),
            find_peak_kbps(packets, window)
        )
    });
}

fn find_peak_kbps(packets: &[ControlPacket], window: Micros) -> f64 {
    iter_window_rates(packets, window)
        .map(|(_, kbps)| kbps)
        .fold(0.0, f64::max)
}

/// Iterates over the send time of each packet and the rate in the window that ends with it.
fn iter_window_rates(
    packets: &[ControlPacket],
    window: Micros,
) -> impl Iterator<Item = (Micros, f64)> {
    let (mut oldest_index, mut byte_count) = (0, 0);
    packets.iter().map(move |packet| {
        byte_count += u64::from(packet.byte_count);
        while packets[oldest_index].send_time <= packet.send_time - window {
            byte_count -= u64::from(packets[oldest_index].byte_count);
            oldest_index += 1;
        }
        (packet.send_time, compute_kbps(byte_count, window))
    })
}
