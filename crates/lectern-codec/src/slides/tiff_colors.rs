//! The TIFF color models that the `image` crate refuses. It decodes their samples as gray or as RGB.

use std::io::Cursor;

use image::RgbaImage;
use tiff::decoder::Decoder;
use tiff::tags::{CompressionMethod, PhotometricInterpretation, Tag, Type};

use super::image_file::ImageResult;
use super::tiff_pages::read_layout;

/// What the decoded samples mean.
pub(super) enum ColorModel {
    /// Indices of 8 bits into this map, which has all red values, then the green and the blue ones.
    Palette(Vec<u16>),
    /// The full-range YCbCr of JPEG.
    YCbCr,
}

impl ColorModel {
    pub fn convert_pixels(&self, image: &mut RgbaImage) {
        for [color @ .., _] in image.as_chunks_mut::<4>().0 {
            *color = match self {
                Self::Palette(map) => {
                    [0, 256, 512].map(|start| (map[start + usize::from(color[0])] >> 8) as u8)
                }
                Self::YCbCr => {
                    let [blue, red] = [color[1], color[2]].map(|value| f32::from(value) - 128.0);
                    [
                        1.402 * red,
                        -0.344_136 * blue - 0.714_136 * red,
                        1.772 * blue,
                    ]
                    .map(|difference| (f32::from(color[0]) + difference + 0.5) as u8)
                }
            };
        }
    }
}

