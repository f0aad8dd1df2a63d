//! Shares one rate among downloads, in equal parts for each client address.

use std::net::IpAddr;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use crate::shared_values::SharedValues;

/// The timer's granularity, which a chunk that waited for it makes up for.
const MAX_TIMER_LATENESS: Duration = Duration::from_millis(5);

/// Tokio's mutex is acquired in the order of the requests, and a dropped request leaves its queue.
type FairMutex<T> = tokio::sync::Mutex<T>;

pub(crate) struct DownloadPacer {
    address_queues: SharedValues<IpAddr, FairMutex<()>>,
    next_chunk_time: FairMutex<Instant>,
}

impl DownloadPacer {
    pub fn new() -> Self {
        Self {
            address_queues: SharedValues::new(),
            next_chunk_time: FairMutex::new(Instant::now()),
        }
    }

    /// Waits until `address` may send a chunk that takes `duration` at the shared rate. A cancelled wait costs nothing.
    pub async fn wait_for_turn(&self, address: IpAddr, duration: Duration) {
        let queue = self.address_queues.acquire_value(address);
        let _turn = queue.lock().await;
        let mut next_chunk_time = self.next_chunk_time.lock().await;
        sleep_until(*next_chunk_time).await;
        *next_chunk_time = (Instant::now() - MAX_TIMER_LATENESS).max(*next_chunk_time) + duration;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures_util::FutureExt;

    use super::*;

    const CHUNK_DURATION: Duration = Duration::from_millis(25);

    async fn wait_for_turn(pacer: Arc<DownloadPacer>, host: u8) {
        (pacer.wait_for_turn([127, 0, 0, host].into(), CHUNK_DURATION)).await;
    }

    #[tokio::test(start_paused = true)]
    async fn neither_abandoned_nor_parallel_downloads_of_one_address_delay_another() {
        let (pacer, start_time) = (Arc::new(DownloadPacer::new()), Instant::now());
        for _ in 0..2000 {
            wait_for_turn(pacer.clone(), 1).now_or_never();
        }
        let tasks = [(); 500].map(|()| tokio::spawn(wait_for_turn(pacer.clone(), 1)));
        tokio::time::sleep(CHUNK_DURATION).await;
        wait_for_turn(pacer.clone(), 2).await;
        assert!(start_time.elapsed() < 5 * CHUNK_DURATION);
        futures_util::future::join_all(tasks).await;
        let chunk_count = start_time.elapsed().div_duration_f64(CHUNK_DURATION);
        assert!((499.0..503.0).contains(&chunk_count), "{chunk_count}");
    }
}
