//! Slides from image files.

mod files;
mod image_file;

pub use files::SlideFiles;
pub use image_file::load_image;
