//! A station's recorded seminars, and the videos that it has made of them.
//!
//! A video is named after its seminar's ID and byte count, so that it is never taken for the video
//! of a seminar that has grown since.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::error::{ExportError, Result};
use crate::pins::Pins;
use crate::worker::{Message, Worker, get_report_path};
use crate::{Catalog, ExportReport, Listing, Seminar};

pub(crate) const VIDEO_DIRECTORY_NAME: &str = "videos";

/// What exists of the video of one seminar.
#[derive(Debug)]
pub enum VideoState {
    /// There is none.
    Missing,
    /// There is only one of an earlier, shorter state of the seminar.
    Outdated,
    /// It is being made. The fraction grows from 0 to 1.
    Exporting(f64),
    /// The last export failed with this message.
    Failed(String),
    /// It covers the whole seminar.
    Ready {
        /// The MP4 file.
        path: PathBuf,
        /// Its length.
        byte_count: u64,
        /// Differs between any two videos of the seminar. See [`compute_revision`].
        revision: u64,
        /// Its chapters and warnings.
        report: ExportReport,
    },
}

/// Identifies a video file by the time at which it was written, and by its length.
pub fn compute_revision(metadata: &fs::Metadata) -> u64 {
    let time_us = metadata.mtime() * 1_000_000 + metadata.mtime_nsec() / 1000;
    (time_us as u64).wrapping_add(metadata.len())
}

/// One recording directory. Its methods wait for the disk. It has no thread unless it is exporting.
pub struct Archive {
    /// The station's limit on the directory, if it has one.
    pub quota_mib: Option<u64>,
    directory: PathBuf,
    catalog: Catalog,
    video_directory: PathBuf,
    program: PathBuf,
    /// The ID of the seminar that was exported last, and its worker.
    export: Option<(String, Worker)>,
    /// The seminar ID, seminar byte count and path of each video, as of the last listing.
    videos: Vec<(String, u64, PathBuf)>,
}

impl Archive {
    /// Does not read `directory`. `program` has the subcommand [`crate::WORKER_SUBCOMMAND`].
    pub fn new(directory: &Path, program: PathBuf, quota_mib: Option<u64>) -> Self {
        Self {
            quota_mib,
            directory: directory.into(),
            catalog: Catalog::new(directory),
            video_directory: directory.join(VIDEO_DIRECTORY_NAME),
            program,
            export: None,
            videos: Vec::new(),
        }
    }

    /// Lists the seminars, to which the other methods apply.
    pub fn list_seminars(&mut self) -> Result<Listing> {
        let entries = self.video_directory.read_dir().into_iter().flatten();
        let videos = entries.flatten().filter_map(|entry| {
            let name = entry.file_name().into_string().ok()?;
            let (id, byte_count) = name.strip_suffix(".mp4")?.split_once('_')?;
            Some((id.into(), byte_count.parse().ok()?, entry.path()))
        });
        self.videos = videos.collect();
        let listing = self.catalog.list_seminars()?;
        for seminar in &listing.seminars {
            self.remove_replaced_videos(seminar);
        }
        Ok(listing)
    }

    /// Returns whether the quota keeps `seminar`. It keeps every one while the pins cannot be read.
    pub fn is_pinned(&self, seminar: &Seminar) -> bool {
        Pins::load(&self.directory).map_or(true, |pins| pins.is_pinned(seminar))
    }

    /// Keeps `seminar` from the quota, or stops doing so.
    pub fn set_pinned(&self, seminar: &Seminar, is_pinned: bool) -> Result<()> {
        Pins::load(&self.directory)?.set_pinned(seminar, is_pinned)
    }

    /// An outdated video stays until one that lacks nothing replaces it.
    fn remove_replaced_videos(&self, seminar: &Seminar) {
        for path in self.list_outdated_videos(seminar) {
            if matches!(self.read_video(seminar), Some(VideoState::Ready { report, .. }) if report.warnings.is_empty())
            {
                _ = fs::remove_file(get_report_path(path));
                _ = fs::remove_file(path);
            }
        }
    }

    /// Returns what exists of the video of `seminar` as it is now.
    pub fn get_video_state(&self, seminar: &Seminar) -> VideoState {
        let export = self.export.as_ref();
        let export = export.filter(|(id, _)| *id == seminar.get_id());
        match export.map(|(_, worker)| worker.get_last_message()) {
            Some(Message::Progress(fraction)) => return VideoState::Exporting(fraction),
            Some(Message::Error(message)) => return VideoState::Failed(message),
            Some(Message::Finished) | None => {}
        }
        match self.read_video(seminar) {
            Some(state) => state,
            None if self.list_outdated_videos(seminar).next().is_some() => VideoState::Outdated,
            None => VideoState::Missing,
        }
    }

    /// Starts to make the video of `seminar`, unless it is being made,
    /// or exists and lacks nothing.
    pub fn start_export(&mut self, seminar: &Seminar) -> Result<()> {
        match self.get_video_state(seminar) {
            VideoState::Exporting(_) => return Ok(()),
            VideoState::Ready { report, .. } if report.warnings.is_empty() => return Ok(()),
            _ => {}
        }
        if seminar.is_growing() {
            return Err(ExportError::StillRecording);
        }
        if let Some((id, worker)) = &self.export
            && let Message::Progress(_) = worker.get_last_message()
        {
            return Err(ExportError::Busy(id.clone()));
        }
        let worker = Worker::spawn(&self.program, seminar, &self.get_video_path(seminar));
        self.export = Some((seminar.get_id(), worker.map_err(ExportError::Worker)?));
        Ok(())
    }

    /// Cancels the export of the seminar `id`, or forgets its failure. Does not wait.
    pub fn cancel_export(&mut self, id: &str) {
        self.export.take_if(|(export_id, _)| export_id == id);
    }

    fn get_video_path(&self, seminar: &Seminar) -> PathBuf {
        let name = format!("{}_{}.mp4", seminar.get_id(), seminar.count_bytes());
        self.video_directory.join(name)
    }

    /// The report is written last, and does not parse unless it is whole.
    fn read_video(&self, seminar: &Seminar) -> Option<VideoState> {
        let path = self.get_video_path(seminar);
        let metadata = path.metadata().ok()?;
        Some(VideoState::Ready {
            byte_count: metadata.len(),
            revision: compute_revision(&metadata),
            report: serde_json::from_slice(&fs::read(get_report_path(&path)).ok()?).ok()?,
            path,
        })
    }

    /// A video of more bytes is not among them: it may be the only copy of a deleted turn.
    fn list_outdated_videos(&self, seminar: &Seminar) -> impl Iterator<Item = &PathBuf> {
        let (seminar_id, seminar_byte_count) = (seminar.get_id(), seminar.count_bytes());
        (self.videos.iter())
            .filter(move |(id, byte_count, _)| {
                *id == seminar_id && *byte_count < seminar_byte_count
            })
            .map(|(_, _, path)| path)
    }
}
