//! Delivers decoded frames to the sink: sound ahead of its capture time, and each picture at it.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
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

pub(crate) const DAMAGE_MESSAGE: &str =
    "a picture is incomplete or damaged, so the previous one stays until the next keyframe";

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
            spawn_thread("pacer", move || {
                Pacer::new(&shared, kind).pace_pictures(pictures)
            })?;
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
                let selection = self.shared.lock_selection(self.kind);
                if selection.contains_frame(frame.time_micros) {
                    self.shared.sink.push_samples(time, &samples);
                }
            }
            Media::DamagedPicture => self
                .shared
                .report_failure(&[Track::Picture], DAMAGE_MESSAGE),
            Media::Picture(picture) => {
                if let Some(queue) = &self.picture_queue {
                    _ = queue.send((frame.time_micros, picture));
                }
            }
        }
    }
}

struct Pacer<'a> {
    shared: &'a Shared,
    kind: MediaKind,
    filter: ChangeFilter,
    /// The start of the selection that `filter` belongs to.
    selection_time: Option<LocalTime>,
    /// The newest picture of a screen and its time at the source, if `filter` may yet admit it.
    deferred_picture: Option<(i64, Arc<Picture>)>,
    previous_time: Option<LocalTime>,
}

impl<'a> Pacer<'a> {
    fn new(shared: &'a Shared, kind: MediaKind) -> Self {
        Self {
            shared,
            kind,
            filter: ChangeFilter::default(),
            selection_time: None,
            deferred_picture: None,
            previous_time: None,
        }
    }

    fn pace_pictures(mut self, pictures: Receiver<(i64, Picture)>) {
        while self.shared.is_running() {
            match pictures.recv_timeout(POLL_INTERVAL) {
                Ok((time_micros, picture)) => self.pace_picture(time_micros, Arc::new(picture)),
                Err(RecvTimeoutError::Timeout) => self.offer_deferred_picture(),
                Err(RecvTimeoutError::Disconnected) if self.deferred_picture.is_none() => return,
                Err(RecvTimeoutError::Disconnected) => {
                    std::thread::sleep(POLL_INTERVAL);
                    self.offer_deferred_picture();
                }
            }
        }
    }

    fn get_capture_time(&self, time_micros: i64) -> LocalTime {
        let shared = self.shared;
        // A live screen with nothing to keep in sync with is sent as it arrives.
        let is_urgent =
            !shared.location.is_file() && shared.media == MediaSet::from_iter([MediaKind::Screen]);
        match is_urgent {
            true => shared.sink.read_time(),
            false => limit_lateness(shared, shared.get_capture_time(Track::Picture, time_micros)),
        }
    }

    fn pace_picture(&mut self, time_micros: i64, picture: Arc<Picture>) {
        let mut time = self.get_capture_time(time_micros);
        self.shared.record_frame(self.kind, time);
        // The offset may change during the wait. A picture that is dropped waits too, or a still
        // film would be decoded at full speed.
        while let now = self.shared.sink.read_time()
            && time > now
        {
            self.offer_deferred_picture();
            if !self.shared.wait_until(time.min(now + POLL_INTERVAL)) {
                return;
            }
            time = self.get_capture_time(time_micros);
        }
        self.offer_picture(time, time_micros, picture);
    }

    /// A source that sends only changes may send no other picture.
    fn offer_deferred_picture(&mut self) {
        let now = self.shared.sink.read_time();
        if !self.filter.is_deferring(now)
            && let Some((time_micros, picture)) = self.deferred_picture.take()
        {
            self.offer_picture(now, time_micros, picture);
        }
    }

    fn offer_picture(&mut self, time: LocalTime, time_micros: i64, picture: Arc<Picture>) {
        self.deferred_picture = None;
        let selection = *self.shared.lock_selection(self.kind);
        if !selection.contains_frame(time_micros) {
            return;
        }
        if std::mem::replace(&mut self.selection_time, selection.start_time) != selection.start_time
        {
            self.filter = ChangeFilter::default();
        }
        let is_admitted = match self.kind {
            MediaKind::Screen => self.filter.admit_picture(time, &picture),
            _ => {
                (self.previous_time).is_none_or(|previous| time >= previous + MIN_PICTURE_INTERVAL)
            }
        };
        if !is_admitted {
            self.deferred_picture =
                (self.filter.is_deferring(time)).then_some((time_micros, picture));
            return;
        }
        let time = self
            .previous_time
            .map_or(time, |previous| time.max(previous));
        self.previous_time = Some(time);
        let selection = self.shared.lock_selection(self.kind);
        if selection.start_time == self.selection_time {
            self.shared.sink.push_picture(self.kind, time, picture);
        }
    }
}

fn limit_lateness(shared: &Shared, time: LocalTime) -> LocalTime {
    time.max(shared.sink.read_time() - Duration::from_micros(MAX_PICTURE_LATENESS as u64))
}
