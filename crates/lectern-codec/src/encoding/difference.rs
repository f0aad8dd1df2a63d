//! Measures how a screen picture differs from an earlier one.

use crate::Picture;

const BLOCK_SIDE: usize = 16;
/// A luma sample that differs by no more than this is unchanged, or compression noise.
const MAX_NOISE_DIFFERENCE: u8 = 12;
/// A mouse cursor or a clock changes a smaller fraction of the samples, and a line of text a larger one.
const LARGE_CHANGE_FRACTION: f64 = 0.001;
/// One block in each period is classified. A prime avoids sampling only some columns.
const SAMPLE_PERIOD: usize = 7;
/// A block whose samples span less than this is flat, and says nothing about its content.
const MIN_DETAIL_RANGE: u8 = 5;
/// Text and drawings have at least this contrast, on a background of a third of the block or more.
const MIN_TEXT_RANGE: u8 = 40;
const MAX_BACKGROUND_DEVIATION: u8 = 2;

/// Returns whether the sizes differ, or more than [`LARGE_CHANGE_FRACTION`] of the luma samples do.
pub(super) fn is_large_change(old: &Picture, new: &Picture) -> bool {
    let size = new.get_size();
    let max_count = (LARGE_CHANGE_FRACTION * size.get_pixel_count() as f64) as u32;
    let mut count = 0;
    old.get_size() != size
        || (0..size.height as usize).any(|row| {
            let samples = std::iter::zip(old.planes[0].get_row(row), new.planes[0].get_row(row));
            count += samples
                .map(|(&old, &new)| u32::from(old.abs_diff(new) > MAX_NOISE_DIFFERENCE))
                .sum::<u32>();
            count > max_count
        })
}

/// Returns the fraction of the changed detail of `new` that is photographic, if any detail changed.
pub(super) fn measure_photographic_fraction(old: &Picture, new: &Picture) -> Option<f64> {
    let size = new.get_size();
    let column_count = size.width as usize / BLOCK_SIDE;
    let block_count = column_count * (size.height as usize / BLOCK_SIDE);
    let (mut photographic_count, mut detailed_count) = (0_u32, 0_u32);
    for index in (0..block_count).step_by(SAMPLE_PERIOD) {
        let (x, y) = (index % column_count, index / column_count);
        let copy_block = |picture: &Picture| {
            picture.planes[0].copy_square::<BLOCK_SIDE>(BLOCK_SIDE * x, BLOCK_SIDE * y)
        };
        let block = copy_block(new);
        if old.get_size() == size && copy_block(old) == block {
            continue;
        }
        if let Some(is_photographic) = classify_block(block.as_flattened()) {
            photographic_count += u32::from(is_photographic);
            detailed_count += 1;
        }
    }
    (detailed_count > 0).then(|| f64::from(photographic_count) / f64::from(detailed_count))
}

/// Returns whether `samples` are photographic, or `None` if they are flat.
fn classify_block(samples: &[u8]) -> Option<bool> {
    let (min, max) = (*samples.iter().min()?, *samples.iter().max()?);
    // Ringing overshoots the background, so its level is the median and not an extreme.
    let mut sorted = samples.to_vec();
    let median = *sorted.select_nth_unstable(samples.len() / 2).1;
    let has_background = [min, median, max].into_iter().any(|level| {
        let is_background = |sample: &&u8| sample.abs_diff(level) <= MAX_BACKGROUND_DEVIATION;
        3 * samples.iter().filter(is_background).count() >= samples.len()
    });
    (max - min >= MIN_DETAIL_RANGE).then_some(max - min < MIN_TEXT_RANGE || !has_background)
}