/// Relabels the first page of `data` as gray or RGB if it has a [`ColorModel`], and returns that.
pub(super) fn replace_color_model(data: &mut [u8]) -> ImageResult<Option<ColorModel>> {
    use PhotometricInterpretation::{BlackIsZero, RGB, RGBPalette, YCbCr};

    let mut decoder = Decoder::new(Cursor::new(&*data))?;
    let [interpretation, compression] = [Tag::PhotometricInterpretation, Tag::Compression]
        .map(|tag| decoder.find_tag_unsigned::<u16>(tag).ok().flatten());
    let is_jpeg = compression == Some(CompressionMethod::ModernJPEG.to_u16());
    let (model, old_value, new_value) = match interpretation
        .and_then(PhotometricInterpretation::from_u16)
    {
        Some(YCbCr) if is_jpeg => (ColorModel::YCbCr, YCbCr, RGB),
        Some(RGBPalette)
            if decoder.find_tag_unsigned_vec::<u16>(Tag::BitsPerSample)? == Some(vec![8]) =>
        {
            match decoder.get_tag_u16_vec(Tag::ColorMap)? {
                map if map.len() == 3 * 256 => (ColorModel::Palette(map), RGBPalette, BlackIsZero),
                _ => return Ok(None),
            }
        }
        _ => return Ok(None),
    };
    let directory_offset = decoder.ifd_pointer().map_or(0, |pointer| pointer.0);
    let (is_big_endian, offset_bytes) = read_layout(data);
    // A directory entry has a tag, a type, a count and a value.
    let build_entry = |value: PhotometricInterpretation| {
        let tag = Tag::PhotometricInterpretation.to_u16();
        let fields = [
            (tag, 2),
            (Type::SHORT.to_u16(), 2),
            (1, offset_bytes),
            (value.to_u16(), 2),
        ];
        let encode_field = |(number, length): (u16, usize)| match is_big_endian {
            true => u64::from(number).to_be_bytes()[8 - length..].to_vec(),
            false => u64::from(number).to_le_bytes()[..length].to_vec(),
        };
        fields.map(encode_field).concat()
    };
    let (old_entry, new_entry) = (build_entry(old_value), build_entry(new_value));
    let count_bytes = if offset_bytes == 8 { 8 } else { 2 };
    let entries = (data.get_mut(directory_offset as usize + count_bytes..)).unwrap_or_default();
    let entry = (entries.chunks_exact_mut(4 + 2 * offset_bytes))
        .find(|entry| entry.starts_with(&old_entry));
    Ok(entry.map(|entry| {
        entry[..new_entry.len()].copy_from_slice(&new_entry);
        model
    }))
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use image::ExtendedColorType;
    use image::codecs::jpeg::JpegEncoder;
    use tiff::encoder::{TiffEncoder, TiffKind};

    use super::*;
    use crate::{PictureSize, SlideFiles};

    const COLOR: [u8; 3] = [200, 100, 30];

    /// Appends a page of 16x16 pixels in one `strip`.
    fn write_page(
        encoder: &mut TiffEncoder<File, impl TiffKind>,
        strip: &[u8],
        tags: &[(Tag, &[u16])],
    ) {
        let mut directory = encoder.image_directory().unwrap();
        let offset = directory.write_data(strip).unwrap();
        for (tag, value) in [
            (Tag::ImageWidth, 16),
            (Tag::ImageLength, 16),
            (Tag::StripOffsets, offset as u32),
            (Tag::StripByteCounts, strip.len() as u32),
        ] {
            directory.write_tag(tag, value).unwrap();
        }
        for &(tag, values) in tags {
            directory.write_tag(tag, values).unwrap();
        }
        directory.finish().unwrap();
    }

    /// Appends a page of [`COLOR`] with a palette of `bit_count` bits.
    fn write_palette_page(encoder: &mut TiffEncoder<File, impl TiffKind>, bit_count: u16) {
        let mut map = vec![0; 3 << bit_count];
        for (channel, value) in map.chunks_mut(1 << bit_count).zip(COLOR) {
            *channel.last_mut().unwrap() = 257 * u16::from(value);
        }
        let tags = [
            (Tag::PhotometricInterpretation, &[3][..]),
            (Tag::BitsPerSample, &[bit_count]),
            (Tag::ColorMap, &map),
        ];
        write_page(encoder, &vec![0xff; 32 * usize::from(bit_count)], &tags);
    }

    fn write_pages(mut encoder: TiffEncoder<File, impl TiffKind>) {
        write_palette_page(&mut encoder, 8);
        let mut strip = Vec::new();
        JpegEncoder::new_with_quality(&mut strip, 100)
            .encode(&COLOR.repeat(256), 16, 16, ExtendedColorType::Rgb8)
            .unwrap();
        let tags = [
            (Tag::PhotometricInterpretation, &[6][..]),
            (Tag::Compression, &[7]),
            (Tag::BitsPerSample, &[8; 3]),
            (Tag::SamplesPerPixel, &[3]),
        ];
        write_page(&mut encoder, &strip, &tags);
    }

    #[test]
    fn palette_and_jpeg_pages_have_their_colors() {
        let directory = tempfile::tempdir().unwrap();
        let create_file = |name| File::create(directory.path().join(name)).unwrap();
        write_pages(TiffEncoder::new(create_file("1.tif")).unwrap());
        write_pages(TiffEncoder::new_big(create_file("2.tif")).unwrap());
        let files = SlideFiles::list(directory.path()).unwrap();
        for index in 0..4 {
            let rgb = files
                .load_page(index, PictureSize::FULL_HD)
                .unwrap()
                .to_rgb();
            let mut pairs = rgb.iter().zip(COLOR.iter().cycle());
            assert!(
                pairs.all(|(actual, expected)| actual.abs_diff(*expected) <= 3),
                "page {index}: {:?}",
                &rgb[..3]
            );
        }
    }

    #[test]
    #[should_panic(expected = "a valid TIFF file was refused")]
    fn known_issue_tiff_with_a_palette_of_4_bits_is_refused() {
        let file = tempfile::NamedTempFile::with_suffix(".tif").unwrap();
        write_palette_page(&mut TiffEncoder::new(file.reopen().unwrap()).unwrap(), 4);
        let result = crate::load_image(file.path(), PictureSize::FULL_HD);
        assert!(result.is_ok(), "a valid TIFF file was refused");
    }
}
