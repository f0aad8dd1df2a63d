//! Tells a change of a screen from the compression noise of its outside encoder.

use std::sync::Arc;
use std::time::Duration;

use lectern_picture::{Picture, Plane};
use lectern_types::LocalTime;

const BLOCK_SIDE: usize = 8;
const BLOCK_AREA: u32 = (BLOCK_SIDE * BLOCK_SIDE) as u32;
/// Noise has a mean of about zero in a block. A pale highlight does not.
const MAX_NOISE_MEAN: u32 = 5;
/// The root mean square of noise in a block of text. A new full stop has twice as much.
const MAX_NOISE_RMS: u32 = 16;
/// While three changes fall within this time, the screen is moving and only repeated pictures are dropped.
const MOTION_WINDOW: Duration = Duration::from_millis(400);
/// An encoder with a rate limit sharpens a new slide for up to this long.
const SETTLING_TIME: Duration = Duration::from_millis(900);
/// Sharpening below this mean squared error (46 dB) is not worth a frame. A film of 25 pictures a
/// second in a stream of 30 has five repeated ones, which differ by about 0.3.
const MIN_SHARPENING_ERROR: f64 = 1.6;

/// Noise in a sample is at most this, plus a share of the contrast within its block.
const MAX_FLAT_NOISE: u8 = 8;
const CONTRAST_TO_NOISE_RATIO: u8 = 8;

/// Passes the pictures of a screen that differ visibly from the last one that passed.
#[derive(Default)]
pub(crate) struct ChangeFilter {
    reference: Option<Arc<Picture>>,
    /// The times of the last three changes, newest first.
    change_times: [Option<LocalTime>; 3],
    is_settled: bool,
    /// When a picture of a resting screen last passed without a change that was certain.
    refinement_time: Option<LocalTime>,
}

impl ChangeFilter {
    /// Returns whether a picture that does not pass at `now` may pass later.
    pub fn is_deferring(&self, now: LocalTime) -> bool {
        let time = self.change_times[0].max(self.refinement_time);
        time.is_some_and(|time| now - time < SETTLING_TIME)
    }

    /// Returns whether `picture` must be sent.
    pub fn admit_picture(&mut self, now: LocalTime, picture: &Arc<Picture>) -> bool {
        let reference = self.reference.as_ref();
        let noise = reference.and_then(|reference| measure_noise(reference, picture));
        let is_recent =
            |time: Option<LocalTime>, window| time.is_some_and(|time| now - time < window);
        let is_admitted = match noise {
            None => {
                self.change_times.rotate_right(1);
                self.change_times[0] = Some(now);
                self.is_settled = false;
                true
            }
            Some(error) if is_recent(self.change_times[2], MOTION_WINDOW) => {
                error > MIN_SHARPENING_ERROR
            }
            Some(_) if self.is_deferring(now) => false,
            Some(error) => {
                let is_sharpened =
                    !std::mem::replace(&mut self.is_settled, true) && error > MIN_SHARPENING_ERROR;
                let is_admitted = is_sharpened
                    || reference.is_some_and(|reference| {
                        let mut planes = reference.planes.iter().zip(&picture.planes);
                        planes.any(|(old, new)| has_faint_change(old, new))
                    });
                self.refinement_time = is_admitted.then_some(now);
                is_admitted
            }
        };
        if is_admitted {
            self.reference = Some(picture.clone());
        }
        is_admitted
    }
}

/// Returns the mean squared difference of the luma, or `None` if the pictures differ by more than noise.
fn measure_noise(old: &Picture, new: &Picture) -> Option<f64> {
    if old.get_size() != new.get_size() {
        return None;
    }
    let measure_plane = |index: usize| sum_squared_noise(&old.planes[index], &new.planes[index]);
    let luma_error = measure_plane(0)?;
    measure_plane(1)?;
    measure_plane(2)?;
    Some(luma_error as f64 / old.get_size().get_pixel_count() as f64)
}

