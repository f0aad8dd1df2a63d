//! The steps of an export.

use std::cmp::Reverse;
use std::fs::File;
use std::num::NonZero;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use lectern_files::rename_without_replacing;
use rayon::prelude::*;

use crate::audio::{AUDIO_FILE, SpeechTicks, mix_audio};
use crate::chapters::{Chapter, SlideFinder, format_metadata};
use crate::error::{ExportError, Result};
use crate::ffmpeg::Workspace;
use crate::overlay::format_overlay;
use crate::plan::{Segment, plan_segments};
use crate::seminar::{Seminar, TICK_MS, format_duration, get_length};
use crate::turn::Turn;
use crate::video::{SegmentFiles, render_segment};

/// Each worker is a process of about 300 MB.
const MAX_WORKER_COUNT: usize = 8;
/// The approximate shares in the time of an export, in percent. Joining the parts is the rest.
const AUDIO_WORK: u64 = 10;
const VIDEO_WORK: u64 = 88;
pub(crate) const TOTAL_WORK: u64 = 100;
const OUTPUT_FILE: &str = "output.mp4";

pub(crate) struct Renderer<'a> {
    pub seminar: &'a Seminar,
    pub workspace: Workspace<'a>,
    /// Grows by `TOTAL_WORK` for each ms of the video.
    pub completed_work: &'a AtomicU64,
}

impl Renderer<'_> {
    /// Renders the video in the workspace, and returns its chapters and the warnings.
    pub(crate) fn render_video(&self) -> Result<(Vec<Chapter>, Vec<String>)> {
        let turns = self.load_turns()?;
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let worker_count = core_count.min(MAX_WORKER_COUNT);
        let segments = plan_segments(self.seminar, &turns, worker_count);
        let speech_ticks = retry_if_killed(|| {
            self.completed_work.store(0, Ordering::Relaxed);
            mix_audio(&self.workspace, &turns, &segments, || {
                self.add_work(AUDIO_WORK * TICK_MS)
            })
        })?;

        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(worker_count)
            .build();
        let pool = pool.map_err(|error| ExportError::Thread(error.to_string()))?;
        // Short segments come last, so that the workers finish together.
        let mut queue: Vec<_> = segments.iter().enumerate().collect();
        queue.sort_by_key(|(_, segment)| Reverse(get_length(&segment.range_ms)));
        let segment_warnings: Vec<_> = pool.install(|| {
            (queue.into_iter().par_bridge())
                .map(|(index, segment)| {
                    self.render_part(&SegmentFiles(index), segment, &turns, &speech_ticks)
                })
                .collect::<Result<_>>()
        })?;
        let chapters = retry_if_killed(|| self.join_parts(&segments, &turns))?;

        let file_warnings = turns.into_iter().flat_map(Turn::into_warnings);
        let warnings = file_warnings.chain(segment_warnings.into_iter().flatten());
        Ok((chapters, warnings.collect()))
    }

    /// Gives the rendered video its name once it is on the disk.
    pub(crate) fn persist_video(&self, output: &Path, may_overwrite: bool) -> Result<()> {
        let convert_error = ExportError::from_write(output);
        let path = self.workspace.get_path(OUTPUT_FILE);
        File::open(&path)
            .and_then(|file| file.sync_all())
            .map_err(&convert_error)?;
        let result = match may_overwrite {
            true => std::fs::rename(&path, output),
            false => rename_without_replacing(&path, output),
        };
        result.map_err(&convert_error)?;
        sync_directory_entry(output).map_err(&convert_error)
    }

    fn load_turns(&self) -> Result<Vec<Turn>> {
        let mut turns = Vec::new();
        for file in &self.seminar.files {
            self.workspace.check_cancellation()?;
            let turn = Turn::load(self.seminar, file, &mut turns)?;
            turns.push(turn);
        }
        Ok(turns)
    }

    /// Renders one segment. Returns a warning if its pictures cannot be decoded.
    fn render_part(
        &self,
        files: &SegmentFiles,
        segment: &Segment,
        turns: &[Turn],
        speech_ticks: &SpeechTicks,
    ) -> Result<Option<String>> {
        let overlay = format_overlay(segment, &self.seminar.title, turns, speech_ticks);
        self.workspace
            .write_file(&files.get_overlay_name(), Ok(overlay))?;
        let pictures: Vec<_> = segment.layout.list_pictures().collect();
        let screen = segment.layout.screen;
        let has_thumbnails =
            screen.is_some_and(|screen| !turns[screen.turn_index].has_scene_changes());
        let render_pictures = || {
            render_segment(
                &self.workspace,
                files,
                segment,
                turns,
                &pictures,
                has_thumbnails,
            )
        };
        // Only a failure that recurs can be the fault of the recording.
        let result = render_pictures().or_else(|error| match error {
            ExportError::Ffmpeg(_) | ExportError::FfmpegKilled(_) => render_pictures(),
            _ => Err(error),
        });
        let start = format_duration(self.seminar.convert_to_video_ms(segment.range_ms.start));
        let duration = format_duration(get_length(&segment.range_ms));
        let warning = match result {
            // A fault of ffmpeg recurs without the pictures.
            Err(error @ ExportError::Ffmpeg(_)) => {
                render_segment(&self.workspace, files, segment, turns, &[], false)?;
                Some(format!(
                    "the video has no pictures for {duration} from {start}: {error}"
                ))
            }
            has_damage => has_damage?
                .then(|| format!("the video has damaged pictures within {duration} from {start}")),
        };
        self.add_work(VIDEO_WORK * get_length(&segment.range_ms));
        Ok(warning)
    }

    fn join_parts(&self, segments: &[Segment], turns: &[Turn]) -> Result<Vec<Chapter>> {
        let mut list = String::new();
        let mut slide_finder = SlideFinder::default();
        for (index, segment) in segments.iter().enumerate() {
            let files = SegmentFiles(index);
            list += &format!(
                "file {}\nduration {}ms\n",
                files.get_video_name(),
                get_length(&segment.range_ms)
            );
            // Only some segments have thumbnails.
            let thumbnails = std::fs::read(self.workspace.get_path(&files.get_thumbnails_name()));
            slide_finder.add_segment(segment, turns, &thumbnails.unwrap_or_default());
        }
        self.workspace.write_file("list.txt", Ok(list))?;
        let chapters = slide_finder.list_chapters(self.seminar);
        let metadata = format_metadata(self.seminar, &chapters);
        self.workspace.write_file("metadata.txt", Ok(metadata))?;
        self.workspace.run_ffmpeg(&format!(
            "-xerror -f concat -i list.txt -i {AUDIO_FILE} -f ffmetadata -i metadata.txt -map 0:v -map 1:a \
            -map_metadata 2 -map_chapters 2 -c copy -movflags +faststart {OUTPUT_FILE}"
        ))?;
        Ok(chapters)
    }

    fn add_work(&self, work: u64) {
        self.completed_work.fetch_add(work, Ordering::Relaxed);
    }
}

/// Makes the name of the file at the absolute `path` survive a power cut.
pub(crate) fn sync_directory_entry(path: &Path) -> std::io::Result<()> {
    File::open(path.parent().unwrap_or(path))?.sync_all()
}

fn retry_if_killed<T>(run_step: impl Fn() -> Result<T>) -> Result<T> {
    run_step().or_else(|error| match error {
        ExportError::FfmpegKilled(_) => run_step(),
        _ => Err(error),
    })
}
