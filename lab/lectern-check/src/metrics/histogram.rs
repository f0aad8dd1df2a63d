//! Distributions of durations and of PSNR.

use std::collections::BTreeMap;

use lectern_trace::Micros;
use serde::{Deserialize, Serialize};

use crate::findings::to_milliseconds;

/// The width of a bucket in microseconds. Samples are rounded up.
const BUCKET_WIDTH: u64 = 100;

/// Sample counts by duration, with a resolution of 0.1 ms.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram(BTreeMap<Micros, u64>);

impl Histogram {
    pub fn add_samples(&mut self, value: Micros, count: u64) {
        *self
            .0
            .entry((value.max(0) as u64).next_multiple_of(BUCKET_WIDTH) as Micros)
            .or_default() += count;
    }

    pub fn merge(&mut self, other: &Self) {
        other
            .0
            .iter()
            .for_each(|(&value, &count)| self.add_samples(value, count));
    }

    pub fn count_samples(&self) -> u64 {
        self.0.values().sum()
    }

    /// Returns the nearest-rank percentile, or `None` if there is no sample.
    pub fn get_percentile_ms(&self, percent: f64) -> Option<f64> {
        self.get_percentile(percent).map(to_milliseconds)
    }

    fn get_percentile(&self, percent: f64) -> Option<i64> {
        let rank = (self.count_samples() as f64 * percent / 100.0).ceil() as u64;
        let mut cumulative_count = 0;
        let bucket = self.0.iter().find(|&(_, count)| {
            cumulative_count += count;
            cumulative_count >= rank
        });
        bucket.map(|(&value, _)| value)
    }
}

/// Sample counts by PSNR, with a resolution of 0.01 dB.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PsnrHistogram(Histogram);

impl PsnrHistogram {
    const UNITS_PER_DB: f64 = 100.0 * BUCKET_WIDTH as f64;

    pub fn add_sample(&mut self, psnr_db: f64) {
        self.0.add_samples((psnr_db * Self::UNITS_PER_DB) as i64, 1);
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.merge(&other.0);
    }

    pub fn get_percentile_db(&self, percent: f64) -> Option<f64> {
        Some(self.0.get_percentile(percent)? as f64 / Self::UNITS_PER_DB)
    }
}

impl Extend<Micros> for Histogram {
    fn extend<I: IntoIterator<Item = Micros>>(&mut self, values: I) {
        values
            .into_iter()
            .for_each(|value| self.add_samples(value, 1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_use_the_nearest_rank_and_round_up() {
        let mut histogram = Histogram::default();
        assert_eq!(histogram.get_percentile_ms(50.0), None);
        histogram.extend((1..=200).map(|milliseconds| milliseconds * 1000 + 1));
        assert_eq!(histogram.get_percentile_ms(50.0), Some(100.1));
        assert_eq!(histogram.get_percentile_ms(99.0), Some(198.1));
        assert_eq!(histogram.get_percentile_ms(100.0), Some(200.1));
    }
}
