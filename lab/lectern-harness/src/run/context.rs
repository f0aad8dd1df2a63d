//! The state that the threads of a run share.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use lectern_bus::Bus;
use lectern_generator::VideoFile;
use lectern_types::MediaKind;

use super::disks::Disks;
use super::sender_cores::SenderCores;
use crate::observer::Observers;
use crate::runner_log::RunnerLog;
use crate::studio::StudioConfig;
use crate::{ProcessGroup, RunConfig, Scheduling, StationLauncher, StationPorts};

pub struct RunContext<'a> {
    pub config: &'a RunConfig,
    /// The stations of this host, by index.
    pub ports: BTreeMap<usize, StationPorts>,
    /// The studios of those that have an outside encoder.
    pub studios: BTreeMap<usize, StudioConfig>,
    /// The decoded video files that those stations play.
    pub video_files: BTreeMap<(MediaKind, PathBuf), Arc<VideoFile>>,
    /// The first failure of a studio or of an upload.
    pub source_error: OnceLock<anyhow::Error>,
    pub sender_cores: SenderCores,
    pub disks: Disks,
    pub launcher: StationLauncher,
    pub process_group: ProcessGroup,
    pub scheduling: Scheduling,
    pub observers: Observers,
    pub bus: &'a Bus,
    pub log: RunnerLog,
}

impl RunContext<'_> {
    /// Returns a video file that the scenario gives to a station of this host.
    pub fn get_video_file(&self, kind: MediaKind, path: &Path) -> &Arc<VideoFile> {
        &self.video_files[&(kind, path.to_owned())]
    }
}
