//! Delivers decoded frames to the sink: sound ahead of its capture time, and each picture at it.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::Duration;

use lectern_picture::Picture;
use lectern_types::{LocalTime, MediaKind, MediaSet};

use crate::change_filter::ChangeFilter;
use crate::ffmpeg::frames::{Frame, Media};
use crate::shared::{POLL_INTERVAL, Shared, spawn_thread};
use crate::timing::MAX_PICTURE_LATENESS;
use crate::track::Track;

/// The pictures that are decoded ahead. Later ones wait in compressed form.
const QUEUE_LENGTH: usize = 20;
/// Camera pictures that are closer than this are a backlog, which would exceed the encoder's rate.
const MIN_PICTURE_INTERVAL: Duration = Duration::from_millis(12);

/// The output of one medium, which outlives its decoders.
#[derive(Clone)]
pub(crate) struct Output {
    pub shared: Arc<Shared>,
    pub kind: MediaKind,
    /// Each picture with its time at the source. `None` for sound.
    picture_queue: Option<SyncSender<(i64, Picture)>>,
}

impl Output {
    pub fn start(shared: &Arc<Shared>, kind: MediaKind) -> io::Result<Self> {
        let mut picture_queue = None;
        if kind != MediaKind::Audio {
            let (shared, (queue, pictures)) = (shared.clone(), mpsc::sync_channel(QUEUE_LENGTH));
            spawn_thread("pacer", move || pace_pictures(&shared, kind, pictures))?;
            picture_queue = Some(queue);
        }
        Ok(Self {
            shared: shared.clone(),
            kind,
            picture_queue,
        })
    }

    pub fn get_track(&self) -> Track {
        self.kind.into()
    }

    /// Blocks while the queue of pictures is full.
    pub fn deliver_frame(&self, frame: Frame) {
        match frame.media {
            Media::Sound(samples) => {
                let time = self
                    .shared
                    .get_capture_time(Track::Sound, frame.time_micros);
                self.shared.record_frame(self.kind, time);
                self.shared.sink.push_samples(time, &samples);
            }
            Media::Picture(picture) => {
                if let Some(queue) = &self.picture_queue {
                    _ = queue.send((frame.time_micros, picture));
                }
            }
        }
    }
}

fn pace_pictures(shared: &Shared, kind: MediaKind, pictures: Receiver<(i64, Picture)>) {
    // A live screen with nothing to keep in sync with is sent as it arrives.
    let is_urgent =
        !shared.location.is_file() && shared.media == MediaSet::from_iter([MediaKind::Screen]);
    let get_capture_time = |time_micros| match is_urgent {
        true => shared.sink.read_time(),
        false => limit_lateness(shared, shared.get_capture_time(Track::Picture, time_micros)),
    };
    let mut filter = ChangeFilter::default();
    let mut previous_time = None;
    for (time_micros, picture) in pictures {
        let (picture, mut time) = (Arc::new(picture), get_capture_time(time_micros));
        shared.record_frame(kind, time);
        let is_admitted = match kind {
            MediaKind::Screen => filter.admit_picture(time, &picture),
            _ => previous_time
                .is_none_or(|previous_time| time >= previous_time + MIN_PICTURE_INTERVAL),
        };
        // The offset may change during the wait. A picture that is dropped waits too, or a still
        // film would be decoded at full speed.
        while let now = shared.sink.read_time()
            && time > now
        {
            if !shared.wait_until(time.min(now + POLL_INTERVAL)) {
                return;
            }
            time = get_capture_time(time_micros);
        }
        if is_admitted {
            let time = previous_time.map_or(time, |previous_time| time.max(previous_time));
            previous_time = Some(time);
            shared.sink.push_picture(kind, time, picture);
        }
    }
}

fn limit_lateness(shared: &Shared, time: LocalTime) -> LocalTime {
    time.max(shared.sink.read_time() - Duration::from_micros(MAX_PICTURE_LATENESS as u64))
}
