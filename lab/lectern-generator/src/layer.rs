//! Composites pre-rendered images at subpixel positions, which is far cheaper than redrawing them.

use lectern_picture::{Picture, PictureSize, Plane};

use super::canvas::Canvas;

/// The Y', Cb and Cr values of black, which is the zero point of premultiplied samples.
const BLACK_LEVELS: [u16; 3] = [16, 128, 128];
/// Positions are rounded to this fraction of a sample.
const SUBPIXEL_COUNT: i32 = 16;

/// A premultiplied Y'CbCr image with alpha.
pub(super) struct Layer {
    picture: Picture,
    /// Alpha at the luma and at the chroma resolution.
    alpha_planes: [Plane; 2],
}

impl From<Canvas> for Layer {
    fn from(canvas: Canvas) -> Self {
        let picture = canvas.to_picture();
        let samples = canvas
            .pixmap
            .pixels()
            .iter()
            .map(|pixel| pixel.alpha())
            .collect();
        let luma_alpha = Plane {
            size: canvas.get_size(),
            samples,
        };
        let chroma_alpha = luma_alpha.resize(picture.planes[1].size);
        Self {
            picture,
            alpha_planes: [luma_alpha, chroma_alpha],
        }
    }
}

impl Layer {
    pub fn get_size(&self) -> PictureSize {
        self.picture.get_size()
    }

    /// Draws the layer over `target` with its first row at `top`.
    ///
    /// `get_left` maps a y coordinate of `target` to the layer's left edge in that row, so it can
    /// shear or ripple the layer. Interpolation consumes the layer's outermost samples.
    pub fn draw_onto(&self, target: &mut Picture, top: f32, get_left: impl Fn(f32) -> f32) {
        for (plane_index, target_plane) in target.planes.iter_mut().enumerate() {
            let subsampling = if plane_index == 0 { 1.0 } else { 2.0 };
            let planes = [
                &self.picture.planes[plane_index],
                &self.alpha_planes[plane_index.min(1)],
            ];
            let (row_offset, y_fraction) = split_position(-top / subsampling);
            for (row_index, target_row) in target_plane.iter_rows_mut().enumerate() {
                let source_index = row_index.checked_add_signed(row_offset);
                let Some(source_index) =
                    source_index.filter(|index| index + 1 < planes[0].size.height as usize)
                else {
                    continue;
                };
                let (column_offset, x_fraction) =
                    split_position(-get_left(row_index as f32 * subsampling) / subsampling);
                let rows = planes
                    .map(|plane| [plane.get_row(source_index), plane.get_row(source_index + 1)]);
                blend_row(
                    target_row,
                    rows,
                    column_offset,
                    (x_fraction, y_fraction),
                    BLACK_LEVELS[plane_index],
                );
            }
        }
    }
}

/// Splits `position` into whole samples and sixteenths.
fn split_position(position: f32) -> (isize, u16) {
    let subpixels = (position * SUBPIXEL_COUNT as f32).round() as i32;
    (
        subpixels.div_euclid(SUBPIXEL_COUNT) as isize,
        subpixels.rem_euclid(SUBPIXEL_COUNT) as u16,
    )
}

/// Blends the bilinear interpolation of two color rows and two alpha rows over `target`.
fn blend_row(
    target: &mut [u8],
    rows: [[&[u8]; 2]; 2],
    column_offset: isize,
    (x, y): (u16, u16),
    black_level: u16,
) {
    let start = (-column_offset).max(0);
    let end = (rows[0][0].len() as isize - 1 - column_offset).min(target.len() as isize);
    if start >= end {
        return;
    }
    let source_start = (start + column_offset) as usize;
    let weights = [(16 - x) * (16 - y), x * (16 - y), (16 - x) * y, x * y];
    let [colors, alphas] = rows.map(|pair| {
        let [upper, lower] =
            pair.map(|row| row[source_start..].iter().zip(&row[source_start + 1..]));
        upper.zip(lower).map(move |((&a, &b), (&c, &d))| {
            (u16::from(a) * weights[0]
                + u16::from(b) * weights[1]
                + u16::from(c) * weights[2]
                + u16::from(d) * weights[3]
                + 128)
                >> 8
        })
    });
    for (sample, (color, alpha)) in target[start as usize..end as usize]
        .iter_mut()
        .zip(colors.zip(alphas))
    {
        let transparency = 256 - alpha - (alpha >> 7);
        let sum = color + ((u16::from(*sample) * transparency) >> 8);
        *sample = sum
            .saturating_sub((black_level * transparency) >> 8)
            .min(255) as u8;
    }
}
