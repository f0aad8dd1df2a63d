//! Decodes a video file with ffmpeg, to the pictures that a camera or a shared window would give.

use std::io::{self, BufReader, Read, Seek};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use lectern_codec::{ChromaLayout, ColorMatrix, Picture, PictureSize};
use lectern_types::MediaKind;

use crate::camera::CameraScene;

/// Three minutes at 30 pictures a second, which take 17 GB at 1920x1080.
const MAX_PICTURE_COUNT: usize = 5400;

/// The decoded pictures of a video file.
pub struct VideoFile {
    /// Equal neighbors share one allocation. There is at least one picture.
    pictures: Vec<Arc<Picture>>,
    frame_interval: Duration,
}

impl VideoFile {
    /// Decodes `path`. Like a browser, it reduces pictures that exceed the largest size of `kind`.
    pub fn decode(path: &Path, kind: MediaKind) -> io::Result<Self> {
        Self::run_decoder(path, kind).map_err(|error| {
            io::Error::other(format!(
                "cannot decode {} with ffmpeg: {error}",
                path.display()
            ))
        })
    }

    /// Returns the number of pictures in one pass of the file.
    pub fn get_picture_count(&self) -> usize {
        self.pictures.len()
    }

    /// Returns picture number `index` of the endless loop.
    pub fn get_picture(&self, index: usize) -> &Arc<Picture> {
        &self.pictures[index % self.pictures.len()]
    }

    /// Returns the picture that the loop shows at `offset`.
    pub fn find_picture(&self, offset: Duration) -> &Arc<Picture> {
        self.get_picture(offset.div_duration_f64(self.frame_interval) as usize)
    }

    /// Returns whether picture number `index` of the loop differs from its predecessor.
    pub fn is_change(&self, index: usize) -> bool {
        index == 0 || !Arc::ptr_eq(self.get_picture(index), self.get_picture(index - 1))
    }

    /// Returns the time from the first picture to picture number `index` of the loop.
    pub fn get_offset(&self, index: usize) -> Duration {
        self.frame_interval * index as u32
    }

    fn run_decoder(path: &Path, kind: MediaKind) -> io::Result<Self> {
        let PictureSize { width, height } = match kind {
            MediaKind::Screen => PictureSize::FULL_HD,
            _ => CameraScene::SIZE,
        };
        let filter = format!(
            "scale='min({width},iw)':'min({height},ih)':force_original_aspect_ratio=decrease:force_divisible_by=2"
        );
        let mut error_log = tempfile::tempfile()?;
        let mut child = Command::new("ffmpeg")
            .args(["-nostdin", "-v", "error", "-i"])
            .arg(std::path::absolute(path)?)
            .args(["-map", "0:v:0", "-vf", &filter, "-pix_fmt", "yuv420p"])
            .args(["-f", "yuv4mpegpipe", "-"])
            .stdout(Stdio::piped())
            .stderr(error_log.try_clone()?)
            .spawn()?;
        let result = Self::read_stream(BufReader::new(child.stdout.take().expect("it is piped")));
        let is_success = child.wait()?.success();
        if let Some(file) = result?.filter(|_| is_success) {
            return Ok(file);
        }
        error_log.rewind()?;
        let message = io::read_to_string(error_log)?;
        Err(io::Error::other(
            message.lines().next().unwrap_or("it has no picture"),
        ))
    }

    /// Returns `None` if `input` has no picture.
    fn read_stream(input: impl Read) -> io::Result<Option<Self>> {
        let Ok(mut decoder) = y4m::decode(input) else {
            return Ok(None);
        };
        let size = PictureSize::new(decoder.get_width() as u32, decoder.get_height() as u32);
        let rate = decoder.get_framerate();
        let mut pictures = Vec::<Arc<Picture>>::new();
        while let Ok(frame) = decoder.read_frame() {
            if pictures.len() == MAX_PICTURE_COUNT {
                return Err(io::Error::other(format!(
                    "it has more than {MAX_PICTURE_COUNT} pictures"
                )));
            }
            let samples = [
                frame.get_y_plane(),
                frame.get_u_plane(),
                frame.get_v_plane(),
            ]
            .concat();
            let picture =
                Picture::try_from_yuv(size, &samples, ChromaLayout::Planar, ColorMatrix::Bt709)
                    .map_err(io::Error::other)?;
            let repetition = pictures.last().filter(|&last| **last == picture).cloned();
            pictures.push(repetition.unwrap_or_else(|| Arc::new(picture)));
        }
        Ok((!pictures.is_empty()).then(|| Self {
            pictures,
            frame_interval: Duration::from_secs(rate.den as u64) / rate.num as u32,
        }))
    }
}
