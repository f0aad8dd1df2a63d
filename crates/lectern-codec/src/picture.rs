//! Uncompressed pictures.

use std::fmt;
use std::path::Path;
use std::str::FromStr;

use fast_image_resize::images::{Image, ImageRef};
use fast_image_resize::{FilterType, PixelType, ResizeAlg, ResizeOptions, Resizer};
use serde_with::{DeserializeFromStr, SerializeDisplay};
use yuv::{
    BufferStoreMut, YuvConversionMode, YuvPlanarImage, YuvPlanarImageMut, YuvRange,
    YuvStandardMatrix,
};

use crate::CodecError;

/// A width and a height in pixels, written as `1920x1080`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, SerializeDisplay, DeserializeFromStr)]
pub struct PictureSize {
    /// The width in pixels.
    pub width: u32,
    /// The height in pixels.
    pub height: u32,
}

impl PictureSize {
    /// 1920x1080, the default screen size.
    pub const FULL_HD: Self = Self::new(1920, 1080);
    const MIN_SIDE: u32 = 16;
    const MAX_SIDE: u32 = 4096;
    /// The frame size limit of H.264 level 5.2, which equals 4096x2304.
    const MAX_MACROBLOCK_COUNT: u32 = 36_864;
    const EXPECTED: &str =
        "WIDTHxHEIGHT with each side from 16 to 4096 and an area of at most 4096x2304";

    /// Returns the size `width` by `height`.
    pub const fn new(width: u32, height: u32) -> Self {
        Self { width, height }
    }

    /// Checks that H.264 can encode a picture of this size.
    pub fn validate(self) -> Result<Self, CodecError> {
        let sides = Self::MIN_SIDE..=Self::MAX_SIDE;
        let is_valid = sides.contains(&self.width)
            && sides.contains(&self.height)
            && self.width.div_ceil(16) * self.height.div_ceil(16) <= Self::MAX_MACROBLOCK_COUNT;
        is_valid
            .then_some(self)
            .ok_or_else(|| CodecError::invalid_value("size", self, Self::EXPECTED))
    }

    /// Rounds up to even sides of at least one macroblock, as 4:2:0 H.264 requires.
    pub(crate) fn to_encodable(self) -> Self {
        let pad_side = |side: u32| side.next_multiple_of(2).max(Self::MIN_SIDE);
        Self::new(pad_side(self.width), pad_side(self.height))
    }

    /// Multiplies both sides by `factor`.
    pub(crate) fn scale_by(self, factor: f32) -> Self {
        let scale_side = |side: u32| ((side as f32 * factor).round() as u32).max(1);
        Self::new(scale_side(self.width), scale_side(self.height))
    }

    /// Returns the largest factor by which this size still fits inside `bounds`.
    pub(crate) fn get_fit_factor(self, bounds: Self) -> f32 {
        (bounds.width as f32 / self.width as f32).min(bounds.height as f32 / self.height as f32)
    }

    pub(crate) fn get_pixel_count(self) -> usize {
        self.width as usize * self.height as usize
    }

    fn get_plane_sizes(self) -> [Self; 3] {
        let chroma_size = Self::new(self.width / 2, self.height / 2);
        [self, chroma_size, chroma_size]
    }
}

impl Default for PictureSize {
    fn default() -> Self {
        Self::FULL_HD
    }
}

impl fmt::Display for PictureSize {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}x{}", self.width, self.height)
    }
}

impl FromStr for PictureSize {
    type Err = CodecError;

    fn from_str(text: &str) -> Result<Self, CodecError> {
        text.split_once(['x', 'X'])
            .and_then(|(width, height)| {
                Some(Self::new(
                    width.trim().parse().ok()?,
                    height.trim().parse().ok()?,
                ))
            })
            .ok_or_else(|| CodecError::invalid_value("size", text, Self::EXPECTED))?
            .validate()
    }
}

/// One 8-bit component of a picture, in rows without padding.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Plane {
    pub size: PictureSize,
    pub samples: Vec<u8>,
}

impl Plane {
    pub fn get_row(&self, row_index: usize) -> &[u8] {
        let width = self.size.width as usize;
        &self.samples[row_index * width..][..width]
    }

    /// Copies the square at `(x, y)`, repeating the last column and row where it extends past them.
    #[inline]
    pub fn copy_square<const SIDE: usize>(&self, x: usize, y: usize) -> [[u8; SIDE]; SIDE] {
        let mut square = [[0; SIDE]; SIDE];
        for (row_index, target) in square.iter_mut().enumerate() {
            let row = &self.get_row((y + row_index).min(self.size.height as usize - 1))[x..];
            if let Some(samples) = row.first_chunk() {
                *target = *samples;
            } else {
                target.fill(row[row.len() - 1]);
                target[..row.len()].copy_from_slice(row);
            }
        }
        square
    }

    pub fn iter_rows_mut(&mut self) -> impl Iterator<Item = &mut [u8]> {
        self.samples.chunks_exact_mut(self.size.width as usize)
    }

    pub fn resize(&self, size: PictureSize) -> Self {
        Self {
            size,
            samples: resize_pixels(&self.samples, PixelType::U8, self.size, size),
        }
    }
}

