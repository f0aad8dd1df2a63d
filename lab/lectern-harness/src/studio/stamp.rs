//! Writes a picture's number into its top left corner, where it survives encoding and scaling.

use lectern_codec::{Picture, PictureSize};

const NUMBER_BIT_COUNT: usize = 22;
const CHECK_BIT_COUNT: usize = 6;
/// A cell is a whole number of 8x8 blocks at 1280 and at 1920 pixels.
const CELLS_PER_ROW: usize = 80;

fn add_check_bits(number: usize) -> usize {
    (number % 61 + 1) << NUMBER_BIT_COUNT | number
}

pub(super) fn write_stamp(picture: &mut Picture, number: usize) {
    let width = picture.get_size().width as usize;
    let code = add_check_bits(number);
    let length = (NUMBER_BIT_COUNT + CHECK_BIT_COUNT) * width / CELLS_PER_ROW;
    for row in picture.planes[0]
        .iter_rows_mut()
        .take(width.div_ceil(CELLS_PER_ROW))
    {
        for (x, sample) in row[..length].iter_mut().enumerate() {
            *sample = [96, 176][code >> (x * CELLS_PER_ROW / width) & 1];
        }
    }
}

/// Returns the number of a studio's picture of `size`, unless its stamp is illegible.
pub fn read_stamp(size: PictureSize, luma: &[u8]) -> Option<usize> {
    let width = size.width as usize;
    let row = luma.chunks_exact(width).nth(width / CELLS_PER_ROW / 2)?;
    let read_bit = |index| usize::from(row[(2 * index + 1) * width / (2 * CELLS_PER_ROW)] > 136);
    let indices = 0..NUMBER_BIT_COUNT + CHECK_BIT_COUNT;
    let code: usize = indices.map(|index| read_bit(index) << index).sum();
    let number = code & ((1 << NUMBER_BIT_COUNT) - 1);
    (add_check_bits(number) == code).then_some(number)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stamp_survives_scaling() {
        let mut picture = Picture::new(PictureSize::new(1440, 1080));
        let read_number =
            |picture: &Picture| read_stamp(picture.get_size(), picture.get_planes()[0]);
        assert_eq!(read_number(&picture), None);
        for number in [0, 1, 216_000] {
            write_stamp(&mut picture, number);
            assert_eq!(
                read_number(&picture.resize(PictureSize::new(360, 270))),
                Some(number)
            );
        }
    }
}
