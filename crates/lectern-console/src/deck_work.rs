//! Bounds the threads and the renderers that requests for decks occupy.
//!
//! Blocking work outlives the request of a client that has left, and shares its threads with captured
//! pictures and with the admission of connections.

use std::sync::Arc;

use lectern_station::StationError;
use tokio::sync::Semaphore;

use crate::context::run_blocking;
use crate::error::ApiError;

/// Previews of one size beyond this many wait without a thread, and leave the queue with their clients.
const MAX_PREVIEW_COUNT: usize = 4;
/// Opening or packing a deck takes a renderer, which may use 1 GiB.
const MAX_LOAD_COUNT: usize = 4;

#[derive(Clone)]
pub(crate) struct DeckWork {
    /// For full pages and for thumbnails, which have a renderer each.
    previews: [Arc<Semaphore>; 2],
    loads: Arc<Semaphore>,
}

impl Default for DeckWork {
    fn default() -> Self {
        Self {
            previews: [(); 2].map(|()| Semaphore::new(MAX_PREVIEW_COUNT).into()),
            loads: Semaphore::new(MAX_LOAD_COUNT).into(),
        }
    }
}

impl DeckWork {
    /// Runs `operation` after the previews that were requested earlier.
    pub async fn run_preview<T: Send + 'static>(
        &self,
        is_thumbnail: bool,
        operation: impl FnOnce() -> Result<T, StationError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let permit = self.previews[usize::from(is_thumbnail)]
            .clone()
            .acquire_owned()
            .await;
        run_blocking(move || (operation(), drop(permit)).0).await
    }

    /// Runs `operation` now or refuses it, so that no deck goes on air long after its request.
    pub async fn run_load<T: Send + 'static>(
        &self,
        operation: impl FnOnce() -> Result<T, StationError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let permit = (self.loads.clone().try_acquire_owned())
            .map_err(|_| ApiError::from_limit(format!("reading {MAX_LOAD_COUNT} decks")))?;
        run_blocking(move || (operation(), drop(permit)).0).await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::RwLock;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn abandoned_requests_occupy_a_bounded_number_of_threads() {
        let (work, gate) = (DeckWork::default(), Arc::new(RwLock::new(())));
        let start_count = Arc::new(AtomicUsize::new(0));
        let create_operation = || {
            let (gate, start_count) = (gate.clone(), start_count.clone());
            move || {
                start_count.fetch_add(1, Ordering::SeqCst);
                drop(gate.read());
                Ok(())
            }
        };
        let refusal_count = {
            let _closed_gate = gate.write();
            let abandon_requests = |_: &usize| {
                assert!(
                    work.run_preview(true, create_operation())
                        .now_or_never()
                        .is_none()
                );
                work.run_load(create_operation()).now_or_never().is_some()
            };
            let refusal_count = (0..100).filter(abandon_requests).count();
            assert_eq!(work.previews[0].available_permits(), MAX_PREVIEW_COUNT);
            refusal_count
        };
        assert_eq!(refusal_count, 100 - MAX_LOAD_COUNT);
        drop(
            work.previews[1]
                .acquire_many(MAX_PREVIEW_COUNT as u32)
                .await,
        );
        drop(work.loads.acquire_many(MAX_LOAD_COUNT as u32).await);
        assert!(start_count.load(Ordering::SeqCst) <= MAX_PREVIEW_COUNT + MAX_LOAD_COUNT);
    }
}
