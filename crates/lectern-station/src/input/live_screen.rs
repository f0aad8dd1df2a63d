//! The source of a screen whose pictures another thread pushes.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::Waker;

use lectern_codec::{
    CodecError, LivePicture, LiveScreenSource, MediaSource, SourceFactory, SourceRequest,
};
use lectern_types::LocalTime;

/// Covers a keyframe that takes 130 ms at 30 pictures a second.
const MAX_REPLACED_COUNT: usize = 2;

/// The newest picture of a screen. It is kept, so that a restarted encoder sends it again.
#[derive(Clone, Default)]
pub(crate) struct PushedScreen(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    picture: Option<LivePicture>,
    is_unread: bool,
    /// The newest pictures before `picture` that were never read, newest first.
    replaced_pictures: VecDeque<LivePicture>,
    skipped_time: Option<LocalTime>,
    has_motion: bool,
    waker: Option<Waker>,
}

impl PushedScreen {
    /// Replaces the picture. A scene change in a picture that was never read carries over.
    pub fn push_picture(&self, mut picture: LivePicture) {
        let mut state = self.lock_state();
        if let Some(unread) = state.picture.take().filter(|_| state.is_unread) {
            picture.is_scene_change |= unread.is_scene_change;
            state.skipped_time = Some(unread.capture_time);
            if !unread.is_scene_change {
                state.replaced_pictures.push_front(unread);
                state.replaced_pictures.truncate(MAX_REPLACED_COUNT);
            }
        }
        state.picture = Some(picture);
        state.is_unread = true;
        if let Some(waker) = &state.waker {
            waker.wake_by_ref();
        }
    }

    /// Forgets every picture, so that the next source starts without one.
    pub fn clear_pictures(&self) {
        let mut state = self.lock_state();
        (state.picture, state.skipped_time) = (None, None);
        state.replaced_pictures.clear();
    }

    /// Returns whether the encoder has found motion since the last call.
    pub fn take_motion(&self) -> bool {
        std::mem::take(&mut self.lock_state().has_motion)
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl SourceFactory for PushedScreen {
    fn open_source(&self, request: &SourceRequest) -> Result<MediaSource, CodecError> {
        let mut state = self.lock_state();
        state.is_unread = true;
        state.waker = Some(request.waker.clone());
        Ok(MediaSource::LiveScreen(Box::new(self.clone())))
    }
}

impl LiveScreenSource for PushedScreen {
    fn poll_picture(&mut self) -> Option<LivePicture> {
        let mut state = self.lock_state();
        state.replaced_pictures.clear();
        std::mem::take(&mut state.is_unread).then(|| state.picture.clone())?
    }

    fn poll_replaced_picture(&mut self) -> Option<LivePicture> {
        self.lock_state().replaced_pictures.pop_back()
    }

    fn take_skipped_time(&mut self) -> Option<LocalTime> {
        self.lock_state().skipped_time.take()
    }

    fn record_motion(&mut self) {
        self.lock_state().has_motion = true;
    }
}
