//! Encodes a video file in virtual time, with the pipelines of a live camera and a shared window.

use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use lectern_codec::{
    CodecError, LivePicture, LiveScreenSource, MediaSource, Picture, Pipeline, Source,
    create_pipeline,
};
use lectern_generator::{ClipEntry, PsnrMeter, VideoFile};
use lectern_types::{LocalTime, MediaKind, MediaRates, PictureCodec};

/// A video file joined to its encoder.
pub(crate) struct FileEncoder {
    file: VideoFile,
    kind: MediaKind,
    source: PendingPicture,
    pipeline: Box<dyn Pipeline>,
    /// The end of what has been encoded.
    time: LocalTime,
}

impl FileEncoder {
    pub fn open(
        path: &Path,
        kind: MediaKind,
        rates: MediaRates,
        codec: PictureCodec,
    ) -> Result<Self> {
        let (source, time) = (PendingPicture::default(), LocalTime::default());
        let media_source = match kind {
            MediaKind::Screen => MediaSource::LiveScreen(Box::new(source.clone())),
            _ => MediaSource::Video(Box::new(source.clone())),
        };
        let mut pipeline = create_pipeline(media_source, time, rates)?;
        pipeline.set_codec(codec);
        Ok(Self {
            file: VideoFile::decode(path, kind)?,
            kind,
            source,
            pipeline,
            time,
        })
    }

    /// Returns the duration of the fewest whole passes of the file that last for `min_duration`.
    pub fn round_up_to_passes(&self, min_duration: Duration) -> Duration {
        let pass_duration = self.file.get_offset(self.file.get_picture_count());
        pass_duration * min_duration.div_duration_f64(pass_duration).ceil() as u32
    }

    /// Continues the stream with the first `duration` of the file's loop, from a keyframe.
    pub fn record_entries(&mut self, duration: Duration) -> Result<Vec<ClipEntry>> {
        let (start, file, pipeline) = (self.time, &self.file, &mut self.pipeline);
        let (mut entries, mut meter) = (Vec::new(), PsnrMeter::new()?);
        pipeline.request_keyframe(start);
        for index in (0..).take_while(|&index| file.get_offset(index) < duration) {
            let offset = file.get_offset(index);
            if self.kind == MediaKind::Video || file.is_change(index) {
                *self.source.lock_picture() = Some(LivePicture {
                    capture_time: start + offset,
                    picture: file.get_picture(index).clone(),
                    is_scene_change: false,
                    content_id: None,
                });
            }
            let mut change =
                (self.kind == MediaKind::Screen && file.is_change(index)).then(|| ClipEntry {
                    offset,
                    change: Some(format!("picture {index}")),
                    ..ClipEntry::default()
                });
            self.time = start + file.get_offset(index + 1);
            pipeline.render()?;
            while let Some(time) = pipeline
                .get_next_capture_time()
                .filter(|&time| time < self.time)
            {
                let mut entry =
                    ClipEntry::from_capture(time - start, pipeline.encode()?, &mut meter)?;
                entry.change = change
                    .take_if(|_| entry.offset <= offset)
                    .and_then(|change| change.change);
                entries.extend(change.take());
                entries.push(entry);
                pipeline.render()?;
            }
            entries.extend(change);
        }
        Ok(entries)
    }
}

/// The picture that the pipeline has not taken yet.
#[derive(Clone, Default)]
struct PendingPicture(Arc<Mutex<Option<LivePicture>>>);

impl PendingPicture {
    fn lock_picture(&self) -> MutexGuard<'_, Option<LivePicture>> {
        self.0.lock().expect("no code panics with the lock held")
    }
}

impl LiveScreenSource for PendingPicture {
    fn poll_picture(&mut self) -> Option<LivePicture> {
        self.lock_picture().take()
    }
}

impl Source<Arc<Picture>> for PendingPicture {
    fn get_next_capture_time(&self) -> Option<LocalTime> {
        Some(self.lock_picture().as_ref()?.capture_time)
    }

    fn read_media(&mut self) -> Result<Arc<Picture>, CodecError> {
        let pending = self.lock_picture().clone();
        Ok(pending.expect("a capture time was returned").picture)
    }

    fn advance(&mut self) {
        self.lock_picture().take();
    }

    fn is_live(&self) -> bool {
        true
    }
}
