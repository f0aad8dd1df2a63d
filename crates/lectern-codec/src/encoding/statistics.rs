//! Statistics of a picture that predict the size of its keyframe and reveal scene cuts.

use std::iter::zip;

use crate::Picture;

/// One row in each period is sampled. A prime avoids sampling the same row of each line of text.
const ROW_PERIOD: usize = 7;
/// Gradients up to the first value are quantized away, and those past the second cost little more.
const GRADIENT_RANGE: (u16, u16) = (1, 40);
const BIN_COUNT: usize = 32;
/// A cut changes the detail by this factor, or moves this fraction of the samples to other bins.
const CUT_DETAIL_RATIO: f64 = 1.3;
const CUT_HISTOGRAM_FRACTION: f64 = 0.2;

#[derive(Clone, Copy, Default)]
pub(super) struct PictureStatistics {
    /// The sum of the luma gradients, which is positive. A keyframe's size is roughly proportional.
    pub detail: f64,
    histogram: [u32; BIN_COUNT],
}

impl PictureStatistics {
    pub fn measure_picture(picture: &Picture) -> Self {
        let luma = &picture.planes[0];
        let mut statistics = Self {
            // A flat picture also takes bytes.
            detail: luma.samples.len() as f64 / 8.0,
            ..Self::default()
        };
        for row_index in (1..luma.size.height as usize).step_by(ROW_PERIOD) {
            let (row, upper_row) = (luma.get_row(row_index), luma.get_row(row_index - 1));
            let gradients =
                zip(zip(row, &row[1..]), upper_row).map(|((sample, &right), &upper)| {
                    let gradient =
                        u16::from(sample.abs_diff(right)) + u16::from(sample.abs_diff(upper));
                    u32::from(
                        gradient
                            .min(GRADIENT_RANGE.1)
                            .saturating_sub(GRADIENT_RANGE.0),
                    )
                });
            statistics.detail += f64::from(gradients.sum::<u32>()) * ROW_PERIOD as f64;
            for &sample in row.iter().step_by(ROW_PERIOD) {
                statistics.histogram[usize::from(sample) * BIN_COUNT / 256] += 1;
            }
        }
        statistics
    }

    /// Returns whether the picture is probably unrelated to `previous`. Among motions, only fast
    /// scrolling changes a statistic as much.
    pub fn is_cut_from(&self, previous: &Self) -> bool {
        let moved_count: u32 = zip(self.histogram, previous.histogram)
            .map(|(count, previous_count)| count.saturating_sub(previous_count))
            .sum();
        f64::from(moved_count)
            > CUT_HISTOGRAM_FRACTION * f64::from(self.histogram.iter().sum::<u32>())
            || self.detail.max(previous.detail)
                > CUT_DETAIL_RATIO * self.detail.min(previous.detail)
    }
}
