//! A copy of the images of a deck in one file, which neither their disk nor a later change affects.
//!
//! Each image is its path, and then its content. Both follow their length in 8 bytes.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use super::files::{is_slide_file, list_image_paths};

const LENGTH_BYTES: u64 = 8;

/// Reads the images that [`Self::write_images`] has copied.
pub struct ImageSnapshot {
    file: File,
    ranges: BTreeMap<PathBuf, Range<u64>>,
}

impl ImageSnapshot {
    /// Copies the images of `directory`, which may also be one image, to `output` without parsing them.
    /// It fails if they exceed `max_bytes` together, or if one is left at `deadline`.
    pub fn write_images(
        directory: &Path,
        max_bytes: u64,
        deadline: Instant,
        output: &mut File,
    ) -> io::Result<()> {
        let check_deadline = || match Instant::now() < deadline {
            true => Ok(()),
            false => Err(io::ErrorKind::TimedOut),
        };
        let mut images = Vec::new();
        for path in list_image_paths(directory)? {
            check_deadline()?;
            let length = match is_slide_file(&path).then(|| path.metadata()).transpose()? {
                Some(metadata) if !metadata.is_file() => {
                    return Err(io::ErrorKind::InvalidInput.into());
                }
                metadata => metadata.map_or(0, |metadata| metadata.len()),
            };
            images.push((path, length));
        }
        if images.iter().map(|image| u128::from(image.1)).sum::<u128>() > max_bytes.into() {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        for (path, length) in images {
            check_deadline()?;
            let name = path.as_os_str().as_encoded_bytes();
            output.write_all(&(name.len() as u64).to_le_bytes())?;
            output.write_all(name)?;
            output.write_all(&length.to_le_bytes())?;
            if length > 0 && io::copy(&mut File::open(&path)?.take(length), output)? < length {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    }

    /// Lists the images in `file`, whose position it neither uses nor changes.
    pub fn open(file: File) -> io::Result<Self> {
        let find_field = |offset: u64| {
            let mut length = [0; LENGTH_BYTES as usize];
            file.read_exact_at(&mut length, offset)?;
            let start = offset + LENGTH_BYTES;
            io::Result::Ok(start..start + u64::from_le_bytes(length))
        };
        let (mut ranges, mut offset, end_offset) = (BTreeMap::new(), 0, file.metadata()?.len());
        while offset < end_offset {
            let name_range = find_field(offset)?;
            let range = find_field(name_range.end)?;
            offset = range.end;
            ranges.insert(
                OsString::from_vec(read_range(&file, name_range)?).into(),
                range,
            );
        }
        Ok(Self { file, ranges })
    }

    pub(super) fn list_paths(&self) -> Vec<PathBuf> {
        self.ranges.keys().cloned().collect()
    }

    pub(super) fn read_image(&self, path: &Path) -> io::Result<Vec<u8>> {
        let range = self.ranges.get(path).ok_or(io::ErrorKind::NotFound)?;
        read_range(&self.file, range.clone())
    }
}

fn read_range(file: &File, range: Range<u64>) -> io::Result<Vec<u8>> {
    let mut data = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut data, range.start)?;
    Ok(data)
}
