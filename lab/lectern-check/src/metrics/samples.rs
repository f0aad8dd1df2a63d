//! The samples behind the metrics, in a form that can be pooled over stations and over runs.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::histogram::PsnrHistogram;
use super::{Histogram, Mean};

/// Metric values by name. A metric for which the run gave no sample is `None`.
pub type Metrics = BTreeMap<String, Option<f64>>;

/// The name of each percentile metric, of its distribution, and its percentile.
const PERCENTILE_METRICS: [(&str, &str, f64); 28] = [
    ("screen_delay_p50_ms", "screen_delay", 50.0),
    ("screen_delay_p99_ms", "screen_delay", 99.0),
    ("screen_delay_p999_ms", "screen_delay", 99.9),
    ("screen_delay_max_ms", "screen_delay", 100.0),
    ("screen_delay_floor_p99_ms", "screen_delay_floor", 99.0),
    ("slowed_screen_delay_max_ms", "slowed_screen_delay", 100.0),
    ("video_return_max_ms", "video_return", 100.0),
    ("video_freeze_p99_ms", "video_freeze", 99.0),
    ("transcoding_delay_p50_ms", "transcoding_delay", 50.0),
    ("transcoding_delay_p99_ms", "transcoding_delay", 99.0),
    ("first_screen_p50_ms", "first_screen", 50.0),
    ("join_p99_ms", "join", 99.0),
    ("join_max_ms", "join", 100.0),
    ("floor_access_p50_ms", "floor_access", 50.0),
    ("floor_access_p99_ms", "floor_access", 99.0),
    ("floor_access_cold_max_ms", "floor_access_cold", 100.0),
    ("floor_takeover_max_ms", "floor_takeover", 100.0),
    ("restart_gap_max_ms", "restart_gap", 100.0),
    ("recording_kill_loss_max_ms", "recording_kill_loss", 100.0),
    ("lesson_playable_p95_ms", "lesson_playable", 95.0),
    ("lesson_stored_p95_ms", "lesson_stored", 95.0),
    (
        "outside_outage_screen_delay_p50_ms",
        "outside_outage_screen_delay",
        50.0,
    ),
    (
        "outside_outage_screen_delay_p99_ms",
        "outside_outage_screen_delay",
        99.0,
    ),
    ("question_delay_p50_ms", "question_delay", 50.0),
    ("question_delay_max_ms", "question_delay", 100.0),
    ("answer_delay_p50_ms", "answer_delay", 50.0),
    ("answer_delay_max_ms", "answer_delay", 100.0),
    (
        "answer_acknowledgement_max_ms",
        "answer_acknowledgement",
        100.0,
    ),
];

/// Distributions of durations by name, and means by the name of their metric.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Samples {
    pub(crate) durations_us: BTreeMap<String, Histogram>,
    means: BTreeMap<String, Mean>,
    /// Distributions of luma PSNR, by the name of the metric that is their 5th percentile.
    #[serde(default)]
    psnrs: BTreeMap<String, PsnrHistogram>,
    /// Counts by the name of their metric.
    #[serde(default)]
    counts: BTreeMap<String, u64>,
}

impl Samples {
    pub(crate) fn add_durations(&mut self, name: &str, histogram: &Histogram) {
        let entry = self.durations_us.entry(name.to_owned());
        entry.or_default().merge(histogram);
    }

    pub(crate) fn add_mean(&mut self, name: &str, mean: Mean) {
        self.means.entry(name.to_owned()).or_default().merge(mean);
    }

    pub(crate) fn add_count(&mut self, name: &str, count: u64) {
        *self.counts.entry(name.to_owned()).or_default() += count;
    }

    pub(super) fn add_psnrs(&mut self, name: &str, histogram: &PsnrHistogram) {
        self.psnrs
            .entry(name.to_owned())
            .or_default()
            .merge(histogram);
    }

    /// Adds the samples of `other`.
    pub fn merge(&mut self, other: &Self) {
        for (name, histogram) in &other.durations_us {
            self.add_durations(name, histogram);
        }
        for (name, histogram) in &other.psnrs {
            self.add_psnrs(name, histogram);
        }
        for (name, &count) in &other.counts {
            self.add_count(name, count);
        }
        for (name, &mean) in &other.means {
            self.add_mean(name, mean);
        }
    }

    /// Returns every metric that follows from the samples, without rounding.
    pub fn compute_metrics(&self) -> Metrics {
        let means = self.means.iter();
        let mut metrics: Metrics = means
            .map(|(name, mean)| (name.clone(), mean.get_value()))
            .collect();
        for (name, &count) in &self.counts {
            metrics.insert(name.clone(), Some(count as f64));
        }
        for (name, distribution, percent) in PERCENTILE_METRICS {
            if let Some(histogram) = self.durations_us.get(distribution) {
                metrics.insert(name.to_owned(), histogram.get_percentile_ms(percent));
            }
        }
        for (name, histogram) in &self.psnrs {
            metrics.insert(name.clone(), histogram.get_percentile_db(5.0));
        }
        // Video that lost no frame has freezes of length 0.
        if let Some(Some(_)) = metrics.get("video_loss_percent") {
            let freeze = metrics.entry("video_freeze_p99_ms".to_owned()).or_default();
            freeze.get_or_insert(0.0);
        }
        metrics
    }
}
