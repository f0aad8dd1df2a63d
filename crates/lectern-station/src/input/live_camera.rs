//! The source of a camera whose pictures another thread pushes.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::Waker;

use lectern_codec::{CodecError, MediaSource, Picture, Source, SourceFactory, SourceRequest};
use lectern_types::LocalTime;

/// Older pictures are too late to be encoded.
const QUEUE_LENGTH: usize = 8;

type PictureQueue = Mutex<VecDeque<(LocalTime, Arc<Picture>)>>;

/// Passes pictures to the most recently opened source.
#[derive(Default)]
pub(crate) struct PushedCamera(Mutex<Option<(CameraSource, Waker)>>);

impl PushedCamera {
    pub fn push_picture(&self, capture_time: LocalTime, picture: Arc<Picture>) {
        let Some((source, waker)) = &*lock_mutex(&self.0) else {
            return;
        };
        let mut pictures = lock_mutex(&source.pictures);
        // The encoder may be reading the first picture, so the second is the one to drop.
        if pictures.len() >= QUEUE_LENGTH {
            pictures.remove(1);
        }
        if capture_time >= source.start {
            pictures.push_back((capture_time, picture));
            waker.wake_by_ref();
        }
    }
}

impl SourceFactory for PushedCamera {
    fn open_source(&self, request: &SourceRequest) -> Result<MediaSource, CodecError> {
        let source = CameraSource {
            start: request.start,
            pictures: Arc::default(),
        };
        *lock_mutex(&self.0) = Some((source.clone(), request.waker.clone()));
        Ok(MediaSource::Video(Box::new(source)))
    }
}

#[derive(Clone)]
struct CameraSource {
    start: LocalTime,
    pictures: Arc<PictureQueue>,
}

impl Source<Arc<Picture>> for CameraSource {
    fn get_next_capture_time(&self) -> Option<LocalTime> {
        Some(lock_mutex(&self.pictures).front()?.0)
    }

    fn read_media(&mut self) -> Result<Arc<Picture>, CodecError> {
        let picture = lock_mutex(&self.pictures).front().cloned();
        Ok(picture.expect("a capture time was returned").1)
    }

    fn advance(&mut self) {
        lock_mutex(&self.pictures).pop_front();
    }

    fn is_live(&self) -> bool {
        true
    }
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
