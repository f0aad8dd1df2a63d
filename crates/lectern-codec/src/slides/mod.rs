//! Slides from image files.

mod files;
mod image_file;
mod tiff_pages;

pub use files::SlideFiles;
pub use image_file::load_image;
