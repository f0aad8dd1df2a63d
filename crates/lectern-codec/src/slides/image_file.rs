//! Decodes one image file in bounded memory.

use std::error::Error;
use std::fs;
use std::io::{BufRead, BufReader, Cursor, Seek};
use std::path::Path;

use image::{DynamicImage, ImageDecoder, ImageFormat, ImageReader, RgbaImage};
use lectern_picture::resize_rgba;
use zune_jpeg::JpegDecoder;
use zune_jpeg::zune_core::bytestream::ZCursor;
use zune_jpeg::zune_core::options::DecoderOptions;

use super::snapshot::ImageSnapshot;
use super::tiff_colors::{ColorModel, replace_color_model};
use super::tiff_pages::{apply_fill_order, list_later_pages, select_page};
use crate::{CodecError, Picture, PictureSize};

/// The limit of a file's size, and of its pixels both as stored and as RGBA.
const MAX_IMAGE_BYTES: u64 = 256 << 20;
/// Bounds the resampling filters, whose size is proportional to a side.
const MAX_SIDE: u32 = 32_768;

/// TIFF and BigTIFF in both byte orders.
const TIFF_SIGNATURES: [&[u8]; 4] = [b"II*\0", b"MM\0*", b"II+\0", b"MM\0+"];

pub(super) type ImageResult<T> = Result<T, Box<dyn Error + Send + Sync>>;

trait ImageInput: BufRead + Seek {}

impl<T: BufRead + Seek> ImageInput for T {}

/// Loads an image upright and over white, scaled down in proportion if it exceeds `bounds`.
pub fn load_image(path: &Path, bounds: PictureSize) -> Result<Picture, CodecError> {
    load_page(path, None, None, bounds)
}

/// Like [`load_image`], but reads any `snapshot`, and `page_offset` selects a later page of a TIFF file.
pub(super) fn load_page(
    path: &Path,
    snapshot: Option<&ImageSnapshot>,
    page_offset: Option<u64>,
    bounds: PictureSize,
) -> Result<Picture, CodecError> {
    let image = name_file(path, decode_upright(path, snapshot, page_offset))?;
    let original_size = PictureSize::new(image.width(), image.height());
    let size = original_size.scale_by(original_size.get_fit_factor(bounds).min(1.0));
    let mut rgba = image.into_raw();
    composite_over_white(&mut rgba);
    Ok(Picture::from_rgba(
        size,
        &resize_rgba(&rgba, original_size, size),
    ))
}

/// Checks the format and the size of an image without decoding it, and returns the offsets of its later pages.
pub(super) fn read_image_header(
    path: &Path,
    snapshot: Option<&ImageSnapshot>,
) -> Result<Vec<u64>, CodecError> {
    let read_header = || {
        let mut input = open_file(path, snapshot)?;
        let is_tiff = has_tiff_signature(&mut input)?;
        match open_decoder(path, &mut input).map(drop) {
            // This reads the whole file, which few images need.
            Err(_) if is_tiff => drop(open_decoder(path, prepare_tiff(&mut input, None)?.0)?),
            result => result?,
        }
        input.rewind()?;
        match is_tiff {
            true => list_later_pages(input),
            false => Ok(Vec::new()),
        }
    };
    name_file(path, read_header())
}

/// Returns whether the header of an image that can be decoded announces what a clip would show wrongly: an
/// alpha channel, a rotation, several pages, or JPEG, whose appended previews ffmpeg plays as further frames.
pub(super) fn is_wrong_as_clip(path: &Path) -> bool {
    let decoder = open_file(path, None).and_then(|input| open_decoder(path, input));
    decoder.is_ok_and(|(mut decoder, format)| {
        format == Some(ImageFormat::Jpeg)
            || decoder.color_type().has_alpha()
            || (decoder.orientation())
                .is_ok_and(|value| value != image::metadata::Orientation::NoTransforms)
    }) || read_image_header(path, None).is_ok_and(|offsets| !offsets.is_empty())
}

fn name_file<T>(path: &Path, result: ImageResult<T>) -> Result<T, CodecError> {
    result.map_err(|cause| CodecError::Image {
        path: path.to_owned(),
        cause,
    })
}

