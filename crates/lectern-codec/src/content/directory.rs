//! Slides from PNG and JPEG files.

use std::path::{Path, PathBuf};

use fast_image_resize::PixelType;
use image::{DynamicImage, ImageDecoder, ImageReader, ImageResult, Limits, RgbaImage};

use crate::picture::resize_pixels;
use crate::{CodecError, Picture, PictureSize};

/// Returns the absolute paths of the images in `directory` in natural order, and checks their headers.
pub(crate) fn list_images(directory: &Path) -> Result<Vec<PathBuf>, CodecError> {
    let mut paths: Vec<PathBuf> = std::path::absolute(directory)
        .and_then(std::fs::read_dir)
        .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect())
        .map_err(|cause| CodecError::UnreadableDirectory {
            path: directory.to_owned(),
            cause,
        })?;
    paths.retain(|path| is_slide_file(path));
    if paths.is_empty() {
        return Err(CodecError::EmptyDirectory(directory.to_owned()));
    }
    paths.sort_by_cached_key(|path| (get_natural_sort_key(path), path.clone()));
    for path in &paths {
        open_decoder(path).map_err(|cause| CodecError::Image {
            path: path.clone(),
            cause,
        })?;
    }
    Ok(paths)
}

/// Returns the lowercase file stem with each number zero-padded, so that 2 < 03 < 10.
fn get_natural_sort_key(path: &Path) -> Vec<u8> {
    const NUMBER_WIDTH: usize = 32;
    let stem = path
        .file_stem()
        .unwrap_or_default()
        .to_string_lossy()
        .to_lowercase();
    let mut key = Vec::new();
    for run in stem
        .as_bytes()
        .chunk_by(|left, right| left.is_ascii_digit() == right.is_ascii_digit())
    {
        if run[0].is_ascii_digit() {
            key.resize(key.len() + NUMBER_WIDTH.saturating_sub(run.len()), b'0');
        }
        key.extend_from_slice(run.trim_ascii());
    }
    key
}

/// Hidden files are excluded: macOS writes metadata named `._Slide 1.png` beside each image.
fn is_slide_file(path: &Path) -> bool {
    let is_hidden = path
        .file_name()
        .is_some_and(|name| name.as_encoded_bytes().starts_with(b"."));
    let extension = path.extension().unwrap_or_default();
    !is_hidden
        && ["png", "jpg", "jpeg"]
            .iter()
            .any(|known| extension.eq_ignore_ascii_case(known))
        && !path.is_dir()
}

fn open_decoder(path: &Path) -> ImageResult<impl ImageDecoder> {
    let decoder = ImageReader::open(path)?
        .with_guessed_format()?
        .into_decoder()?;
    Limits::default().reserve(decoder.total_bytes())?;
    Ok(decoder)
}

fn decode_upright(path: &Path) -> ImageResult<RgbaImage> {
    let mut decoder = open_decoder(path)?;
    let orientation = decoder.orientation()?;
    let mut image = DynamicImage::from_decoder(decoder)?;
    image.apply_orientation(orientation);
    Ok(image.into_rgba8())
}

/// Loads an image upright and over white, scaled down in proportion if it exceeds `bounds`.
pub(super) fn load_image(path: &Path, bounds: PictureSize) -> Result<Picture, CodecError> {
    let image = decode_upright(path).map_err(|cause| CodecError::Image {
        path: path.to_owned(),
        cause,
    })?;
    let original_size = PictureSize::new(image.width(), image.height());
    let size = original_size.scale_by(original_size.get_fit_factor(bounds).min(1.0));
    let mut rgba = image.into_raw();
    composite_over_white(&mut rgba);
    let rgba = resize_pixels(&rgba, PixelType::U8x4, original_size, size);
    Ok(Picture::from_rgba(size, &rgba))
}

fn composite_over_white(rgba: &mut [u8]) {
    for [color @ .., alpha] in rgba
        .as_chunks_mut::<4>()
        .0
        .iter_mut()
        .filter(|pixel| pixel[3] < 255)
    {
        for channel in color {
            *channel = 255 - (u16::from(255 - *channel) * u16::from(*alpha) / 255) as u8;
        }
    }
}
