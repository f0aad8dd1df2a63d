//! Finds the slides among the files of a directory, and orders them.

use std::path::{Path, PathBuf};

use super::image_file::check_image_header;
use crate::CodecError;

/// The extensions of slides. The format is read from a file's content.
const SLIDE_EXTENSIONS: [&str; 12] = [
    "png", "jpg", "jpeg", "jpe", "jfif", "pjpeg", "pjp", "webp", "gif", "bmp", "tif", "tiff",
];
/// The extensions of images that cannot be decoded, which are reported instead of ignored.
const UNSUPPORTED_EXTENSIONS: [&str; 10] = [
    "avif", "emf", "eps", "heic", "heif", "jp2", "jxl", "psd", "svg", "wmf",
];

/// The image files of a directory.
pub struct SlideFiles {
    /// The absolute paths of the slides, in natural order.
    pub paths: Vec<PathBuf>,
    unsupported_paths: Vec<PathBuf>,
}

impl SlideFiles {
    /// Lists `directory`, and checks the header of each image.
    pub fn list(directory: &Path) -> Result<Self, CodecError> {
        let mut paths: Vec<PathBuf> = std::path::absolute(directory)
            .and_then(std::fs::read_dir)
            .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect())
            .map_err(|cause| CodecError::UnreadableDirectory {
                path: directory.to_owned(),
                cause,
            })?;
        paths.sort_by_cached_key(|path| (get_natural_sort_key(path), path.clone()));
        let unsupported_paths = paths
            .extract_if(.., |path| is_visible_file(path, &UNSUPPORTED_EXTENSIONS))
            .collect();
        paths.retain(|path| is_visible_file(path, &SLIDE_EXTENSIONS));
        if paths.is_empty() {
            return Err(CodecError::EmptyDirectory(directory.to_owned()));
        }
        paths.iter().try_for_each(|path| check_image_header(path))?;
        Ok(Self {
            paths,
            unsupported_paths,
        })
    }

    /// Returns whether `path` is named like an image, of a supported format or not.
    pub fn has_image_extension(path: &Path) -> bool {
        is_visible_file(path, &SLIDE_EXTENSIONS) || is_visible_file(path, &UNSUPPORTED_EXTENSIONS)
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
fn is_visible_file(path: &Path, extensions: &[&str]) -> bool {
    let is_hidden = path
        .file_name()
        .is_some_and(|name| name.as_encoded_bytes().starts_with(b"."));
    let extension = path.extension().unwrap_or_default();
    !is_hidden
        && extensions
            .iter()
            .any(|known| extension.eq_ignore_ascii_case(known))
        && !path.is_dir()
}
