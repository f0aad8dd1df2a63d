//! Delivers each picture at its capture time.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::Duration;

use lectern_picture::Picture;
use lectern_types::{LocalTime, MediaKind};

use crate::change_filter::ChangeFilter;
use crate::shared::{Shared, spawn_thread};
use crate::timeline::MAX_PICTURE_LATENESS;

/// 1.5 s of pictures at 60 a second.
const QUEUE_LENGTH: usize = 90;
/// Camera pictures that are closer than this are a backlog, which would exceed the encoder's rate.
const MIN_PICTURE_INTERVAL: Duration = Duration::from_millis(12);

pub(crate) type PictureQueue = SyncSender<(LocalTime, Arc<Picture>)>;

/// Starts a thread that ends when the queue is closed and empty.
pub(crate) fn start_pacer(shared: Arc<Shared>, kind: MediaKind) -> io::Result<PictureQueue> {
    let (queue, pictures) = mpsc::sync_channel(QUEUE_LENGTH);
    spawn_thread("pacer", move || pace_pictures(&shared, kind, pictures))?;
    Ok(queue)
}

fn pace_pictures(shared: &Shared, kind: MediaKind, pictures: Receiver<(LocalTime, Arc<Picture>)>) {
    let mut filter = ChangeFilter::default();
    let mut previous_time = None;
    for (time, picture) in pictures {
        let is_admitted = match kind {
            MediaKind::Screen => filter.admit_picture(time, &picture),
            _ => previous_time
                .is_none_or(|previous_time| time >= previous_time + MIN_PICTURE_INTERVAL),
        };
        if is_admitted && shared.wait_until(time) {
            previous_time = Some(time);
            shared
                .sink
                .push_picture(kind, limit_lateness(shared, time), picture);
        }
    }
}

fn limit_lateness(shared: &Shared, time: LocalTime) -> LocalTime {
    time.max(shared.sink.read_time() - Duration::from_micros(MAX_PICTURE_LATENESS as u64))
}
