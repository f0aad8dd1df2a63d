//! Uncompressed pictures.

use std::fmt;

use fast_image_resize::images::{Image, ImageRef};
use fast_image_resize::{FilterType, PixelType, ResizeAlg, ResizeOptions, Resizer};
use lectern_types::{InvalidValue, PictureSize};
use yuv::{
    BufferStoreMut, YuvConversionMode, YuvPlanarImage, YuvPlanarImageMut, YuvRange,
    YuvStandardMatrix,
};

/// One 8-bit component of a picture, in rows without padding.
#[derive(Clone, PartialEq, Eq)]
pub struct Plane {
    /// The dimensions in samples.
    pub size: PictureSize,
    /// The samples, row by row.
    pub samples: Vec<u8>,
}

impl Plane {
    /// Returns the samples of one row.
    #[inline]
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

    /// Returns the rows from top to bottom.
    pub fn iter_rows_mut(&mut self) -> impl Iterator<Item = &mut [u8]> {
        self.samples.chunks_exact_mut(self.size.width as usize)
    }

    /// Resamples the plane to `size`.
    pub fn resize(&self, size: PictureSize) -> Self {
        Self {
            size,
            samples: resize_pixels(&self.samples, PixelType::U8, self.size, size),
        }
    }
}

/// Resamples `rgba`, which must hold exactly `old_size` pixels of four bytes each.
pub fn resize_rgba(rgba: &[u8], old_size: PictureSize, new_size: PictureSize) -> Vec<u8> {
    resize_pixels(rgba, PixelType::U8x4, old_size, new_size)
}

/// Resamples `pixels`, which must hold exactly `old_size` pixels of `pixel_type`.
fn resize_pixels(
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
    /// The Y', Cb and Cr planes.
    pub planes: [Plane; 3],
}

impl Picture {
    /// Returns a mid-gray picture. `size` must be encodable.
    pub fn new(size: PictureSize) -> Self {
        let create_plane = |size: PictureSize| Plane {
            size,
            samples: vec![128; size.get_pixel_count()],
        };
        Self {
            planes: size.get_plane_sizes().map(create_plane),
        }
    }

    /// Copies the Y', Cb and Cr samples of a picture of `size`, each given with its stride.
    pub(crate) fn from_strided_planes(size: PictureSize, sources: [(&[u8], usize); 3]) -> Self {
        let sizes = size.get_plane_sizes();
        let planes = std::array::from_fn(|index| {
            let (size, (source, stride)) = (sizes[index], sources[index]);
            let mut samples = Vec::with_capacity(size.get_pixel_count());
            for row in source.chunks(stride).take(size.height as usize) {
                samples.extend_from_slice(&row[..size.width as usize]);
            }
            Plane { size, samples }
        });
        Self { planes }
    }

    /// Converts sRGB pixels of four bytes each, ignoring alpha. An odd side is padded by one pixel.
    pub fn try_from_rgba(size: PictureSize, rgba: &[u8]) -> Result<Self, InvalidValue> {
        if rgba.len() != size.validate()?.get_pixel_count() * 4 {
            return Err(InvalidValue::new(
                "RGBA length",
                rgba.len(),
                "width * height * 4 bytes",
            ));
        }
        Ok(Self::from_rgba(size, rgba))
    }

    /// Like [`Self::try_from_rgba`], for `rgba` that is known to match `size`.
    pub fn from_rgba(size: PictureSize, rgba: &[u8]) -> Self {
        if size != size.to_encodable() {
            return Self::from_rgba(size.to_encodable(), &pad_to_encodable(rgba, size));
        }
        Self::convert_pixels(size, rgba, 4)
    }

    /// Converts sRGB pixels of three bytes each. `size` must be encodable.
    pub fn from_rgb(size: PictureSize, rgb: &[u8]) -> Self {
        Self::convert_pixels(size, rgb, 3)
    }

    fn convert_pixels(size: PictureSize, pixels: &[u8], channel_count: u32) -> Self {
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
        let convert = match channel_count {
            3 => yuv::rgb_to_yuv420,
            _ => yuv::rgba_to_yuv420,
        };
        convert(
            &mut target,
            pixels,
            size.width * channel_count,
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
    pub fn resize(&self, size: PictureSize) -> Self {
        let sizes = size.get_plane_sizes();
        Self {
            planes: std::array::from_fn(|index| self.planes[index].resize(sizes[index])),
        }
    }

    /// Converts the picture to sRGB pixels of three bytes each.
    pub fn to_rgb(&self) -> Vec<u8> {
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
        rgb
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
