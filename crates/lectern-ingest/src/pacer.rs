//! Delivers each picture at its capture time.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::time::Duration;

use lectern_picture::Picture;
use lectern_types::{LocalTime, MediaKind};

use crate::change_filter::ChangeFilter;
use crate::shared::{Shared, spawn_thread};
use crate::timeline::MAX_PICTURE_LATENESS;

/// 1.5 s of pictures at 60 a second.
const QUEUE_LENGTH: usize = 90;
/// A camera below 12 pictures a second is repeated, because its encoder counts frames between keyframes.
const REPETITION_INTERVAL: Duration = Duration::from_millis(85);
const MAX_REPETITION_COUNT: usize = 25;
/// Pictures that are closer than this are a backlog, which would exceed the encoder's rate.
const MIN_PICTURE_INTERVAL: Duration = Duration::from_millis(12);

pub(crate) type PictureQueue = SyncSender<(LocalTime, Arc<Picture>)>;

/// Starts a thread that ends when `shared` is stopped or the queue is closed and empty.
pub(crate) fn start_pacer(shared: Arc<Shared>, kind: MediaKind) -> io::Result<PictureQueue> {
    let (queue, pictures) = mpsc::sync_channel(QUEUE_LENGTH);
    spawn_thread("pacer", move || match kind {
        MediaKind::Screen => pace_screen(&shared, &pictures),
        _ => pace_camera(&shared, &pictures),
    })?;
    Ok(queue)
}

fn pace_screen(shared: &Shared, pictures: &Receiver<(LocalTime, Arc<Picture>)>) {
    let mut filter = ChangeFilter::default();
    for (time, picture) in pictures {
        if filter.admit_picture(time, &picture) {
            if !shared.wait_until(time) {
                return;
            }
            let time = limit_lateness(shared, time);
            shared.sink.push_picture(MediaKind::Screen, time, picture);
        }
    }
}

fn pace_camera(shared: &Shared, pictures: &Receiver<(LocalTime, Arc<Picture>)>) {
    let mut previous: Option<(LocalTime, Arc<Picture>)> = None;
    let mut next = None;
    let mut repetition_count = 0;
    while shared.is_running() {
        if next.is_none() {
            next = match pictures.recv_timeout(REPETITION_INTERVAL) {
                Err(RecvTimeoutError::Disconnected) => return,
                result => result.ok(),
            };
        }
        let repetition = previous
            .clone()
            .filter(|_| repetition_count < MAX_REPETITION_COUNT)
            .map(|(time, picture)| (time + REPETITION_INTERVAL, picture));
        let is_due = |(time, _): &mut (LocalTime, _)| {
            let repetition_time = repetition.as_ref().map(|(time, _)| *time);
            repetition_time.is_none_or(|repetition_time| *time <= repetition_time)
        };
        let due_picture = next.take_if(is_due);
        repetition_count = due_picture.as_ref().map_or(repetition_count + 1, |_| 0);
        if let Some((time, picture)) = due_picture.or(repetition) {
            let is_backlog =
                |(previous_time, _): &(LocalTime, _)| time - *previous_time < MIN_PICTURE_INTERVAL;
            if !previous.as_ref().is_some_and(is_backlog) && shared.wait_until(time) {
                previous = Some((time, picture.clone()));
                shared
                    .sink
                    .push_picture(MediaKind::Video, limit_lateness(shared, time), picture);
            }
        }
    }
}

fn limit_lateness(shared: &Shared, time: LocalTime) -> LocalTime {
    time.max(shared.sink.read_time() - Duration::from_micros(MAX_PICTURE_LATENESS as u64))
}
