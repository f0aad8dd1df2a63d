//! An export that runs in the background.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::JoinHandle;

use serde::{Deserialize, Serialize};

use crate::catalog::has_extension;
use crate::chapters::Chapter;
use crate::error::ExportError;
use crate::ffmpeg::Workspace;
use crate::render::{Renderer, TOTAL_WORK};
use crate::seminar::Seminar;

/// Where and how a seminar is exported.
#[derive(Clone, Debug)]
pub struct ExportOptions {
    /// The MP4 file, which appears only when it is whole. Its directory holds the temporary files.
    pub output: PathBuf,
    /// Whether an existing `output` is replaced.
    pub may_overwrite: bool,
}

/// The result of a successful export.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportReport {
    /// The length of the video.
    pub video_ms: u64,
    /// The chapters, in order.
    pub chapters: Vec<Chapter>,
    /// One sentence for each damaged part that the video lacks.
    pub warnings: Vec<String>,
}

#[derive(Default)]
struct SharedState {
    completed_work: AtomicU64,
    is_cancelled: AtomicBool,
}

/// A running export. Dropping it cancels it, and waits until its temporary files are deleted.
pub struct ExportJob {
    state: Arc<SharedState>,
    video_ms: u64,
    thread: Option<JoinHandle<Result<ExportReport, ExportError>>>,
}

impl ExportJob {
    /// Checks the name of the output and starts the export.
    pub fn start(seminar: Seminar, options: ExportOptions) -> Result<Self, ExportError> {
        let output = std::path::absolute(&options.output)
            .map_err(ExportError::from_write(&options.output))?;
        if !has_extension(&output, "mp4") || output.is_dir() {
            return Err(ExportError::InvalidOutput(options.output));
        }
        if !options.may_overwrite && output.symlink_metadata().is_ok() {
            return Err(ExportError::OutputExists(options.output));
        }
        let video_ms = seminar.convert_to_video_ms(seminar.duration_ms);
        let state = Arc::<SharedState>::default();
        let thread_state = state.clone();
        let run_export = move || {
            let renderer = Renderer {
                seminar: &seminar,
                workspace: Workspace::create(&output, &thread_state.is_cancelled)?,
                completed_work: &thread_state.completed_work,
            };
            let (chapters, warnings) = renderer.render_video()?;
            renderer.persist_video(&output, options.may_overwrite)?;
            thread_state
                .completed_work
                .store(u64::MAX, Ordering::Relaxed);
            Ok(ExportReport {
                video_ms,
                chapters,
                warnings,
            })
        };
        let thread = std::thread::Builder::new()
            .name("export".into())
            .spawn(run_export);
        let thread = thread.map_err(|error| ExportError::Thread(error.to_string()))?;
        Ok(Self {
            state,
            video_ms,
            thread: Some(thread),
        })
    }

    /// Returns the completed fraction, which grows from 0 to 1.
    pub fn get_progress(&self) -> f64 {
        let completed_work = self.state.completed_work.load(Ordering::Relaxed);
        (completed_work as f64 / (TOTAL_WORK * self.video_ms.max(1)) as f64).min(1.0)
    }

    /// Returns whether [`Self::wait_for_result`] would return at once.
    pub fn is_finished(&self) -> bool {
        self.thread.as_ref().is_none_or(JoinHandle::is_finished)
    }

    /// Makes the export end soon with [`ExportError::Cancelled`]. Does not wait.
    pub fn cancel_export(&self) {
        self.state.is_cancelled.store(true, Ordering::Relaxed);
    }

    /// Waits for the end of the export.
    pub fn wait_for_result(mut self) -> Result<ExportReport, ExportError> {
        let result = self.thread.take().and_then(|thread| thread.join().ok());
        result.unwrap_or_else(|| Err(ExportError::Thread("it panicked".into())))
    }
}

impl Drop for ExportJob {
    fn drop(&mut self) {
        self.cancel_export();
        _ = self.thread.take().map(JoinHandle::join);
    }
}
