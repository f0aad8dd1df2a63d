//! The worker threads of the slide encoder.

use std::sync::{Arc, Mutex, PoisonError};

use anyhow::{Context, Result};
use rayon::{ThreadPool, ThreadPoolBuilder};

/// Returns the process's pool, which has one thread for each core, or just one if that failed.
///
/// Rayon's global pool panics for the life of the process once it has failed to start.
pub(super) fn get_thread_pool() -> Result<Arc<ThreadPool>> {
    /// The pool, or the thread count of the next attempt, where 0 selects Rayon's default.
    static POOL: Mutex<Result<Arc<ThreadPool>, usize>> = Mutex::new(Err(0));
    let mut state = POOL.lock().unwrap_or_else(PoisonError::into_inner);
    let thread_count = match &*state {
        Ok(pool) => return Ok(pool.clone()),
        Err(thread_count) => *thread_count,
    };
    let builder = ThreadPoolBuilder::new().num_threads(thread_count);
    let result = builder
        .thread_name(|_| "screen".into())
        .build()
        .map(Arc::new);
    *state = result.as_ref().cloned().map_err(|_| 1);
    result.context("cannot start its worker threads")
}
