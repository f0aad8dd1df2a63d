//! Ties a floor request to the browser tab that made it.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// Long enough for a reloaded page to take over, and short enough that every station sees the
/// release within 10 s of a tab closing.
const LEASE_DURATION: Duration = Duration::from_secs(6);

/// The lease of the client that owns the current floor request, if a client owns it.
#[derive(Clone, Default)]
pub(crate) struct FloorLease(Arc<Mutex<Option<Lease>>>);

struct Lease {
    client_id: String,
    deadline: Instant,
}

impl FloorLease {
    /// Makes `client_id` the owner, and calls `release_floor` if it stops renewing the lease.
    pub fn assign(&self, client_id: String, release_floor: impl FnOnce() + Send + 'static) {
        *self.lock() = Some(Lease {
            client_id: client_id.clone(),
            deadline: Instant::now() + LEASE_DURATION,
        });
        let lease = self.clone();
        tokio::spawn(async move {
            while let Some(deadline) = lease.get_deadline(&client_id) {
                sleep_until(deadline).await;
                // If this process was paused, the client had no ping to answer in the meantime.
                tokio::time::sleep(Duration::from_secs(1)).await;
                if lease.get_deadline(&client_id) == Some(deadline) {
                    lease.clear();
                    return release_floor();
                }
            }
        });
    }

    /// Extends the lease if `client_id` owns it.
    pub fn renew(&self, client_id: &str) {
        if let Some(lease) = self
            .lock()
            .as_mut()
            .filter(|lease| lease.client_id == client_id)
        {
            lease.deadline = Instant::now() + LEASE_DURATION;
        }
    }

    /// Ends the lease without releasing the floor.
    pub fn clear(&self) {
        *self.lock() = None;
    }

    fn get_deadline(&self, client_id: &str) -> Option<Instant> {
        self.lock()
            .as_ref()
            .filter(|lease| lease.client_id == client_id)
            .map(|lease| lease.deadline)
    }

    fn lock(&self) -> MutexGuard<'_, Option<Lease>> {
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
        lease.assign(client_id.into(), move || {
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
    async fn replaced_or_cleared_lease_does_not_release_the_floor() {
        let lease = FloorLease::default();
        let first_release = assign_lease(&lease, "before reload");
        let second_release = assign_lease(&lease, "after reload");
        assert!(first_release.await.is_err());
        lease.clear();
        assert!(second_release.await.is_err());
    }
}
