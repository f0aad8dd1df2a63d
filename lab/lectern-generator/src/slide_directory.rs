//! A screen that shows the image files of a directory in a loop.

use std::path::Path;
use std::time::Duration;

use lectern_codec::{
    CodecError, Picture, PictureSize, ScreenSettings, ScreenSource, SlideFiles, load_image,
};

/// The images of a directory in natural order, each shown for the slide interval.
pub struct SlideDirectory {
    files: SlideFiles,
    bounds: PictureSize,
    slide_interval: Duration,
    /// The number of slides shown before the current one.
    slide_count: u32,
}

impl SlideDirectory {
    /// Lists `directory`, and checks `settings` and the header of each image.
    pub fn open(directory: &Path, settings: &ScreenSettings) -> Result<Self, CodecError> {
        let slide_interval = settings.validate()?;
        Ok(Self {
            files: SlideFiles::list(directory)?,
            bounds: settings.size,
            slide_interval,
            slide_count: 0,
        })
    }

    fn get_path(&self) -> &Path {
        &self.files.paths[self.slide_count as usize % self.files.paths.len()]
    }
}

impl ScreenSource for SlideDirectory {
    fn get_content_id(&self) -> String {
        format!("image:{}:{}", self.bounds, self.get_path().display())
    }

    fn read_picture(&mut self) -> Result<Picture, CodecError> {
        load_image(self.get_path(), self.bounds)
    }

    fn advance(&mut self, offset: Duration) {
        if offset >= self.slide_interval * (self.slide_count + 1) {
            self.slide_count += 1;
        }
    }

    fn get_problem(&self) -> Option<String> {
        self.files.describe_unsupported_files()
    }
}
