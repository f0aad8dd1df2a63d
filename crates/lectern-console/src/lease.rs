//! Ties a floor request to the browser tabs that made it.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep_until};

/// Long enough for a reloaded page to take over, and short enough that every station sees the
/// release within 10 s of a tab closing.
const LEASE_DURATION: Duration = Duration::from_secs(6);

/// The clients that made the current floor request. It lasts as long as one of them does.
#[derive(Clone, Default)]
pub(crate) struct FloorLease(Arc<Mutex<Owners>>);

#[derive(Default)]
struct Owners {
    /// By the hash of the client ID, whose length the client chooses.
    leases: HashMap<u64, Lease>,
    id_hasher: RandomState,
    /// Whether a client without an ID, which has no lease to renew, made the request too.
    is_permanent: bool,
}

/// Dropping it ends the task that waits for its deadline.
struct Lease {
    deadline: Instant,
    task: AbortHandle,
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl FloorLease {
    /// Adds an owner, and calls `release_floor` if it is the last one to stop renewing its lease.
    pub fn add_owner(
        &self,
        client_id: Option<String>,
        release_floor: impl FnOnce() + Send + 'static,
    ) {
        let mut owners = self.lock();
        let Some(client_id) = client_id else {
            owners.is_permanent = true;
            return;
        };
        let (lease, key) = (self.clone(), owners.id_hasher.hash_one(client_id.as_str()));
        let task = tokio::spawn(async move {
            while let Some(deadline) = lease.get_deadline(key) {
                sleep_until(deadline).await;
                // If this process was paused, the client had no ping to answer in the meantime.
                tokio::time::sleep(Duration::from_secs(1)).await;
                if lease.get_deadline(key) == Some(deadline) && lease.remove_owner(key) {
                    return release_floor();
                }
            }
        });
        let (deadline, task) = (Instant::now() + LEASE_DURATION, task.abort_handle());
        owners.leases.insert(key, Lease { deadline, task });
    }

    /// Extends the lease of `client_id`, if it has one.
    pub fn renew(&self, client_id: &str) {
        let mut owners = self.lock();
        let key = owners.id_hasher.hash_one(client_id);
        if let Some(lease) = owners.leases.get_mut(&key) {
            lease.deadline = Instant::now() + LEASE_DURATION;
        }
    }

    /// Ends every lease without releasing the floor.
    pub fn clear(&self) {
        *self.lock() = Owners::default();
    }

    /// Returns whether the client of `key` was the last owner.
    fn remove_owner(&self, key: u64) -> bool {
        let mut owners = self.lock();
        owners.leases.remove(&key);
        owners.leases.is_empty() && !owners.is_permanent
    }

    fn get_deadline(&self, key: u64) -> Option<Instant> {
        Some(self.lock().leases.get(&key)?.deadline)
    }

    fn lock(&self) -> MutexGuard<'_, Owners> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::{self, Receiver};
    use tokio::time::sleep;

    use super::*;

    fn assign_lease(lease: &FloorLease, client_id: &str) -> Receiver<Instant> {
        let (sender, release_time) = oneshot::channel();
        lease.add_owner(Some(client_id.into()), move || {
            sender.send(Instant::now()).unwrap()
        });
        release_time
    }

    #[tokio::test(start_paused = true)]
    async fn expires_seven_seconds_after_the_last_renewal_by_its_owner() {
        let lease = FloorLease::default();
        let release_time = assign_lease(&lease, "owner");
        for _ in 0..30 {
            sleep(Duration::from_secs(2)).await;
            lease.renew("owner");
        }
        let renewal_time = Instant::now();
        sleep(Duration::from_secs(3)).await;
        lease.renew("other tab");
        assert_eq!(
            release_time.await.unwrap() - renewal_time,
            Duration::from_secs(7)
        );
    }

    #[tokio::test(start_paused = true)]
    async fn repeated_requests_of_one_client_keep_one_task() {
        let lease = FloorLease::default();
        for index in 0..100 {
            if index % 10 == 0 {
                lease.clear();
            }
            lease.add_owner(Some("owner".into()), || ());
        }
        sleep(Duration::from_secs(1)).await;
        let metrics = tokio::runtime::Handle::current().metrics();
        assert_eq!(metrics.num_alive_tasks(), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn floor_is_released_only_when_its_last_owner_is_gone() {
        let lease = FloorLease::default();
        let first_release = assign_lease(&lease, "lecturer");
        let second_release = assign_lease(&lease, "closed tab");
        for _ in 0..10 {
            sleep(Duration::from_secs(2)).await;
            lease.renew("lecturer");
        }
        assert!(second_release.await.is_err());
        assert!(first_release.await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn request_without_a_client_id_outlasts_every_tab_until_it_is_cleared() {
        let lease = FloorLease::default();
        lease.add_owner(None, || unreachable!());
        assert!(assign_lease(&lease, "closed tab").await.is_err());
        let cleared_release = assign_lease(&lease, "releasing tab");
        lease.clear();
        assert!(cleared_release.await.is_err());
        assert!(assign_lease(&lease, "next request").await.is_ok());
    }
}
