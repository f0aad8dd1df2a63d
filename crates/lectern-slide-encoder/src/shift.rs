//! Finds how far a screen has scrolled, and the macroblocks that are exact copies.

use std::collections::BTreeMap;

use lectern_picture::{Picture, Plane};

use super::macroblock::MotionVector;

/// One changed macroblock in each period votes. A prime avoids sampling only some columns.
const PROBE_PERIOD: usize = 7;
const TABLE_BITS: u32 = 14;
/// A run whose neighboring samples differ in fewer bits matches in too many places.
const MIN_RUN_DETAIL: u32 = 24;
/// The winner needs this many votes, and one for every so many probes. Repeated words get fewer.
const MIN_VOTE_COUNT: usize = 4;
const MAX_PROBES_PER_VOTE: usize = 8;

/// The displacement, in samples, from a part of a picture to its position in the previous one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Shift {
    x: isize,
    y: isize,
}

impl Shift {
    pub(super) fn to_vector(self) -> MotionVector {
        MotionVector {
            x: 4 * self.x as i16,
            y: 4 * self.y as i16,
        }
    }
}

/// Returns the 16 samples at `offset`.
fn read_run(plane: &Plane, offset: usize) -> u128 {
    u128::from_le_bytes(
        *plane.samples[offset..]
            .first_chunk()
            .expect("the run is inside the plane"),
    )
}

fn hash_run(run: u128) -> usize {
    let folded = run as u64 ^ ((run >> 64) as u64).rotate_left(29);
    (folded.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> (64 - TABLE_BITS)) as usize
}

/// Returns the shift by which much of the changed detail of `picture` is an exact copy of `previous`.
pub fn find_shift(previous: &Picture, picture: &Picture) -> Option<Shift> {
    let (old, new) = (&previous.planes[0], &picture.planes[0]);
    if old.size != new.size {
        return None;
    }
    let width = new.size.width as usize;
    let column_count = width / 16 - 1;
    // Each probe is entered at 16 offsets, so that `previous` is scanned at only every sixteenth.
    let mut table = vec![None; 1 << TABLE_BITS];
    let mut run_count = 0;
    for index in (0..column_count * (new.size.height as usize / 16)).step_by(PROBE_PERIOD) {
        let start = (index / column_count * 16 + index % 16) * width + index % column_count * 16;
        for offset in start..start + 16 {
            let run = read_run(new, offset);
            if run != read_run(old, offset) && (run ^ run >> 8).count_ones() >= MIN_RUN_DETAIL {
                table[hash_run(run)] = Some(offset as u32);
                run_count += 1;
            }
        }
    }
    let mut votes = BTreeMap::new();
    for old_offset in (0..old.samples.len() - 16).step_by(16) {
        let run = read_run(old, old_offset);
        if let Some(offset) = table[hash_run(run)].map(|offset| offset as usize)
            && read_run(new, offset) == run
        {
            let shift = Shift {
                x: (old_offset % width) as isize - (offset % width) as isize,
                y: (old_offset / width) as isize - (offset / width) as isize,
            };
            *votes.entry(shift).or_insert(0) += 1;
        }
    }
    let (shift, vote_count) = votes
        .into_iter()
        .max_by_key(|&(_, vote_count)| vote_count)?;
    (vote_count >= MIN_VOTE_COUNT.max(run_count / 16 / MAX_PROBES_PER_VOTE)).then_some(shift)
}

/// Returns whether the luma of the macroblock at `(x, y)` equals that of `previous` at `shift`.
pub(super) fn is_copy(
    previous: &Picture,
    picture: &Picture,
    (x, y): (usize, usize),
    shift: Shift,
) -> bool {
    let (old, new) = (&previous.planes[0], &picture.planes[0]);
    let (width, height) = (new.size.width as usize, new.size.height as usize);
    let row_count = 16.min(height - y);
    let Some((old_x, old_y)) = x
        .checked_add_signed(shift.x)
        .zip(y.checked_add_signed(shift.y))
    else {
        return false;
    };
    x.max(old_x) + 16 <= width
        && old_y + row_count <= height
        && (0..row_count).all(|row| {
            read_run(new, (y + row) * width + x) == read_run(old, (old_y + row) * width + old_x)
        })
}

#[cfg(test)]
mod tests {
    use lectern_generator::ContentDescriptor;

    use super::*;

    fn render_picture(descriptor: &str) -> Picture {
        descriptor
            .parse::<ContentDescriptor>()
            .unwrap()
            .render()
            .unwrap()
    }

    #[test]
    fn only_a_scrolled_picture_has_a_shift() {
        let previous = render_picture("document:1280x720:1:200");
        // An offset is in units of a page 1,920 wide, and the generator scrolls by even rows.
        for (descriptor, expected_y) in [
            ("document:1280x720:1:201", Some(2)),
            ("document:1280x720:1:63", Some(-90)),
            ("document:1280x720:1:200", None),
            ("document:1280x720:2:200", None),
            ("document:16x16:1:200", None),
        ] {
            let expected = expected_y.map(|y| Shift { x: 0, y });
            assert_eq!(
                find_shift(&previous, &render_picture(descriptor)),
                expected,
                "{descriptor}"
            );
        }
    }

    #[test]
    fn shift_by_an_odd_row_count_is_found() {
        let previous = render_picture("document:1280x720:1:200");
        for y in [1, -137_isize] {
            let mut picture = previous.clone();
            let row_count = y.rem_euclid(720) as usize;
            picture.planes[0].samples.rotate_left(row_count * 1280);
            assert_eq!(find_shift(&previous, &picture), Some(Shift { x: 0, y }));
        }
    }
}