/// Resamples `pixels`, which must hold exactly `old_size` pixels of `pixel_type`.
pub(crate) fn resize_pixels(
    pixels: &[u8],
    pixel_type: PixelType,
    old_size: PictureSize,
    new_size: PictureSize,
) -> Vec<u8> {
    let source = ImageRef::new(old_size.width, old_size.height, pixels, pixel_type)
        .expect("the buffer length matches old_size");
    let mut target = Image::new(new_size.width, new_size.height, pixel_type);
    let options = ResizeOptions::new()
        .resize_alg(ResizeAlg::Convolution(FilterType::CatmullRom))
        .use_alpha(false);
    Resizer::new()
        .resize(&source, &mut target, &options)
        .expect("both images have the same pixel type");
    target.into_vec()
}

/// An 8-bit Y'CbCr 4:2:0 picture in limited-range BT.709, with even sides.
#[derive(Clone, PartialEq, Eq)]
pub struct Picture {
    pub(crate) planes: [Plane; 3],
}

impl Picture {
    /// Returns a mid-gray picture. `size` must be encodable.
    pub(crate) fn new(size: PictureSize) -> Self {
        let create_plane = |size: PictureSize| Plane {
            size,
            samples: vec![128; size.get_pixel_count()],
        };
        Self {
            planes: size.get_plane_sizes().map(create_plane),
        }
    }

    /// Converts sRGB pixels of four bytes each, ignoring alpha. An odd side is padded by one pixel.
    pub fn try_from_rgba(size: PictureSize, rgba: &[u8]) -> Result<Self, CodecError> {
        if rgba.len() != size.validate()?.get_pixel_count() * 4 {
            return Err(CodecError::invalid_value(
                "RGBA length",
                rgba.len(),
                "width * height * 4 bytes",
            ));
        }
        Ok(Self::from_rgba(size, rgba))
    }

    /// Like [`Self::try_from_rgba`], for `rgba` that is known to match `size`.
    pub(crate) fn from_rgba(size: PictureSize, rgba: &[u8]) -> Self {
        if size != size.to_encodable() {
            return Self::from_rgba(size.to_encodable(), &pad_to_encodable(rgba, size));
        }
        let mut picture = Self::new(size);
        let [luma, blue, red] = &mut picture.planes;
        let mut target = YuvPlanarImageMut {
            y_plane: BufferStoreMut::Borrowed(&mut luma.samples),
            y_stride: size.width,
            u_plane: BufferStoreMut::Borrowed(&mut blue.samples),
            u_stride: size.width / 2,
            v_plane: BufferStoreMut::Borrowed(&mut red.samples),
            v_stride: size.width / 2,
            width: size.width,
            height: size.height,
        };
        yuv::rgba_to_yuv420(
            &mut target,
            rgba,
            size.width * 4,
            YuvRange::Limited,
            YuvStandardMatrix::Bt709,
            YuvConversionMode::Balanced,
        )
        .expect("the buffer lengths match size");
        picture
    }

    /// Returns the size of the luma plane.
    pub fn get_size(&self) -> PictureSize {
        self.planes[0].size
    }

    /// Returns the Y', Cb and Cr samples, in rows without padding.
    pub fn get_planes(&self) -> [&[u8]; 3] {
        self.planes.each_ref().map(|plane| plane.samples.as_slice())
    }

    /// Resamples the picture to `size`, which must be encodable.
    pub(crate) fn resize(&self, size: PictureSize) -> Self {
        let sizes = size.get_plane_sizes();
        Self {
            planes: std::array::from_fn(|index| self.planes[index].resize(sizes[index])),
        }
    }

    /// Writes the picture to `path` as an RGB PNG file.
    pub fn save_png(&self, path: impl AsRef<Path>) -> Result<(), CodecError> {
        let PictureSize { width, height } = self.get_size();
        let [y_plane, u_plane, v_plane] = self.get_planes();
        let source = YuvPlanarImage {
            y_plane,
            y_stride: width,
            u_plane,
            u_stride: width / 2,
            v_plane,
            v_stride: width / 2,
            width,
            height,
        };
        let mut rgb = vec![0; y_plane.len() * 3];
        yuv::yuv420_to_rgb(
            &source,
            &mut rgb,
            width * 3,
            YuvRange::Limited,
            YuvStandardMatrix::Bt709,
        )
        .expect("the buffer lengths match the picture size");
        image::save_buffer_with_format(
            &path,
            &rgb,
            width,
            height,
            image::ColorType::Rgb8,
            image::ImageFormat::Png,
        )
        .map_err(|cause| CodecError::Image {
            path: path.as_ref().to_owned(),
            cause,
        })
    }
}

impl fmt::Debug for Picture {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Picture({})", self.get_size())
    }
}

/// Extends pixels of `size` to its encodable size by repeating the last column and row.
fn pad_to_encodable(rgba: &[u8], size: PictureSize) -> Vec<u8> {
    let padded_size = size.to_encodable();
    let pixels = rgba.as_chunks::<4>().0;
    let mut padded = Vec::with_capacity(padded_size.get_pixel_count());
    for row_index in 0..padded_size.height {
        let row = &pixels[(row_index.min(size.height - 1) * size.width) as usize..]
            [..size.width as usize];
        padded.extend_from_slice(row);
        padded.resize(
            ((row_index + 1) * padded_size.width) as usize,
            row[row.len() - 1],
        );
    }
    padded.into_flattened()
}
