//! The CPU time and memory of the stations and the bus.

use lectern_trace::Micros;

use super::{Mean, Metric, Samples, find_median};
use crate::time_set::Span;
use crate::truth::{Grant, Process, Truth, Usage};

const KIB_PER_MIB: f64 = 1024.0;

pub fn list_metrics(truth: &Truth) -> Vec<Metric> {
    let measure_median_receiver = |measure: fn(&[Usage]) -> Option<f64>| {
        let receivers = truth
            .run
            .processes
            .iter()
            .filter(|process| !process.is_sender());
        find_median(
            receivers
                .filter_map(|process| measure(&process.usage))
                .collect(),
        )
    };
    let health = &truth.channel.health;
    vec![
        (
            "station_cpu_percent",
            measure_median_receiver(measure_cpu_percent),
        ),
        (
            "station_rss_mib",
            measure_median_receiver(measure_peak_rss_mib),
        ),
        (
            "station_rss_growth_mib",
            measure_median_receiver(measure_rss_growth_mib),
        ),
        (
            "bus_cpu_cores",
            measure_cores(health.iter().map(|sample| (sample.time, sample.cpu_time))),
        ),
        (
            "unplanned_drop_count",
            health
                .last()
                .map(|sample| sample.unplanned_drop_count as f64),
        ),
    ]
}

/// Adds the CPU use of the holder of `grant`, while it held it.
pub fn add_sender_samples(truth: &Truth, grant: &Grant, samples: &mut Samples) {
    samples.add_mean(
        "sender_cpu_percent",
        measure_cpu_share(truth.get_holder(grant), &grant.held),
    );
}

/// Returns the percentage of one core that `process` used during `span`.
pub fn measure_cpu_share(process: &Process, span: &Span) -> Mean {
    let mut usage = process
        .usage
        .iter()
        .filter(|sample| span.contains(&sample.time));
    let cores = usage
        .next()
        .zip(usage.next_back())
        .map(|(first, last)| Mean {
            total: (last.cpu_time - first.cpu_time) as f64,
            weight: (last.time - first.time) as f64,
        });
    cores.unwrap_or_default().to_percent()
}

/// Returns the CPU time per wall time between the first and the last sample from time 0 on.
fn measure_cores(samples: impl Iterator<Item = (Micros, Micros)>) -> Option<f64> {
    let mut samples = samples.filter(|&(time, _)| time >= 0);
    let ((start, start_cpu_time), (end, end_cpu_time)) = (samples.next()?, samples.last()?);
    (end > start).then(|| (end_cpu_time - start_cpu_time) as f64 / (end - start) as f64)
}

fn measure_cpu_percent(usage: &[Usage]) -> Option<f64> {
    measure_cores(usage.iter().map(|sample| (sample.time, sample.cpu_time)))
        .map(|cores| 100.0 * cores)
}

fn measure_peak_rss_mib(usage: &[Usage]) -> Option<f64> {
    usage
        .iter()
        .map(|sample| sample.peak_rss_kib)
        .max()
        .map(|kib| kib as f64 / KIB_PER_MIB)
}

/// Returns the growth of resident memory over the second half of the samples.
fn measure_rss_growth_mib(usage: &[Usage]) -> Option<f64> {
    Some((usage.last()?.rss_kib as f64 - usage[usage.len() / 2].rss_kib as f64) / KIB_PER_MIB)
}
