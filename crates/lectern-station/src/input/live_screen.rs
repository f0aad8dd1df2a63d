//! The source of a screen whose pictures another thread pushes.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::Waker;

use lectern_codec::{
    CodecError, LivePicture, LiveScreenSource, MediaSource, SourceFactory, SourceRequest,
};

/// The newest picture of a screen. It is kept, so that a restarted encoder sends it again.
#[derive(Clone, Default)]
pub(crate) struct PushedScreen(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    picture: Option<LivePicture>,
    is_unread: bool,
    waker: Option<Waker>,
}

impl PushedScreen {
    /// Replaces the picture. A scene change in a picture that was never read carries over.
    pub fn push_picture(&self, mut picture: LivePicture) {
        let mut state = self.lock_state();
        picture.is_scene_change |= state.is_unread
            && state
                .picture
                .as_ref()
                .is_some_and(|unread| unread.is_scene_change);
        state.picture = Some(picture);
        state.is_unread = true;
        if let Some(waker) = &state.waker {
            waker.wake_by_ref();
        }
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
        std::mem::take(&mut state.is_unread).then(|| state.picture.clone())?
    }
}
