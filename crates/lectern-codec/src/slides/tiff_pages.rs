//! Prepares a TIFF file for the `image` crate, which decodes only its first page and ignores `FillOrder`.

use std::collections::BTreeMap;
use std::io::{Cursor, Read, Seek};

use tiff::decoder::Decoder;
use tiff::tags::Tag;

use super::image_file::ImageResult;

/// The bits of `NewSubfileType` that mark a thumbnail or a transparency mask (TIFF 6.0, section 8).
const AUXILIARY_IMAGE_BITS: u32 = 0b101;
const LOW_BIT_FIRST_FILL_ORDER: u16 = 2;
const BIG_TIFF_VERSION: u8 = 43;

/// Returns the offset of the directory of each page after the first.
pub(super) fn list_later_pages(input: impl Read + Seek) -> ImageResult<Vec<u64>> {
    let mut decoder = Decoder::new(input)?;
    let mut offsets = Vec::new();
    while decoder.more_images() {
        decoder.next_image()?;
        let subfile_type: Option<u32> = decoder.find_tag_unsigned(Tag::NewSubfileType)?;
        if subfile_type.unwrap_or_default() & AUXILIARY_IMAGE_BITS == 0 {
            offsets.extend(decoder.ifd_pointer().map(|pointer| pointer.0));
        }
    }
    Ok(offsets)
}

/// Returns whether the TIFF file in `data` is big-endian, and the length of its offsets.
pub(super) fn read_layout(data: &[u8]) -> (bool, usize) {
    let is_big_endian = data.starts_with(b"MM");
    match data.get(2 + usize::from(is_big_endian)) {
        Some(&BIG_TIFF_VERSION) => (is_big_endian, 8),
        _ => (is_big_endian, 4),
    }
}

/// Makes the header of the TIFF file in `data` point to the directory at `offset`.
pub(super) fn select_page(data: &mut [u8], offset: u64) -> ImageResult<()> {
    let (is_big_endian, length) = read_layout(data);
    let field = data
        .get_mut(length..2 * length)
        .ok_or("its header is truncated")?;
    field.copy_from_slice(&offset.to_le_bytes()[..length]);
    if is_big_endian {
        field.reverse();
    }
    Ok(())
}

/// Reverses the bits of each byte of the first page's pixel data, if its `FillOrder` asks for that.
pub(super) fn apply_fill_order(data: &mut [u8]) -> ImageResult<()> {
    let mut decoder = Decoder::new(Cursor::new(&*data))?;
    if decoder.find_tag_unsigned(Tag::FillOrder)? != Some(LOW_BIT_FIRST_FILL_ORDER) {
        return Ok(());
    }
    let tags = match decoder.find_tag(Tag::StripOffsets)? {
        Some(_) => [Tag::StripOffsets, Tag::StripByteCounts],
        None => [Tag::TileOffsets, Tag::TileByteCounts],
    };
    let [offsets, lengths] = tags.map(|tag| decoder.get_tag_u64_vec(tag));
    // Identical strips may share their bytes.
    for (offset, length) in BTreeMap::from_iter(offsets?.into_iter().zip(lengths?)) {
        for byte in data.iter_mut().skip(offset as usize).take(length as usize) {
            *byte = byte.reverse_bits();
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use tiff::encoder::colortype::Gray8;
    use tiff::encoder::{TiffEncoder, TiffKind};

    use super::*;
    use crate::{PictureSize, SlideFiles};

    /// Writes three pages, and a thumbnail after the first.
    fn write_pages(mut encoder: TiffEncoder<File, impl TiffKind>) {
        for (width, subfile_type) in [(16, 2_u32), (8, 1), (32, 2), (48, 2)] {
            let mut image = encoder.new_image::<Gray8>(width, 16).unwrap();
            image
                .encoder()
                .write_tag(Tag::NewSubfileType, subfile_type)
                .unwrap();
            image.write_data(&vec![0; 16 * width as usize]).unwrap();
        }
    }

    #[test]
    fn fill_order_is_applied() {
        let file = tempfile::NamedTempFile::with_suffix(".tif").unwrap();
        let mut encoder = TiffEncoder::new(file.as_file()).unwrap();
        let mut image = encoder.new_image::<Gray8>(16, 16).unwrap();
        image
            .encoder()
            .write_tag(Tag::FillOrder, LOW_BIT_FIRST_FILL_ORDER)
            .unwrap();
        image.write_data(&[0x0f; 256]).unwrap();
        let picture = crate::load_image(file.path(), PictureSize::FULL_HD).unwrap();
        assert!(
            picture
                .to_rgb()
                .iter()
                .all(|value| value.abs_diff(0xf0) <= 2)
        );
    }

    #[test]
    fn every_page_is_a_slide() {
        let directory = tempfile::tempdir().unwrap();
        let create_file = |name| File::create(directory.path().join(name)).unwrap();
        write_pages(TiffEncoder::new(create_file("1.tif")).unwrap());
        write_pages(TiffEncoder::new_big(create_file("2.tif")).unwrap());
        let files = SlideFiles::list(directory.path()).unwrap();
        let get_width = |index| {
            files
                .load_page(index, PictureSize::FULL_HD)
                .unwrap()
                .get_size()
                .width
        };
        assert_eq!(
            Vec::from_iter((0..files.get_page_count()).map(get_width)),
            [16, 32, 48, 16, 32, 48]
        );
    }
}