fn open_file(path: &Path, snapshot: Option<&ImageSnapshot>) -> ImageResult<Box<dyn ImageInput>> {
    if let Some(snapshot) = snapshot {
        return Ok(Box::new(Cursor::new(snapshot.read_image(path)?)));
    }
    let metadata = fs::metadata(path)?;
    if !metadata.is_file() {
        return Err("it is not a regular file".into());
    }
    if metadata.len() > MAX_IMAGE_BYTES {
        return Err(format!("the file is larger than {} MiB", MAX_IMAGE_BYTES >> 20).into());
    }
    Ok(Box::new(BufReader::new(fs::File::open(path)?)))
}

fn open_decoder<'a>(
    path: &Path,
    input: impl BufRead + Seek + 'a,
) -> ImageResult<(impl ImageDecoder + 'a, Option<ImageFormat>)> {
    let mut reader = ImageReader::new(input);
    if let Ok(format) = ImageFormat::from_path(path) {
        reader.set_format(format);
    }
    let reader = reader.with_guessed_format()?;
    let format = reader.format();
    let decoder = reader.into_decoder()?;
    let (width, height) = decoder.dimensions();
    let max_pixel_count =
        MAX_IMAGE_BYTES / u64::from(decoder.color_type().bytes_per_pixel().max(4));
    if !(1..=max_pixel_count).contains(&(u64::from(width) * u64::from(height)))
        || width.max(height) > MAX_SIDE
    {
        let megapixels = max_pixel_count / 1_000_000;
        return Err(format!(
            "it has {width}x{height} pixels, and the limit is {megapixels} megapixels and {MAX_SIDE} per side"
        )
        .into());
    }
    Ok((decoder, format))
}

fn has_tiff_signature(input: &mut impl BufRead) -> ImageResult<bool> {
    let bytes = input.fill_buf()?;
    Ok(TIFF_SIGNATURES
        .iter()
        .any(|signature| bytes.starts_with(signature)))
}

/// Returns a file whose first page the `image` crate can decode, and what its samples then mean.
fn prepare_tiff(
    input: &mut impl ImageInput,
    page_offset: Option<u64>,
) -> ImageResult<(Cursor<Vec<u8>>, Option<ColorModel>)> {
    let mut data = read_whole_input(input)?;
    if let Some(offset) = page_offset {
        select_page(&mut data, offset)?;
    }
    apply_fill_order(&mut data)?;
    let color_model = replace_color_model(&mut data)?;
    Ok((Cursor::new(data), color_model))
}

fn read_whole_input(input: &mut impl ImageInput) -> ImageResult<Vec<u8>> {
    let mut data = Vec::new();
    input.rewind()?;
    input.read_to_end(&mut data)?;
    Ok(data)
}

fn decode_upright(
    path: &Path,
    snapshot: Option<&ImageSnapshot>,
    page_offset: Option<u64>,
) -> ImageResult<RgbaImage> {
    let mut input = open_file(path, snapshot)?;
    if !has_tiff_signature(&mut input)? && page_offset.is_none() {
        return decode_input(path, input);
    }
    let (page, color_model) = prepare_tiff(&mut input, page_offset)?;
    drop(input);
    let mut image = decode_input(path, page)?;
    if let Some(color_model) = color_model {
        color_model.convert_pixels(&mut image);
    }
    Ok(image)
}

fn decode_input(path: &Path, mut input: impl ImageInput) -> ImageResult<RgbaImage> {
    let describe_damage =
        |cause: &dyn Error| format!("it is truncated or damaged ({})", cause.to_string().trim());
    if open_decoder(path, &mut input)?.1 == Some(ImageFormat::Jpeg) {
        check_jpeg_scans(&read_whole_input(&mut input)?)
            .map_err(|cause| describe_damage(&*cause))?;
    }
    input.rewind()?;
    let (mut decoder, _) = open_decoder(path, input)?;
    let orientation = decoder.orientation()?;
    let mut image = DynamicImage::from_decoder(decoder).map_err(|cause| describe_damage(&cause))?;
    image.apply_orientation(orientation);
    Ok(image.into_rgba8())
}

/// The `image` crate fills missing or corrupt JPEG data with gray, so a strict decoder reads the
/// scans first. It is lenient about the headers, where padding bytes do no harm.
fn check_jpeg_scans(data: &[u8]) -> ImageResult<()> {
    let options = DecoderOptions::default()
        .set_max_width(MAX_SIDE as usize)
        .set_max_height(MAX_SIDE as usize);
    let mut decoder =
        JpegDecoder::new_with_options(ZCursor::new(data), options.set_strict_mode(false));
    decoder.decode_headers()?;
    decoder.set_options(decoder.options().set_strict_mode(true));
    decoder.decode()?;
    Ok(())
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
