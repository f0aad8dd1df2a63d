//! Finds the pages of a TIFF file. The `image` crate decodes only the one to which the header points.

use std::fs::File;
use std::io::BufReader;
use std::path::Path;

use tiff::decoder::Decoder;
use tiff::tags::Tag;

use super::image_file::ImageResult;

/// The bits of `NewSubfileType` that mark a thumbnail or a transparency mask (TIFF 6.0, section 8).
const AUXILIARY_IMAGE_BITS: u32 = 0b101;
const BIG_TIFF_VERSION: u8 = 43;

/// Returns the offset of the directory of each page after the first.
pub(super) fn list_later_pages(path: &Path) -> ImageResult<Vec<u64>> {
    let mut decoder = Decoder::new(BufReader::new(File::open(path)?))?;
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

/// Makes the header of the TIFF file in `data` point to the directory at `offset`.
pub(super) fn select_page(data: &mut [u8], offset: u64) -> ImageResult<()> {
    let is_big_endian = data.starts_with(b"MM");
    let version = data.get(2 + usize::from(is_big_endian));
    let length = if version == Some(&BIG_TIFF_VERSION) {
        8
    } else {
        4
    };
    let field = data
        .get_mut(length..2 * length)
        .ok_or("its header is truncated")?;
    field.copy_from_slice(&offset.to_le_bytes()[..length]);
    if is_big_endian {
        field.reverse();
    }
    Ok(())
}

#[cfg(test)]
mod tests {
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
