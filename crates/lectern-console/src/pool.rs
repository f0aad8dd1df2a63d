//! A bounded set of connections that one client address cannot monopolize.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tokio::sync::oneshot;

/// An address with at most this many connections is never evicted.
const GUARANTEED_CONNECTION_COUNT: usize = 16;

/// Any address may fill the pool, because a whole hall can be behind one NAT router. Once the pool
/// is full, an address with few connections takes one from the address with the most.
#[derive(Clone)]
pub(crate) struct ConnectionPool {
    pub capacity: usize,
    entries: Arc<Mutex<Entries>>,
}

#[derive(Default)]
struct Entries {
    /// Dropping a sender evicts its connection.
    by_address: HashMap<IpAddr, Vec<oneshot::Sender<()>>>,
    count: usize,
}

/// One connection's membership of a pool.
pub(crate) struct Permit {
    pool: ConnectionPool,
    address: IpAddr,
    eviction: oneshot::Receiver<()>,
}

impl ConnectionPool {
    pub fn new(capacity: usize) -> Self {
        Self {
            capacity,
            entries: Arc::default(),
        }
    }

    pub fn get_count(&self) -> usize {
        self.lock().count
    }

    pub fn count_connections(&self, address: IpAddr) -> usize {
        self.lock().by_address.get(&address).map_or(0, Vec::len)
    }

    /// Returns whether [`Self::acquire_permit`] would succeed now.
    pub fn has_room_for(&self, address: IpAddr) -> bool {
        let mut entries = self.lock();
        entries.count < self.capacity || entries.find_evictable(address).is_some()
    }

    pub fn acquire_permit(&self, address: IpAddr) -> Option<Permit> {
        let mut entries = self.lock();
        if entries.count < self.capacity {
            entries.count += 1;
        } else {
            entries.find_evictable(address)?.pop();
        }
        let (sender, eviction) = oneshot::channel();
        entries.by_address.entry(address).or_default().push(sender);
        Some(Permit {
            pool: self.clone(),
            address,
            eviction,
        })
    }

    fn lock(&self) -> MutexGuard<'_, Entries> {
        self.entries.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Entries {
    /// Returns the connections of which a new one from `address` may replace the newest.
    fn find_evictable(&mut self, address: IpAddr) -> Option<&mut Vec<oneshot::Sender<()>>> {
        if self.by_address.get(&address).map_or(0, Vec::len) >= GUARANTEED_CONNECTION_COUNT {
            return None;
        }
        let largest = self
            .by_address
            .values_mut()
            .max_by_key(|connections| connections.len());
        largest.filter(|connections| connections.len() > GUARANTEED_CONNECTION_COUNT)
    }
}

impl Permit {
    pub fn is_evicted(&mut self) -> bool {
        self.eviction.try_recv() == Err(oneshot::error::TryRecvError::Closed)
    }

    /// Runs `connection` until it ends or is evicted.
    pub async fn run_connection(mut self, connection: impl Future<Output = ()>) {
        tokio::select! {
            biased;
            () = connection => {}
            _ = &mut self.eviction => {}
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.eviction.close();
        let entries = &mut *self.pool.lock();
        if let Some(connections) = entries.by_address.get_mut(&self.address) {
            entries.count -= connections
                .extract_if(.., |sender| sender.is_closed())
                .count();
            if connections.is_empty() {
                entries.by_address.remove(&self.address);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn full_pool_refuses_the_address_that_filled_it_and_admits_others_in_its_place() {
        let pool = ConnectionPool::new(20);
        let acquire_permit = |host| pool.acquire_permit([127, 0, 0, host].into());
        let mut flood: Vec<_> = std::iter::from_fn(|| acquire_permit(1)).collect();
        assert_eq!(flood.len(), 20);

        let others: Vec<_> = (2..).map_while(acquire_permit).collect();
        assert_eq!(others.len(), 20 - GUARANTEED_CONNECTION_COUNT);
        for evicted in flood.drain(GUARANTEED_CONNECTION_COUNT..) {
            evicted.run_connection(std::future::pending()).await;
        }
        assert_eq!(pool.get_count(), 20);
        drop((flood, others));
        assert_eq!(pool.get_count(), 0);
    }
}
