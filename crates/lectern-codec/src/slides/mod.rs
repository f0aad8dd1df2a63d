//! Slides from image files.

mod files;
mod image_file;
mod snapshot;
mod tiff_colors;
mod tiff_pages;

pub use files::SlideFiles;
pub use image_file::load_image;
pub use snapshot::ImageSnapshot;
