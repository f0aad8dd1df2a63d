//! Finds the slides among the files of a directory, and orders them.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use super::image_file::{is_wrong_as_clip, load_page, read_image_header};
use super::snapshot::ImageSnapshot;
use crate::{CodecError, Picture, PictureSize};

/// The extensions of slides. The format is read from a file's content.
const SLIDE_EXTENSIONS: [&str; 12] = [
    "png", "jpg", "jpeg", "jpe", "jfif", "pjpeg", "pjp", "webp", "gif", "bmp", "tif", "tiff",
];
/// The extensions of images that cannot be decoded, which are reported instead of ignored.
const UNSUPPORTED_EXTENSIONS: [&str; 10] = [
    "avif", "emf", "eps", "heic", "heif", "jp2", "jxl", "psd", "svg", "wmf",
];

/// The chunk that makes a PNG file an animation is within this many bytes of its start.
const PNG_HEADER_BYTES: u64 = 4096;

/// The image files of a directory, or one image file.
pub struct SlideFiles {
    /// The absolute paths of the slides, in natural order.
    pub paths: Vec<PathBuf>,
    /// For each page, the index of its path, and its offset if it is a later page of a TIFF file.
    pages: Vec<(usize, Option<u64>)>,
    unsupported_paths: Vec<PathBuf>,
    snapshot: Option<ImageSnapshot>,
}

impl SlideFiles {
    /// Lists `directory`, which may also be one image, and checks the header of each image.
    pub fn list(directory: &Path) -> Result<Self, CodecError> {
        Self::from_snapshot(directory, None)
    }

    /// Like [`Self::list`], but reads nothing from the disk if it has a `snapshot` of `directory`.
    pub fn from_snapshot(
        directory: &Path,
        snapshot: Option<ImageSnapshot>,
    ) -> Result<Self, CodecError> {
        let mut paths = match &snapshot {
            Some(snapshot) => snapshot.list_paths(),
            None => {
                list_image_paths(directory).map_err(|cause| CodecError::UnreadableDirectory {
                    path: directory.to_owned(),
                    cause,
                })?
            }
        };
        paths.sort_by_cached_key(|path| (get_natural_sort_key(path), path.clone()));
        let unsupported_paths = paths.extract_if(.., |path| !is_slide_file(path)).collect();
        if paths.is_empty() {
            return Err(CodecError::EmptyDirectory(directory.to_owned()));
        }
        let mut pages = Vec::new();
        for (index, path) in paths.iter().enumerate() {
            let offsets = read_image_header(path, snapshot.as_ref())?
                .into_iter()
                .map(Some);
            pages.extend(
                [None]
                    .into_iter()
                    .chain(offsets)
                    .map(|offset| (index, offset)),
            );
        }
        Ok(Self {
            paths,
            pages,
            unsupported_paths,
            snapshot,
        })
    }

    /// Returns the number of pages. A TIFF file may have several.
    pub fn get_page_count(&self) -> usize {
        self.pages.len()
    }

    /// Returns the file of page `index`, if that is the file's first page.
    pub fn find_page_path(&self, index: usize) -> Option<&Path> {
        let (path_index, offset) = self.pages[index];
        offset.is_none().then(|| &*self.paths[path_index])
    }

    /// Applies [`crate::load_image`] to page `index`.
    pub fn load_page(&self, index: usize, bounds: PictureSize) -> Result<Picture, CodecError> {
        let (path_index, offset) = self.pages[index];
        load_page(
            &self.paths[path_index],
            self.snapshot.as_ref(),
            offset,
            bounds,
        )
    }

    /// Returns whether the regular file at `path` is a still image that a clip would show wrongly.
    pub fn requires_deck(path: &Path) -> bool {
        let mut header = Vec::new();
        _ = File::open(path).and_then(|file| file.take(PNG_HEADER_BYTES).read_to_end(&mut header));
        let is_animated_png = header.starts_with(b"\x89PNG")
            && header.windows(8).any(|bytes| bytes == b"\0\0\0\x08acTL");
        is_slide_file(path)
            && !header.starts_with(b"GIF")
            && !is_animated_png
            && is_wrong_as_clip(path)
    }

    /// Returns whether `path` is named like an image, of a supported format or not.
    pub fn has_image_extension(path: &Path) -> bool {
        (is_slide_file(path) || has_visible_name(path, &UNSUPPORTED_EXTENSIONS)) && !path.is_dir()
    }

    /// Describes the images that are left out because of their format.
    pub fn describe_unsupported_files(&self) -> Option<String> {
        let (path, other_paths) = self.unsupported_paths.split_first()?;
        let others = match other_paths.len() {
            0 => String::new(),
            count => format!(" and {count} more"),
        };
        Some(format!(
            "cannot use the image {path:?}{others}: the format is not supported; convert it to PNG or JPEG"
        ))
    }
}

/// Returns the absolute paths of the images in `directory`, which may also be one image.
pub(super) fn list_image_paths(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let path = std::path::absolute(directory)?;
    if path.is_file() && SlideFiles::has_image_extension(&path) {
        return Ok(vec![path]);
    }
    let paths = path.read_dir()?.map(|entry| Ok(entry?.path()));
    let mut paths = paths.collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| SlideFiles::has_image_extension(path));
    Ok(paths)
}

/// Returns whether `path` is named like an image of a supported format.
pub(super) fn is_slide_file(path: &Path) -> bool {
    has_visible_name(path, &SLIDE_EXTENSIONS)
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
fn has_visible_name(path: &Path, extensions: &[&str]) -> bool {
    let is_hidden = path
        .file_name()
        .is_some_and(|name| name.as_encoded_bytes().starts_with(b"."));
    let extension = path.extension().unwrap_or_default();
    !is_hidden
        && extensions
            .iter()
            .any(|known| extension.eq_ignore_ascii_case(known))
}
