//! Video files that stand in for a camera or a shared window.

use std::path::Path;

use lectern_types::{MediaKind, ScreenContent};

use super::{Action, Scenario, StationSet};

const VIDEO_EXTENSIONS: [&str; 17] = [
    "264", "avi", "flv", "h264", "ivf", "m4v", "mkv", "mov", "mp4", "mpeg", "mpg", "mts", "nut",
    "ogv", "ts", "webm", "y4m",
];

/// Returns the path of `screen` if it has the extension of a video file. Any other path is a deck's.
pub fn find_video_file(screen: &ScreenContent) -> Option<&Path> {
    let ScreenContent::Directory(path) = screen else {
        return None;
    };
    let extension = path.extension()?.to_str()?.to_ascii_lowercase();
    VIDEO_EXTENSIONS.contains(&&*extension).then_some(path)
}

impl Scenario {
    /// Iterates over each video file that an event names, with its medium and the event's stations.
    pub fn iter_video_files(&self) -> impl Iterator<Item = (MediaKind, &Path, &StationSet)> {
        self.events.iter().flat_map(|event| {
            let camera = match &event.action {
                Action::RequestFloor { camera, .. } => camera.as_deref(),
                Action::SetCamera { camera } => Some(camera.as_path()),
                _ => None,
            };
            let screen = event.action.screen().and_then(find_video_file);
            [(MediaKind::Video, camera), (MediaKind::Screen, screen)]
                .into_iter()
                .filter_map(|(kind, path)| Some((kind, path?, &event.stations)))
        })
    }
}