fn sum_squared_noise(old: &Plane, new: &Plane) -> Option<u64> {
    let width = old.size.width as usize;
    let old_bands = old.samples.chunks(width * BLOCK_SIDE);
    let mut total = 0;
    for (old_band, new_band) in old_bands.zip(new.samples.chunks(width * BLOCK_SIDE)) {
        if old_band == new_band {
            continue;
        }
        let (mut sums, mut squares) = (vec![0_i32; width], vec![0_u32; width]);
        for (old_row, new_row) in old_band.chunks(width).zip(new_band.chunks(width)) {
            let columns = sums.iter_mut().zip(&mut squares);
            for ((sum, square), (&old, &new)) in columns.zip(old_row.iter().zip(new_row)) {
                let difference = i32::from(new) - i32::from(old);
                *sum += difference;
                *square += (difference * difference) as u32;
            }
        }
        for (sums, squares) in sums.chunks(BLOCK_SIDE).zip(squares.chunks(BLOCK_SIDE)) {
            let square: u32 = squares.iter().sum();
            if sums.iter().sum::<i32>().unsigned_abs() > MAX_NOISE_MEAN * BLOCK_AREA
                || square > MAX_NOISE_RMS.pow(2) * BLOCK_AREA
            {
                return None;
            }
            total += u64::from(square);
        }
    }
    Some(total)
}

/// Finds a thin line or an edited character, which is no larger than the noise in a block of text.
fn has_faint_change(old: &Plane, new: &Plane) -> bool {
    let width = old.size.width as usize;
    let old_bands = old.samples.chunks(width * BLOCK_SIDE);
    let bands = old_bands.zip(new.samples.chunks(width * BLOCK_SIDE));
    bands
        .filter(|(old, new)| old != new)
        .any(|(old_band, new_band)| {
            (0..width).step_by(BLOCK_SIDE).any(|start| {
                let columns = start..width.min(start + BLOCK_SIDE);
                let (mut min_sample, mut max_sample, mut max_difference) = (u8::MAX, 0, 0);
                for (old_row, new_row) in old_band.chunks(width).zip(new_band.chunks(width)) {
                    for (&old, &new) in old_row[columns.clone()]
                        .iter()
                        .zip(&new_row[columns.clone()])
                    {
                        (min_sample, max_sample) = (old.min(min_sample), old.max(max_sample));
                        max_difference = old.abs_diff(new).max(max_difference);
                    }
                }
                max_difference
                    > MAX_FLAT_NOISE + (max_sample - min_sample) / CONTRAST_TO_NOISE_RATIO
            })
        })
}

#[cfg(test)]
mod tests {
    use lectern_types::PictureSize;

    use super::*;

    /// Returns a gray picture with alternating noise of `amplitude`, after `edit`.
    fn create_picture(amplitude: u8, edit: impl Fn(&mut Picture)) -> Arc<Picture> {
        let mut picture = Picture::new(PictureSize::new(64, 36));
        for (index, sample) in picture.planes[0].samples.iter_mut().enumerate() {
            *sample = *sample - amplitude + 2 * amplitude * (index % 2) as u8;
        }
        edit(&mut picture);
        Arc::new(picture)
    }

    #[test]
    fn noise_is_dropped_and_small_changes_pass() {
        let add_dot = |picture: &mut Picture| picture.planes[0].samples[2300..2303].fill(16);
        let add_tint = |picture: &mut Picture| picture.planes[1].samples[..256].fill(120);
        let mut filter = ChangeFilter::default();
        for (time_ms, picture, expected) in [
            (0, create_picture(6, |_| {}), true),
            (100, create_picture(3, |_| {}), false),
            (1000, create_picture(0, |_| {}), true),
            (2000, create_picture(6, |_| {}), false),
            (3000, create_picture(0, add_dot), true),
            (3100, create_picture(0, add_tint), true),
            (3200, create_picture(0, add_dot), true),
            (3233, create_picture(1, add_dot), false),
            (3267, create_picture(2, add_dot), true),
            (3700, create_picture(4, add_dot), false),
        ] {
            let now = LocalTime::from_micros(time_ms * 1000);
            assert_eq!(filter.admit_picture(now, &picture), expected, "{time_ms}");
        }
    }
}
