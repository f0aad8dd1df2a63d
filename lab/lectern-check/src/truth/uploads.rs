//! What the runner logged about the video files that it played into a process.

use std::path::PathBuf;

use lectern_trace::Micros;

use crate::timeline::Timeline;

/// The uploads to one process.
#[derive(Debug, Default)]
pub struct Uploads {
    /// The file that replaces the generated camera.
    pub camera: Timeline<Option<PathBuf>>,
    pub screen_changes: Vec<Micros>,
    /// The times of the camera pictures for which the process was not ready.
    pub skipped_camera_times: Vec<Micros>,
}
