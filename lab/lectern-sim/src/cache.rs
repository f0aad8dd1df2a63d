//! Keeps what the real encoders produce, for all simulations of a process.

use std::sync::{Arc, Mutex, OnceLock};
use std::thread;

use anyhow::{Result, anyhow};

const MAX_ENCODER_THREAD_COUNT: usize = 4;

type Entry<Value> = Arc<OnceLock<Result<Arc<Value>>>>;

pub(crate) struct EncodingCache<Key, Value>(Mutex<Vec<(Key, Entry<Value>)>>);

impl<Key: Clone + PartialEq, Value: Send> EncodingCache<Key, Value> {
    pub const fn new() -> Self {
        Self(Mutex::new(Vec::new()))
    }

    /// Returns the value of `key`, calling `encode` if this is its first use.
    pub fn get_or_encode(
        &self,
        key: &Key,
        encode: impl FnOnce() -> Result<Value> + Send,
    ) -> Result<Arc<Value>> {
        let mut entries = self.0.lock().expect("no code panics with the lock held");
        let entry = match entries.iter().find(|(other, _)| other == key) {
            Some((_, entry)) => entry.clone(),
            None => {
                let entry = Entry::default();
                entries.push((key.clone(), entry.clone()));
                entry
            }
        };
        drop(entries);
        let result = entry.get_or_init(|| run_on_own_pool(encode).map(Arc::new));
        result
            .as_ref()
            .cloned()
            .map_err(|error| anyhow!("cannot encode media: {error:#}"))
    }
}

/// A Rayon worker that waits for the encoder's subtasks runs other jobs of its pool, and one that
/// needs the same entry would deadlock. The caller therefore blocks while a separate pool encodes.
fn run_on_own_pool<Value: Send>(encode: impl FnOnce() -> Result<Value> + Send) -> Result<Value> {
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(rayon::current_num_threads().min(MAX_ENCODER_THREAD_COUNT))
        .build()?;
    thread::scope(|scope| scope.spawn(|| pool.install(encode)).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
