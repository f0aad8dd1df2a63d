//! Slides from image files.

mod directory;
mod image_file;

pub use directory::{SlideDirectory, SlideFiles};
pub use image_file::load_image;
